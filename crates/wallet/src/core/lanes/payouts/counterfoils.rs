//! Asking about a payout that the store has forgotten, and taking it back as new credit (W8).

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Counterfoil, Epoch, Refund};

use crate::core::lanes::{Job, Lane, Lanes, Millis, Scene, Status, lane_of};

impl Lanes {
    /// Only gateways can check one, so a later one never takes the place of the first.
    pub fn keep_counterfoil(&mut self, ticket: TicketId, counterfoil: Counterfoil) {
        let amount = counterfoil.payout().amount.nanos();
        if let Some(lane) = self.at(ticket).filter(|lane| lane.paid_out && lane.funds() == amount) {
            lane.payout.counterfoil.get_or_insert(counterfoil);
        }
    }

    /// For a look-up of `ticket`, once a refund of the payout's own epoch would come too late.
    pub fn counterfoil_to_show(&self, ticket: TicketId, scene: &Scene) -> Option<Counterfoil> {
        let counterfoil = self.holding(ticket)?.payout.counterfoil?;
        let age = scene.epoch.saturating_sub(counterfoil.payout().epoch);
        (age >= scene.lifetime).then_some(counterfoil)
    }

    /// Whether a refund ticket for `ticket` may name `epoch` as that of a renewed payout. One of another
    /// generation could come from a stolen key, and could never be spent.
    pub fn is_renewal(&self, ticket: TicketId, epoch: Epoch, scene: &Scene) -> bool {
        let (lane, shown) = (self.holding(ticket), self.counterfoil_to_show(ticket, scene));
        lane.zip(shown).is_some_and(|(lane, shown)| {
            (shown.payout().epoch + 1..=scene.epoch).contains(&epoch)
                && scene.schedule.of(epoch) == lane.generation(scene)
        })
    }

    /// Call before `settle`, if it [is one](Self::is_renewal).
    pub fn was_renewed(&mut self, ticket: TicketId, epoch: Epoch) {
        if let Some(lane) = self.at(ticket) {
            lane.payout.renewed_in = Some(epoch);
        }
    }

    /// Whether the lane that `spent` was on can no longer be spent from.
    pub fn has_outlived(&self, spent: TicketId, epoch: Epoch, lifetime: Epoch) -> bool {
        let lane = self.lanes.get(&lane_of(spent));
        lane.is_some_and(|lane| epoch > lane.born.saturating_add(lifetime))
    }

    /// A payout that 0.3.0 made has none, and the owner's renewal may be the last run in its lifetime.
    pub(in crate::core::lanes) fn fetch_counterfoil(
        &self,
        since: Millis,
        scene: &Scene,
    ) -> Option<Job> {
        let mut open = self.with_status(Status::PaidOut, scene);
        let lacks_one =
            |lane: &&Lane| lane.payout.counterfoil.is_none() && !lane.was_asked_about(since, scene);
        open.find(lacks_one).map(|lane| Job::Look { lane: lane.id() })
    }
}

impl Lane {
    /// `refund` with the epoch of its spend, so that it can be checked against that (C11).
    pub(in crate::core::lanes) fn before_renewal(&self, refund: Refund) -> Refund {
        let renewed =
            self.payout.counterfoil.filter(|_| self.payout.renewed_in == Some(refund.epoch));
        Refund { epoch: renewed.map_or(refund.epoch, |it| it.payout().epoch), ..refund }
    }
}
