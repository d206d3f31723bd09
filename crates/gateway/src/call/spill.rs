//! The part of a reply that its caller is not ready for. A backend may not wait, so that is read on to the disk (A13).
//!
//! A caller that keeps reading causes no write.

use std::io;
use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;
use tokio::task::{JoinHandle, spawn_blocking};

use crate::http::Fault;
use crate::limits::{BACKLOG_BYTES, READ_BYTES, SPILL_BYTES};
use crate::scratch::{Scratch, Space, TAG_BYTES};
use crate::upstream::BackendReply;

/// The file is a ring of blocks, each with its tag.
const BLOCK_BYTES: usize = READ_BYTES;
const SLOT_BYTES: usize = BLOCK_BYTES + TAG_BYTES;
const SLOTS: u64 = (SPILL_BYTES / BLOCK_BYTES) as u64;

/// Where the block with this number lies.
fn slot_of(number: u64) -> u64 {
    number % SLOTS * SLOT_BYTES as u64
}

/// What has been read of one reply ahead of its caller. Dropping any of its futures loses nothing.
#[derive(Default)]
pub struct Spill {
    /// `None` if it may not spill, or no longer can.
    spills: Option<Space>,
    ring: Option<Ring>,
    /// What follows the blocks in the ring.
    newest: Vec<u8>,
    /// How the backend failed after that.
    fault: Option<Fault>,
    /// How much more of the reply could have been sent before the backend was last made to wait.
    suspect_bytes: usize,
}

struct Ring {
    file: Arc<Scratch>,
    /// The numbers of the blocks that it has.
    kept: std::ops::Range<u64>,
    /// The write of the next, which is still in [`Spill::newest`].
    writing: Option<JoinHandle<io::Result<()>>>,
    slots: OwnedSemaphorePermit,
}

impl Spill {
    pub fn new(spills: Option<Space>) -> Self {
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
            let block = spawn_blocking(move || file.read(number, slot_of(number), BLOCK_BYTES))
                .await
                .ok()
                .flatten();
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
        let space = self.spills.clone()?;
        if self.ring.is_none() {
            let (slots, space) = (space.take(0)?, space.clone());
            let file = spawn_blocking(move || space.create()).await.ok()?;
            let file = file.inspect_err(|_| self.spills = None).ok()?.into();
            self.ring = Some(Ring { file, kept: 0..0, writing: None, slots });
        }
        let Ring { file, kept, writing, slots } = self.ring.as_mut()?;
        (kept.end - kept.start < SLOTS).then_some(())?;
        if kept.end < SLOTS {
            slots.merge(space.take(SLOT_BYTES)?);
        }
        let (file, number, mut block) = (file.clone(), kept.end, Vec::with_capacity(SLOT_BYTES));
        block.extend_from_slice(&self.newest[..BLOCK_BYTES]);
        *writing = Some(spawn_blocking(move || file.write(number, slot_of(number), block)));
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
