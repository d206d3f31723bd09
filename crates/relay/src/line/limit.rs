//! How many calls may be open on a line that has lately been full.
//!
//! The line is kept a little below what it carried then. Right at that, a few connections stay stalled for good.

use std::time::{Duration, Instant};

/// So many are always let in.
const LEAST_OPEN_CALLS: f64 = 64.0;
/// Between these shares of the capacity the limit moves by the slow step at each look, and otherwise by the quick one.
const NEAR_CAPACITY: std::ops::Range<f64> = 0.75..1.15;
const SLOW_STEP: f64 = 0.002;
const QUICK_STEP: f64 = 0.04;
/// No full line carries so many times its capacity, however badly that was measured.
const FAR_MORE: f64 = 4.0;
/// It goes once the line has not been full, and no call refused, for this long.
const LAPSES_AFTER: Duration = Duration::from_secs(10);

pub struct Limit {
    /// In bytes a second.
    capacity: f64,
    carried: f64,
    /// Each time that the line is found full, this begins anew below the number that are open.
    calls: Option<f64>,
    needed: Instant,
}

impl Limit {
    pub fn of_a_full_line(capacity: f64, now: Instant) -> Self {
        Self { capacity, carried: capacity, calls: None, needed: now }
    }

    /// The line has carried so many bytes a second, and was not full.
    pub fn follow(&mut self, rate: f64, do_some_lag: bool) {
        self.carried = self.carried.midpoint(rate);
        let step = match NEAR_CAPACITY.contains(&(self.carried / self.capacity)) {
            true if do_some_lag => -4.0 * SLOW_STEP,
            true => SLOW_STEP,
            false => QUICK_STEP,
        };
        self.calls = self.calls.map(|calls| (calls * (1.0 + step)).max(LEAST_OPEN_CALLS));
    }

    /// A line that was cut looks like a full one with no capacity, until it carries something again.
    pub fn is_disproved_by(&self, rate: f64) -> bool {
        rate > FAR_MORE * self.capacity
    }

    pub fn has_lapsed(&self, now: Instant) -> bool {
        now > self.needed + LAPSES_AFTER
    }

    pub fn admits(&mut self, open: usize, now: Instant) -> bool {
        let open = open as f64;
        let is_admitted = open < *self.calls.get_or_insert((0.9 * open).max(LEAST_OPEN_CALLS));
        (!is_admitted).then(|| self.needed = now);
        is_admitted
    }
}
