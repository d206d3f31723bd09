//! The points at which constraints are evaluated, and Fourier transforms over them.
//!
//! Their number is three times a power of two. The next power of two would make the quotient, which
//! is the largest sum in a proof, a third longer.

use std::iter::successors;
use std::sync::OnceLock;

use blstrs::Scalar;
use ff::{BatchInvert, Field, PrimeField};
use quietmeter_curve::scalar::SimdScalars;
use rayon::prelude::*;

/// For the statements that check no signature.
pub static SMALL: Domain = Domain(11);
pub static LARGE: Domain = Domain(12);

/// Below this many values, handing half of a transform to another thread costs more than it saves.
const PARALLEL_SIZE: usize = 1024;

/// How many times two divides its size.
pub struct Domain(usize);

pub fn powers(base: Scalar) -> impl Iterator<Item = Scalar> {
    successors(Some(Scalar::ONE), move |power| Some(power * base))
}

impl Domain {
    pub const fn size(&self) -> usize {
        3 << self.0
    }

    /// The field's generator, raised to (modulus - 1) / size, and all its powers.
    fn points(&self) -> &'static [Scalar] {
        static POINTS: [OnceLock<Vec<Scalar>>; 2] = [const { OnceLock::new() }; 2];
        POINTS[self.0 - SMALL.0].get_or_init(|| {
            let exponent = (-self.size_inverse()).to_bytes_le();
            let limbs: Vec<_> =
                exponent.as_chunks().0.iter().map(|limb| u64::from_le_bytes(*limb)).collect();
            powers(Scalar::MULTIPLICATIVE_GENERATOR.pow_vartime(limbs)).take(self.size()).collect()
        })
    }

    pub fn vanishing(&self, at: Scalar) -> Scalar {
        at.pow_vartime([self.size() as u64]) - Scalar::ONE
    }

    /// For each point, the value at `at` of the polynomial that is 1 there and 0 at the others.
    pub fn lagrange(&self, at: Scalar) -> Vec<Scalar> {
        let mut values: Vec<_> = self.points().iter().map(|point| at - point).collect();
        values.iter_mut().batch_invert();
        let scale = self.vanishing(at) * self.size_inverse();
        values
            .iter_mut()
            .zip(self.points().iter())
            .for_each(|(value, point)| *value *= point * scale);
        values
    }

    /// The coefficients of the polynomial with these values at the first points, and 0 at the rest.
    pub fn interpolate(&self, values: &[Scalar]) -> Vec<Scalar> {
        self.interpolate_scaled(values, Scalar::ONE, Scalar::ONE)
    }

    /// The coefficients of `(a * b - c) / Z`, from the sides of constraints that all hold.
    pub fn quotient(&self, [a, b, c]: &[Vec<Scalar>; 3]) -> Vec<Scalar> {
        // On the shifted points `X^size` is a constant, `k`. With `ab = c + h * Z`, the product's values
        // there are those of `c + h * (k - 1)`, whose degree is low enough to interpolate.
        let shift = Scalar::MULTIPLICATIVE_GENERATOR;
        let scale = self.vanishing(shift).invert().expect("the shift is not in the domain");
        let shifted = |side| self.evaluate(&self.interpolate_scaled(side, Scalar::ONE, shift));
        let ((a, b), c) = rayon::join(
            || rayon::join(|| shifted(a), || shifted(b)),
            || self.interpolate_scaled(c, scale, Scalar::ONE),
        );
        let product: Vec<_> = a.par_iter().zip(b).map(|(a, b)| a * b).collect();
        let mut quotient =
            self.interpolate_scaled(&product, scale, shift.invert().expect("it is not zero"));
        quotient.iter_mut().zip(c).for_each(|(coefficient, c)| *coefficient -= c);
        quotient.truncate(self.size() - 1);
        quotient
    }

    fn size_inverse(&self) -> Scalar {
        Scalar::from(self.size() as u64).invert().expect("the size is not zero")
    }

    /// The coefficients of `scale * p(shift * X)`, where `p` interpolates `values`.
    fn interpolate_scaled(&self, values: &[Scalar], scale: Scalar, shift: Scalar) -> Vec<Scalar> {
        let mut coefficients = self.evaluate(values);
        coefficients[1..].reverse();
        let mut factor = scale * self.size_inverse();
        for coefficient in &mut coefficients {
            (*coefficient, factor) = (coefficient.times(factor), factor.times(shift));
        }
        coefficients
    }

    fn evaluate(&self, coefficients: &[Scalar]) -> Vec<Scalar> {
        assert!(coefficients.len() <= self.size(), "the statement fits the domain");
        let mut values = vec![Scalar::ZERO; self.size()];
        transform(coefficients, 0, &mut values, self.points());
        values
    }
}

/// Evaluates the polynomial of every `stride`th coefficient from `first`, at every `stride`th point.
fn transform(coefficients: &[Scalar], first: usize, values: &mut [Scalar], points: &[Scalar]) {
    let stride = points.len() / values.len();
    if let [v0, v1, v2] = values {
        let coefficient = |k| coefficients.get(first + k * stride).copied().unwrap_or_default();
        let (c0, c1, c2) = (coefficient(0), coefficient(1), coefficient(2));
        // A cube root of unity `w` has `w^2 = -1 - w`, so one product serves both values.
        let turn = (c1 - c2) * points[stride];
        (*v0, *v1, *v2) = (c0 + c1 + c2, c0 - c2 + turn, c0 - c1 - turn);
        return;
    }
    let (even, odd) = values.split_at_mut(values.len() / 2);
    if even.len() >= PARALLEL_SIZE {
        rayon::join(
            || transform(coefficients, first, even, points),
            || transform(coefficients, first + stride, odd, points),
        );
    } else {
        transform(coefficients, first, even, points);
        transform(coefficients, first + stride, odd, points);
    }
    for ((even, odd), point) in even.iter_mut().zip(odd).zip(points.iter().step_by(stride)) {
        let turned = odd.times(*point);
        *odd = *even;
        *odd -= &turned;
        *even += &turned;
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::{Linear, random_scalar};

    use super::*;

    #[test]
    fn the_points_are_distinct_roots_of_the_vanishing_polynomial() {
        for domain in [&SMALL, &LARGE] {
            assert_eq!(domain.vanishing(domain.points()[1]), Scalar::ZERO);
            assert!(domain.points()[1..].iter().all(|point| *point != Scalar::ONE));
        }
    }

    #[test]
    fn the_quotient_divides_exactly() {
        for domain in [&SMALL, &LARGE] {
            let random = || (0..domain.size() - 5).map(|_| random_scalar()).collect::<Vec<_>>();
            let (a, b) = (random(), random());
            let c = a.iter().zip(&b).map(|(a, b)| a * b).collect();
            let sides = [a, b, c];

            let at = random_scalar();
            let (basis, powers) =
                (domain.lagrange(at), Vec::from_iter(powers(at).take(domain.size())));
            let [a, b, c] = sides.each_ref().map(|side| Scalar::dot(side, &basis));
            assert_eq!(Scalar::dot(&domain.interpolate(&sides[0]), &powers), a);
            let quotient = Scalar::dot(&domain.quotient(&sides), &powers);
            assert_eq!(quotient * domain.vanishing(at), a * b - c);
        }
    }
}
