//! Groth16: setup, the proving key and its check, and the prover of the first scheme's two statements.
//!
//! `u_j`, `v_j` and `w_j` are the polynomials of variable `j` on the three sides of the constraints,
//! and `Z` is the polynomial that vanishes on the [`domain`].

pub mod check;
pub mod domain;
mod key;
mod points;
mod prover;
pub mod setup;
#[cfg(test)]
pub mod subverted;
mod sums;
#[cfg(test)]
mod tests;

pub use self::key::{KeyError, ProvingKey};
pub use self::points::{Points, Reader, Shape};
pub use self::prover::Prover;
pub use self::setup::{Trapdoor, setup, setup_bridge};
