//! How terms, settlements and totals are stored and sent.
//!
//! Each has the fields of a paid call first. Bits above the range of one of them say what kind it is
//! and what else follows. So a paid call has the same bytes in every format of the log, and a release
//! that does not know a bit refuses it instead of misreading it.

use std::fmt;
use std::marker::PhantomData;

use quietmeter_protocol::Money;
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Kind, Settlement, State, Terms, Totals};

/// In an amount, above its kind: an annex follows the other fields.
const HAS_ANNEX: u64 = 4 << Money::BITS;
/// In a settlement's amount: a posting follows, before any annex.
const HAS_POSTING: u64 = 8 << Money::BITS;
/// In the count of some totals: `paid_out` follows the fingerprint.
const HAS_PAYOUTS: u128 = 1 << u64::BITS;
/// And `pages` and `long_bytes` follow that.
const HAS_LONG_STATES: u128 = 2 << u64::BITS;
/// The usual fields, and those that may follow.
const MOST_PARTS: usize = 3;

/// An amount, with its record's kind in the two bits above it.
#[inline]
pub fn pack_amount(amount: Money, kind: Kind) -> u64 {
    amount.nanos() | (kind as u64) << Money::BITS
}

/// Undoes [`pack_amount`].
#[inline]
pub fn unpack_amount(packed: u64) -> Option<(Money, Kind)> {
    let kind = Kind::ALL.get((packed >> Money::BITS) as usize)?;
    Some((Money::from_nanos(packed & Money::MAX.nanos())?, *kind))
}

/// A value whose first part says how many follow.
trait Parts: Sized {
    fn read<'de, A: SeqAccess<'de>>(parts: &mut A) -> Result<Self, A::Error>;
}

struct PartsOf<T>(PhantomData<T>);

impl<'de, T: Parts> Visitor<'de> for PartsOf<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(std::any::type_name::<T>())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<T, A::Error> {
        T::read(&mut parts)
    }
}

macro_rules! read_by_parts {
    ($($value:ty),*) => {$(
        impl<'de> Deserialize<'de> for $value {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                from.deserialize_tuple(MOST_PARTS, PartsOf(PhantomData))
            }
        }
    )*};
}
read_by_parts!(Terms, Settlement, Totals);

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(parts: &mut A) -> Result<T, A::Error> {
    parts.next_element()?.ok_or_else(|| Error::missing_field("part"))
}

fn flagged(amount: Money, kind: Kind, state: &State) -> u64 {
    pack_amount(amount, kind) | if state.annex().is_empty() { 0 } else { HAS_ANNEX }
}

fn write_record<S: Serializer>(
    to: S,
    usual: impl Serialize,
    state: &State,
) -> Result<S::Ok, S::Error> {
    /// A slice would be written one byte at a time.
    struct Annex<'a>(&'a [u8]);
    impl Serialize for Annex<'_> {
        fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            to.serialize_bytes(self.0)
        }
    }
    match state.annex() {
        [] => (usual,).serialize(to),
        annex => (usual, Annex(annex)).serialize(to),
    }
}

/// Undoes [`flagged`], and reads the annex if there is one.
fn read_rest<'de, A: SeqAccess<'de>>(
    parts: &mut A,
    flagged: u64,
    head: [u8; State::HEAD_BYTES],
) -> Result<(Money, Kind, State), A::Error> {
    let has_annex = flagged & HAS_ANNEX != 0;
    let annex: &[u8] = if has_annex { next(parts)? } else { &[] };
    let fits = |kind: Kind| has_annex != annex.is_empty() && kind.holds(head.len() + annex.len());
    let unpacked = unpack_amount(flagged & !HAS_ANNEX).filter(|(_, kind)| fits(*kind));
    let (amount, kind) = unpacked.ok_or_else(|| Error::custom("no kind has such a state"))?;
    Ok((amount, kind, State::new(head, annex)))
}

impl Serialize for Terms {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { salt, ref state, reserve, epoch, floor, kind } = *self;
        write_record(to, (salt, state.head(), flagged(reserve, kind, state), epoch, floor), state)
    }
}

impl Parts for Terms {
    fn read<'de, A: SeqAccess<'de>>(parts: &mut A) -> Result<Self, A::Error> {
        let (salt, head, reserve, epoch, floor) = next(parts)?;
        let (reserve, kind, state) = read_rest(parts, reserve, head)?;
        Ok(Self { salt, state, reserve, epoch, floor, kind })
    }
}

impl Serialize for Settlement {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { salt, ref state, refund, charge, epoch, kind, ref posting } = *self;
        let usual = |flag| (salt, state.head(), refund, flagged(charge, kind, state) | flag, epoch);
        match posting {
            None => write_record(to, usual(0), state),
            Some(posting) => write_record(to, (usual(HAS_POSTING), posting), state),
        }
    }
}

impl Parts for Settlement {
    fn read<'de, A: SeqAccess<'de>>(parts: &mut A) -> Result<Self, A::Error> {
        let (salt, head, refund, charge, epoch): (_, _, _, u64, _) = next(parts)?;
        let posting = if charge & HAS_POSTING == 0 { None } else { Some(next(parts)?) };
        let (charge, kind, state) = read_rest(parts, charge & !HAS_POSTING, head)?;
        Ok(Self { salt, state, refund, charge, epoch, kind, posting })
    }
}

impl Serialize for Totals {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { count, charged, paid_out, fingerprint, pages, long_bytes } = *self;
        let (has_payouts, has_long) = (paid_out > 0, (pages, long_bytes) != (0, 0));
        let flags = u128::from(has_payouts) * HAS_PAYOUTS + u128::from(has_long) * HAS_LONG_STATES;
        let mut parts = to.serialize_tuple(1 + flags.count_ones() as usize)?;
        parts.serialize_element(&(u128::from(count) | flags, charged, fingerprint))?;
        if has_payouts {
            parts.serialize_element(&paid_out)?;
        }
        if has_long {
            parts.serialize_element(&(pages, long_bytes))?;
        }
        parts.end()
    }
}

impl Parts for Totals {
    fn read<'de, A: SeqAccess<'de>>(parts: &mut A) -> Result<Self, A::Error> {
        let (count, charged, fingerprint): (u128, _, _) = next(parts)?;
        let paid_out = if count & HAS_PAYOUTS == 0 { 0 } else { next(parts)? };
        let (pages, long_bytes) = if count & HAS_LONG_STATES == 0 { (0, 0) } else { next(parts)? };
        let count = (count & !(HAS_PAYOUTS | HAS_LONG_STATES)).try_into().map_err(Error::custom)?;
        Ok(Self { count, charged, paid_out, fingerprint, pages, long_bytes })
    }
}
