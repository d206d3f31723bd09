//! Ticket numbers, and the state that a spend leaves behind.

use blstrs::Scalar;
use ff::PrimeField;
use quietmeter_protocol::{Epoch, Money};
use serde::{Deserialize, Serialize};

use crate::field::{pack, unpack};

/// One of a wallet's tickets. It never leaves the wallet: the world sees only its nullifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TicketId {
    opened: Epoch,
    #[serde(deserialize_with = "lane_in_range")]
    lane: u64,
    index: u32,
}

const LANE_BITS: u32 = 48;

fn lane_in_range<'de, D: serde::Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    let lane = Some(u64::deserialize(from)?).filter(|lane| lane >> LANE_BITS == 0);
    lane.ok_or_else(|| serde::de::Error::custom("a lane id has at most 48 bits"))
}

impl TicketId {
    /// Index, lane and opening epoch. With the index lowest, the previous ticket is one less.
    pub const WIDTHS: [u32; 3] = [u32::BITS, LANE_BITS, Epoch::BITS];
    pub const BITS: u32 = u32::BITS + LANE_BITS + Epoch::BITS;
    /// The length of its number.
    pub const BYTES: usize = Self::BITS as usize / 8;

    /// Ticket 0 of the lane named by the low 48 bits of `lane`.
    pub fn first(opened: Epoch, lane: u64) -> Self {
        Self { opened, lane: lane & ((1 << LANE_BITS) - 1), index: 0 }
    }

    /// Ticket 0 of a new lane.
    pub fn random_lane(opened: Epoch) -> Self {
        Self::first(opened, getrandom::u64().expect("the operating system has randomness"))
    }

    pub fn opened(self) -> Epoch {
        self.opened
    }

    pub fn lane(self) -> u64 {
        self.lane
    }

    pub fn index(self) -> u32 {
        self.index
    }

    /// `None` after a lane's last ticket, whose `left` and refund no spend can carry.
    pub fn next(self) -> Option<Self> {
        Some(Self { index: self.index.checked_add(1)?, ..self })
    }

    pub fn previous(self) -> Option<Self> {
        Some(Self { index: self.index.checked_sub(1)?, ..self })
    }

    /// K5: the gate that the deposit to this ticket has at the switch in epoch `switch`. A deposit
    /// that was opened in that epoch or later has none.
    pub fn gate(self, switch: Epoch) -> Option<Self> {
        (self.opened < switch).then(|| Self::first(switch, self.lane))
    }

    /// The fields in the order of [`Self::WIDTHS`].
    pub fn fields(self) -> [Scalar; 3] {
        [self.index.into(), self.lane, self.opened.into()].map(Scalar::from)
    }

    pub fn to_scalar(self) -> Scalar {
        pack(self.fields(), Self::WIDTHS)
    }

    /// Its number, lowest byte first.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let number = u128::from(self.opened) << LANE_BITS | u128::from(self.lane);
        let bytes = (number << u32::BITS | u128::from(self.index)).to_le_bytes();
        std::array::from_fn(|i| bytes[i])
    }

    /// Any bytes are a ticket's number.
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let number = bytes.iter().rfold(0, |number, byte| number << 8 | u128::from(*byte));
        let first =
            Self::first((number >> (u32::BITS + LANE_BITS)) as u32, (number >> u32::BITS) as u64);
        Self { index: number as u32, ..first }
    }

    fn from_number(number: u128) -> Option<Self> {
        let [index, lane, opened] = unpack(Scalar::from_u128(number), Self::WIDTHS)?;
        Some(Self { opened: opened as u32, lane: lane as u64, index: index as u32 })
    }
}

/// Where the money goes that a spend does not reserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// Stays in the lane, for its next ticket.
    pub left: Money,
    /// Goes to the ticket `to`.
    pub sent: Money,
    /// `None` is written as ticket number 0, which no wallet uses, since epochs start at 1.
    pub to: Option<TicketId>,
}

impl State {
    pub const WIDTHS: [u32; 3] = [Money::BITS, Money::BITS, TicketId::BITS];

    /// The fields in the order of [`Self::WIDTHS`].
    pub fn fields(&self) -> [Scalar; 3] {
        let to = self.to.map(TicketId::to_scalar).unwrap_or_default();
        [self.left.nanos().into(), self.sent.nanos().into(), to]
    }

    pub(crate) fn from_packed(packed: Scalar) -> Option<Self> {
        let [left, sent, to] = unpack(packed, Self::WIDTHS)?;
        Some(Self {
            left: Money::from_nanos(left as u64)?,
            sent: Money::from_nanos(sent as u64)?,
            to: if to == 0 { None } else { TicketId::from_number(to) },
        })
    }
}
