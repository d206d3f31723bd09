//! Heads: the ledger's signed statements of the deposit tree and the epoch.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::wire::{Reader, concat};
use crate::{DecodeError, DeploymentId, Epoch, Generation, Height, Root};

/// How many of the newest distinct roots a gateway accepts (C8).
pub const ROOT_WINDOW: usize = 64;
/// The checkpoint is always fewer than this many roots behind the newest (P2).
pub const CHECKPOINT_ROOTS: Height = 16;

/// The version of a head in generation 0.
const VERSION: u8 = 1;
/// From the first switch on, the upper half of the size is the generation. So nobody
/// learns an epoch without its generation (K4).
const VERSION_WITH_GENERATION: u8 = 2;
const TAG: &[u8] = b"quietmeter head";
const BODY_BYTES: usize = 61;

/// Several heads share a height when the epoch or the checkpoint moves and the root does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub height: Height,
    pub root: Root,
    /// The number of leaves under `root`.
    pub size: u64,
    pub epoch: Epoch,
    /// The height that proofs prepared ahead of time use (P2). At most `height`.
    pub checkpoint: Height,
}

impl Head {
    /// Whether one honest ledger could have published `earlier` and then this head.
    pub fn may_follow(&self, earlier: &Head) -> bool {
        let tree_grew = if self.height == earlier.height {
            (self.root, self.size) == (earlier.root, earlier.size)
        } else {
            // Each new root has at least one new leaf.
            self.height > earlier.height
                && self.size.saturating_sub(earlier.size) >= self.height - earlier.height
        };
        tree_grew && self.epoch >= earlier.epoch && self.checkpoint >= earlier.checkpoint
    }

    fn body(&self, generation: Generation) -> [u8; BODY_BYTES] {
        assert!(generation == 0 || self.size >> 32 == 0, "the tree has room for 2^28 leaves");
        concat(&[
            &[if generation == 0 { VERSION } else { VERSION_WITH_GENERATION }],
            &self.height.to_le_bytes(),
            self.root.0.as_bytes(),
            &(self.size | u64::from(generation) << 32).to_le_bytes(),
            &self.epoch.to_le_bytes(),
            &self.checkpoint.to_le_bytes(),
        ])
    }

    fn message(&self, deployment: &DeploymentId, generation: Generation) -> Vec<u8> {
        [TAG, &deployment.0, &self.body(generation)].concat()
    }
}

/// An Ed25519 key: the ledger's, or another that signs [documents](crate::Document).
#[derive(Clone)]
pub struct HeadKey(pub(crate) SigningKey);

impl HeadKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    /// Signs a head of generation 0.
    pub fn sign(&self, deployment: &DeploymentId, head: Head) -> SignedHead {
        self.sign_in(deployment, head, 0)
    }

    /// Signs a head whose epoch is in `generation`.
    pub fn sign_in(
        &self,
        deployment: &DeploymentId,
        head: Head,
        generation: Generation,
    ) -> SignedHead {
        let signature = self.0.sign(&head.message(deployment, generation)).to_bytes();
        SignedHead { head, generation, signature }
    }
}

/// A head whose signature has been made or checked: there is no other way to get one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedHead {
    head: Head,
    generation: Generation,
    signature: [u8; 64],
}

impl SignedHead {
    pub const BYTES: usize = BODY_BYTES + 64;

    pub fn head(&self) -> &Head {
        &self.head
    }

    /// The generation of its epoch. Notices that give an earlier one are out of date.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[&self.head.body(self.generation), &self.signature])
    }

    pub fn verify(
        bytes: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        let has_generation = bytes.first() == Some(&VERSION_WITH_GENERATION);
        let version = if has_generation { VERSION_WITH_GENERATION } else { VERSION };
        let mut reader = Reader::open(bytes, version, Self::BYTES)?;
        let (height, root) = (reader.u64(), Root(reader.element("root")?));
        let (size, generation) =
            if has_generation { (reader.u32().into(), reader.u32()) } else { (reader.u64(), 0) };
        if has_generation && generation == 0 {
            return Err(DecodeError::Range("generation"));
        }
        let head = Head { height, root, size, epoch: reader.u32(), checkpoint: reader.u64() };
        let signature = reader.bytes();
        let message = head.message(deployment, generation);
        VerifyingKey::from_bytes(head_key)
            .and_then(|key| key.verify_strict(&message, &Signature::from_bytes(&signature)))
            .map_err(|_| DecodeError::Signature)?;
        Ok(Self { head, generation, signature })
    }
}
