//! The one rate limiter of the workspace. It has no clock, so the store's simulator can run it.
//!
//! Each unit of work is paid for with a fixed length of time. The *backlog* is how far that paying
//! has run ahead of the present. Whoever owns a [`Rate`] says how much backlog is too much, which is
//! the size of a burst, and whether to refuse or to wait beyond it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// So many units a second. `T` is a point in time: an `Instant`, or a [`Duration`] since any origin.
#[derive(Clone, Copy, Debug)]
pub struct Rate<T> {
    per_second: u64,
    paid_until: Option<T>,
}

impl<T: Copy + Ord + Add<Duration, Output = T> + Sub<Output = Duration>> Rate<T> {
    /// With no backlog. A rate of zero counts as one.
    pub fn per_second(units: u64) -> Self {
        Self { per_second: units.max(1), paid_until: None }
    }

    /// The time that pays for so many units.
    pub fn cost(&self, units: u64) -> Duration {
        let nanos = u128::from(units) * 1_000_000_000 / u128::from(self.per_second);
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }

    /// How long from `now` until all that was spent has been paid for.
    pub fn backlog(&self, now: T) -> Duration {
        self.paid_until.map_or(Duration::ZERO, |until| until.max(now) - now)
    }

    /// Counts work, whatever the backlog. Idle time before `now` pays for none of it.
    pub fn spend(&mut self, now: T, units: u64) {
        self.paid_until = Some(now + (self.backlog(now) + self.cost(units)));
    }

    /// Counts work unless the backlog is over `burst`, and says whether it did.
    ///
    /// Room for one unit is room for all, or a stream of small requests would keep out every large one.
    pub fn admit(&mut self, now: T, units: u64, burst: Duration) -> bool {
        let has_room = self.backlog(now) <= burst;
        if has_room {
            self.spend(now, units);
        }
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_burst_is_followed_by_the_rate_and_idle_time_earns_no_more() {
        let mut rate = Rate::per_second(10);
        let mut admitted = |now| (0..100).filter(|_| rate.admit(now, 1, SECOND)).count();
        assert_eq!([0, 3, 1000].map(|tenths| admitted(tenths * SECOND / 10)), [11, 3, 11]);
    }

    #[test]
    fn a_large_request_gets_in_and_is_paid_for_in_full() {
        let mut rate = Rate::per_second(10);
        assert!(rate.admit(Duration::ZERO, 50, SECOND));
        assert_eq!(rate.backlog(SECOND), 4 * SECOND);
        assert!(!rate.admit(3 * SECOND, 1, SECOND) && rate.admit(4 * SECOND, 1, SECOND));
    }
}
