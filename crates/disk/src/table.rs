//! Live tables: immutable, sorted, with batch numbers on disk and a filter in memory.
//!
//! A table file holds one epoch, as one section for each shard, so a flush costs the same few syncs
//! however many shards a node has. A section is pages of records, then pages of its index.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_protocol::{Element, Epoch, Money};
use quietmeter_store_core::{Key, Settlement};
use serde::{Deserialize, Serialize};

use crate::error::{Damage, Flaw, Halt};
use crate::files::File;
use crate::filter::Filter;
use crate::key::top_bits;
use crate::limits::{OPEN_LEVEL, PAGES_PER_CHUNK};
use crate::memtable::Entry;
use crate::merge::{Stream, Union, flatten};
use crate::pages::{self, BODY_BYTES, Label, PageWriter, Pages};

/// Key 14, state 32, salt 8, refund 7, charge 7, arrival 5.
const ENTRY_BYTES: usize = 73;
const ENTRIES_PER_PAGE: u64 = (BODY_BYTES / ENTRY_BYTES) as u64;
/// In the last byte of a state, which is below 2^255.
const PAYOUT: u8 = 0x80;

fn encode(key: Key, Entry { settlement, arrival }: &Entry, into: &mut Vec<u8>) {
    into.extend(<[u8; Key::BYTES]>::from(key));
    let mut state = *settlement.state.as_bytes();
    state[31] |= if settlement.is_payout { PAYOUT } else { 0 };
    into.extend(state);
    into.extend(settlement.salt.to_le_bytes());
    into.extend(&settlement.refund.nanos().to_le_bytes()[..7]);
    into.extend(&settlement.charge.nanos().to_le_bytes()[..7]);
    into.extend(&arrival.to_le_bytes()[..5]);
}

fn decode(bytes: &[u8; ENTRY_BYTES], epoch: Epoch) -> Option<(Key, Entry)> {
    fn number<const BYTES: usize>(rest: &mut &[u8]) -> Option<u64> {
        let mut wide = [0; 8];
        wide[..BYTES].copy_from_slice(rest.split_off(..BYTES)?);
        Some(u64::from_le_bytes(wide))
    }
    let (key, rest) = bytes.split_first_chunk::<{ Key::BYTES }>()?;
    let (&(mut state), mut rest) = rest.split_first_chunk::<32>()?;
    let is_payout = state[31] & PAYOUT != 0;
    state[31] &= !PAYOUT;
    let settlement = Settlement {
        state: Element::from_bytes(state)?,
        salt: number::<8>(&mut rest)?,
        refund: Money::from_nanos(number::<7>(&mut rest)?)?,
        charge: Money::from_nanos(number::<7>(&mut rest)?)?,
        epoch,
        is_payout,
    };
    Some((Key::from(*key), Entry { settlement, arrival: number::<5>(&mut rest)? }))
}

/// One shard's part of a table file.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Section {
    pub label: Label,
    /// How many merges its records have been through, or [`OPEN_LEVEL`].
    pub level: u8,
    pub count: u64,
    /// Covers the arrival numbers of all its records.
    pub arrivals: Range<u64>,
    first_page: u64,
    /// Absent while the log is replayed, and afterwards only if it could not be loaded.
    #[serde(skip)]
    index: Option<Arc<Index>>,
}

struct Index {
    file: Arc<dyn File>,
    filter: Filter,
    /// The top bits of each page's first key.
    fences: Vec<u32>,
}

impl Section {
    /// Appends `entries`, of which there must be `count`, to a table file.
    pub fn write(
        writer: &mut PageWriter,
        label: Label,
        level: u8,
        count: u64,
        mut entries: Union<Entry>,
    ) -> Result<Self, Halt> {
        let first_page = writer.position();
        let mut filter = Filter::with_room_for(count);
        let mut fences = Vec::with_capacity(count.div_ceil(ENTRIES_PER_PAGE) as usize);
        let (mut oldest, mut newest) = (u64::MAX, 0);
        let mut body = Vec::with_capacity(BODY_BYTES);
        for written in 1..=count {
            let (key, entry) = entries.pop()?.expect("the count is the sum of the inputs' counts");
            if body.is_empty() {
                fences.push(top_bits(key));
            }
            encode(key, &entry, &mut body);
            filter.insert(key);
            (oldest, newest) = (entry.arrival.min(oldest), entry.arrival.max(newest));
            if written.is_multiple_of(ENTRIES_PER_PAGE) || written == count {
                writer.push(label, &body)?;
                body.clear();
            }
        }
        for byte in filter.bytes().chain(fences.iter().flat_map(|fence| fence.to_le_bytes())) {
            if body.len() == BODY_BYTES {
                writer.push(label, &body)?;
                body.clear();
            }
            body.push(byte);
        }
        writer.push(label, &body)?;
        let index = Some(Arc::new(Index { file: writer.file.clone(), filter, fences }));
        Ok(Self { label, level, count, arrivals: oldest..newest + 1, first_page, index })
    }

    /// Whether it holds the open batch, and so is replaced by the next flush.
    pub fn is_open(&self) -> bool {
        self.level == OPEN_LEVEL
    }

    fn record_pages(&self) -> u64 {
        self.count.div_ceil(ENTRIES_PER_PAGE)
    }

    pub fn index_bytes(&self) -> usize {
        Filter::bytes_for(self.count) + self.record_pages() as usize * size_of::<u32>()
    }

    pub fn pages(&self) -> Range<u64> {
        let index_pages = self.index_bytes().div_ceil(BODY_BYTES) as u64;
        self.first_page..self.first_page + self.record_pages() + index_pages
    }

    pub fn load_index(&mut self, file: Arc<dyn File>) -> Result<(), Damage> {
        let mut bytes = Vec::with_capacity(self.index_bytes() + BODY_BYTES);
        let index_pages = self.first_page + self.record_pages()..self.pages().end;
        for chunk in pages::chunks(index_pages, PAGES_PER_CHUNK) {
            pages::read(&*file, self.label, chunk)?.bodies().for_each(|body| bytes.extend(body));
        }
        let (filter, fences) = bytes[..self.index_bytes()].split_at(Filter::bytes_for(self.count));
        let fences = fences.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        self.index = Some(Arc::new(Index { file, filter: Filter::from_bytes(filter), fences }));
        Ok(())
    }

    fn index(&self) -> Result<&Index, Damage> {
        self.index.as_deref().ok_or_else(|| self.label.damage(Flaw::Lost))
    }

    /// `pages` count from the start of the section.
    fn read(&self, pages: &Range<u64>) -> Result<Pages, Damage> {
        let in_file = self.first_page + pages.start..self.first_page + pages.end;
        pages::read(&*self.index()?.file, self.label, in_file)
    }

    fn slots<'a>(
        &self,
        read: &'a Pages,
        first_page: u64,
    ) -> impl Iterator<Item = &'a [u8; ENTRY_BYTES]> + use<'a> {
        let remaining = self.count - first_page * ENTRIES_PER_PAGE;
        read.bodies().flat_map(|body| body.as_chunks().0).take(remaining as usize)
    }

    fn decode(&self, slot: &[u8; ENTRY_BYTES]) -> Result<(Key, Entry), Damage> {
        decode(slot, self.label.epoch).ok_or_else(|| self.label.damage(Flaw::Malformed))
    }

    /// The pages that could hold `key`: one, unless its top bits are also a fence.
    fn pages_for(&self, key: Key) -> Result<Range<u64>, Damage> {
        let (fences, top) = (&self.index()?.fences, top_bits(key));
        let start = fences.partition_point(|&fence| fence < top).saturating_sub(1);
        Ok(start as u64..fences.partition_point(|&fence| fence <= top) as u64)
    }

    #[inline]
    pub fn touch_filter(&self, key: Key) -> u64 {
        self.index.as_ref().map_or(0, |index| index.filter.touch(key))
    }

    #[inline]
    pub fn may_hold(&self, key: Key) -> bool {
        self.index.as_ref().is_none_or(|index| index.filter.may_hold(key))
    }

    pub fn get(&self, key: Key) -> Result<Option<Settlement>, Damage> {
        let pages = self.pages_for(key)?;
        let (read, wanted) = (self.read(&pages)?, <[u8; Key::BYTES]>::from(key));
        let found = self.slots(&read, pages.start).find(|slot| slot.starts_with(&wanted));
        found.map(|slot| Ok(self.decode(slot)?.1.settlement)).transpose()
    }

    /// The records above `after`, read `chunk` pages at a time.
    pub fn stream(&self, after: Option<Key>, chunk: u64) -> Result<Stream<'_, Entry>, Damage> {
        let start = after.map_or(Ok(0..0), |key| self.pages_for(key))?.start;
        Ok(flatten(pages::chunks(start..self.record_pages(), chunk).map(move |pages| {
            let mut batch =
                Vec::with_capacity(((pages.end - pages.start) * ENTRIES_PER_PAGE) as usize);
            for slot in self.slots(&self.read(&pages)?, pages.start) {
                batch.push(self.decode(slot)?);
            }
            batch.retain(|&(key, _)| Some(key) > after);
            Ok(batch)
        })))
    }
}
