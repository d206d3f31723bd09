//! The part of a reply that its call is not ready for. A backend may not wait, so that is read on to the disk (A13).
//!
//! A caller that keeps reading causes no write, unless memory is short.

use std::io;
use std::sync::Arc;

use tokio::task::{JoinHandle, spawn_blocking};

use crate::cause::Cause;
use crate::http::Fault;
use crate::limits::{BACKLOG_BYTES, SPILL_BYTES};
use crate::load::holder::Memory;
use crate::scratch::{BLOCK_BYTES, Blocks, Space};

const SLOTS: u64 = (SPILL_BYTES / BLOCK_BYTES) as u64;

/// What has been read of one reply ahead of its call. Dropping any of its futures loses nothing.
pub(super) struct Spill {
    ring: Option<Ring>,
    /// What follows the blocks in the ring.
    newest: Vec<u8>,
    /// How the reply failed after that.
    pub fault: Option<Fault>,
    /// Who last made the backend wait, and how much more of the reply it could have sent before that.
    suspect: Option<(Cause, usize)>,
    /// Its caller has once stood still beyond all of it.
    pub was_outlasted: bool,
    memory: Memory,
}

struct Ring {
    file: Arc<Blocks>,
    /// The numbers of the blocks that it has.
    kept: std::ops::Range<u64>,
    /// What those hold. Only a reply's last block can be short.
    bytes: usize,
    /// The write of the next, which is still in [`Spill::newest`]. It gives its length.
    writing: Option<JoinHandle<io::Result<usize>>>,
}

impl Spill {
    pub fn new(memory: Memory) -> Self {
        Self {
            ring: None,
            newest: Vec::new(),
            fault: None,
            suspect: None,
            was_outlasted: false,
            memory,
        }
    }

    pub fn bytes(&self) -> usize {
        self.ring.as_ref().map_or(0, |it| it.bytes) + self.newest.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes() == 0 && self.fault.is_none()
    }

    /// Writes its whole blocks out, and the rest too if that `is_last`. The error says whose fault it is that it can
    /// take no more for now.
    pub async fn make_room(&mut self, space: &Space, is_last: bool) -> Result<(), Cause> {
        self.finish_writing().await?;
        while self.newest.len() >= if is_last && self.ring.is_some() { 1 } else { BLOCK_BYTES } {
            self.begin_writing(space).await?;
            self.finish_writing().await?;
        }
        self.newest.shrink_to_fit();
        self.memory.set(self.newest.capacity());
        Ok(())
    }

    pub fn push(&mut self, data: &[u8]) {
        self.newest.extend_from_slice(data);
        self.memory.set(self.newest.capacity());
    }

    /// Appends its oldest bytes to `data`. It must not be empty.
    pub async fn pop(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        _ = self.finish_writing().await;
        if let Some(ring) = self.ring.as_mut().filter(|it| it.bytes > 0) {
            let (file, number, bytes) =
                (ring.file.clone(), ring.kept.start, ring.bytes.min(BLOCK_BYTES));
            let block = spawn_blocking(move || file.read(number, bytes));
            data.extend(block.await.ok().flatten().ok_or(Fault::Disk)?);
            (ring.kept.start, ring.bytes) = (number + 1, ring.bytes - bytes);
            return Ok(());
        }
        self.ring = None;
        self.memory.set(0);
        if self.newest.is_empty() {
            return Err(self.fault.expect("it is not empty"));
        }
        data.extend(std::mem::take(&mut self.newest));
        Ok(())
    }

    /// The backend has had to wait for so long that it may give up.
    pub fn held_up_by(&mut self, cause: Cause) {
        self.suspect = Some((cause, BACKLOG_BYTES));
        self.was_outlasted |= cause == Cause::Caller;
    }

    /// A backend that sends more afterwards than sockets hold has not given up.
    pub fn has_sent(&mut self, bytes: usize) {
        self.suspect = self.suspect.and_then(|(who, left)| Some((who, left.checked_sub(bytes)?)));
    }

    pub fn suspect(&self) -> Option<Cause> {
        self.suspect.map(|(cause, _)| cause)
    }

    async fn begin_writing(&mut self, space: &Space) -> Result<(), Cause> {
        let ring = match &mut self.ring {
            Some(ring) => ring,
            None => {
                let space = space.clone();
                let file = spawn_blocking(move || space.blocks(SLOTS).ok()).await;
                let file = file.ok().flatten().ok_or(Cause::Gateway)?.into();
                self.ring.insert(Ring { file, kept: 0..0, bytes: 0, writing: None })
            }
        };
        if ring.kept.end - ring.kept.start == SLOTS {
            return Err(Cause::Caller);
        }
        let (file, number) = (ring.file.clone(), ring.kept.end);
        let block = self.newest[..self.newest.len().min(BLOCK_BYTES)].to_vec();
        ring.writing =
            Some(spawn_blocking(move || file.write(number, &block).map(|()| block.len())));
        Ok(())
    }

    async fn finish_writing(&mut self) -> Result<(), Cause> {
        let Some(Ring { writing: slot @ Some(_), kept, bytes, .. }) = &mut self.ring else {
            return Ok(());
        };
        let written = slot.as_mut().expect("it was matched").await;
        *slot = None;
        let length = written.ok().and_then(Result::ok).ok_or(Cause::Gateway)?;
        (kept.end, *bytes) = (kept.end + 1, *bytes + length);
        self.newest.drain(..length);
        Ok(())
    }
}
