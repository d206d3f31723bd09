//! Money as the rules see it. What only the cryptography reads is an opaque `opening`.

use std::fmt;

use bytes::Bytes;
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, Nullifier};
use serde::{Deserialize, Serialize};

/// The most that a lane may hold, or a spend may send, in nano-dollars (N5).
pub(super) const MOST: u64 = (1 << 48) - 1;

/// The secrets that open a note or a transfer.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening(pub Bytes);

impl fmt::Debug for Opening {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("..")
    }
}

/// A ticket, with a gateway's checked signature on what it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    pub ticket: TicketId,
    pub nullifier: Nullifier,
    pub amount: Money,
    pub born: Epoch,
    /// 0 for none.
    pub home: u64,
    pub opening: Opening,
}

/// Money that counts only beside the ticket that it was sent to (N4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    pub to: TicketId,
    pub amount: Money,
    pub opening: Opening,
}

/// Where a split or a transfer sends its money. It tells every copy of the wallet how to go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    SamePurse,
    NewPurse,
    Grant,
    Payout,
    /// Back to the common purse.
    Common,
    Gate,
    /// To a gate or a room that is to leave room. It also marks that room.
    Room,
}

/// What a spend that sends tells the wallet's other copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    /// That of a hold's source.
    Nullifier(Nullifier),
    Mark(Mark),
}

/// All that a checked refund ticket gives.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notes {
    pub next: Note,
    /// The first tickets of a split's lanes.
    pub lanes: Vec<Note>,
    /// What a crossing in part has left of its gate. It is no money.
    pub room: Option<Note>,
    pub transfer: Option<Transfer>,
    pub lead: Option<Lead>,
    /// The [label](label_of) of a merge's target. Release 0.4.0 writes none.
    pub target: Option<[u8; 15]>,
}

impl Notes {
    /// All the money in them.
    pub(super) fn total(&self) -> u64 {
        let issued = self.lanes.iter().chain([&self.next]).map(|it| it.amount);
        issued.chain(self.transfer.iter().map(|it| it.amount)).map(Money::nanos).sum()
    }

    pub(super) fn mark(&self) -> Option<Mark> {
        if let Some(Lead::Mark(mark)) = self.lead { Some(mark) } else { None }
    }

    /// The source that the next ticket is held for. A transfer of nothing is how a spend names it.
    pub(super) fn hold(&self) -> Option<Address> {
        let (Some(Lead::Nullifier(nullifier)), Some(transfer)) = (self.lead, &self.transfer) else {
            return None;
        };
        (transfer.amount == Money::ZERO).then_some(Address { ticket: transfer.to, nullifier })
    }

    /// The lane as this spend leaves it.
    pub(super) fn tip(&self) -> Tip {
        Tip { hold: self.hold(), ..self.next.clone().into() }
    }

    /// The transfer of a merge's second half, if that is for `tip`.
    pub(super) fn sent_to(&self, tip: &Tip) -> Option<Transfer> {
        let is_it = self.target.is_none() || self.target == tip.nullifier().map(label_of);
        self.merged().filter(|it| it.to == tip.ticket() && is_it).cloned()
    }

    /// The transfer of a merge's second half.
    pub(super) fn merged(&self) -> Option<&Transfer> {
        self.transfer.as_ref().filter(|it| it.amount > Money::ZERO && self.crossing().is_none())
    }

    /// A transfer to a gate or a room.
    pub(super) fn crossing(&self) -> Option<&Transfer> {
        self.transfer.as_ref().filter(|_| matches!(self.mark(), Some(Mark::Gate | Mark::Room)))
    }
}

/// What tells a merge's target from another ticket with its number (F23).
pub fn label_of(nullifier: Nullifier) -> [u8; 15] {
    *nullifier.0.as_bytes().first_chunk().expect("it is longer")
}

/// What a spend draws on, besides a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Funds {
    Note(Note),
    Deposit {
        ticket: TicketId,
        amount: Money,
    },
    /// The gate of `deposit` after a generation of notes. Its money is the transfer beside it.
    Gate {
        ticket: TicketId,
        deposit: TicketId,
    },
    /// The same after a generation of Groth16 spends, whose refund ticket is the `opening`.
    Bridge {
        ticket: TicketId,
        deposit: TicketId,
        amount: Money,
        opening: Opening,
    },
    /// What is left of a gate (N20). It too has no money but the transfer beside it.
    Room(Note),
}

impl Funds {
    pub fn ticket(&self) -> TicketId {
        match self {
            Self::Note(Note { ticket, .. })
            | Self::Room(Note { ticket, .. })
            | Self::Deposit { ticket, .. }
            | Self::Gate { ticket, .. }
            | Self::Bridge { ticket, .. } => *ticket,
        }
    }

    pub fn born(&self) -> Epoch {
        self.note().map_or_else(|| self.ticket().opened(), |note| note.born)
    }

    /// 0 for none.
    pub fn home(&self) -> u64 {
        self.note().map_or(0, |note| note.home)
    }

    /// `None` for an entry.
    pub fn note(&self) -> Option<&Note> {
        if let Self::Note(note) = self { Some(note) } else { None }
    }

    /// `None` if it comes from the secret.
    pub fn nullifier(&self) -> Option<Nullifier> {
        if let Self::Note(note) | Self::Room(note) = self { Some(note.nullifier) } else { None }
    }

    /// Whether its spend brings money into a generation, which takes a route of its own.
    pub fn crosses(&self) -> bool {
        matches!(self, Self::Gate { .. } | Self::Bridge { .. } | Self::Room(_))
    }

    fn amount(&self) -> Money {
        match self {
            Self::Note(Note { amount, .. })
            | Self::Deposit { amount, .. }
            | Self::Bridge { amount, .. } => *amount,
            Self::Gate { .. } | Self::Room(_) => Money::ZERO,
        }
    }
}

/// A ticket, and what is needed to look it up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Address {
    pub ticket: TicketId,
    pub nullifier: Nullifier,
}

/// The newest known ticket of a lane. Pages list these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tip {
    pub funds: Funds,
    pub incoming: Option<Transfer>,
    /// A ticket that may yet send to this one. Spending this one first would lose that money (C12).
    pub hold: Option<Address>,
}

impl From<Funds> for Tip {
    fn from(funds: Funds) -> Self {
        Self { funds, incoming: None, hold: None }
    }
}

impl From<Note> for Tip {
    fn from(note: Note) -> Self {
        Funds::Note(note).into()
    }
}

impl Tip {
    pub fn ticket(&self) -> TicketId {
        self.funds.ticket()
    }

    pub fn born(&self) -> Epoch {
        self.funds.born()
    }

    pub fn value(&self) -> u64 {
        self.funds.amount().nanos() + self.incoming.as_ref().map_or(0, |it| it.amount.nanos())
    }

    /// `None` for an entry.
    pub fn nullifier(&self) -> Option<Nullifier> {
        self.funds.note().map(|note| note.nullifier)
    }

    pub fn address(&self) -> Option<Address> {
        Some(Address { ticket: self.ticket(), nullifier: self.nullifier()? })
    }

    pub fn is_entry(&self) -> bool {
        self.funds.note().is_none()
    }
}

/// Ticket 0 of the lane that `ticket` is on, which names that lane.
pub(super) fn lane_of(ticket: TicketId) -> TicketId {
    TicketId::first(ticket.opened(), ticket.lane())
}

pub(super) fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).expect("it is part of one lane's value")
}
