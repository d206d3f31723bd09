//! Hashing a row of the tree in SIMD slots.

use blstrs::Scalar;
use quietmeter_curve::Engine;
use quietmeter_curve::scalar::{ScalarWork, SimdScalars};

use super::{ARITY, Leaf};
use crate::poseidon::Native;
use crate::simd::in_slots;
use crate::{hash, to_scalar};

/// [`Leaf::hash`] of each.
pub fn leaves(leaves: &[Leaf]) -> Vec<Scalar> {
    let words = |leaf: &Leaf| [to_scalar(leaf.commitment.0), leaf.amount.nanos().into()];
    Engine::detect().on_simd_scalars(Row::Leaves(&leaves.iter().map(words).collect::<Vec<_>>()))
}

/// The parent of each whole family in `row`.
pub fn parents(row: &[Scalar]) -> Vec<Scalar> {
    Engine::detect().on_simd_scalars(Row::Families(row.as_chunks().0))
}

enum Row<'a> {
    Leaves(&'a [[Scalar; 2]]),
    Families(&'a [[Scalar; ARITY]]),
}

impl ScalarWork for Row<'_> {
    type Output = Vec<Scalar>;

    fn run<L: SimdScalars>(self) -> Vec<Scalar> {
        match self {
            Self::Leaves(leaves) => in_slots(
                leaves,
                #[inline(always)]
                |[commitment, amount]: [L; 2]| hash::leaf(&mut Native, commitment, amount),
            ),
            Self::Families(families) => in_slots(
                families,
                #[inline(always)]
                |children: [L; ARITY]| hash::node(&mut Native, children),
            ),
        }
    }
}
