//! Eight numbers at once, on AVX-512 IFMA. Every sum is made tidy at once.

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{MOST_SLOTS, Numbers, Ranks};
use crate::Engine;
use crate::field::Mask;

const MASK: u64 = (1 << 51) - 1;

/// Five limbs worth 51 bits each. Every function takes and returns limbs below 2^51 + 2^18, so they fit
/// the 52 bits that IFMA multiplies.
type Limbs = [__m512i; 5];

/// Eight numbers of the field of Curve25519.
#[derive(Clone, Copy)]
pub struct Eight(Limbs);

impl Numbers for Eight {
    const SLOTS: usize = 8;
    type Choices = [Self; 8];
    // SAFETY: any bits are valid in a vector.
    const NO_CHOICES: Self::Choices = unsafe { std::mem::zeroed() };

    fn engine() -> Option<Engine> {
        Engine::ifma()
    }

    #[inline(always)]
    fn kernel<R>(formula: impl FnOnce() -> R) -> R {
        unsafe { compiled(formula) }
    }

    #[inline(always)]
    fn from_limbs(limbs: &[[u64; MOST_SLOTS]; 5]) -> Self {
        // SAFETY: both types are 320 bytes, and any bits are valid in either.
        Self(unsafe { transmute::<[[u64; MOST_SLOTS]; 5], Limbs>(*limbs) })
    }

    fn to_limbs(&self) -> [[u64; MOST_SLOTS]; 5] {
        unsafe { transmute(frozen(self.0)) }
    }

    #[inline(always)]
    fn plus(&self, other: &Self) -> Self {
        Self(unsafe { add(self.0, other.0) })
    }

    #[inline(always)]
    fn minus(&self, other: &Self) -> Self {
        Self(unsafe { subtract(self.0, other.0) })
    }

    #[inline(always)]
    fn tidy(&self) -> Self {
        *self
    }

    #[inline(always)]
    fn set_to_product(&mut self, a: &Self, b: &Self) {
        self.0 = unsafe { times(a.0, b.0) };
    }

    #[inline(always)]
    fn times_small(&self, factor: u64) -> Self {
        Self(unsafe { times(self.0, [splat(factor)]) })
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self(unsafe { square(self.0) })
    }

    fn square_repeatedly(&mut self, count: usize) {
        unsafe { square_repeatedly(&mut self.0, count) }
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
        Self(unsafe { select(mask, if_set.0, otherwise.0) })
    }

    fn exchanged(&self, distance: usize) -> Self {
        self.chosen_from_shared(&std::array::from_fn(|slot| (slot ^ distance) as u8 + 1), 0)
    }

    #[inline(always)]
    fn add_to(&self, choices: &mut Self::Choices, place: usize) {
        choices[place] = *self;
    }

    #[inline(always)]
    fn chosen(choices: &Self::Choices, ranks: &Ranks, otherwise: u64) -> Self {
        Self(unsafe { chosen(choices, ranks, Self::small(otherwise).0) })
    }

    fn shared(choices: &Self::Choices) -> Self {
        Self::chosen(choices, &[1, 2, 3, 4, 5, 6, 7, 8], 0)
    }

    #[inline(always)]
    fn chosen_from_shared(&self, ranks: &Ranks, otherwise: u64) -> Self {
        Self(unsafe { permuted(self.0, ranks, Self::small(otherwise).0) })
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn compiled<R>(formula: impl FnOnce() -> R) -> R {
    formula()
}

#[target_feature(enable = "avx512f")]
#[inline]
fn splat(limb: u64) -> __m512i {
    _mm512_set1_epi64(limb as i64)
}

/// For limbs of any size. Each passes its excess up at once, and the top one's comes round times 19.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn carry(wide: Limbs) -> Limbs {
    let mut limbs = wide;
    for i in 0..5 {
        let low = _mm512_and_si512(wide[i], splat(MASK));
        let excess = _mm512_srli_epi64::<51>(wide[(i + 4) % 5]);
        limbs[i] = match i {
            0 => _mm512_madd52lo_epu64(low, excess, splat(19)),
            _ => _mm512_add_epi64(low, excess),
        };
    }
    limbs
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn add(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        a[i] = _mm512_add_epi64(a[i], b[i]);
    }
    carry(a)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn subtract(mut a: Limbs, b: Limbs) -> Limbs {
    for i in 0..5 {
        // Twice the modulus keeps each limb positive.
        let twice_modulus = splat(2 * if i == 0 { MASK - 18 } else { MASK });
        a[i] = _mm512_sub_epi64(_mm512_add_epi64(a[i], twice_modulus), b[i]);
    }
    carry(a)
}

/// A column is below 2^56, and with 19 times another below 2^61.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn reduce(columns: [__m512i; 10]) -> Limbs {
    let mut limbs = [splat(0); 5];
    for i in 0..5 {
        let (near, far) = (columns[i], columns[i + 5]);
        let thrice = _mm512_add_epi64(far, _mm512_add_epi64(far, far));
        limbs[i] = _mm512_add_epi64(_mm512_add_epi64(near, thrice), _mm512_slli_epi64::<4>(far));
    }
    carry(limbs)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn double_each(columns: &mut [__m512i; 10]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// `b` may leave off limbs that are zero. Products are split at bit 52 and limbs at 51, so each high
/// half counts twice in its column.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn times<const N: usize>(a: Limbs, b: [__m512i; N]) -> Limbs {
    let mut columns = [splat(0); 10];
    for i in 0..5 {
        for j in 0..N {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], b[j]);
        }
    }
    double_each(&mut columns);
    for i in 0..5 {
        for j in 0..N {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], b[j]);
        }
    }
    reduce(columns)
}

/// The halves that count four times come first, then those that count twice, and then the rest.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn square(a: Limbs) -> Limbs {
    let mut columns = [splat(0); 10];
    for i in 0..5 {
        for j in i + 1..5 {
            columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], a[i], a[j]);
        }
    }
    double_each(&mut columns);
    for i in 0..5 {
        columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], a[i], a[i]);
        for j in i + 1..5 {
            columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], a[i], a[j]);
        }
    }
    double_each(&mut columns);
    for (i, limb) in a.into_iter().enumerate() {
        columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limb, limb);
    }
    reduce(columns)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn select(mask: u8, if_set: Limbs, mut otherwise: Limbs) -> Limbs {
    for i in 0..5 {
        otherwise[i] = _mm512_mask_blend_epi64(mask, otherwise[i], if_set[i]);
    }
    otherwise
}

/// The one form below the modulus.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn frozen(mut a: Limbs) -> Limbs {
    // The number is below twice the modulus, and reaches 2^255 with 19 added just if it is not below it.
    let mut over = splat(19);
    for limb in a {
        over = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, over));
    }
    let mut carry = _mm512_madd52lo_epu64(splat(0), over, splat(19));
    for limb in &mut a {
        let sum = _mm512_add_epi64(*limb, carry);
        (*limb, carry) = (_mm512_and_si512(sum, splat(MASK)), _mm512_srli_epi64::<51>(sum));
    }
    a
}

/// The slots whose number is odd.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn is_negative(a: Limbs) -> u8 {
    _mm512_test_epi64_mask(frozen(a)[0], splat(1))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn is_zero(a: Limbs) -> u8 {
    let mut any = splat(0);
    for limb in frozen(a) {
        any = _mm512_or_si512(any, limb);
    }
    _mm512_testn_epi64_mask(any, any)
}

#[target_feature(enable = "avx512f,avx512ifma")]
fn square_repeatedly(a: &mut Limbs, count: usize) {
    for _ in 0..count {
        *a = square(*a);
    }
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn widened(ranks: &Ranks) -> __m512i {
    _mm512_cvtepu8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(*ranks)))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn chosen(choices: &[Eight; 8], ranks: &Ranks, mut otherwise: Limbs) -> Limbs {
    for (i, choice) in choices.iter().enumerate() {
        let mask = _mm512_cmpeq_epi64_mask(widened(ranks), splat(i as u64 + 1));
        otherwise = select(mask, choice.0, otherwise);
    }
    otherwise
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn permuted(shared: Limbs, ranks: &Ranks, mut otherwise: Limbs) -> Limbs {
    let ranks = widened(ranks);
    let (used, slot) = (_mm512_test_epi64_mask(ranks, ranks), _mm512_sub_epi64(ranks, splat(1)));
    for i in 0..5 {
        otherwise[i] = _mm512_mask_permutexvar_epi64(otherwise[i], used, slot, shared[i]);
    }
    otherwise
}
