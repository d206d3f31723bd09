//! Spends that show a keyed signature, a *note*, in place of proving a circuit. `docs/notes.md`
//! specifies them. Nothing here has a clock, a socket, a file or a thread of its own.
//!
//! A provider makes a generation's key files with [`set_up`] and [`set_up_crossing`]. A wallet checks
//! each once, turns a [`Plan`] into a spend with its [`Prover`], and reads the refund ticket with its
//! [`Account`]. A gateway judges spends with a [`Verifier`], and signs with an [`Issuer`].

mod files;
mod gateway;
pub mod group;
mod keys;
mod message;
pub mod statement;
mod table;
#[cfg(test)]
mod tests;
mod wallet;

pub use files::{check_crossing_file, check_crossing_setup, set_up, set_up_crossing};
pub use gateway::{Beside, Issuer, Offer, Rejection, Verifier};
pub use keys::{
    Design, KeyError, KeyName, MOST_LIFETIME, PublicKeys, SecretKeys, check_lookbacks, public_key,
};
pub use quietmeter_circuit::ProveError;
pub use quietmeter_circuit::tree::{Crossing, Standing, TreeStatement};
pub use wallet::{
    Account, Address, CrossingProver, Draft, Entry, Funds, Homes, Lead, MOST_LEFT, Note, Plan,
    Prover, Scene, Send, Settled, Transfer, TreeProof, Unreadable, Use,
};
