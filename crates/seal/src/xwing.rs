//! X-Wing (draft-connolly-cfrg-xwing-kem): a key exchange that holds if ML-KEM-768 or X25519 does.

use zeroize::Zeroizing;

pub use crate::library::{Secret, encapsulate, generate};

pub const POINT_BYTES: usize = 32;
pub const PUBLIC_BYTES: usize = 1184 + POINT_BYTES;
pub const CIPHERTEXT_BYTES: usize = 1088 + POINT_BYTES;

pub type Shared = Zeroizing<[u8; 32]>;
