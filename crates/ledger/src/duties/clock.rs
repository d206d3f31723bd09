//! One node's opinion of the ledger's time (S11).
//!
//! No date is ever read. Each node counts on from the last tick that it applied, and the leader ticks
//! only when a majority have counted that far. A clock that jumps or races is outvoted, and time for
//! which the ledger was down does not count.

use std::time::{Duration, Instant};

use quietmeter_shardmap::majority;

#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The last tick applied.
    tick: u64,
    /// The ledger's time was `.0` at `.1`.
    anchor: (u64, Instant),
}

impl Clock {
    pub fn new(time: u64, now: Instant) -> Self {
        Self { tick: time, anchor: (time, now) }
    }

    pub fn read(&self, now: Instant) -> u64 {
        self.anchor.0 + now.saturating_duration_since(self.anchor.1).as_millis() as u64
    }

    /// Keeping the anchor while it is nearly right stops each tick's latency from adding up. Dropping
    /// it when it is not stops a jump from being paid out as a run of quick ticks.
    pub fn observe(&mut self, time: u64, tick_ms: u64, now: Instant) {
        if time != self.tick && self.read(now).abs_diff(time) > slack(tick_ms) {
            self.anchor = (time, now);
        }
        self.tick = time;
    }

    /// For while the ledger's time stands still, so that the next tick does not come the moment it goes on.
    pub fn hold(&mut self, tick_ms: u64, now: Instant) {
        self.anchor = (self.read(now).min(self.tick + slack(tick_ms)), now);
    }
}

/// How far a clock may be from a tick and keep its anchor.
fn slack(tick_ms: u64) -> u64 {
    tick_ms / 4
}

/// The longest that a sound clock can need to reach the next tick, however far others have counted.
/// A node that restarts begins the count again.
pub fn longest_count(tick_ms: u64) -> Duration {
    Duration::from_millis(tick_ms + slack(tick_ms))
}

/// The latest time that a majority of `members` have reached, if that many gave a reading.
pub fn agreed(mut readings: Vec<u64>, members: usize) -> Option<u64> {
    readings.sort_unstable_by(|a, b| b.cmp(a));
    readings.get(majority(members) - 1).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_MS: u64 = 1000;
    const YEAR_MS: u64 = 365 * 86_400_000;

    /// The epochs that pass in a minute, when each node's clock shows `shown(node, true time)`.
    fn epochs_in_a_minute(shown: impl Fn(usize, u64) -> u64) -> u64 {
        const LATENCY_MS: u64 = 100;
        let start = Instant::now();
        let now = |node, real| start + Duration::from_millis(shown(node, real));
        let mut clocks = [Clock::new(0, start); 3];
        let (mut time, mut real) = (0, 0);
        while real < 60_500 {
            let readings = (0..3).map(|node| clocks[node].read(now(node, real))).collect();
            if agreed(readings, 3) >= Some(time + EPOCH_MS) {
                (time, real) = (time + EPOCH_MS, real + LATENCY_MS);
                (0..3).for_each(|node| clocks[node].observe(time, EPOCH_MS, now(node, real)));
            }
            real += 10;
        }
        time / EPOCH_MS
    }

    #[test]
    fn latency_does_not_add_up() {
        assert_eq!(epochs_in_a_minute(|_, real| real), 60);
    }

    #[test]
    fn one_clock_that_jumps_races_or_stops_changes_nothing() {
        let jumps = |real| if real > 5000 { real + YEAR_MS } else { real };
        for wrong in [jumps, |real| real * 100_000, |_| 0] {
            let shown = |node, real| if node == 0 { wrong(real) } else { real };
            assert_eq!(epochs_in_a_minute(shown), 60);
        }
    }

    #[test]
    fn a_year_s_jump_of_every_clock_costs_one_epoch() {
        let epochs = epochs_in_a_minute(|_, real| if real > 5200 { real + YEAR_MS } else { real });
        assert_eq!(epochs, 61);
    }

    #[test]
    fn a_minority_agrees_on_nothing() {
        assert_eq!(agreed(vec![YEAR_MS], 3), None);
        assert_eq!(agreed(vec![YEAR_MS, YEAR_MS, 7], 5), Some(7));
    }
}
