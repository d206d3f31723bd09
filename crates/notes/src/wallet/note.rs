//! What a wallet holds: tickets' addresses, their notes, and transfers that wait for a ticket.

use std::fmt;

use quietmeter_credit::{TicketId, WalletSecret};
use quietmeter_protocol::notes::{Source, Word, nullifier};
use quietmeter_protocol::{Epoch, Home, Money, Nullifier};
use zeroize::Zeroizing;

use super::{concat, number, serde_as_bytes, take};
use crate::group::{Generator, Point, Scalar, decode_scalar, encode};
use crate::statement::entry_key;

/// An amount takes so many bytes at rest.
const MONEY_BYTES: usize = Money::BITS as usize / 8;

/// All that it takes to send to a ticket. It cannot spend it.
#[derive(Clone, PartialEq, Eq)]
pub struct Address {
    /// Its number, which only its wallet knows.
    pub ticket: TicketId,
    /// Where its call may start early.
    pub home: Home,
    pub(crate) key: Zeroizing<Scalar>,
}

/// A gateway's signature, and the blind of what it signs. Its receipt has been checked.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Signed {
    pub blind: Zeroizing<Scalar>,
    pub point: Word,
    pub exponent: Scalar,
}

/// A ticket that can be spent. With its wallet's membership, whoever has it can spend it.
#[derive(Clone, PartialEq, Eq)]
pub struct Note {
    pub(crate) address: Address,
    pub(crate) amount: Money,
    pub(crate) born: Epoch,
    pub(crate) signed: Signed,
}

/// Money that counts only in the spend of the ticket that it was sent to (N4). It never expires.
#[derive(Clone, PartialEq, Eq)]
pub struct Transfer {
    pub(crate) to: TicketId,
    pub(crate) amount: Money,
    pub(crate) signed: Signed,
}

impl Address {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = TicketId::BYTES + Home::BYTES + 32;

    /// That of a deposit's ticket, or of a gate.
    pub fn of_entry(secret: &WalletSecret, ticket: TicketId) -> Self {
        Self::of_name(ticket, secret.nullifier(ticket).0.as_bytes())
    }

    pub(crate) fn of_name(ticket: TicketId, name: &Word) -> Self {
        Self { ticket, home: Home::NONE, key: entry_key(name).into() }
    }

    /// That of a note's ticket. An entry's is [`Entry::nullifier`](crate::Entry::nullifier).
    pub fn nullifier(&self) -> Nullifier {
        nullifier(Source::Note, &encode(&self.name()))
    }

    pub(crate) fn name(&self) -> Point {
        Generator::Name.times(&Zeroizing::new(self.key.invert()))
    }

    /// They link its spend to its wallet, so keep them secret.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[&self.ticket.to_bytes(), &self.home.to_bytes(), self.key.as_bytes()])
    }

    /// `None` if a field is out of range.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let rest = &mut &bytes[..];
        let (ticket, home) = (TicketId::from_bytes(take(rest)), Home::from_bytes(take(rest)));
        Some(Self { ticket, home, key: decode_scalar(&take(rest))?.into() })
    }
}

impl Signed {
    const BYTES: usize = 96;

    fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[self.blind.as_bytes(), &self.point, self.exponent.as_bytes()])
    }

    fn read(rest: &mut &[u8]) -> Option<Self> {
        let (blind, point) = (decode_scalar(&take(rest))?.into(), take(rest));
        Some(Self { blind, point, exponent: decode_scalar(&take(rest))? })
    }
}

impl Note {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = Address::BYTES + MONEY_BYTES + 4 + Signed::BYTES;

    /// That of its ticket.
    pub fn address(&self) -> &Address {
        &self.address
    }

    /// Its number.
    pub fn ticket(&self) -> TicketId {
        self.address.ticket
    }

    /// That of its ticket.
    pub fn home(&self) -> Home {
        self.address.home
    }

    /// What was left in its lane, with the refund.
    pub fn amount(&self) -> Money {
        self.amount
    }

    /// It can be spent up to a lifetime after this epoch.
    pub fn born(&self) -> Epoch {
        self.born
    }

    /// It takes an inversion and a multiplication, so keep it if it is needed often.
    pub fn nullifier(&self) -> Nullifier {
        self.address.nullifier()
    }

    /// They are as secret as its money.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let (amount, born) = (self.amount.nanos().to_le_bytes(), self.born.to_le_bytes());
        concat(&[&self.address.to_bytes(), &amount[..MONEY_BYTES], &born, &self.signed.to_bytes()])
    }

    /// `None` if a field is out of range. Only spending it shows whether it was signed.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let rest = &mut &bytes[..];
        let address = Address::from_bytes(&take(rest))?;
        let amount = Money::from_nanos(number(&take::<MONEY_BYTES>(rest)))?;
        Some(Self {
            address,
            amount,
            born: Epoch::from_le_bytes(take(rest)),
            signed: Signed::read(rest)?,
        })
    }
}

impl Transfer {
    /// The length of [`Self::to_bytes`].
    pub const BYTES: usize = TicketId::BYTES + MONEY_BYTES + Signed::BYTES;

    /// The number of the ticket that it was sent to.
    pub fn to(&self) -> TicketId {
        self.to
    }

    /// What was sent.
    pub fn amount(&self) -> Money {
        self.amount
    }

    /// They are as secret as its money.
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let amount = self.amount.nanos().to_le_bytes();
        concat(&[&self.to.to_bytes(), &amount[..MONEY_BYTES], &self.signed.to_bytes()])
    }

    /// `None` if a field is out of range. Only spending it shows whether it was signed.
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let rest = &mut &bytes[..];
        let to = TicketId::from_bytes(take(rest));
        let amount = Money::from_nanos(number(&take::<MONEY_BYTES>(rest)))?;
        Some(Self { to, amount, signed: Signed::read(rest)? })
    }
}

serde_as_bytes!(Address);
serde_as_bytes!(Note);
serde_as_bytes!(Transfer);

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { ticket, home, .. } = self;
        f.debug_struct("Address")
            .field("ticket", ticket)
            .field("home", home)
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for Note {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Note")
            .field(&self.address)
            .field(&self.amount)
            .field(&self.born)
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for Transfer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Transfer").field(&self.to).field(&self.amount).finish_non_exhaustive()
    }
}
