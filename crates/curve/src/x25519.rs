//! X25519 (RFC 7748) of one secret with eight points at once, on AVX-512 IFMA.
//!
//! A gateway opens every sealed call with the same key, and eight exchanges side by side cost what one
//! does in a library. It runs in constant time. The tests hold it against aws-lc, which processors
//! without IFMA use in its place.

use crate::Engine;

/// How many points one [`multiply`] takes.
pub const POINTS: usize = 8;

/// `secret` times each point, or `None` if the engine is not IFMA. A point of low order gives zeros.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn multiply(
    engine: Engine,
    secret: &[u8; 32],
    points: &[[u8; 32]; POINTS],
) -> Option<[[u8; 32]; POINTS]> {
    match engine.kind() {
        // SAFETY: an engine of this kind is built only after AVX-512F and IFMA were detected.
        #[cfg(target_arch = "x86_64")]
        crate::engine::Kind::Ifma => Some(unsafe { ifma::multiply(secret, points) }),
        _ => None,
    }
}

#[cfg(target_arch = "x86_64")]
mod ifma {
    use std::arch::x86_64::*;
    use std::array::from_fn;
    use std::hint::black_box;
    use std::mem::transmute;

    use super::POINTS;

    const MASK: u64 = (1 << 51) - 1;
    /// (486662 - 2) / 4, for the curve's coefficient.
    const A24: u64 = 121_665;

    /// Eight numbers modulo 2^255 - 19, in five limbs worth 51 bits each. Every function takes and
    /// returns limbs below 2^51 + 2^18, so they fit the 52 bits that IFMA multiplies.
    type Eight = [__m512i; 5];

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn splat(limb: u64) -> __m512i {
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
    fn add(mut a: Eight, b: Eight) -> Eight {
        for i in 0..5 {
            a[i] = _mm512_add_epi64(a[i], b[i]);
        }
        carry(a)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn subtract(mut a: Eight, b: Eight) -> Eight {
        for i in 0..5 {
            // Twice the modulus keeps each limb positive.
            let twice_modulus = splat(2 * if i == 0 { MASK - 18 } else { MASK });
            a[i] = _mm512_sub_epi64(_mm512_add_epi64(a[i], twice_modulus), b[i]);
        }
        carry(a)
    }

    /// Products are split at bit 52 and limbs at 51, so each `high` half counts twice in its column.
    /// A column is then below 2^56, and with 19 times another below 2^61.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn reduce(low: [__m512i; 10], high: [__m512i; 10]) -> Eight {
        let mut limbs = [splat(0); 5];
        for i in 0..5 {
            let near = _mm512_add_epi64(low[i], _mm512_add_epi64(high[i], high[i]));
            let far = _mm512_add_epi64(low[i + 5], _mm512_add_epi64(high[i + 5], high[i + 5]));
            let thrice = _mm512_add_epi64(far, _mm512_add_epi64(far, far));
            limbs[i] =
                _mm512_add_epi64(_mm512_add_epi64(near, thrice), _mm512_slli_epi64::<4>(far));
        }
        carry(limbs)
    }

    /// `b` may leave off limbs that are zero.
    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn times<const N: usize>(a: Eight, b: [__m512i; N]) -> Eight {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in 0..N {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], a[i], b[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], a[i], b[j]);
            }
        }
        reduce(low, high)
    }

    #[target_feature(enable = "avx512f,avx512ifma")]
    #[inline]
    fn square(a: Eight) -> Eight {
        let (mut low, mut high) = ([splat(0); 10], [splat(0); 10]);
        for i in 0..5 {
            for j in i + 1..5 {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], a[i], a[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], a[i], a[j]);
            }
        }
        for (i, limb) in a.into_iter().enumerate() {
            let (even, odd) = (2 * i, 2 * i + 1);
            low[even] = _mm512_madd52lo_epu64(_mm512_add_epi64(low[even], low[even]), limb, limb);
            high[odd] = _mm512_madd52hi_epu64(_mm512_add_epi64(high[odd], high[odd]), limb, limb);
            low[odd] = _mm512_add_epi64(low[odd], low[odd]);
            high[even] = _mm512_add_epi64(high[even], high[even]);
        }
        reduce(low, high)
    }

    /// `a` to the power of 2^`squarings`, times `b`.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn raised(mut a: Eight, squarings: usize, b: Eight) -> Eight {
        for _ in 0..squarings {
            a = square(a);
        }
        times(a, b)
    }

    /// The power 2^255 - 21, which is 250 ones and then 01011. Each `ones` has so many as its exponent.
    #[target_feature(enable = "avx512f,avx512ifma")]
    fn invert(z: Eight) -> Eight {
        let ninth = raised(z, 3, z);
        let eleventh = raised(z, 1, ninth);
        let ones_5 = raised(eleventh, 1, ninth);
        let ones_10 = raised(ones_5, 5, ones_5);
        let ones_20 = raised(ones_10, 10, ones_10);
        let ones_50 = raised(raised(ones_20, 20, ones_20), 10, ones_10);
        let ones_100 = raised(ones_50, 50, ones_50);
        let ones_250 = raised(raised(ones_100, 100, ones_100), 50, ones_50);
        raised(ones_250, 5, eleventh)
    }

    #[target_feature(enable = "avx512f")]
    #[inline]
    fn swap_if(bit: u8, a: &mut [Eight; 2], b: &mut [Eight; 2]) {
        // Hidden from the optimizer, which could otherwise turn the mask into a branch.
        let mask = splat(black_box(u64::from(bit).wrapping_neg()));
        for (a, b) in a.as_flattened_mut().iter_mut().zip(b.as_flattened_mut()) {
            let difference = _mm512_and_si512(_mm512_xor_si512(*a, *b), mask);
            (*a, *b) = (_mm512_xor_si512(*a, difference), _mm512_xor_si512(*b, difference));
        }
    }

    /// Montgomery's ladder, with the names of RFC 7748.
    #[target_feature(enable = "avx512f,avx512ifma")]
    pub fn multiply(secret: &[u8; 32], points: &[[u8; 32]; POINTS]) -> [[u8; 32]; POINTS] {
        let limbs: [[u64; POINTS]; 5] = from_fn(|limb| points.map(|point| limb_of(&point, limb)));
        // SAFETY: both types are 320 bytes, and any bits are valid in either.
        let x1: Eight = unsafe { transmute(limbs) };
        let (zero, mut one) = ([splat(0); 5], [splat(0); 5]);
        one[0] = splat(1);
        let (mut second, mut third, mut last) = ([one, zero], [x1, one], 0);
        for at in (0..255).rev() {
            let bit = match at {
                254 => 1,
                0..3 => 0,
                _ => secret[at / 8] >> (at % 8) & 1,
            };
            swap_if(bit ^ std::mem::replace(&mut last, bit), &mut second, &mut third);
            let ([x2, z2], [x3, z3]) = (second, third);
            let (a, b, c, d) = (add(x2, z2), subtract(x2, z2), add(x3, z3), subtract(x3, z3));
            let (aa, bb, da, cb) = (square(a), square(b), times(d, a), times(c, b));
            let e = subtract(aa, bb);
            third = [square(add(da, cb)), times(x1, square(subtract(da, cb)))];
            second = [times(aa, bb), times(e, add(aa, times(e, [splat(A24)])))];
        }
        // The last bit is zero, so nothing is left to swap.
        // SAFETY: as above.
        let limbs: [[u64; POINTS]; 5] = unsafe { transmute(times(second[0], invert(second[1]))) };
        from_fn(|point| to_bytes(limbs.map(|limb| limb[point])))
    }

    /// The top bit of a point is ignored.
    fn limb_of(point: &[u8; 32], limb: usize) -> u64 {
        let byte = (51 * limb / 8).min(24);
        let word = u64::from_le_bytes(*point[byte..].first_chunk().expect("eight bytes are left"));
        word >> (51 * limb - 8 * byte) & MASK
    }

    fn to_bytes(mut limbs: [u64; 5]) -> [u8; 32] {
        // The number is below twice the modulus, and reaches 2^255 with 19 added just if it is not below it.
        let is_over = limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
        let mut carry = 19 * is_over;
        for limb in &mut limbs {
            (*limb, carry) = ((*limb + carry) & MASK, (*limb + carry) >> 51);
        }
        let [a, b, c, d, e] = limbs;
        let words = [a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12];
        *words.map(u64::to_le_bytes).as_flattened().first_chunk().expect("there are 32")
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
    use rand::prelude::*;

    use super::*;

    /// It refuses what would be zeros.
    fn library(secret: &[u8; 32], point: &[u8; 32]) -> [u8; 32] {
        let (secret, point) =
            (PrivateKey::from_private_key(&X25519, secret), UnparsedPublicKey::new(&X25519, point));
        agree(&secret.unwrap(), point, (), |shared| shared.try_into().map_err(drop))
            .unwrap_or_default()
    }

    #[test]
    fn it_agrees_with_aws_lc_on_random_and_extreme_points() {
        let Some(engine) = Engine::ifma() else {
            return crate::engine::report_skipped();
        };
        let mut random = StdRng::seed_from_u64(1);
        // Around 0, the modulus and 2^256, which takes in points of low order and unreduced ones.
        let edge = |low: u8, middle: u8, top: u8| {
            std::array::from_fn(|at| [low, middle, top][usize::from(at > 0) + at / 31])
        };
        let mut points: Vec<[u8; 32]> = (0..=255)
            .flat_map(|low| [edge(low, 0, 0), edge(low, 255, 127), edge(low, 255, 255)])
            .collect();
        // Long runs of ones and zeros bring out lost carries.
        points.extend(
            (0..2000).map(|_| [(); 32].map(|()| *[0, 255, 255, 127].choose(&mut random).unwrap())),
        );
        points.extend((0..2000).map(|_| random.random::<[u8; 32]>()));
        for (row, points) in points.as_chunks().0.iter().enumerate() {
            let secret = [[0; 32], [255; 32], random.random(), random.random()][row % 4];
            assert_eq!(
                multiply(engine, &secret, points),
                Some(points.map(|it| library(&secret, &it)))
            );
        }
    }
}
