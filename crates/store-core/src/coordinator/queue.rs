//! The claims that wait for one node, and how many it has room for.
//!
//! A node answers in order. So a queue that outgrows a claim's deadline serves nobody, and only those who
//! ask can keep it short. A stall or a slow disk also makes a long queue, but its wait does not grow, and
//! it is better served late.
//! Wide searches have queues of their own, which anyone can fill, so only narrow claims count.

use std::collections::BTreeSet;

use quietmeter_shardmap::{Bench, NodeId, Shard};

use crate::Tick;
use crate::limits::{
    FEW_CLAIMS, GROWING_PERIODS, LONG_QUEUE, LONGEST_QUEUE, MANY_CLAIMS, QUEUE_PERIOD, QUEUE_TIME,
    RESEND, ROOMY_TIME,
};

/// About so many periods are in the averages.
const PERIODS_KEPT: u64 = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct Queue {
    waiting: usize,
    period: Period,
    /// The votes of the last few periods, and their time.
    votes: u64,
    time: Tick,
    /// For how many periods in a row the queue has been long, and how long its votes took at first.
    long: (u32, Option<Tick>),
    /// How many may wait, and when half as many last did.
    limit: Option<(usize, Tick)>,
    /// When the last question that it has voted on had left, and when that vote came.
    reached: Tick,
    voted: Tick,
}

#[derive(Clone, Copy, Default)]
struct Period {
    began: Tick,
    has_expiries: bool,
    votes: u64,
    waited: Tick,
}

impl Queue {
    pub fn enter(&mut self, now: Tick) {
        self.limit.take_if(|(_, used_at)| now >= *used_at + ROOMY_TIME);
        self.waiting += 1;
    }

    pub fn leave(&mut self) {
        self.waiting -= 1;
    }

    /// A claim has given up. The node has yet to read it all the same.
    pub fn expired(&mut self) {
        self.period.has_expiries = true;
    }

    /// The node has voted on a question that had left by `sent`.
    pub fn voted(&mut self, sent: Tick, now: Tick, is_claim: bool) {
        (self.reached, self.voted) = (self.reached.max(sent), now);
        if is_claim {
            self.period.votes += 1;
            self.period.waited += now.saturating_sub(sent);
        }
    }

    /// Whether a question that had left by `sent` is likelier to be waiting its turn than to be lost.
    pub fn holds(&self, sent: Tick, now: Tick) -> bool {
        self.reached < sent && (now < self.voted + RESEND || self.waiting > MANY_CLAIMS)
    }

    /// How many quarters of its limit are taken, if it has one.
    pub fn crowding(&self) -> usize {
        self.limit.map_or(0, |(most, _)| 4 * self.waiting / most)
    }

    pub fn is_full(&self) -> bool {
        self.limit.is_some_and(|(most, _)| self.waiting >= most)
    }

    /// Comes before each vote, even one that nobody waits for. A silent node is judged by its link, and not here.
    ///
    /// Until `wary_until` some node has been past its capacity, and a long queue need not grow to show the same.
    pub fn review(&mut self, now: Tick, round_trip: Tick, wary_until: &mut Tick) {
        if self.crowding() >= 2 {
            self.limit.iter_mut().for_each(|(_, used_at)| *used_at = now);
        }
        if now < self.period.began + QUEUE_PERIOD {
            return;
        }
        let next = Period { began: now, ..Period::default() };
        let last = std::mem::replace(&mut self.period, next);
        let length = now - last.began;
        self.votes = self.votes * (PERIODS_KEPT - 1) / PERIODS_KEPT + last.votes;
        self.time = self.time * (PERIODS_KEPT - 1) / PERIODS_KEPT + length.min(LONGEST_QUEUE);

        // A slow disk or a starved core votes in bursts, one to a period, and even a lone claim may wait for two.
        // A limit that allowed for no more than those would shrink by itself.
        let bursts = 3 * length.midpoint(self.time / PERIODS_KEPT);

        // The average lags behind a load that has only just risen.
        let rates = [(self.votes, self.time), (last.votes, length)];
        let is_over = |(votes, time)| {
            self.waiting as u64 * time > votes * (round_trip + LONG_QUEUE.max(bursts))
        };
        let is_long = self.waiting > MANY_CLAIMS && rates.into_iter().all(is_over);
        let (wait, (periods, at_first)) = (last.waited.checked_div(last.votes), self.long);
        self.long = if is_long { (periods + 1, at_first.or(wait)) } else { (0, None) };
        let grows = last.has_expiries || at_first.is_some_and(|it| wait > Some(it + QUEUE_PERIOD));
        let has_grown = self.long.0 >= GROWING_PERIODS && grows;
        has_grown.then(|| *wary_until = now + ROOMY_TIME);
        let is_past_capacity = is_long && now < *wary_until;

        let allowed = round_trip + bursts.clamp(QUEUE_TIME, LONGEST_QUEUE);
        let room = FEW_CLAIMS.max((self.votes * allowed / self.time) as usize);
        let used_at = self.limit.map(|(_, used_at)| used_at);
        let begins = is_past_capacity.then_some(now);
        self.limit = begins.or(used_at).map(|used_at| (room, used_at));
    }
}

/// The nodes that have no room for another first claim.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Crowds {
    pub(super) full: BTreeSet<NodeId>,
    /// Listed only while some are full.
    pub(super) down: BTreeSet<NodeId>,
}

impl Crowds {
    pub fn is_empty(&self) -> bool {
        self.full.is_empty()
    }

    /// Whether they leave `shard` no majority with room.
    pub fn bar(&self, shard: &Shard) -> bool {
        let voters = shard.seats.iter().filter(|seat| seat.bench == Bench::Active);
        let up = voters.map(|seat| seat.member.node).filter(|node| !self.down.contains(node));
        let with_room = up.clone().filter(|node| !self.full.contains(node)).count();
        with_room < shard.majority() && up.count() >= shard.majority()
    }
}
