//! Tokio's timers, over one of JavaScript's.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
pub use web_time::{Instant, SystemTime};

use super::host;

/// By their ends, and then by a number that each has to itself.
static SLEEPERS: Mutex<BTreeMap<(Instant, u64), Waker>> = Mutex::new(BTreeMap::new());

/// A longer sleep is cut to this, so that its end can be reckoned.
const FOR_EVER: Duration = Duration::from_secs(1 << 30);

pub struct Sleep((Instant, u64));

#[derive(Debug)]
pub struct Elapsed;

/// It runs on while the machine sleeps.
pub fn since_boot() -> Duration {
    Duration::from_millis(host::steady_time() as u64)
}

pub fn sleep(time: Duration) -> Sleep {
    sleep_until(Instant::now() + time.min(FOR_EVER))
}

pub fn sleep_until(end: Instant) -> Sleep {
    static COUNT: AtomicU64 = AtomicU64::new(0);
    Sleep((end, COUNT.fetch_add(1, Relaxed)))
}

pub fn timeout<F: Future>(
    time: Duration,
    work: F,
) -> impl Future<Output = Result<F::Output, Elapsed>> {
    let end = sleep(time);
    async {
        tokio::select! {
            biased;
            done = work => Ok(done),
            () = end => Err(Elapsed),
        }
    }
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<()> {
        if self.0.0 <= Instant::now() {
            return Poll::Ready(());
        }
        SLEEPERS.lock().insert(self.0, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        // Dropping the last waker of a task drops its other sleeps, so the table must be free by then.
        let _waker = SLEEPERS.lock().remove(&self.0);
    }
}

pub(super) fn wake_those_due() {
    let due = Vec::from_iter(SLEEPERS.lock().extract_if(..(Instant::now(), u64::MAX), |_, _| true));
    due.into_iter().for_each(|(_, waker)| waker.wake());
}

pub(super) fn until_the_next() -> Option<Duration> {
    Some(SLEEPERS.lock().first_key_value()?.0.0.saturating_duration_since(Instant::now()))
}
