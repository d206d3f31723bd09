//! The refund ticket: the gateway's signature on how a spend was settled.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::wire::{Reader, concat, from_base64, to_base64};
use crate::{Claim, DecodeError, Element, Epoch, Money, Nullifier, Salt};

/// A Schnorr signature on Jubjub, in the encoding that `quietmeter-credit` defines.
pub const SIGNATURE_BYTES: usize = 64;

const VERSION: u8 = 1;

/// Exactly the fields that a refund ticket signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Refund {
    pub nullifier: Nullifier,
    pub salt: Salt,
    pub state: Element,
    /// The part of the reserve that was not charged.
    pub amount: Money,
    pub epoch: Epoch,
}

impl Refund {
    pub const BYTES: usize = 84;

    /// The refund of `claim` after `charge`, or `None` if that is above the reserve (C9).
    pub fn after(claim: &Claim, charge: Money) -> Option<Self> {
        let Claim { nullifier, salt, state, reserve, epoch, .. } = *claim;
        Some(Self { nullifier, salt, state, amount: reserve.checked_sub(charge)?, epoch })
    }

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[
            self.nullifier.0.as_bytes(),
            &self.salt.to_le_bytes(),
            self.state.as_bytes(),
            &self.amount.nanos().to_le_bytes(),
            &self.epoch.to_le_bytes(),
        ])
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self {
            nullifier: Nullifier(reader.element("nullifier")?),
            salt: reader.u64(),
            state: reader.element("state")?,
            amount: reader.money("refund")?,
            epoch: reader.u32(),
        })
    }
}

/// Its text form ([`fmt::Display`], [`FromStr`], serde) is the base64url that travels in HTTP.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefundTicket {
    pub refund: Refund,
    pub signature: [u8; SIGNATURE_BYTES],
}

impl RefundTicket {
    pub const BYTES: usize = 1 + Refund::BYTES + SIGNATURE_BYTES;

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[&[VERSION], &self.refund.to_bytes(), &self.signature])
    }

    /// Checks the encoding only. The signature is `quietmeter-credit`'s to check.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::open(bytes, VERSION, Self::BYTES)?;
        Ok(Self { refund: Refund::read(&mut reader)?, signature: reader.bytes() })
    }
}

impl fmt::Display for RefundTicket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&to_base64(&self.to_bytes()))
    }
}

impl FromStr for RefundTicket {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        Self::from_bytes(&from_base64(text.as_bytes())?)
    }
}

impl Serialize for RefundTicket {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for RefundTicket {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        String::deserialize(from)?.parse().map_err(de::Error::custom)
    }
}
