//! Products of pairings. Every point must be on its curve, and those of G1 must be in G1. A point of
//! G2 is checked here, and the answer is `None` if it is the identity or outside the subgroup.

use std::array::from_fn;
use std::ops::{Div, Mul};
use std::slice;

use blst::blst_fp12;
use blstrs::{G1Affine, G2Affine};

use crate::engine::dispatch;
use crate::field::{Dodecic, Tower, has_slot};
use crate::miller::{FixedPairs, Pairs, miller_loop};
use crate::{Engine, FixedPair};

/// More would overflow the slots' unreduced sums: see `mul_by_monic_line`.
const MAX_FIXED: usize = 3;

/// Fewer products than this are finished sooner one after another, each spread over the slots.
pub const WORTH_A_ROW: usize = 3;

/// A product of pairings before its final exponentiation.
#[derive(Clone, Copy)]
pub struct MillerValue(blst_fp12);

/// An element of the pairing's target group, with the same value that blst gives it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Gt(pub blst_fp12);

impl Mul for MillerValue {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(self.0 * other.0)
    }
}

impl Gt {
    pub fn is_one(&self) -> bool {
        self.0 == blst_fp12::one()
    }
}

impl Mul for Gt {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        Self(self.0 * other.0)
    }
}

impl Div for Gt {
    type Output = Self;

    fn div(self, other: Self) -> Self {
        Self(self.0.mul(other.0.conjugate()))
    }
}

impl Engine {
    /// One value for all of `pairs` and `fixed` together. `fixed` has at most three entries.
    pub fn miller_product(
        self,
        pairs: &[(G1Affine, G2Affine)],
        fixed: &[FixedPair],
    ) -> Option<MillerValue> {
        assert!(fixed.len() <= MAX_FIXED);
        dispatch!(self, T => miller_product::<T>(pairs, fixed)).map(MillerValue)
    }

    /// One value for each pair. No answer depends on another pair's points.
    pub fn miller_each(self, pairs: &[(G1Affine, G2Affine)]) -> Vec<Option<MillerValue>> {
        dispatch!(self, T => miller_each::<T>(pairs))
    }

    pub fn final_exponentiation(self, value: &MillerValue) -> Gt {
        Gt(dispatch!(self, T => T::final_exponentiation(&value.0)))
    }

    /// Multiplies each value by the pairings beside it, and finishes it.
    pub fn finish_each(self, products: &[(MillerValue, [FixedPair; MAX_FIXED])]) -> Vec<Gt> {
        let finish_one = |(value, fixed): &(MillerValue, [FixedPair; MAX_FIXED])| {
            let fixed = self.miller_product(&[], fixed).expect("prepared points are in G2");
            self.final_exponentiation(&(*value * fixed))
        };
        let finish_row = |row: &[_]| match row.len() {
            ..WORTH_A_ROW => row.iter().map(finish_one).collect(),
            _ => dispatch!(self, T => finish_row::<T>(row)),
        };
        products.chunks(self.slots()).flat_map(finish_row).collect()
    }
}

fn miller_product<T: Tower>(
    pairs: &[(G1Affine, G2Affine)],
    fixed: &[FixedPair],
) -> Option<blst_fp12> {
    // Spare slots in the last row are free. A row of their own costs prepared points half as much.
    let fits = pairs.len() + fixed.len() <= pairs.len().next_multiple_of(T::SLOTS);
    let (as_ordinary, fixed) = fixed.split_at(if fits { fixed.len() } else { 0 });
    let pairs: Vec<_> =
        pairs.iter().copied().chain(as_ordinary.iter().map(|(p, q)| (*p, q.point))).collect();
    let mut rows: Vec<_> = pairs.chunks(T::SLOTS).map(Pairs::<T>::load).collect();

    let mut product: Option<blst_fp12> = None;
    miller_loop(&mut rows, &FixedPairs::load_all(fixed.chunks(T::SLOTS))).store(|slot, value| {
        if slot < pairs.len().max(fixed.len()).max(1) {
            product = Some(product.map_or(value, |product| product * value));
        }
    });
    product.filter(|_| rows.iter().all(|row| row.in_g2().count_ones() as usize == T::SLOTS))
}

fn miller_each<T: Tower>(pairs: &[(G1Affine, G2Affine)]) -> Vec<Option<MillerValue>> {
    let mut values = Vec::new();
    for row in pairs.chunks(T::SLOTS) {
        let mut row = Pairs::<T>::load(row);
        let value = miller_loop(slice::from_mut(&mut row), &[]);
        let members = row.in_g2();
        value.store(|slot, value| {
            values.push(has_slot(members, slot).then_some(MillerValue(value)))
        });
    }
    values.truncate(pairs.len());
    values
}

fn finish_row<T: Tower>(row: &[(MillerValue, [FixedPair; MAX_FIXED])]) -> Vec<Gt> {
    let columns: [Vec<_>; MAX_FIXED] = from_fn(|i| row.iter().map(|(_, fixed)| fixed[i]).collect());
    let fixed = miller_loop::<T>(&mut [], &FixedPairs::load_all(columns.iter().map(Vec::as_slice)));
    let product = T::Fp12::load(|slot| &row[slot % row.len()].0.0).times(&fixed);
    let mut values = Vec::new();
    product.final_exponentiation().store(|_, value| values.push(Gt(value)));
    values.truncate(row.len());
    values
}
