//! S17: a living node's seat is benched and covered before it moves.
//!
//! A newcomer to an active seat needs a majority of the others as its sources, so one crash would shut
//! the shard until that node returned. A newcomer to a covered seat needs one source fewer.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::limits::{BENCHINGS_PER_MOVE, MOVE_PAUSE};
use crate::plan::plan_without;
use crate::{Bench, Liveness, Move, NodeId, Refusal, Shard, ShardId, ShardMap, Step, Version};

impl Shard {
    /// Whether the others could serve without `node` and cover it: a majority of them votes and is
    /// up, and none of those misses a seat but that one.
    pub(crate) fn can_spare(&self, node: NodeId, is_up: impl Fn(NodeId) -> bool) -> bool {
        let Some(at) = self.nodes().position(|seated| seated == node) else { return false };
        let others = self.seats.iter().filter(|seat| seat.member.node != node);
        let voters = others.filter(|seat| seat.votes() && is_up(seat.member.node));
        voters.filter(|seat| seat.misses & !(1 << at) == 0).count() >= self.majority()
    }
}

impl ShardMap {
    /// Whether a seat of `shard` can be benched, and then go to `to`.
    pub(crate) fn may_vacate(&self, shard: &Shard, to: NodeId) -> bool {
        self.may_bench(shard) && self.node(to).is_some_and(|node| node.heeds_benching)
    }

    pub(crate) fn vacate(
        &mut self,
        id: ShardId,
        from: NodeId,
        to: NodeId,
        next: Version,
    ) -> Result<bool, Refusal> {
        let shard = self.shard(id).ok_or(Refusal::UnknownShard(id))?;
        let Some(&seat) = shard.seat_of(from) else { return Ok(false) };
        if !self.may_vacate(shard, to) || !shard.can_spare(from, |_| true) {
            return Err(Refusal::OverBudget(id));
        }
        match seat.bench {
            Bench::Covered => self.replace(id, from, to, next),
            Bench::Benched => Ok(false),
            Bench::Active => {
                let shard = self.shard_mut(id).expect("it was just found");
                shard.seat_mut(from).expect("a seat that votes has a view").bench = Bench::Benched;
                shard.change_view(next);
                Ok(true)
            }
        }
    }
}

/// Plans moves round after round, and leaves a shard alone for a while if its cover never finishes.
///
/// A benched node is never kept from returning, because a peer's disk may hang. It is benched again
/// instead, and waits longer each time.
#[derive(Default)]
pub struct Mover {
    /// For each shard, the benchings since its last move, and when the latest was planned.
    benchings: BTreeMap<ShardId, (u32, Duration)>,
}

impl Mover {
    /// As [`plan`](crate::plan). `now` counts from any fixed moment.
    pub fn plan(&mut self, map: &ShardMap, liveness: &Liveness, now: Duration) -> Vec<Move> {
        self.benchings.retain(|_, (_, latest)| now < *latest + MOVE_PAUSE);
        let is_paused =
            |id| self.benchings.get(&id).is_some_and(|(count, _)| *count >= BENCHINGS_PER_MOVE);
        let steps = plan_without(map, liveness, &is_paused);
        for step in &steps {
            let Move { step: Step::Vacate, shard, from, .. } = *step else { continue };
            match map.shard(shard).and_then(|it| it.seat_of(from)).map(|seat| seat.bench) {
                Some(Bench::Active) => {
                    let (count, latest) = self.benchings.entry(shard).or_default();
                    (*count, *latest) = (*count + 1, now);
                }
                Some(Bench::Covered) => _ = self.benchings.remove(&shard),
                _ => {}
            }
        }
        steps
    }

    /// Whether an empty plan will stay empty for as long as the map and the nodes stay as they are.
    pub fn is_idle(&self) -> bool {
        self.benchings.is_empty()
    }
}
