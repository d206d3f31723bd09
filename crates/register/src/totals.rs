//! Sums over the settlements of one shard and epoch.

use serde::{Deserialize, Serialize};

use crate::{Key, Settlement};

/// The size, worth and fingerprint of a set of settlements. Order does not matter.
///
/// Keys are secret and uniform, and a key has one settlement, so equal totals mean equal sets except
/// with odds of about 2^-112. Replicas compare totals to prove that they have missed nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Totals {
    pub count: u64,
    /// In nano-dollars.
    pub charged: u128,
    /// The wrapping sum of the keys.
    pub fingerprint: u128,
}

impl Totals {
    pub fn add(&mut self, key: Key, settlement: &Settlement) {
        self.count += 1;
        self.charged += u128::from(settlement.charge.nanos());
        self.fingerprint = self.fingerprint.wrapping_add(key.number());
    }

    /// What is left after taking out a part of this set.
    pub fn without(self, part: Self) -> Self {
        Self {
            count: self.count.saturating_sub(part.count),
            charged: self.charged.saturating_sub(part.charged),
            fingerprint: self.fingerprint.wrapping_sub(part.fingerprint),
        }
    }

    /// Adds a set that has no key in common with this one.
    pub fn join(&mut self, other: Self) {
        self.count += other.count;
        self.charged += other.charged;
        self.fingerprint = self.fingerprint.wrapping_add(other.fingerprint);
    }
}
