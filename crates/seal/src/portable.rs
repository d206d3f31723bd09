//! The key exchange and the cipher in plain Rust, for WebAssembly, where AWS-LC does not build.

use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};
use x_wing::kem::TryDecapsulate;
use x_wing::{
    DecapsulationKeyRejectNonContrib, Decapsulator, Encapsulate, EncapsulationKey, KeyExport,
};
use zeroize::Zeroizing;

use crate::hpke::TAG_BYTES;
use crate::xwing::{CIPHERTEXT_BYTES, Shared};

pub struct AesGcm(Aes128Gcm);

impl AesGcm {
    pub fn new(key: &[u8; 16]) -> Self {
        Self(Aes128Gcm::new(key.into()))
    }

    /// Encrypts `text` where it lies, and returns its tag.
    pub fn seal(&self, nonce: [u8; 12], label: &[u8], text: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = self.0.encrypt_inout_detached(&nonce.into(), label, text.into());
        tag.expect("a chunk is short enough").into()
    }

    /// Decrypts a `chunk` that ends in its tag, and returns the length of the text.
    pub fn open(&self, nonce: [u8; 12], label: &[u8], chunk: &mut [u8]) -> Option<usize> {
        let (text, &mut tag) = chunk.split_last_chunk_mut::<TAG_BYTES>()?;
        self.0.decrypt_inout_detached(&nonce.into(), label, text.into(), &tag.into()).ok()?;
        Some(text.len())
    }
}

pub struct Secret(DecapsulationKeyRejectNonContrib);

/// A new private key, which here is the draft's seed, and its public half.
pub fn generate() -> (Zeroizing<Vec<u8>>, Vec<u8>) {
    let mut seed = Zeroizing::new(vec![0; x_wing::DECAPSULATION_KEY_SIZE]);
    rand::fill(&mut seed[..]);
    let public = Secret::new(&seed).expect("it is a seed").0.encapsulation_key().to_bytes();
    (seed, public.to_vec())
}

impl Secret {
    pub fn new(seed: &[u8]) -> Option<Self> {
        <[u8; _]>::try_from(seed).ok().map(|seed| Self(seed.into()))
    }

    pub fn decapsulate_all(&self, ciphertexts: &[&[u8; CIPHERTEXT_BYTES]]) -> Vec<Option<Shared>> {
        let open =
            |it: &&[u8; _]| Some(Shared::new(self.0.try_decapsulate((*it).into()).ok()?.into()));
        ciphertexts.iter().map(open).collect()
    }
}

/// A ciphertext and the secret that it carries, or `None` if `public` is no key.
pub fn encapsulate(public: &[u8]) -> Option<(Vec<u8>, Shared)> {
    let public = EncapsulationKey::try_from(public).ok()?;
    let (ciphertext, shared) = public.encapsulate_with_rng(&mut rand::rng());
    Some((ciphertext.to_vec(), Shared::new(shared.into())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aws;

    #[test]
    fn each_library_finds_the_secret_that_the_other_sends() {
        let (secret, public) = aws::generate();
        let (sent, shared) = encapsulate(&public).unwrap();
        let found =
            aws::Secret::new(&secret).unwrap().decapsulate_all(&[&sent.try_into().unwrap()]);
        assert_eq!(found, [Some(shared)]);

        let (secret, public) = generate();
        let (sent, shared) = aws::encapsulate(&public).unwrap();
        let found =
            Secret::new(&secret).unwrap().decapsulate_all(&[&sent.try_into().unwrap(), &[0; _]]);
        assert_eq!(found, [Some(shared), None]);
        assert!(encapsulate(&public[1..]).is_none());
    }

    #[test]
    fn both_libraries_seal_alike_and_an_altered_chunk_does_not_open() {
        let (key, nonce, mut ours, mut theirs) = ([1; 16], [2; 12], [3; 99], [3; 99]);
        let tag = AesGcm::new(&key).seal(nonce, b"final", &mut ours);
        let their_tag = aws::AesGcm::new(&key).seal(nonce, b"final", &mut theirs);
        assert_eq!((ours, tag), (theirs, their_tag));
        let mut chunk = [&ours[..], &tag].concat();
        assert_eq!(AesGcm::new(&key).open(nonce, b"", &mut chunk.clone()), None);
        assert_eq!(AesGcm::new(&key).open(nonce, b"final", &mut chunk), Some(99));
        assert_eq!(chunk[..99], [3; 99]);
    }
}
