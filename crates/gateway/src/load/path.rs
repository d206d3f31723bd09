//! Whether a connection's bytes wait in a queue of the network. No clock or socket is involved.
//!
//! TCP fills a router's queue before any write is slow, and a deep one makes events late by hundreds of
//! milliseconds. Only the round trip shows that, against the shortest of late.

use std::time::{Duration, Instant};

use quietmeter_dial::Flight;

use crate::limits::{PATH_LOOKS, PATH_MEMORY, QUEUED_TIME};

pub struct Path {
    looked: Instant,
    is_queued: bool,
    /// The shortest round trips since `turned`, and in as long before. A route can change for good.
    shortest: [Duration; 2],
    turned: Instant,
}

impl Path {
    pub fn new(now: Instant) -> Self {
        Self { looked: now, is_queued: false, shortest: [Duration::MAX; 2], turned: now }
    }

    pub fn is_queued(&mut self, now: Instant, look: impl FnOnce() -> Option<Flight>) -> bool {
        if now >= self.looked + PATH_LOOKS
            && let Some(Flight { round_trip, is_busy, .. }) = look()
        {
            if now >= self.turned + PATH_MEMORY {
                (self.shortest, self.turned) = ([round_trip, self.shortest[0]], now);
            }
            self.shortest[0] = self.shortest[0].min(round_trip);
            let empty = self.shortest[0].min(self.shortest[1]);
            self.is_queued = is_busy && round_trip > empty + empty / 8 + QUEUED_TIME;
            self.looked = now;
        }
        self.is_queued
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_longer_round_trip_is_a_queue_unless_the_line_is_idle_or_its_route_has_changed() {
        let mut now = Instant::now();
        let mut path = Path::new(now);
        let mut after = |time, millis, is_busy| {
            now += time;
            let round_trip = Duration::from_millis(millis);
            path.is_queued(now, || Some(Flight { round_trip, is_busy, ..Flight::default() }))
        };
        assert!(!after(PATH_LOOKS, 80, true) && !after(PATH_LOOKS, 99, true));
        assert!(!after(PATH_LOOKS, 120, false) && after(PATH_LOOKS, 120, true));
        assert!(after(PATH_MEMORY, 120, true));
        assert!(!after(PATH_MEMORY, 120, true));
    }
}
