//! The settlements of one shard and epoch, wherever they are kept.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_register::{Filed, Key, Settlement, Totals};
use serde::{Deserialize, Serialize};

use crate::error::Damage;
use crate::files::Directory;
use crate::limits::{MAX_RECORDS_SCANNED, PAGES_PER_SCAN};
use crate::memtable::{Entry, Memtable};
use crate::merge::Union;
use crate::pages::Label;
use crate::sealed::Sealed;
use crate::table::Section;

/// Each settlement is in exactly one of the four places, which go from newest to oldest.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Shelf {
    pub all: Totals,
    /// Written to the current log.
    #[serde(skip)]
    pub fresh: Memtable,
    /// Written to the previous log, and on its way into a table.
    #[serde(skip)]
    pub frozen: Option<Arc<Memtable>>,
    pub sections: Vec<Section>,
    pub sealed: Option<Sealed>,
}

/// Records in key order, and where to go on if there may be more.
pub(crate) type Scan = (Vec<(Key, Settlement)>, Option<Key>);

impl Shelf {
    pub fn push(&mut self, key: Key, settlement: Settlement) {
        self.fresh.push(key, Entry { settlement, arrival: self.all.count });
        self.all.add(key, &settlement);
    }

    pub fn filed(&self) -> Filed {
        Filed { all: self.all, sealed: self.sealed.map(|sealed| sealed.totals).unwrap_or_default() }
    }

    fn memtables(&self) -> impl Iterator<Item = &Memtable> {
        std::iter::once(&self.fresh).chain(self.frozen.as_deref())
    }

    /// False if a log that held some of its records is lost.
    pub fn adds_up(&self) -> bool {
        let live = self
            .memtables()
            .map(Memtable::len)
            .chain(self.sections.iter().map(|section| section.count));
        live.sum::<u64>() + self.filed().sealed.count == self.all.count
    }

    /// Its files, each with the pages that are this shelf's.
    pub fn extents(&self) -> impl Iterator<Item = (Label, Range<u64>)> {
        let sections = self.sections.iter().map(|section| (section.label, section.pages()));
        sections.chain(self.sealed.map(|sealed| (sealed.label, 0..sealed.pages)))
    }

    pub fn find_in_memory(&self, key: Key) -> Option<Settlement> {
        self.memtables().find_map(|memtable| memtable.get(key))
    }

    pub fn find_in_tables(&self, key: Key) -> Result<Option<Settlement>, Damage> {
        // Newest first, since a key that is asked for again is most often a recent one.
        for section in self.sections.iter().rev().filter(|section| section.may_hold(key)) {
            if let Some(settlement) = section.get(key)? {
                return Ok(Some(settlement));
            }
        }
        Ok(None)
    }

    /// Reads only the tables that overlap `arrivals`, so its cost follows what the asker missed.
    pub fn scan(
        &self,
        directory: &dyn Directory,
        arrivals: Range<u64>,
        after: Option<Key>,
        limit: usize,
    ) -> Result<Scan, Damage> {
        let mut streams: Vec<_> =
            self.memtables().map(|memtable| memtable.stream(&arrivals, after, limit)).collect();
        for section in &self.sections {
            if section.arrivals.start < arrivals.end && arrivals.start < section.arrivals.end {
                streams.push(section.stream(after, PAGES_PER_SCAN)?);
            }
        }
        if let Some(sealed) = self.sealed.filter(|_| arrivals.contains(&0)) {
            let records = sealed.stream(directory, after, PAGES_PER_SCAN)?;
            streams.push(Box::new(records.map(|record| {
                record.map(|(key, settlement)| (key, Entry { settlement, arrival: 0 }))
            })));
        }
        let (mut union, mut found, mut last) = (Union::of(streams)?, Vec::new(), after);
        for _ in 0..MAX_RECORDS_SCANNED.max(limit.saturating_add(1)) {
            if found.len() == limit {
                break;
            }
            let Some((key, entry)) = union.pop()? else { return Ok((found, None)) };
            if arrivals.contains(&entry.arrival) {
                found.push((key, entry.settlement));
            }
            last = Some(key);
        }
        Ok((found, last))
    }
}
