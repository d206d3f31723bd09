//! The threads that read sealed files for the node's wide searches (S6).
//!
//! The node decides which searches are made, and what follows from them. Here they only wait their turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_disk::{Findings, SealedReads};
use quietmeter_store_core::wide::{Queue, WideSearch};
use tokio::sync::mpsc;

/// A search that has ended.
pub struct Searched {
    pub search: WideSearch,
    pub took: Duration,
    /// `None` if it waited too long to begin.
    pub findings: Option<Findings>,
}

struct Job {
    search: WideSearch,
    reads: SealedReads,
    begin_by: Instant,
}

#[derive(Default)]
struct Backlog {
    jobs: VecDeque<Job>,
    threads: u32,
}

pub struct Searches {
    /// One for each [`Queue`].
    backlogs: [Arc<Mutex<Backlog>>; 3],
    /// Bounded by the node, which counts a search until it has come back.
    finish: mpsc::UnboundedSender<Searched>,
    finished: mpsc::UnboundedReceiver<Searched>,
}

impl Searches {
    pub fn new() -> Self {
        let (finish, finished) = mpsc::unbounded_channel();
        Self { backlogs: Queue::ALL.map(|_| Arc::default()), finish, finished }
    }

    pub fn begin(&self, search: WideSearch, reads: SealedReads, begin_by: Instant) {
        let (shared, most) = (&self.backlogs[search.queue as usize], search.queue.limits().threads);
        let mut backlog = shared.lock();
        backlog.jobs.push_back(Job { search, reads, begin_by });
        if backlog.threads < most {
            backlog.threads += 1;
            let (shared, finish) = (shared.clone(), self.finish.clone());
            tokio::task::spawn_blocking(move || work(&shared, &finish));
        }
    }

    /// Cancelling it loses nothing.
    pub async fn next(&mut self) -> Searched {
        self.finished.recv().await.expect("this holds a sender")
    }

    pub fn try_next(&mut self) -> Option<Searched> {
        self.finished.try_recv().ok()
    }
}

impl Backlog {
    /// A thread that is given nothing must end.
    fn pop(&mut self) -> Option<Job> {
        let job = self.jobs.pop_front();
        self.threads -= u32::from(job.is_none());
        job
    }
}

/// Empties the backlog by itself, since the serving thread may be resting until its next cycle.
fn work(backlog: &Mutex<Backlog>, finish: &mpsc::UnboundedSender<Searched>) {
    loop {
        let Some(Job { search, reads, begin_by }) = backlog.lock().pop() else { return };
        let begun = Instant::now();
        let findings = (begun < begin_by).then(|| reads.run());
        if finish.send(Searched { search, took: begun.elapsed(), findings }).is_err() {
            return;
        }
    }
}
