//! The *tree proofs* of the scheme of notes: that a note's owner has a deposit under a root.
//!
//! They are Groth16 with two committed inputs, the owner and the credit. None holds the request or a
//! key of its own generation, so one proof can be shown with any number of spends.

mod key;
mod prover;
mod statement;
#[cfg(test)]
mod tests;
mod witness;

pub use self::key::TreeKey;
pub use self::prover::{TreeProver, Unblinded};
pub use self::statement::{Inputs, TreeStatement};
pub use self::witness::{Crossing, Standing};
