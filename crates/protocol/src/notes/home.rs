//! The name of a ticket's home.

use serde::{Deserialize, Serialize};

use crate::DecodeError;

/// N15: a set of shards in one region, which may start a ticket's call early. A note fixes it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(try_from = "u64", into = "u64")]
pub struct Home(u64);

impl Home {
    /// That of a ticket which has none.
    pub const NONE: Self = Self(0);
    /// Its length in a spend.
    pub const BYTES: usize = 7;

    /// Its name, lowest byte first.
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        std::array::from_fn(|i| self.0.to_le_bytes()[i])
    }

    /// Any bytes are a name.
    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        Self(bytes.iter().rfold(0, |name, byte| name << 8 | u64::from(*byte)))
    }
}

impl TryFrom<u64> for Home {
    type Error = DecodeError;

    fn try_from(name: u64) -> Result<Self, DecodeError> {
        (name >> (8 * Self::BYTES) == 0).then_some(Self(name)).ok_or(DecodeError::Range("home"))
    }
}

impl From<Home> for u64 {
    fn from(home: Home) -> Self {
        home.0
    }
}
