//! The wallet's rules. No clock, socket, file or thread is here: the time and what was heard come
//! in as arguments, and what to do next goes out as a value. `clippy.toml` keeps it so.
//!
//! `quietmeter-wallet` carries that out with real proofs, files and gateways, and is the crate that
//! programs use. The tests' `model` carries it out on a model store, in an order that a seed decides.

pub mod address;
pub mod answer;
pub mod consent;
pub mod delivery;
pub mod deposits;
pub mod error;
pub mod forecast;
pub mod heads;
pub mod keyring;
pub mod lanes;
pub mod limits;
#[cfg(test)]
pub mod model;
pub mod notes;
pub mod once;
pub mod options;
pub mod purses;
pub mod request;
pub mod resume;
pub mod salts;
pub mod slip_pages;
pub mod stored;
pub mod words;

use std::time::Duration;

/// Milliseconds on the steady clock. They set the pace of things, and never decide whose money is whose.
pub type Millis = u64;

pub fn elapsed(since: Millis, now: Millis) -> Duration {
    Duration::from_millis(now.saturating_sub(since))
}

pub fn after(start: Millis, time: Duration) -> Millis {
    start.saturating_add(time.as_millis().try_into().unwrap_or(Millis::MAX))
}

#[cfg(test)]
fn seeded() -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config { rng_seed, failure_persistence: None, ..Default::default() }
}
