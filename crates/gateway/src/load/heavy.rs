//! Work on large bodies, which would stall an I/O thread.

use std::sync::Arc;

use tokio::sync::Semaphore;

use super::holder::Holder;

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
        let run = async {
            let _place = holder.source().heavy.acquire().await;
            let thread = self.0.clone().acquire_owned().await;
            tokio::task::spawn_blocking(move || (work(), drop(thread)).0).await
        };
        holder.held_up_by(run).await.expect("work on a body does not panic")
    }
}
