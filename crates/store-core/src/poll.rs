//! One question to the seats of one shard, and the count of their answers (S7).

use quietmeter_shardmap::{NodeId, ViewNumber, majority};

use crate::limits::MAX_REPLICAS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Vote {
    Unasked,
    Awaited,
    Yes(ViewNumber),
    No,
    /// The replica cannot be reached, or has no say just now.
    Absent,
}

impl Vote {
    /// The view of a yes.
    pub fn view(self) -> Option<ViewNumber> {
        if let Self::Yes(view) = self { Some(view) } else { None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Poll {
    seats: [(NodeId, Vote); MAX_REPLICAS],
    replicas: usize,
}

impl Poll {
    /// `nodes` are distinct, and in seat order.
    pub fn new(nodes: impl Iterator<Item = NodeId>) -> Self {
        let mut poll = Self { seats: [(NodeId(u32::MAX), Vote::Unasked); _], replicas: 0 };
        poll.reseat(nodes);
        poll
    }

    /// Follows a change of members. A seat's vote goes with the node that cast it.
    pub fn reseat(&mut self, nodes: impl Iterator<Item = NodeId>) {
        self.replicas = 0;
        for (seat, node) in self.seats.iter_mut().zip(nodes) {
            if seat.0 != node {
                *seat = (node, Vote::Unasked);
            }
            self.replicas += 1;
        }
    }

    pub fn seats(&self) -> &[(NodeId, Vote)] {
        &self.seats[..self.replicas]
    }

    pub fn majority(&self) -> usize {
        majority(self.replicas)
    }

    /// Replaces `node`'s vote, so a repeated answer counts once. A node without a seat is ignored.
    pub fn set(&mut self, node: NodeId, vote: Vote) {
        if let Some(seat) = self.seats[..self.replicas].iter_mut().find(|seat| seat.0 == node) {
            seat.1 = vote;
        }
    }

    pub fn count(&self, counts: impl Fn(Vote) -> bool) -> usize {
        self.seats().iter().filter(|(_, vote)| counts(*vote)).count()
    }

    /// Whether a majority said yes in one view. Across views, a seat could say yes, forget it, and be
    /// repaired from peers that had yet to hear the question.
    pub fn is_carried(&self) -> bool {
        self.seats().iter().any(|&(_, vote)| self.is_carried_by(vote))
    }

    pub fn is_carried_by(&self, vote: Vote) -> bool {
        matches!(vote, Vote::Yes(_)) && self.count(|other| other == vote) >= self.majority()
    }

    /// Whether the seats that cast `vote` leave too few for a majority.
    pub fn is_blocked_by(&self, vote: Vote) -> bool {
        self.replicas - self.count(|other| other == vote) < self.majority()
    }
}
