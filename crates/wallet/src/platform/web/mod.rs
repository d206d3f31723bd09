//! All that is particular to WebAssembly, where one thread runs the wallet and JavaScript does its waiting.
//!
//! An instance of the module holds one wallet. `js/src/host.ts` is the other side of [`host`].

pub(crate) mod fs;
pub(crate) mod host;
pub(crate) mod private;
pub(crate) mod proving;
pub mod run;

use std::io;
use std::path::Path;

pub(crate) use quietmeter_client::platform::SystemTime;
use serde::{Deserialize, Serialize};

pub(crate) use self::fs::FileExt;
use self::fs::{File, Metadata};
pub(crate) use self::host::{boot_id, relay_date};
pub(crate) use self::run::{once_saved, spawn_blocking};

/// Another worker would take longer to reach than this `work` does.
pub(crate) async fn compute<T>(work: impl FnOnce() -> T) -> T {
    work()
}

pub(crate) fn process_id() -> Option<u32> {
    None
}

pub(crate) fn lock_for_the_process(file: &File) -> io::Result<()> {
    Ok(file.try_lock()?)
}

pub(crate) fn is_locked_by_a_process(file: &File) -> io::Result<bool> {
    Ok(file.is_locked_elsewhere())
}

/// Tells a file from a copy of it, by the store that it is in.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileId(u32);

impl FileId {
    pub fn of(_: &File) -> Option<Self> {
        Some(Self(crc32fast::hash(host::store_id().as_bytes())))
    }
}

/// Changes whenever a file is written or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Version(u64);

impl Version {
    pub fn of(found: &Metadata) -> Self {
        Self(found.version)
    }

    pub fn at(path: &Path) -> Option<Self> {
        fs::metadata(path).ok().as_ref().map(Self::of)
    }
}
