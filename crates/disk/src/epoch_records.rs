//! The settlements of one shard and epoch, wherever they are kept.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_store_core::{Batches, Filed, Key, Settlement, Totals};
use serde::{Deserialize, Serialize};

use crate::blocks::Label;
use crate::error::Damage;
use crate::files::Directory;
use crate::limits::{BLOCKS_PER_CHUNK, BLOCKS_PER_SCAN, MAX_RECORDS_SCANNED};
use crate::memtable::{Entry, Memtable};
use crate::merge::Union;
use crate::sealed::Sealed;
use crate::table::Section;

/// Each settlement is in exactly one of `fresh`, `frozen`, `sections` and `sealed`.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct EpochRecords {
    pub all: Totals,
    /// Written to the current log.
    #[serde(skip)]
    pub fresh: Memtable,
    /// Written to the previous log, and on its way into a table.
    #[serde(skip)]
    pub frozen: Option<Arc<Memtable>>,
    pub sections: Vec<Section>,
    pub sealed: Option<Sealed>,
    /// O3: the open section's settlements again, in their exact order, and those of the batch before.
    #[serde(skip)]
    pub open: Vec<Arc<Memtable>>,
    #[serde(skip)]
    pub last: Vec<Arc<Memtable>>,
    /// Those that are sealed or in closed batches.
    #[serde(skip)]
    pub closed: Totals,
}

/// Records in key order, and where to go on if there may be more.
pub(crate) type Scan = (Vec<(Key, Settlement)>, Option<Key>);

impl From<Sealed> for EpochRecords {
    fn from(sealed: Sealed) -> Self {
        Self { all: sealed.totals, closed: sealed.totals, sealed: Some(sealed), ..Self::default() }
    }
}

impl EpochRecords {
    /// Whether its sealed file says all that there is to say.
    pub fn is_at_rest(&self) -> bool {
        self.sections.is_empty() && self.sealed.is_some_and(|sealed| sealed.totals == self.all)
    }

    pub fn push(&mut self, key: Key, settlement: Settlement) {
        let arrival = self.all.count;
        self.all.add(key, &settlement);
        self.fresh.push(key, Entry { settlement, arrival });
    }

    pub fn filed(&self) -> Filed {
        Filed { all: self.all, sealed: self.sealed.map(|sealed| sealed.totals).unwrap_or_default() }
    }

    pub fn batches(&self) -> Batches {
        let first = self.last.first().map(|oldest| oldest.first_arrival());
        Batches { closed: self.closed, ordered_from: first.unwrap_or(self.closed.count) }
    }

    pub fn closed_sections(&self) -> impl Iterator<Item = &Section> {
        self.sections.iter().filter(|section| !section.is_open())
    }

    /// Works out `closed`, which is all but the open batch and what is newer.
    pub fn count_closed(&mut self) {
        let mut newer = Totals::default();
        for memtable in self.memtables().chain(self.open.iter().map(Arc::as_ref)) {
            memtable.entries().iter().for_each(|(key, entry)| newer.add(*key, &entry.settlement));
        }
        self.closed = self.all.without(newer);
    }

    /// After a start, numbers the open batch afresh, in key order. One that cannot be read is
    /// closed, so that no flush replaces its table before the node has set that aside.
    pub fn load_open(&mut self) -> Result<(), Damage> {
        let numbered = |section: &Section| {
            let mut memtable = Memtable::default();
            let records = section.stream(None, BLOCKS_PER_CHUNK)?;
            for (arrival, record) in (section.arrivals.start..).zip(records) {
                let (key, entry) = record?;
                memtable.push(key, Entry { arrival, ..entry });
            }
            Ok(Arc::new(memtable))
        };
        let open = self.sections.iter_mut().find(|it| it.is_open() && it.count > 0);
        let loaded = open.map(|open| numbered(open).inspect_err(|_| open.level = 0)).transpose();
        (self.open, self.last) = (loaded.iter().flatten().cloned().collect(), Vec::new());
        self.count_closed();
        loaded.map(drop)
    }

    /// Freezes all that only logs hold, for a flush that leaves no log behind.
    pub fn freeze_all(&mut self) {
        if self.fresh.len() > 0 {
            self.open.extend(self.frozen.replace(Arc::new(std::mem::take(&mut self.fresh))));
        }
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

    /// Its files, each with the blocks that are this epoch's.
    pub fn extents(&self) -> impl Iterator<Item = (Label, Range<u64>)> {
        let sections = self.sections.iter().map(|section| (section.label, section.blocks()));
        sections.chain(self.sealed.map(|sealed| (sealed.label, 0..sealed.blocks)))
    }

    pub fn find_in_memory(&self, key: Key) -> Option<Settlement> {
        self.memtables().find_map(|memtable| memtable.get(key))
    }

    pub fn find_in_tables(&self, key: Key) -> Result<Option<Settlement>, Damage> {
        // Newest first, since a key that is asked for again is most often a recent one.
        for section in self.sections.iter().rev().filter(|section| section.may_hold(key)) {
            // Peers show each settlement again some seconds later, often just after its flush.
            let just_flushed = self.open.last().or(self.last.last()).and_then(|it| it.get(key));
            if let Some(settlement) =
                just_flushed.map_or_else(|| section.get(key), |it| Ok(Some(it)))?
            {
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
        // In thin traffic a batch is thousands of memtables, of which a peer wants the last.
        let wanted = [&self.last, &self.open].into_iter().flat_map(|batch| {
            let is_older = |it: &Arc<Memtable>| it.first_arrival() + it.len() <= arrivals.start;
            &batch[batch.partition_point(is_older)..]
        });
        let ordered = wanted.map(Arc::as_ref).chain(self.memtables());
        let mut streams: Vec<_> =
            ordered.map(|memtable| memtable.stream(&arrivals, after, limit)).collect();
        // Tables repeat what memory has just answered for.
        let ordered_from = self.batches().ordered_from;
        for section in self.closed_sections() {
            let Range { start, end } = section.arrivals;
            if start < arrivals.end.min(ordered_from) && arrivals.start < end {
                let records = section.stream(after, BLOCKS_PER_SCAN)?;
                streams.push(Box::new(records.filter(move |record| {
                    !matches!(record, Ok((_, entry)) if entry.arrival >= ordered_from)
                })));
            }
        }
        if let Some(sealed) = self.sealed.filter(|_| arrivals.contains(&0)) {
            let records = sealed.stream(directory, after, BLOCKS_PER_SCAN)?;
            streams.push(Box::new(records.map(|record| {
                record.map(|(key, settlement)| (key, Entry { settlement, arrival: 0 }))
            })));
        }
        let (mut union, mut found, mut last) = (Union::of(streams)?, Vec::new(), after);
        let (mut taken, mut scanned) = (0, 0);
        while taken < limit && scanned < MAX_RECORDS_SCANNED.max(limit.saturating_add(1)) {
            let Some((key, entry)) = union.pop()? else { return Ok((found, None)) };
            let weight = entry.settlement.weight() as usize;
            scanned += weight;
            if arrivals.contains(&entry.arrival) {
                taken += weight;
                found.push((key, entry.settlement));
            }
            last = Some(key);
        }
        Ok((found, last))
    }
}
