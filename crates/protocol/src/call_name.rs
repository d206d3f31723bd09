//! The name by which a ping asks a gateway whether it has a call.

use std::fmt;

use crate::Nullifier;

/// A free call's is random, and a paid call's is the start of its nullifier. It is written as 16 hex digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CallName(pub [u8; 8]);

impl CallName {
    /// `None` for anything but 16 hex digits.
    pub fn parse(digits: &[u8]) -> Option<Self> {
        hex::FromHex::from_hex(digits).ok().map(Self)
    }
}

impl From<Nullifier> for CallName {
    fn from(nullifier: Nullifier) -> Self {
        Self(*nullifier.0.as_bytes().first_chunk().expect("a nullifier is longer"))
    }
}

impl fmt::Display for CallName {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}
