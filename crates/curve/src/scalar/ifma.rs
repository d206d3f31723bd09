//! Eight slots on AVX-512 IFMA: each an element times 2^260, in five limbs of 52 bits.
//!
//! With `r` the modulus, 2^260 is 35.3 r. Every value that leaves a function here is below 1.4 r.
//!
//! # Safety
//!
//! [`Eight`] is named in one place outside this file: the arm of `on_simd_scalars` for an engine that
//! was built after AVX-512F and IFMA were detected. That is the argument for each `unsafe` call of a
//! `#[target_feature]` function below.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;
use std::ops::{Add, Mul, Sub};

use blst::blst_fr;
use blstrs::Scalar;

use super::SimdScalars;
use super::portable::{self, Limbs};

const SLOTS: usize = 8;
const LIMB_MASK: u64 = (1 << 52) - 1;
const MODULUS: [u64; 5] = split(portable::MODULUS, 0);
const TWICE_MODULUS: [u64; 5] = split(portable::MODULUS, 1);
/// 2^260 minus the modulus.
const MINUS_MODULUS: [u64; 5] = {
    let [a, b, c, d, e] = MODULUS;
    [LIMB_MASK - a + 1, LIMB_MASK - b, LIMB_MASK - c, LIMB_MASK - d, LIMB_MASK - e]
};

type Vectors = [__m512i; 5];

#[derive(Clone, Copy)]
pub(super) struct Eight(Vectors);

/// The limbs of `number << shift`. A shift of 4 turns blst's factor of 2^256 into this file's.
#[inline(always)]
const fn split([a, b, c, d]: Limbs, shift: u32) -> [u64; 5] {
    [
        a << shift & LIMB_MASK,
        (a >> (52 - shift) | b << (12 + shift)) & LIMB_MASK,
        (b >> (40 - shift) | c << (24 + shift)) & LIMB_MASK,
        (c >> (28 - shift) | d << (36 + shift)) & LIMB_MASK,
        d >> (16 - shift),
    ]
}

fn join([a, b, c, d, e]: [u64; 5]) -> Limbs {
    [a | b << 52, b >> 12 | c << 40, c >> 24 | d << 28, d >> 36 | e << 16]
}

fn vector(slots: [u64; SLOTS]) -> __m512i {
    // SAFETY: both types are 64 bytes, and any bits are valid in either.
    unsafe { transmute(slots) }
}

fn slots_of(vector: __m512i) -> [u64; SLOTS] {
    // SAFETY: as in `vector`.
    unsafe { transmute(vector) }
}

#[target_feature(enable = "avx512f")]
#[inline]
fn splat(limb: u64) -> __m512i {
    _mm512_set1_epi64(limb as i64)
}

#[target_feature(enable = "avx512f")]
#[inline]
fn broadcast([a, b, c, d, e]: [u64; 5]) -> Vectors {
    [splat(a), splat(b), splat(c), splat(d), splat(e)]
}

/// Adds `row * factor` to the six columns of `sum`.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn add_row(sum: &mut [__m512i; 6], row: &Vectors, factor: __m512i) {
    for i in 0..5 {
        sum[i] = _mm512_madd52lo_epu64(sum[i], row[i], factor);
        sum[i + 1] = _mm512_madd52hi_epu64(sum[i + 1], row[i], factor);
    }
}

/// Adds the multiple of the modulus that clears the lowest column, and drops that column.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn shift_out(sum: &mut [__m512i; 6]) {
    let factor = _mm512_madd52lo_epu64(splat(0), sum[0], splat(portable::MINUS_INVERSE));
    add_row(sum, &broadcast(MODULUS), factor);
    let lowest = _mm512_add_epi64(sum[1], _mm512_srli_epi64::<52>(sum[0]));
    *sum = [lowest, sum[2], sum[3], sum[4], sum[5], splat(0)];
}

/// Brings limbs of either sign to 52 bits, modulo 2^260.
#[target_feature(enable = "avx512f")]
#[inline]
fn carry(sum: &[__m512i; 6]) -> Eight {
    let (mut limbs, mut carry) = ([splat(0); 5], splat(0));
    for i in 0..5 {
        let limb = _mm512_add_epi64(sum[i], carry);
        carry = _mm512_srai_epi64::<52>(limb);
        limbs[i] = _mm512_and_si512(limb, splat(LIMB_MASK));
    }
    Eight(limbs)
}

/// Reduces `sum + more`, which is below 2^260 and whose top limb is not negative.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn add_and_reduce(sum: &[__m512i], more: &Vectors) -> Eight {
    let mut total = [splat(0); 6];
    for i in 0..5 {
        total[i] = _mm512_add_epi64(sum[i], more[i]);
    }
    // Taking 35 for 35.3 errs low, by far more than the carries that the top limb has yet to get.
    let quotient = _mm512_madd52hi_epu64(splat(0), total[4], splat(35));
    add_row(&mut total, &broadcast(MINUS_MODULUS), quotient);
    carry(&total)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn multiply(left: &Vectors, right: &Vectors) -> Eight {
    let mut sum = [splat(0); 6];
    for limb in right {
        add_row(&mut sum, left, *limb);
        shift_out(&mut sum);
    }
    carry(&sum)
}

/// A shifted weight is below 16 r, so five products come to less than 4.2 r.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn plus_products<const N: usize>(
    start: &Eight,
    values: &[Eight; N],
    weights: &[Scalar; N],
) -> Eight {
    const { assert!(N <= 5) };
    let mut split_weights = [[0; 5]; N];
    for pair in 0..N {
        split_weights[pair] = split(portable::limbs(weights[pair]), 4);
    }
    let mut sum = [splat(0); 6];
    for limb in 0..5 {
        for (value, weight) in values.iter().zip(&split_weights) {
            add_row(&mut sum, &value.0, splat(weight[limb]));
        }
        shift_out(&mut sum);
    }
    add_and_reduce(&sum, &start.0)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn subtract(left: &Vectors, right: &Vectors) -> Eight {
    let mut negated = broadcast(TWICE_MODULUS);
    for i in 0..5 {
        negated[i] = _mm512_sub_epi64(negated[i], right[i]);
    }
    add_and_reduce(left, &negated)
}

/// The whole table passes through registers, and the choice is made among them.
#[target_feature(enable = "avx512f")]
#[inline]
fn select(low: &Vectors, high: &Vectors, indices: __m512i) -> Eight {
    let mut chosen = *low;
    for i in 0..5 {
        chosen[i] = _mm512_permutex2var_epi64(low[i], indices, high[i]);
    }
    Eight(chosen)
}

impl SimdScalars for Eight {
    const SLOTS: usize = SLOTS;

    fn from_fn(slot: impl FnMut(usize) -> Scalar) -> Self {
        let slots = from_fn::<_, SLOTS, _>(slot).map(|scalar| split(portable::limbs(scalar), 4));
        let limbs = from_fn(|i| vector(slots.map(|limbs| limbs[i])));
        // SAFETY: see the module's note.
        unsafe { add_and_reduce(&broadcast([0; 5]), &limbs) }
    }

    fn slots(self) -> impl Iterator<Item = Scalar> {
        // In blst's form this is 1/16, which turns the factor of 2^260 back into 2^256.
        let sixteenth = Scalar::from(blst_fr { l: [0, 0, 0, 1 << 60] });
        let limbs = (self * sixteenth).0.map(slots_of);
        (0..SLOTS).map(move |slot| portable::reduce(join(limbs.map(|limb| limb[slot]))))
    }

    #[inline(always)]
    fn times(self, other: Self) -> Self {
        // SAFETY: see the module's note.
        unsafe { multiply(&self.0, &other.0) }
    }

    #[inline(always)]
    fn plus_products<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self {
        // SAFETY: see the module's note.
        unsafe { plus_products(&self, values, weights) }
    }

    #[inline(always)]
    fn select(table: &[Self], mut index: impl FnMut(usize) -> u8) -> Self {
        let indices = vector(from_fn(|slot| index(slot).into()));
        // SAFETY: see the module's note.
        unsafe { select(&table[0].0, &table[1].0, indices) }
    }

    #[inline(always)]
    fn compiled<R>(formula: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512ifma")]
        fn enabled<R>(formula: impl FnOnce() -> R) -> R {
            formula()
        }
        // SAFETY: see the module's note.
        unsafe { enabled(formula) }
    }
}

impl From<Scalar> for Eight {
    #[inline(always)]
    fn from(scalar: Scalar) -> Self {
        // SAFETY: see the module's note.
        unsafe { add_and_reduce(&broadcast([0; 5]), &broadcast(split(portable::limbs(scalar), 4))) }
    }
}

impl Add for Eight {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: see the module's note.
        unsafe { add_and_reduce(&self.0, &other.0) }
    }
}

impl Sub for Eight {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        // SAFETY: see the module's note.
        unsafe { subtract(&self.0, &other.0) }
    }
}

impl Mul<Scalar> for Eight {
    type Output = Self;

    fn mul(self, weight: Scalar) -> Self {
        Self([vector([0; SLOTS]); 5]).plus_products(&[self], &[weight])
    }
}
