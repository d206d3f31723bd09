//! One slot, in blst's representation: an element times 2^256, below the modulus.
//!
//! It beats blst's assembly here because it inlines, and because a sum of products is reduced once.

use std::array::from_fn;
use std::hint::black_box;

use blst::blst_fr;
use blstrs::Scalar;

use super::SimdScalars;

pub(super) type Limbs = [u64; 4];

pub(super) const MODULUS: Limbs =
    [0xffff_ffff_0000_0001, 0x53bd_a402_fffe_5bfe, 0x3339_d808_09a1_d805, 0x73ed_a753_299d_7d48];
const TWICE_MODULUS: Limbs =
    [0xffff_fffe_0000_0002, 0xa77b_4805_fffc_b7fd, 0x6673_b010_1343_b00a, 0xe7db_4ea6_533a_fa90];
/// Minus the inverse of the modulus, modulo 2^64.
pub(super) const MINUS_INVERSE: u64 = 0xffff_fffe_ffff_ffff;

#[inline(always)]
pub(super) fn limbs(scalar: Scalar) -> Limbs {
    blst_fr::from(scalar).l
}

/// `number` must be below twice the modulus.
#[inline(always)]
pub(super) fn reduce(number: Limbs) -> Scalar {
    blst_fr { l: subtract_if_possible(number, false, MODULUS) }.into()
}

impl SimdScalars for Scalar {
    const SLOTS: usize = 1;

    fn from_fn(mut slot: impl FnMut(usize) -> Scalar) -> Self {
        slot(0)
    }

    fn slots(self) -> impl Iterator<Item = Scalar> {
        std::iter::once(self)
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        dot(&[self], &[other])
    }

    #[inline(always)]
    fn plus_products<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self {
        reduce(add(limbs(self), limbs(dot(values, weights))))
    }

    #[inline(always)]
    fn select(table: &[Self], mut index: impl FnMut(usize) -> u8) -> Self {
        let (index, mut chosen) = (index(0), [0; 4]);
        for (candidate, entry) in table.iter().enumerate() {
            let (mask, entry) = (mask(candidate == index.into()), limbs(*entry));
            chosen = from_fn(|i| chosen[i] | entry[i] & mask);
        }
        blst_fr { l: chosen }.into()
    }

    fn compiled<R>(formula: impl FnOnce() -> R) -> R {
        formula()
    }
}

/// Montgomery multiplication of all the pairs at once, one limb of the right sides at a time.
#[inline(always)]
fn dot<const N: usize>(left: &[Scalar; N], right: &[Scalar; N]) -> Scalar {
    // The result is below (0.46 N + 1) times the modulus, which two subtractions reduce.
    const { assert!(N <= 5) };
    let (mut sum, mut top) = ([0; 4], 0u64);
    for limb in 0..4 {
        let mut above = u128::from(top);
        for pair in 0..N {
            let carry = add_row(&mut sum, &limbs(left[pair]), limbs(right[pair])[limb]);
            above = above.wrapping_add(carry.into());
        }
        let factor = sum[0].wrapping_mul(MINUS_INVERSE);
        above = above.wrapping_add(add_row(&mut sum, &MODULUS, factor).into());
        sum = [sum[1], sum[2], sum[3], above as u64];
        top = if N > 1 { (above >> 64) as u64 } else { 0 };
    }
    reduce(if N > 2 { subtract_if_possible(sum, top != 0, TWICE_MODULUS) } else { sum })
}

/// Adds `row * factor` to `sum`, and returns the limb that carries out.
#[inline(always)]
fn add_row(sum: &mut Limbs, row: &Limbs, factor: u64) -> u64 {
    let mut carry = 0;
    for i in 0..4 {
        (sum[i], carry) = row[i].carrying_mul_add(factor, sum[i], carry);
    }
    carry
}

#[inline(always)]
fn add(a: Limbs, b: Limbs) -> Limbs {
    let (mut sum, mut carry) = ([0; 4], false);
    for i in 0..4 {
        (sum[i], carry) = a[i].carrying_add(b[i], carry);
    }
    sum
}

/// `overflow` is bit 256 of `number`.
#[inline(always)]
fn subtract_if_possible(number: Limbs, overflow: bool, amount: Limbs) -> Limbs {
    let (mut difference, mut borrow) = ([0; 4], false);
    for i in 0..4 {
        (difference[i], borrow) = number[i].borrowing_sub(amount[i], borrow);
    }
    let undo = mask(borrow & !overflow);
    add(difference, from_fn(|i| amount[i] & undo))
}

/// All ones if `condition` holds. Hidden from the optimizer, which could otherwise branch on it.
#[inline(always)]
fn mask(condition: bool) -> u64 {
    black_box(u64::from(condition).wrapping_neg())
}
