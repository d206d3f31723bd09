//! All that is particular to Unix.

mod sockets;

use std::fs::{self, File, Metadata};
use std::io;
pub(crate) use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Stdio;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use futures_util::StreamExt;
use rustix::process::{Pid, Signal, getpgid, getpgrp, kill_process};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::exfiltrator::WithOrigin;
use signal_hook::low_level::siginfo::{Cause, Origin};
use signal_hook_tokio::SignalsInfo;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

pub(crate) use self::sockets::SocketState;
use crate::limits;

/// It runs on while the machine sleeps.
pub(crate) fn since_boot() -> Duration {
    #[cfg(target_os = "linux")]
    let time = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let time = clock_gettime(ClockId::Monotonic);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Names this run of the machine, where the system does that.
pub(crate) fn boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// Lets every ordinary thread go before this one. Outside Linux that could only be done to the
/// whole process.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

/// Huge pages would add half to the memory of a process whose threads each prove now and then.
/// A child process inherits the choice.
pub(crate) fn allow_huge_pages(are_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
    #[cfg(not(target_os = "linux"))]
    let _ = are_allowed;
}

/// Linux would take megabytes at once, and writes would then say nothing of the other end's pace.
pub(crate) fn hold_little_unsent(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_notsent_lowat(limits::UNSENT_BYTES)?;
    #[cfg(not(target_os = "linux"))]
    let _ = socket;
    Ok(())
}

/// A corked socket holds a short write back until it is uncorked or closed, or 200 ms have passed.
pub(crate) fn cork(socket: &TcpStream, is_corked: bool) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(socket).set_tcp_cork(is_corked)?;
    #[cfg(not(target_os = "linux"))]
    let _ = (socket, is_corked);
    Ok(())
}

/// Ready once the kernel has sent all that was written, or the connection has failed. It does not wait
/// for the acknowledgement, which may be put off for 40 ms. Only Linux says.
#[cfg(target_os = "linux")]
pub(crate) fn poll_all_sent(socket: &TcpStream, cx: &mut Context) -> Poll<io::Result<()>> {
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    // The socket is then writable only while it holds nothing unsent.
    SockRef::from(socket).set_tcp_notsent_lowat(1)?;
    let check =
        || match poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) {
            Ok(0) => Err(io::ErrorKind::WouldBlock.into()),
            found => Ok(found),
        };
    loop {
        std::task::ready!(socket.poll_write_ready(cx))?;
        match socket.try_io(tokio::io::Interest::WRITABLE, check) {
            Ok(Err(rustix::io::Errno::INTR)) | Err(_) => {}
            Ok(_) => return Poll::Ready(hold_little_unsent(socket)),
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn poll_all_sent(_: &TcpStream, _: &mut Context) -> Poll<io::Result<()>> {
    Poll::Ready(Ok(()))
}

/// Has the kernel end a quiet connection whose other end has been gone for [`limits::DEAD_TIME`].
pub(crate) fn keep_alive(socket: &TcpStream) -> io::Result<()> {
    const TRIES: u32 = 4;
    let interval = (limits::DEAD_TIME - limits::SILENCE) / TRIES;
    let probes = TcpKeepalive::new().with_time(limits::SILENCE).with_interval(interval);
    SockRef::from(socket).set_tcp_keepalive(&probes.with_retries(TRIES))
}

/// Tells a file from a copy of it: its inode, and its time of birth where that is known.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileId(u64, Option<SystemTime>);

impl FileId {
    pub fn of(file: &File) -> Option<Self> {
        file.metadata().ok().map(|found| Self(found.ino(), found.created().ok()))
    }
}

/// Changes whenever a file is written or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Version(u64, u64, i64, i64);

impl Version {
    pub fn of(found: &Metadata) -> Self {
        Self(found.ino(), found.len(), found.ctime(), found.ctime_nsec())
    }

    pub fn at(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().as_ref().map(Self::of)
    }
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
        std::process::exit(128 + signal)
    }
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
