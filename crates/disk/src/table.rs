//! Live tables: immutable, sorted, with batch numbers on disk and a filter in memory.
//!
//! A table file holds one epoch, as one section for each shard, so a flush costs the same few syncs
//! however many shards a node has. A section is blocks of records, then blocks of its index, then its
//! [long area](crate::long).

use std::ops::Range;
use std::sync::Arc;

use quietmeter_protocol::{Epoch, Money};
use quietmeter_store_core::{Key, Kind, Settlement, State, Totals};
use serde::{Deserialize, Serialize};

use crate::blocks::{self, BODY_BYTES, BlockWriter, Blocks, Label};
use crate::error::{Damage, Flaw, Halt};
use crate::files::File;
use crate::filter::Filter;
use crate::key::top_bits;
use crate::limits::{BLOCKS_PER_CHUNK, OPEN_LEVEL};
use crate::long::{self, AreaWriter, Stamp};
use crate::memtable::Entry;
use crate::merge::{Stream, Union, flatten};

/// Key 14, state 32, salt 8, refund 7, charge 7, arrival 5.
const ENTRY_BYTES: usize = 73;
const ENTRIES_PER_BLOCK: u64 = (BODY_BYTES / ENTRY_BYTES) as u64;
/// In the last byte of a short state or a pointer, which are below 2^255.
const PAYOUT: u8 = 0x80;

fn encode(key: Key, Entry { settlement, arrival }: &Entry, into: &mut Vec<u8>) {
    into.extend(<[u8; Key::BYTES]>::from(key));
    let mut state = *settlement.state.head();
    state[31] |= if settlement.kind == Kind::Payout { PAYOUT } else { 0 };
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
    let kind = if state[31] & PAYOUT == 0 { Kind::Call } else { Kind::Payout };
    state[31] &= !PAYOUT;
    let settlement = Settlement {
        state: State::new(state, &[]),
        salt: number::<8>(&mut rest)?,
        refund: Money::from_nanos(number::<7>(&mut rest)?)?,
        charge: Money::from_nanos(number::<7>(&mut rest)?)?,
        epoch,
        kind,
        posting: None,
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
    place: Place,
    /// Absent while the log is replayed, and afterwards only if it could not be loaded.
    #[serde(skip)]
    index: Option<Arc<Index>>,
}

/// Stored as one number, which is only the first block in a log from before there were long states.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
struct Place {
    first_block: u64,
    long_bytes: u64,
}

impl From<u128> for Place {
    fn from(both: u128) -> Self {
        Self { first_block: both as u64, long_bytes: (both >> u64::BITS) as u64 }
    }
}

impl From<Place> for u128 {
    fn from(Place { first_block, long_bytes }: Place) -> Self {
        Self::from(long_bytes) << u64::BITS | Self::from(first_block)
    }
}

struct Index {
    file: Arc<dyn File>,
    filter: Filter,
    /// The top bits of each block's first key.
    fences: Vec<u32>,
}

impl Section {
    /// Appends `entries`, of which there must be `count`, to a table file.
    pub fn write(
        writer: &mut BlockWriter,
        label: Label,
        level: u8,
        count: u64,
        mut entries: Union<Entry>,
    ) -> Result<Self, Halt> {
        let place = Place { first_block: writer.position(), long_bytes: 0 };
        let mut section = Self { label, level, count, arrivals: 0..0, place, index: None };
        let mut ahead = writer.ahead(section.long_area().start);
        let mut area = AreaWriter::new(label, Stamp::default());
        let mut filter = Filter::with_room_for(count);
        let mut fences = Vec::with_capacity(count.div_ceil(ENTRIES_PER_BLOCK) as usize);
        let (mut oldest, mut newest) = (u64::MAX, 0);
        let mut body = Vec::with_capacity(BODY_BYTES);
        for written in 1..=count {
            let (key, mut entry) =
                entries.pop()?.expect("the count is the sum of the inputs' counts");
            if body.is_empty() {
                fences.push(top_bits(key));
            }
            area.push(&mut ahead, &entry.settlement)?;
            long::stow(&mut entry.settlement, &mut section.place.long_bytes);
            encode(key, &entry, &mut body);
            filter.insert(key);
            (oldest, newest) = (entry.arrival.min(oldest), entry.arrival.max(newest));
            if written.is_multiple_of(ENTRIES_PER_BLOCK) || written == count {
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
        area.finish(&mut ahead)?;
        writer.join(ahead)?;
        let index = Some(Arc::new(Index { file: writer.file.clone(), filter, fences }));
        Ok(Self { arrivals: oldest..newest + 1, index, ..section })
    }

    /// Whether it holds the open batch, and so is replaced by the next flush.
    pub fn is_open(&self) -> bool {
        self.level == OPEN_LEVEL
    }

    fn record_blocks(&self) -> u64 {
        self.count.div_ceil(ENTRIES_PER_BLOCK)
    }

    pub fn index_bytes(&self) -> usize {
        Filter::bytes_for(self.count) + self.record_blocks() as usize * size_of::<u32>()
    }

    fn index_blocks(&self) -> Range<u64> {
        let start = self.place.first_block + self.record_blocks();
        start..start + self.index_bytes().div_ceil(BODY_BYTES) as u64
    }

    fn long_area(&self) -> Range<u64> {
        let start = self.index_blocks().end;
        start..start + long::blocks_for(self.place.long_bytes)
    }

    pub fn blocks(&self) -> Range<u64> {
        self.place.first_block..self.long_area().end
    }

    pub fn weight(&self) -> u64 {
        Totals { count: self.count, long_bytes: self.place.long_bytes, ..Totals::default() }
            .weight()
    }

    pub fn load_index(&mut self, file: Arc<dyn File>) -> Result<(), Damage> {
        let mut bytes = Vec::with_capacity(self.index_bytes() + BODY_BYTES);
        for chunk in blocks::chunks(self.index_blocks(), BLOCKS_PER_CHUNK) {
            blocks::read(&*file, self.label, chunk)?.bodies().for_each(|body| bytes.extend(body));
        }
        let (filter, fences) = bytes[..self.index_bytes()].split_at(Filter::bytes_for(self.count));
        let fences = fences.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        self.index = Some(Arc::new(Index { file, filter: Filter::from_bytes(filter), fences }));
        Ok(())
    }

    fn index(&self) -> Result<&Index, Damage> {
        self.index.as_deref().ok_or_else(|| self.label.damage(Flaw::Lost))
    }

    /// `blocks` count from the start of the section.
    fn read(&self, blocks: &Range<u64>) -> Result<Blocks, Damage> {
        let in_file = self.place.first_block + blocks.start..self.place.first_block + blocks.end;
        blocks::read(&*self.index()?.file, self.label, in_file)
    }

    fn slots<'a>(
        &self,
        read: &'a Blocks,
        first_block: u64,
    ) -> impl Iterator<Item = &'a [u8; ENTRY_BYTES]> + use<'a> {
        let remaining = self.count - first_block * ENTRIES_PER_BLOCK;
        read.bodies().flat_map(|body| body.as_chunks().0).take(remaining as usize)
    }

    fn decode(&self, slot: &[u8; ENTRY_BYTES]) -> Result<(Key, Entry), Damage> {
        decode(slot, self.label.epoch).ok_or_else(|| self.label.damage(Flaw::Malformed))
    }

    /// The blocks that could hold `key`: one, unless its top bits are also a fence.
    fn blocks_for(&self, key: Key) -> Result<Range<u64>, Damage> {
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
        let blocks = self.blocks_for(key)?;
        let (read, wanted) = (self.read(&blocks)?, <[u8; Key::BYTES]>::from(key));
        let found = self.slots(&read, blocks.start).find(|slot| slot.starts_with(&wanted));
        found.map(|slot| self.fetch(self.decode(slot)?.1.settlement)).transpose()
    }

    /// The records above `after`, read `chunk` blocks at a time.
    pub fn stream(&self, after: Option<Key>, chunk: u64) -> Result<Stream<'_, Entry>, Damage> {
        let start = after.map_or(Ok(0..0), |key| self.blocks_for(key))?.start;
        let records =
            flatten(blocks::chunks(start..self.record_blocks(), chunk).map(move |blocks| {
                let mut batch =
                    Vec::with_capacity(((blocks.end - blocks.start) * ENTRIES_PER_BLOCK) as usize);
                for slot in self.slots(&self.read(&blocks)?, blocks.start) {
                    batch.push(self.decode(slot)?);
                }
                batch.retain(|&(key, _)| Some(key) > after);
                Ok(batch)
            }));
        if self.place.long_bytes == 0 {
            return Ok(records);
        }
        // One at a time, since a chunk's worth of pages would be hundreds of megabytes.
        Ok(Box::new(records.map(|record| {
            let (key, Entry { settlement, arrival }) = record?;
            Ok((key, Entry { settlement: self.fetch(settlement)?, arrival }))
        })))
    }

    fn fetch(&self, record: Settlement) -> Result<Settlement, Damage> {
        long::fetch(&*self.index()?.file, self.label, || self.long_area(), record)
    }
}
