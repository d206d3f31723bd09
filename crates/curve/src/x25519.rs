//! X25519 (RFC 7748) of one secret with several points at once.
//!
//! A gateway opens every sealed call with the same key, and with IFMA eight exchanges side by side cost
//! what one does in a library. It runs in constant time. The tests hold it against aws-lc, which
//! processors without slots use in its place.

use crate::Engine;

/// `secret` times each point, or `None` if the engine has no slots. A point of low order gives zeros.
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn multiply(engine: Engine, secret: &[u8; 32], points: &[[u8; 32]]) -> Option<Vec<[u8; 32]>> {
    #[cfg(target_arch = "x86_64")]
    use crate::field25519::{Eight, Four};
    match engine.kind() {
        crate::engine::Kind::Portable => None,
        #[cfg(target_arch = "x86_64")]
        crate::engine::Kind::Avx2 => Some(slots::multiply::<Four>(secret, points)),
        #[cfg(target_arch = "x86_64")]
        crate::engine::Kind::Ifma => Some(slots::multiply::<Eight>(secret, points)),
    }
}

#[cfg(target_arch = "x86_64")]
mod slots {
    use std::hint::black_box;

    use crate::field25519::{Numbers, Word, kernel};

    /// (486662 - 2) / 4, for the curve's coefficient.
    const A24: u64 = 121_665;

    pub fn multiply<N: Numbers>(secret: &Word, points: &[Word]) -> Vec<Word> {
        // With room for all, so that no secret is left behind in a copy.
        let mut products = Vec::with_capacity(points.len());
        for row in points.chunks(N::SLOTS) {
            let [x, z] = kernel!(N, ladder(secret, &N::load(row)));
            products.extend(&x.times(&z.inverse()).store()[..row.len()]);
        }
        products
    }

    /// Montgomery's, with the names of RFC 7748.
    #[inline(always)]
    fn ladder<N: Numbers>(secret: &Word, x1: &N) -> [N; 2] {
        let ([mut x2, mut z2, mut x3, mut z3], mut last) =
            ([N::small(1), N::small(0), *x1, N::small(1)], 0);
        for at in (0..255).rev() {
            let bit = match at {
                254 => 1,
                0..3 => 0,
                _ => secret[at / 8] >> (at % 8) & 1,
            };
            // Hidden from the optimizer, which could otherwise turn the mask into a branch.
            let swaps = black_box((bit ^ std::mem::replace(&mut last, bit)).wrapping_neg());
            let (a, b, c, d) = (x2.plus(&z2), x2.minus(&z2), x3.plus(&z3), x3.minus(&z3));
            // Swapping the points changes only which is doubled, and the sign of a square's root.
            let (aa, bb) = (N::select(swaps, &c, &a).square(), N::select(swaps, &d, &b).square());
            let (da, cb, e) = (d.times(&a), c.times(&b), aa.minus(&bb));
            x3 = da.plus(&cb).square();
            z3.set_to_product(x1, &da.minus(&cb).square());
            x2.set_to_product(&aa, &bb);
            z2.set_to_product(&e, &aa.plus(&e.times_small(A24)));
        }
        // The last bit is zero, so nothing is left to swap.
        [x2, z2]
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
        let engines = Vec::from_iter(Engine::available().skip(1));
        if engines.len() < 2 {
            crate::engine::report_skipped();
        }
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
        for (row, points) in points.chunks(15).enumerate() {
            let secret = [[0; 32], [255; 32], random.random(), random.random()][row % 4];
            let expected = Vec::from_iter(points.iter().map(|it| library(&secret, it)));
            for engine in &engines {
                assert_eq!(multiply(*engine, &secret, points).as_ref(), Some(&expected));
            }
        }
    }
}
