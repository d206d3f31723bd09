//! Sealed files: one shard's epoch, with no arrival order and no index.
//!
//! Keys are uniform, so a key's value says where it is: it scales to a *home* page. Records are
//! packed in key order, each on its home page or, if that is full, soon after. The file's `reach` is
//! the furthest that any record spilled, so one read of `reach + 1` pages answers any look-up.
//! The bytes depend only on the set of records.

use std::ops::Range;
use std::sync::Arc;

use quietmeter_store_core::{Key, Settlement, Totals};
use serde::{Deserialize, Serialize};

use crate::error::{Damage, Flaw, Halt};
use crate::files::{Directory, File};
use crate::key::scale;
use crate::limits::{PAGE_BYTES, PAGES_PER_CHUNK, SEALED_FILL_PERCENT};
use crate::merge::{Stream, Union, flatten};
use crate::pages::{self, Body, Label, PageWriter};
use crate::sealed_page::{Page, PageBuilder};
use crate::throttle::Throttle;

/// All that a node keeps in memory about a sealed file.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub label: Label,
    homes: u32,
    reach: u64,
    pub pages: u64,
    pub totals: Totals,
}

impl Sealed {
    pub fn empty(label: Label) -> Self {
        Self { label, homes: 0, reach: 0, pages: 0, totals: Totals::default() }
    }

    /// A first pass over the records, to learn how many home pages they need.
    pub fn count_homes(mut records: Union<Settlement>, throttle: &Throttle) -> Result<u32, Halt> {
        let (mut page, mut full_pages) = (PageBuilder::default(), 0);
        while let Some((key, settlement)) = records.pop()? {
            while !page.try_push(key, settlement) {
                page.clear();
                full_pages += 1;
                if full_pages % PAGES_PER_CHUNK == 0 {
                    throttle.spend(PAGES_PER_CHUNK * PAGE_BYTES as u64)?;
                }
            }
        }
        Ok((full_pages * 100 / SEALED_FILL_PERCENT + 1)
            .try_into()
            .map_err(std::io::Error::other)?)
    }

    /// Writes and syncs a whole file.
    pub fn write(
        mut writer: PageWriter,
        label: Label,
        homes: u32,
        mut records: Union<Settlement>,
    ) -> Result<Self, Halt> {
        let mut sealed = Self { homes, ..Self::empty(label) };
        let mut page = PageBuilder::default();
        while let Some((key, settlement)) = records.pop()? {
            let home = sealed.home_of(key);
            while sealed.pages < home || !page.try_push(key, settlement) {
                writer.push(label, &page.finish(homes))?;
                sealed.pages += 1;
            }
            sealed.reach = sealed.reach.max(sealed.pages - home);
            sealed.totals.add(key, &settlement);
        }
        writer.push(label, &page.finish(homes))?;
        sealed.pages += 1;
        writer.finish()?;
        Ok(sealed)
    }

    /// Reads a whole file as the device has it, to learn what the log would have said of it.
    pub fn inspect(directory: &dyn Directory, label: Label) -> Result<Self, Damage> {
        let (mut sealed, mut last) = (Self::empty(label), None);
        let file = sealed.open(directory)?;
        let size = file.sync().and_then(|()| file.size()).map_err(|error| label.damage(error))?;
        file.uncache(0, 0);
        for chunk in pages::chunks(0..size / PAGE_BYTES as u64, PAGES_PER_CHUNK) {
            for body in pages::read(&*file, label, chunk)?.bodies() {
                sealed.admit(body, &mut last).ok_or(label.damage(Flaw::Malformed))?;
            }
        }
        Ok(sealed)
    }

    /// Accounts for the next page of a peer's file. `None` if look-ups could miss a record on it.
    pub fn admit(&mut self, body: &Body, last: &mut Option<Key>) -> Option<()> {
        let page = Page::open(body)?;
        if self.pages > 0 && page.homes != self.homes {
            return None;
        }
        self.homes = page.homes;
        for index in 0..page.count {
            let (key, settlement) = page.record(index, self.label.epoch)?;
            if last.replace(key) > Some(key) {
                return None;
            }
            self.reach = self.reach.max(self.pages.checked_sub(self.home_of(key))?);
            self.totals.add(key, &settlement);
        }
        self.pages += 1;
        Some(())
    }

    fn home_of(&self, key: Key) -> u64 {
        scale(key, self.homes.into())
    }

    pub fn pages_for(&self, key: Key) -> Range<u64> {
        let home = self.home_of(key).min(self.pages);
        home..self.pages.min(home + self.reach + 1)
    }

    /// A year has thousands of sealed files, so none is kept open.
    pub fn open(&self, directory: &dyn Directory) -> Result<Arc<dyn File>, Damage> {
        directory.open(self.label.file).map_err(|error| self.label.damage(error))
    }

    pub fn get(&self, directory: &dyn Directory, key: Key) -> Result<Option<Settlement>, Damage> {
        let malformed = self.label.damage(Flaw::Malformed);
        for body in pages::read(&*self.open(directory)?, self.label, self.pages_for(key))?.bodies()
        {
            let page = Page::open(body).ok_or(malformed)?;
            if let Some(index) = page.position_of(key) {
                return Ok(Some(page.record(index, self.label.epoch).ok_or(malformed)?.1));
            }
        }
        Ok(None)
    }

    /// The records above `after`, read `chunk` pages at a time.
    pub fn stream(
        self,
        directory: &dyn Directory,
        after: Option<Key>,
        chunk: u64,
    ) -> Result<Stream<'static, Settlement>, Damage> {
        let (file, malformed) = (self.open(directory)?, self.label.damage(Flaw::Malformed));
        let start = after.map_or(0, |key| self.pages_for(key).start);
        Ok(flatten(pages::chunks(start..self.pages, chunk).map(move |pages| {
            let mut batch = Vec::new();
            for body in pages::read(&*file, self.label, pages)?.bodies() {
                let page = Page::open(body).ok_or(malformed)?;
                for index in 0..page.count {
                    batch.push(page.record(index, self.label.epoch).ok_or(malformed)?);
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
        let page = PAGE_BYTES as u64;
        let end = offset.saturating_add(limit as u64).min(self.pages * page);
        if offset >= end {
            return Ok(Vec::new());
        }
        let covering = offset / page..end.div_ceil(page);
        let mut bytes = pages::read(&*self.open(directory)?, self.label, covering)?.into_bytes();
        bytes.drain(..(offset % page) as usize);
        bytes.truncate((end - offset) as usize);
        Ok(bytes)
    }
}
