//! A store that forgets any of its records, so that a ticket is spent twice and its lane forks.
//!
//! The two branches have the same numbers and other nullifiers. The model's store knows tickets only by number, so it
//! gives a forgotten ticket a lane of its own, and numbers are translated on the way in and out.

use std::collections::BTreeMap;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Nullifier;

use super::store::{Store, nullifier, value_of};
use crate::purses::note::lane_of;
use crate::purses::{Draft, Funds, Notes, Send};

#[derive(Default)]
pub struct Forks {
    /// The store's number for each nullifier that has been forgotten, or is on a second branch.
    numbers: BTreeMap<Nullifier, TicketId>,
    /// The wallet's number for the first ticket of each such lane.
    roots: BTreeMap<TicketId, TicketId>,
}

impl Forks {
    pub fn in_the_store(&self, ticket: TicketId, named: Option<Nullifier>) -> TicketId {
        let named = named.unwrap_or(nullifier(ticket));
        self.numbers.get(&named).copied().unwrap_or_else(|| {
            assert_eq!(named, nullifier(ticket));
            ticket
        })
    }

    fn in_the_wallet(&self, ticket: TicketId) -> TicketId {
        let root = self.roots.get(&lane_of(ticket));
        root.map_or(ticket, |root| (0..ticket.index()).fold(*root, |it, _| it.next().unwrap()))
    }

    pub fn send(&self, draft: &mut Draft) {
        if self.roots.is_empty() {
            return;
        }
        match &mut draft.funds {
            Funds::Note(note) => note.ticket = self.in_the_store(note.ticket, Some(note.nullifier)),
            Funds::Deposit { ticket, .. } => *ticket = self.in_the_store(*ticket, None),
            Funds::Gate { .. } | Funds::Bridge { .. } | Funds::Room(_) => {}
        }
        draft.incoming.iter_mut().for_each(|it| it.to = draft.funds.ticket());
        if let Some(Send::Merge { target, .. }) = &mut draft.send {
            target.ticket = self.in_the_store(target.ticket, Some(target.nullifier));
        }
    }

    pub fn receive(&mut self, Notes { next, transfer, .. }: &mut Notes) {
        if self.roots.contains_key(&lane_of(next.ticket)) {
            self.numbers.entry(next.nullifier).or_insert(next.ticket);
        }
        next.ticket = self.in_the_wallet(next.ticket);
        transfer.iter_mut().for_each(|it| it.to = self.in_the_wallet(it.to));
    }
}

impl Store {
    /// The notes that its spend has issued stay good.
    pub fn forget(&mut self, ticket: TicketId) {
        let (draft, forks) = (self.records.remove(&ticket).unwrap().packet.draft, &mut self.forks);
        let again = TicketId::first(ticket.opened(), (forks.roots.len() as u64 + 1) << 36);
        forks.roots.insert(again, forks.in_the_wallet(ticket));
        forks
            .numbers
            .insert(draft.funds.note().map_or(nullifier(ticket), |it| it.nullifier), again);
        let incoming = draft.incoming.as_ref().map_or(0, |it| it.amount.nanos());
        self.unspent.insert(again, (value_of(&draft) - incoming, draft.born));
        let untaken = Vec::from_iter(self.sent.extract_if(.., |it| it.0 == ticket));
        let taken = (incoming > 0).then_some((ticket, incoming, ticket));
        self.sent.extend(untaken.into_iter().chain(taken).map(|it| (again, it.1, it.2)));
    }
}
