//! Upkeep at a base fee that the owner has not accepted (F21).
//!
//! Credit must not expire over a price rise, so upkeep never waits for consent. But a page costs up to a thousand base
//! fees, so at a high one it is put off for as long as no credit depends on it.

use quietmeter_protocol::Epoch;

use super::Purses;
use super::lanes::Place;
use super::pace::Progress;
use super::pages::TEXT_BYTES;
use crate::limits::RENEWAL_FEE;

impl Purses {
    /// Takes in whether the base fee is over twice what the owner has accepted.
    pub fn refuse_the_fee(&mut self, is_refused: bool) {
        self.is_stirred |= std::mem::replace(&mut self.is_fee_refused, is_refused) != is_refused;
    }

    /// Whether pages are put off, by upkeep that is to leave no money from `before` that epoch. They must outlast
    /// another half lifetime, which is how long the owner may stay away.
    pub(super) fn spares_pages(&self, before: Epoch) -> bool {
        let (scene, common, listing) = (&self.scene, &self.common, &self.common.listing);
        if !self.is_fee_refused || scene.page_cost(TEXT_BYTES) < RENEWAL_FEE {
            return false;
        }
        let length = scene.period_length();
        let young = (scene.epoch + 1 + length).saturating_sub(scene.lifetime / 2);
        let paged = common.last.map(|_| self.signposted_in().min(common.paged_oldest));
        let mut pages = self.held.values().map(|it| it.paged_oldest).chain(paged);
        // Only pages renew these.
        let arrivals = self.arrivals().into_iter().map(|it| it.0.opened());
        let mut others = self.others().map(|it| it.1.fresh).chain(arrivals);
        pages.all(|it| it >= young)
            && others.all(|it| it >= young.max(before))
            && (paged.is_some() || self.lanes.sum(Place::Common).lanes == 0)
            && listing.allowances.older_than(young.max(before / length * length), scene).is_none()
            && !self.has_a_grant_to_finish()
            && self.closings.is_empty()
            && listing.payouts.is_empty()
            && self.remainder().is_none()
    }

    /// Renews this device's lanes from `before` that epoch, for one base fee each.
    pub(super) fn renew_without_pages(&mut self, before: Epoch) -> Progress {
        let places = Vec::from_iter(self.held.keys().map(|it| Place::Held(*it)));
        Progress::of(places.into_iter().chain([Place::Common]).map(|it| self.renew(it, before)))
    }
}
