//! The client's rules: what a request may show, and how its answer is kept hold of. They know nothing of money.
//!
//! No clock, socket, file or thread is here, and `clippy.toml` keeps it so. `quietmeter-client` carries them out.

pub mod address;
pub mod answer;
pub mod delivery;
pub mod error;
pub mod keyring;
pub mod limits;
pub mod lookout;
pub mod options;
pub mod relief;
pub mod request;
pub mod resume;
pub mod trips;

use std::time::Duration;

/// Milliseconds on the steady clock. They set the pace of things, and never decide whose money is whose.
pub type Millis = u64;

/// The steady clock's reading when the machine starts, which leaves room for all that came before.
pub const START: Millis = 1 << 42;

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
