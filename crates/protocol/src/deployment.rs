//! Everything public that all wallets of one provider must agree on, and the id that pins it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::wire::hex_or_bytes;
use crate::{DecodeError, Epoch, Money, Scheme};

/// A hash of a [`Deployment`], short enough to compare out of band (P3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeploymentId(#[serde(with = "hex_or_bytes")] pub [u8; 32]);

impl fmt::Display for DeploymentId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for DeploymentId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        hex::FromHex::from_hex(crate::typed::without_blanks(text))
            .map(Self)
            .map_err(|_| DecodeError::Hex)
    }
}

/// Call [`Deployment::check`] on one that came from outside.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub version: u8,
    /// The key that signs refund tickets. It and the next two mean what the [scheme](Self::scheme) says.
    #[serde(with = "hex")]
    pub refund_key: [u8; 32],
    /// The Ed25519 key that signs heads.
    #[serde(with = "hex")]
    pub head_key: [u8; 32],
    #[serde(with = "hex")]
    pub verifying_key: Vec<u8>,
    #[serde(with = "hex")]
    pub proving_key_sha256: [u8; 32],
    /// The reserves that wallets choose from, ascending (P2).
    pub reserve_tiers: Vec<Money>,
    /// How far `floor` may lie below `epoch`, ascending from 1. The last is the credit lifetime.
    pub lookbacks: Vec<Epoch>,
    pub epoch_ms: u64,
}

impl Deployment {
    /// That of one whose generation 0 has [`Scheme::Groth16`].
    pub const VERSION: u8 = 1;
    /// That of one whose generation 0 has [`Scheme::Notes`].
    pub const NOTES_VERSION: u8 = 2;

    /// That of one whose generation 0 has `scheme`.
    pub fn version_for(scheme: Scheme) -> Option<u8> {
        match scheme {
            Scheme::Groth16 => Some(Self::VERSION),
            Scheme::Notes => Some(Self::NOTES_VERSION),
            Scheme::Unknown => None,
        }
    }

    pub fn check(&self) -> Result<(), DecodeError> {
        if self.scheme() == Scheme::Unknown {
            return Err(DecodeError::Version(self.version));
        }
        let tiers = &self.reserve_tiers;
        if !(1..=64).contains(&tiers.len()) || !tiers.is_sorted_by(|a, b| a < b) {
            return Err(DecodeError::Range("reserve_tiers"));
        }
        // A longer menu would tell more precisely when a returning wallet was last active.
        if !matches!(self.lookbacks[..], [1] | [1, _] | [1, _, _])
            || !self.lookbacks.is_sorted_by(|a, b| a < b)
        {
            return Err(DecodeError::Range("lookbacks"));
        }
        if self.epoch_ms == 0 {
            return Err(DecodeError::Range("epoch_ms"));
        }
        Ok(())
    }

    /// That of generation 0. The version names it, and the id covers that.
    pub fn scheme(&self) -> Scheme {
        match self.version {
            Self::VERSION => Scheme::Groth16,
            Self::NOTES_VERSION => Scheme::Notes,
            _ => Scheme::Unknown,
        }
    }

    pub fn id(&self) -> DeploymentId {
        let count = |length: usize| (length as u64).to_le_bytes();
        let mut hash = Sha256::new_with_prefix(b"quietmeter deployment");
        hash.update([self.version]);
        hash.update(self.refund_key);
        hash.update(self.head_key);
        hash.update(count(self.verifying_key.len()));
        hash.update(&self.verifying_key);
        hash.update(self.proving_key_sha256);
        hash.update(count(self.reserve_tiers.len()));
        self.reserve_tiers.iter().for_each(|tier| hash.update(tier.nanos().to_le_bytes()));
        hash.update(count(self.lookbacks.len()));
        self.lookbacks.iter().for_each(|lookback| hash.update(lookback.to_le_bytes()));
        hash.update(self.epoch_ms.to_le_bytes());
        DeploymentId(hash.finalize().into())
    }

    /// A ticket born in epoch `b` can be spent up to and including epoch `b + lifetime`.
    pub fn lifetime(&self) -> Epoch {
        *self.lookbacks.last().expect("a checked deployment has a lookback")
    }

    /// The floors on offer in `epoch`, highest first. Only the built-in route takes any but the first.
    pub fn floors(&self, epoch: Epoch) -> impl Iterator<Item = Epoch> {
        self.lookbacks.iter().map(move |lookback| epoch.saturating_sub(*lookback))
    }

    /// How many epochs after it was made a deposit code can still be funded (C10).
    pub fn code_lifetime(&self) -> Epoch {
        (self.lifetime() / 2).min(30)
    }

    /// The smallest tier that covers `price`.
    pub fn tier_for(&self, price: Money) -> Option<Money> {
        self.reserve_tiers.iter().copied().find(|tier| *tier >= price)
    }
}
