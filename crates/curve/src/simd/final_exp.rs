//! The final exponentiation, for either layout of Fp12.

use crate::z_bit;

pub(super) trait Exponentiable: Copy {
    fn times(&self, other: &Self) -> Self;
    /// Zero gives zero.
    fn inverse(&self) -> Self;
    /// Raises to the power `p⁶`, which inverts an element of the cyclotomic subgroup.
    fn conjugated(&self) -> Self;
    /// Raises to the power `p`.
    fn frobenius(&self) -> Self;
    /// Right only in the cyclotomic subgroup.
    fn cyclotomic_square(&mut self);
}

/// Raises to the power `(p⁶ - 1)(p² + 1)`, and then to `3 (p⁴ - p² + 1) / r`, which Hayashida,
/// Hayasaka and Teruya write as `(z - 1)² (z + p) (z² + p² - 1) + 3`.
pub(super) fn final_exponentiation<F: Exponentiable>(value: &F) -> F {
    let unitary = value.conjugated().times(&value.inverse());
    let base = unitary.frobenius().frobenius().times(&unitary);

    let to_z_minus_one = |f: &F| to_z(f).times(&f.conjugated());
    let f = to_z_minus_one(&to_z_minus_one(&base));
    let f = to_z(&f).times(&f.frobenius());
    let f = to_z(&to_z(&f)).times(&f.frobenius().frobenius()).times(&f.conjugated());

    let mut square = base;
    square.cyclotomic_square();
    f.times(&square).times(&base)
}

fn to_z<F: Exponentiable>(base: &F) -> F {
    let mut power = *base;
    for bit in (0..63).rev() {
        power.cyclotomic_square();
        if z_bit(bit) {
            power = power.times(base);
        }
    }
    power.conjugated()
}
