//! Signals that have taken effect by the time that their sender goes on.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use rustix::process::{Pid, Signal, kill_process};

/// A thread that waits for a disk takes no signal until then.
const STOPS_WITHIN: Duration = Duration::from_secs(60);

/// After SIGSTOP it waits for every thread. They work on until one of them has taken the signal,
/// which on a crowded machine is late enough to answer a call. Only Linux says when they have stopped.
pub fn signal(process: u32, signal: Signal) -> io::Result<()> {
    let pid = process.try_into().ok().and_then(Pid::from_raw);
    kill_process(pid.ok_or(io::ErrorKind::InvalidInput)?, signal)?;
    let deadline = Instant::now() + STOPS_WITHIN;
    while signal == Signal::STOP && is_running(process) {
        assert!(Instant::now() < deadline, "process {process} did not stop");
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

fn is_running(process: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    threads.filter_map(|it| fs::read_to_string(it.path().join("stat")).ok()).any(|stat| {
        stat.rsplit_once(") ").is_some_and(|(_, state)| !state.starts_with(['T', 'Z', 'X']))
    })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::{Command, Stdio};

    use rustix::process::{WaitOptions, waitpid};

    use super::*;

    #[test]
    fn a_process_has_stopped_once_it_has_been_told_to() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        for _ in 0..50 {
            signal(child.id(), Signal::STOP).unwrap();
            let options = WaitOptions::UNTRACED | WaitOptions::NOHANG;
            let change = waitpid(Some(Pid::from_child(&child)), options).unwrap();
            signal(child.id(), Signal::CONT).unwrap();
            assert!(change.is_some_and(|(_, status)| status.stopped()));
        }
        child.wait().unwrap();
    }
}
