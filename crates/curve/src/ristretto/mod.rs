//! Ristretto255 (RFC 9496) for eight points at once, on AVX-512 IFMA.
//!
//! It runs in constant time. Points and scalars come and go encoded, and every scalar must be below
//! 2^254. The tests hold it against curve25519-dalek, which processors without IFMA use in its place.
//!
//! Every value here descends from a [`Slots`], which exists only once IFMA has been detected. That is
//! what makes each `unsafe` call sound.

mod formulas;
#[cfg(test)]
mod tests;

use self::formulas::{Addend, Points};
use crate::Engine;
use crate::field25519::{self, is_zero, negated};

/// How many points a [`Row`] has.
pub const SLOTS: usize = field25519::SLOTS;
/// The signed digits of a whole scalar.
const PLACES: usize = 64;

/// A point or a scalar, encoded.
pub type Word = [u8; 32];

/// The right to use the arithmetic.
#[derive(Clone, Copy)]
pub struct Slots(());

/// One point in each slot.
#[derive(Clone, Copy)]
pub struct Row(Points);

/// From once to eight times each point of a [`Row`].
pub struct Multiples([Addend; 8]);

/// Multiples of one point, with which any other takes no doublings.
pub struct Comb(Vec<Addend>);

/// In each slot, a sum of multiples. All its terms share one run of doublings.
pub struct Sums(Vec<Points>);

/// The digits of a scalar of so many bits.
fn places(bits: usize) -> usize {
    (bits / 4 + 1).min(PLACES)
}

impl Slots {
    /// `None` unless the engine is IFMA.
    pub fn new(engine: Engine) -> Option<Self> {
        (Some(engine) == Engine::ifma()).then_some(Self(()))
    }

    /// The slots whose word is a point's one encoding, and the points. The others hold nonsense.
    pub fn decode(self, words: &[Word; SLOTS]) -> (u8, Row) {
        let (valid, points) = unsafe { formulas::decode(words) };
        (valid, Row(points))
    }

    /// For scalars of up to `bits` bits. `None` if `word` is no point.
    pub fn comb(self, word: &Word, bits: usize) -> Option<Comb> {
        let (valid, row) = self.decode(&[*word; SLOTS]);
        (valid == u8::MAX).then(|| Comb(unsafe { formulas::comb(&row.0, places(bits)) }))
    }

    /// The identity in each slot.
    pub fn identity(self) -> Row {
        Row(unsafe { formulas::identity() })
    }

    /// With no terms yet.
    pub fn sums(self) -> Sums {
        Sums(vec![self.identity().0; PLACES])
    }
}

impl Row {
    /// Each point's one encoding.
    pub fn encode(&self) -> [Word; SLOTS] {
        unsafe { formulas::encode(&self.0) }
    }

    /// The slots that hold the identity.
    pub fn identity_slots(&self) -> u8 {
        unsafe { is_zero(self.0[0]) | is_zero(self.0[1]) }
    }

    /// Each point's opposite.
    pub fn negated(&self) -> Self {
        let [x, y, z, t] = self.0;
        Self(unsafe { [negated(x), y, z, negated(t)] })
    }

    /// The sum of all its points, in each slot.
    pub fn total(&self) -> Self {
        Self(unsafe { formulas::across(self.0) })
    }

    /// For [`Sums::add`].
    pub fn multiples(&self) -> Multiples {
        Multiples(unsafe { formulas::multiples(&self.0) })
    }

    /// Adds the comb's point to each slot, times that slot's scalar.
    pub fn add(&mut self, comb: &Comb, scalars: &[Word; SLOTS]) {
        unsafe { formulas::gain_comb(&mut self.0, &comb.0, scalars) }
    }

    /// Two multiples of each point, for little more than the price of one.
    pub fn times_each(&self, scalars: [&[Word; SLOTS]; 2]) -> [Self; 2] {
        unsafe { formulas::times_each(self.0, scalars) }.map(Self)
    }
}

impl Sums {
    /// Adds each point times its scalar, which has up to `bits` bits, to the sum in its slot.
    pub fn add(&mut self, points: &Multiples, scalars: &[Word; SLOTS], bits: usize) {
        unsafe { formulas::spread(&mut self.0[..places(bits)], &points.0, scalars) }
    }

    /// The sums.
    pub fn finish(&self) -> Row {
        Row(unsafe { formulas::gather(&self.0) })
    }
}
