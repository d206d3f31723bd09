//! What a paid call carries in its `Authorization` header.

use serde::{Deserialize, Serialize};

use crate::notes::{self, Source};
use crate::wire::{Reader, from_base64, to_base64};
use crate::{Annex, DecodeError, Element, Epoch, Height, Home, Money, NoteProof, Nullifier, Salt};

/// A Groth16 proof as three uncompressed points: A in G1, B in G2, C in G1.
pub const PROOF_BYTES: usize = 384;

const SCHEME: &str = "Quietmeter";

/// The part of a spend that the store keeps (S1). It omits the root and the request (P1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub nullifier: Nullifier,
    pub salt: Salt,
    /// What the lane's next ticket holds, in a form that only the owner can read.
    pub state: Element,
    /// The most that this call may be charged.
    pub reserve: Money,
    pub epoch: Epoch,
    /// No earlier use of this ticket can be filed before this epoch (C5).
    pub floor: Epoch,
}

/// The part of a spend that only its [`Scheme`](crate::Scheme) reads. The spend's version says which.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each spend an allocation")]
pub enum Proof {
    Groth16([u8; PROOF_BYTES]),
    Notes(NoteProof),
}

impl Proof {
    /// Its points and scalars.
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Groth16(bytes) => bytes,
            Self::Notes(proof) => proof.body(),
        }
    }

    /// `None` for one of the first scheme.
    pub fn of_notes(&self) -> Option<&NoteProof> {
        match self {
            Self::Groth16(_) => None,
            Self::Notes(proof) => Some(proof),
        }
    }
}

/// A ticket's one use: what it claims, and the proof that it may.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spend {
    /// Names the root that the proof is about. It is 0 if the spend [names none](Self::names_root).
    pub height: Height,
    pub claim: Claim,
    pub proof: Proof,
}

impl From<NoteProof> for Spend {
    fn from(proof: NoteProof) -> Self {
        let height = proof.terms().height.unwrap_or_default();
        Self { height, claim: proof.claim(), proof: Proof::Notes(proof) }
    }
}

impl Spend {
    /// The first byte of one with a [`Proof::Groth16`]. Raising it shuts out every earlier wallet.
    pub const VERSION: u8 = 2;
    /// The length of one with a [`Proof::Groth16`].
    pub const BYTES: usize = 97 + PROOF_BYTES;

    /// What it adds to its record.
    pub fn annex(&self) -> Annex {
        self.proof.of_notes().map(NoteProof::annex).unwrap_or_default()
    }

    /// That of its ticket.
    pub fn home(&self) -> Home {
        self.terms().map_or(Home::NONE, |terms| terms.home)
    }

    /// N14: whether it has the shape that every paid call and payout has.
    pub fn is_plain(&self) -> bool {
        self.terms()
            .is_none_or(|it| it.source == Source::Note && !it.has_incoming && it.sending.is_none())
    }

    /// N20: whether it shows a note of room, and so crosses like a gate's spend.
    pub fn shows_room(&self) -> bool {
        self.terms().is_some_and(|it| it.has_room && it.source == Source::Note)
    }

    /// Whether it has a proof against the tree. Only a generation's design can excuse it from that.
    pub fn names_root(&self) -> bool {
        self.terms().is_none_or(|terms| terms.height.is_some())
    }

    /// How many signatures its refund ticket takes, beyond the one that each has.
    pub fn lanes(&self) -> usize {
        self.terms().and_then(|terms| terms.sending).map_or(0, |(sending, _)| sending.notes())
    }

    fn terms(&self) -> Option<&notes::Terms> {
        self.proof.of_notes().map(NoteProof::terms)
    }

    /// Its one encoding.
    pub fn to_bytes(&self) -> Vec<u8> {
        let claim = &self.claim;
        if let Proof::Notes(proof) = &self.proof {
            return proof.to_bytes(self.height, claim);
        }
        [
            &[Self::VERSION][..],
            &self.height.to_le_bytes(),
            &claim.epoch.to_le_bytes(),
            &claim.floor.to_le_bytes(),
            claim.nullifier.0.as_bytes(),
            &claim.salt.to_le_bytes(),
            claim.state.as_bytes(),
            &claim.reserve.nanos().to_le_bytes(),
            self.proof.as_bytes(),
        ]
        .concat()
    }

    /// Checks every public value (C7). The proof's points are the verifier's to check.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        if notes::Version::of(bytes).is_some() {
            return NoteProof::from_bytes(bytes).map(Self::from);
        }
        let mut reader = Reader::open(bytes, Self::VERSION, Self::BYTES)?;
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
