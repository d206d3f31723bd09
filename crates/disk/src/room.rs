//! What a filling disk gives up, and in which order, so that the log is the last to run out.

use std::io;

use crate::files::Space;
use crate::limits::{MAX_MARGIN_BYTES, TABLE_BYTES_PER_RECORD};

/// Each level gives up what those before it do, and more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Room {
    #[default]
    Ample,
    /// A merge or a seal has been put off.
    Tight,
    /// New claims should be refused.
    Short,
    /// Nothing more should be copied from peers. What is left is for settling, and for a restart.
    Spent,
}

/// The free space at one moment, beside what must stay free.
#[derive(Clone, Copy)]
pub(crate) struct Budget {
    pub space: Space,
    /// For writing the open batches again, in a flush and in a restart that interrupts it.
    rewrites: u64,
}

impl Budget {
    pub fn new(space: Space, unbatched_records: u64) -> Self {
        Self { space, rewrites: 2 * unbatched_records * TABLE_BYTES_PER_RECORD + (1 << 20) }
    }

    fn keeping(&self, margins: u64) -> u64 {
        self.rewrites + margins * MAX_MARGIN_BYTES.min(self.space.total / 32)
    }

    /// What a merge or a seal must leave free.
    pub fn kept_from_jobs(&self) -> u64 {
        self.keeping(3)
    }

    pub fn fits_job(&self, bytes: u64) -> bool {
        self.space.free >= self.kept_from_jobs() + bytes
    }

    /// Pages come a thousand times faster than calls, so a margin would not stop them in time. They
    /// must leave room to write all that is `unsealed` once more.
    pub fn fits_pages(&self, unsealed: u64) -> bool {
        self.space.free >= self.keeping(4) + unsealed * TABLE_BYTES_PER_RECORD
    }

    pub fn room(&self, has_put_off: bool) -> Room {
        match self.space.free {
            free if free < self.keeping(1) => Room::Spent,
            free if free < self.keeping(2) => Room::Short,
            _ if has_put_off => Room::Tight,
            _ => Room::Ample,
        }
    }
}

pub(crate) fn is_lack_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
