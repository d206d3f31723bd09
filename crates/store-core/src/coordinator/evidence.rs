//! What an operation has learned about a record from all the answers that it has had.

use quietmeter_shardmap::NodeId;

use crate::{Accepted, Ballot, Hold, Record, ReplicaAnswer, Terms};

#[derive(Default)]
pub(super) struct Evidence {
    /// One whole claim, never a mix (S4): the first seen with the highest floor.
    pub terms: Option<Terms>,
    pub accepted: Option<Accepted>,
    pub highest: Ballot,
    pub running: bool,
    pub busy: bool,
    holds: Vec<(NodeId, Hold)>,
}

impl Evidence {
    pub fn note(&mut self, from: NodeId, answer: &ReplicaAnswer) {
        match answer {
            ReplicaAnswer::Open { record, running } => {
                self.note_record(record);
                self.running |= running;
                self.holds.retain(|(node, _)| *node != from);
                self.holds.push((from, record.hold));
            }
            ReplicaAnswer::Promised(accepted) => {
                self.accepted = Accepted::latest(self.accepted, *accepted)
            }
            ReplicaAnswer::Outbid(ballot) => self.highest = self.highest.max(*ballot),
            ReplicaAnswer::Running => self.running = true,
            ReplicaAnswer::Busy => self.busy = true,
            _ => {}
        }
    }

    pub fn note_record(&mut self, record: &Record) {
        self.note_terms(record.terms);
        self.accepted = Accepted::latest(self.accepted, record.accepted);
        self.highest = self.highest.max(record.promised);
    }

    pub fn note_terms(&mut self, terms: Terms) {
        if self.terms.is_none_or(|known| terms.floor > known.floor) {
            self.terms = Some(terms);
        }
    }

    /// Whether only live rivals are in the way, none of which is known to have won. They may all be
    /// giving up too.
    pub fn is_tie(&self, majority: usize) -> bool {
        let seats = |hold| self.holds.iter().filter(|(_, other)| *other == hold).count();
        let undecided = |&(_, hold): &(_, Hold)| hold != Hold::Pinned && seats(hold) < majority;
        self.running && self.holds.iter().all(undecided)
    }
}
