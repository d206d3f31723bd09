//! How late a node is in getting to its own timers, as it is when it has a small part of a core.
//!
//! Its timers run by the wall clock. So each time that it ran, it would find a walk over all its shards due,
//! and would do little else.

use quietmeter_shardmap::ShardId;

use crate::Tick;
use crate::limits::{LONGEST_REST, MOST_PASSES, REPLICAS_PER_LATE_TICK, REST_PER_PASS};

#[derive(Default)]
pub(super) struct Lateness {
    since_the_walk: Tick,
    /// For one walk, on average.
    usual: Tick,
    /// No walk begins before this.
    pub rests_until: Tick,
    /// The shards that are passed over for each whose routine rounds begin.
    passed_over: u64,
}

impl Lateness {
    pub fn add(&mut self, late: Tick) {
        self.since_the_walk += late;
    }

    /// Comes with each walk over so many `replicas`.
    pub fn rest(&mut self, now: Tick, replicas: usize) {
        let late = std::mem::take(&mut self.since_the_walk).min(LONGEST_REST);
        self.usual = (3 * self.usual + late) / 4;
        let rest = self.usual * replicas as Tick / REPLICAS_PER_LATE_TICK;
        self.rests_until = now + rest.min(LONGEST_REST);
        self.passed_over = (rest / REST_PER_PASS).min(MOST_PASSES);
    }

    /// Whether this `walk` begins the routine rounds of `shard`. They would take half of a starved node's time.
    pub fn has_time_for(&self, shard: ShardId, walk: u64) -> bool {
        shard.0.wrapping_add(walk).is_multiple_of(self.passed_over + 1)
    }
}
