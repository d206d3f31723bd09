//! Those who wait for much memory, and whose turn it is.
//!
//! Room that is made for one of them would otherwise go to whoever asks next, and a flood asks most
//! often. So the last of it is kept for those who have waited longest. Nobody is kept from the rest,
//! so one who wants more than can be found holds up no others.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;

const NOBODY: u64 = u64::MAX;

/// Times are in the budget's microseconds.
pub(crate) struct Waiters {
    /// Since when each has waited, and a number that tells it from others of that moment.
    all: Mutex<BTreeSet<(u64, usize)>>,
    numbers: AtomicUsize,
    /// The earliest of those times, to be read without the lock.
    first: AtomicU64,
}

/// A place among the waiters, until it is dropped.
pub(crate) struct Place<'a> {
    waiters: &'a Waiters,
    since: u64,
    number: usize,
}

impl Waiters {
    pub fn new() -> Self {
        Self { all: Mutex::default(), numbers: 0.into(), first: NOBODY.into() }
    }

    pub fn join(&self, now: u64) -> Place<'_> {
        let number = self.numbers.fetch_add(1, Relaxed);
        self.change(|all| all.insert((now, number)));
        Place { waiters: self, since: now, number }
    }

    pub fn is_empty(&self) -> bool {
        self.first.load(Relaxed) == NOBODY
    }

    /// How much of what is `kept` the one at `place` must leave to others. That is none for the first,
    /// all for one who has no place, and between them it follows the time that each has waited.
    pub fn kept_from(&self, place: Option<&Place>, kept: usize, now: u64) -> usize {
        match (self.first.load(Relaxed), place) {
            (NOBODY, _) => 0,
            (_, None) => kept,
            (first, Some(Place { since, .. })) => {
                let (behind, longest) =
                    (since.saturating_sub(first), now.saturating_sub(first).max(1));
                (kept as u128 * u128::from(behind.min(longest)) / u128::from(longest)) as usize
            }
        }
    }

    fn change(&self, change: impl FnOnce(&mut BTreeSet<(u64, usize)>) -> bool) {
        let mut all = self.all.lock();
        change(&mut all);
        self.first.store(all.first().map_or(NOBODY, |(since, _)| *since), Relaxed);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.waiters.change(|all| all.remove(&(self.since, self.number)));
    }
}
