//! S27: charges are kept as sums, apart from the records of their spends.
//!
//! A *till* is one gateway's numbered charges in one shard and epoch. Each number is given to one
//! proposal, so all replicas that know the sum of some numbers know the same sum. They can therefore
//! unite what they hold in any order, and forget each single charge, without counting one twice.

use quietmeter_protocol::{Epoch, Money};
use serde::{Deserialize, Serialize};

use crate::{Key, Settlement, State, Terms};

/// Random, so that it names no gateway.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Till(pub [u8; Key::BYTES / 2]);

impl Till {
    /// These are zero in the key of every till.
    pub(crate) const UNUSED_KEY_BITS: u128 = (1 << (4 * Key::BYTES)) - 1;

    /// That of its [`closed`](Self::closed) record. Disks place a key by its first bytes.
    pub fn key(self) -> Key {
        let mut bytes = [0; Key::BYTES];
        bytes[..self.0.len()].copy_from_slice(&self.0);
        bytes.into()
    }

    /// Undoes [`key`](Self::key).
    pub fn with_key(key: Key) -> Option<Self> {
        let bytes: [u8; Key::BYTES] = key.into();
        Some(Self(*bytes.first_chunk()?)).filter(|till| till.key() == key)
    }

    /// The record that replaces all its subtotals. As a page it counts as no spend and is never signed,
    /// while its charge adds to the epoch's totals.
    pub fn closed(epoch: Epoch, sum: Money) -> Settlement {
        let blank = Terms::page(State::new([0; State::HEAD_BYTES], &[]), epoch, epoch);
        Settlement { charge: sum, ..blank.charged(Money::ZERO) }
    }
}

/// A charge on its way to a till. It is decided with its spend's settlement, and never filed with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Posting {
    pub till: Till,
    pub number: u64,
    pub charge: Money,
}

/// A till, and one of its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Line {
    pub epoch: Epoch,
    pub till: Till,
    pub number: u64,
}

impl Line {
    pub const LAST: Self = Self { epoch: Epoch::MAX, till: Till([u8::MAX; _]), number: u64::MAX };

    /// It sorts before all others of that epoch.
    pub fn first_in(epoch: Epoch) -> Self {
        Self { epoch, till: Till::default(), number: 0 }
    }
}

/// The sum of `count` decided postings, from a line on. Only one from number 0 has more than one
/// posting, since two that partly overlapped could not be united.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtotal {
    pub from: Line,
    pub count: u64,
    pub sum: Money,
}

/// A source's subtotals in order, as they stood when it made its summary.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtotals {
    pub listed: Vec<Subtotal>,
    /// The first that did not fit.
    pub next: Option<Line>,
}

impl Settlement {
    /// Moves the charge into a posting.
    pub fn posted(self, till: Till, number: u64) -> Self {
        let posting = Some(Box::new(Posting { till, number, charge: self.charge }));
        Self { charge: Money::ZERO, posting, ..self }
    }

    /// What is filed of it. Only ballot 0's owner posts, and only a charge above zero, so no two
    /// proposals for one key are filed alike.
    pub fn filed(&self) -> Self {
        Self { state: self.state.clone(), posting: None, ..*self }
    }

    /// Its posting, as one would be held once decided.
    pub(crate) fn subtotal(&self) -> Option<Subtotal> {
        let Posting { till, number, charge } = **self.posting.as_ref()?;
        Some(Subtotal { from: Line { epoch: self.epoch, till, number }, count: 1, sum: charge })
    }
}
