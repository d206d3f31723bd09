//! What a wallet's money comes to.

use std::collections::BTreeSet;

use quietmeter_protocol::{Epoch, void_ages};

use super::lanes::{Lane, Place};
use super::{Purses, Scene};

/// A wallet's money in nano-dollars. The balance, what is pending and what has lapsed do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub balance: u64,
    /// The reserves of open spends, and the payouts that are begun and not known to be made.
    pub pending: u64,
    /// The part of the balance that is in purses which others hold. They may have spent some of it.
    pub elsewhere: u64,
    /// The part of that which is in the rests of closed purses.
    pub in_rests: u64,
    /// What is in purses that are being closed, and not elsewhere. One slot may not know another's fees there.
    pub closing: u64,
    /// The reserves of open spends whose tickets are not counted here. The figures may lack their charges already.
    pub unheard: u64,
    /// What is past its lifetime, and has yet to be written off.
    pub lapsed: u64,
    /// What the slot that is furthest on has written off.
    pub written_off: u64,
    /// What the common pages count as too small to move. A holder reports its own purses' dust as it drops it.
    pub dust: u64,
    /// The part of the balance that is in common lanes which some slot may have dropped as dust.
    pub undropped: u64,
    /// What cannot be spent because a restored ledger lacks its deposit.
    pub unfunded: u64,
    /// Every payout that has not come back.
    pub withdrawn: u64,
    /// The part of that which may have lapsed or been voided, and which nobody can be asked about.
    pub withdrawn_in_doubt: u64,
    /// The part that a look-up would have brought back by now, had the ledger answered.
    pub unreclaimed: u64,
    /// All that has been put into allowances, and all that has come from another account.
    pub granted: u64,
    pub received: u64,
    /// The most that is left in allowances. It is no part of the balance.
    pub allowed: u64,
    /// The part of that which a change of key has brought back to the wallet's own lanes for now (L7).
    pub owed: u64,
    pub lanes: usize,
    /// The deposits that the common page lists, or may have to.
    pub deposits: usize,
    /// Names the series of pages that the sums come from. They may begin again with another.
    pub lineage: Option<u64>,
    /// The common purse is only half followed, so the figures may be off either way.
    pub is_torn: bool,
    /// The last epoch in which all of the balance can be spent.
    pub last_epoch: Option<Epoch>,
    /// The first and last of the next epochs in which a look-up would void a payout (W6).
    pub reclaim: Option<(Epoch, Epoch)>,
}

impl Totals {
    /// A wallet with so many deposits hands out no code.
    pub const MOST_DEPOSITS: usize = super::limits::DEPOSITS;

    /// Of the slots of one wallet. The common purse counts as the one that is furthest on knows it.
    pub fn of(slots: &[&Purses]) -> Self {
        let rank = |it: &&&Purses| {
            let tickets = it.lanes.at(Place::Common).map(|it| u64::from(it.ticket().index()));
            (it.common_progress(), it.has_followed_all(), tickets.sum::<u64>())
        };
        let Some(view) = slots.iter().rev().max_by_key(rank) else { return Self::default() };
        let (mut totals, scene) =
            (Self { written_off: view.common.expired, ..Self::default() }, &view.scene);
        (totals.is_torn, totals.lineage) =
            (!view.has_followed_all(), view.lineage().filter(|_| view.can_go_on()));
        let mut lanes = Vec::from_iter(view.lanes.at(Place::Common));

        let listing = &view.common.listing;
        (totals.withdrawn, totals.withdrawn_in_doubt) = (listing.withdrawn, listing.in_doubt);
        totals.dust = listing.dust;
        let fee = slots.iter().map(|it| it.common.paid_fee.nanos()).max().unwrap_or(0);
        totals.undropped = lanes.iter().map(|it| it.value()).filter(|it| *it <= 3 * fee).sum();
        let received = listing.leaves.iter().filter(|it| it.0.index() > 0);
        (totals.granted, totals.received) =
            (listing.allowances.granted, received.map(|it| it.1.nanos()).sum());
        totals.allowed =
            listing.allowances.left_by(slots.iter().map(|it| &*it.common.listing.allowances));
        totals.balance += listing.allowances.set_aside() + view.found();
        listing.allowances.oldest(scene).inspect(|born| totals.lasts_until(*born, scene));
        for (ticket, payout) in &listing.payouts {
            let amount = payout.note.amount.nanos();
            let known = slots.iter().filter_map(|it| it.common.listing.payouts.get(ticket));
            match known.into_iter().find(|it| it.paid.is_some()) {
                Some(paid) => {
                    totals.withdrawn += amount;
                    paid.paid.inspect(|it| totals.reclaims(it.epoch, scene));
                    totals.unreclaimed += if view.is_voidable(paid) { amount } else { 0 };
                }
                None => totals.pending += amount,
            }
        }

        let mut deposits = BTreeSet::new();
        for slot in [view].into_iter().chain(slots) {
            for (place, _) in slot.lanes.places() {
                if let Place::Arriving(it, amount) = place
                    && !view.lists(it)
                    && deposits.insert(it)
                {
                    totals.received += if it.index() > 0 { amount.nanos() } else { 0 };
                    lanes.extend(slot.lanes.at(place));
                }
            }
        }
        totals.deposits = listing.leaves.len() + deposits.len();
        for (purse, listed) in &view.common.listing.purses {
            let is_closing = |it: &&&Purses| {
                // No page tells of younger notes than its expired ones.
                let has_lapsed =
                    !scene.is_alive(listed.fresh) && it.lapsed_lanes(*purse).next().is_some();
                (it.knows_all_of(*purse) || has_lapsed)
                    && it.closings[purse].basis == listed.basis()
            };
            let is_holding =
                |it: &&&Purses| it.held.contains_key(purse) && listed.basis().is_none();
            let known = slots.iter().filter_map(|it| it.common.listing.purses.get(purse));
            let known = known.filter(|it| it.bounds(listed, scene));
            let most = known.fold(listed.most, |most, it| most.min(it.most));
            match slots.iter().find(is_closing).or_else(|| slots.iter().find(is_holding)) {
                Some(slot) => {
                    let places =
                        [Place::Held(*purse), Place::Closing(*purse), Place::Returning(*purse)];
                    lanes.extend(places.into_iter().flat_map(|it| slot.lanes.at(it)));
                    if slots.iter().any(|it| it.closings.contains_key(purse)) {
                        totals.closing += most;
                    }
                }
                None if !scene.is_alive(listed.fresh) => totals.lapsed += most,
                // No device can pay for a call from it.
                None if listed.is_a_returned_payout() => {
                    totals.balance += most;
                    totals.closing += most;
                    totals.lasts_until(listed.fresh, scene);
                }
                None if most > 0 => {
                    totals.balance += most;
                    totals.elsewhere += most;
                    totals.in_rests += if listed.basis().is_some() { most } else { 0 };
                    totals.lasts_until(listed.fresh, scene);
                }
                None => {}
            }
        }
        lanes.iter().for_each(|it| totals.add(it, view));
        let counted = BTreeSet::from_iter(lanes.iter().map(|it| it.ticket()));
        let all = slots.iter().flat_map(|it| it.lanes.iter());
        let unheard = all.filter(|it| it.place != Place::Payout && !counted.contains(&it.ticket()));
        totals.unheard = unheard.map(Lane::pending).sum();
        totals.owed = listing.allowances.owed().min(totals.balance);
        totals.balance -= totals.owed;
        totals.allowed = totals.allowed.saturating_sub(listing.allowances.owed() - totals.owed);
        totals
    }

    fn reclaims(&mut self, made: Epoch, scene: &Scene) {
        let ages = void_ages(scene.lifetime);
        let span = (made.saturating_add(ages.start), made.saturating_add(ages.end) - 1);
        if span.0.max(scene.epoch) <= span.1 {
            self.reclaim = self.reclaim.into_iter().chain([span]).min();
        }
    }

    fn add(&mut self, lane: &Lane, view: &Purses) {
        let scene = &view.scene;
        if view.is_unfunded(lane) {
            return self.unfunded += lane.value();
        }
        let pending = lane.pending();
        let may_be_renewed = lane.is_unchecked && pending > 0;
        if !scene.is_alive(lane.born()) && !may_be_renewed {
            self.lapsed += lane.value() - lane.reserved();
            self.pending += lane.reserved();
            return;
        }
        self.balance += lane.value() - pending;
        self.pending += pending;
        self.lanes += 1;
        if lane.value() > scene.merge_cost() {
            self.lasts_until(lane.born(), scene);
        }
    }

    fn lasts_until(&mut self, born: Epoch, scene: &Scene) {
        let last = born.saturating_add(scene.lifetime);
        self.last_epoch = Some(self.last_epoch.map_or(last, |other| other.min(last)));
    }
}

impl Lane {
    fn pending(&self) -> u64 {
        self.open_attempts().map(|it| it.reserve.nanos()).max().unwrap_or(0)
    }
}

impl Purses {
    /// It grows with each page and spend of the common purse that this device follows.
    pub fn common_progress(&self) -> impl Ord + Send + use<> {
        let has_a_page = self.common.last.is_some() && self.can_go_on();
        (has_a_page, self.common.floor, self.common.last, self.common.spends)
    }

    /// The slot that is furthest on, if the store may have no signpost left that would bring the others as far.
    pub fn outliving_the_pages(slots: &[Self]) -> Option<usize> {
        let (at, furthest) = slots.iter().enumerate().max_by_key(|it| it.1.common_progress())?;
        (!furthest.scene.is_alive(furthest.signposted_in())).then_some(at)
    }

    fn has_followed_all(&self) -> bool {
        let is_followed =
            |it: &Lane| (!it.is_unchecked || it.pending() > 0) && !self.is_tracing(it);
        self.lanes.at(Place::Common).all(is_followed)
    }

    /// The nano-dollars that it lists as having come from another account, each with the epoch of its lane.
    pub fn receipts(&self) -> impl Iterator<Item = (Epoch, u64)> {
        self.leaves().filter(|it| it.0.index() > 0).map(|it| (it.0.opened(), it.1.nanos()))
    }

    /// This reads every lane, so it is not for the paying path.
    pub fn totals(&self) -> Totals {
        Totals::of(&[self])
    }
}
