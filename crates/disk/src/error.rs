use std::{fmt, io};

use quietmeter_store_core::Damaged;

use crate::blocks::Label;
use crate::careful::is_unreadable;
use crate::files::FileName;

/// Why a directory cannot be opened. Damage is not among the causes: see [`Disk::salvaged`](crate::Disk::salvaged).
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using this data directory")]
    InUse,
    #[error("{file} has format {found}, which this version cannot read: upgrade quietmeter")]
    Format { file: FileName, found: u8 },
    #[error("{file} is intact, but was written by a version that this one cannot read")]
    Unintelligible { file: FileName },
    #[error("cannot use the data directory: {0}")]
    Io(#[from] io::Error),
}

/// A write or sync failed. What reached the disk is unknown, so the node must stop voting.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the disk failed while {doing}: {cause}")]
pub struct Fatal {
    doing: &'static str,
    cause: String,
}

impl Fatal {
    pub(crate) fn new(doing: &'static str, cause: impl fmt::Display) -> Self {
        Self { doing, cause: cause.to_string() }
    }
}

/// Some of one shard's records of one epoch cannot be read.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{}, with records of shard {} in epoch {}: {flaw}", label.file, label.shard, label.epoch)]
pub(crate) struct Damage {
    pub label: Label,
    pub flaw: Flaw,
}

impl From<Damage> for Damaged {
    fn from(Damage { label, .. }: Damage) -> Self {
        Self { shard: label.shard, epoch: label.epoch }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Flaw {
    #[error("a checksum does not match")]
    Checksum,
    #[error("its contents make no sense")]
    Malformed,
    #[error("it is missing, cut short or unreadable")]
    Lost,
    /// Such as too many open files. Replicas can all hit that at once, and if each then discarded
    /// the file, the records would be gone.
    #[error("the system refused to read it (error {0})")]
    NotTheFile(i32),
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Self {
        use rustix::io::Errno;
        match Errno::from_io_error(&error) {
            _ if is_unreadable(&error) => Self::Lost,
            None | Some(Errno::NOENT) => Self::Lost,
            Some(other) => Self::NotTheFile(other.raw_os_error()),
        }
    }
}

/// Why background work ended early.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Halt {
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// A write failed, or the disk is being closed.
    #[error(transparent)]
    Io(#[from] io::Error),
}
