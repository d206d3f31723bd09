//! Integers modulo p in four slots of fourteen 29-bit limbs, in Montgomery form with `R = 2^406`.
//!
//! AVX2 multiplies signed 32-bit numbers, so both values and factors are signed. The bounds that make
//! this exact:
//!
//! - A product, or a sum of up to six under one reduction, is below p in size. Its limbs are below
//!   `2^35`.
//! - So a sum of 1,000 such values is below `2^10 p`, and [`factor`] leaves limbs below `2^28 + 2^17`.
//! - A column of six products has at most 84 terms, and [`reduce`] adds 14. Each is about `2^56` at
//!   most, so the column fits 63 bits.
//! - Six products are below `6 · 2^20 p²`, which is `p / 6` after division by `R`. [`reduce`] adds
//!   about `p / 2` at most, which closes the circle.

use std::arch::asm;
use std::arch::x86_64::*;

use blst::blst_fp;

use super::SLOTS;
use super::constants::*;
use crate::field::Mask;

pub(super) type Limbs = [__m256i; 14];

/// A product before reduction.
pub(super) type Wide = [Limbs; 2];

/// An operand made ready to multiply. Only the low 32 bits of each limb count.
#[derive(Clone, Copy)]
pub(crate) struct Factor(Limbs);

static P_ROW: Limbs = in_every_slot([P])[0];
static FOLD_ROWS: [Limbs; 12] = in_every_slot(FOLD);

const fn in_every_slot<const N: usize>(values: [Constant; N]) -> [Limbs; N] {
    let (mut rows, mut i) = ([[vector(0); 14]; N], 0);
    while i < 14 * N {
        rows[i / 14][i % 14] = vector(values[i / 14][i % 14]);
        i += 1;
    }
    rows
}

const fn vector(limb: i64) -> __m256i {
    // SAFETY: a vector is four 64-bit numbers, and every pattern of bits is valid for both.
    unsafe { std::mem::transmute([limb; SLOTS]) }
}

/// The array of `$limb` for each of the fourteen values of `$i`.
macro_rules! each {
    ($i:ident => $limb:expr) => {{
        let mut limbs = [_mm256_setzero_si256(); 14];
        unroll!($i in 0..14 { limbs[$i] = $limb; });
        limbs
    }};
}

#[inline]
#[target_feature(enable = "avx2")]
fn splat(limb: i64) -> __m256i {
    _mm256_set1_epi64x(limb)
}

#[inline]
#[target_feature(enable = "avx2")]
fn plus(a: __m256i, b: __m256i) -> __m256i {
    _mm256_add_epi64(a, b)
}

/// Adds `by * row[j]` to `columns[j]`, for each `j` from `first` on.
///
/// The columns, `by` and one product fill all sixteen registers. Given intrinsics, the compiler loads
/// the row into registers as well, and spills.
#[inline]
#[target_feature(enable = "avx2")]
fn add_row(columns: &mut Limbs, by: __m256i, row: &Limbs, first: usize) {
    macro_rules! limbs {
        ($($j:literal)*) => {$(
            if first <= $j {
                // SAFETY: it reads `row[j]` and changes only its outputs.
                unsafe {
                    asm!(
                        "vpmuldq {term}, {by}, [{row} + {offset}]",
                        "vpaddq {sum}, {sum}, {term}",
                        sum = inout(ymm_reg) columns[$j], term = out(ymm_reg) _, by = in(ymm_reg) by,
                        row = in(reg) row, offset = const $j * size_of::<__m256i>(),
                        options(readonly, nostack, preserves_flags),
                    )
                }
            }
        )*};
    }
    limbs!(0 1 2 3 4 5 6 7 8 9 10 11 12 13);
}

/// Keeps the compiler from regrouping the sum that made `value` with the next, and lengthening a chain.
#[inline]
#[target_feature(enable = "avx2")]
fn opaque(mut value: __m256i) -> __m256i {
    // SAFETY: there is no instruction.
    unsafe {
        asm!("/* {} */", inout(ymm_reg) value, options(pure, nomem, nostack, preserves_flags))
    }
    value
}

/// Moves a window of columns up by one, and returns the column that leaves it.
#[inline]
#[target_feature(enable = "avx2")]
fn slide(window: &mut Limbs, entering: __m256i) -> __m256i {
    let leaving = window[0];
    *window = each!(i => window.get(i + 1).copied().unwrap_or(entering));
    leaving
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn constant(value: &Constant) -> Limbs {
    each!(i => splat(value[i]))
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn add(a: &Limbs, b: &Limbs) -> Limbs {
    each!(i => plus(a[i], b[i]))
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn sub(a: &Limbs, b: &Limbs) -> Limbs {
    each!(i => _mm256_sub_epi64(a[i], b[i]))
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn select(mask: Mask, if_set: &Limbs, if_clear: &Limbs) -> Limbs {
    let bits = _mm256_setr_epi64x(1, 2, 4, 8);
    let set = _mm256_cmpeq_epi64(_mm256_and_si256(splat(mask.into()), bits), bits);
    each!(i => _mm256_blendv_epi8(if_clear[i], if_set[i], set))
}

/// A signed shift to the right, which AVX2 lacks for 64 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn overflow(a: __m256i) -> __m256i {
    plus(_mm256_srli_epi64::<BITS>(_mm256_xor_si256(a, splat(i64::MIN))), splat(i64::MIN >> BITS))
}

/// The low 29 bits as a signed number, in the low 32 bits.
#[inline]
#[target_feature(enable = "avx2")]
fn balanced(a: __m256i) -> __m256i {
    _mm256_srai_epi32::<{ 32 - BITS }>(_mm256_slli_epi32::<{ 32 - BITS }>(a))
}

/// Moves each limb's overflow one limb up, all at once.
#[inline]
#[target_feature(enable = "avx2")]
fn settle(a: &Limbs) -> Limbs {
    each!(i => {
        let low = if i < 13 { _mm256_and_si256(a[i], splat(MASK)) } else { a[i] };
        a[..i].last().map_or(low, |&below| plus(low, overflow(below)))
    })
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn factor(a: &Limbs) -> Factor {
    let limbs = each!(i => {
        let low = if i < 13 { balanced(a[i]) } else { a[i] };
        // An unsigned shift will do, since only 32 bits of the result count.
        let carry = |below| _mm256_srli_epi64::<BITS>(plus(below, splat(HALF)));
        a[..i].last().map_or(low, |&below| _mm256_add_epi32(low, carry(below)))
    });
    let too_large = || _mm256_cmpgt_epi32(_mm256_abs_epi32(limbs[13]), splat(P[13] << 10));
    debug_assert_eq!(_mm256_movemask_epi8(too_large()) & 0x0f0f_0f0f, 0, "operand too large");
    Factor(limbs)
}

/// With no carries, so that Karatsuba's subtraction is exact in each column. The columns may then
/// wrap around before it, and still fit after it.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn factor_sum(a: &Factor, b: &Factor) -> Factor {
    Factor(each!(i => _mm256_add_epi32(a.0[i], b.0[i])))
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn factor_difference(a: &Factor, b: &Factor) -> Factor {
    Factor(each!(i => _mm256_sub_epi32(a.0[i], b.0[i])))
}

/// The value of `$start` for each column `$k`, plus a row of `$b` for each limb `$i` of `$a`, from
/// limb `$first` on.
macro_rules! add_rows {
    ($k:ident => $start:expr, $a:expr, $b:expr, $i:ident => $first:expr) => {{
        let mut window = each!($k => $start);
        let low = each!($i => {
            add_row(&mut window, $a[$i], $b, $first);
            let $k = $i + 14;
            slide(&mut window, $start)
        });
        [low, window]
    }};
}

#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn plus_product(columns: &Wide, a: &Factor, b: &Factor) -> Wide {
    add_rows!(k => columns[k / 14][k % 14], a.0, &b.0, i => 0)
}

#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn product(a: &Factor, b: &Factor) -> Wide {
    add_rows!(_k => splat(0), a.0, &b.0, i => 0)
}

#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn square(a: &Factor) -> Wide {
    let twice = factor_sum(a, a);
    let diagonal = |k: usize| match k % 2 {
        0 => _mm256_mul_epi32(a.0[k / 2], a.0[k / 2]),
        _ => splat(0),
    };
    add_rows!(k => diagonal(k), a.0, &twice.0, i => i + 1)
}

/// The real and imaginary parts, from Karatsuba's three products.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn karatsuba(reals: &Wide, imaginaries: &Wide, sums: &Wide) -> [Wide; 2] {
    let mut parts = [[constant(&[0; 14]); 2]; 2];
    unroll!(half in [0 1] {
        unroll!(i in 0..14 {
            let (real, imaginary) = (reals[half][i], imaginaries[half][i]);
            parts[0][half][i] = _mm256_sub_epi64(real, imaginary);
            parts[1][half][i] = _mm256_sub_epi64(sums[half][i], plus(real, imaginary));
        });
    });
    parts
}

/// Divides by `R`.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn reduce(wide: &Wide) -> Limbs {
    reduced(|| wide)
}

/// The same in place, where a result that is returned would be copied.
#[inline(never)]
#[target_feature(enable = "avx2")]
pub(super) fn set_reduced(result: &mut Limbs, wide: &Wide) {
    *result = reduced(|| wide);
}

/// Twelve limbs are replaced at once by their worth modulo p, and two are cleared by Montgomery's method.
/// The product comes as a closure so that each caller has its own copy of this.
#[inline]
#[target_feature(enable = "avx2")]
fn reduced<'a>(wide: impl FnOnce() -> &'a Wide) -> Limbs {
    let wide = wide().as_flattened();
    // Each column is raised by 2^63, so that its carry takes one unsigned shift and comes out too
    // large by `EXCESS`. The columns wait for one another, and a signed shift would be three steps.
    const EXCESS: i64 = 1 << (63 - BITS);
    let (mut digits, mut carry) = ([splat(0); FOLD.len()], splat(EXCESS));
    for (digit, &column) in digits.iter_mut().zip(wide) {
        let raised = plus(opaque(plus(column, splat(i64::MAX - EXCESS + 1 + HALF))), carry);
        *digit = plus(_mm256_and_si256(raised, splat(MASK)), splat(-HALF));
        carry = _mm256_srli_epi64::<BITS>(raised);
    }
    let mut window = each!(i => wide[FOLD.len() + i]);
    window[0] = plus(plus(window[0], splat(-EXCESS)), carry);
    for (digit, row) in digits.iter().zip(&FOLD_ROWS) {
        add_row(&mut window, *digit, row, 0);
    }
    unroll!(i in [26 27] {
        let multiple = balanced(_mm256_mul_epu32(window[0], splat(NEGATIVE_INVERSE)));
        add_row(&mut window, multiple, &P_ROW, 0);
        let cleared = slide(&mut window, wide[i]);
        window[0] = plus(window[0], overflow(cleared));
    });
    settle(&window)
}

/// The same residue, below p in size and with limbs as small as a product's. The value must be below
/// `2^23 p`.
#[inline]
#[target_feature(enable = "avx2")]
pub(super) fn tidy(a: &Limbs) -> Limbs {
    let top = plus(a[13], _mm256_srli_epi64::<BITS>(a[12]));
    let scaled = plus(_mm256_mul_epi32(top, splat(RECIPROCAL)), splat(1 << 33));
    let quotient = _mm256_srai_epi32::<2>(_mm256_srli_epi64::<32>(scaled));
    settle(&each!(i => _mm256_sub_epi64(a[i], _mm256_mul_epi32(quotient, splat(P[i])))))
}

/// blst's `R` is `2^384`, so a shift by 22 bits gives ours.
#[target_feature(enable = "avx2")]
pub(super) fn load([a, b, c, d]: [&blst_fp; SLOTS]) -> Limbs {
    tidy(&each!(i => {
        let mut limb = _mm256_setzero_si256();
        unroll!(j in [0 1 2 3 4 5] {
            let word = _mm256_setr_epi64x(a.l[j] as i64, b.l[j] as i64, c.l[j] as i64, d.l[j] as i64);
            let at = 64 * j as i64 + 22 - 29 * i as i64;
            if (0..29).contains(&at) {
                limb = _mm256_or_si256(limb, _mm256_sllv_epi64(word, splat(at)));
            } else if (1..64).contains(&-at) {
                limb = _mm256_or_si256(limb, _mm256_srlv_epi64(word, splat(-at)));
            }
        });
        _mm256_and_si256(limb, splat(MASK))
    }))
}

#[target_feature(enable = "avx2")]
pub(super) fn store(a: &Limbs) -> [blst_fp; SLOTS] {
    let ripple = |mut a: Limbs| {
        for i in 0..13 {
            (a[i], a[i + 1]) =
                (_mm256_and_si256(a[i], splat(MASK)), plus(a[i + 1], overflow(a[i])));
        }
        a
    };
    let signed = ripple(reduce(&product(&factor(a), &Factor(constant(&TO_BLST)))));
    let negative = _mm256_cmpgt_epi64(_mm256_setzero_si256(), signed[13]);
    let canonical = ripple(each!(i => plus(signed[i], _mm256_and_si256(negative, splat(P[i])))));
    // SAFETY: a vector is four 64-bit numbers, and every pattern of bits is valid for both.
    let limbs: [[u64; SLOTS]; 14] = unsafe { std::mem::transmute(canonical) };
    std::array::from_fn(|slot| {
        let mut words = [0; 7];
        unroll!(i in 0..14 {
            let shifted = u128::from(limbs[i][slot]) << (29 * i % 64);
            words[29 * i / 64] |= shifted as u64;
            words[29 * i / 64 + 1] |= (shifted >> 64) as u64;
        });
        blst_fp { l: std::array::from_fn(|word| words[word]) }
    })
}
