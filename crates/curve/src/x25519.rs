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
    use std::hint::black_box;

    use super::POINTS;
    use crate::field25519::*;

    /// (486662 - 2) / 4, for the curve's coefficient.
    const A24: u64 = 121_665;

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
        let (x1, zero, one) = (load(points), small(0), small(1));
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
        store(times(second[0], invert(second[1])))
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
