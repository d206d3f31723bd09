//! Scalars in base `2^bits` with signed digits, which halves the multiples or buckets needed.

use std::array::from_fn;

use blstrs::Scalar;

use crate::Z;

/// A scalar or its negative is below `2^254`, and the top digit may take a carry.
pub(crate) const WHOLE_BITS: usize = 255;
/// The same for each of [`Signed::halves`], which are below `2^128`.
pub(crate) const HALF_BITS: usize = 129;

/// A scalar or its negative, whichever is smaller as an integer.
#[derive(Clone, Copy)]
pub(crate) struct Signed {
    size: Words,
    negative: bool,
}

impl Signed {
    pub fn new(scalar: &Scalar) -> Self {
        let [plain, negated]: [Words; 2] = [*scalar, -scalar].map(|value| {
            let bytes = value.to_bytes_le();
            from_fn(|i| bytes.as_chunks().0.get(i).map_or(0, |word| u64::from_le_bytes(*word)))
        });
        let negative = negated.iter().rev().lt(plain.iter().rev());
        Self { size: if negative { negated } else { plain }, negative }
    }

    pub fn is_zero(&self) -> bool {
        self.size == Words::default()
    }

    /// `[low, high]`, where the scalar is `low + z² high`.
    pub fn halves(self) -> [Self; 2] {
        let mut high = self.size;
        let (first, second) = (divide_by_z(&mut high), divide_by_z(&mut high));
        let low = first + second * u128::from(Z);
        [[low as u64, (low >> 64) as u64, 0, 0, 0], high].map(|size| Self { size, ..self })
    }
}

/// Returns the remainder.
fn divide_by_z(words: &mut Words) -> u128 {
    words.iter_mut().rfold(0, |remainder, word| {
        let dividend = remainder << 64 | u128::from(*word);
        *word = (dividend / u128::from(Z)) as u64;
        dividend - u128::from(*word) * u128::from(Z)
    })
}

#[derive(Clone, Copy)]
pub(crate) struct Radix {
    pub bits: usize,
    /// How many bits the places must cover.
    pub span: usize,
}

/// A digit other than zero.
pub(crate) struct Digit {
    /// One less than the digit's size, so below [`Radix::ranks`].
    pub rank: usize,
    pub negative: bool,
}

impl Radix {
    pub const BITS: std::ops::RangeInclusive<usize> = 2..=16;

    pub fn places(self) -> usize {
        self.span.div_ceil(self.bits)
    }

    pub fn ranks(self) -> usize {
        1 << (self.bits - 1)
    }

    /// Makes a function that finds a scalar's digits. Small scalars have few, and so have their negatives.
    pub fn recoder(self) -> impl Fn(Signed) -> Digits {
        let mut offset = Words::default();
        for at in (0..self.places()).map(|place| place * self.bits) {
            let shifted = (self.ranks() as u128 - 1) << (at % 64);
            offset[at / 64] |= shifted as u64;
            offset[at / 64 + 1] |= (shifted >> 64) as u64;
        }
        move |Signed { size: mut raised, negative: flipped }| {
            let mut carry = false;
            for (word, offset) in raised.iter_mut().zip(offset) {
                (*word, carry) = word.carrying_add(offset, carry);
            }
            Digits { raised, bits: self.bits as u8, flipped }
        }
    }
}

type Words = [u64; 5];

/// A scalar with `ranks - 1` added in every place. That does all the carrying in advance, so each
/// digit can be read without those below it.
pub(crate) struct Digits {
    raised: Words,
    bits: u8,
    /// Whether these are the digits of the scalar's negative.
    flipped: bool,
}

impl Digits {
    #[inline(always)]
    pub fn at(&self, place: usize) -> Option<Digit> {
        let bits = usize::from(self.bits);
        let (word, shift, ranks) = (place * bits / 64, place * bits % 64, 1 << (bits - 1));
        let window =
            (u128::from(self.raised[word]) | u128::from(self.raised[word + 1]) << 64) >> shift;
        let digit = (window as isize & (2 * ranks - 1)) - (ranks - 1);
        let rank = digit.unsigned_abs().checked_sub(1)?;
        Some(Digit { rank, negative: (digit < 0) != self.flipped })
    }
}

#[cfg(test)]
mod tests {
    use ff::Field;

    use super::*;

    fn value(digits: &Digits, radix: Radix) -> Scalar {
        (0..radix.places()).rfold(Scalar::ZERO, |sum, place| {
            let digit = digits.at(place).map_or(Scalar::ZERO, |Digit { rank, negative }| {
                let size = Scalar::from(rank as u64 + 1);
                if negative { -size } else { size }
            });
            sum * Scalar::from(1 << radix.bits) + digit
        })
    }

    #[test]
    fn the_digits_of_the_halves_give_the_scalar_back() {
        let (z, half) = (Scalar::from(Z), Scalar::from(2).invert().unwrap());
        let edges = [Scalar::ZERO, z, z * z, z * z * z, half, half * z * z, half - half * z * z];
        let near =
            edges.into_iter().flat_map(|edge| [edge - Scalar::ONE, edge, edge + Scalar::ONE]);
        for scalar in near.flat_map(|scalar| [scalar, -scalar]) {
            for radix in Radix::BITS.map(|bits| Radix { bits, span: HALF_BITS }) {
                let halves = Signed::new(&scalar).halves().map(radix.recoder());
                let [low, high] = halves.map(|digits| value(&digits, radix));
                assert_eq!(low + z * z * high, scalar);
            }
        }
    }
}
