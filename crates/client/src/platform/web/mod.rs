//! All that is particular to WebAssembly, where one thread runs the tasks and JavaScript does their waiting.

pub(crate) mod host;
pub mod run;
mod time;

pub use self::time::{Instant, SystemTime, since_boot, sleep, sleep_until, timeout};

/// Another worker would take longer to reach than this `work` does.
pub async fn off_thread<T>(work: impl FnOnce() -> T) -> T {
    work()
}
