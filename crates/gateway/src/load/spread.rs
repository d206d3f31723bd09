//! How many of the I/O threads take new requests.
//!
//! A load costs less on a few busy threads than on many idle ones, which wake for each packet and sign
//! few tickets together. Narrowing is slow and measured. Widening is at once and to all threads, so a
//! wrong guess costs only what an even spread would.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use crate::limits::THREAD_SHARE;

pub struct Spread {
    threads: usize,
    width: AtomicUsize,
    /// Since the last review.
    was_strained: AtomicBool,
}

impl Spread {
    pub fn new(threads: usize) -> Self {
        Self { threads, width: threads.into(), was_strained: false.into() }
    }

    pub fn width(&self) -> usize {
        self.width.load(Relaxed)
    }

    /// The thread for the next request of a connection with this number.
    pub fn thread_of(&self, number: usize) -> usize {
        number % self.width()
    }

    pub fn widen(&self) {
        self.was_strained.store(true, Relaxed);
        self.width.store(self.threads, Relaxed);
    }

    /// `busy_threads` is the work done since the last review, in threads that never pause.
    pub fn review(&self, busy_threads: f64) {
        let needed = |share: f64| ((busy_threads / share).ceil() as usize).clamp(1, self.threads);
        if !self.was_strained.swap(false, Relaxed) {
            // Each change moves most connections, so a load near a boundary keeps the width that it has.
            let (least, most) = (needed(THREAD_SHARE.end), needed(THREAD_SHARE.start));
            self.width.store(self.width().clamp(least, most), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn used(spread: &Spread) -> usize {
        (0..100).map(|number| spread.thread_of(number)).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn the_width_follows_the_load_and_ignores_small_swings() {
        let spread = Spread::new(8);
        let widths = [0.0, 1.6, 1.3, 1.6, 0.8, 8.0].map(|busy_threads| {
            spread.review(busy_threads);
            used(&spread)
        });
        assert_eq!(widths, [1, 3, 3, 3, 2, 8]);
    }

    #[test]
    fn strain_opens_every_thread_until_a_whole_period_has_passed_without() {
        let spread = Spread::new(8);
        spread.review(0.1);
        spread.widen();
        assert_eq!(used(&spread), 8);
        spread.review(0.1);
        assert_eq!(used(&spread), 8);
        spread.review(0.1);
        assert_eq!(used(&spread), 1);
    }
}
