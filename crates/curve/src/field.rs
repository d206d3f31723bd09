//! What an engine must supply. A value holds one field element in each of its slots.
//!
//! The tower is blst's: `Fp2 = Fp[u] / (u² + 1)` and `Fp12 = Fp2[w] / (w⁶ - ξ)`, with `ξ = 1 + u`.

use std::ops::{Add, Mul, Neg, Sub};

use blst::{blst_fp, blst_fp2, blst_fp12};
use subtle::{Choice, ConditionallySelectable};

/// One bit for each slot.
pub(crate) type Mask = u8;

/// The slots below `count` for which `chosen` holds.
#[inline(always)]
pub(crate) fn mask_of(count: usize, mut chosen: impl FnMut(usize) -> bool) -> Mask {
    (0..count).fold(0, |mask, slot| mask | Mask::from(chosen(slot)) << slot)
}

#[inline(always)]
pub(crate) fn has_slot(mask: Mask, slot: usize) -> bool {
    mask >> slot & 1 == 1
}

/// A field element as blst stores it.
pub(crate) trait Plain: Copy + PartialEq + 'static {
    fn is_zero(&self) -> bool;
    /// In constant time, and in place: the library's own choice copies both values several times.
    fn conditional_assign(&mut self, other: &Self, choice: Choice);
}

impl Plain for blst_fp {
    #[inline(always)]
    fn is_zero(&self) -> bool {
        // In WebAssembly an iterator's method would be a call, shared with code that is built to be small.
        let mut any = 0;
        for word in self.l {
            any |= word;
        }
        any == 0
    }

    #[inline(always)]
    fn conditional_assign(&mut self, other: &Self, choice: Choice) {
        for (word, other) in self.l.iter_mut().zip(&other.l) {
            word.conditional_assign(other, choice);
        }
    }
}

impl Plain for blst_fp2 {
    #[inline(always)]
    fn is_zero(&self) -> bool {
        self.fp[0].is_zero() && self.fp[1].is_zero()
    }

    #[inline(always)]
    fn conditional_assign(&mut self, other: &Self, choice: Choice) {
        self.fp[0].conditional_assign(&other.fp[0], choice);
        self.fp[1].conditional_assign(&other.fp[1], choice);
    }
}

/// Sums may be left unreduced. An operand must not be a sum of more than 1,000 products, so a value
/// that goes round a loop through additions alone has to pass through [`Field::tidy`].
pub(crate) trait Field:
    Copy + Sync + Add<Output = Self> + Sub<Output = Self> + Neg<Output = Self> + Mul<Output = Self>
{
    /// One slot.
    type Plain: Plain;
    const SLOTS: usize;

    /// Compiles `formula` for the engine's instruction set. It affects speed alone, and needs the
    /// closure to be marked `#[inline(always)]`.
    fn kernel<R>(formula: impl FnOnce() -> R) -> R;

    fn zero() -> Self;
    fn one() -> Self;
    fn load<'a>(slot: impl Fn(usize) -> &'a Self::Plain) -> Self;
    /// The same value in every slot.
    fn splat(value: &Self::Plain) -> Self;
    fn store(&self, slot: impl FnMut(usize, Self::Plain));

    fn square(&self) -> Self;
    /// `a b + c d`.
    fn sum_of_products(a: &Self, b: &Self, c: &Self, d: &Self) -> Self;
    /// Inverts every slot of every value. Changes nothing, and returns false, if any slot is zero.
    fn invert_nonzero(values: &mut [Self]) -> bool;
    /// The same value, as small as a fresh product.
    fn tidy(self) -> Self;

    fn zero_slots(&self) -> Mask;
    fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self;

    #[inline(always)]
    fn double(self) -> Self {
        self + self
    }

    #[inline(always)]
    fn triple(self) -> Self {
        self.double() + self
    }

    /// Multiplies by `2^bits`, for a few bits.
    #[inline(always)]
    fn shift(self, bits: usize) -> Self {
        let mut value = self;
        for _ in 0..bits {
            value = value.double();
        }
        value
    }

    #[inline(always)]
    fn negate_where(self, mask: Mask) -> Self {
        Self::select(mask, &-self, &self)
    }

    // The forms that write in place are for the hottest loops. Copying a result that blst has just
    // written, a word at a time, stalls the processor until those writes have retired.

    #[inline(always)]
    fn multiply_by(&mut self, other: &Self) {
        *self = *self * *other;
    }

    #[inline(always)]
    fn subtract(&mut self, other: &Self) {
        *self = *self - *other;
    }

    #[inline(always)]
    fn set_to_square(&mut self, of: &Self) {
        *self = of.square();
    }

    #[inline(always)]
    fn negate_slots(&mut self, mask: Mask) {
        *self = self.negate_where(mask);
    }

    /// Multiplies by `b / 4`, for the curve `y² = x³ + b` over this field: 1 in Fp and `ξ` in Fp2.
    fn times_quarter_b(self) -> Self;
}

pub(crate) trait Quadratic<Fp>: Field<Plain = blst_fp2> {
    fn scale(&self, by: &Fp) -> Self;
    fn conjugate(self) -> Self;
    /// The value times its conjugate.
    fn norm(&self) -> Fp;
}

pub(crate) trait Dodecic<Fp2>: Copy {
    fn one() -> Self;
    fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp12) -> Self;
    fn store(&self, slot: impl FnMut(usize, blst_fp12));
    fn square(&mut self);
    fn times(&self, other: &Self) -> Self;
    fn conjugate(&self) -> Self;
    /// Multiplies by `line[0] + line[1] w² + line[2] w³`.
    fn mul_by_line(&mut self, line: &[Fp2; 3]);
    /// Multiplies by `line[0] + line[1] w² + w³`.
    fn mul_by_monic_line(&mut self, line: &[Fp2; 2]);
    /// Raises each slot to the power `3 (p¹² - 1) / r`, as blst does.
    fn final_exponentiation(&self) -> Self;
}

pub(crate) trait Tower {
    type Fp: Field<Plain = blst_fp>;
    type Fp2: Quadratic<Self::Fp>;
    type Fp12: Dodecic<Self::Fp2>;
    const SLOTS: usize = Self::Fp::SLOTS;

    /// The final exponentiation of a single value.
    fn final_exponentiation(value: &blst_fp12) -> blst_fp12;
}

/// Inverts every slot of every value for the price of one inversion and three products each.
///
/// A zero slot stays zero and is reported, in one mask for each value. Left in the running product,
/// it would wipe out the inverses of all its neighbours.
pub(crate) fn invert_all<F: Field>(values: &mut [F]) -> Vec<Mask> {
    if F::invert_nonzero(values) {
        return vec![0; values.len()];
    }
    let zeros: Vec<Mask> = values.iter().map(F::zero_slots).collect();
    let fill = |values: &mut [F], with: F| {
        for (value, &mask) in values.iter_mut().zip(&zeros) {
            *value = F::select(mask, &with, value);
        }
    };
    fill(values, F::one());
    assert!(F::invert_nonzero(values), "every zero was replaced");
    fill(values, F::zero());
    zeros
}

/// [`Field::invert_nonzero`] in Fp2. Inverting the norms in Fp takes fewer products than working in Fp2.
pub(crate) fn invert_by_norms<Fp: Field, F: Quadratic<Fp>>(values: &mut [F]) -> bool {
    F::kernel(
        #[inline(always)]
        || {
            let mut norms = Vec::with_capacity(values.len());
            for value in &*values {
                norms.push(value.norm());
            }
            if !Fp::invert_nonzero(&mut norms) {
                return false;
            }
            for (value, inverse) in values.iter_mut().zip(&norms) {
                *value = value.scale(inverse).conjugate();
            }
            true
        },
    )
}

/// [`Field::invert_nonzero`] by one inversion of the values' product.
pub(crate) fn invert_by_product<F: Field>(
    values: &mut [F],
    invert: impl Fn(&F) -> Option<F>,
) -> bool {
    F::kernel(
        #[inline(always)]
        || {
            let Some((first, rest)) = values.split_first_mut() else { return true };
            let mut before = Vec::with_capacity(rest.len());
            let mut product = *first;
            for value in &*rest {
                before.push(product);
                product.multiply_by(value);
            }
            let Some(mut inverse) = invert(&product) else { return false };
            for (value, before) in rest.iter_mut().zip(&mut before).rev() {
                before.multiply_by(&inverse);
                inverse.multiply_by(value);
                *value = *before;
            }
            *first = inverse;
            true
        },
    )
}
