//! Groth16 for the two statements: setup, the proving key and its check, and the prover.
//!
//! `u_j`, `v_j` and `w_j` are the polynomials of variable `j` on the three sides of the constraints,
//! and `Z` is the polynomial that vanishes on the [`domain`].

mod check;
mod domain;
mod key;
mod prover;
mod setup;
#[cfg(test)]
mod subverted;
mod sums;
#[cfg(test)]
mod tests;

pub use self::key::{KeyError, ProvingKey};
pub use self::prover::{Prepared, Prover};
pub use self::setup::{Trapdoor, setup, setup_bridge};
