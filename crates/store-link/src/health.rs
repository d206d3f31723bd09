//! How far away a node is, and whether it is dead, judged from one link's traffic.
//!
//! This affects only which replicas are asked first, and how soon a call is refused or a seat benched.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use crate::limits::{
    DOUBTED_PONG_TIMEOUT, FIRST_PING_GAP, HAIL_GAP, LATE_PING_GAP, LATE_PONG, PINGS_KEPT,
    PONG_TIMEOUT, SILENCE,
};

pub struct Health {
    round_trips: VecDeque<Duration>,
    heard: Instant,
    pinged: Option<Instant>,
    next_ping: Instant,
    ping_gap: Duration,
    last_ping_gap: Duration,
    pong_timeout: Duration,
}

impl Health {
    pub fn new(now: Instant, handshake: Duration, last_ping_gap: Duration) -> Self {
        Self {
            // TCP, TLS and the version check take a round trip each.
            round_trips: [handshake / 3].into(),
            heard: now,
            pinged: None,
            next_ping: now,
            ping_gap: FIRST_PING_GAP,
            last_ping_gap,
            pong_timeout: PONG_TIMEOUT,
        }
    }

    pub fn on_message(&mut self, now: Instant) {
        self.heard = now;
    }

    pub fn on_pong(&mut self, now: Instant) {
        (self.heard, self.pong_timeout) = (now, PONG_TIMEOUT);
        if let Some(pinged) = self.pinged.take() {
            if now - pinged > self.round_trip() + LATE_PONG {
                self.ping_gap = self.ping_gap.min(LATE_PING_GAP);
                self.next_ping = self.next_ping.min(pinged + LATE_PING_GAP);
            }
            self.round_trips.truncate(PINGS_KEPT - 1);
            self.round_trips.push_front(now - pinged);
        }
    }

    /// This process has been so `late`, so that much of any silence may be its own.
    pub fn excuse(&mut self, late: Duration, now: Instant) {
        if let Some(pinged) = self.pinged {
            self.heard = now.min(pinged.max(self.heard) + late);
        }
    }

    /// For a link that may lead to a process that has ended. A ping is due, and must be answered soon.
    pub fn doubt(&mut self) {
        (self.next_ping, self.pong_timeout) = (self.heard, DOUBTED_PONG_TIMEOUT);
    }

    /// If this says yes, send a ping. `in_use` is whether other messages are leaving anyway.
    pub fn start_ping(&mut self, now: Instant, in_use: bool) -> bool {
        let suspect = in_use && now >= self.heard + SILENCE;
        if self.pinged.is_some() || !(suspect || now >= self.next_ping) {
            return false;
        }
        self.pinged = Some(now);
        self.next_ping = now + self.ping_gap;
        self.ping_gap = self.last_ping_gap.min(self.ping_gap * 3);
        true
    }

    /// For a node whose silence must show within a moment. Has it pinged once it has been quiet, and says by how
    /// much its pong is late.
    pub fn hail(&mut self, now: Instant) -> Duration {
        self.next_ping = self.next_ping.min(self.heard + HAIL_GAP);
        let due = self.pinged.map_or(now, |pinged| pinged.max(self.heard) + self.round_trip());
        now.saturating_duration_since(due)
    }

    pub fn is_dead(&self, now: Instant) -> bool {
        let patience = self.pong_timeout + 2 * self.round_trip();
        self.pinged.is_some_and(|pinged| now >= pinged.max(self.heard) + patience)
    }

    pub fn awaits_pong(&self) -> bool {
        self.pinged.is_some()
    }

    pub fn needs_watching(&self) -> bool {
        self.awaits_pong() || self.ping_gap < PONG_TIMEOUT.min(self.last_ping_gap)
    }

    pub fn round_trip(&self) -> Duration {
        *self.round_trips.iter().min().expect("there is always one measurement")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{BUSY_CHECK, LAST_PING_GAP};

    const TRIP: Duration = Duration::from_millis(20);

    fn measured(now: Instant) -> Health {
        let mut health = Health::new(now - TRIP, TRIP * 30, LAST_PING_GAP);
        assert!(health.start_ping(now - TRIP, false));
        health.on_pong(now);
        health
    }

    #[test]
    fn one_slow_ping_does_not_move_a_node_away() {
        let start = Instant::now();
        let mut health = measured(start);
        assert!(health.start_ping(start + LAST_PING_GAP, false));
        health.on_pong(start + LAST_PING_GAP + 10 * TRIP);
        assert_eq!(health.round_trip(), TRIP);
    }

    #[test]
    fn a_longer_path_shows_within_three_seconds_of_the_first_ping_to_take_it() {
        let mut now = Instant::now();
        let mut health = measured(now);
        // Lets `time` pass, and counts the pings.
        let mut run = |health: &mut Health, trip: Duration, time: Duration| {
            let (end, mut pings) = (now + time, 0);
            while now < end {
                if health.start_ping(now, false) {
                    health.on_pong(now + trip);
                    pings += 1;
                }
                now += FIRST_PING_GAP;
            }
            pings
        };
        run(&mut health, TRIP, 10 * LAST_PING_GAP);
        while run(&mut health, 5 * TRIP, FIRST_PING_GAP) == 0 {}
        run(&mut health, 5 * TRIP, Duration::from_secs(3));
        assert_eq!(health.round_trip(), 5 * TRIP);

        run(&mut health, 5 * TRIP, 2 * LAST_PING_GAP);
        assert_eq!(run(&mut health, 5 * TRIP, 10 * LAST_PING_GAP), 10);
    }

    #[test]
    fn a_doubted_link_is_pinged_at_once_and_soon_given_up() {
        let now = Instant::now();
        let mut health = measured(now);
        assert!(!health.start_ping(now, false));
        health.doubt();
        assert!(health.start_ping(now, false));
        assert!(health.is_dead(now + Duration::from_secs(1) + 2 * TRIP));
    }

    #[test]
    fn a_node_that_is_hailed_is_pinged_only_when_quiet_and_late_only_while_it_stays_so() {
        let start = Instant::now();
        let mut health = measured(start);
        health.next_ping = start + LAST_PING_GAP;
        assert!(health.hail(start).is_zero() && !health.start_ping(start, false));
        let pinged = start + HAIL_GAP;
        assert!(health.hail(pinged).is_zero() && health.start_ping(pinged, false));
        let late = pinged + 3 * TRIP;
        assert_eq!(health.hail(late), 2 * TRIP);
        health.on_message(late);
        assert!(health.hail(late).is_zero());
    }

    #[test]
    fn an_observer_that_is_late_again_and_again_waits_longer_and_still_accuses() {
        let (start, late) = (Instant::now(), 4 * BUSY_CHECK);
        let (mut health, mut now) = (measured(start), start + SILENCE);
        assert!(health.start_ping(now, true));
        while !health.is_dead(now) {
            now += BUSY_CHECK + late;
            health.excuse(late, now);
        }
        assert!((5 * PONG_TIMEOUT..6 * PONG_TIMEOUT).contains(&(now - start)));
    }

    #[test]
    fn only_silence_after_a_ping_is_death() {
        let start = Instant::now();
        let mut health = measured(start);
        let later = start + 10 * PONG_TIMEOUT;
        assert!(!health.is_dead(later));
        assert!(health.start_ping(later, true));
        assert!(!health.start_ping(later, true));
        health.on_message(later + PONG_TIMEOUT);
        assert!(!health.is_dead(later + 2 * PONG_TIMEOUT));
        assert!(health.is_dead(later + 3 * PONG_TIMEOUT));
    }
}
