//! Receiving a peer's sealed file. Each piece is checked as it comes, so finishing reads nothing.

use std::io;
use std::sync::Arc;

use quietmeter_store_core::{Key, Totals};

use crate::files::{Directory, File};
use crate::limits::PAGE_BYTES;
use crate::pages::{self, Label};
use crate::sealed::Sealed;

pub(crate) struct Import {
    pub file: Arc<dyn File>,
    /// The whole pages so far.
    pub sealed: Sealed,
    last: Option<Key>,
    part_page: Vec<u8>,
    intact: bool,
}

impl Import {
    pub fn start(directory: &dyn Directory, label: Label) -> io::Result<Self> {
        let file = directory.create(label.file)?;
        Ok(Self {
            file,
            sealed: Sealed::empty(label),
            last: None,
            part_page: Vec::new(),
            intact: true,
        })
    }

    pub fn push(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let written = self.sealed.pages * PAGE_BYTES as u64;
        self.intact &= offset == written + self.part_page.len() as u64;
        if !self.intact {
            return Ok(());
        }
        let mut whole = [&self.part_page, bytes].concat();
        self.part_page = whole.split_off(whole.len() / PAGE_BYTES * PAGE_BYTES);
        match pages::check(whole, self.sealed.label, self.sealed.pages) {
            Ok(pages)
                if pages.bodies().all(|body| self.sealed.admit(body, &mut self.last).is_some()) =>
            {
                self.file.write(written, &pages.into_bytes())
            }
            _ => {
                self.intact = false;
                Ok(())
            }
        }
    }

    pub fn has(&self, totals: Totals) -> bool {
        self.intact && self.part_page.is_empty() && totals.count > 0 && self.sealed.totals == totals
    }
}
