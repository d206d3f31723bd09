//! Sent bytes that memory has no room for, and that may not have arrived, are *lowered* into a file (A7).
//!
//! A line can hold megabytes of each long answer, and a resume then asks for those again. This is the record of which
//! blocks of a body its *cellar* has. No disk or lock is involved.

use std::ops::Range;

use crate::limits::TAIL_BYTES;
use crate::scratch::BLOCK_BYTES;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A cellar is a ring of so many blocks.
pub const SLOTS: u64 = (TAIL_BYTES / BLOCK_BYTES) as u64;

#[derive(Default)]
pub struct Cellar {
    /// The numbers of its blocks. Each is so many blocks into the body.
    blocks: Range<u32>,
    pub state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub enum State {
    /// There is no disk for it, or that has failed.
    #[default]
    Shut,
    Open,
    /// A task is lowering its row.
    Busy,
}

impl Cellar {
    /// The offsets of the bytes that it has.
    pub fn bytes(&self) -> Range<u64> {
        u64::from(self.blocks.start) * BLOCK..u64::from(self.blocks.end) * BLOCK
    }

    /// From where on a body can be read, if memory has it from `kept` on.
    pub fn first_byte(&self, kept: u64) -> u64 {
        Some(self.bytes()).filter(|it| it.end >= kept).map_or(kept, |it| it.start.min(kept))
    }

    /// The number of the next block, if it lies within `sent`. The one whose slot that takes is given up now.
    pub fn begin(&mut self, sent: Range<u64>) -> Option<u64> {
        let next = u32::try_from(sent.start.div_ceil(BLOCK)).ok()?.max(self.blocks.end);
        (u64::from(next.checked_add(1)?) * BLOCK <= sent.end).then_some(())?;
        let start = if next == self.blocks.end { self.blocks.start } else { next };
        self.blocks = start.max((next + 1).saturating_sub(SLOTS as u32))..next;
        Some(next.into())
    }

    /// That block has been written.
    pub fn finish(&mut self) {
        self.blocks.end += 1;
    }

    pub fn empty(&mut self) {
        self.blocks = 0..0;
    }
}
