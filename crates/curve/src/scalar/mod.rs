//! The scalar field, several elements at a time, for hashing and signing.
//!
//! Unlike the rest of this crate it runs in constant time: no branch or address depends on a value
//! or on an index given to [`SimdScalars::select`].

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod ifma;
mod portable;
#[cfg(test)]
mod tests;

use std::ops::{Add, Mul, Sub};

use blstrs::Scalar;

use crate::engine::{Engine, Kind};

/// The number of elements that [`SimdScalars::select`] chooses from.
pub const CHOICES: usize = 16;

/// Elements side by side. A [`Scalar`] is the case of one slot, and converts to all slots equal.
pub trait SimdScalars:
    Copy
    + Send
    + Sync
    + 'static
    + From<Scalar>
    + Add<Output = Self>
    + Sub<Output = Self>
    + Mul<Scalar, Output = Self>
{
    const SLOTS: usize;

    fn from_fn(slot: impl FnMut(usize) -> Scalar) -> Self;

    fn slots(self) -> impl Iterator<Item = Scalar>;

    fn times(self, other: Self) -> Self;

    /// `self` plus up to five products, which share one reduction.
    fn plus_products<const N: usize>(self, values: &[Self; N], weights: &[Scalar; N]) -> Self;

    /// In each slot, the element of `table` that `index` names for it. The table's slots, end to
    /// end, are [`CHOICES`] elements.
    fn select(table: &[Self], index: impl FnMut(usize) -> u8) -> Self;

    /// Runs `formula` compiled for these slots' instructions, so that their operations can inline.
    fn compiled<R>(formula: impl FnOnce() -> R) -> R;
}

/// Work that can be done on any kind of SIMD scalars. It stands in for a closure, which cannot be generic.
pub trait ScalarWork {
    type Output;

    fn run<L: SimdScalars>(self) -> Self::Output;
}

impl Engine {
    pub fn on_simd_scalars<W: ScalarWork>(self, work: W) -> W::Output {
        match self.kind() {
            Kind::Portable => work.run::<Scalar>(),
            #[cfg(target_arch = "x86_64")]
            Kind::Avx2 => work.run::<Scalar>(),
            #[cfg(target_arch = "x86_64")]
            Kind::Ifma => work.run::<ifma::Eight>(),
        }
    }
}
