//! Sums over the settlements of one shard and epoch.

use crate::limits::BYTES_PER_WEIGHT;
use crate::{Key, Kind, Settlement};

/// The size, worth and fingerprint of a set of settlements. Order does not matter.
///
/// Keys are secret and uniform, and a key has one settlement, so equal totals mean equal sets except
/// with odds of about 2^-112. Replicas compare totals to prove that they have missed nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Totals {
    /// Spends and pages.
    pub count: u64,
    /// In nano-dollars.
    pub charged: u128,
    /// In nano-dollars, and no part of `charged` (W5).
    pub paid_out: u128,
    /// The wrapping sum of the keys.
    pub fingerprint: u128,
    /// How many of `count` are pages.
    pub pages: u64,
    /// The sum of their [`Settlement::long_bytes`].
    pub long_bytes: u64,
}

impl Totals {
    pub fn add(&mut self, key: Key, settlement: &Settlement) {
        self.count += 1;
        let sum =
            if settlement.kind == Kind::Payout { &mut self.paid_out } else { &mut self.charged };
        *sum += u128::from(settlement.charge.nanos());
        self.fingerprint = self.fingerprint.wrapping_add(key.number());
        self.pages += u64::from(settlement.kind == Kind::Page);
        self.long_bytes += settlement.long_bytes() as u64;
    }

    /// About how many paid calls take as much room.
    pub fn weight(self) -> u64 {
        self.count.saturating_add(self.long_bytes / BYTES_PER_WEIGHT)
    }

    /// What an audit reports: the count and worth of the spends alone.
    pub fn of_spends(self) -> Self {
        Self { count: self.count.saturating_sub(self.pages), pages: 0, long_bytes: 0, ..self }
    }

    /// What is left after taking out a part of this set.
    pub fn without(self, part: Self) -> Self {
        Self {
            count: self.count.saturating_sub(part.count),
            charged: self.charged.saturating_sub(part.charged),
            paid_out: self.paid_out.saturating_sub(part.paid_out),
            fingerprint: self.fingerprint.wrapping_sub(part.fingerprint),
            pages: self.pages.saturating_sub(part.pages),
            long_bytes: self.long_bytes.saturating_sub(part.long_bytes),
        }
    }

    /// Adds a set that has no key in common with this one.
    pub fn join(&mut self, other: Self) {
        self.count += other.count;
        self.charged += other.charged;
        self.paid_out += other.paid_out;
        self.fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
        self.pages += other.pages;
        self.long_bytes += other.long_bytes;
    }
}
