//! Receiving a peer's sealed file. Each piece is checked as it comes, so finishing reads nothing.

use std::io;
use std::sync::Arc;

use quietmeter_store_core::{Key, Totals};

use crate::blocks::{self, Label};
use crate::files::{Directory, File};
use crate::limits::BLOCK_BYTES;
use crate::sealed::Sealed;

pub(crate) struct Import {
    pub file: Arc<dyn File>,
    /// The whole blocks so far.
    pub sealed: Sealed,
    last: Option<Key>,
    part_block: Vec<u8>,
    intact: bool,
}

impl Import {
    pub fn start(directory: &dyn Directory, label: Label) -> io::Result<Self> {
        let file = directory.create(label.file)?;
        Ok(Self {
            file,
            sealed: Sealed::empty(label),
            last: None,
            part_block: Vec::new(),
            intact: true,
        })
    }

    pub fn push(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let written = self.sealed.blocks * BLOCK_BYTES as u64;
        self.intact &= offset == written + self.part_block.len() as u64;
        if !self.intact {
            return Ok(());
        }
        let mut whole = [&self.part_block, bytes].concat();
        self.part_block = whole.split_off(whole.len() / BLOCK_BYTES * BLOCK_BYTES);
        match blocks::check(whole, self.sealed.label, self.sealed.blocks) {
            Ok(blocks)
                if blocks
                    .bodies()
                    .all(|body| self.sealed.admit(body, &mut self.last).is_some()) =>
            {
                self.file.write(written, &blocks.into_bytes())
            }
            _ => {
                self.intact = false;
                Ok(())
            }
        }
    }

    pub fn has(&self, totals: Totals) -> bool {
        self.intact
            && self.part_block.is_empty()
            && totals.count > 0
            && self.sealed.totals == totals
    }
}
