//! The two costly steps of signing, done for as many signatures at once as the processor has SIMD slots.

use blstrs::Scalar;
use quietmeter_curve::Engine;
use quietmeter_curve::scalar::{ScalarWork, SimdScalars};

use super::generator;
use super::table::Table;
use crate::poseidon::{Native, Poseidon};
use crate::simd::{for_slot, in_slots};

/// Hides which kind of SIMD scalars is in use.
pub trait Steps: Send + Sync {
    /// The generator times each nonce, as the `(u, z)` whose quotient is its `u` coordinate.
    fn nonce_points(&self, nonces: &[[u8; 32]]) -> (Vec<Scalar>, Vec<Scalar>);

    /// Word 1 of the permutation of each state.
    fn hashes(&self, poseidon: &Poseidon<5>, states: &[[Scalar; 5]]) -> Vec<Scalar>;
}

pub fn steps(engine: Engine) -> Box<dyn Steps> {
    struct Build;

    impl ScalarWork for Build {
        type Output = Box<dyn Steps>;

        fn run<L: SimdScalars>(self) -> Self::Output {
            Box::new(Table::<L>::new(generator()))
        }
    }

    engine.on_simd_scalars(Build)
}

impl<L: SimdScalars> Steps for Table<L> {
    fn nonce_points(&self, nonces: &[[u8; 32]]) -> (Vec<Scalar>, Vec<Scalar>) {
        let (mut points, mut scales) = (Vec::new(), Vec::new());
        for nonces in nonces.chunks(L::SLOTS) {
            let point = L::compiled(
                #[inline(always)]
                || self.multiply(|slot| for_slot(nonces, slot)),
            );
            points.extend(point.u.slots().take(nonces.len()));
            scales.extend(point.z.slots().take(nonces.len()));
        }
        (points, scales)
    }

    fn hashes(&self, poseidon: &Poseidon<5>, states: &[[Scalar; 5]]) -> Vec<Scalar> {
        in_slots(
            states,
            #[inline(always)]
            |state: [L; 5]| poseidon.permute(&mut Native, state)[1],
        )
    }
}

#[cfg(test)]
mod tests {
    use std::array::from_fn;

    use ff::Field;
    use jubjub::{AffinePoint, Fr};

    use super::*;
    use crate::poseidon::WIDTH_5;
    use crate::schnorr::coordinate;
    use crate::{hash, random_scalar};

    #[test]
    fn nonce_points_agree_with_the_librarys_multiplication() {
        // Scalars with one digit in every place, which between them reach each entry of the table.
        let repeated = (0..16)
            .map(|digit| (0..63).fold(Fr::zero(), |k, _| k * Fr::from(16) + Fr::from(digit)));
        let spread = std::iter::successors(Some(Fr::from(7)), |k| Some(k.square()));
        let scalars: Vec<_> = repeated.chain(spread.take(301)).flat_map(|k| [k, -k]).collect();
        let expected: Vec<_> = scalars
            .iter()
            .map(|k| coordinate(AffinePoint::from(generator() * k).get_u()))
            .collect();
        let nonces: Vec<_> = scalars.iter().map(Fr::to_bytes).collect();
        for engine in Engine::available() {
            let (points, scales) = steps(engine).nonce_points(&nonces);
            let divided = points.iter().zip(scales).map(|(u, z)| u * z.invert().unwrap());
            assert_eq!(divided.collect::<Vec<_>>(), expected, "{engine:?}");
        }
    }

    #[test]
    fn hashes_in_slots_agree_with_single_ones() {
        let states: Vec<[_; 5]> = (0..301).map(|_| from_fn(|_| random_scalar())).collect();
        let single = |&[tag, point, nullifier, state, terms]: &[Scalar; 5]| {
            hash::challenge(&mut Native, tag, point, [nullifier, state, terms])
        };
        let expected: Vec<_> = states.iter().map(single).collect();
        for engine in Engine::available() {
            assert_eq!(steps(engine).hashes(&WIDTH_5, &states), expected, "{engine:?}");
        }
    }
}
