//! A keeper's list of deposits, in rows that it cannot read (D10).
//!
//! The list only grows, and may run ahead of the record. One that does not lead to a new record is copied anew
//! into the other of two files, and the old one stays until no slot counts on it.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use quietmeter_files::{open_private, sync_parent};
use quietmeter_ledger_core::keeping::ROW_BYTES;
use quietmeter_ledger_core::payouts::Tally;

use crate::limits::ROWS_PER_MESSAGE;

/// One of the two files, and the rows that it is known to have synced.
#[derive(Clone)]
pub struct Deposits {
    directory: PathBuf,
    file: u64,
    pub tally: Tally,
}

impl Deposits {
    pub fn empty(directory: PathBuf) -> Self {
        Self { directory, file: 0, tally: Tally::default() }
    }

    /// The other file, as if it were empty.
    pub fn other(&self) -> Self {
        Self { file: self.file ^ 1, ..Self::empty(self.directory.clone()) }
    }

    /// The file that begins with `rows`, if either does.
    pub fn find(directory: PathBuf, rows: Tally) -> Option<Self> {
        let first = Self::empty(directory);
        let both = [first.clone(), first.other()];
        both.into_iter().filter_map(|it| it.read_to(rows.count).ok()).find(|it| it.tally == rows)
    }

    /// What a copy that no record counts on has come to. The next record shows whether it is right.
    pub fn resumed(directory: PathBuf) -> Self {
        let empty = Self::empty(directory);
        let read = || {
            // A process that was killed may have written it and no more.
            let file = File::open(empty.path())?;
            file.sync_data()?;
            empty.clone().read_to(file.metadata()?.len() / ROW_BYTES as u64)
        };
        read().unwrap_or(empty)
    }

    pub fn append(&mut self, rows: &[u8]) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let (file, offset) = (open_private(&self.path())?, offset_of(self.tally.count));
        if file.metadata()?.len() < offset || !rows.len().is_multiple_of(ROW_BYTES) {
            return Err(io::Error::other("its list of deposits has been cut short"));
        }
        file.write_all_at(rows, offset)?;
        file.sync_data()?;
        if offset == 0 {
            sync_parent(&self.path())?;
        }
        self.tally.add_rows(rows);
        Ok(())
    }

    pub fn read(&self, indexes: Range<u64>) -> io::Result<Vec<u8>> {
        let mut rows = vec![0; offset_of(indexes.end.saturating_sub(indexes.start)) as usize];
        if !rows.is_empty() {
            File::open(self.path())?.read_exact_at(&mut rows, offset_of(indexes.start))?;
        }
        Ok(rows)
    }

    fn read_to(mut self, count: u64) -> io::Result<Self> {
        while self.tally.count < count {
            let from = self.tally.count;
            self.tally.add_rows(&self.read(from..count.min(from + ROWS_PER_MESSAGE))?);
        }
        Ok(self)
    }

    pub fn path(&self) -> PathBuf {
        self.directory.join(format!("keeper-deposits-{}", self.file))
    }
}

fn offset_of(index: u64) -> u64 {
    index * ROW_BYTES as u64
}
