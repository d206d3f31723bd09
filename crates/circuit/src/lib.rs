//! The statement that every spend proves (C1 to C6), the bridge by which credit enters a new
//! generation of the refund key (K5 and K6), and Groth16 for those two.
//!
//! A provider runs [`setup`] for each generation, and [`setup_bridge`] for each but the first. A wallet
//! checks each key once (P3), and then turns each [`Witness`] into a proof with that key's [`Prover`].
//! The scheme of notes has smaller statements, in [`tree`]. Proofs are verified by `quietmeter-verifier`.

#[cfg(test)]
mod fixture;
mod gadgets;
mod groth16;
mod statement;
mod system;
mod test_keys;
pub mod tree;
#[cfg(test)]
mod vectors;
mod witness;

pub use groth16::{KeyError, Prover, ProvingKey, Trapdoor, setup, setup_bridge};
pub use witness::{ProveError, Witness};
