//! Work on large bodies, which would stall an I/O thread.

use std::convert::Infallible;
use std::future::pending;
use std::sync::Arc;

use quietmeter_confine::confined;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::holder::Holder;
use crate::exchange::Refusal;
use crate::limits;

/// A few threads, in whose queue each source has as many places as there are threads.
pub struct Heavy(Arc<Semaphore>);

impl Heavy {
    pub fn new(threads: usize) -> Self {
        Self(Semaphore::new(threads).into())
    }

    /// Once `work` has begun it runs to its end, so it must own whatever memory it is counted for.
    pub async fn run<T: Send + 'static>(
        &self,
        holder: &Holder,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let Ok(done) = self.run_unless::<T, Infallible>(holder, pending(), work).await;
        done
    }

    /// The same for a request that has yet to pay. It leaves the queue with its caller, or when it
    /// has waited too long.
    pub async fn run_unpaid<T: Send + 'static>(
        &self,
        holder: &Holder,
        hung_up: impl Future<Output = ()>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Refusal> {
        let given_up = async {
            match timeout(limits::HEAVY_WAIT, hung_up).await {
                Ok(()) => Refusal::caller_left(),
                Err(_) => Refusal::overloaded("time for large bodies"),
            }
        };
        self.run_unless(holder, given_up, work).await
    }

    async fn run_unless<T: Send + 'static, E>(
        &self,
        holder: &Holder,
        given_up: impl Future<Output = E>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, E> {
        let turn =
            async { (holder.source().heavy.acquire().await, self.0.clone().acquire_owned().await) };
        let run = async {
            let (_place, thread) = tokio::select! {
                biased;
                cause = given_up => return Err(cause),
                turn = turn => turn,
            };
            let done = tokio::task::spawn_blocking(move || (confined(work), drop(thread)).0).await;
            Ok(done.ok().flatten().expect("work on a body has panicked, which ends its call"))
        };
        holder.held_up_by(run).await
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;
    use crate::load::budget::Budget;

    #[tokio::test(start_paused = true)]
    async fn a_request_leaves_the_queue_with_its_caller_or_once_it_is_late() {
        let holder = Budget::new(1 << 30, 9, 1).connection([127, 0, 0, 1].into(), 0);
        let (busy, began) = (Heavy::new(0), Instant::now());
        assert!(busy.run_unpaid(&holder, sleep(limits::HEAVY_WAIT / 2), || ()).await.is_err());
        assert_eq!(began.elapsed(), limits::HEAVY_WAIT / 2);
        assert!(busy.run_unpaid(&holder, pending(), || ()).await.is_err());
        assert_eq!(began.elapsed(), limits::HEAVY_WAIT * 3 / 2);
        assert!(Heavy::new(1).run_unpaid(&holder, async {}, || ()).await.is_err());
        assert!(Heavy::new(1).run_unpaid(&holder, pending(), || ()).await.is_ok());
    }
}
