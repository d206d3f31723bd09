//! What a paid call carries in its `Authorization` header.

use serde::{Deserialize, Serialize};

use crate::wire::{Reader, concat, from_base64, to_base64};
use crate::{DecodeError, Element, Epoch, Height, Money, Nullifier, Salt};

/// A Groth16 proof as three uncompressed points: A in G1, B in G2, C in G1.
pub const PROOF_BYTES: usize = 384;

/// It has the same layout. Its wallets make and lose merges that no copy can follow (C12).
const REFUSED_VERSION: u8 = 1;
const SCHEME: &str = "Quietmeter";

/// The part of a spend that the store keeps (S1). It omits the root and the request (P1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub nullifier: Nullifier,
    pub salt: Salt,
    /// The lane's balance and transfer, under a pad that only the owner can remove.
    pub state: Element,
    /// The most that this call may be charged.
    pub reserve: Money,
    pub epoch: Epoch,
    /// No earlier use of this ticket can be filed before this epoch (C5).
    pub floor: Epoch,
}

/// The part of a spend that only its [`Scheme`](crate::Scheme) reads. The spend's version says which.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Proof {
    Groth16([u8; PROOF_BYTES]),
}

impl Proof {
    pub fn as_bytes(&self) -> &[u8] {
        let Self::Groth16(bytes) = self;
        bytes
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spend {
    /// Names the root that the proof is about.
    pub height: Height,
    pub claim: Claim,
    pub proof: Proof,
}

impl Spend {
    /// The first byte. Raising it shuts out every earlier wallet.
    pub const VERSION: u8 = 2;
    pub const BYTES: usize = 97 + PROOF_BYTES;

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let claim = &self.claim;
        concat(&[
            &[Self::VERSION],
            &self.height.to_le_bytes(),
            &claim.epoch.to_le_bytes(),
            &claim.floor.to_le_bytes(),
            claim.nullifier.0.as_bytes(),
            &claim.salt.to_le_bytes(),
            claim.state.as_bytes(),
            &claim.reserve.nanos().to_le_bytes(),
            self.proof.as_bytes(),
        ])
    }

    /// Checks every public value (C7). The proof's points are the verifier's to check.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        let is_refused = bytes.first() == Some(&REFUSED_VERSION);
        let version = if is_refused { REFUSED_VERSION } else { Self::VERSION };
        let mut reader = Reader::open(bytes, version, Self::BYTES)?;
        let height = reader.u64();
        let claim = Claim {
            epoch: reader.u32(),
            floor: reader.u32(),
            nullifier: Nullifier(reader.element("nullifier")?),
            salt: reader.u64(),
            state: reader.element("state")?,
            reserve: reader.money("reserve")?,
        };
        if claim.floor > claim.epoch {
            return Err(DecodeError::Range("floor"));
        } else if is_refused {
            return Err(DecodeError::OldWallet(claim.into()));
        }
        Ok(Self { height, claim, proof: Proof::Groth16(reader.bytes()) })
    }

    /// The whole value of the `Authorization` header.
    pub fn to_authorization(&self) -> String {
        format!("{SCHEME} {}", to_base64(&self.to_bytes()))
    }

    /// `None` means that the header uses another scheme, so no payment was offered.
    pub fn from_authorization(value: &[u8]) -> Option<Result<Self, DecodeError>> {
        let space = value.iter().position(|&byte| byte == b' ').unwrap_or(value.len());
        let (scheme, text) = value.split_at(space);
        scheme
            .eq_ignore_ascii_case(SCHEME.as_bytes())
            .then(|| Self::from_bytes(&from_base64(text.trim_ascii())?))
    }
}
