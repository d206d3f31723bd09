//! The relay's threads, and whether they have run out of time.
//!
//! They take work from each other, so one that pauses shows that nothing is waiting.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::time::Instant;

use crate::limits;

thread_local! {
    /// What this thread has done since it last paused.
    static WORK: Cell<u32> = const { Cell::new(0) };
}

pub struct Strain {
    started: Instant,
    pausing: AtomicUsize,
    /// When a pause last ended, in microseconds from `started`.
    resumed: AtomicU64,
}

/// Counts a connection, a read or a piece of a reply.
pub fn count_work() {
    WORK.set(WORK.get().saturating_add(1));
}

impl Strain {
    pub fn new() -> Arc<Self> {
        Arc::new(Self { started: Instant::now(), pausing: 0.into(), resumed: 0.into() })
    }

    /// The threads that it follows.
    pub fn runtime(self: &Arc<Self>, threads: usize) -> io::Result<Runtime> {
        let (pausing, resuming) = (self.clone(), self.clone());
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name("relay").enable_all();
        builder.on_thread_park(move || pausing.pause()).on_thread_unpark(move || resuming.resume());
        builder.build()
    }

    pub fn pause(&self) {
        self.pausing.fetch_add(1, Relaxed);
    }

    pub fn resume(&self) {
        WORK.set(0);
        self.resumed.store(self.started.elapsed().as_micros() as u64, Relaxed);
        self.pausing.fetch_sub(1, Relaxed);
    }

    /// Since when no thread has paused, if that is at least so long ago.
    pub fn spell(&self, at_least: Duration) -> Option<Instant> {
        if WORK.get() < limits::STRAINING_WORK || self.pausing.load(Relaxed) > 0 {
            return None;
        }
        let since = self.started + Duration::from_micros(self.resumed.load(Relaxed));
        (since.elapsed() >= at_least).then_some(since)
    }

    /// Whether a new call would only make the running ones late.
    pub fn is_swamped(&self) -> bool {
        self.spell(limits::SWAMPED_AFTER).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_without_a_pause_swamps_it_and_a_stall_does_not() {
        let strain = Strain::new();
        tokio::time::advance(10 * limits::SWAMPED_AFTER).await;
        assert!(!strain.is_swamped());
        (0..limits::STRAINING_WORK).for_each(|_| count_work());
        assert!(strain.is_swamped());
        strain.pause();
        assert!(!strain.is_swamped());
        strain.resume();
        (0..limits::STRAINING_WORK).for_each(|_| count_work());
        assert!(!strain.is_swamped());
    }
}
