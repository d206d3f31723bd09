//! X-Wing (draft-connolly-cfrg-xwing-kem): a key exchange that holds if ML-KEM-768 or X25519 does.

use aws_lc_rs::agreement::{self, PrivateKey, UnparsedPublicKey, X25519};
use aws_lc_rs::digest::{SHA3_256, digest};
use aws_lc_rs::kem::{DecapsulationKey, EncapsulationKey, ML_KEM_768};
use zeroize::Zeroizing;

const POINT_BYTES: usize = 32;
pub const PUBLIC_BYTES: usize = 1184 + POINT_BYTES;
pub const CIPHERTEXT_BYTES: usize = 1088 + POINT_BYTES;
const LABEL: &[u8] = br"\.//^\";

pub type Shared = Zeroizing<[u8; 32]>;

pub struct Secret {
    lattice: DecapsulationKey,
    scalar: PrivateKey,
    point: [u8; POINT_BYTES],
}

/// A new private key, as [`Secret::new`] reads it, and its public half.
///
/// The draft's private key is a seed. Ours never leaves our own nodes, so it stays in the form that
/// the library gives.
pub fn generate() -> (Zeroizing<Vec<u8>>, Vec<u8>) {
    let make = || {
        let lattice = DecapsulationKey::generate(&ML_KEM_768).ok()?;
        let scalar = Zeroizing::new(rand::random::<[u8; POINT_BYTES]>());
        let secret = Zeroizing::new([lattice.key_bytes().ok()?.as_ref(), &scalar[..]].concat());
        let public = lattice.encapsulation_key().ok()?.key_bytes().ok()?;
        let public = [public.as_ref(), &Secret::new(&secret)?.point].concat();
        Some((secret, public))
    };
    make().expect("the system has randomness")
}

impl Secret {
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let (lattice, scalar) = bytes.split_last_chunk::<POINT_BYTES>()?;
        let scalar = PrivateKey::from_private_key(&X25519, scalar).ok()?;
        Some(Self {
            lattice: DecapsulationKey::new(&ML_KEM_768, lattice).ok()?,
            point: scalar.compute_public_key().ok()?.as_ref().try_into().ok()?,
            scalar,
        })
    }

    pub fn decapsulate(&self, ciphertext: &[u8; CIPHERTEXT_BYTES]) -> Option<Shared> {
        let (lattice, point) = ciphertext.split_last_chunk()?;
        let first = self.lattice.decapsulate(lattice.into()).ok()?;
        combine(first.as_ref(), &self.scalar, point, [point, &self.point])
    }
}

/// A ciphertext and the secret that it carries, or `None` if `public` is no key.
pub fn encapsulate(public: &[u8]) -> Option<(Vec<u8>, Shared)> {
    let (lattice, theirs) = public.split_last_chunk()?;
    let (lattice, first) = EncapsulationKey::new(&ML_KEM_768, lattice).ok()?.encapsulate().ok()?;
    let scalar = PrivateKey::generate(&X25519).ok()?;
    let ours = scalar.compute_public_key().ok()?.as_ref().try_into().ok()?;
    let shared = combine(first.as_ref(), &scalar, theirs, [&ours, theirs])?;
    Some(([lattice.as_ref(), &ours].concat(), shared))
}

fn combine(
    first: &[u8],
    scalar: &PrivateKey,
    other: &[u8; POINT_BYTES],
    [sender, receiver]: [&[u8; POINT_BYTES]; 2],
) -> Option<Shared> {
    let hash = |second: &[u8]| {
        let input = Zeroizing::new([first, second, sender, receiver, LABEL].concat());
        digest(&SHA3_256, &input).as_ref().try_into().map(Zeroizing::new).map_err(drop)
    };
    agreement::agree(scalar, UnparsedPublicKey::new(&X25519, other), (), hash).ok()
}
