//! What a wallet's money comes to.

use std::collections::BTreeSet;

use quietmeter_protocol::{Epoch, void_ages};

use super::lanes::{Lane, Place};
use super::{Purses, Scene};

/// A wallet's money in nano-dollars. The balance, what is pending and what has expired do not overlap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    pub balance: u64,
    /// The reserves of open spends, and the payouts that are begun and not known to be made.
    pub pending: u64,
    /// The part of the balance that is in purses which others hold. They may have spent some of it.
    pub elsewhere: u64,
    pub expired: u64,
    /// What the common pages count as too small to move. A holder reports its own purses' dust as it drops it.
    pub dust: u64,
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
    pub lanes: usize,
    /// The last epoch in which all of the balance can be spent.
    pub last_epoch: Option<Epoch>,
    /// The first and last of the next epochs in which a look-up would void a payout (W6).
    pub reclaim: Option<(Epoch, Epoch)>,
}

impl Totals {
    /// Of the slots of one wallet. The common purse counts as the one that is furthest on knows it.
    pub fn of(slots: &[&Purses]) -> Self {
        let progress = |it: &&&Purses| {
            let tickets = it.lanes.at(Place::Common).map(|it| u64::from(it.1.ticket().index()));
            (
                it.common.last.is_some(),
                it.common.floor,
                it.common.last,
                it.common.spends,
                tickets.sum::<u64>(),
            )
        };
        let Some(view) = slots.iter().rev().max_by_key(progress) else { return Self::default() };
        let (mut totals, scene) =
            (Self { expired: view.common.expired, ..Self::default() }, &view.scene);
        view.lanes.at(Place::Common).for_each(|it| totals.add(it.1, view));

        let listing = &view.common.listing;
        (totals.withdrawn, totals.withdrawn_in_doubt) = (listing.withdrawn, listing.in_doubt);
        totals.dust = listing.dust;
        let received = listing.leaves.iter().filter(|it| it.0.index() > 0);
        (totals.granted, totals.received) =
            (listing.allowances.granted, received.map(|it| it.1.nanos()).sum());
        totals.allowed = listing.allowances.left();
        totals.balance += listing.allowances.set_aside();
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
                    slot.lanes.at(place).for_each(|it| totals.add(it.1, view));
                }
            }
        }
        for (purse, listed) in &view.common.listing.purses {
            let is_closing = |it: &&&Purses| {
                it.knows_all_of(*purse) && it.closings[purse].basis == listed.basis()
            };
            let is_holding =
                |it: &&&Purses| it.held.contains_key(purse) && listed.basis().is_none();
            match slots.iter().find(is_closing).or_else(|| slots.iter().find(is_holding)) {
                Some(slot) => {
                    let places =
                        [Place::Held(*purse), Place::Closing(*purse), Place::Returning(*purse)];
                    places
                        .into_iter()
                        .flat_map(|it| slot.lanes.at(it))
                        .for_each(|it| totals.add(it.1, view));
                }
                None if listed.most > 0 => {
                    totals.balance += listed.most;
                    totals.elsewhere += listed.most;
                    totals.lasts_until(listed.fresh, scene);
                }
                None => {}
            }
        }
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
        let pending = lane.open_attempts().map(|it| it.reserve.nanos()).max().unwrap_or(0);
        let may_be_renewed = lane.is_unchecked && pending > 0;
        if !scene.is_alive(lane.tip.born()) && !may_be_renewed {
            self.expired += lane.value();
            return;
        }
        self.balance += lane.value() - pending;
        self.pending += pending;
        self.lanes += 1;
        if lane.value() > scene.merge_cost() {
            self.lasts_until(lane.tip.born(), scene);
        }
    }

    fn lasts_until(&mut self, born: Epoch, scene: &Scene) {
        let last = born.saturating_add(scene.lifetime);
        self.last_epoch = Some(self.last_epoch.map_or(last, |other| other.min(last)));
    }
}

impl Purses {
    /// This reads every lane, so it is not for the paying path.
    pub fn totals(&self) -> Totals {
        Totals::of(&[self])
    }
}
