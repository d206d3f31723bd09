//! Getting over what a reopened store has forgotten: [pages], [merges] and grants (F22, F23, L3).
//!
//! The other rules assume a store that forgets nothing. They only tell [`Purses::mind`] what they see, and leave this
//! module its turn in a check or a renewal. None of it costs a fee until something is found to be missing.

mod merges;
mod pages;

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_protocol::Nullifier;
use serde::{Deserialize, Serialize};

use self::merges::Stray;
use self::pages::Audit;
use super::annex::{Annex, Half};
use super::lanes::Place;
use super::note::Tip;
use super::pages::Listing;
use super::search::Found;
use super::{Key, Note, Notes, PurseId, Purses, limits};

/// The delivered grants that a device keeps. A store forgets only its last moments.
const DELIVERED: usize = 32;

/// What a device keeps in case the store forgets.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Repair {
    /// The part that common pages have too.
    annex: Annex,
    strays: Vec<Stray>,
    /// The purses that have been drawn or had a merge since `renew` last filed their pages.
    fragile: BTreeSet<Place>,
    #[serde(skip)]
    audit: Audit,
}

/// Something that the other rules have seen or done.
pub(super) enum Sign<'a> {
    /// A lane is about to be moved on, to these notes.
    Spent(Key, &'a Notes),
    /// A merge's source has sent so much to no known ticket, or else a target has found an unknown source's money.
    Half(Place, Nullifier, Option<u64>),
    /// These lanes of a purse are about to be given up.
    GivenUp(Place),
    Drawn(PurseId),
    LetGo(PurseId),
    /// A closing follows a purse from its start.
    FollowedAnew(PurseId),
    /// This device has filed a page of these lanes.
    Paged(Place),
    /// A search that began at the signposts has ended.
    Searched(Option<&'a Found>),
    /// A newer common page has been taken in, and the closings that it has overtaken are gone.
    NewerPage(Annex),
    /// Another slot is being taken over, but for these lanes.
    Adopted(&'a Repair, BTreeMap<Option<PurseId>, Vec<Tip>>),
    /// The pages of the allowance with this key list a grant, which may be its only copy.
    Delivered(u64, &'a Note),
    /// The grants that have been listed for too long to be forgotten.
    Safe(&'a dyn Fn(&Note) -> bool),
}

impl Repair {
    /// The most that it takes of a page.
    pub fn bytes(&self) -> usize {
        self.annex.bytes()
    }

    pub fn delivered_to(&self, key: u64) -> impl Iterator<Item = &Note> {
        self.annex.delivered.iter().filter(move |it| it.0 == key).map(|it| &it.1)
    }

    pub fn strays(&self) -> impl Iterator<Item = (Option<PurseId>, &Tip)> {
        self.strays.iter().map(|it| (it.purse, &it.tip))
    }
}

impl Purses {
    pub(super) fn mind(&mut self, sign: Sign) {
        match sign {
            Sign::Spent(key, notes) => self.watch_spend(key, notes),
            Sign::Half(place, source, sent) => self.met_half(place, source, sent),
            Sign::GivenUp(Place::Payout) => {}
            Sign::GivenUp(place) => self.keep_strays(place.purse(), self.lanes.tips_at(place)),
            Sign::Drawn(purse) => self.mark_fragile(Place::Held(purse)),
            Sign::LetGo(purse) => _ = self.edit_repair().fragile.remove(&Place::Held(purse)),
            // A later page may have both ends of a merge behind it.
            Sign::FollowedAnew(purse) if self.common.listing.is_drawn(purse) => {
                self.edit_repair().annex.halves.retain(|_, it| it.purse != Some(purse));
            }
            Sign::Paged(place) if self.needs_a_page(place) => {
                _ = self.edit_repair().fragile.remove(&place)
            }
            Sign::FollowedAnew(_) | Sign::Paged(_) => {}
            Sign::Searched(found) => self.audited(found),
            Sign::NewerPage(annex) => self.adopt_annex(annex),
            Sign::Adopted(other, given_up) => {
                given_up.into_iter().for_each(|(purse, tips)| self.keep_strays(purse, tips));
                self.edit_repair().fragile.extend(&other.fragile);
                other.annex.delivered.iter().for_each(|(key, it)| self.keep_delivered(*key, it));
            }
            Sign::Delivered(key, note) => self.keep_delivered(key, note),
            Sign::Safe(is_it) => self.edit_repair().annex.delivered.retain(|it| !is_it(&it.1)),
        }
    }

    fn edit_repair(&mut self) -> &mut Repair {
        &mut self.edit_common().repair
    }

    /// The annex of a page with this `listing`. The closing of a purse that has no rest begins anew, and meets all again.
    pub(super) fn annex_for(&self, listing: &Listing) -> Box<Annex> {
        let Annex { mut delivered, halves } = self.common.repair.annex.clone();
        delivered.retain(|it| listing.allowances.has_key(it.0) && self.scene.is_alive(it.1.born));
        let is_drawn = |purse| listing.is_drawn(purse);
        let matters = |it: &Half| self.scene.is_alive(it.epoch) && !it.purse.is_some_and(is_drawn);
        let halves = halves.into_iter().filter(|it| matters(&it.1)).take(limits::STRAYS).collect();
        Box::new(Annex { delivered, halves })
    }

    fn adopt_annex(&mut self, Annex { delivered, mut halves }: Annex) {
        delivered.iter().for_each(|(key, note)| self.keep_delivered(*key, note));
        let is_closing = |it: &Half| it.purse.is_some_and(|it| self.closings.contains_key(&it));
        halves.extend(self.common.repair.annex.halves.iter().filter(|it| is_closing(it.1)));
        self.edit_repair().annex.halves = halves;
    }

    fn keep_delivered(&mut self, key: u64, note: &Note) {
        let scene = self.scene.clone();
        let kept = &mut self.edit_repair().annex.delivered;
        kept.retain(|it| scene.is_alive(it.1.born) && it.1 != *note);
        kept.push((key, note.clone()));
        kept.sort_by_key(|it| it.1.born);
        kept.drain(..kept.len().saturating_sub(DELIVERED));
    }
}
