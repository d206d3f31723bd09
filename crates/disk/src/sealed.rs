//! Sealed files: one shard's epoch, with no arrival order and no index.
//!
//! Keys are uniform, so a key's value says where it is: it scales to a *home* block. Records are
//! packed in key order, each on its home block or, if that is full, soon after. The file's `reach` is
//! the furthest that any record spilled, so one read of `reach + 1` blocks answers any look-up.
//! Any [long area](crate::long) comes before the homes. The bytes depend only on the set of records.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_store_core::{Key, Settlement, Totals};
use serde::{Deserialize, Serialize};

use crate::blocks::{self, BlockWriter, Body, Label};
use crate::error::{Damage, Flaw, Halt};
use crate::files::{Directory, File};
use crate::key::scale;
use crate::limits::{BLOCK_BYTES, BLOCKS_PER_CHUNK, SEALED_FILL_PERCENT};
use crate::long::{self, AreaWriter, Stamp};
use crate::merge::{Stream, Union, flatten};
use crate::sealed_block::{Block, BlockBuilder};
use crate::throttle::Throttle;

/// All that a node keeps in memory about a sealed file.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub label: Label,
    homes: u32,
    reach: u64,
    pub blocks: u64,
    pub totals: Totals,
}

/// Learns what a file holds, and checks it, one block at a time.
pub(crate) struct Intake {
    /// The blocks so far.
    pub sealed: Sealed,
    last: Option<Key>,
    stamp: Option<Stamp>,
    long_blocks: u64,
}

impl Intake {
    pub fn new(label: Label) -> Self {
        let sealed = Sealed { label, homes: 0, reach: 0, blocks: 0, totals: Totals::default() };
        Self { sealed, last: None, stamp: None, long_blocks: 0 }
    }

    /// Accounts for the next block. `None` if look-ups could miss a record on it.
    pub fn admit(&mut self, body: &Body) -> Option<()> {
        let sealed = &mut self.sealed;
        let place = sealed.blocks - self.long_blocks;
        sealed.blocks += 1;
        if let Some(stamp) = Stamp::on(body) {
            self.long_blocks += 1;
            return (place == 0 && *self.stamp.get_or_insert(stamp) == stamp).then_some(());
        }
        let block = Block::open(body).filter(|block| place == 0 || block.homes == sealed.homes)?;
        sealed.homes = block.homes;
        for index in 0..block.count {
            let (key, record) = block.record(index, sealed.label.epoch)?;
            if self.last.replace(key) > Some(key) {
                return None;
            }
            sealed.reach = sealed.reach.max(place.checked_sub(sealed.home_of(key))?);
            long::count(&mut sealed.totals, key, record)?;
        }
        Some(())
    }

    /// `None` unless the long area is that of these very records.
    pub fn finish(&self) -> Option<Sealed> {
        let totals = self.sealed.totals;
        let is_whole = self.long_blocks == long::blocks_for(totals.long_bytes);
        (is_whole && self.stamp.is_none_or(|it| it == Stamp::of(totals))).then_some(self.sealed)
    }
}

impl Sealed {
    /// Writes and syncs a whole file, in two passes over the `records`, which have these `totals`.
    pub fn write<'a>(
        mut writer: BlockWriter,
        throttle: &Throttle,
        label: Label,
        totals: Totals,
        records: impl Fn() -> Result<Union<'a, Settlement>, Damage>,
    ) -> Result<Self, Halt> {
        let area = AreaWriter::new(label, Stamp::of(totals));
        let homes = Self::first_pass(&mut writer, throttle, area, records()?)?;
        let first_home = writer.position();
        let mut sealed = Self { homes, blocks: first_home, ..Intake::new(label).sealed };
        let (mut records, mut block, mut end) = (records()?, BlockBuilder::default(), 0);
        while let Some((key, mut record)) = records.pop()? {
            sealed.totals.add(key, &record);
            long::stow(&mut record, &mut end);
            let home = first_home + sealed.home_of(key);
            while sealed.blocks < home || !block.try_push(key, &record) {
                writer.push(label, &block.finish(homes))?;
                sealed.blocks += 1;
            }
            sealed.reach = sealed.reach.max(sealed.blocks - home);
        }
        writer.push(label, &block.finish(homes))?;
        sealed.blocks += 1;
        writer.finish()?;
        Ok(sealed)
    }

    /// Writes the long area, and learns how many home blocks the records need.
    fn first_pass(
        writer: &mut BlockWriter,
        throttle: &Throttle,
        mut area: AreaWriter,
        mut records: Union<Settlement>,
    ) -> Result<u32, Halt> {
        let (mut block, mut full_blocks, mut end) = (BlockBuilder::default(), 0, 0);
        while let Some((key, mut record)) = records.pop()? {
            area.push(writer, &record)?;
            long::stow(&mut record, &mut end);
            while !block.try_push(key, &record) {
                block.clear();
                full_blocks += 1;
                if full_blocks % BLOCKS_PER_CHUNK == 0 {
                    throttle.spend(BLOCKS_PER_CHUNK * BLOCK_BYTES as u64)?;
                }
            }
        }
        area.finish(writer)?;
        Ok((full_blocks * 100 / SEALED_FILL_PERCENT + 1)
            .try_into()
            .map_err(std::io::Error::other)?)
    }

    /// Reads a whole file as the device has it, to learn what the log would have said of it.
    pub fn inspect(directory: &dyn Directory, label: Label) -> Result<Self, Damage> {
        let (mut intake, malformed) = (Intake::new(label), label.damage(Flaw::Malformed));
        let file = intake.sealed.open(directory)?;
        let size = file.sync().and_then(|()| file.size()).map_err(|error| label.damage(error))?;
        file.uncache(0, 0);
        for chunk in blocks::chunks(0..size / BLOCK_BYTES as u64, BLOCKS_PER_CHUNK) {
            for body in blocks::read(&*file, label, chunk)?.bodies() {
                intake.admit(body).ok_or(malformed)?;
            }
        }
        intake.finish().ok_or(malformed)
    }

    /// Counted from the end of the long area.
    fn home_of(&self, key: Key) -> u64 {
        scale(key, self.homes.into())
    }

    fn long_area(&self) -> Range<u64> {
        0..long::blocks_for(self.totals.long_bytes)
    }

    pub fn blocks_for(&self, key: Key) -> Range<u64> {
        let home = (self.long_area().end + self.home_of(key)).min(self.blocks);
        home..self.blocks.min(home + self.reach + 1)
    }

    /// A year has thousands of sealed files, so none is kept open.
    pub fn open(&self, directory: &dyn Directory) -> Result<Arc<dyn File>, Damage> {
        directory.open(self.label.file).map_err(|error| self.label.damage(error))
    }

    pub fn get(&self, directory: &dyn Directory, key: Key) -> Result<Option<Settlement>, Damage> {
        let (file, malformed) = (self.open(directory)?, self.label.damage(Flaw::Malformed));
        for body in blocks::read(&*file, self.label, self.blocks_for(key))?.bodies() {
            let block = Block::open(body).ok_or(malformed)?;
            if let Some(index) = block.position_of(key) {
                let (_, record) = block.record(index, self.label.epoch).ok_or(malformed)?;
                return long::fetch(&*file, self.label, || self.long_area(), record).map(Some);
            }
        }
        Ok(None)
    }

    /// The records above `after`, read `chunk` blocks at a time.
    pub fn stream(
        self,
        directory: &dyn Directory,
        after: Option<Key>,
        chunk: u64,
    ) -> Result<Stream<'static, Settlement>, Damage> {
        let (file, malformed) = (self.open(directory)?, self.label.damage(Flaw::Malformed));
        let start = after.map_or(self.long_area().end, |key| self.blocks_for(key).start);
        let again = file.clone();
        let records = flatten(blocks::chunks(start..self.blocks, chunk).map(move |blocks| {
            let mut batch = Vec::new();
            for body in blocks::read(&*file, self.label, blocks)?.bodies() {
                let block = Block::open(body).ok_or(malformed)?;
                for index in 0..block.count {
                    batch.push(block.record(index, self.label.epoch).ok_or(malformed)?);
                }
            }
            batch.retain(|&(key, _)| Some(key) > after);
            Ok(batch)
        }));
        Ok(Box::new(records.map(move |record| {
            let (key, record) = record?;
            Ok((key, long::fetch(&*again, self.label, || self.long_area(), record)?))
        })))
    }

    /// Checked here, so that the node that holds the damage is the one to learn of it.
    pub fn export(
        &self,
        directory: &dyn Directory,
        offset: u64,
        limit: usize,
    ) -> Result<Vec<u8>, Damage> {
        let block = BLOCK_BYTES as u64;
        let end = offset.saturating_add(limit as u64).min(self.blocks * block);
        if offset >= end {
            return Ok(Vec::new());
        }
        let covering = offset / block..end.div_ceil(block);
        let mut bytes = blocks::read(&*self.open(directory)?, self.label, covering)?.into_bytes();
        bytes.drain(..(offset % block) as usize);
        bytes.truncate((end - offset) as usize);
        Ok(bytes)
    }
}
