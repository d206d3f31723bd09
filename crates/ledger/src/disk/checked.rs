//! Stands between redb and the device, and lets no byte through that is not as it was written.
//!
//! redb checks its pages only when it opens a file. So the file is read once just before that check,
//! and a checksum of each block is kept in memory, where the device cannot touch it. Writes update the
//! checksums and reads are held to them. That also catches a write that was lost or went astray.

use std::fs::File;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::{fmt, io};

use parking_lot::RwLock;
use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

use super::trouble::{Alarm, Trouble};
use crate::limits::{READ_TRIES, SCRUB_BYTES};

/// The size of redb's pages, so that nearly every read and write covers whole blocks.
const BLOCK: usize = 4096;

/// Where a file's bytes are kept.
pub struct Device {
    pub storage: Box<dyn StorageBackend>,
    /// Drops these bytes from the operating system's cache, unless they wait to be written.
    pub uncache: Box<dyn Fn(Range<u64>) + Send + Sync>,
}

impl Device {
    pub fn file(file: File) -> io::Result<Self> {
        let storage = Box::new(FileBackend::new(file.try_clone()?));
        Ok(Self { storage, uncache: Box::new(move |range| uncache(&file, range)) })
    }
}

#[cfg(target_os = "linux")]
fn uncache(file: &File, range: Range<u64>) {
    let bytes = (range.end - range.start).try_into().ok();
    let _hint = rustix::fs::fadvise(file, range.start, bytes, rustix::fs::Advice::DontNeed);
}

#[cfg(not(target_os = "linux"))]
fn uncache(_: &File, _: Range<u64>) {}

/// Clones share the device. After any trouble all of them refuse everything, so that no later sync
/// can report as safe what an earlier one lost.
#[derive(Clone)]
pub struct Checked(Arc<Shared>);

struct Shared {
    device: Device,
    alarm: Alarm,
    /// Taken at the first use, which is after redb has locked the file against other processes.
    sums: RwLock<Option<Sums>>,
}

/// The last block counts as filled up with zeros.
struct Sums {
    len: u64,
    blocks: Vec<u32>,
}

fn block_of(offset: u64) -> usize {
    (offset / BLOCK as u64) as usize
}

fn start_of(block: usize) -> u64 {
    block as u64 * BLOCK as u64
}

fn blocks_over(range: Range<u64>) -> Range<usize> {
    block_of(range.start)..range.end.div_ceil(BLOCK as u64) as usize
}

impl Checked {
    pub fn new(device: Device, alarm: Alarm) -> Self {
        Self(Arc::new(Shared { device, alarm, sums: RwLock::default() }))
    }

    /// Checks a stretch of the file as the device has it, and returns where the next one begins.
    pub fn scrub(&self, from: u64) -> io::Result<Option<u64>> {
        self.reading(|sums| {
            let range = from.min(sums.len)..sums.len.min(from + SCRUB_BYTES);
            (self.0.device.uncache)(range.clone());
            self.read_checked(sums, blocks_over(range.clone()))?;
            Ok((range.end < sums.len).then_some(range.end))
        })
    }

    fn on_device<T>(
        &self,
        act: impl FnOnce(&dyn StorageBackend) -> Result<T, BackendError>,
    ) -> io::Result<T> {
        if let Some(trouble) = self.0.alarm.trouble() {
            return Err(io::Error::other(trouble));
        }
        let done = act(&*self.0.device.storage);
        done.map_err(|error| self.0.alarm.raise(Trouble::of_device(&error.into())))
    }

    fn reading<T>(&self, read: impl FnOnce(&Sums) -> io::Result<T>) -> io::Result<T> {
        if let Some(sums) = &*self.0.sums.read() {
            return read(sums);
        }
        self.writing(|sums| read(sums))
    }

    fn writing<T>(&self, write: impl FnOnce(&mut Sums) -> io::Result<T>) -> io::Result<T> {
        match &mut *self.0.sums.write() {
            Some(sums) => write(sums),
            empty => write(empty.insert(self.take_sums()?)),
        }
    }

    fn take_sums(&self) -> io::Result<Sums> {
        // After a failed sync Linux keeps the lost pages in its cache, marked as written. They would
        // pass every check until the next power cut. So only the device is believed.
        self.on_device(|device| device.sync_data())?;
        let len = self.on_device(|device| device.len())?;
        (self.0.device.uncache)(0..len);
        let mut blocks = Vec::new();
        for from in (0..len).step_by(SCRUB_BYTES as usize) {
            let bytes = self.read_blocks(len, blocks_over(from..len.min(from + SCRUB_BYTES)))?;
            blocks.extend(bytes.chunks(BLOCK).map(crc32fast::hash));
        }
        Ok(Sums { len, blocks })
    }

    fn read_blocks(&self, len: u64, blocks: Range<usize>) -> io::Result<Vec<u8>> {
        let (mut bytes, start) = (vec![0; blocks.len() * BLOCK], start_of(blocks.start));
        let held = bytes.len().min(len.saturating_sub(start) as usize);
        self.on_device(|device| {
            let mut read = || device.read(start, &mut bytes[..held]);
            (1..READ_TRIES).fold(read(), |outcome, _| outcome.or_else(|_| read()))
        })?;
        Ok(bytes)
    }

    fn read_checked(&self, sums: &Sums, blocks: Range<usize>) -> io::Result<Vec<u8>> {
        let bytes = self.read_blocks(sums.len, blocks.clone())?;
        let mut found = blocks.zip(bytes.chunks(BLOCK).map(crc32fast::hash));
        match found.find(|(block, sum)| sums.blocks[*block] != *sum) {
            Some((block, _)) => Err(self.0.alarm.raise(Trouble::Changed(start_of(block)))),
            None => Ok(bytes),
        }
    }
}

impl Sums {
    fn within(&self, offset: u64, bytes: usize) -> io::Result<Range<usize>> {
        let end = offset.checked_add(bytes as u64).filter(|end| *end <= self.len);
        Ok(blocks_over(offset..end.ok_or(io::ErrorKind::UnexpectedEof)?))
    }

    fn resize(&mut self, len: u64) {
        self.blocks.resize(blocks_over(0..len).end, crc32fast::hash(&[0; BLOCK]));
        self.len = len;
    }

    fn update(&mut self, first: usize, bytes: &[u8]) {
        let sums = bytes.chunks(BLOCK).map(crc32fast::hash);
        self.blocks[first..].iter_mut().zip(sums).for_each(|(old, new)| *old = new);
    }
}

macro_rules! pass_on_locks {
    ($($name:ident -> $answer:ty),*) => {$(
        fn $name(&self, start: Bound<u64>, end: Bound<u64>) -> Result<$answer, BackendError> {
            self.0.device.storage.$name(start, end)
        }
    )*};
}

impl StorageBackend for Checked {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.reading(|sums| Ok(sums.len))?)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let read = |sums: &Sums| self.read_checked(sums, sums.within(offset, out.len())?);
        let bytes = self.reading(read)?;
        out.copy_from_slice(&bytes[offset as usize % BLOCK..][..out.len()]);
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.writing(|sums| {
            let (blocks, within) = (sums.within(offset, data.len())?, offset as usize % BLOCK);
            if within == 0 && data.len().is_multiple_of(BLOCK) {
                sums.update(blocks.start, data);
            } else {
                let mut whole = self.read_checked(sums, blocks.clone())?;
                whole[within..][..data.len()].copy_from_slice(data);
                sums.update(blocks.start, &whole);
            }
            self.on_device(|device| device.write(offset, data))
        })?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.writing(|sums| {
            if len < sums.len && !len.is_multiple_of(BLOCK as u64) {
                let mut last = self.read_checked(sums, blocks_over(len..len + 1))?;
                last[len as usize % BLOCK..].fill(0);
                sums.update(block_of(len), &last);
            }
            sums.resize(len);
            self.on_device(|device| device.set_len(len))
        })?)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.on_device(|device| device.sync_data())?)
    }

    fn close(&self) -> Result<(), BackendError> {
        self.0.device.storage.close()
    }

    pass_on_locks!(
        try_lock_range -> bool,
        try_lock_shared_range -> bool,
        query_lock_range -> bool,
        lock_range -> (),
        lock_shared_range -> (),
        unlock_range -> ()
    );
}

impl fmt::Debug for Checked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.device.storage.fmt(f)
    }
}
