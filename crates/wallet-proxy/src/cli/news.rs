//! Progress and advice, on stderr.

use std::io::{self, Write};

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};

/// Lines that wait for the reader. More are dropped.
const QUEUED_LINES: usize = 4096;

static QUEUE: Mutex<Option<NonBlocking>> = Mutex::new(None);

pub fn say(news: &str) {
    let (queue, line) = (QUEUE.lock().clone(), format!("{news}\n"));
    _ = match queue {
        Some(mut queue) => queue.write_all(line.as_bytes()),
        None => io::stderr().write_all(line.as_bytes()),
    };
}

/// Until it is dropped, a thread of its own writes the news, so a reader that stalls holds up no app.
pub struct Queued(#[expect(dead_code, reason = "it is only dropped")] WorkerGuard);

impl Queued {
    pub fn start() -> Self {
        let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES);
        let (queue, guard) = builder.thread_name("news").finish(io::stderr());
        *QUEUE.lock() = Some(queue);
        Self(guard)
    }
}

impl Drop for Queued {
    fn drop(&mut self) {
        *QUEUE.lock() = None;
    }
}
