//! The engines with several slots: eight on AVX-512 IFMA, and four on AVX2.
//!
//! Each supplies integer arithmetic through [`Limbs`]. The fields above that are written once.
//!
//! # Safety
//!
//! Everything here needs its engine's instruction set. The module's only exports are [`Ifma`] and
//! [`Avx2`], which the rest of the crate names in one place: the arm of `dispatch!` for an engine that
//! was built after that instruction set was detected. That is the argument for every call in `slots!`.

/// Calls a function that needs the engine's instruction set.
macro_rules! slots {
    ($call:expr) => {
        // SAFETY: see the note on the `simd` module.
        unsafe { $call }
    };
}

/// Repeats `$body` for each value. A loop that stayed a loop would keep the limbs out of registers.
macro_rules! unroll {
    ($i:ident in 0..7 $body:block) => { unroll!($i in [0 1 2 3 4 5 6] $body) };
    ($i:ident in 0..8 $body:block) => { unroll!($i in [0 1 2 3 4 5 6 7] $body) };
    ($i:ident in 0..14 $body:block) => { unroll!($i in [0 1 2 3 4 5 6 7 8 9 10 11 12 13] $body) };
    ($i:ident in [$($value:literal)*] $body:block) => { $({ let $i: usize = $value; $body })* };
}

/// Works `$value` out and builds its factor in the scratch space, all in the engine's instruction set.
macro_rules! factor_in {
    ($scratch:ident, $value:expr) => {
        $scratch.factor(
            #[inline(always)]
            || $value,
        )
    };
}

mod avx2;
mod final_exp;
mod fp;
mod fp12;
mod fp2;
mod ifma;
#[cfg(test)]
mod tests;

use blst::blst_fp;

use crate::field::Mask;
pub(crate) use avx2::Avx2;
use fp2::{Factor2, Fp2};
pub(crate) use ifma::Ifma;

/// One integer modulo p in each slot, in Montgomery form, with signed limbs whose carries are put
/// off. The limit on sums is the one that `Field` states.
///
/// # Safety
///
/// Every function needs the engine's instruction set.
pub(crate) trait Limbs: Copy + Sync + 'static {
    /// An operand made ready to multiply.
    type Factor: Copy;
    /// A product in Fp2, before its reductions.
    type Unreduced;
    const SLOTS: usize;

    unsafe fn kernel<R>(formula: impl FnOnce() -> R) -> R;

    unsafe fn zero() -> Self;
    unsafe fn one() -> Self;
    unsafe fn load<'a>(slot: impl Fn(usize) -> &'a blst_fp) -> Self;
    unsafe fn splat(value: &blst_fp) -> Self;
    unsafe fn store(&self) -> impl AsRef<[blst_fp]>;

    unsafe fn add(&self, other: &Self) -> Self;
    unsafe fn sub(&self, other: &Self) -> Self;
    unsafe fn select(mask: Mask, if_set: &Self, if_clear: &Self) -> Self;
    unsafe fn tidy(&self) -> Self;
    unsafe fn zero_slots(&self) -> Mask;

    unsafe fn complex_factor(real: &Self, imaginary: &Self) -> Factor2<Self>;

    // These stay out of line. Inlined, they would push a pairing out of the instruction cache.

    unsafe fn multiply(a: &Self, b: &Self) -> Self;
    unsafe fn square(a: &Self) -> Self;
    /// `a b + c d`, under one reduction.
    unsafe fn dot(a: &Self, b: &Self, c: &Self, d: &Self) -> Self;
    unsafe fn complex_multiply(left: &Fp2<Self>, right: &Fp2<Self>) -> Fp2<Self>;
    unsafe fn complex_square(value: &Fp2<Self>) -> Fp2<Self>;
    /// For several sums to start from.
    unsafe fn complex_product(a: &Factor2<Self>, b: &Factor2<Self>) -> Self::Unreduced;
    /// A sum of products in Fp2, for three integer products each and two reductions in all. With
    /// `start` there may be three, or six on IFMA.
    unsafe fn complex_dot(
        sum: &mut Fp2<Self>,
        start: Option<&Self::Unreduced>,
        pairs: &[(&Factor2<Self>, &Factor2<Self>)],
    );
}
