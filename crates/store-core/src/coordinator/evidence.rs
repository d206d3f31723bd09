//! What an operation has learned about a record from all the answers that it has had.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::NodeId;

use crate::{Accepted, Attempt, Ballot, Hold, Question, Record, ReplicaAnswer, Terms};

#[derive(Default)]
pub(super) struct Evidence {
    /// Each claim, with the replica that showed it, if one did.
    claims: Vec<(Option<NodeId>, Terms)>,
    /// The last floor that each replica has refused as behind its horizon.
    expired: BTreeMap<NodeId, Epoch>,
    pub accepted: Option<Accepted>,
    pub highest: Ballot,
    pub running: bool,
    pub busy: bool,
    /// What each replica last showed in the way, and whether that call was thought to run.
    holds: Vec<(NodeId, Hold, bool)>,
}

impl Evidence {
    pub fn note(&mut self, from: NodeId, question: &Question, answer: &ReplicaAnswer) {
        match answer {
            ReplicaAnswer::Open { record, running } => {
                self.claims.retain(|(node, _)| *node != Some(from));
                self.note_record(Some(from), record);
                self.running |= running;
                self.holds.retain(|(node, ..)| *node != from);
                self.holds.push((from, record.hold, *running));
            }
            ReplicaAnswer::Yes => self.holds.retain(|(node, ..)| *node != from),
            ReplicaAnswer::Promised(accepted) => {
                self.accepted = Accepted::latest(self.accepted.take(), accepted.clone())
            }
            ReplicaAnswer::Outbid(ballot) => self.highest = self.highest.max(*ballot),
            ReplicaAnswer::Running => self.running = true,
            ReplicaAnswer::Expired => _ = self.expired.insert(from, *question.epochs().start()),
            ReplicaAnswer::Busy => self.busy = true,
            _ => {}
        }
    }

    pub fn note_record(&mut self, from: Option<NodeId>, record: &Record) {
        self.claims.push((from, record.terms.clone()));
        self.accepted = Accepted::latest(self.accepted.take(), record.accepted.clone());
        self.highest = self.highest.max(record.promised);
    }

    pub fn note_terms(&mut self, terms: Terms) {
        self.claims.push((None, terms));
    }

    /// One whole claim to recover with, never a mix (S4). Its refund is looked for under the epoch of
    /// the spend that ran, so that is the one that most replicas hold. Only the horizon calls for the
    /// highest floor instead.
    pub fn terms(&self) -> Option<Terms> {
        let holders = |terms: &Terms| {
            self.claims.iter().filter(|(node, held)| node.is_some() && held == terms).count()
        };
        let floor = |terms: &Terms| self.has_expired().then_some(terms.floor);
        let claims = self.claims.iter().map(|(_, terms)| terms);
        claims.max_by_key(|terms| (floor(terms), holders(terms), Reverse(terms.epoch))).cloned()
    }

    pub fn has_expired(&self) -> bool {
        !self.expired.is_empty()
    }

    /// How many replicas will never take this floor.
    pub fn expiries_of(&self, floor: Epoch) -> usize {
        self.expired.values().filter(|refused| **refused >= floor).count()
    }

    pub fn highest_rival(&self) -> Option<Attempt> {
        let rivals = self.holds.iter().filter_map(|(_, hold, _)| match hold {
            Hold::Granted(attempt) => Some(*attempt),
            Hold::Pinned => None,
        });
        rivals.max()
    }

    /// Whether only live rivals are in the way, none of which is known to have won. They may all be
    /// giving up too.
    pub fn is_tie(&self, majority: usize) -> bool {
        let seats = |hold| self.holds.iter().filter(|(_, other, _)| *other == hold).count();
        let undecided =
            |&(_, hold, _): &(_, Hold, _)| hold != Hold::Pinned && seats(hold) < majority;
        let are_dead = !self.holds.is_empty() && self.holds.iter().all(|(.., running)| !running);
        self.running && !are_dead && self.holds.iter().all(undecided)
    }
}
