//! `renew`: giving all the money a whole lifetime, and saying what it could not do that for.

use quietmeter_protocol::{Dollars, Epoch};

use super::lanes::{Lane, Place};
use super::pace::Progress;
use super::{AllowanceId, Purses, Tick};

/// What a renewal has left undone. Each amount is in nano-dollars.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Unrenewed {
    #[error(
        "the balance cannot pay for the page by which the wallet's words find its {}. Deposit more, or keep this \
         wallet's directory",
        Dollars((*.0).into())
    )]
    NoPage(u64),
    #[error(
        "{} cannot follow the provider's change of key, since it has no gate left, or is too little to pay for that",
        Dollars((*.0).into())
    )]
    NoGate(u64),
    #[error(
        "allowance {0} is not renewed yet, since a holder's call is in the way. Try again later"
    )]
    Allowance(AllowanceId),
}

impl Purses {
    /// For a renewal that began at that tick, in that epoch.
    pub(super) fn renew_all(&mut self, since: Tick, epoch: Epoch) -> Progress {
        if self.catch_up(since).max(self.collect(since)) == Progress::Working {
            return Progress::Working;
        }
        self.review_held(false);
        if self.spares_pages(epoch) {
            self.common.live.unrenewed = None;
            return self.renew_without_pages(epoch);
        }
        self.rescue();
        let (own, common) = (self.renew_held(epoch), self.tend_common());
        let audit = self.audit_pages(since);
        if Progress::of([own, common, audit, self.progress_at(Place::Common)]) == Progress::Working
        {
            return Progress::Working;
        }
        let crossing = if self.has_old_money() { common } else { Progress::Done };
        let progress = self.keep(since, epoch, epoch).max(crossing);
        self.common.live.unrenewed = self.left_undone(epoch);
        progress
    }

    fn left_undone(&self, epoch: Epoch) -> Option<Unrenewed> {
        let (scene, allowances) = (&self.scene, &self.common.listing.allowances);
        let sum = |is_it: &dyn Fn(&Lane) -> bool| -> u64 {
            let lanes = self.lanes.iter().filter(|it| is_it(it));
            let alive = lanes.filter(|it| scene.is_alive(it.born()) && !self.is_unfunded(it));
            alive.map(Lane::value).filter(|it| *it > scene.merge_cost() + scene.cost(1)).sum()
        };
        let unlisted = sum(&|it| matches!(it.place, Place::Arriving(..)));
        let uncrossed = sum(&|it| it.place == Place::Common && !scene.is_current(it.born()));
        let all = sum(&|it| !matches!(it.place, Place::Payout | Place::Loose))
            + allowances.left().saturating_sub(allowances.owed());
        let is_paged =
            !self.is_page_stale(epoch) && self.common.signposted >= Some(scene.period_of(epoch));
        if !is_paged && all > 0 {
            Some(Unrenewed::NoPage(all))
        } else if unlisted > 0 {
            Some(Unrenewed::NoPage(unlisted))
        } else if uncrossed > 0 {
            Some(Unrenewed::NoGate(uncrossed))
        } else {
            let start = scene.period_of(epoch) * scene.period_length();
            allowances.older_than(start, scene).map(Unrenewed::Allowance)
        }
    }

    /// What the renewal that has just ended could not do.
    pub fn unrenewed(&self) -> Option<Unrenewed> {
        self.common.live.unrenewed
    }
}
