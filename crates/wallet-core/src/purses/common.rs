//! What a device knows of the common purse, and how it catches up (F2, F6).
//!
//! That is always some page, with some of the later spends followed. Following
//! changes nothing that another device would not find too. All else, such as taking in a deposit or
//! striking out a purse, counts only once it is on the next page, and that is filed once.

use std::collections::{BTreeMap, BTreeSet};

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, Voucher};
use serde::{Deserialize, Serialize};

use super::crossing::Noticed;
use super::lanes::{Lane, Place};
use super::note::Tip;
use super::pace::{Backoff, Progress};
use super::pages::{Listed, Listing, Paid, Sheet, Text};
use super::repair::{Repair, Sign};
use super::search::Found;
use super::spend::Own;
use super::{Effect, Funds, Key, Note, Opening, PageId, PurseId, Purses, Tick, Unrenewed};

/// The key of the common purse's record.
pub(super) const COMMON: Key = 0;

/// A deposit whose money is in a generation of notes.
#[derive(Clone, Debug)]
pub struct Funding {
    /// The ticket that it funds.
    pub deposit: TicketId,
    pub leaf: Money,
    /// What was sent to its gate, if it was made before notes began.
    pub bridged: Option<Bridged>,
}

/// Money that is on its way from a generation of Groth16 spends (K6).
#[derive(Clone, Debug)]
pub struct Bridged {
    pub gate: TicketId,
    pub sent: Money,
    pub opening: Opening,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Common {
    /// The lineage and the number of the newest page known.
    pub last: Option<(u64, u64)>,
    /// The next page is of this epoch or a later one. `None` until there has been a search.
    pub floor: Option<Epoch>,
    pub listing: Listing,
    /// The spends that have been followed since that page.
    pub spends: u32,
    /// The birth of the oldest note in it.
    pub paged_oldest: Epoch,
    /// The last period that is known to have a signpost.
    pub signposted: Option<u32>,
    /// A later page may have been filed.
    pub is_behind: bool,
    /// The deposits that expired before a page listed them.
    pub lapsed: BTreeSet<TicketId>,
    /// All that has been written off as expired, in nano-dollars.
    pub expired: u64,
    /// The base fee that this device last paid.
    pub paid_fee: Money,
    pub heard: BTreeMap<PurseId, Heard>,
    /// It is saved after the rest.
    #[serde(skip)]
    pub repair: Repair,
    #[serde(skip)]
    pub live: Live,
}

/// What this device has itself heard of a payout. A page that it takes over may know less.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Heard {
    pub amount: Money,
    pub paid: Option<Paid>,
    pub vouchers: Vec<Voucher>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Live {
    /// Before the next filing, or the next reading of a signpost.
    pub pause: Backoff,
    /// Before a call begins upkeep again.
    pub unasked: Backoff,
    /// When it last began to catch up, and when it last fell behind.
    pub caught_up: Tick,
    pub fell_behind: Tick,
    /// The period whose signpost was found missing, and when.
    pub upkeep: Option<(u32, Tick)>,
    pub crossing: Option<Noticed>,
    /// It has had a purse, since the process began or a deposit came.
    pub has_drawn: bool,
    /// The payouts that an adopted slot has seen come back, with their notes.
    pub returned: BTreeMap<PurseId, Note>,
    /// The deposits that a restored ledger lacks.
    pub lost: Vec<TicketId>,
    /// The deposits that it has found in the tree. A copy from the words cannot name those that are lost.
    pub in_the_tree: BTreeSet<TicketId>,
    /// It has adopted a purse that is either too new for it to know, or closed already. Catching up tells which.
    pub has_an_unlisted_purse: bool,
    /// The overflow pages that are known to be filed.
    pub overflow: BTreeSet<PageId>,
    /// What the last renewal has left undone.
    pub unrenewed: Option<Unrenewed>,
}

impl Common {
    pub fn new(created: Option<Epoch>) -> Self {
        let floor = created.map(|epoch| epoch.saturating_sub(1));
        Self { floor, is_behind: floor.is_none(), ..Self::default() }
    }
}

impl Purses {
    pub(super) fn edit_common(&mut self) -> &mut Common {
        self.dirty.insert(COMMON, None);
        &mut self.common
    }

    /// Takes in a deposit. A repeat changes nothing.
    pub fn fund(&mut self, funding: Funding) {
        if self.knows(&funding) {
            return;
        }
        let Funding { deposit, leaf, bridged } = funding;
        let place = Place::Arriving(deposit, leaf);
        // Billing has entered a lost deposit again, with another amount.
        for (_, other) in self.arrivals().into_iter().filter(|it| it.0 == deposit) {
            self.abandon(Place::Arriving(deposit, other));
        }
        let funds = match bridged {
            Some(Bridged { gate, sent, opening }) => {
                Funds::Bridge { ticket: gate, deposit, amount: sent, opening }
            }
            None => Funds::Deposit { ticket: deposit, amount: leaf },
        };
        self.put(place, funds.into(), true);
        self.suspect_expired_lanes();
        (self.common.live.has_drawn, self.is_stirred) = (false, true);
    }

    /// Takes in which deposits a restored ledger lacks. Billing may enter them again, so none is dropped.
    pub fn lack(&mut self, lost: Vec<TicketId>) {
        (self.common.live.lost, self.is_stirred) = (lost, true);
    }

    /// Takes in the deposits whose leaves it could prove, and so whose gates it could pass.
    pub fn find_in_the_tree(&mut self, deposits: impl Iterator<Item = TicketId>) {
        self.common.live.in_the_tree = deposits.collect();
    }

    /// Whether its next spend would need the leaf of such a deposit.
    pub(super) fn is_unfunded(&self, lane: &Lane) -> bool {
        lane.tip.funds.leaf().is_some_and(|it| self.common.live.lost.contains(&it))
    }

    /// Whether a page has listed this deposit.
    pub fn lists(&self, deposit: TicketId) -> bool {
        let listing = &self.common.listing;
        listing.leaves.contains_key(&deposit) || deposit.opened() < listing.whole_from
    }

    /// An allowance has none.
    pub(super) fn has_deposits(&self) -> bool {
        self.leaves().any(|it| it.0.index() == 0)
    }

    /// Whether it has taken in this deposit.
    pub fn knows(&self, Funding { deposit, leaf, .. }: &Funding) -> bool {
        self.lists(*deposit)
            || self.common.lapsed.contains(deposit)
            || self.lanes.sum(Place::Arriving(*deposit, *leaf)).lanes > 0
    }

    /// The lanes that a purse, a grant or a payout can be split from now.
    pub(super) fn drawable(&self) -> impl Iterator<Item = &Lane> {
        let is_it = |it: &&Lane| {
            it.is_free(&self.scene) && !it.tip.is_entry() && self.scene.is_current(it.born())
        };
        self.lanes.at(Place::Common).filter(is_it)
    }

    pub(super) fn arrivals(&self) -> Vec<(TicketId, Money)> {
        let arriving = |(place, _)| {
            if let Place::Arriving(it, leaf) = place { Some((it, leaf)) } else { None }
        };
        self.lanes.places().filter_map(arriving).collect()
    }

    /// A newer page may know how the money of an expired lane moved on.
    pub(super) fn suspect_expired_lanes(&mut self) {
        let is_common = |lane: &Lane| matches!(lane.place, Place::Common | Place::Arriving(..));
        if self.lanes.iter().any(|it| is_common(it) && self.scene.is_beyond_recall(it.born())) {
            self.fall_behind();
        }
    }

    /// Has the newest page read.
    pub(super) fn fall_behind(&mut self) {
        self.common.live.fell_behind = self.tick();
        self.edit_common().is_behind = true;
    }

    /// Reads the newest page and follows its lanes, unless that has been done `since` then.
    pub(super) fn catch_up(&mut self, since: Tick) -> Progress {
        if self.common.live.caught_up < since {
            self.fall_behind();
            self.doubt_all(Place::Common);
            self.common.live.caught_up = self.tick();
        }
        Progress::working_if(!self.is_caught_up())
    }

    pub(super) fn is_caught_up(&self) -> bool {
        !self.common.is_behind && self.lanes.at(Place::Common).all(|lane| !lane.is_unchecked)
    }

    /// For each spend that is followed in the common purse, or on its way there (F6).
    pub(super) fn common_met(&mut self, is_listed: bool, is_foreign: bool) {
        self.edit_common().spends += u32::from(is_listed);
        if is_foreign {
            self.fall_behind();
        }
    }

    pub(super) fn paid_a_fee(&mut self, own: &Own) {
        let fee = self.scene.fee.min(own.charge);
        if fee != self.common.paid_fee {
            self.edit_common().paid_fee = fee;
        }
    }

    /// Whether a filing of the next page would find a rival that was filed at any time.
    pub(super) fn can_go_on(&self) -> bool {
        self.common.floor.is_some_and(|floor| self.scene.is_alive(floor))
    }

    pub(super) fn is_filing_common(&self) -> bool {
        self.jobs.is_filing(PageId::is_common)
    }

    /// Takes in the end of a search for the newest page, which began then, in that epoch. One that
    /// `is_whole` has read the signposts.
    pub(super) fn common_found(
        &mut self,
        found: Option<Found>,
        began: Tick,
        epoch: Epoch,
        is_whole: bool,
    ) {
        let known = self.lineage();
        if is_whole {
            self.mind(Sign::Searched(found.as_ref()));
        }
        if let Some(Found { id: PageId::Common { lineage, number }, epoch, text }) = found {
            let last = self.common.last;
            let is_newer = |number| last.is_none_or(|last| last.0 != lineage || last.1 < number);
            if let Some(Text::Common(sheet)) = text
                && is_newer(sheet.number)
            {
                self.adopt_sheet(sheet);
            }
            if is_newer(number) {
                (self.common.last, self.common.floor) = (Some((lineage, number)), Some(epoch));
            }
        }
        // With no page to go on from, the numbers begin again, from whatever this device still knows.
        // That holds only for a period: this device's head may be old, and later signposts beyond its search.
        if is_whole && self.common.floor.is_none_or(|it| epoch > it + self.scene.lifetime) {
            let floor = (epoch + self.scene.period_length()).saturating_sub(self.scene.lifetime);
            (self.common.last, self.common.floor) = (None, Some(floor));
        }
        self.edit_common().is_behind = self.common.live.fell_behind > began || !self.can_go_on();
        self.effects
            .extend(known.filter(|it| self.lineage() != Some(*it)).map(|_| Effect::PagesLapsed));
    }

    pub fn lineage(&self) -> Option<u64> {
        self.common.last.map(|it| it.0)
    }

    fn adopt_sheet(&mut self, Sheet { tips, listing, annex, .. }: Sheet) {
        self.abandon(Place::Common);
        let paged_oldest = self.oldest_of(&tips);
        let common = self.edit_common();
        (common.spends, common.paged_oldest) = (0, paged_oldest);
        let known = std::mem::replace(&mut common.listing, listing);
        common.listing.allowances.learn_from(&known.allowances);
        self.keep_returns(&known);
        self.others.surveyed.clear();
        for (deposit, leaf) in self.arrivals() {
            if self.lists(deposit) {
                self.abandon(Place::Arriving(deposit, leaf));
            }
        }
        for (purse, basis) in Vec::from_iter(self.closings.iter().map(|(id, it)| (*id, it.basis))) {
            if self.common.listing.purses.get(&purse).map(Listed::basis) != Some(basis) {
                self.overtaken(purse, &tips);
            }
        }
        for purse in Vec::from_iter(self.held.keys().copied()) {
            if self.common.listing.purses.get(&purse).is_some_and(|it| it.basis().is_some()) {
                self.lose(purse);
            }
        }
        tips.into_iter().for_each(|tip| _ = self.put(Place::Common, tip, false));
        self.mind(Sign::NewerPage(*annex));
        self.review_payouts();
    }

    /// The birth of the oldest of these that is worth renewing.
    pub(super) fn oldest_of<'a>(&self, tips: impl IntoIterator<Item = &'a Tip>) -> Epoch {
        let worthy = tips
            .into_iter()
            .filter(|it| self.scene.is_worth_moving(it) && self.scene.is_current(it.born()));
        worthy.map(Tip::born).fold(self.scene.epoch, Epoch::min)
    }
}
