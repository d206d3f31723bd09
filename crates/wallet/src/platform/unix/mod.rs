//! All that is particular to Unix.

pub(crate) mod proving;

pub(crate) use std::fs;
use std::fs::{File, Metadata};
use std::io;
pub(crate) use std::os::unix::fs::FileExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
pub(crate) use std::time::SystemTime;

pub(crate) use quietmeter_files as private;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
pub(crate) use tokio::task::spawn_blocking;

/// Only the package asks its relays for the date.
pub(crate) fn relay_date() -> Option<f64> {
    None
}

/// Names this run of the machine, where the system does that.
pub(crate) fn boot_id() -> Option<String> {
    Some(fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().to_owned())
}

/// Tells `then` that what was written so far is saved. Here each write has reported its own failure.
pub(crate) fn once_saved(then: impl FnOnce(Result<(), crate::Error>) + 'static) {
    then(Ok(()));
}

/// Runs some milliseconds of arithmetic off the threads that carry answers.
pub(crate) async fn compute<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (tell, told) = oneshot::channel();
    rayon::spawn_fifo(move || drop(tell.send(work())));
    told.await.expect("a panic in the pool ends the process")
}

/// Where the system numbers its processes.
pub(crate) fn process_id() -> Option<u32> {
    Some(std::process::id())
}

/// Takes POSIX's kind of lock, which is the whole process's, without waiting.
pub(crate) fn lock_for_the_process(file: &File) -> io::Result<()> {
    Ok(fcntl_lock(file, FlockOperation::NonBlockingLockExclusive)?)
}

/// Whether another process has such a lock.
pub(crate) fn is_locked_by_a_process(file: &File) -> io::Result<bool> {
    match fcntl_lock(file, FlockOperation::NonBlockingLockShared) {
        Err(Errno::AGAIN | Errno::ACCESS) => Ok(true),
        locked => Ok(locked.map(|()| false)?),
    }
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
