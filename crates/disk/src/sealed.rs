//! Sealed files: one shard's epoch, with no arrival order and no index.
//!
//! Keys are uniform, so a key's value says where it is: it scales to a *home* block. Records are
//! packed in key order, each on its home block or, if that is full, soon after. The file's `reach` is
//! the furthest that any record spilled, so one read of `reach + 1` blocks answers any look-up.
//! The bytes depend only on the set of records.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_store_core::{Key, Settlement, Totals};
use serde::{Deserialize, Serialize};

use crate::blocks::{self, BlockWriter, Body, Label};
use crate::error::{Damage, Flaw, Halt};
use crate::files::{Directory, File};
use crate::key::scale;
use crate::limits::{BLOCK_BYTES, BLOCKS_PER_CHUNK, SEALED_FILL_PERCENT};
use crate::merge::{Stream, Union, flatten};
use crate::sealed_block::{Block, BlockBuilder};
use crate::throttle::Throttle;

/// All that a node keeps in memory about a sealed file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub label: Label,
    homes: u32,
    reach: u64,
    pub blocks: u64,
    pub totals: Totals,
}

impl Sealed {
    pub fn empty(label: Label) -> Self {
        Self { label, homes: 0, reach: 0, blocks: 0, totals: Totals::default() }
    }

    /// A first pass over the records, to learn how many home blocks they need.
    pub fn count_homes(mut records: Union<Settlement>, throttle: &Throttle) -> Result<u32, Halt> {
        let (mut block, mut full_blocks) = (BlockBuilder::default(), 0);
        while let Some((key, settlement)) = records.pop()? {
            while !block.try_push(key, settlement) {
                block.clear();
                full_blocks += 1;
                if full_blocks % BLOCKS_PER_CHUNK == 0 {
                    throttle.spend(BLOCKS_PER_CHUNK * BLOCK_BYTES as u64)?;
                }
            }
        }
        Ok((full_blocks * 100 / SEALED_FILL_PERCENT + 1)
            .try_into()
            .map_err(std::io::Error::other)?)
    }

    /// Writes and syncs a whole file.
    pub fn write(
        mut writer: BlockWriter,
        label: Label,
        homes: u32,
        mut records: Union<Settlement>,
    ) -> Result<Self, Halt> {
        let mut sealed = Self { homes, ..Self::empty(label) };
        let mut block = BlockBuilder::default();
        while let Some((key, settlement)) = records.pop()? {
            let home = sealed.home_of(key);
            while sealed.blocks < home || !block.try_push(key, settlement) {
                writer.push(label, &block.finish(homes))?;
                sealed.blocks += 1;
            }
            sealed.reach = sealed.reach.max(sealed.blocks - home);
            sealed.totals.add(key, &settlement);
        }
        writer.push(label, &block.finish(homes))?;
        sealed.blocks += 1;
        writer.finish()?;
        Ok(sealed)
    }

    /// Reads a whole file as the device has it, to learn what the log would have said of it.
    pub fn inspect(directory: &dyn Directory, label: Label) -> Result<Self, Damage> {
        let (mut sealed, mut last) = (Self::empty(label), None);
        let file = sealed.open(directory)?;
        let size = file.sync().and_then(|()| file.size()).map_err(|error| label.damage(error))?;
        file.uncache(0, 0);
        for chunk in blocks::chunks(0..size / BLOCK_BYTES as u64, BLOCKS_PER_CHUNK) {
            for body in blocks::read(&*file, label, chunk)?.bodies() {
                sealed.admit(body, &mut last).ok_or(label.damage(Flaw::Malformed))?;
            }
        }
        Ok(sealed)
    }

    /// Accounts for the next block of a peer's file. `None` if look-ups could miss a record on it.
    pub fn admit(&mut self, body: &Body, last: &mut Option<Key>) -> Option<()> {
        let block = Block::open(body)?;
        if self.blocks > 0 && block.homes != self.homes {
            return None;
        }
        self.homes = block.homes;
        for index in 0..block.count {
            let (key, settlement) = block.record(index, self.label.epoch)?;
            if last.replace(key) > Some(key) {
                return None;
            }
            self.reach = self.reach.max(self.blocks.checked_sub(self.home_of(key))?);
            self.totals.add(key, &settlement);
        }
        self.blocks += 1;
        Some(())
    }

    fn home_of(&self, key: Key) -> u64 {
        scale(key, self.homes.into())
    }

    pub fn blocks_for(&self, key: Key) -> Range<u64> {
        let home = self.home_of(key).min(self.blocks);
        home..self.blocks.min(home + self.reach + 1)
    }

    /// A year has thousands of sealed files, so none is kept open.
    pub fn open(&self, directory: &dyn Directory) -> Result<Arc<dyn File>, Damage> {
        directory.open(self.label.file).map_err(|error| self.label.damage(error))
    }

    pub fn get(&self, directory: &dyn Directory, key: Key) -> Result<Option<Settlement>, Damage> {
        let malformed = self.label.damage(Flaw::Malformed);
        for body in
            blocks::read(&*self.open(directory)?, self.label, self.blocks_for(key))?.bodies()
        {
            let block = Block::open(body).ok_or(malformed)?;
            if let Some(index) = block.position_of(key) {
                return Ok(Some(block.record(index, self.label.epoch).ok_or(malformed)?.1));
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
        let start = after.map_or(0, |key| self.blocks_for(key).start);
        Ok(flatten(blocks::chunks(start..self.blocks, chunk).map(move |blocks| {
            let mut batch = Vec::new();
            for body in blocks::read(&*file, self.label, blocks)?.bodies() {
                let block = Block::open(body).ok_or(malformed)?;
                for index in 0..block.count {
                    batch.push(block.record(index, self.label.epoch).ok_or(malformed)?);
                }
            }
            batch.retain(|&(key, _)| Some(key) > after);
            Ok(batch)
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
