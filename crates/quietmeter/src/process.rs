//! What this process asks of the operating system.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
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

/// How many panics have ended only a call or a connection.
pub(crate) static CONFINED_PANICS: AtomicU64 = AtomicU64::new(0);

/// A broken invariant must stop the node, not one of its tasks. If it `spares_others`, one that is
/// confined to a call ends only that call.
pub fn abort_on_panic(spares_others: bool) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if spares_others && quietmeter_confine::is_confined() {
            CONFINED_PANICS.fetch_add(1, Relaxed);
            // Its message may quote a request, which no node's log may hold (P1).
            let at = panic.location().map(ToString::to_string);
            return match tracing::dispatcher::has_been_set() {
                true => tracing::error!(at, "a bug has ended a call or a connection"),
                false => report(panic),
            };
        }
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

    use quietmeter_confine::{Mutex, confined};

    use super::*;

    /// The test runs itself again, and that second process panics.
    #[test]
    fn a_panic_in_any_thread_stops_the_process_unless_it_is_confined() {
        const SECOND: &str = "QUIETMETER_TEST_PANIC";
        if let Ok(place) = std::env::var(SECOND) {
            forbid_core_files().unwrap();
            abort_on_panic(place != "under test");
            let (lock, bug) = (Mutex::new(()), || panic!("on purpose"));
            match &*place {
                "in a thread" => drop(std::thread::spawn(bug).join()),
                "under a lock" => drop(confined(|| (lock.lock(), bug()).1)),
                _ => assert!(confined(bug).is_none() && CONFINED_PANICS.load(Relaxed) == 1),
            }
            return;
        }
        for place in ["in a thread", "under a lock", "under test", "in a call"] {
            let mut second = std::process::Command::new(std::env::current_exe().unwrap());
            second.arg("a_panic_in_any_thread").env(SECOND, place);
            let status = second.output().unwrap().status;
            match place {
                "in a call" => assert!(status.success()),
                _ => assert_eq!(status.signal(), Some(Signal::ABORT.as_raw()), "{place}"),
            }
        }
    }
}
