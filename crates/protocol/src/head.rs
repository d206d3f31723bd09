//! Heads: the ledger's signed statements of the deposit tree and the epoch.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::wire::{Reader, concat};
use crate::{DecodeError, DeploymentId, Epoch, Height, Root};

/// How many of the newest distinct roots a gateway accepts (C8).
pub const ROOT_WINDOW: usize = 64;
/// The checkpoint is always fewer than this many roots behind the newest (P2).
pub const CHECKPOINT_ROOTS: Height = 16;

const VERSION: u8 = 1;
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

    fn body(&self) -> [u8; BODY_BYTES] {
        concat(&[
            &[VERSION],
            &self.height.to_le_bytes(),
            self.root.0.as_bytes(),
            &self.size.to_le_bytes(),
            &self.epoch.to_le_bytes(),
            &self.checkpoint.to_le_bytes(),
        ])
    }

    fn message(&self, deployment: &DeploymentId) -> Vec<u8> {
        [TAG, &deployment.0, &self.body()].concat()
    }
}

/// The ledger's Ed25519 key.
#[derive(Clone)]
pub struct HeadKey(pub(crate) SigningKey);

impl HeadKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn public(&self) -> [u8; 32] {
        self.0.verifying_key().to_bytes()
    }

    pub fn sign(&self, deployment: &DeploymentId, head: Head) -> SignedHead {
        SignedHead { head, signature: self.0.sign(&head.message(deployment)).to_bytes() }
    }
}

/// A head whose signature has been made or checked: there is no other way to get one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignedHead {
    head: Head,
    signature: [u8; 64],
}

impl SignedHead {
    pub const BYTES: usize = BODY_BYTES + 64;

    pub fn head(&self) -> &Head {
        &self.head
    }

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        concat(&[&self.head.body(), &self.signature])
    }

    pub fn verify(
        bytes: &[u8],
        deployment: &DeploymentId,
        head_key: &[u8; 32],
    ) -> Result<Self, DecodeError> {
        let mut reader = Reader::open(bytes, VERSION, Self::BYTES)?;
        let head = Head {
            height: reader.u64(),
            root: Root(reader.element("root")?),
            size: reader.u64(),
            epoch: reader.u32(),
            checkpoint: reader.u64(),
        };
        let signature = reader.bytes();
        let message = head.message(deployment);
        VerifyingKey::from_bytes(head_key)
            .and_then(|key| key.verify_strict(&message, &Signature::from_bytes(&signature)))
            .map_err(|_| DecodeError::Signature)?;
        Ok(Self { head, signature })
    }
}
