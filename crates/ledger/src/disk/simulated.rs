//! A device in memory, with a cache in front of it that behaves as Linux's does.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::prelude::*;
use redb::{BackendError, StorageBackend};

use super::checked::Device;
use super::{Applied, Disk, Purpose};

/// What the device writes all at once.
const SECTOR: usize = 512;

#[derive(Clone, Debug, Default)]
pub struct Simulated(pub Arc<Mutex<Medium>>);

#[derive(Debug, Default)]
pub struct Medium {
    /// What survives a power cut.
    stored: Vec<u8>,
    cache: BTreeMap<usize, [u8; SECTOR]>,
    dirty: BTreeSet<usize>,
    /// This many more writes and syncs succeed, and the next fails in this way.
    pub fails_after: Option<(usize, ErrorKind)>,
    pub failing_reads: usize,
    pub sync_takes: Duration,
}

impl Simulated {
    /// As a new process would.
    pub fn open(&self) -> anyhow::Result<Disk> {
        let medium = self.0.clone();
        let uncache = move |_| {
            let Medium { cache, dirty, .. } = &mut *medium.lock();
            cache.retain(|sector, _| dirty.contains(sector));
        };
        let device = Device { storage: Box::new(self.clone()), uncache: Box::new(uncache) };
        Disk::on(device, Purpose::Node)
    }

    /// Returns its byte's offset.
    pub fn flip_a_used_bit(&self, random: &mut StdRng) -> u64 {
        let mut medium = self.0.lock();
        let used =
            |at: &usize| medium.stored[*at] != 0 && !medium.cache.contains_key(&(at / SECTOR));
        let at = (0..medium.stored.len()).filter(used).choose(random).unwrap();
        medium.stored[at] ^= 1 << random.random_range(0..8);
        at as u64
    }

    /// The device after a power cut, which any of the unsynced sectors may have reached.
    pub fn after_power_cut(&self, random: &mut StdRng) -> Self {
        let medium = self.0.lock();
        let (mut stored, share) = (medium.stored.clone(), [0.0, 0.5, 0.95].choose(random).unwrap());
        for sector in medium.dirty.iter().filter(|_| random.random_bool(*share)) {
            stored[sector * SECTOR..][..SECTOR].copy_from_slice(&medium.cache[sector]);
        }
        Self(Mutex::new(Medium { stored, ..Medium::default() }).into())
    }
}

impl Medium {
    fn sector(&self, sector: usize) -> [u8; SECTOR] {
        let stored = || *self.stored[sector * SECTOR..].first_chunk().unwrap();
        self.cache.get(&sector).copied().unwrap_or_else(stored)
    }

    fn step(&mut self) -> io::Result<()> {
        match self.fails_after.take() {
            Some((0, kind)) => return Err(kind.into()),
            Some((left, kind)) => self.fails_after = Some((left - 1, kind)),
            None => {}
        }
        Ok(())
    }
}

/// Each sector that `bytes` from `offset` touch: its number, the part of it, and the place in them.
fn sectors(offset: u64, bytes: usize) -> impl Iterator<Item = (usize, usize, usize, usize)> {
    let (start, end) = (offset as usize, offset as usize + bytes);
    (start / SECTOR..end.div_ceil(SECTOR)).map(move |sector| {
        let from = start.max(sector * SECTOR);
        (sector, from % SECTOR, end.min((sector + 1) * SECTOR) - from, from - start)
    })
}

impl StorageBackend for Simulated {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().stored.len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let mut medium = self.0.lock();
        if let Some(left) = medium.failing_reads.checked_sub(1) {
            medium.failing_reads = left;
            return Err(io::Error::other("a read failed").into());
        }
        for (sector, within, bytes, at) in sectors(offset, out.len()) {
            out[at..][..bytes].copy_from_slice(&medium.sector(sector)[within..][..bytes]);
        }
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut medium = self.0.lock();
        medium.step()?;
        for (sector, within, bytes, at) in sectors(offset, data.len()) {
            let mut whole = medium.sector(sector);
            whole[within..][..bytes].copy_from_slice(&data[at..][..bytes]);
            medium.cache.insert(sector, whole);
            medium.dirty.insert(sector);
        }
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        let mut medium = self.0.lock();
        medium.step()?;
        medium.stored.resize(len as usize, 0);
        medium.cache.split_off(&(len as usize / SECTOR));
        medium.dirty.split_off(&(len as usize / SECTOR));
        Ok(())
    }

    /// One that fails leaves its sectors in the cache, where they now count as written.
    fn sync_data(&self) -> Result<(), BackendError> {
        let mut medium = self.0.lock();
        std::thread::sleep(medium.sync_takes);
        let dirty = std::mem::take(&mut medium.dirty);
        medium.step()?;
        for sector in dirty {
            let bytes = medium.sector(sector);
            medium.stored[sector * SECTOR..][..SECTOR].copy_from_slice(&bytes);
        }
        Ok(())
    }
}

/// A ledger to which no entry has been applied.
pub fn unstarted() -> Applied {
    let state = quietmeter_ledger_core::memory::founded(3);
    Applied { last: None, membership: Default::default(), state }
}
