//! A wallet's side: making spends, and reading refund tickets.
//!
//! Its arithmetic in Ristretto255 runs in constant time, but for which entries of the tables it reads.

mod account;
pub(crate) mod draft;
mod memo;
mod note;
mod plan;
mod prover;
mod settle;
mod sums;
mod tree_proof;

pub use self::account::Account;
pub use self::draft::Draft;
pub use self::memo::{Lead, Use};
pub use self::note::{Address, Note, Transfer};
pub use self::plan::{Entry, Funds, MOST_LEFT, Plan, Scene, Send};
pub use self::prover::{CrossingProver, Prover};
pub use self::settle::{Homes, Settled, Unreadable};
pub use self::tree_proof::TreeProof;

/// Gives a type with `to_bytes` and `from_bytes` its serde: hex in text, and bare bytes otherwise.
macro_rules! serde_as_bytes {
    ($name:ident) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                let bytes = zeroize::Zeroizing::new(self.to_bytes());
                match to.is_human_readable() {
                    true => to.serialize_str(&zeroize::Zeroizing::new(hex::encode(&*bytes))),
                    false => bytes[..].serialize(to),
                }
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let bytes: zeroize::Zeroizing<Vec<u8>> = match from.is_human_readable() {
                    true => hex::deserialize::<_, Vec<u8>>(from)?.into(),
                    false => Vec::deserialize(from)?.into(),
                };
                let value = bytes[..].try_into().ok().and_then(Self::from_bytes);
                value.ok_or_else(|| {
                    serde::de::Error::custom(concat!("it is no ", stringify!($name)))
                })
            }
        }
    };
}
use serde_as_bytes;

/// The parts, end to end.
fn concat<const N: usize>(parts: &[&[u8]]) -> [u8; N] {
    zeroize::Zeroizing::new(parts.concat())[..].try_into().expect("the parts fill it")
}

/// The first bytes of a slice whose length is known to be enough.
fn take<const N: usize>(bytes: &mut &[u8]) -> [u8; N] {
    *bytes.split_off(..N).and_then(<[u8]>::first_chunk).expect("the length is fixed")
}

/// Lowest byte first.
fn number(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |number, byte| number << 8 | u64::from(*byte))
}
