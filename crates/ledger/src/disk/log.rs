//! Raft's log: the entries after the last one purged, by index.

use std::io;
use std::ops::{Bound, RangeBounds};

use redb::{ReadableTable, TableDefinition};

use super::{Applied, Purged, Reading, Writing, decode, encode, fault};
use crate::raft::{Entry, LogId, format_of};

const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");

fn bounds(range: impl RangeBounds<u64>) -> (Bound<u64>, Bound<u64>) {
    (range.start_bound().cloned(), range.end_bound().cloned())
}

impl Reading {
    pub fn entries(&self, range: impl RangeBounds<u64>) -> io::Result<Vec<Entry>> {
        let table = self.0.open_table(LOG).map_err(fault)?;
        let rows = table.range(bounds(range)).map_err(fault)?;
        rows.map(|row| decode(row.map_err(fault)?.1.value())).collect()
    }

    pub fn purged(&self) -> io::Result<Option<LogId>> {
        Ok(self.get()?.and_then(|Purged(last)| last))
    }

    pub fn last_in_log(&self) -> io::Result<Option<LogId>> {
        let table = self.0.open_table(LOG).map_err(fault)?;
        match table.last().map_err(fault)? {
            Some((_, entry)) => Ok(Some(decode::<Entry>(entry.value())?.log_id)),
            None => self.purged(),
        }
    }
}

impl Writing {
    pub fn append(&self, entries: &[Entry]) -> io::Result<()> {
        let mut table = self.0.open_table(LOG).map_err(fault)?;
        for entry in entries {
            self.holds(format_of(entry))?;
            table.insert(entry.log_id.index, &*encode(entry)?).map_err(fault)?;
        }
        Ok(())
    }

    pub fn remove_entries(&self, range: impl RangeBounds<u64>) -> io::Result<()> {
        let mut table = self.0.open_table(LOG).map_err(fault)?;
        table.retain_in(bounds(range), |_, _| false).map_err(fault)
    }

    /// Leaves `applied`, with `entries` as the whole log after it.
    pub fn replace_log(&self, applied: &Applied, entries: &[Entry]) -> io::Result<()> {
        self.put(applied)?;
        self.put(&Purged(applied.last))?;
        self.remove_entries(..)?;
        self.append(entries)
    }
}
