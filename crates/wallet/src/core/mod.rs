//! The wallet's rules. No clock, socket, file or secret is here: the time and what was heard come
//! in as arguments, and what to do next goes out as a value.
//!
//! The rest of the crate carries that out with real proofs, files and gateways. [`model`] carries it
//! out on a model store, in an order that a seed decides.

pub mod delivery;
pub mod deposits;
pub mod forecast;
pub mod heads;
pub mod keyring;
pub mod lanes;
#[cfg(test)]
pub mod model;
pub mod once;
pub mod resume;

use std::time::Duration;

/// Milliseconds on the steady clock. They set the pace of things, and never decide whose money is whose.
pub(crate) type Millis = u64;

pub(crate) fn elapsed(since: Millis, now: Millis) -> Duration {
    Duration::from_millis(now.saturating_sub(since))
}

pub(crate) fn after(start: Millis, time: Duration) -> Millis {
    start.saturating_add(time.as_millis().try_into().unwrap_or(Millis::MAX))
}
