//! What a spend that sends money tells any copy of its wallet.

use quietmeter_credit::TicketId;
use quietmeter_protocol::notes::{MEMO_BYTES, Word};
use quietmeter_protocol::{Element, Nullifier};

use super::{concat, number, serde_as_bytes, take};

/// An amount in range takes so many bytes (N5).
pub const AMOUNT_BYTES: usize = 6;

/// Where money goes that is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// To more lanes of the purse that it is in.
    SamePurse,
    /// To the first lanes of a purse.
    NewPurse,
    /// To the holder of an allowance.
    Grant,
    /// To a lane that will be paid out.
    Payout,
    /// Back to the common purse.
    Common,
    /// To the next generation.
    Gate,
    /// The same, to a gate or room that is to leave room for more. It also marks that room (N20).
    Room,
}

/// What a copy of the wallet should know next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lead {
    /// One to look up: that of a hold's source, or of the ticket before a merge's target.
    Nullifier(Nullifier),
    /// What a split, or a transfer to a gate, is for.
    Mark {
        /// Where the money goes.
        purpose: Use,
        /// A grant's allowance number, or else zeros. It is never a key.
        label: [u8; 15],
    },
}

impl Lead {
    /// That of a spend which sends room, or sends to a ticket that is to leave some.
    pub const ROOM: Self = Self::Mark { purpose: Use::Room, label: [0; 15] };

    /// A mark ends in 16 zeros, which no nullifier does.
    pub fn to_bytes(&self) -> Word {
        match self {
            Self::Nullifier(nullifier) => *nullifier.0.as_bytes(),
            Self::Mark { purpose, label } => concat(&[&[*purpose as u8], label, &[0; 16]]),
        }
    }

    /// `None` for a mark of a use that this release does not know, or for no nullifier.
    pub fn from_bytes(bytes: &Word) -> Option<Self> {
        if bytes[16..] != [0; 16] {
            return Element::from_bytes(*bytes).map(Nullifier).map(Self::Nullifier);
        }
        let uses = [
            Use::SamePurse,
            Use::NewPurse,
            Use::Grant,
            Use::Payout,
            Use::Common,
            Use::Gate,
            Use::Room,
        ];
        Some(Self::Mark {
            purpose: *uses.get(usize::from(bytes[0]))?,
            label: take(&mut &bytes[1..]),
        })
    }
}

serde_as_bytes!(Lead);

/// A memo without its pad.
#[derive(Clone, Copy)]
pub struct Memo {
    /// To each lane of a split, or in the transfer.
    pub sent: u64,
    /// The transfer's target, or the first new lane.
    pub to: TicketId,
    pub lead: Word,
}

impl Memo {
    pub fn to_bytes(self) -> [u8; MEMO_BYTES] {
        concat(&[&self.sent.to_le_bytes()[..AMOUNT_BYTES], &self.to.to_bytes(), &self.lead])
    }

    pub fn from_bytes(bytes: &[u8; MEMO_BYTES]) -> Self {
        let rest = &mut &bytes[..];
        let sent = number(&take::<AMOUNT_BYTES>(rest));
        Self { sent, to: TicketId::from_bytes(take(rest)), lead: take(rest) }
    }
}
