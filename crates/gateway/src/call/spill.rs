//! The part of a reply that its caller is not ready for. A backend may not wait, so that is read on to the disk (A13).
//!
//! The file has no name, and its key never leaves memory. A caller that keeps reading causes no write.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinHandle, spawn_blocking};
use zeroize::Zeroizing;

use crate::http::Fault;
use crate::limits::{BACKLOG_BYTES, READ_BYTES, SPILL_BYTES};
use crate::upstream::BackendReply;

/// The file is a ring of blocks, each with its tag.
const BLOCK_BYTES: usize = READ_BYTES;
const SLOT_BYTES: usize = BLOCK_BYTES + 16;
const SLOTS: u64 = (SPILL_BYTES / BLOCK_BYTES) as u64;

/// Where a gateway's calls spill, and the blocks that they may take in all.
#[derive(Clone)]
pub struct Spills(Arc<Path>, Arc<Semaphore>);

impl Spills {
    /// They take as much of the disk as the gateway has `memory`, or a quarter of what is free.
    pub fn new(dir: &Path, memory: usize) -> Option<Self> {
        let disk = rustix::fs::statvfs(dir).ok()?;
        let bytes = (disk.f_bavail.saturating_mul(disk.f_frsize) / 4).min(memory as u64);
        Some(Self(dir.into(), Semaphore::new(bytes as usize / SLOT_BYTES).into()))
    }
}

/// What has been read of one reply ahead of its caller. Dropping any of its futures loses nothing.
#[derive(Default)]
pub struct Spill {
    /// `None` if it may not spill, or no longer can.
    spills: Option<Spills>,
    ring: Option<Ring>,
    /// What follows the blocks in the ring.
    newest: Vec<u8>,
    /// How the backend failed after that.
    fault: Option<Fault>,
    /// How much more of the reply could have been sent before the backend was last made to wait.
    suspect_bytes: usize,
}

struct Ring {
    file: Arc<Blocks>,
    /// The numbers of the blocks that it has.
    kept: std::ops::Range<u64>,
    /// The write of the next, which is still in [`Spill::newest`].
    writing: Option<JoinHandle<io::Result<()>>>,
    slots: OwnedSemaphorePermit,
}

struct Blocks(File, LessSafeKey);

impl Blocks {
    fn new(dir: &Path) -> io::Result<Self> {
        let key = UnboundKey::new(&AES_256_GCM, &*Zeroizing::new(rand::random::<[u8; 32]>()));
        Ok(Self(tempfile::tempfile_in(dir)?, LessSafeKey::new(key.expect("it has 32 bytes"))))
    }

    /// No number is written twice.
    fn place(number: u64) -> (Nonce, u64) {
        let mut nonce = [0; NONCE_LEN];
        nonce[..8].copy_from_slice(&number.to_le_bytes());
        (Nonce::assume_unique_for_key(nonce), number % SLOTS * SLOT_BYTES as u64)
    }

    fn write(&self, number: u64, mut block: Vec<u8>) -> io::Result<()> {
        let (nonce, at) = Self::place(number);
        self.1.seal_in_place_append_tag(nonce, Aad::empty(), &mut block).expect("it is short");
        self.0.write_all_at(&block, at)
    }

    fn read(&self, number: u64) -> Option<Vec<u8>> {
        let ((nonce, at), mut block) = (Self::place(number), vec![0; SLOT_BYTES]);
        self.0.read_exact_at(&mut block, at).ok()?;
        self.1.open_in_place(nonce, Aad::empty(), &mut block).ok()?;
        block.truncate(BLOCK_BYTES);
        Some(block)
    }
}

impl Spill {
    pub fn new(spills: Option<Spills>) -> Self {
        Self { spills, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.newest.is_empty()
            && self.fault.is_none()
            && self.ring.as_ref().is_none_or(|it| it.kept.is_empty())
    }

    /// Whether all of `answer` has been given out.
    pub fn is_done(&self, answer: &BackendReply) -> bool {
        answer.is_done() && self.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.newest.capacity()
    }

    /// Reads on until the reply has ended or there is no more room. Returns whether the backend must now wait.
    pub async fn fill(&mut self, answer: &mut BackendReply) -> bool {
        while !answer.is_done() && self.fault.is_none() {
            self.finish_writing().await;
            if self.newest.len() >= BLOCK_BYTES || self.spills.is_none() {
                if self.begin_writing().await.is_none() {
                    return true;
                }
            } else {
                match self.take(answer).await {
                    Ok(data) => self.newest.extend(data),
                    Err(fault) => self.fault = Some(fault),
                }
            }
        }
        false
    }

    /// The caller has stood still while the backend had to wait.
    pub fn held_up(&mut self) {
        self.suspect_bytes = BACKLOG_BYTES;
    }

    /// Whether the backend may have broken off for that. It has not if it sent more afterwards than sockets hold.
    pub fn is_callers_fault(&self) -> bool {
        self.suspect_bytes > 0
    }

    /// As [`BackendReply::next`].
    pub async fn next(&mut self, answer: &mut BackendReply) -> Result<Vec<u8>, Fault> {
        self.finish_writing().await;
        if let Some(Ring { file, kept, .. }) = self.ring.as_mut().filter(|it| !it.kept.is_empty()) {
            let (file, number) = (file.clone(), kept.start);
            let block = spawn_blocking(move || file.read(number)).await.ok().flatten();
            kept.start += 1;
            // The gateway's own failure is not its caller's to pay for.
            return block.ok_or_else(|| {
                (self.suspect_bytes = 0, Fault::Malformed("the gateway's disk has failed")).1
            });
        }
        self.ring = None;
        match std::mem::take(&mut self.newest) {
            data if !data.is_empty() => Ok(data),
            _ if let Some(fault) = self.fault => Err(fault),
            _ => self.take(answer).await,
        }
    }

    async fn take(&mut self, answer: &mut BackendReply) -> Result<Vec<u8>, Fault> {
        let data = answer.next().await?;
        self.suspect_bytes = self.suspect_bytes.saturating_sub(data.len());
        Ok(data)
    }

    /// `None` if there is no room for another block.
    async fn begin_writing(&mut self) -> Option<()> {
        let Spills(dir, room) = self.spills.clone()?;
        if self.ring.is_none() {
            let file = spawn_blocking(move || Blocks::new(&dir)).await.ok()?;
            let file = file.inspect_err(|_| self.spills = None).ok()?.into();
            self.ring = Some(Ring {
                file,
                kept: 0..0,
                writing: None,
                slots: room.clone().try_acquire_many_owned(0).ok()?,
            });
        }
        let Ring { file, kept, writing, slots } = self.ring.as_mut()?;
        (kept.end - kept.start < SLOTS).then_some(())?;
        if kept.end < SLOTS {
            slots.merge(room.try_acquire_owned().ok()?);
        }
        let (file, number, mut block) = (file.clone(), kept.end, Vec::with_capacity(SLOT_BYTES));
        block.extend_from_slice(&self.newest[..BLOCK_BYTES]);
        *writing = Some(spawn_blocking(move || file.write(number, block)));
        Some(())
    }

    async fn finish_writing(&mut self) {
        let Some(Ring { writing: slot @ Some(_), kept, .. }) = &mut self.ring else { return };
        match slot.as_mut().expect("it was matched").await {
            Ok(Ok(())) => (kept.end += 1, drop(self.newest.drain(..BLOCK_BYTES))).0,
            _ => self.spills = None,
        }
        *slot = None;
    }
}
