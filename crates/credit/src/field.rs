//! The scalar field of BLS12-381, in which every hash and constraint is computed.

use std::array::from_fn;
use std::iter::successors;
use std::ops::{Add, Mul, Sub};
use std::sync::LazyLock;

use blstrs::Scalar;
use ff::Field;
use quietmeter_curve::scalar::SimdScalars;
use quietmeter_protocol::Element;
use zeroize::Zeroizing;

/// What costs no constraint: field elements, or a circuit's sum of variables.
pub trait Linear:
    Clone + From<Scalar> + Add<Output = Self> + Sub<Output = Self> + Mul<Scalar, Output = Self>
{
    fn dot(values: &[Self], weights: &[Scalar]) -> Self {
        let terms = values.iter().zip(weights).map(|(value, weight)| value.clone() * *weight);
        terms.reduce(Add::add).unwrap_or_else(|| Scalar::ZERO.into())
    }

    /// `self + dot(values, weights)`, which is all that Poseidon does between S-boxes.
    fn plus_dot<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self {
        self + Self::dot(values, weights)
    }
}

impl<L: SimdScalars> Linear for L {
    #[inline(always)]
    fn plus_dot<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self {
        self.plus_products(values, weights)
    }
}

pub fn to_scalar(element: Element) -> Scalar {
    Scalar::from_bytes_le(element.as_bytes()).expect("an element is below the modulus")
}

pub fn to_element(scalar: Scalar) -> Element {
    Element::from_bytes(scalar.to_bytes_le()).expect("a scalar is below the modulus")
}

/// Use this and not `Scalar::shl`, which with a count of 0 shifts 2^32 times.
pub fn power_of_two(exponent: usize) -> Scalar {
    static POWERS: LazyLock<Vec<Scalar>> = LazyLock::new(|| {
        successors(Some(Scalar::ONE), |power| Some(power.double())).take(256).collect()
    });
    POWERS[exponent]
}

/// Lays fields of the given bit widths side by side, the first one lowest.
///
/// The result has one reading only if every field is known to fit its width.
pub fn pack<T: Linear, const N: usize>(fields: [T; N], widths: [u32; N]) -> T {
    let weights: [_; N] = from_fn(|i| power_of_two(widths[..i].iter().sum::<u32>() as usize));
    T::dot(&fields, &weights)
}

/// The inverse of [`pack`], or `None` if `packed` has a bit set above the last field.
pub(crate) fn unpack<const N: usize>(packed: Scalar, widths: [u32; N]) -> Option<[u128; N]> {
    let bytes = packed.to_bytes_le();
    let mut bits = (0..256).map(|at| u128::from(bytes[at / 8] >> (at % 8) & 1));
    let fields = widths.map(|width| (0..width).zip(&mut bits).map(|(at, bit)| bit << at).sum());
    bits.all(|bit| bit == 0).then_some(fields)
}

/// A uniform non-zero scalar from the operating system.
pub fn random_scalar() -> Scalar {
    loop {
        let mut bytes = Zeroizing::new([0; 32]);
        getrandom::fill(&mut *bytes).expect("the operating system has randomness");
        bytes[31] &= 0x7f;
        let candidate = Scalar::from_bytes_le(&bytes).into_option();
        if let Some(scalar) = candidate.filter(|scalar| *scalar != Scalar::ZERO) {
            return scalar;
        }
    }
}
