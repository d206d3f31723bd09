//! H4: how each spread shard has lately answered second claims.
//!
//! A ping would not show that, since nodes answer those while they cannot vote. Anyone can overload the
//! queues of wide searches, so only narrow claims count.

use std::collections::BTreeSet;

use quietmeter_shardmap::{ShardId, majority};
use rustc_hash::FxHashMap;

use super::Passage;
use crate::coordinator::wire::Wire;
use crate::limits::{PROMPT_SECOND_CLAIM, REST_AFTER_FAILURE};
use crate::wide::is_wide;
use crate::{Job, Outcome, Tick, Unavailable};

#[derive(Default)]
pub(super) struct Health {
    /// With the time at which each left.
    under_way: BTreeSet<(ShardId, Tick, Job)>,
    /// The shards whose last one failed, and when.
    failed: FxHashMap<ShardId, (Tick, Unavailable)>,
}

pub(super) fn reaches(wire: &Wire, shard: ShardId) -> bool {
    let up = wire.members(shard).filter(|node| !wire.links.is_down(*node));
    up.count() >= majority(wire.members(shard).count())
}

impl Health {
    pub fn began(&mut self, now: Tick, it: &Passage) {
        if !is_wide(&(it.terms.floor..=it.terms.epoch)) {
            self.under_way.insert((it.slot.shard, now, it.id));
        }
    }

    pub fn ended(&mut self, now: Tick, since: Tick, it: &Passage, outcome: &Outcome) {
        let shard = it.slot.shard;
        if self.under_way.remove(&(shard, since, it.id)) {
            match *outcome {
                Outcome::Unavailable(
                    cause @ (Unavailable::NoMajority | Unavailable::Overloaded),
                ) => self.failed.insert(shard, (now, cause)),
                _ => self.failed.remove(&shard),
            };
        }
    }

    /// Whether a call may start before its second claim has ended.
    pub fn is_prompt(&self, now: Tick, shard: ShardId) -> bool {
        let oldest = self.under_way.range((shard, 0, 0)..=(shard, Tick::MAX, Job::MAX)).next();
        !self.failed.contains_key(&shard)
            && oldest.is_none_or(|(_, since, _)| now < since + PROMPT_SECOND_CLAIM)
    }

    /// Why a second claim would most likely fail.
    pub fn refusal(&self, now: Tick, wire: &Wire, shard: ShardId) -> Option<Unavailable> {
        if !reaches(wire, shard) {
            return Some(Unavailable::NoMajority);
        }
        self.failed.get(&shard).filter(|(at, _)| now < at + REST_AFTER_FAILURE).map(|it| it.1)
    }
}
