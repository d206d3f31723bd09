//! The further pages of a common page that cannot list all of its deposits (F26).
//!
//! Each is an ordinary common page's text, with nothing but deposits and their used gates. The page that needs them has
//! their names, in its [version 3](super::packing).

use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;

use super::amending::Amendment;
use super::limits::LEAVES_BYTES;
use super::pace::Progress;
use super::pages::{Gate, Listing, Sheet, TEXT_BYTES, Text, leaf_bytes};
use super::{PageId, Paper, Purses};

/// The most that a name takes of the page that has it.
const NAME_BYTES: usize = 24;

impl Listing {
    /// How many such pages it needs, at most.
    pub(super) fn overflow_pages(&self) -> usize {
        self.leaves_bytes().saturating_sub(1) / LEAVES_BYTES
    }

    /// The most that its deposits take of the common page itself. Notes from other accounts stay there.
    pub(super) fn own_leaves_bytes(&self) -> usize {
        let received = self.leaves.iter().filter(|it| it.0.index() > 0);
        let received = received.map(|(ticket, amount)| leaf_bytes(*ticket, *amount)).sum();
        self.leaves_bytes().min(LEAVES_BYTES.max(received)) + NAME_BYTES * self.overflow_pages()
    }

    /// Takes out a page's worth of the oldest deposits, if it has too many. Those change least.
    fn spill(&mut self) -> Option<Self> {
        let mut room = Some(LEAVES_BYTES).filter(|most| self.leaves_bytes() > *most)?;
        let leaves = BTreeMap::from_iter(self.leaves.extract_if(.., |ticket, amount| {
            let is_taken = ticket.index() == 0 && room > 0;
            room = room.saturating_sub(if is_taken { leaf_bytes(*ticket, *amount) } else { 0 });
            is_taken
        }));
        let lanes = BTreeMap::from_iter(leaves.keys().map(|it| (it.lane(), *it)));
        let gates = self.gates.extract_if(.., |gate, state| {
            *state == Gate::Used
                && lanes.get(&gate.lane()).is_some_and(|it| it.gate(gate.opened()) == Some(*gate))
        });
        let gates = gates.collect();
        (!leaves.is_empty()).then(|| Self { leaves, gates, ..Self::default() })
    }
}

impl Sheet {
    /// Its text, and the pages that must be filed in the same `epoch` before it. So they last as long as it does.
    pub(super) fn into_pages(mut self, epoch: Epoch) -> (Vec<u8>, Vec<Paper>) {
        let paper = |listing| {
            let text = Self { listing, ..Self::default() }.into_text();
            let hash = *blake3::hash(&text).as_bytes().first_chunk().expect("it is longer");
            Paper { id: PageId::Overflow { epoch, hash }, floor: epoch, text }
        };
        let papers = Vec::from_iter(std::iter::from_fn(|| self.listing.spill()).map(paper));
        self.overflow = papers.iter().map(|it| it.id).collect();
        (self.into_text(), papers)
    }

    /// Takes in one of the pages that it names. `None` if that has expired.
    pub(super) fn take_in(&mut self, id: PageId, overflow: Option<Text>) {
        self.overflow.retain(|it| *it != id);
        if let Some(Text::Common(Self { listing, .. })) = overflow {
            self.listing.leaves.extend(listing.leaves);
            self.listing.gates.extend(listing.gates);
        }
    }
}

impl Purses {
    /// What the overflow pages of the next common page cost.
    pub(super) fn overflow_cost(&self) -> u64 {
        self.common.listing.overflow_pages() as u64 * self.scene.page_cost(TEXT_BYTES)
    }

    /// Files one of `papers` that is not known to be filed. Once all are, it gives the `text` that names them. The error
    /// is as that of [`Self::payer`].
    pub(super) fn after_overflow(
        &mut self,
        (text, papers): (Vec<u8>, Vec<Paper>),
    ) -> Result<Vec<u8>, Option<Progress>> {
        let filed = &mut self.common.live.overflow;
        filed.retain(|id| papers.iter().any(|it| it.id == *id));
        let Some(paper) = papers.into_iter().find(|it| !filed.contains(&it.id)) else {
            return Ok(text);
        };
        let payer = self.payer(self.scene.page_cost(paper.text.len()))?;
        self.file(payer, paper, self.scene.epoch, Amendment::default());
        Err(Some(Progress::Working))
    }
}
