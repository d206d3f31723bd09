//! What a common page says after its listing, with a version byte of its own. Release 0.4.0 takes it for padding.

use std::collections::BTreeMap;

use quietmeter_protocol::Nullifier;
use serde::{Deserialize, Serialize};

use super::pages::Listing;
use super::stored::encode;
use super::strays::Half;
use super::{Note, Purses, limits};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Annex {
    /// The last grants that were delivered, each with its allowance's key (L3).
    pub delivered: Vec<(u64, Note)>,
    /// The merges that have not been followed whole, by their sources (F23).
    pub halves: BTreeMap<Nullifier, Half>,
}

impl Annex {
    /// The most that it takes of a page.
    pub fn bytes(&self) -> usize {
        self.delivered.len() * limits::TIP_BYTES + 64 * self.halves.len().min(limits::STRAYS)
    }

    pub fn into_text(self) -> Vec<u8> {
        if self == Self::default() { Vec::new() } else { encode(&self) }
    }
}

impl Purses {
    /// That of a page with this `listing`. The closing of a purse that has no rest begins anew, and meets all again.
    pub(super) fn annex_for(&self, listing: &Listing) -> Box<Annex> {
        let Annex { mut delivered, halves } = self.common.annex.clone();
        delivered.retain(|it| listing.allowances.has_key(it.0) && self.scene.is_alive(it.1.born));
        let is_drawn = |purse| listing.purses.get(&purse).is_some_and(|it| it.basis().is_none());
        let matters = |it: &Half| self.scene.is_alive(it.epoch) && !it.purse.is_some_and(is_drawn);
        let halves = halves.into_iter().filter(|it| matters(&it.1)).take(limits::STRAYS).collect();
        Box::new(Annex { delivered, halves })
    }

    /// Takes in that of a newer page, once the closings that it has overtaken are gone.
    pub(super) fn adopt_annex(&mut self, Annex { delivered, mut halves }: Annex) {
        delivered.iter().for_each(|(key, note)| self.keep_delivered(*key, note));
        let is_closing = |it: &Half| it.purse.is_some_and(|it| self.closings.contains_key(&it));
        halves.extend(self.common.annex.halves.iter().filter(|it| is_closing(it.1)));
        self.edit_common().annex.halves = halves;
    }
}
