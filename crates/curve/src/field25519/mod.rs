//! The field of Curve25519, for eight numbers at once on AVX-512 IFMA, or four on AVX2. It runs in
//! constant time.
//!
//! # Safety
//!
//! Each kind of number needs its instruction set. The crate makes one only behind a check of the engine:
//! in `x25519::multiply`, and through a `ristretto::Slots`. That is the argument for every `unsafe` call.

mod avx2;
mod ifma;

use std::array::from_fn;

pub use self::avx2::Four;
pub use self::ifma::Eight;
use crate::Engine;
use crate::field::Mask;

/// No engine has more slots. One with fewer uses the first of each list.
pub const MOST_SLOTS: usize = 8;

/// A number, a point or a scalar, encoded.
pub type Word = [u8; 32];

/// In each slot, which of eight numbers to take: from 1 to 8, or 0 for none.
pub(crate) type Ranks = [u8; MOST_SLOTS];

/// Compiles a block of formulas for the instructions of `$numbers`.
macro_rules! kernel {
    ($numbers:ty, $body:expr) => {
        <$numbers>::kernel(
            #[inline(always)]
            || $body,
        )
    };
}
pub(crate) use kernel;

/// One number modulo 2^255 - 19 in each slot.
///
/// A number is *tidy* if its carries have been made. All functions take and return tidy ones, unless
/// they name a *size*, which is how many tidy ones it may be the sum of.
pub(crate) trait Numbers: Copy + Send + Sync + 'static {
    const SLOTS: usize;
    /// Eight numbers for each slot, of size 3.
    type Choices: Copy + Send + Sync;
    const NO_CHOICES: Self::Choices;

    /// The one that has these instructions, if this processor does.
    fn engine() -> Option<Engine>;
    /// Compiles `formula` for them. It affects speed alone, and needs the closure to be `#[inline(always)]`.
    fn kernel<R>(formula: impl FnOnce() -> R) -> R;

    /// From five limbs of 51 bits for each slot.
    fn from_limbs(limbs: &[[u64; MOST_SLOTS]; 5]) -> Self;
    /// The same again, of the one form below the modulus.
    fn to_limbs(&self) -> [[u64; MOST_SLOTS]; 5];

    /// For any sizes, which add up.
    fn plus(&self, other: &Self) -> Self;
    /// `self` may have any size, which grows by 2.
    fn minus(&self, other: &Self) -> Self;
    /// For a size of up to 8.
    fn tidy(&self) -> Self;
    /// `a` may have size 5, and `b` size 3. It writes in place, since a number is too large to move cheaply.
    fn set_to_product(&mut self, a: &Self, b: &Self);
    /// For a factor below 2^20, and size 3.
    fn times_small(&self, factor: u64) -> Self;
    /// For size 3.
    fn square(&self) -> Self;
    fn square_repeatedly(&mut self, count: usize);

    /// The slots whose number is odd.
    fn is_negative(&self) -> Mask;
    fn is_zero(&self) -> Mask;

    // The rest only move numbers, and keep their sizes.

    fn select(mask: Mask, if_set: &Self, otherwise: &Self) -> Self;
    /// Each slot gets the number of the one whose place differs by the bit `distance`.
    fn exchanged(&self, distance: usize) -> Self;
    /// Fills a `place` that is still empty, which is one less than its rank.
    fn add_to(&self, choices: &mut Self::Choices, place: usize);
    /// The small number `otherwise` where there is no rank. The result may only be multiplied, subtracted
    /// from zero or selected, and then multiplied.
    fn chosen(choices: &Self::Choices, ranks: &Ranks, otherwise: u64) -> Self;
    /// For choices that are the same in every slot, which fit the room of one number.
    fn shared(choices: &Self::Choices) -> Self;
    /// As [`Self::chosen`], from what [`Self::shared`] gave.
    fn chosen_from_shared(&self, ranks: &Ranks, otherwise: u64) -> Self;

    #[inline(always)]
    fn constant(limbs: [u64; 5]) -> Self {
        let [a, b, c, d, e] = limbs;
        Self::from_limbs(&[[a; _], [b; _], [c; _], [d; _], [e; _]])
    }

    #[inline(always)]
    fn small(number: u64) -> Self {
        Self::constant([number, 0, 0, 0, 0])
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        self.plus(other).tidy()
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Self {
        self.minus(other).tidy()
    }

    #[inline(always)]
    fn negated(&self) -> Self {
        Self::small(0).subtract(self)
    }

    /// For the sizes of [`Self::set_to_product`].
    #[inline(always)]
    fn times(&self, other: &Self) -> Self {
        let mut product = *self;
        product.set_to_product(self, other);
        product
    }

    /// The top bit of each is ignored. Slots past the last word get zero.
    fn load(words: &[Word]) -> Self {
        assert!(words.len() <= Self::SLOTS);
        let limb_of = |word: &Word, limb: usize| {
            let byte = (51 * limb / 8).min(24);
            let bits = u64::from_le_bytes(*word[byte..].first_chunk().expect("eight are left"));
            bits >> (51 * limb - 8 * byte) & ((1 << 51) - 1)
        };
        let limb = |limb| from_fn(|slot| words.get(slot).map_or(0, |word| limb_of(word, limb)));
        Self::from_limbs(&from_fn(limb))
    }

    fn store(&self) -> [Word; MOST_SLOTS] {
        let limbs = self.to_limbs();
        from_fn(|slot| {
            let [a, b, c, d, e] = limbs.map(|limb| limb[slot]);
            let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
            *words.map(u64::to_le_bytes).as_flattened().first_chunk().expect("there are 32")
        })
    }

    /// To the power of 2^`squarings`, times `other`. It squares at least once.
    #[inline(never)]
    fn raised(&self, squarings: usize, other: &Self) -> Self {
        kernel!(Self, {
            let mut power = self.square();
            power.square_repeatedly(squarings - 1);
            power.times(other)
        })
    }

    /// The power whose exponent is 250 ones, and the eleventh. Each `ones` has so many as its exponent.
    fn long_power(&self) -> [Self; 2] {
        let ninth = self.raised(3, self);
        let eleventh = self.raised(1, &ninth);
        let ones_5 = eleventh.raised(1, &ninth);
        let ones_10 = ones_5.raised(5, &ones_5);
        let ones_20 = ones_10.raised(10, &ones_10);
        let ones_50 = ones_20.raised(20, &ones_20).raised(10, &ones_10);
        let ones_100 = ones_50.raised(50, &ones_50);
        [ones_100.raised(100, &ones_100).raised(50, &ones_50), eleventh]
    }

    /// The power 2^255 - 21, which is 250 ones and then 01011.
    fn inverse(&self) -> Self {
        let [ones, eleventh] = self.long_power();
        ones.raised(5, &eleventh)
    }
}
