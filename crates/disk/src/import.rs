//! Receiving a peer's sealed file. Each piece is checked as it comes, so finishing reads nothing.

use std::io;
use std::sync::Arc;

use crate::blocks::{self, Label};
use crate::files::{Directory, File};
use crate::limits::BLOCK_BYTES;
use crate::sealed::{Intake, Sealed};

pub(crate) struct Import {
    pub file: Arc<dyn File>,
    pub label: Label,
    intake: Intake,
    part_block: Vec<u8>,
    intact: bool,
}

impl Import {
    pub fn start(directory: &dyn Directory, label: Label) -> io::Result<Self> {
        let (file, intake) = (directory.create(label.file)?, Intake::new(label));
        Ok(Self { file, label, intake, part_block: Vec::new(), intact: true })
    }

    pub fn push(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let taken = self.intake.sealed.blocks;
        let written = taken * BLOCK_BYTES as u64;
        self.intact &= offset == written + self.part_block.len() as u64;
        if !self.intact {
            return Ok(());
        }
        let mut whole = [&self.part_block, bytes].concat();
        self.part_block = whole.split_off(whole.len() / BLOCK_BYTES * BLOCK_BYTES);
        match blocks::check(whole, self.label, taken) {
            Ok(blocks) if blocks.bodies().all(|body| self.intake.admit(body).is_some()) => {
                self.file.write(written, &blocks.into_bytes())
            }
            _ => {
                self.intact = false;
                Ok(())
            }
        }
    }

    /// The file, if all of one has come.
    pub fn whole(&self) -> Option<Sealed> {
        let is_whole =
            |it: &Sealed| self.intact && self.part_block.is_empty() && it.totals.count > 0;
        self.intake.finish().filter(is_whole)
    }
}
