//! The points at which constraints are evaluated, and Fourier transforms over them.
//!
//! There are 3 * 2^12 of them. The next power of two would make the quotient, which is the largest
//! sum in a proof, a third longer.

use std::iter::successors;
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::{BatchInvert, Field, PrimeField};
use quietmeter_curve::scalar::SimdScalars;
use rayon::prelude::*;

const TWOS: u32 = 12;
pub const SIZE: usize = 3 << TWOS;

/// Below this many values, handing half of a transform to another thread costs more than it saves.
const PARALLEL_SIZE: usize = 1024;

/// The field's generator, raised to (modulus - 1) / `SIZE`, and all its powers.
static POINTS: LazyLock<Vec<Scalar>> = LazyLock::new(|| {
    let exponent =
        (-Scalar::from(SIZE as u64).invert().expect("the size is not zero")).to_bytes_le();
    let limbs: Vec<_> =
        exponent.as_chunks().0.iter().map(|limb| u64::from_le_bytes(*limb)).collect();
    powers(Scalar::MULTIPLICATIVE_GENERATOR.pow_vartime(limbs)).take(SIZE).collect()
});

pub fn powers(base: Scalar) -> impl Iterator<Item = Scalar> {
    successors(Some(Scalar::ONE), move |power| Some(power * base))
}

pub fn vanishing(at: Scalar) -> Scalar {
    at.pow_vartime([SIZE as u64]) - Scalar::ONE
}

/// For each point, the value at `at` of the polynomial that is 1 there and 0 at the others.
pub fn lagrange(at: Scalar) -> Vec<Scalar> {
    let mut values: Vec<_> = POINTS.iter().map(|point| at - point).collect();
    values.iter_mut().batch_invert();
    let scale = vanishing(at) * size_inverse();
    values.iter_mut().zip(POINTS.iter()).for_each(|(value, point)| *value *= point * scale);
    values
}

/// The coefficients of the polynomial with these values at the first points, and 0 at the rest.
pub fn interpolate(values: &[Scalar]) -> Vec<Scalar> {
    interpolate_scaled(values, Scalar::ONE, Scalar::ONE)
}

/// The coefficients of `(a * b - c) / Z`, from the sides of constraints that all hold.
pub fn quotient([a, b, c]: &[Vec<Scalar>; 3]) -> Vec<Scalar> {
    // On the shifted points `X^SIZE` is a constant, `k`. With `ab = c + h * Z`, the product's values
    // there are those of `c + h * (k - 1)`, whose degree is low enough to interpolate.
    let shift = Scalar::MULTIPLICATIVE_GENERATOR;
    let scale = vanishing(shift).invert().expect("the shift is not in the domain");
    let shifted = |side| evaluate(&interpolate_scaled(side, Scalar::ONE, shift));
    let ((a, b), c) = rayon::join(
        || rayon::join(|| shifted(a), || shifted(b)),
        || interpolate_scaled(c, scale, Scalar::ONE),
    );
    let product: Vec<_> = a.par_iter().zip(b).map(|(a, b)| a * b).collect();
    let mut quotient = interpolate_scaled(&product, scale, shift.invert().expect("it is not zero"));
    quotient.iter_mut().zip(c).for_each(|(coefficient, c)| *coefficient -= c);
    quotient.truncate(SIZE - 1);
    quotient
}

fn size_inverse() -> Scalar {
    Scalar::from(SIZE as u64).invert().expect("the size is not zero")
}

/// The coefficients of `scale * p(shift * X)`, where `p` interpolates `values`.
fn interpolate_scaled(values: &[Scalar], scale: Scalar, shift: Scalar) -> Vec<Scalar> {
    let mut coefficients = evaluate(values);
    coefficients[1..].reverse();
    let mut factor = scale * size_inverse();
    for coefficient in &mut coefficients {
        (*coefficient, factor) = (coefficient.times(factor), factor.times(shift));
    }
    coefficients
}

fn evaluate(coefficients: &[Scalar]) -> Vec<Scalar> {
    assert!(coefficients.len() <= SIZE, "the statement fits the domain");
    let mut values = vec![Scalar::ZERO; SIZE];
    transform(coefficients, 0, &mut values, &POINTS);
    values
}

/// Evaluates the polynomial of every `stride`th coefficient from `first`, at every `stride`th point.
fn transform(coefficients: &[Scalar], first: usize, values: &mut [Scalar], points: &[Scalar]) {
    let stride = SIZE / values.len();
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
        assert_eq!(vanishing(POINTS[1]), Scalar::ZERO);
        assert!(POINTS[1..].iter().all(|point| *point != Scalar::ONE));
    }

    #[test]
    fn the_quotient_divides_exactly() {
        let random = || (0..SIZE - 5).map(|_| random_scalar()).collect::<Vec<_>>();
        let (a, b) = (random(), random());
        let c = a.iter().zip(&b).map(|(a, b)| a * b).collect();
        let sides = [a, b, c];

        let at = random_scalar();
        let (basis, powers) = (lagrange(at), powers(at).take(SIZE).collect::<Vec<_>>());
        let [a, b, c] = sides.each_ref().map(|side| Scalar::dot(side, &basis));
        assert_eq!(Scalar::dot(&interpolate(&sides[0]), &powers), a);
        assert_eq!(Scalar::dot(&quotient(&sides), &powers) * vanishing(at), a * b - c);
    }
}
