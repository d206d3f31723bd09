//! Four numbers at once, on AVX2. Sums put off their carries.

use std::arch::asm;
use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

use super::{MOST_SLOTS, Numbers, Ranks};
use crate::Engine;
use crate::field::Mask;

/// Ten limbs, worth 26 and 25 bits in turn. A tidy one is at most 2^19 above its worth. Products read only
/// the low half of each limb, so a choice may leave anything in the high one.
type Limbs = [__m256i; 10];

/// Four numbers of the field of Curve25519.
#[derive(Clone, Copy)]
pub struct Four(Limbs);

impl Numbers for Four {
    const SLOTS: usize = 4;
    /// Two in each, by halves of a limb.
    type Choices = [Self; 4];
    // SAFETY: any bits are valid in a vector.
    const NO_CHOICES: Self::Choices = unsafe { std::mem::zeroed() };

    fn engine() -> Option<Engine> {
        Engine::avx2()
    }

    #[inline(always)]
    fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        unsafe { compiled(formula) }
    }

    #[inline(always)]
    fn from_limbs(limbs: &[[u64; MOST_SLOTS]; 5]) -> Self {
        Self(unsafe { halved(limbs) })
    }

    fn to_limbs(&self) -> [[u64; MOST_SLOTS]; 5] {
        // SAFETY: both types are 320 bytes, and any bits are valid in either.
        let halves: [[u64; 4]; 10] = unsafe { transmute(frozen(self.0)) };
        let limb = |i: usize, slot: usize| halves[2 * i][slot] | halves[2 * i + 1][slot] << 26;
        from_fn(|i| from_fn(|slot| if slot < Self::SLOTS { limb(i, slot) } else { 0 }))
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        Self(unsafe { plus(self.0, other.0) })
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        Self(unsafe { minus(self.0, other.0) })
    }

    #[inline(always)]
    fn tidy(&self) -> Self {
        Self(unsafe { tidy(self.0) })
    }

    #[inline(always)]
    fn set_to_product(&mut self, a: &Self, b: &Self) {
        unsafe { set_product(&mut self.0, &a.0, &b.0) }
    }

    #[inline(always)]
    fn times_small(&self, factor: u64) -> Self {
        Self(unsafe { times_small(self.0, factor) })
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self(unsafe { square(&self.0) })
    }

    fn square_repeatedly(&mut self, count: usize) {
        (0..count).for_each(|_| unsafe { square_in_place(&mut self.0) });
    }

    #[inline(always)]
    fn is_negative(&self) -> Mask {
        unsafe { is_negative(self.0) }
    }

    #[inline(always)]
    fn is_zero(&self) -> Mask {
        unsafe { is_zero(self.0) }
    }

    #[inline(always)]
    fn select(mask: Mask, if_set: &Self, otherwise: &Self) -> Self {
        Self(unsafe { select(mask, &if_set.0, otherwise.0) })
    }

    fn exchanged(&self, distance: usize) -> Self {
        // A slot's low half has an odd rank.
        self.chosen_from_shared(&from_fn(|slot| 2 * (slot ^ distance) as u8 + 1), 0)
    }

    #[inline(always)]
    fn add_to(&self, choices: &mut Self::Choices, place: usize) {
        unsafe { put_half(&mut choices[place / 2].0, &self.0, place % 2) }
    }

    #[inline(always)]
    fn chosen(choices: &Self::Choices, ranks: &Ranks, otherwise: u64) -> Self {
        Self(unsafe { chosen(choices, ranks, otherwise) })
    }

    fn shared(choices: &Self::Choices) -> Self {
        (1..4).fold(choices[0], |all, slot| Self::select(1 << slot, &choices[slot], &all))
    }

    #[inline(always)]
    fn chosen_from_shared(&self, ranks: &Ranks, otherwise: u64) -> Self {
        Self(unsafe { permuted(self.0, ranks, otherwise) })
    }
}

#[target_feature(enable = "avx2")]
fn compiled<R>(formula: impl FnOnce() -> R) -> R {
    formula()
}

macro_rules! unroll {
    ($i:ident $body:block) => { unroll!($i in [0 1 2 3 4 5 6 7 8 9] $body) };
    ($i:ident in [$($value:literal)*] $body:block) => { $({ let $i: usize = $value; $body })* };
}

const fn mask(limb: usize) -> u64 {
    (1 << (26 - limb % 2)) - 1
}

#[target_feature(enable = "avx2")]
#[inline]
fn splat(limb: u64) -> __m256i {
    _mm256_set1_epi64x(limb as i64)
}

/// Given the intrinsic, the compiler may widen a later product of this to 64 bits.
#[target_feature(enable = "avx2")]
#[inline]
fn times_19(limb: __m256i) -> __m256i {
    let product;
    // SAFETY: it changes only its output.
    unsafe {
        asm!("vpmuludq {}, {}, {}", lateout(ymm_reg) product, in(ymm_reg) limb, in(ymm_reg) splat(19),
            options(pure, nomem, nostack, preserves_flags));
    }
    product
}

#[target_feature(enable = "avx2")]
#[inline]
fn excess(limb: __m256i, i: usize) -> __m256i {
    if i.is_multiple_of(2) { _mm256_srli_epi64::<26>(limb) } else { _mm256_srli_epi64::<25>(limb) }
}

/// For columns below 2^63.
#[target_feature(enable = "avx2")]
#[inline]
fn reduce(mut z: Limbs) -> Limbs {
    unroll!(i in [0 4 1 5 2 6 3 7 4 8 9 0] {
        let mut carry = excess(z[i], i);
        if i == 9 {
            let thrice = _mm256_add_epi64(carry, _mm256_add_epi64(carry, carry));
            carry = _mm256_add_epi64(thrice, _mm256_slli_epi64::<4>(carry));
        }
        z[i] = _mm256_and_si256(z[i], splat(mask(i)));
        z[(i + 1) % 10] = _mm256_add_epi64(z[(i + 1) % 10], carry);
    });
    z
}

/// For limbs below 2^32.
#[target_feature(enable = "avx2")]
#[inline]
fn tidy(a: Limbs) -> Limbs {
    let mut limbs = a;
    unroll!(i {
        let carry = excess(a[(i + 9) % 10], i + 1);
        let carry = if i == 0 { times_19(carry) } else { carry };
        limbs[i] = _mm256_add_epi64(_mm256_and_si256(a[i], splat(mask(i))), carry);
    });
    limbs
}

/// Not tidy: the sizes add up.
#[target_feature(enable = "avx2")]
#[inline]
fn plus(mut a: Limbs, b: Limbs) -> Limbs {
    unroll!(i { a[i] = _mm256_add_epi64(a[i], b[i]); });
    a
}

/// Not tidy: `a` may be of any size, and grows by twice a tidy limb.
#[target_feature(enable = "avx2")]
#[inline]
fn minus(mut a: Limbs, b: Limbs) -> Limbs {
    unroll!(i {
        let twice_modulus = splat(2 * if i == 0 { mask(0) - 18 } else { mask(i) });
        a[i] = _mm256_sub_epi64(_mm256_add_epi64(a[i], twice_modulus), b[i]);
    });
    a
}

/// `a` may be five times as large as a tidy one, and `b` three times. So 19 times a limb of `b` fits
/// 32 bits, and a column, which has the worth of 125 products of even limbs, is below 2^63.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn set_product(result: &mut Limbs, a: &Limbs, b: &Limbs) {
    let (mut wrapped, mut columns) = (*b, [splat(0); 10]);
    unroll!(j { wrapped[j] = times_19(b[j]); });
    unroll!(i {
        let doubled = _mm256_add_epi64(a[i], a[i]);
        unroll!(j {
            let left = if i % 2 == 1 && j % 2 == 1 { doubled } else { a[i] };
            let term = _mm256_mul_epu32(left, if i + j < 10 { b[j] } else { wrapped[j] });
            columns[(i + j) % 10] = _mm256_add_epi64(columns[(i + j) % 10], term);
        });
    });
    *result = reduce(columns);
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn square(a: &Limbs) -> Limbs {
    square_of(|i| a[i])
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn square_in_place(a: &mut Limbs) {
    *a = square_of(|i| a[i]);
}

/// The number may be three times as large as a tidy one. It comes as a closure so that each caller has its
/// own copy of this, which writes the result where it belongs.
#[target_feature(enable = "avx2")]
#[inline]
fn square_of(limb: impl Fn(usize) -> __m256i) -> Limbs {
    let (mut a, mut wrapped, mut columns) = ([splat(0); 10], [splat(0); 10], [splat(0); 10]);
    unroll!(j { a[j] = limb(j); });
    unroll!(j { wrapped[j] = times_19(a[j]); });
    unroll!(i {
        let doubled = _mm256_add_epi64(a[i], a[i]);
        let multiples = [a[i], doubled, _mm256_add_epi64(doubled, doubled)];
        unroll!(j {
            if i <= j {
                let left = multiples[usize::from(i != j) + i % 2 * (j % 2)];
                let term = _mm256_mul_epu32(left, if i + j < 10 { a[j] } else { wrapped[j] });
                columns[(i + j) % 10] = _mm256_add_epi64(columns[(i + j) % 10], term);
            }
        });
    });
    reduce(columns)
}

/// The one form below the modulus.
#[target_feature(enable = "avx2")]
fn frozen(mut a: Limbs) -> Limbs {
    let mut over = splat(19);
    unroll!(i { over = excess(_mm256_add_epi64(a[i], over), i); });
    let mut carry = times_19(over);
    for (i, limb) in a.iter_mut().enumerate() {
        let sum = _mm256_add_epi64(*limb, carry);
        (*limb, carry) = (_mm256_and_si256(sum, splat(mask(i))), excess(sum, i));
    }
    a
}

/// The slots whose number is odd.
#[target_feature(enable = "avx2")]
#[inline]
fn is_negative(a: Limbs) -> u8 {
    _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_slli_epi64::<63>(frozen(a)[0]))) as u8
}

#[target_feature(enable = "avx2")]
#[inline]
fn is_zero(a: Limbs) -> u8 {
    let mut any = splat(0);
    for limb in frozen(a) {
        any = _mm256_or_si256(any, limb);
    }
    _mm256_movemask_pd(_mm256_castsi256_pd(_mm256_cmpeq_epi64(any, splat(0)))) as u8
}

#[target_feature(enable = "avx2")]
#[inline]
fn times_small(mut a: Limbs, factor: u64) -> Limbs {
    unroll!(i { a[i] = _mm256_mul_epu32(a[i], splat(factor)); });
    reduce(a)
}

#[target_feature(enable = "avx2")]
#[inline]
fn halved(limbs: &[[u64; MOST_SLOTS]; 5]) -> Limbs {
    let mut halves = [splat(0); 10];
    unroll!(i {
        let [a, b, c, d, ..] = limbs[i / 2];
        let whole = _mm256_setr_epi64x(a as i64, b as i64, c as i64, d as i64);
        halves[i] = if i.is_multiple_of(2) { _mm256_and_si256(whole, splat(mask(0))) } else { excess(whole, 0) };
    });
    halves
}

#[target_feature(enable = "avx2")]
#[inline]
fn select(mask: Mask, if_set: &Limbs, mut otherwise: Limbs) -> Limbs {
    let bits = _mm256_setr_epi64x(1, 2, 4, 8);
    let mask = _mm256_cmpeq_epi64(_mm256_and_si256(splat(mask.into()), bits), bits);
    unroll!(i { otherwise[i] = _mm256_blendv_epi8(otherwise[i], if_set[i], mask); });
    otherwise
}

#[target_feature(enable = "avx2")]
#[inline]
fn put_half(pair: &mut Limbs, number: &Limbs, half: usize) {
    let shift = splat(32 * half as u64);
    unroll!(i { pair[i] = _mm256_or_si256(pair[i], _mm256_sllv_epi64(number[i], shift)); });
}

/// One less than each rank, and the slots that have none.
#[target_feature(enable = "avx2")]
#[inline]
fn places(ranks: &Ranks) -> [__m256i; 2] {
    let ranks = _mm256_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(*ranks)));
    [_mm256_sub_epi64(ranks, splat(1)), _mm256_cmpeq_epi64(ranks, splat(0))]
}

#[target_feature(enable = "avx2")]
#[inline]
fn chosen(choices: &[Four; 4], ranks: &Ranks, otherwise: u64) -> Limbs {
    let ([place, none], mut limbs) = (places(ranks), [splat(0); 10]);
    for (pair, choice) in choices.iter().enumerate() {
        let mask = _mm256_cmpeq_epi64(_mm256_srli_epi64::<1>(place), splat(pair as u64));
        unroll!(i { limbs[i] = _mm256_or_si256(limbs[i], _mm256_and_si256(choice.0[i], mask)); });
    }
    let shift = _mm256_slli_epi64::<5>(_mm256_and_si256(place, splat(1)));
    unroll!(i { limbs[i] = _mm256_srlv_epi64(limbs[i], shift); });
    limbs[0] = _mm256_or_si256(limbs[0], _mm256_and_si256(none, splat(otherwise)));
    limbs
}

#[target_feature(enable = "avx2")]
#[inline]
fn permuted(mut limbs: Limbs, ranks: &Ranks, otherwise: u64) -> Limbs {
    let [place, none] = places(ranks);
    let kept = _mm256_andnot_si256(none, splat(u32::MAX.into()));
    unroll!(i { limbs[i] = _mm256_and_si256(kept, _mm256_permutevar8x32_epi32(limbs[i], place)); });
    limbs[0] = _mm256_or_si256(limbs[0], _mm256_and_si256(none, splat(otherwise)));
    limbs
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every limb is as large as that size allows, which random numbers never are.
    fn largest(size: u64) -> Four {
        // SAFETY: as in `to_limbs`.
        Four(unsafe {
            transmute::<[[u64; 4]; 10], Limbs>(from_fn(|i| [size * (mask(i) + SLACK); 4]))
        })
    }

    fn is_tidy(number: Four) -> bool {
        let limbs: [[u64; 4]; 10] = unsafe { transmute(number.0) };
        (0..10).all(|i| limbs[i].iter().all(|limb| *limb <= mask(i) + SLACK))
    }

    const SLACK: u64 = 1 << 19;

    #[test]
    fn the_largest_operands_overflow_nothing_and_give_tidy_results() {
        if Four::engine().is_none() {
            return crate::engine::report_skipped();
        }
        // The same numbers with every carry made are far from any limit.
        let least = |size| Four::from_limbs(&largest(size).tidy().to_limbs());
        let factor = (1 << 20) - 1;
        for (extreme, plain) in [
            (largest(5).times(&largest(3)), least(5).times(&least(3))),
            (largest(3).square(), least(3).times(&least(3))),
            (largest(3).times_small(factor), least(3).times(&Four::small(factor))),
            (largest(8).tidy(), least(1).times_small(8)),
            (largest(1).negated().add(&least(1)), Four::small(0)),
        ] {
            assert!(is_tidy(extreme));
            assert_eq!(extreme.store(), plain.store());
        }
    }
}
