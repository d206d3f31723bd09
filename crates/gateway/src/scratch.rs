//! Files for what only this process will read. They have no names, and their keys never leave memory (P1).

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zeroize::Zeroizing;

use crate::limits::{READ_BYTES, SPILLING_BLOCKS, SPILLING_REPLIES};

/// What a block takes in a file beside its bytes.
pub const TAG_BYTES: usize = 16;
/// The most that one of [`Blocks`] has, and what it takes there.
pub const BLOCK_BYTES: usize = READ_BYTES;
const SLOT_BYTES: usize = BLOCK_BYTES + TAG_BYTES;

/// Where the files of one kind lie, and the bytes that they may take in all.
#[derive(Clone)]
pub struct Space(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    most: usize,
    room: Arc<Semaphore>,
    turns: Arc<Semaphore>,
    short_turns: Arc<Semaphore>,
}

/// Its methods block. Each block has a number, and no number may be written twice.
pub struct Scratch(File, LessSafeKey, Space);

/// A ring of blocks in a file, which takes its room as it grows. Its methods block.
pub struct Blocks {
    file: Scratch,
    slots: u64,
    /// With the number of blocks that have been written.
    room: Mutex<(OwnedSemaphorePermit, u64)>,
}

impl Space {
    /// For `most` bytes, and never over a quarter of what would be free without them.
    pub fn new(dir: &Path, most: usize) -> Self {
        let most = most.min(Semaphore::MAX_PERMITS);
        let [room, turns, short_turns] =
            [most, SPILLING_REPLIES, SPILLING_BLOCKS].map(|it| Semaphore::new(it).into());
        Self(Shared { dir: dir.into(), most, room, turns, short_turns }.into())
    }

    /// Comes before a long write, of which only a few run at once.
    pub async fn turn(&self) -> OwnedSemaphorePermit {
        self.0.turns.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Comes before a block is read from a backend to be written. Thousands at once would fill the memory.
    pub async fn short_turn(&self) -> OwnedSemaphorePermit {
        self.0.short_turns.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Room for so many bytes, until it is dropped.
    pub fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.0.room.clone().try_acquire_many_owned(bytes.try_into().ok()?).ok()
    }

    /// Whether so many bytes would find room now.
    pub fn has_room_for(&self, bytes: usize) -> bool {
        self.0.room.available_permits() >= bytes
    }

    /// An empty ring with so many `slots`. It blocks.
    pub fn blocks(&self, slots: u64) -> io::Result<Blocks> {
        let room = self.take(0).expect("nothing always fits");
        Ok(Blocks { file: self.create()?, slots, room: (room, 0).into() })
    }

    /// It blocks.
    pub fn create(&self) -> io::Result<Scratch> {
        let key = UnboundKey::new(&AES_256_GCM, &*Zeroizing::new(rand::random::<[u8; 32]>()));
        Ok(Scratch(
            tempfile::tempfile_in(&self.0.dir)?,
            LessSafeKey::new(key.expect("it has 32 bytes")),
            self.clone(),
        ))
    }
}

impl Scratch {
    /// `block` needs room for its tag, or growing would leave a copy of it.
    pub fn write(&self, number: u64, at: u64, mut block: Vec<u8>) -> io::Result<()> {
        assert!(block.capacity() >= block.len() + TAG_BYTES, "nobody would wipe that copy");
        // The disk is others' too, so it is measured each time.
        let (disk, Shared { most, room, .. }) = (rustix::fs::fstatvfs(&self.0)?, &*self.2.0);
        if 3 * (most - room.available_permits()) as u64
            > disk.f_bavail.saturating_mul(disk.f_frsize)
        {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.1
            .seal_in_place_append_tag(nonce(number), Aad::empty(), &mut block)
            .expect("it is short");
        self.0.write_all_at(&block, at)
    }

    /// `None` if the disk has failed, or has changed it.
    pub fn read(&self, number: u64, at: u64, bytes: usize) -> Option<Vec<u8>> {
        let mut block = vec![0; bytes + TAG_BYTES];
        self.0.read_exact_at(&mut block, at).ok()?;
        self.1.open_in_place(nonce(number), Aad::empty(), &mut block).ok()?;
        block.truncate(bytes);
        Some(block)
    }
}

impl Blocks {
    /// It takes the place of the block that many slots before it. A number may be written again only with the same bytes.
    pub fn write(&self, number: u64, bytes: &[u8]) -> io::Result<()> {
        let is_growing = self.room.lock().1 < self.slots;
        let more = self.file.2.take(SLOT_BYTES * usize::from(is_growing));
        let (more, mut block) =
            (more.ok_or(io::ErrorKind::StorageFull)?, Vec::with_capacity(SLOT_BYTES));
        block.extend_from_slice(bytes);
        self.file.write(number, self.place_of(number), block)?;
        let (room, written) = &mut *self.room.lock();
        room.merge(more);
        *written += 1;
        Ok(())
    }

    /// As [`Scratch::read`].
    pub fn read(&self, number: u64, bytes: usize) -> Option<Vec<u8>> {
        self.file.read(number, self.place_of(number), bytes)
    }

    fn place_of(&self, number: u64) -> u64 {
        number % self.slots * SLOT_BYTES as u64
    }
}

fn nonce(number: u64) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
