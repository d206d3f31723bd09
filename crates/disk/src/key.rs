//! Arithmetic on keys, which are uniform and which no user can predict.

use quietmeter_store_core::Key;

pub(crate) const KEY_BITS: u8 = Key::BYTES as u8 * 8;

/// Spreads keys evenly and in order over `0..places`.
#[inline]
pub(crate) fn scale(key: Key, places: u64) -> u64 {
    (((key.number() >> (KEY_BITS - 64)) * u128::from(places)) >> 64) as u64
}

pub(crate) fn top_bits(key: Key) -> u32 {
    (key.number() >> (KEY_BITS - 32)) as u32
}

pub(crate) fn from_number(number: u128) -> Option<Key> {
    let bytes: [u8; Key::BYTES] = *number.to_be_bytes().last_chunk()?;
    (number >> KEY_BITS == 0).then(|| bytes.into())
}
