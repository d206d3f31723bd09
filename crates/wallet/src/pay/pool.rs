//! The threads that prove.

use std::sync::Arc;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

use crate::home::blocking;
use crate::{limits, unix};

/// Threads that the system runs when other programs leave a core free.
static SPARE: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().min(limits::SPARE_THREADS);
    let pool =
        ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| unix::lower_priority());
    pool.build().expect("the system has threads")
});

/// Runs the work that calls are waiting for, a few pieces at a time and in order of arrival.
pub(crate) struct Pool {
    turns: Arc<Semaphore>,
    /// Pieces that are running or waiting for a turn.
    pending: AtomicUsize,
    /// How long the last one ran.
    last: Mutex<Duration>,
}

struct Pending<'a>(&'a AtomicUsize);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pool {
    pub fn new() -> Self {
        // Each proof uses every core. More at once would only delay them all, and take memory.
        let turns = Arc::new(Semaphore::new(
            (rayon::current_num_threads() / 4).clamp(2, limits::PROOF_BACKLOG),
        ));
        Self { turns, pending: AtomicUsize::new(0), last: Mutex::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.load(Ordering::Relaxed) == 0
    }

    pub fn usual_time(&self) -> Duration {
        *self.last.lock()
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.pending.fetch_add(1, Ordering::Relaxed);
        let _pending = Pending(&self.pending);
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let start = Instant::now();
        let (done, _turn) = blocking(move || (rayon::scope(|_| work()), turn)).await;
        *self.last.lock() = start.elapsed();
        done
    }
}

/// Runs work that no call is waiting for yet, at a low priority.
pub(crate) async fn in_spare_time<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    blocking(move || SPARE.install(work)).await
}

/// The same for work that nothing waits for, not even the end of the program.
pub(crate) fn start_in_spare_time(work: impl FnOnce() + Send + 'static) {
    SPARE.spawn(work);
}
