//! The field of Curve25519, for eight numbers at once on AVX-512 IFMA. It runs in constant time.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

/// How many numbers an [`Eight`] has.
pub const SLOTS: usize = 8;

const MASK: u64 = (1 << 51) - 1;

/// Eight numbers modulo 2^255 - 19, in five limbs worth 51 bits each. Every function takes and
/// returns limbs below 2^51 + 2^18, so they fit the 52 bits that IFMA multiplies.
pub type Eight = [__m512i; 5];

#[target_feature(enable = "avx512f")]
#[inline]
pub fn splat(limb: u64) -> __m512i {
    _mm512_set1_epi64(limb as i64)
}

/// For limbs of any size. Each passes its excess up at once, and the top one's comes round times 19.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn carry(wide: Eight) -> Eight {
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
pub fn add(mut a: Eight, b: Eight) -> Eight {
    for i in 0..5 {
        a[i] = _mm512_add_epi64(a[i], b[i]);
    }
    carry(a)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn subtract(mut a: Eight, b: Eight) -> Eight {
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
fn reduce(columns: [__m512i; 10]) -> Eight {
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
pub fn times<const N: usize>(a: Eight, b: [__m512i; N]) -> Eight {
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
pub fn square(a: Eight) -> Eight {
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

/// `a` to the power of 2^`squarings`, times `b`.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn raised(mut a: Eight, squarings: usize, b: Eight) -> Eight {
    for _ in 0..squarings {
        a = square(a);
    }
    times(a, b)
}

/// The power whose exponent is 250 ones, and the eleventh. Each `ones` has so many as its exponent.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn long_power(z: Eight) -> [Eight; 2] {
    let ninth = raised(z, 3, z);
    let eleventh = raised(z, 1, ninth);
    let ones_5 = raised(eleventh, 1, ninth);
    let ones_10 = raised(ones_5, 5, ones_5);
    let ones_20 = raised(ones_10, 10, ones_10);
    let ones_50 = raised(raised(ones_20, 20, ones_20), 10, ones_10);
    let ones_100 = raised(ones_50, 50, ones_50);
    [raised(raised(ones_100, 100, ones_100), 50, ones_50), eleventh]
}

/// The power 2^255 - 21, which is 250 ones and then 01011.
#[target_feature(enable = "avx512f,avx512ifma")]
pub fn invert(z: Eight) -> Eight {
    let [ones, eleventh] = long_power(z);
    raised(ones, 5, eleventh)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn constant(limbs: [u64; 5]) -> Eight {
    [splat(limbs[0]), splat(limbs[1]), splat(limbs[2]), splat(limbs[3]), splat(limbs[4])]
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn small(number: u64) -> Eight {
    constant([number, 0, 0, 0, 0])
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn negated(a: Eight) -> Eight {
    subtract(small(0), a)
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn select(mask: u8, if_set: Eight, mut otherwise: Eight) -> Eight {
    for i in 0..5 {
        otherwise[i] = _mm512_mask_blend_epi64(mask, otherwise[i], if_set[i]);
    }
    otherwise
}

/// The one form below the modulus.
#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
fn frozen(mut a: Eight) -> Eight {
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
pub fn is_negative(a: Eight) -> u8 {
    _mm512_test_epi64_mask(frozen(a)[0], splat(1))
}

#[target_feature(enable = "avx512f,avx512ifma")]
#[inline]
pub fn is_zero(a: Eight) -> u8 {
    let mut any = splat(0);
    for limb in frozen(a) {
        any = _mm512_or_si512(any, limb);
    }
    _mm512_testn_epi64_mask(any, any)
}

/// The top bit of each is ignored.
pub fn load(numbers: &[[u8; 32]; SLOTS]) -> Eight {
    let limb_of = |number: &[u8; 32], limb: usize| {
        let byte = (51 * limb / 8).min(24);
        let word = u64::from_le_bytes(*number[byte..].first_chunk().expect("eight bytes are left"));
        word >> (51 * limb - 8 * byte) & MASK
    };
    let limbs: [[u64; SLOTS]; 5] = from_fn(|limb| from_fn(|slot| limb_of(&numbers[slot], limb)));
    // SAFETY: both types are 320 bytes, and any bits are valid in either.
    unsafe { transmute(limbs) }
}

#[target_feature(enable = "avx512f,avx512ifma")]
pub fn store(a: Eight) -> [[u8; 32]; SLOTS] {
    // SAFETY: as in `load`.
    let limbs: [[u64; SLOTS]; 5] = unsafe { transmute(frozen(a)) };
    from_fn(|slot| {
        let [a, b, c, d, e] = limbs.map(|limb| limb[slot]);
        let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
        *words.map(u64::to_le_bytes).as_flattened().first_chunk().expect("there are 32")
    })
}
