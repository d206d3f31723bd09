//! Which replicas to ask first, and how long to wait for them.

use quietmeter_shardmap::{Bench, NodeId, Seat, ShardId};

use crate::limits::{HEAD_START_MARGIN, MAX_HEAD_START, MAX_HEDGE, MAX_REPLICAS, MIN_HEDGE};
use crate::{Poll, Tick};

/// The average is kept in this many parts of a tick, and a new sample weighs one such part.
const SMOOTHING: Tick = 16;

#[derive(Clone, Copy, Default)]
struct Link {
    down: bool,
    round_trip: Tick,
    /// It failed to help last time. It is still asked, but not relied on.
    suspect: bool,
}

#[derive(Default)]
pub(super) struct Links {
    links: Vec<Link>,
    /// How long replicas take beyond the round trip, on average.
    service: Tick,
}

impl Links {
    fn get(&self, node: NodeId) -> Link {
        self.links.get(node.0 as usize).copied().unwrap_or_default()
    }

    fn get_mut(&mut self, node: NodeId) -> &mut Link {
        let index = node.0 as usize;
        self.links.resize(self.links.len().max(index + 1), Link::default());
        &mut self.links[index]
    }

    pub fn set(&mut self, node: NodeId, round_trip: Option<Tick>) {
        let link = self.get_mut(node);
        link.down = round_trip.is_none();
        link.round_trip = round_trip.unwrap_or(link.round_trip);
    }

    pub fn is_down(&self, node: NodeId) -> bool {
        self.get(node).down
    }

    pub fn suspect(&mut self, node: NodeId) {
        self.get_mut(node).suspect = true;
    }

    /// `node` voted while its vote still mattered, `took` after the question was first sent, if
    /// that moment is known.
    pub fn helped(&mut self, node: NodeId, took: Option<Tick>) {
        let link = self.get_mut(node);
        link.suspect = false;
        let Some(took) = took else { return };
        let service = took.saturating_sub(link.round_trip).min(MAX_HEDGE);
        self.service = self.service - self.service / SMOOTHING + service;
    }

    /// The nearest seats, up to a majority that can be relied on, and the round trip to it.
    ///
    /// A third replica's answer would arrive too late to matter, and costs a third of the store's
    /// work. It learns the settlement from its peers, in batches. Seats that `listed` shows as benched
    /// have no vote (S12).
    pub fn nearest(
        &self,
        shard: ShardId,
        listed: &[Seat],
        poll: &Poll,
    ) -> ([bool; MAX_REPLICAS], Tick) {
        let seats = poll.seats();
        let mut order: [usize; MAX_REPLICAS] = std::array::from_fn(|seat| seat);
        let order = &mut order[..seats.len()];
        // Seats that are about equally near take turns by shard, which spreads the load.
        order.sort_unstable_by_key(|&seat| {
            (self.get(seats[seat].0).round_trip / 4, (seat + shard.0 as usize) % seats.len())
        });
        let (mut chosen, mut reliable, mut farthest) = ([false; MAX_REPLICAS], 0, 0);
        for &seat in order.iter() {
            let is_benched = listed.get(seat).is_some_and(|seat| seat.bench != Bench::Active);
            if reliable < poll.majority() && !is_benched {
                let link = self.get(seats[seat].0);
                chosen[seat] = true;
                if !link.down && !link.suspect {
                    reliable += 1;
                    farthest = link.round_trip;
                }
            }
        }
        (chosen, farthest)
    }

    /// How long a majority at this `round_trip` may take before the others are asked.
    pub fn patience(&self, round_trip: Tick) -> Tick {
        // The wait grows with the load, or a busy store would be sent half as much again.
        let slack = (3 * self.service / SMOOTHING).clamp(MIN_HEDGE, MAX_HEDGE);
        round_trip + round_trip / 4 + slack
    }

    /// How long a question to `node` can wait, and not delay a majority at this `round_trip`.
    pub fn head_start(&self, node: NodeId, round_trip: Tick) -> Tick {
        round_trip.saturating_sub(self.get(node).round_trip + HEAD_START_MARGIN).min(MAX_HEAD_START)
    }
}
