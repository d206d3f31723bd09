//! The wallet's rules. No clock, socket, file or thread is here: the time and what was heard come
//! in as arguments, and what to do next goes out as a value. `clippy.toml` keeps it so.
//!
//! `quietmeter-wallet` carries that out with real proofs, files and gateways, and is the crate that
//! programs use. The tests' `model` carries it out on a model store, in an order that a seed decides.

pub mod consent;
pub mod delivery;
pub mod deposits;
pub mod error;
pub mod heads;
pub mod limits;
#[cfg(test)]
pub mod model;
pub mod money;
pub mod notes;
pub mod once;
pub mod purses;
pub mod stored;
pub mod words;

pub use quietmeter_client_core::{Millis, after, answer, elapsed, options, relief, request};

#[cfg(test)]
fn seeded() -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config { rng_seed, failure_persistence: None, ..Default::default() }
}
