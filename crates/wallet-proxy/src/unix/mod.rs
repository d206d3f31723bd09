//! All that is particular to Unix: signals and child processes here, and sockets below.

mod sockets;

use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::{fs, io};

use futures_util::StreamExt;
pub(crate) use quietmeter_wallet::hosting::hold_little_unsent;
use quietmeter_wallet::limits;
use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::exfiltrator::WithOrigin;
use signal_hook::low_level::siginfo::{Cause, Origin};
use signal_hook_tokio::SignalsInfo;
use tokio::process::{Child, Command};

pub(crate) use self::sockets::{SocketState, cork, poll_all_sent};

/// Huge pages would add half to the memory of a process whose threads each prove now and then.
/// A child process inherits the choice.
pub(crate) fn allow_huge_pages(are_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
    #[cfg(not(target_os = "linux"))]
    let _ = are_allowed;
}

/// The signals that ask a process to end.
pub(crate) struct Signals(SignalsInfo<WithOrigin>);

impl Signals {
    pub fn catch() -> io::Result<Self> {
        SignalsInfo::new([SIGINT, SIGTERM]).map(Self)
    }

    pub async fn next(&mut self) -> Origin {
        self.0.next().await.expect("nothing closes it")
    }

    /// Leaves it to `child` whether a signal ends it, since many take Ctrl-C and go on calling.
    pub async fn attend(&mut self, child: &mut Child, mut witness: Witness) -> io::Result<i32> {
        loop {
            tokio::select! {
                ended = child.wait() => {
                    return ended.map(|it| it.code().unwrap_or(128 + it.signal().unwrap_or(0)));
                }
                origin = self.next() => {
                    let pid = child.id().and_then(|id| Pid::from_raw(id as i32));
                    let signal = if origin.signal == SIGINT { Signal::INT } else { Signal::TERM };
                    // A terminal sends its Ctrl-C to the whole group, which the child may have left.
                    let is_typed = signal == Signal::INT && !matches!(origin.cause, Cause::Sent(_));
                    let was_for_all = std::mem::replace(&mut witness, Witness::start()).saw(signal).await;
                    let has_it = |pid| (is_typed || was_for_all) && getpgid(Some(pid)) == Ok(getpgrp());
                    if let Some(pid) = pid.filter(|pid| !has_it(*pid)) {
                        let _ = kill_process(pid, signal);
                    }
                }
            }
        }
    }
}

/// The signals that would end this process, put off so that it can first stop its call.
pub(crate) struct Interrupts(Signals);

impl Interrupts {
    /// Those that are ignored, as under `nohup` or in a script's background, stay so. Only Linux says which.
    pub fn catch() -> io::Result<Self> {
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
        let ends = |signal: &i32| ignored.unwrap_or(1 << (SIGHUP - 1)) & 1 << (signal - 1) == 0;
        SignalsInfo::new([SIGHUP, SIGINT, SIGTERM].into_iter().filter(ends)).map(Signals).map(Self)
    }

    pub async fn next(&mut self) -> i32 {
        self.0.next().await.signal
    }

    /// A shell ends its script only if the command has died of the signal.
    pub fn die_of(signal: i32) -> ! {
        let _ = signal_hook::low_level::emulate_default_handler(signal);
        exit(128 + signal)
    }
}

/// Ends the process while other threads may still be working.
///
/// [`std::process::exit`] would run aws-lc's destructor, after which any thread that draws a random number aborts.
pub fn exit(status: i32) -> ! {
    _ = io::Write::flush(&mut io::stdout());
    signal_hook::low_level::exit(status)
}

/// An idle process in this one's group. Nothing in a signal says whether it was sent to the whole
/// group, but one that was ends the witness.
pub(crate) struct Witness(io::Result<Child>);

impl Witness {
    pub fn start() -> Self {
        Self(
            Command::new("cat")
                .stdin(Stdio::piped())
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .spawn(),
        )
    }

    /// Waiting closes its input, which ends it if no signal has.
    async fn saw(self, signal: Signal) -> bool {
        let Ok(mut process) = self.0 else { return false };
        // It may have been stopped.
        let ended = tokio::time::timeout(limits::SILENCE, process.wait()).await;
        matches!(ended, Ok(Ok(ended)) if ended.signal() == Some(signal.as_raw()))
    }
}

/// Ends when SIGINT and SIGTERM have come `count` times between them.
pub(crate) fn nth_signal(count: usize) -> io::Result<impl Future<Output = ()>> {
    let mut signals = Signals::catch()?;
    Ok(async move {
        for _ in 0..count {
            signals.next().await;
        }
    })
}
