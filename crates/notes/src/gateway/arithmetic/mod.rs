//! The two things that a gateway computes in the group: sums that must vanish, and signatures.
//!
//! Strangers choose the points that keys and signing nonces multiply, so those enter only code that
//! runs in constant time.

mod library;
#[cfg(target_arch = "x86_64")]
mod slots;

use quietmeter_curve::Engine;
use quietmeter_protocol::notes::Word;
use zeroize::Zeroizing;

use crate::group::{Generator, Scalar};
use crate::message::Message;
use crate::{KeyName, SecretKeys};

/// Some equations, each times a secret weight, added up.
#[derive(Default)]
pub struct Sum {
    pub fixed: [Scalar; Generator::COUNT],
    pub added: Vec<Term>,
    /// With weights of 128 bits.
    pub subtracted: Vec<(Word, Scalar)>,
}

/// A point, times `open` plus a multiple of a key.
pub struct Term {
    pub point: Word,
    pub open: Scalar,
    pub keyed: Option<(KeyName, Scalar)>,
}

/// A message, and the secret factors of its `A` and `nA`, which are multiples of it, and of `nG`.
pub struct Job {
    pub message: Message,
    pub factors: Zeroizing<[Scalar; 3]>,
}

/// Every kind gives the same answers.
pub trait Arithmetic: Send + Sync {
    /// Whether all add up to the identity. They do not if a point does not decode.
    fn vanish_together(&self, keys: &SecretKeys, sums: &[&Sum]) -> bool;

    /// The same for each alone.
    fn vanish_each(&self, keys: &SecretKeys, sums: &[&Sum]) -> Vec<bool>;

    /// `A`, `nA` and `nG` for each, or `None` for a state that is no point.
    fn sign(&self, jobs: &[Job]) -> Vec<Option<[Word; 3]>>;
}

/// The engine's slots, or else curve25519-dalek. All generations share its tables.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn on(engine: Engine) -> &'static dyn Arithmetic {
    #[cfg(target_arch = "x86_64")]
    {
        use std::sync::OnceLock;

        use quietmeter_curve::ristretto::{Eight, Four, Slots};

        use self::slots::InSlots;

        static EIGHT: OnceLock<InSlots<Eight>> = OnceLock::new();
        static FOUR: OnceLock<InSlots<Four>> = OnceLock::new();
        if let Some(slots) = Slots::new(engine) {
            return EIGHT.get_or_init(|| InSlots::new(slots));
        } else if let Some(slots) = Slots::new(engine) {
            return FOUR.get_or_init(|| InSlots::new(slots));
        }
    }
    &library::Library
}

impl Term {
    /// Its whole factor, which is as secret as its key.
    fn secret(&self, keys: &SecretKeys) -> Scalar {
        self.keyed.map_or(self.open, |(name, factor)| self.open + factor * key(keys, name))
    }
}

fn key(keys: &SecretKeys, name: KeyName) -> &Scalar {
    keys.expose(name).expect("a spend that needs a key which is lacking is refused first")
}

fn fixed_total(sums: &[&Sum]) -> [Scalar; Generator::COUNT] {
    std::array::from_fn(|i| sums.iter().map(|sum| sum.fixed[i]).sum())
}
