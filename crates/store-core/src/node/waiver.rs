//! S21: how a newcomer gets its vote when the ledger is not there to end its cover.
//!
//! A cover says that the seat has not voted, and rejoins rely on that. So every other seat first
//! *waives* it: it writes down that it will have no part in a later view that still shows the cover.
//! No rejoin can finish in such a view, for want of sources.

use std::collections::BTreeSet;

use quietmeter_shardmap::{Bench, Command, NodeId, Shard, Standing, ViewNumber};
use serde::{Deserialize, Serialize};

use super::io::Io;
use super::replica::{Replica, Role};
use super::{Node, Output};
use crate::limits::{RESEND, RETURN_PATIENCE};
use crate::{Coordinator, PeerMessage, Storage, Tick};

/// The seat at this position may vote in this view, though it is covered there.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Waiver {
    pub view: ViewNumber,
    seat: u8,
}

impl Waiver {
    /// For `node`, if it is covered and no other seat is benched.
    fn of(node: NodeId, view: &Shard) -> Option<Self> {
        let seat = view.nodes().position(|seated| seated == node)?;
        let is_alone = view.nodes().all(|other| other == node || view.is_active(other));
        (is_alone && view.seats[seat].bench == Bench::Covered)
            .then_some(Self { view: view.view_number, seat: seat as u8 })
    }

    /// Whether `view` still shows the cover that `holder` has waived, whoever has that seat by now. A node
    /// that has been seated anew since counts as empty, like any other newcomer, and has waived nothing.
    pub fn is_covered_in(self, view: &Shard, holder: NodeId) -> bool {
        view.seats.get(usize::from(self.seat)).is_some_and(|seat| seat.bench == Bench::Covered)
            && view.seat_of(holder).is_some_and(|own| own.seated <= self.view)
    }
}

/// A newcomer's wait for its first vote.
#[derive(Default)]
pub(super) struct Debut {
    /// A seat that has voted is benched for a reason, and may be about to move.
    pub is_over: bool,
    /// When to ask the peers next.
    due: Option<Tick>,
    /// Those that have waived the cover in this view.
    waived: (ViewNumber, BTreeSet<NodeId>),
}

impl Replica {
    /// Whether this process answers questions in its view. One that does so by a waiver still counts
    /// in no majority of S10 or an audit.
    pub fn answers<S: Storage>(&self, io: &Io<S>) -> bool {
        self.votes() || self.own_waiver().is_some_and(|own| io.waiver(self.id) == Some(own))
    }

    fn own_waiver(&self) -> Option<Waiver> {
        let seat = self.seat.filter(|_| self.role == Role::Voting)?;
        Waiver::of(seat.member.node, &self.view)
    }

    /// Asks the peers for a waiver if one is overdue, and returns when to come back.
    pub fn seek_waiver<S: Storage>(&mut self, io: &mut Io<S>, links: &Coordinator) -> Tick {
        self.debut.is_over |= self.answers(io);
        let is_new = self.seat.is_some_and(|seat| seat.standing == Standing::Copying);
        if self.debut.is_over || !is_new || self.own_waiver().is_none() {
            self.debut.due = None;
            return Tick::MAX;
        }
        let due = self.debut.due.get_or_insert(io.now + RETURN_PATIENCE);
        if io.now >= *due {
            *due = io.now + RESEND;
            let (shard, view) = (self.id, self.view.view_number);
            // A waiver that some peer cannot give would cost the cover and gain no vote.
            if !self.pulls.keys().any(|peer| links.is_down(*peer)) {
                for &peer in self.pulls.keys() {
                    io.send(Output::Peer(peer, PeerMessage::Waive { shard, view }));
                }
            }
        }
        *due
    }

    pub fn on_waive<S: Storage>(&self, io: &mut Io<S>, from: NodeId, view: ViewNumber) {
        let waiver = Waiver::of(from, &self.view).filter(|it| it.view == view && self.votes());
        if waiver.is_some() {
            io.note_waiver(self.id, waiver);
            io.send_when_synced(Output::Peer(from, PeerMessage::Waived { shard: self.id, view }));
        }
    }

    pub fn on_waived<S: Storage>(&mut self, io: &mut Io<S>, from: NodeId, view: ViewNumber) {
        let Some(waiver) = self.own_waiver().filter(|it| it.view == view) else { return };
        if self.debut.waived.0 != view {
            self.debut.waived = (view, BTreeSet::new());
        }
        self.debut.waived.1.insert(from);
        if self.pulls.keys().all(|peer| self.debut.waived.1.contains(peer)) {
            io.note_waiver(self.id, Some(waiver));
        }
    }
}

impl<S: Storage> Node<S> {
    /// Asks the ledger to end each cover that this disk has waived.
    pub(super) fn unbenchings(&self) -> Option<Command> {
        let member = self.member()?;
        let seats = self.replicas.keys().filter_map(|&id| {
            let (waiver, listed) = (self.io.waiver(id)?, self.map.shard(id)?);
            let is_due =
                listed.view_number >= waiver.view && waiver.is_covered_in(listed, member.node);
            is_due.then_some((id, listed.view_number, waiver.seat))
        });
        let seats: Vec<_> = seats.collect();
        (!seats.is_empty()).then_some(Command::Unbench { member, seats })
    }
}
