//! Ristretto255 (RFC 9496) for eight points at once on AVX-512 IFMA, or four on AVX2.
//!
//! It runs in constant time. Points and scalars come and go encoded, and every scalar must be below
//! 2^254. A list of them has at most one for each slot, and the slots past its end get the identity or zero.
//! The tests hold it against curve25519-dalek, which other processors use in its place.

#![expect(private_bounds, reason = "only a `Slots` may lead to an engine's instructions")]

mod formulas;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;

use self::formulas::{Addend, Points, Table};
use crate::Engine;
use crate::field25519::Numbers;
pub use crate::field25519::{Eight, Four, MOST_SLOTS, Word};

/// The signed digits of a whole scalar.
const PLACES: usize = 64;

/// [`Eight`] or [`Four`].
pub trait Width: Numbers {}

impl Width for Eight {}
impl Width for Four {}

/// The right to use the arithmetic. Every other value here descends from one.
#[derive(Clone, Copy)]
pub struct Slots<W>(PhantomData<W>);

/// One point in each slot.
#[derive(Clone, Copy)]
pub struct Row<W>(Points<W>);

/// From once to eight times each point of a [`Row`].
pub struct Multiples<W: Width>(Table<W>);

/// Multiples of one point, with which any other takes no doublings.
pub struct Comb<W>(Vec<Addend<W>>);

/// In each slot, a sum of multiples. All its terms share one run of doublings.
pub struct Sums<W>(Vec<Points<W>>);

/// The digits of a scalar of so many bits.
fn places(bits: usize) -> usize {
    (bits / 4 + 1).min(PLACES)
}

impl<W: Width> Slots<W> {
    /// How many points a [`Row`] has.
    pub const COUNT: usize = W::SLOTS;
    /// The mask of them all.
    pub const ALL: u8 = u8::MAX >> (MOST_SLOTS - W::SLOTS);

    /// `None` unless the engine has this width.
    pub fn new(engine: Engine) -> Option<Self> {
        (Some(engine) == W::engine()).then_some(Self(PhantomData))
    }

    /// The slots whose word is a point's one encoding, and the points. The others hold nonsense.
    pub fn decode(self, words: &[Word]) -> (u8, Row<W>) {
        let (valid, points) = formulas::decode(words);
        (valid, Row(points))
    }

    /// For scalars of up to `bits` bits. `None` if `word` is no point.
    pub fn comb(self, word: &Word, bits: usize) -> Option<Comb<W>> {
        let (valid, row) = self.decode(&vec![*word; W::SLOTS]);
        (valid == Self::ALL).then(|| Comb(formulas::comb(row.0, places(bits))))
    }

    /// The identity in each slot.
    pub fn identity(self) -> Row<W> {
        Row(formulas::identity())
    }

    /// With no terms yet.
    pub fn sums(self) -> Sums<W> {
        Sums(vec![self.identity().0; PLACES])
    }
}

impl<W: Width> Row<W> {
    /// Each point's one encoding, and zeros past the last slot.
    pub fn encode(&self) -> [Word; MOST_SLOTS] {
        formulas::encode(&self.0).store()
    }

    /// The slots that hold the identity.
    pub fn identity_slots(&self) -> u8 {
        self.0[0].is_zero() | self.0[1].is_zero()
    }

    /// Each point's opposite.
    pub fn negated(&self) -> Self {
        let [x, y, z, t] = self.0;
        Self([x.negated(), y, z, t.negated()])
    }

    /// The sum of all its points, in each slot.
    pub fn total(&self) -> Self {
        Self(formulas::across(self.0))
    }

    /// For [`Sums::add`].
    pub fn multiples(&self) -> Multiples<W> {
        Multiples(formulas::multiples(&self.0))
    }

    /// Adds the comb's point to each slot, times that slot's scalar.
    pub fn add(&mut self, comb: &Comb<W>, scalars: &[Word]) {
        formulas::gain_comb(&mut self.0, &comb.0, scalars);
    }

    /// Two multiples of each point, for little more than the price of one.
    pub fn times_each(&self, scalars: [&[Word]; 2]) -> [Self; 2] {
        formulas::times_each(self.0, scalars).map(Self)
    }
}

impl<W: Width> Sums<W> {
    /// Adds each point times its scalar, which has up to `bits` bits, to the sum in its slot.
    pub fn add(&mut self, points: &Multiples<W>, scalars: &[Word], bits: usize) {
        formulas::spread(&mut self.0[..places(bits)], &points.0, scalars);
    }

    /// The sums.
    pub fn finish(&self) -> Row<W> {
        Row(formulas::gather(&self.0))
    }
}
