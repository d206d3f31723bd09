//! The wallet's rules. No clock, socket, file or secret is here: the time and what was heard come
//! in as arguments, and what to do next goes out as a value. It uses nothing else of this crate.
//!
//! The rest of the crate carries that out with real proofs, files and gateways. [`model`] carries it
//! out on a model store, in an order that a seed decides.

pub mod delivery;
pub mod deposits;
pub mod forecast;
pub mod heads;
pub mod keyring;
pub mod lanes;
pub mod limits;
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

#[test]
fn the_core_uses_nothing_else_of_the_crate() {
    let mut paths = vec![std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("src/core")];
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(path.read_dir().unwrap().map(|entry| entry.unwrap().path()));
            continue;
        }
        let text = std::fs::read_to_string(&path).unwrap();
        let mut uses = text.split(concat!("crate", "::")).skip(1);
        assert!(uses.all(|rest| rest.starts_with("core::")), "{path:?}");
    }
}
