//! A thread that runs jobs one after another.

use std::io;
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use crate::Wake;
use crate::jobs::Site;
use crate::throttle::Throttle;

type Job<T> = Box<dyn FnOnce(&Site, &Throttle) -> T + Send>;

/// Its queue has no limit of its own. Callers wait for each kind of job to end before the next.
pub(crate) struct Worker<T> {
    jobs: Option<mpsc::Sender<Job<T>>>,
    thread: Option<JoinHandle<()>>,
}

impl<T: Send + 'static> Worker<T> {
    pub fn start(
        name: &str,
        site: Arc<Site>,
        throttle: Throttle,
        results: mpsc::Sender<T>,
        wake: Wake,
    ) -> io::Result<Self> {
        let (jobs, queue) = mpsc::channel::<Job<T>>();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            for job in queue {
                if results.send(job(&site, &throttle)).is_ok() {
                    wake();
                }
            }
        })?;
        Ok(Self { jobs: Some(jobs), thread: Some(thread) })
    }

    pub fn run(&self, job: impl FnOnce(&Site, &Throttle) -> T + Send + 'static) {
        let sent = self.jobs.as_ref().is_some_and(|jobs| jobs.send(Box::new(job)).is_ok());
        assert!(sent, "a background thread of the disk has panicked");
    }
}

impl<T> Worker<T> {
    /// Waits for the jobs that it has been given.
    pub fn finish(&mut self) {
        self.jobs = None;
        let _ended = self.thread.take().map(JoinHandle::join);
    }
}

impl<T> Drop for Worker<T> {
    fn drop(&mut self) {
        self.finish();
    }
}
