//! The payouts of releases up to 0.3.1, which filed no slips (W11).
//!
//! A copy can find one only by following its lanes, so a state of such a release catches up first. The payout's
//! salt then tells its first reference, unless 0.3.0 made it. A further one shows in the ledger's word of whom
//! it paid, or in a note that a gateway of 0.3.1 filed. None of this is needed a lifetime after the upgrade.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, PaidTo};

use super::{EmptyClaim, Payouts};
use crate::lanes::{Lanes, Scene};
use crate::limits;

/// A payout that is open or was redeemed, with what its record says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FoundPayout {
    pub ticket: TicketId,
    pub amount: Money,
    pub made_in: Epoch,
    pub claim: Option<EmptyClaim>,
    pub paid_to: Option<PaidTo>,
}

impl FoundPayout {
    /// Whether its salt tells nothing, as that of 0.3.0 does.
    pub(crate) fn is_unmarked(&self) -> bool {
        self.claim.is_some_and(|claim| !claim.is_marked)
    }
}

impl Lanes {
    /// For a state that a release up to 0.3.1 has written. It may be a snapshot from before a payout.
    pub(crate) fn inherit(&mut self) {
        self.payouts.is_inherited = true;
    }

    /// Whether they have never held money, in whichever release.
    pub fn is_blank(&self) -> bool {
        let payouts = Payouts { is_inherited: self.payouts.is_inherited, ..Payouts::default() };
        *self == Self { payouts, ..Self::default() }
    }

    /// Has every lane of such a state looked up. Call it once every deposit has been searched for.
    pub fn catch_up_with_old_payouts(&mut self, epoch: Epoch) {
        // An old copy can make payouts until the last gateway is upgraded, and nothing shows when that is.
        let first = *self.payouts.first_caught_up.get_or_insert(epoch);
        self.payouts.is_inherited = epoch < first.saturating_add(limits::UPGRADE_EPOCHS);
        self.pass.is_routine |= !self.is_behind();
        for lane in self.lanes.values_mut() {
            (lane.unchecked, lane.look) = (true, None);
        }
        self.pass.names_the_owner = self.is_behind();
    }

    pub(super) fn found_payouts(&self) -> impl Iterator<Item = FoundPayout> {
        let open = self.lanes.values().filter(|lane| lane.is_paid_out()).filter_map(|lane| {
            let (claim, paid_to) = (lane.signs.claim, lane.signs.paid_to);
            let amount = Money::from_nanos(lane.funds())?;
            Some(FoundPayout {
                ticket: lane.ticket,
                amount,
                made_in: lane.paid_in(),
                claim,
                paid_to,
            })
        });
        open.chain(self.payouts.redeemed.iter().map(|it| FoundPayout {
            ticket: it.ticket,
            amount: it.amount,
            made_in: it.claim.epoch,
            claim: Some(it.claim),
            paid_to: it.paid_to,
        }))
    }

    /// The payouts of the last lifetime that may be paid to a reference which no slip shows.
    pub(super) fn payouts_without_slips(&self, scene: &Scene) -> impl Iterator<Item = FoundPayout> {
        self.found_payouts().filter(|found| {
            found.paid_to.is_none()
                && scene.epoch <= found.made_in.saturating_add(scene.lifetime)
                && !self.payouts.slips.iter().any(|it| it.ticket == found.ticket && !it.is_further)
        })
    }
}
