//! Checksummed blocks, and the writing and reading of long runs of them.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use serde::{Deserialize, Serialize};

use crate::error::{Damage, Flaw};
use crate::files::{Directory, File, FileKind, FileName};
use crate::limits::{BACKGROUND_SYNC_BYTES, BLOCK_BYTES, BLOCK_FORMAT, BLOCKS_PER_CHUNK, REREADS};
use crate::throttle::Throttle;

pub(crate) const BODY_BYTES: usize = BLOCK_BYTES - size_of::<u32>();

pub(crate) type Body = [u8; BODY_BYTES];

/// Whose records a run of blocks holds, and in which file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Label {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub file: FileName,
}

impl Label {
    pub fn damage(self, flaw: impl Into<Flaw>) -> Damage {
        Damage { label: self, flaw: flaw.into() }
    }

    /// Covers the format and the block's place, so a good block in the wrong place fails too. The
    /// file's number is left out for sealed files, which have another one on each node.
    fn checksum(self, block: u64, body: &[u8]) -> [u8; 4] {
        let number = if self.file.kind == FileKind::Table { self.file.number } else { 0 };
        let place = [BLOCK_FORMAT.into(), self.shard.0, self.epoch.into(), number, block];
        let mut sum = crc32fast::Hasher::new();
        sum.update(place.map(u64::to_le_bytes).as_flattened());
        sum.update(body);
        sum.finalize().to_le_bytes()
    }
}

/// Reads `blocks` at once and checks them all. A bit may have flipped in the cache or on the way, so
/// only the device's repeated answer counts as damage.
pub(crate) fn read(file: &dyn File, label: Label, blocks: Range<u64>) -> Result<Blocks, Damage> {
    let [offset, length] =
        [blocks.start, blocks.end - blocks.start].map(|n| n * BLOCK_BYTES as u64);
    let mut rereads = 0..REREADS;
    loop {
        let mut bytes = vec![0; length as usize];
        file.read(offset, &mut bytes).map_err(|error| label.damage(error))?;
        match check(bytes, label, blocks.start) {
            // The cache drops a run of blocks only if all of it is asked for.
            Err(_) if rereads.next().is_some() => file.uncache(0, 0),
            checked => return checked,
        }
    }
}

/// `bytes` must be whole blocks.
pub(crate) fn check(bytes: Vec<u8>, label: Label, first_block: u64) -> Result<Blocks, Damage> {
    for (block, bytes) in (first_block..).zip(bytes.chunks(BLOCK_BYTES)) {
        let (body, sum) = bytes.split_at(BODY_BYTES);
        if label.checksum(block, body) != sum {
            return Err(label.damage(Flaw::Checksum));
        }
    }
    Ok(Blocks(bytes))
}

/// Blocks whose checksums matched.
pub(crate) struct Blocks(Vec<u8>);

impl Blocks {
    pub fn bodies(&self) -> impl Iterator<Item = &Body> {
        self.0.chunks(BLOCK_BYTES).filter_map(<[u8]>::first_chunk)
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }
}

/// Splits a long read into short ones.
pub(crate) fn chunks(blocks: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    blocks.clone().step_by(size as usize).map(move |start| start..blocks.end.min(start + size))
}

/// Writes a new file from start to end, no faster than its [`Throttle`].
pub(crate) struct BlockWriter<'a> {
    directory: &'a dyn Directory,
    throttle: &'a Throttle,
    pub name: FileName,
    pub file: Arc<dyn File>,
    buffer: Vec<u8>,
    written: u64,
    finished: bool,
    kept_free: Option<u64>,
}

impl<'a> BlockWriter<'a> {
    pub fn create(
        directory: &'a dyn Directory,
        name: FileName,
        throttle: &'a Throttle,
    ) -> io::Result<Self> {
        let file = directory.create(name)?;
        let (buffer, written, finished, kept_free) = Default::default();
        Ok(Self { directory, throttle, name, file, buffer, written, finished, kept_free })
    }

    /// Gives up, as on a full disk, rather than leave fewer than `bytes` free.
    pub fn leaving_free(mut self, bytes: u64) -> Self {
        self.kept_free = Some(bytes);
        self
    }

    /// A second writer of this file, from `block` on. This one must get there, and then [`join`](Self::join) it.
    pub fn ahead(&self, block: u64) -> Self {
        let (file, written) = (self.file.clone(), block * BLOCK_BYTES as u64);
        Self { file, buffer: Vec::new(), written, finished: true, ..*self }
    }

    /// Goes on from where `ahead` has got to.
    pub fn join(&mut self, mut ahead: Self) -> io::Result<()> {
        if ahead.position() > self.position() {
            self.write_buffer()?;
            (self.buffer, self.written) = (std::mem::take(&mut ahead.buffer), ahead.written);
        }
        Ok(())
    }

    /// The number of the next block.
    pub fn position(&self) -> u64 {
        (self.written + self.buffer.len() as u64) / BLOCK_BYTES as u64
    }

    /// Pads `body` with zeros.
    pub fn push(&mut self, label: Label, body: &[u8]) -> io::Result<()> {
        let (block, start) = (self.position(), self.buffer.len());
        self.buffer.extend_from_slice(body);
        self.buffer.resize(start + BODY_BYTES, 0);
        let sum = label.checksum(block, &self.buffer[start..]);
        self.buffer.extend(sum);
        if self.position().is_multiple_of(BLOCKS_PER_CHUNK) {
            self.write_buffer()?;
            if self.written.is_multiple_of(BACKGROUND_SYNC_BYTES) {
                self.file.sync()?;
            }
        }
        Ok(())
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        self.throttle.spend(self.buffer.len() as u64)?;
        if let Some(kept) = self.kept_free
            && self.directory.space()?.free < kept + self.buffer.len() as u64
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.file.write(self.written, &self.buffer)?;
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        Ok(())
    }

    /// Makes the file and its name durable. Only then may the log refer to it.
    pub fn finish(mut self) -> io::Result<()> {
        self.write_buffer()?;
        self.file.sync()?;
        self.directory.sync()?;
        self.finished = true;
        Ok(())
    }
}

impl Drop for BlockWriter<'_> {
    /// If this file filled the disk, the next start needs the room before it can remove orphans.
    fn drop(&mut self) {
        if !self.finished {
            let _orphan_otherwise = self.directory.remove(self.name);
        }
    }
}
