//! The locks by which processes share a wallet. The system releases those of one that is killed.

use std::path::{Path, PathBuf};

use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::options::Options;
use quietmeter_wallet_core::stored::slots::SlotId;

use crate::clock::now;
use crate::disk::files::{Files, failed, open_private};
use crate::limits;
use crate::platform::fs::{File, TryLockError};
use crate::platform::{FileExt, Instant, process_id};

/// A process id and a time, each in 20 digits, which whoever takes the lock writes in its file.
type Stamp = [u8; 41];

/// Lets one process at a time read or change the wallet's files.
pub(crate) struct Lock {
    path: PathBuf,
    options: Options,
    /// Who was last seen holding it, since when, and whether the owner was told. It outlasts one
    /// wait, so that calls in a queue do not each sit out the whole time.
    holder: Option<(Stamp, Instant, bool)>,
}

/// Dropping it lets other processes go on.
pub(crate) struct Held(File);

impl Drop for Held {
    fn drop(&mut self) {
        // Closing would not do: a child process forked meanwhile shares the open file.
        let _ = self.0.unlock();
    }
}

impl Lock {
    pub fn new(files: &Files, options: &Options) -> Self {
        Self { path: files.lock_path("state"), options: options.clone(), holder: None }
    }

    /// Waits for as long as the lock keeps changing hands.
    pub fn take(&mut self) -> Result<Held> {
        let file = open_private(&self.path)?;
        loop {
            match file.try_lock() {
                Ok(()) => break,
                Err(TryLockError::WouldBlock) => self.wait_a_moment(&file)?,
                Err(TryLockError::Error(cause)) => return Err(failed("lock", &self.path)(cause)),
            }
        }
        self.holder = None;
        // A full disk must not stop a wallet from being read.
        if let Some(process) = process_id() {
            let _ = file.write_all_at(format!("{process:20} {:20}", now()).as_bytes(), 0);
        }
        Ok(Held(file))
    }

    fn wait_a_moment(&mut self, file: &File) -> Result<()> {
        let mut stamp = [b' '; 41];
        let _ = file.read_at(&mut stamp, 0);
        self.holder.take_if(|(seen, ..)| *seen != stamp);
        let (_, since, told) = self.holder.get_or_insert((stamp, Instant::now(), false));
        let process = || str::from_utf8(&stamp[..20]).ok()?.trim().parse::<u32>().ok();
        let holder = || process().map_or("another process".into(), |id| format!("process {id}"));
        if since.elapsed() > limits::LOCK_TIME {
            return Err(Error::Locked { path: self.path.clone(), holder: holder() });
        }
        if since.elapsed() > limits::LOCK_NEWS && !std::mem::replace(told, true) {
            self.options.say(format_args!("waiting for {}, which has locked the wallet", holder()));
        }
        std::thread::sleep(since.elapsed().clamp(limits::LOCK_POLL, limits::POLL));
        Ok(())
    }
}

impl Files {
    /// `None` if another process has that slot of purses. Call while the state is locked.
    pub fn try_slot(&self, slot: SlotId) -> Result<Option<File>> {
        try_lock(&self.lock_path(&format!("slot-{slot}")))
    }
}

pub(crate) fn try_lock(path: &Path) -> Result<Option<File>> {
    let file = open_private(path)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(cause)) => Err(failed("lock", path)(cause)),
    }
}
