//! The private half of ML-KEM-768, with its matrix kept.
//!
//! Opening a request encrypts its secret again, under a matrix that the key derives from a seed. AWS-LC
//! derives it for every request, and libcrux can keep it. libcrux also erases its keys when they go.

use libcrux_ml_kem::mlkem768::{self, MlKem768PrivateKey};
use zeroize::Zeroizing;

use crate::xwing::{CIPHERTEXT_BYTES, POINT_BYTES, Shared};

type Ciphertext = [u8; CIPHERTEXT_BYTES - POINT_BYTES];

/// Each kind of arithmetic has its own type of key, so the key lives in the function that uses it.
pub struct Lattice(Box<dyn Fn(&Ciphertext) -> Shared + Send + Sync>);

macro_rules! unpack {
    ($arithmetic:ident, $key:expr) => {{
        use mlkem768::$arithmetic::unpacked;
        let mut pair = Box::new(unpacked::init_key_pair());
        unpacked::key_pair_from_private_mut($key, &mut pair);
        Lattice(Box::new(move |text| Zeroizing::new(unpacked::decapsulate(&pair, &text.into()))))
    }};
}

impl Lattice {
    /// From a private key in the form of FIPS 203. It leaves copies on the stack.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let key = MlKem768PrivateKey::try_from(bytes).ok()?;
        mlkem768::portable::validate_private_key_only(&key).then_some(())?;
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") {
            return Some(unpack!(avx2, &key));
        }
        #[cfg(target_arch = "aarch64")]
        if std::arch::is_aarch64_feature_detected!("neon") {
            return Some(unpack!(neon, &key));
        }
        Some(unpack!(portable, &key))
    }

    /// A false ciphertext gives a secret that nobody else has.
    pub fn decapsulate(&self, ciphertext: &Ciphertext) -> Shared {
        (self.0)(ciphertext)
    }
}
