//! Integers modulo p in eight slots of eight 52-bit limbs, in Montgomery form with `R = 2^416`.
//!
//! Limbs are signed and carries are put off, so that a sum or a difference is eight instructions.
//! The bounds that make this exact:
//!
//! - A product, or a sum of up to 18 of them under one reduction, is below `10 p` in size, and its
//!   limbs are below `2^52 + 2^11`.
//! - So a sum of 2,000 such values, as when Karatsuba's method adds two operands, is below `2^15 p` in
//!   size, and its limbs still fit 63 bits.
//! - [`factor`] adds `2^15 p` to that, which gives a positive number below `2^16 p`.
//! - Two factors multiply to less than `2^32 p²`, which is `p / 9` after division by `R`.
//!   [`reduce`] adds less than `8 p`, which closes the circle.

use std::arch::asm;
use std::arch::x86_64::*;

use blst::blst_fp;

use super::SLOTS;
use super::constants::*;
use crate::field::Mask;

pub(super) type Limbs = [__m512i; 8];

/// A product before reduction.
pub(super) type Wide = [__m512i; 16];

/// An operand made ready to multiply. Bits above the low 52 of each limb are junk, which IFMA ignores.
#[derive(Clone, Copy)]
pub(crate) struct Factor(Limbs);

/// The array of `$limb` for each of the eight values of `$i`.
macro_rules! each {
    ($i:ident => $limb:expr) => {{
        let mut limbs = [_mm512_setzero_si512(); 8];
        unroll!($i in 0..8 { limbs[$i] = $limb; });
        limbs
    }};
}

/// Adds the low half of `$a * $b` to column `$at`, and the high half to the next.
///
/// Given intrinsics, the compiler gathers the additions to one column, which wait for one another.
macro_rules! multiply_into {
    ($columns:ident[$at:expr], $a:expr, $b:expr) => {{
        let (a, b) = ($a, $b);
        // SAFETY: it changes only its outputs, and every function that uses it has IFMA.
        unsafe {
            asm!(
                "vpmadd52luq {low}, {a}, {b}",
                "vpmadd52huq {high}, {a}, {b}",
                low = inout(zmm_reg) $columns[$at], high = inout(zmm_reg) $columns[$at + 1],
                a = in(zmm_reg) a, b = in(zmm_reg) b,
                options(nomem, nostack, preserves_flags),
            )
        }
    }};
}

/// Adds `$by` times the limbs `$limb`, from column `$at` on. Neighbours share a column, so they are kept apart.
macro_rules! add_row {
    ($columns:ident[$at:expr], $by:expr, $i:ident => $limb:expr) => {
        unroll!($i in [0 2 4 6 1 3 5 7] { multiply_into!($columns[$at + $i], $by, $limb); })
    };
}

#[inline]
#[target_feature(enable = "avx512f")]
fn splat(limb: u64) -> __m512i {
    _mm512_set1_epi64(limb as i64)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn constant(value: &Constant) -> Limbs {
    each!(i => splat(value[i]))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn add(a: &Limbs, b: &Limbs) -> Limbs {
    each!(i => _mm512_add_epi64(a[i], b[i]))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn sub(a: &Limbs, b: &Limbs) -> Limbs {
    each!(i => _mm512_sub_epi64(a[i], b[i]))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn select(mask: Mask, if_set: &Limbs, if_clear: &Limbs) -> Limbs {
    each!(i => _mm512_mask_blend_epi64(mask, if_clear[i], if_set[i]))
}

/// Slot `k` of the result is slot `from[k]` of `a`.
#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn permute(a: &Limbs, from: [i64; SLOTS]) -> Limbs {
    let from = indices(from);
    each!(i => _mm512_permutexvar_epi64(from, a[i]))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn indices(i: [i64; SLOTS]) -> __m512i {
    _mm512_setr_epi64(i[0], i[1], i[2], i[3], i[4], i[5], i[6], i[7])
}

/// Carries each limb's overflow all the way up, and leaves it in the limb as well.
#[inline]
#[target_feature(enable = "avx512f")]
fn ripple(mut a: Limbs) -> Limbs {
    unroll!(i in 0..7 { a[i + 1] = _mm512_add_epi64(a[i + 1], _mm512_srai_epi64::<BITS>(a[i])); });
    a
}

#[inline]
#[target_feature(enable = "avx512f")]
fn drop_overflow(a: &Limbs) -> Limbs {
    each!(i => if i < 7 { _mm512_and_si512(a[i], splat(MASK)) } else { a[i] })
}

/// Moves each limb's overflow one limb up, all at once.
#[inline]
#[target_feature(enable = "avx512f")]
fn settle(a: &Limbs) -> Limbs {
    let mut low = drop_overflow(a);
    unroll!(i in 0..7 { low[i + 1] = _mm512_add_epi64(low[i + 1], _mm512_srai_epi64::<BITS>(a[i])); });
    low
}

/// Makes limb `i` of a factor, once those below it are made.
#[inline]
#[target_feature(enable = "avx512f")]
fn prepare(factor: &mut Limbs, i: usize, limb: __m512i) {
    factor[i] = _mm512_add_epi64(limb, splat(OFFSET[i]));
    if let Some(&below) = factor[..i].last() {
        factor[i] = _mm512_add_epi64(factor[i], _mm512_srai_epi64::<BITS>(below));
    }
    let is_too_large = || _mm512_cmpgt_epu64_mask(factor[7], splat(2 * OFFSET[7])) != 0;
    debug_assert!(i < 7 || !is_too_large(), "operand too large");
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn factor(a: &Limbs) -> Factor {
    let mut factor = *a;
    unroll!(i in 0..8 { prepare(&mut factor, i, a[i]); });
    Factor(factor)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn no_columns() -> Wide {
    [_mm512_setzero_si512(); 16]
}

/// The sum of the pairs' products, taking one `part` of each operand.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn products<T>(pairs: &[(&T, &T)], part: impl Fn(&T) -> &Factor) -> Wide {
    let mut columns = no_columns();
    for (a, b) in pairs {
        let (Factor(a), Factor(b)) = (part(a), part(b));
        unroll!(j in 0..8 { add_row!(columns[j], b[j], i => a[i]); });
    }
    columns
}

/// Adds the product of two operands, given limb by limb, that have no other use.
///
/// Each limb is multiplied as soon as it is prepared, so the carries run beside the multiplications.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn plus_product(
    mut columns: Wide,
    left: impl Fn(usize) -> __m512i,
    right: impl Fn(usize) -> __m512i,
) -> Wide {
    let (mut a, mut b) = (constant(&[0; 8]), constant(&[0; 8]));
    unroll!(j in 0..8 {
        prepare(&mut a, j, left(j));
        prepare(&mut b, j, right(j));
        unroll!(i in 0..8 { if i <= j { multiply_into!(columns[i + j], a[i], b[j]); } });
        unroll!(i in 0..8 { if i < j { multiply_into!(columns[i + j], b[i], a[j]); } });
    });
    columns
}

#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn square(value: &Limbs) -> Wide {
    let (mut columns, mut a) = (no_columns(), *value);
    unroll!(j in 0..8 {
        prepare(&mut a, j, value[j]);
        unroll!(i in 0..8 { if i < j { multiply_into!(columns[i + j], a[i], a[j]); } });
    });
    columns = add_wide(&columns, &columns);
    unroll!(i in 0..8 { multiply_into!(columns[2 * i], a[i], a[i]); });
    columns
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn add_wide(a: &Wide, b: &Wide) -> Wide {
    combine(a, b, |a, b| _mm512_add_epi64(a, b))
}

#[inline]
#[target_feature(enable = "avx512f")]
pub(super) fn sub_wide(a: &Wide, b: &Wide) -> Wide {
    combine(a, b, |a, b| _mm512_sub_epi64(a, b))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn combine(a: &Wide, b: &Wide, with: impl Fn(__m512i, __m512i) -> __m512i) -> Wide {
    let mut columns = *a;
    unroll!(i in 0..8 {
        (columns[i], columns[i + 8]) = (with(a[i], b[i]), with(a[i + 8], b[i + 8]));
    });
    columns
}

/// Divides by `R`.
///
/// Montgomery's method clears one limb after another, each step waiting for the last. Here seven
/// limbs are replaced at once by their worth modulo p, and only the eighth is cleared in his way.
///
/// The product comes as a closure so that each caller has its own copy of this, and keeps the columns
/// in registers.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn reduce(product: impl FnOnce() -> Wide) -> Limbs {
    let mut columns = product();
    unroll!(j in 0..7 {
        columns[j + 1] = _mm512_add_epi64(columns[j + 1], _mm512_srai_epi64::<BITS>(columns[j]));
        add_row!(columns[7], columns[j], i => splat(FOLD[j][i]));
    });
    let multiple =
        _mm512_madd52lo_epu64(_mm512_setzero_si512(), columns[7], splat(NEGATIVE_INVERSE));
    add_row!(columns[7], multiple, i => splat(P[i]));
    columns[8] = _mm512_add_epi64(columns[8], _mm512_srai_epi64::<BITS>(columns[7]));
    settle(&each!(i => columns[8 + i]))
}

/// Takes away nearly as many times p as the top limb, which must be in `0..2^50`, shows to fit.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn shrink(a: &Limbs) -> Limbs {
    let mut columns = [_mm512_setzero_si512(); 9];
    let quotient = _mm512_madd52hi_epu64(columns[0], a[7], splat(RECIPROCAL));
    add_row!(columns[0], quotient, i => splat(P[i]));
    sub(a, &each!(i => columns[i]))
}

/// The same residue, below `2 p` in size and with limbs as small as a product's.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn tidy(a: &Limbs) -> Limbs {
    settle(&shrink(&add(a, &constant(&OFFSET))))
}

/// The one representative in `0..p`.
#[target_feature(enable = "avx512f,avx512ifma")]
fn canonical(a: &Limbs) -> Limbs {
    let below_twice = drop_overflow(&ripple(shrink(&drop_overflow(&factor(a).0))));
    let lowered = drop_overflow(&ripple(sub(&below_twice, &constant(&P))));
    select(_mm512_cmplt_epi64_mask(lowered[7], _mm512_setzero_si512()), &below_twice, &lowered)
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn zero_slots(a: &Limbs) -> Mask {
    let limbs = canonical(a);
    let mut zero = Mask::MAX;
    unroll!(i in 0..8 { zero &= _mm512_testn_epi64_mask(limbs[i], limbs[i]); });
    zero
}

/// Swaps rows and columns, in three rounds that each interleave the two halves.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(mut rows: Limbs) -> Limbs {
    let halves = [indices([0, 8, 1, 9, 2, 10, 3, 11]), indices([4, 12, 5, 13, 6, 14, 7, 15])];
    unroll!(_round in [0 1 2] {
        rows = each!(i => _mm512_permutex2var_epi64(rows[i / 2], halves[i % 2], rows[i / 2 + 4]));
    });
    rows
}

/// Cuts the integer whose digits of `from` bits are `digits`, shifted up by `shift` bits, into
/// digits of `to` bits. Bits above `to` are left as junk.
#[inline]
#[target_feature(enable = "avx512f")]
fn recut<const FROM: i64, const TO: i64, const SHIFT: i64>(digits: &Limbs) -> Limbs {
    each!(i => {
        let mut digit = _mm512_setzero_si512();
        unroll!(j in 0..8 {
            let at = FROM * j as i64 + SHIFT - TO * i as i64;
            if (0..TO).contains(&at) {
                digit = _mm512_or_si512(digit, _mm512_sllv_epi64(digits[j], splat(at as u64)));
            } else if (1..FROM).contains(&-at) {
                digit = _mm512_or_si512(digit, _mm512_srlv_epi64(digits[j], splat(-at as u64)));
            }
        });
        digit
    })
}

/// blst's `R` is `2^384`, so a shift by 32 bits gives ours.
#[inline]
#[target_feature(enable = "avx512f,avx512ifma")]
fn from_words(words: &Limbs) -> Limbs {
    settle(&shrink(&drop_overflow(&recut::<64, 52, 32>(words))))
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn load(slots: [&blst_fp; SLOTS]) -> Limbs {
    // SAFETY: the mask reads the six words that a `blst_fp` has, and no others.
    let rows = each!(i => unsafe { _mm512_maskz_loadu_epi64(0x3f, slots[i].l.as_ptr().cast()) });
    from_words(&transpose(rows))
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn load_one(value: &blst_fp) -> Limbs {
    from_words(&each!(i => splat(value.l.get(i).copied().unwrap_or(0))))
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub(super) fn store(a: &Limbs) -> [blst_fp; SLOTS] {
    let converted = reduce(|| plus_product(no_columns(), |i| a[i], |i| splat(TO_BLST[i])));
    let rows = transpose(recut::<52, 64, 0>(&canonical(&converted)));
    let mut slots = [blst_fp::default(); SLOTS];
    // SAFETY: the mask writes the six words that a `blst_fp` has, and no others.
    unroll!(i in 0..8 { unsafe { _mm512_mask_storeu_epi64(slots[i].l.as_mut_ptr().cast(), 0x3f, rows[i]) } });
    slots
}
