//! Many points of G1, each times a whole scalar of its own.

use blst::blst_fp;
use blstrs::{G1Affine, Scalar};

use crate::Engine;
use crate::digits::{HALF_BITS, Radix, Signed};
use crate::engine::dispatch;
use crate::field::{Field, Mask, Tower};
use crate::point::{Affine, Projective};
use crate::subgroup::BETA_POWERS;

const RADIX: Radix = Radix { bits: 4, span: HALF_BITS };
const RANKS: usize = 8;

impl Engine {
    /// Each point times its scalar. The result means nothing for a point that fails [`Engine::in_g1`].
    pub fn vartime_scale(self, terms: &[(G1Affine, Scalar)]) -> Vec<G1Affine> {
        if self == Self::PORTABLE {
            return terms.iter().map(|(point, scalar)| (point * scalar).into()).collect();
        }
        dispatch!(self, T => scale::<<T as Tower>::Fp>(terms))
    }
}

fn scale<F: Field<Plain = blst_fp>>(terms: &[(G1Affine, Scalar)]) -> Vec<G1Affine> {
    let rows: Vec<_> = terms.chunks(F::SLOTS).map(scale_row::<F>).collect();
    let mut scaled = Projective::normalize(&rows);
    scaled.truncate(terms.len());
    scaled
}

/// A scalar is `low - λ high`, and both halves share one run of doublings.
fn scale_row<F: Field<Plain = blst_fp>>(terms: &[(G1Affine, Scalar)]) -> Projective<F> {
    let (recode, beta) = (RADIX.recoder(), F::splat(&BETA_POWERS[1]));
    let mut table = [Affine::<F>::load(terms.len(), |slot| &terms[slot].0).to_projective(); RANKS];
    (1..RANKS).for_each(|rank| table[rank] = table[rank - 1].add(&table[0]));
    let digits: Vec<_> = terms.iter().map(|it| Signed::new(&it.1).halves().map(&recode)).collect();

    let mut total = Projective::<F>::identity();
    for place in (0..RADIX.places()).rev() {
        let mut doubled = total.to_jacobian();
        (0..RADIX.bits).for_each(|_| doubled.double());
        // Those formulas turn the identity into all zeros.
        total = Projective::select(total.z.zero_slots(), &total, &doubled.to_projective());
        for half in 0..2 {
            let (mut ranks, mut negative): ([Mask; RANKS], Mask) = <_>::default();
            for (slot, digits) in digits.iter().enumerate() {
                let Some(digit) = digits[half].at(place) else { continue };
                ranks[digit.rank] |= 1 << slot;
                negative |= Mask::from(digit.negative != (half == 1)) << slot;
            }
            let term = F::kernel(
                #[inline(always)]
                || {
                    let mut term = Projective::identity();
                    for (mask, entry) in ranks.iter().zip(&table) {
                        term = Projective::select(*mask, entry, &term);
                    }
                    let x = if half == 1 { term.x * beta } else { term.x };
                    Projective { x, y: term.y.negate_where(negative), z: term.z }
                },
            );
            total = total.add(&term);
        }
    }
    total
}
