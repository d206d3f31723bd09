//! Fetches that callers take turns at.

use std::sync::atomic::{AtomicU64, Ordering};

use quietmeter_wallet_core::error::{Error, Result};
use tokio::sync::Mutex;

/// A lock whose waiters share the failure of whoever was ahead. In an outage each of them would
/// otherwise sit out the same timeouts, one after another.
#[derive(Default)]
pub(crate) struct Turns {
    begun: AtomicU64,
    /// The last turn's number and error, if it failed for want of an answer.
    failure: Mutex<Option<(u64, String)>>,
}

impl Turns {
    /// What is `fresh`, or else the outcome of `work` in its turn. It fails without that if a turn that
    /// began after this call has found nobody to ask.
    pub async fn take<T>(
        &self,
        fresh: impl Fn() -> Option<T>,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if let Some(value) = fresh() {
            return Ok(value);
        }
        let before = self.begun.load(Ordering::Relaxed);
        let mut failure = self.failure.lock().await;
        if let Some(value) = fresh() {
            return Ok(value);
        }
        if let Some((_, cause)) = failure.as_ref().filter(|(number, _)| *number > before) {
            return Err(Error::Unreachable(cause.clone()));
        }
        let number = self.begun.fetch_add(1, Ordering::Relaxed) + 1;
        let outcome = work.await;
        *failure = match &outcome {
            Err(Error::Unreachable(cause)) => Some((number, cause.clone())),
            _ => None,
        };
        outcome
    }

    /// No turn is taken until this is dropped.
    pub async fn hold(&self) -> impl Sized {
        self.failure.lock().await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_crowd_waits_for_two_failures_and_a_later_caller_tries_again() {
        let (turns, began) = (Turns::default(), Instant::now());
        let fail = || async {
            sleep(Duration::from_secs(10)).await;
            Err::<(), _>(Error::Unreachable("silence".into()))
        };
        let crowd = join_all((0..40).map(|_| turns.take(|| None, fail()))).await;
        assert!(crowd.iter().all(Result::is_err));
        assert_eq!(began.elapsed(), Duration::from_secs(20));
        assert!(turns.take(|| None, async { Ok(()) }).await.is_ok());
    }
}
