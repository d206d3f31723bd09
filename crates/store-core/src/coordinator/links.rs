//! Which replicas to ask first, and how long to wait for them.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use quietmeter_shardmap::{Bench, NodeId, Seat, ShardId};

use super::queue::{Crowds, Queue};
use crate::limits::{
    CROWDED_HEDGE, DOUBT, HEAD_START_MARGIN, MAX_HEAD_START, MAX_HEDGE, MAX_REPLICAS, MIN_HEDGE,
};
use crate::{Poll, Tick};

/// The average is kept in this many parts of a tick, and a new sample weighs one such part.
const SMOOTHING: Tick = 16;

#[derive(Clone, Copy, Default)]
struct Link {
    down: bool,
    round_trip: Tick,
    /// How long it takes beyond the round trip, on average.
    service: Tick,
    /// By when the questions that wait for company leave.
    leaves: Tick,
    /// It has been late or absent, and not on time since. It is still asked, but not relied on.
    suspect: bool,
    /// It has not been on time since its last stumble, so further lateness is the same stumble.
    stumbling: bool,
    /// When that ended. Older questions belong to it too.
    recovered: Tick,
    /// Before this, another stumble is a repeat.
    watched_until: Tick,
    /// Before this it is not relied on, however well it does.
    doubted_until: Tick,
    queue: Queue,
}

impl Link {
    fn is_reliable(&self, now: Tick) -> bool {
        !self.suspect && now >= self.doubted_until
    }
}

/// Whom a question goes to first, and what is expected of them.
#[derive(Clone, Copy, Default)]
pub(super) struct Plan {
    pub chosen: [bool; MAX_REPLICAS],
    /// The round trip to the majority that is relied on.
    pub distance: Tick,
    /// The round trip to the nearest majority, relied on or not.
    pub nearest: Tick,
    /// The round trip to the first seat beyond the nearest majority.
    pub spare: Tick,
    /// How long a replica may take beyond its round trip.
    allowance: Tick,
}

impl Plan {
    /// How long an answer from this far away may take before it is late.
    pub fn patience(&self, round_trip: Tick) -> Tick {
        round_trip + round_trip / 4 + self.allowance
    }
}

#[derive(Default)]
pub(super) struct Links {
    links: Vec<Link>,
    wary_until: Tick,
}

impl Links {
    fn get(&self, node: NodeId) -> &Link {
        static NEW: LazyLock<Link> = LazyLock::new(Link::default);
        self.links.get(node.0 as usize).unwrap_or_else(|| &NEW)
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

    pub fn queue(&mut self, node: NodeId) -> &mut Queue {
        &mut self.get_mut(node).queue
    }

    pub fn review(&mut self, node: NodeId, now: Tick) {
        if let Some(Link { queue, round_trip, .. }) = self.links.get_mut(node.0 as usize) {
            queue.review(now, *round_trip, &mut self.wary_until);
        }
    }

    pub fn crowds(&self) -> Crowds {
        let those = |are: &dyn Fn(&Link) -> bool| {
            (0..).zip(&self.links).filter(|(_, it)| are(it)).map(|(at, _)| NodeId(at)).collect()
        };
        let full: BTreeSet<_> = those(&|it| it.queue.is_full());
        let down = if full.is_empty() { BTreeSet::new() } else { those(&|it| it.down) };
        Crowds { full, down }
    }

    pub fn suspect(&mut self, node: NodeId) {
        self.get_mut(node).suspect = true;
    }

    /// By when a question that may wait `within` leaves. It goes with any that is due sooner.
    pub fn departure(&mut self, node: NodeId, now: Tick, within: Tick) -> Tick {
        let link = self.get_mut(node);
        link.leaves = if link.leaves > now { link.leaves.min(now + within) } else { now + within };
        link.leaves
    }

    pub fn is_late(&self, node: NodeId, waited: Tick, plan: &Plan) -> bool {
        waited >= plan.patience(self.get(node).round_trip)
    }

    /// `node` was so late with a question that left at `sent` that another replica would have done
    /// better. One stumble may be chance, and costs no traffic once it is over.
    pub fn stumbled(&mut self, node: NodeId, sent: Tick, now: Tick) {
        let link = self.get_mut(node);
        if sent < link.recovered {
            return;
        }
        let repeats = !link.stumbling && now < link.watched_until;
        if repeats || now < link.doubted_until {
            link.doubted_until = now + DOUBT;
        }
        // Among near replicas a doubted one's stalls go unseen, so the watch outlasts the doubt.
        link.watched_until = now.max(link.doubted_until) + DOUBT;
        (link.suspect, link.stumbling) = (true, true);
    }

    /// `node` voted on a question that had left by `sent`.
    pub fn answered(&mut self, node: NodeId, sent: Tick, now: Tick, plan: &Plan) {
        let took = now.saturating_sub(sent);
        let on_time = !self.is_late(node, took, plan);
        let link = self.get_mut(node);
        let service = took.saturating_sub(link.round_trip).min(MAX_HEDGE);
        link.service = link.service - link.service / SMOOTHING + service;
        link.suspect &= !on_time;
        if on_time && link.stumbling {
            (link.stumbling, link.recovered) = (false, now);
        }
    }

    /// The nearest seats that have room, up to a majority that can be relied on.
    ///
    /// A third replica's answer would arrive too late to matter, and costs a third of the store's
    /// work. It learns the settlement from its peers, in batches. Seats that `listed` shows as benched
    /// have no vote (S12).
    pub fn plan(&self, now: Tick, shard: ShardId, listed: &[Seat], poll: &Poll) -> Plan {
        let seats = poll.seats();
        let mut order: [usize; MAX_REPLICAS] = std::array::from_fn(|seat| seat);
        let order = &mut order[..seats.len()];
        // Seats that are about equally near take turns by shard, which spreads the load.
        order.sort_unstable_by_key(|&seat| {
            let Link { queue, round_trip, .. } = self.get(seats[seat].0);
            (queue.crowding(), round_trip / 4, (seat + shard.0 as usize) % seats.len())
        });
        // Where every majority has a crowded seat, lateness shows no fault, and a third question adds to it.
        let is_up = |seat: &&usize| !self.is_down(seats[**seat].0);
        let last_needed = order.iter().filter(is_up).nth(poll.majority() - 1);
        let is_crowded =
            last_needed.is_some_and(|&seat| self.get(seats[seat].0).queue.crowding() > 0);
        let (mut plan, mut up, mut reliable, mut quickest) = (Plan::default(), 0, 0, Tick::MAX);
        for &seat in order.iter() {
            if listed.get(seat).is_some_and(|seat| seat.bench != Bench::Active) {
                continue;
            }
            let link = self.get(seats[seat].0);
            plan.chosen[seat] = reliable < poll.majority();
            if link.down {
                continue;
            }
            if plan.chosen[seat] && (is_crowded || link.is_reliable(now)) {
                reliable += 1;
                plan.distance = link.round_trip;
            }
            // Farther seats are seldom heard, so their averages may be stale.
            if up < poll.majority() {
                quickest = quickest.min(link.service);
                plan.nearest = link.round_trip;
            } else if up == poll.majority() {
                plan.spare = link.round_trip;
            }
            up += 1;
        }
        // The wait grows with the load, or a busy store would be sent half as much again. It follows
        // the quickest, so that one slow replica does not earn itself more time.
        let usual = (quickest.saturating_mul(3) / SMOOTHING).clamp(MIN_HEDGE, MAX_HEDGE);
        plan.allowance = if is_crowded { CROWDED_HEDGE } else { usual };
        plan
    }

    /// How long a question to `node` can wait, and not delay a majority at this `round_trip`.
    ///
    /// One that is not relied on gets no wait, which would hide its lateness.
    pub fn head_start(&self, node: NodeId, now: Tick, round_trip: Tick) -> Tick {
        let link = self.get(node);
        let longest = if link.is_reliable(now) { MAX_HEAD_START } else { 0 };
        round_trip.saturating_sub(link.round_trip + HEAD_START_MARGIN).min(longest)
    }
}
