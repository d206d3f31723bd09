//! A node's log: JSON lines on standard error.
//!
//! A thread of its own writes them, so a reader that stalls costs lines and holds up no call.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result};
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// Lines that wait for the reader. More are dropped.
const QUEUED_LINES: usize = 16_384;
/// How long a process that is ending waits for the reader.
const LAST_WORDS_TIME: Duration = Duration::from_secs(5);

static WRITER: Mutex<Option<(WorkerGuard, ErrorCounter)>> = Mutex::new(None);

/// Libraries stay silent unless `QUIETMETER_LOG` asks for them, because only this project's own lines
/// are known to keep to P1.
pub fn start() -> Result<()> {
    let wanted = std::env::var("QUIETMETER_LOG").unwrap_or_else(|_| "quietmeter=info".into());
    let filter = EnvFilter::try_new(wanted).context("QUIETMETER_LOG is not a log filter")?;
    let builder = NonBlockingBuilder::default().buffered_lines_limit(QUEUED_LINES);
    let (queue, guard) = builder.thread_name("log").finish(std::io::stderr());
    *WRITER.lock().expect("no holder panics") = Some((guard, queue.error_counter()));
    let lines = tracing_subscriber::fmt().json().flatten_event(true).with_env_filter(filter);
    lines.with_writer(queue).log_internal_errors(false).init();
    Ok(())
}

pub fn dropped_lines() -> usize {
    WRITER.lock().expect("no holder panics").as_ref().map_or(0, |(_, it)| it.dropped_lines())
}

/// Writes what is queued, before a node says why it ends. If the reader holds either up, `end` is called.
pub fn finish(end: impl FnOnce() + Send + 'static) {
    let writer = WRITER.lock().expect("no holder panics").take();
    if writer.is_some() {
        // With no thread to spare, it can only wait for the reader.
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(LAST_WORDS_TIME);
            end()
        });
    }
}
