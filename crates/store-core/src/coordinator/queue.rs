//! The claims that wait for one node, and how many it has room for.
//!
//! A node answers in order. So a queue that outgrows a claim's deadline serves nobody, and only those who
//! ask can keep it short. A stall also leaves a long queue, but that one shrinks, and is better served late.
//! Wide searches have queues of their own, which anyone can fill, so only narrow claims count.

use std::collections::BTreeSet;

use quietmeter_shardmap::{Bench, NodeId, Shard};

use crate::Tick;
use crate::limits::{
    FEW_CLAIMS, GROWING_PERIODS, LONGEST_QUEUE, MANY_CLAIMS, QUEUE_PERIOD, QUEUE_TIME, RESEND,
    ROOMY_TIME,
};

#[derive(Clone, Copy, Default)]
pub(super) struct Queue {
    waiting: usize,
    period: Period,
    /// The votes of the last few periods, and their time.
    votes: u64,
    time: Tick,
    /// How long a vote takes with no queue ahead of it, for the distance and the disk.
    usual: Tick,
    /// For how many periods in a row the queue has been long, and how many waited after the first.
    long: Option<(u32, usize)>,
    /// How many may wait, and when half as many last did.
    limit: Option<(usize, Tick)>,
    /// When the last question that it has voted on had left, and when that vote came.
    reached: Tick,
    voted: Tick,
}

#[derive(Clone, Copy, Default)]
struct Period {
    began: Tick,
    waiting: usize,
    expired: usize,
    votes: u64,
    quickest: Option<Tick>,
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
        self.period.expired += 1;
    }

    /// The node has voted on a question that had left by `sent`.
    pub fn voted(&mut self, sent: Tick, now: Tick, is_claim: bool) {
        (self.reached, self.voted) = (self.reached.max(sent), now);
        if is_claim {
            let took = now.saturating_sub(sent);
            self.period.votes += 1;
            self.period.quickest = Some(self.period.quickest.map_or(took, |it| it.min(took)));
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

    /// Comes before each answer. A silent node is judged by its link, and not here.
    pub fn review(&mut self, now: Tick, round_trip: Tick) {
        if self.crowding() >= 2 {
            self.limit.iter_mut().for_each(|(_, used_at)| *used_at = now);
        }
        if now < self.period.began + QUEUE_PERIOD.max(self.usual) {
            return;
        }
        let next = Period { began: now, waiting: self.waiting, ..Period::default() };
        let last = std::mem::replace(&mut self.period, next);
        self.votes = self.votes * 3 / 4 + last.votes;
        self.time = self.time * 3 / 4 + (now - last.began).min(LONGEST_QUEUE);
        let disk = self.usual.saturating_sub(round_trip);
        let allowed = round_trip + (disk * 3 / 2 + QUEUE_TIME).min(LONGEST_QUEUE);
        let room = FEW_CLAIMS.max((self.votes * allowed / self.time) as usize);
        // The average lags behind a load that has only just risen.
        let too_long = round_trip + disk + LONGEST_QUEUE;
        let [lately, just_now] =
            [self.votes * too_long / self.time, last.votes * too_long / (now - last.began)];
        let is_long = self.waiting > MANY_CLAIMS.max(lately.max(just_now) as usize);
        let (periods, at_first) = self.long.unwrap_or((0, self.waiting));
        let at_first = at_first.saturating_sub(last.expired);
        self.long = is_long.then_some((periods + 1, at_first));
        let is_past_capacity = is_long && periods + 1 >= GROWING_PERIODS && self.waiting > at_first;
        let quickest = last.quickest.map_or(self.usual, |it| it.min(round_trip + LONGEST_QUEUE));
        self.usual = match self.limit {
            _ if quickest < self.usual => quickest,
            None if self.waiting <= last.waiting => (31 * self.usual + quickest).div_ceil(32),
            // If a slower disk has been taken for a queue, the limit falls to a few, and that shows it.
            Some((FEW_CLAIMS, _)) if self.waiting <= FEW_CLAIMS => self.usual.midpoint(quickest),
            _ => self.usual,
        };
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
