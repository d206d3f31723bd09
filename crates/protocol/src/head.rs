//! Heads: the ledger's signed statements of the deposit tree and the epoch.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::wire::{Reader, concat};
use crate::{DecodeError, DeploymentId, Epoch, Generation, Height, Root};

/// How many of the newest distinct roots a gateway accepts (C8).
pub const ROOT_WINDOW: usize = 64;
/// The [next checkpoint](Head::next_checkpoint) is always fewer than this many roots behind the newest (P2),
/// and at most this many ahead of the checkpoint.
pub const CHECKPOINT_ROOTS: Height = 16;

/// The version of a head in generation 0.
const VERSION: u8 = 1;
/// From the first switch on, the upper half of the size is the generation. So nobody
/// learns an epoch without its generation (K4).
const VERSION_WITH_GENERATION: u8 = 2;
/// That of a head which announces a checkpoint, in any generation. The top byte of the checkpoint says
/// how far ahead that lies.
const VERSION_WITH_ANNOUNCEMENT: u8 = 3;
const AHEAD_SHIFT: u32 = 56;
const TAG: &[u8] = b"quietmeter head";
const BODY_BYTES: usize = 61;

/// Several heads share a height when the epoch or the checkpoint moves and the root does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Head {
    pub height: Height,
    pub root: Root,
    /// The number of leaves under `root`.
    pub size: u64,
    pub epoch: Epoch,
    /// The height that proofs prepared ahead of time use (P2). At most `height`.
    pub checkpoint: Height,
    /// How many roots after the checkpoint the next one lies, or 0 if none is announced. Only a
    /// generation of notes announces them (N16).
    pub ahead: u8,
}

/// A head that announces nothing is stored as every release has stored it.
#[derive(Serialize, Deserialize)]
struct Stored {
    height: Height,
    root: Root,
    size: u64,
    epoch: Epoch,
    checkpoint: u64,
}

impl From<Head> for Stored {
    fn from(Head { height, root, size, epoch, checkpoint, ahead }: Head) -> Self {
        Self { height, root, size, epoch, checkpoint: checkpoint | u64::from(ahead) << AHEAD_SHIFT }
    }
}

impl From<Stored> for Head {
    fn from(Stored { height, root, size, epoch, checkpoint }: Stored) -> Self {
        let ahead = (checkpoint >> AHEAD_SHIFT) as u8;
        Self { height, root, size, epoch, checkpoint: checkpoint % (1 << AHEAD_SHIFT), ahead }
    }
}

impl Head {
    /// The height that wallets prove now, in order to name it once it is the checkpoint. It is the
    /// checkpoint itself while none is announced.
    pub fn next_checkpoint(&self) -> Height {
        self.checkpoint + Height::from(self.ahead)
    }

    /// Sorts one ledger's heads in the order in which it made them.
    pub fn order(&self) -> (Height, Epoch, Height, Height) {
        (self.height, self.epoch, self.checkpoint, self.next_checkpoint())
    }

    /// Whether one honest ledger could have published `earlier` and then this head.
    pub fn may_follow(&self, earlier: &Head) -> bool {
        let tree_grew = if self.height == earlier.height {
            (self.root, self.size) == (earlier.root, earlier.size)
        } else {
            // Each new root has at least one new leaf.
            self.height > earlier.height
                && self.size.saturating_sub(earlier.size) >= self.height - earlier.height
        };
        tree_grew
            && self.epoch >= earlier.epoch
            && self.checkpoint >= earlier.checkpoint
            && self.next_checkpoint() >= earlier.next_checkpoint()
    }

    fn version(&self, generation: Generation) -> u8 {
        match (self.ahead, generation) {
            (0, 0) => VERSION,
            (0, _) => VERSION_WITH_GENERATION,
            _ => VERSION_WITH_ANNOUNCEMENT,
        }
    }

    fn body(&self, generation: Generation) -> [u8; BODY_BYTES] {
        let version = self.version(generation);
        assert!(version == VERSION || self.size >> 32 == 0, "the tree has room for 2^28 leaves");
        concat(&[
            &[version],
            &self.height.to_le_bytes(),
            self.root.0.as_bytes(),
            &(self.size | u64::from(generation) << 32).to_le_bytes(),
            &self.epoch.to_le_bytes(),
            &Stored::from(*self).checkpoint.to_le_bytes(),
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

    /// A secret key for another use, which `context` names. It tells nothing of this one.
    pub fn derive(&self, context: &str) -> zeroize::Zeroizing<[u8; 32]> {
        blake3::derive_key(context, self.0.as_bytes()).into()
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
        let is_known = |it: &u8| (VERSION..=VERSION_WITH_ANNOUNCEMENT).contains(it);
        let version = bytes.first().copied().filter(is_known).unwrap_or(VERSION);
        let mut reader = Reader::open(bytes, version, Self::BYTES)?;
        let (height, root) = (reader.u64(), Root(reader.element("root")?));
        let (size, generation) = if version == VERSION {
            (reader.u64(), 0)
        } else {
            (reader.u32().into(), reader.u32())
        };
        let (epoch, checkpoint) = (reader.u32(), reader.u64());
        let head = Head::from(Stored { height, root, size, epoch, checkpoint });
        if version != head.version(generation) {
            return Err(DecodeError::Range("generation or checkpoint"));
        }
        let signature = reader.bytes();
        let message = head.message(deployment, generation);
        VerifyingKey::from_bytes(head_key)
            .and_then(|key| key.verify_strict(&message, &Signature::from_bytes(&signature)))
            .map_err(|_| DecodeError::Signature)?;
        Ok(Self { head, generation, signature })
    }
}
