//! What this process asks of the operating system.

use std::io;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Set for a process whose parent holds the other end of its standard input. It exits when that
/// closes, so a parent that is killed leaves no nodes behind.
pub(crate) const STOP_WITH_STDIN: &str = "QUIETMETER_STOP_WITH_STDIN";

/// A token that SIGINT or SIGTERM cancels.
pub fn stop_signal() -> io::Result<CancellationToken> {
    let stop = CancellationToken::new();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()] {
        let (mut signals, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move {
            signals.recv().await;
            stop.cancel();
        });
    }
    // A limit on the size of files must fail a write, as a full disk does, and not end the process.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw()))?);
    if std::env::var_os(STOP_WITH_STDIN).is_some() {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(1)
        });
    }
    Ok(stop)
}

/// A broken invariant must stop the node, not one of its tasks. The release profile says so too, but
/// a build with any other profile must not lose it.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        crate::log::finish(|| std::process::abort());
        report(panic);
        std::process::abort()
    }));
}

/// Shells start programs with room for 1,024 sockets, and a gateway needs two for each stream.
/// Call it before any thread is started.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Where the system declines, the lower limit still works for a small load.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    // Once a process has threads, Linux stalls all that open a socket for tens of milliseconds each
    // time that it doubles their table. So the table is grown now.
    let highest = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 16) - 1;
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), highest as i32);
}

/// A node's memory holds keys and requests, which a crash must not write to disk (P1).
pub fn forbid_core_files() -> io::Result<()> {
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

/// With huge pages the allocator's free memory creeps to about twice what a store node holds.
pub fn use_small_pages() {
    // An emulator or a sandbox may not know the request, and the node is right without it.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// User and system time of all this process's threads.
pub fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    /// The test runs itself again, and that second process panics.
    #[test]
    fn a_panic_in_any_thread_stops_the_process() {
        const SECOND: &str = "QUIETMETER_TEST_PANIC";
        if std::env::var_os(SECOND).is_some() {
            setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
            abort_on_panic();
            return drop(std::thread::spawn(|| panic!("on purpose")).join());
        }
        let mut second = std::process::Command::new(std::env::current_exe().unwrap());
        let status = second.arg("a_panic_in_any_thread").env(SECOND, "1").output().unwrap().status;
        assert_eq!(status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
    }
}
