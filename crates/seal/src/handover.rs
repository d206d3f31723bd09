//! Passing a ring of keys from one node to another, so that it can still be erased (R4).
//!
//! Their link is private already. But a message leaves copies in the buffers of TLS and of framing,
//! which nothing wipes. So the asker makes a key for one answer, and those buffers see only ciphertext.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zeroize::Zeroizing;

use crate::hpke::Cipher;
use crate::{KeyRing, xwing};

/// More than a ring takes. A buffer that grew would leave a copy behind.
const RING_BYTES: usize = 16 << 10;

/// A request for the ring. It holds no secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RingRequest {
    /// The fingerprint of the ring that the asker has.
    known: Option<[u8; 32]>,
    public: Vec<u8>,
}

/// A ring that only its asker can read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrappedRing {
    encapsulated: Vec<u8>,
    sealed: Vec<u8>,
}

/// Reads the answers to one request. Once it is dropped, nothing can.
pub struct RingReceiver(Zeroizing<Vec<u8>>);

/// Each secret is used once.
fn cipher(shared: &xwing::Shared) -> Cipher {
    Cipher::new(*shared.first_chunk().expect("it has 32 bytes"), [0; 12])
}

fn encode<'a>(ring: &KeyRing, room: &'a mut [u8]) -> &'a [u8] {
    postcard::to_slice(ring, room).expect("there is room for three keys")
}

impl KeyRing {
    /// A hash of all its bytes, the secret ones too. It gives nothing away, so a disk may keep it.
    pub fn digest(&self) -> [u8; 32] {
        let mut room = Zeroizing::new(vec![0; RING_BYTES]);
        encode(self, &mut room);
        // With the zeros that follow, which are then all that the hash's own buffer keeps.
        Sha256::digest(&room[..]).into()
    }
}

impl RingRequest {
    /// Asks for any ring but the one with the fingerprint `known`.
    pub fn new(known: Option<[u8; 32]>) -> (Self, RingReceiver) {
        let (secret, public) = xwing::generate();
        (Self { known, public }, RingReceiver(secret))
    }

    /// `None` if the asker has this ring already, or sent no usable key.
    pub fn answer(&self, ring: &KeyRing) -> Option<WrappedRing> {
        if self.known == Some(ring.fingerprint()) {
            return None;
        }
        let (encapsulated, shared) = xwing::encapsulate(&self.public)?;
        let (mut room, mut sealed) = (Zeroizing::new(vec![0; RING_BYTES]), Vec::new());
        cipher(&shared).seal(&[], encode(ring, &mut room), &mut sealed);
        Some(WrappedRing { encapsulated, sealed })
    }
}

impl RingReceiver {
    /// `None` if it is the answer to another request.
    pub fn open(&self, ring: WrappedRing) -> Option<KeyRing> {
        let encapsulated = ring.encapsulated[..].try_into().ok()?;
        let shared = xwing::Secret::new(&self.0)?.decapsulate_all(&[encapsulated]).pop()??;
        let mut text = Zeroizing::new(ring.sealed);
        let length = cipher(&shared).open(&[], &mut text).ok()?;
        postcard::from_bytes(&text[..length]).ok()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{DeploymentId, HeadKey};

    use super::*;

    #[test]
    fn only_the_asker_can_read_a_ring_and_only_if_it_is_news() {
        let (signer, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let ring = KeyRing::generate(u64::MAX / 2, 99, &signer, &id).turned(99, &signer, &id);
        let ((request, receiver), (_, other)) = (RingRequest::new(None), RingRequest::new(None));
        let wrapped = request.answer(&ring).unwrap();
        assert_eq!(
            (other.open(wrapped.clone()), receiver.open(wrapped)),
            (None, Some(ring.clone()))
        );
        assert!(RingRequest::new(Some(ring.fingerprint())).0.answer(&ring).is_none());
    }
}
