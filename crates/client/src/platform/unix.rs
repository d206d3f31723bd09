//! All that is particular to Unix.

use std::io;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
pub use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::limits;

/// It runs on while the machine sleeps.
pub fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Runs `work` that would hold up the threads that carry answers.
pub async fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(|| quietmeter_confine::confined(work)).await {
        Ok(done) => {
            done.expect("work on another thread has panicked, which ends whatever waits for it")
        }
        // The runtime is shutting down, and will drop this task too.
        Err(_) => std::future::pending().await,
    }
}

/// Linux would take megabytes at once, and writes would then say nothing of the other end's pace.
pub fn hold_little_unsent(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_notsent_lowat(limits::UNSENT_BYTES)?;
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
    Ok(())
}

/// Has the kernel end a quiet connection whose other end has been gone for [`limits::DEAD_TIME`].
pub fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    const TRIES: u32 = 4;
    let interval = (limits::DEAD_TIME - limits::SILENCE) / TRIES;
    let probes = TcpKeepalive::new().with_time(limits::SILENCE).with_interval(interval);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(TRIES))
}
