//! The one thread that writes a file.
//!
//! The file takes one transaction at a time in any case. One of deposits allocates tens of MiB, and the allocator
//! keeps about that much for each thread that has made one. A node that is behind has dozens in its pool.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;

use tokio::task::spawn_blocking;

type Job = Box<dyn FnOnce() + Send>;

/// Its thread ends with the last clone.
#[derive(Clone)]
pub struct Writer(mpsc::Sender<Job>);

impl Writer {
    pub fn start() -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let work = move || queue.iter().for_each(|job| _ = catch_unwind(AssertUnwindSafe(job)));
        std::thread::Builder::new().name("ledger-disk".into()).spawn(work)?;
        Ok(Self(jobs))
    }

    /// It waits in the runtime's pool, so that dropping the runtime waits for the `work` too.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (jobs, (tell, outcome)) = (self.0.clone(), mpsc::channel());
        let wait = move || {
            _ = jobs.send(Box::new(move || _ = tell.send(work())));
            outcome.recv().map_err(|_| io::Error::other("a write has panicked"))?
        };
        spawn_blocking(wait).await?
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures_util::future::try_join_all;

    use super::*;

    #[tokio::test]
    async fn all_writes_are_made_by_one_thread_which_outlasts_a_panic() {
        let writer = Writer::start().unwrap();
        assert!(writer.run::<()>(|| panic!("planted")).await.is_err());
        let writes = (0..32).map(|_| writer.run(|| Ok(std::thread::current().id())));
        assert_eq!(HashSet::<_>::from_iter(try_join_all(writes).await.unwrap()).len(), 1);
    }
}
