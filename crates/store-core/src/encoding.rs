//! How a payout's flag and totals are stored and sent.
//!
//! They show in bits that were once out of range. So whatever holds no payout has the bytes that it
//! had in format 1, and every log reads alike.

use std::fmt;

use quietmeter_protocol::{AmountError, Element, Epoch, Money, Salt};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Settlement, Terms, Totals};

const PAYOUT: u64 = 1 << Money::BITS;

/// An amount, with the flag in the bit above it.
pub fn pack_amount(amount: Money, is_payout: bool) -> u64 {
    amount.nanos() | if is_payout { PAYOUT } else { 0 }
}

/// Undoes [`pack_amount`].
pub fn unpack_amount(packed: u64) -> Result<(Money, bool), AmountError> {
    Ok(((packed & !PAYOUT).try_into()?, packed & PAYOUT != 0))
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedTerms(Salt, Element, u64, Epoch, Epoch);

impl From<Terms> for PackedTerms {
    fn from(Terms { salt, state, reserve, epoch, floor, is_payout }: Terms) -> Self {
        Self(salt, state, pack_amount(reserve, is_payout), epoch, floor)
    }
}

impl TryFrom<PackedTerms> for Terms {
    type Error = AmountError;

    fn try_from(packed: PackedTerms) -> Result<Self, AmountError> {
        let PackedTerms(salt, state, reserve, epoch, floor) = packed;
        let (reserve, is_payout) = unpack_amount(reserve)?;
        Ok(Self { salt, state, reserve, epoch, floor, is_payout })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedSettlement(Salt, Element, Money, u64, Epoch);

impl From<Settlement> for PackedSettlement {
    fn from(Settlement { salt, state, refund, charge, epoch, is_payout }: Settlement) -> Self {
        Self(salt, state, refund, pack_amount(charge, is_payout), epoch)
    }
}

impl TryFrom<PackedSettlement> for Settlement {
    type Error = AmountError;

    fn try_from(packed: PackedSettlement) -> Result<Self, AmountError> {
        let PackedSettlement(salt, state, refund, charge, epoch) = packed;
        let (charge, is_payout) = unpack_amount(charge)?;
        Ok(Self { salt, state, refund, charge, epoch, is_payout })
    }
}

/// In the count of some totals: `paid_out` follows the fingerprint.
const HAS_PAYOUTS: u128 = 1 << u64::BITS;
const TOTALS_FIELDS: usize = 4;

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let paid_out = (self.paid_out > 0).then_some(self.paid_out);
        let count = u128::from(self.count) | paid_out.map_or(0, |_| HAS_PAYOUTS);
        let mut fields = to.serialize_tuple(TOTALS_FIELDS - usize::from(paid_out.is_none()))?;
        for field in [count, self.charged, self.fingerprint].into_iter().chain(paid_out) {
            fields.serialize_element(&field)?;
        }
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Totals {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(TOTALS_FIELDS, TotalsFields)
    }
}

struct TotalsFields;

impl<'de> Visitor<'de> for TotalsFields {
    type Value = Totals;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the totals of some settlements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Totals, A::Error> {
        let mut next = || fields.next_element::<u128>()?.ok_or_else(|| Error::missing_field("sum"));
        let count = next()?;
        Ok(Totals {
            count: (count & !HAS_PAYOUTS).try_into().map_err(Error::custom)?,
            charged: next()?,
            fingerprint: next()?,
            paid_out: if count & HAS_PAYOUTS == 0 { 0 } else { next()? },
        })
    }
}
