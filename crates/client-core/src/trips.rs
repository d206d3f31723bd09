//! What the pings to one relay have shown: how long it may take to answer, and whether it has stopped.

use std::time::Duration;

use crate::{Millis, elapsed, limits};

/// Smoothed as TCP does it (RFC 6298), so a slow or lossy line soon earns more patience.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trips {
    /// The usual round trip, and how much that varies.
    estimate: Option<(Duration, Duration)>,
    /// When the oldest ping left that nothing has followed.
    asked_at: Option<Millis>,
    heard_at: Millis,
    /// When it last said that an offer's gateway had fallen silent.
    let_down_at: Option<Millis>,
}

impl Trips {
    pub fn asked(&mut self, now: Millis) {
        self.asked_at.get_or_insert(now);
    }

    /// Any bytes have come.
    pub fn heard(&mut self, now: Millis) {
        (self.asked_at, self.heard_at) = (None, now);
    }

    pub fn let_down(&mut self, now: Millis) {
        self.let_down_at = Some(now);
    }

    /// Whether the rest of its region may have gone with that gateway, and it has yet to hear so.
    pub fn has_just_lost_a_gateway(&self, now: Millis) -> bool {
        self.let_down_at.is_some_and(|at| elapsed(at, now) < limits::NAMING_TIME)
    }

    pub fn timed(&mut self, trip: Duration) {
        // One outage must not make the wallet deaf to the next.
        let trip = trip.min(limits::SILENCE / 4);
        self.estimate = Some(self.estimate.map_or((trip, Duration::ZERO), |(usual, spread)| {
            ((7 * usual + trip) / 8, (3 * spread + usual.abs_diff(trip)) / 4)
        }));
    }

    pub fn usual(&self) -> Option<Duration> {
        self.estimate.map(|(usual, _)| usual)
    }

    /// The silence after a ping that has another relay asked.
    pub fn patience(&self) -> Option<Duration> {
        self.estimate.map(|(usual, spread)| usual + limits::PONG_MARGIN.max(4 * spread))
    }
}

/// Whether a pong from one of a region's `relays` is late, and no other has shown since that the region is there.
pub fn is_overdue(relays: &[Trips], now: Millis) -> bool {
    relays.iter().any(|relay| {
        relay.asked_at.zip(relay.estimate).is_some_and(|(at, (usual, spread))| {
            elapsed(at, now) > usual + limits::DOUBT_MARGIN.max(4 * spread)
                && relays.iter().all(|other| elapsed(at, other.heard_at) <= usual)
        })
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// How many of 10,000 pongs come after their patience has run out.
    fn late(mut trip: impl FnMut(u64) -> u64) -> usize {
        let mut trips = Trips::default();
        let is_late = |trip: &Duration| {
            let is_late = trips.patience().is_some_and(|it| *trip > it);
            trips.timed(*trip);
            is_late
        };
        (0..10_000).map(|number| Duration::from_millis(trip(number))).filter(is_late).count()
    }

    #[test]
    fn a_slow_jittery_or_lossy_line_makes_few_pongs_late() {
        let mut dice = StdRng::seed_from_u64(1);
        assert_eq!(late(|_| dice.random_range(200..260)), 0);
        assert_eq!(late(|number| if number < 5000 { 20 } else { 2000 }), 1);
        assert!(late(|_| dice.random_range(20..900)) < 50);
        for percent in [2, 10, 30] {
            let lost = |_| if dice.random_ratio(percent, 100) { 350 } else { 50 };
            assert!(late(lost) < 800, "{percent}% are lost");
        }
    }

    #[test]
    fn a_region_is_overdue_only_while_a_pong_is_late_and_no_relay_there_has_spoken() {
        let timed = |ms| {
            let mut trips = Trips::default();
            trips.timed(Duration::from_millis(ms));
            trips
        };
        assert!(!is_overdue(&[Trips::default(), timed(10)], 0));
        let mut relays = [timed(200), timed(200)];
        relays[0].asked(1000);
        // That was on its way before the ping could arrive.
        relays[1].heard(1100);
        assert_eq!([1210, 1250].map(|now| is_overdue(&relays, now)), [false, true]);
        relays[1].heard(1500);
        assert!(!is_overdue(&relays, 60_000), "one dead relay slows its region");
    }
}
