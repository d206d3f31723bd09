//! What a wallet wants of one spend.

use quietmeter_circuit::ProveError;
use quietmeter_credit::{TicketId, WalletSecret};
use quietmeter_protocol::notes::{DIGITS, Sending, Source, Version, nullifier};
use quietmeter_protocol::{Element, Epoch, Height, Home, Money, Nullifier};

use super::{Address, Lead, Note, Transfer};
use crate::statement::DIGIT_BITS;

/// N5: the most that a spend can leave in its lane, or send to another.
pub const MOST_LEFT: Money = Money::from_nanos((1 << (DIGIT_BITS * DIGITS)) - 1).expect("it fits");

/// A ticket that no note stands for: a deposit's, or a gate. Its tree proof vouches for its credit.
#[derive(Clone, PartialEq, Eq)]
pub struct Entry {
    pub(crate) source: Source,
    pub(crate) ticket: TicketId,
    pub(crate) name: Element,
    pub(crate) credit: Money,
}

/// The ticket to spend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Funds {
    /// One that a refund ticket gave.
    Note(Note),
    /// The first of its money in this generation.
    Entry(Entry),
}

/// Money that leaves the lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Send {
    /// To a ticket that exists.
    Transfer {
        /// At most [`MOST_LEFT`].
        amount: Money,
        /// It is lost unless that ticket's spend takes it.
        to: Address,
        /// For copies.
        lead: Lead,
    },
    /// To new lanes.
    Split {
        /// A power of two, up to 64. Above eight, each lane's holder can spend some of the others.
        count: u8,
        /// At most [`MOST_LEFT`].
        each: Money,
        /// The first ticket of the first lane. The others' lane ids count on from it.
        first: TicketId,
        /// That of them all.
        home: Home,
        /// For copies.
        lead: Lead,
    },
    /// No money, but what a gate or a room has yet to pass (N20). The plan's funds are then that gate or room, and its
    /// transfer is of the generation before.
    Room {
        /// The credit of the funds, less the transfer.
        left: Money,
        /// The first ticket of a new lane.
        ticket: TicketId,
    },
}

/// When a spend is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scene {
    /// The one that it is filed under.
    pub epoch: Epoch,
    /// The same, or its generation's last if that is earlier (K3). Its refund ticket names this one.
    pub named: Epoch,
    /// One of those on offer in `epoch`.
    pub floor: Epoch,
    /// That of the tree proof's root.
    pub height: Height,
}

/// Everything that a spend depends on but its request. What is neither reserved nor sent stays in the lane.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The ticket to spend.
    pub funds: Funds,
    /// What was sent to that ticket. For a gate or a room it is of the generation before, and is all the money.
    pub incoming: Option<Transfer>,
    /// What this spend sends.
    pub send: Option<Send>,
    /// That of the lane's next ticket.
    pub next_home: Home,
    /// The most that the call may be charged.
    pub reserve: Money,
    /// What a copy is to read of a payout, in place of what it leaves, which must be nothing.
    pub payout: Option<[u8; 7]>,
    /// When it is made.
    pub scene: Scene,
}

impl Entry {
    /// The ticket that a deposit of `amount` funds.
    pub fn deposit(secret: &WalletSecret, ticket: TicketId, amount: Money) -> Self {
        Self { source: Source::Deposit, ticket, name: secret.nullifier(ticket).0, credit: amount }
    }

    /// A gate, to which a spend of notes of the generation before has sent a transfer. `credit` is that, and any
    /// room that is to be left.
    pub fn gate(secret: &WalletSecret, gate: TicketId, credit: Money) -> Self {
        Self { source: Source::Gate, ..Self::deposit(secret, gate, credit) }
    }

    /// The same after a generation of the first scheme.
    pub fn bridge(secret: &WalletSecret, gate: TicketId, sent: Money) -> Self {
        Self { source: Source::Bridge, ..Self::deposit(secret, gate, sent) }
    }

    /// For a transfer to it.
    pub fn address(&self) -> Address {
        Address::of_name(self.ticket, self.name.as_bytes())
    }

    /// It is the same whatever the entry's credit and source.
    pub fn nullifier(&self) -> Nullifier {
        nullifier(self.source, self.name.as_bytes())
    }

    /// Its number.
    pub fn ticket(&self) -> TicketId {
        self.ticket
    }

    /// What it brings in.
    pub fn credit(&self) -> Money {
        self.credit
    }
}

impl std::fmt::Debug for Entry {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("Entry")
            .field(&self.source)
            .field(&self.ticket)
            .field(&self.credit)
            .finish_non_exhaustive()
    }
}

impl Funds {
    /// Its number.
    pub fn ticket(&self) -> TicketId {
        match self {
            Self::Note(note) => note.ticket(),
            Self::Entry(entry) => entry.ticket,
        }
    }

    pub(crate) fn source(&self) -> Source {
        match self {
            Self::Note(_) => Source::Note,
            Self::Entry(entry) => entry.source,
        }
    }

    pub(crate) fn credit(&self) -> Money {
        match self {
            Self::Note(note) => note.amount,
            Self::Entry(entry) => entry.credit,
        }
    }
}

impl Send {
    /// How it sends, and how much to each.
    pub(crate) fn terms(&self) -> (Sending, Money) {
        match *self {
            Self::Transfer { amount, .. } => (Sending::Transfer, amount),
            Self::Split { count, each, .. } => (Sending::Split(count), each),
            Self::Room { left, .. } => (Sending::Split(1), left),
        }
    }
}

impl Plan {
    /// The room that it leaves, if it crosses in part.
    pub(crate) fn room(&self) -> Option<Money> {
        if let Some(Send::Room { left, .. }) = self.send { Some(left) } else { None }
    }

    /// Version 3 wherever that will do, so that no spend shows its wallet's release. A transfer that asks for room
    /// is in version 4, or gateways that know no room would take it, and the rest of the money would have no way.
    pub(crate) fn version(&self) -> Version {
        match self.send {
            Some(Send::Room { .. } | Send::Transfer { lead: Lead::ROOM, .. }) => Version::Four,
            _ => Version::Three,
        }
    }

    fn takes_old_credit(&self) -> bool {
        self.funds.source() == Source::Gate || self.room().is_some()
    }

    /// What stays in the lane. It is negative if the plan is insolvent.
    pub(crate) fn left(&self) -> i128 {
        let nanos = |money: Money| i128::from(money.nanos());
        let incoming = self.incoming.as_ref().filter(|_| !self.takes_old_credit());
        let sent = self.send.as_ref().map(Send::terms);
        nanos(self.funds.credit()) + incoming.map_or(0, |it| nanos(it.amount))
            - nanos(self.reserve)
            - sent.map_or(0, |(sending, each)| sending.notes() as i128 * nanos(each))
    }

    /// Fails if its spend would be false, or would lose money.
    pub(crate) fn check(&self) -> Result<(), ProveError> {
        let (Scene { epoch, named, floor, .. }, ticket) = (self.scene, self.funds.ticket());
        let require =
            |holds: bool, otherwise| holds.then_some(()).ok_or(ProveError::Plan(otherwise));
        require((floor..=epoch).contains(&named), "the epochs are out of order")?;
        require(ticket.next().is_some(), "the lane has used every ticket")?;
        match &self.funds {
            Funds::Note(Note { born, .. }) if !(floor..=named).contains(born) => {
                return Err(ProveError::NotAlive { born: *born, floor, epoch });
            }
            Funds::Note(_) => {}
            Funds::Entry(_) => require(ticket.index() == 0, "an entry is its lane's first ticket")?,
        }
        let passes = self.funds.credit().checked_sub(self.room().unwrap_or_default());
        let incoming = self.incoming.as_ref().map(Transfer::amount);
        let is_backed = match self.funds.source() {
            Source::Note | Source::Gate if self.takes_old_credit() => {
                incoming.is_some() && incoming == passes
            }
            Source::Bridge if incoming.is_some() => false,
            _ => self.room().is_none(),
        };
        if !is_backed {
            return Err(ProveError::NotAGate);
        }
        if self.incoming.as_ref().is_some_and(|it| it.to != ticket) {
            return Err(ProveError::MisaddressedTransfer);
        }
        match self.send {
            Some(Send::Transfer { ref to, .. }) if to.ticket == ticket => {
                return Err(ProveError::SendsToItself);
            }
            Some(Send::Split { count, first, lead, .. }) => {
                require(lead != Lead::ROOM, "only room is marked as room")?;
                require(
                    Sending::split(count).is_some(),
                    "a split is into 1, 2, 4, 8, 16, 32 or 64",
                )?;
                require(first.index() == 0, "a split opens each lane at its first ticket")?;
            }
            Some(Send::Room { ticket, .. }) => {
                require(ticket.index() == 0, "room is its lane's first ticket")?;
            }
            _ => {}
        }
        let left = u64::try_from(self.left()).map_err(|_| ProveError::Insolvent)?;
        let sent = self.send.as_ref().map_or(Money::ZERO, |it| it.terms().1);
        let is_in_range = left <= MOST_LEFT.nanos() && sent <= MOST_LEFT;
        require(is_in_range, "a lane holds less than $281,475: split it")?;
        require(
            self.payout.is_none() || left == 0 && self.send.is_none(),
            "a payout empties its lane",
        )
    }
}
