//! The subgroup check in G1, and the multiplication by a randomizer that shares its doublings.
//!
//! A point of the curve is in G1 exactly when `(β x, y) = -z² (x, y)`, for the right cube root of
//! one `β` (Scott's test, which blst also uses).

use std::sync::LazyLock;

use blst::blst_fp;
use blstrs::G1Affine;
use group::{Curve, CurveAffine};

use crate::engine::dispatch;
use crate::field::{Field, Mask, Tower, has_slot, mask_of};
use crate::point::{Affine, Coordinates, Jacobian, Projective};
use crate::portable::Fp;
use crate::randomizer::{BITS_PER_DIGIT, DIGITS_PER_HALF, Digit, LAMBDA, SHIFTS};
use crate::{Engine, Randomizer, z_bit};

/// `1`, `β` and `β²`: multiplying a point of G1 by `λ^k` multiplies its `x` by `β^k`.
pub(crate) static BETA_POWERS: LazyLock<[blst_fp; 3]> = LazyLock::new(|| {
    let generator = G1Affine::generator();
    let rotated = (generator * *LAMBDA).to_affine();
    let beta = Fp(*rotated.xy()[0]) * Fp(*generator.xy()[0]).invert().expect("x is not zero");
    [Fp::one().0, beta.0, beta.square().0]
});

impl Engine {
    /// Whether each point, which must be on the curve, is in G1 and is not the identity.
    pub fn in_g1(self, points: &[G1Affine]) -> Vec<bool> {
        dispatch!(self, T => in_g1::<<T as Tower>::Fp>(points))
    }

    /// Each point times its randomizer, or `None` where [`Engine::in_g1`] would say no.
    pub fn check_and_scale(self, points: &[(&G1Affine, &Randomizer)]) -> Vec<Option<G1Affine>> {
        dispatch!(self, T => check_and_scale::<<T as Tower>::Fp>(points))
    }
}

fn in_g1<F: Field<Plain = blst_fp>>(points: &[G1Affine]) -> Vec<bool> {
    let check = |group: &[G1Affine]| {
        let members = members::<F>(&Affine::load(group.len(), |slot| &group[slot]), |_, _, _| ());
        (0..group.len()).map(move |slot| has_slot(members, slot))
    };
    points.chunks(F::SLOTS).flat_map(check).collect()
}

fn check_and_scale<F: Field<Plain = blst_fp>>(
    points: &[(&G1Affine, &Randomizer)],
) -> Vec<Option<G1Affine>> {
    let (masks, scaled): (Vec<Mask>, Vec<Projective<F>>) = points
        .chunks(F::SLOTS)
        .map(|group| {
            let mut sum = DigitSum::new();
            let point = Affine::load(group.len(), |slot| group[slot].0);
            let members = members(&point, |half, bit, power| {
                let (place, shift) = (bit / BITS_PER_DIGIT, bit % BITS_PER_DIGIT);
                if place < DIGITS_PER_HALF && shift < SHIFTS {
                    sum.offer(power, shift, group.len(), |slot| group[slot].1.halves[half][place]);
                }
            });
            (members, sum.finish())
        })
        .unzip();
    let scaled = Projective::normalize(&scaled).into_iter().take(points.len()).enumerate();
    scaled.map(|(i, point)| has_slot(masks[i / F::SLOTS], i % F::SLOTS).then_some(point)).collect()
}

/// Runs the test, and on the way shows `visit` the point `|z|^half 2^bit point` for both halves and 64 bits.
fn members<F: Field<Plain = blst_fp>>(
    point: &Affine<F>,
    mut visit: impl FnMut(usize, usize, &Jacobian<F>),
) -> Mask {
    let mut multiple = point.to_projective();
    for half in 0..2 {
        let mut power = multiple.to_jacobian();
        let mut sum: Option<Projective<F>> = None;
        for bit in 0..64 {
            visit(half, bit, &power);
            if z_bit(bit) {
                let term = power.to_projective();
                sum = Some(sum.map_or(term, |sum| sum.add(&term)));
            }
            if bit < 63 {
                power.double();
            }
        }
        multiple = sum.expect("z is not zero");
    }
    let Projective { x, y, z } = multiple;
    let same_x = (point.x * F::splat(&BETA_POWERS[1]) * z - x).zero_slots();
    let opposite_y = (point.y * z + y).zero_slots();
    // All zeros, which the identity turns into, would satisfy both equations.
    same_x & opposite_y & !z.zero_slots()
}

/// A sum of points, each times a digit. The factor `1 - λ` is applied once, at the end.
struct DigitSum<F> {
    short: Projective<F>,
    long: Projective<F>,
    /// In each slot, the point at the shift that its next digit asks for.
    shifted: Jacobian<F>,
    beta_powers: [F; 3],
}

impl<F: Field<Plain = blst_fp>> DigitSum<F> {
    fn new() -> Self {
        let beta_powers = BETA_POWERS.each_ref().map(F::splat);
        let identity = Projective::identity();
        Self { short: identity, long: identity, shifted: identity.to_jacobian(), beta_powers }
    }

    /// Takes a place's point at each shift in turn, and adds the place's term after the last.
    fn offer(
        &mut self,
        point: &Jacobian<F>,
        shift: usize,
        slots: usize,
        digit: impl Fn(usize) -> Digit,
    ) {
        self.shifted.take_slots(mask_of(slots, |slot| digit(slot).shift() == shift), point);
        if shift == SHIFTS - 1 {
            self.add(&self.shifted.to_projective(), slots, digit);
        }
    }

    fn add(&mut self, point: &Projective<F>, slots: usize, digit: impl Fn(usize) -> Digit) {
        let long = mask_of(slots, |slot| digit(slot).is_long());
        let negative = mask_of(slots, |slot| digit(slot).is_negative());
        let [once, twice] = [1, 2].map(|k| mask_of(slots, |slot| digit(slot).rotation() == k));
        F::kernel(
            #[inline(always)]
            || {
                let [one, beta, beta_squared] = &self.beta_powers;
                let rotation = F::select(once, beta, &F::select(twice, beta_squared, one));
                let term = Projective {
                    x: point.x * rotation,
                    y: point.y.negate_where(negative),
                    z: point.z,
                };
                let sum = Projective::select(long, &self.long, &self.short).add(&term);
                self.long = Projective::select(long, &sum, &self.long);
                self.short = Projective::select(long, &self.short, &sum);
            },
        );
    }

    fn finish(&self) -> Projective<F> {
        let Projective { x, y, z } = self.long;
        let minus_lambda_long = Projective { x: x * self.beta_powers[1], y: -y, z };
        self.short.add(&self.long).add(&minus_lambda_long)
    }
}
