//! How a disk snapshot of the wallet learns of a payout, or a reference, that came after it.
//!
//! It learns that it is old only by spending a ticket that the original has spent. So both spend the same
//! *witness* first, and the gateway tells whichever comes second.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use super::FoundPayout;
use crate::core::lanes::{Job, Lane, Lanes, Millis, Plan, Purpose, Scene, Status};

impl Lanes {
    /// For a state that a release up to 0.3.0 has written.
    pub fn inherit(&mut self) {
        self.is_inherited = true;
        self.doubt_witnesses();
    }

    /// The tickets that must be spent before a new payout. The first will do: that of the lane which has
    /// gone unused the longest, since another takes its place only once it is spent. But 0.3.0 may have
    /// paid from any lane.
    pub fn witnesses(&self, scene: &Scene) -> Vec<TicketId> {
        let mut lanes = self.payable(scene);
        lanes.retain(|lane| lane.is_worth_moving(scene));
        lanes.sort_by_key(|lane| (lane.used_at, lane.id()));
        let count = if self.is_inherited { lanes.len() } else { 1 };
        lanes.into_iter().take(count).map(|lane| lane.ticket).collect()
    }

    /// Call it for a deposit, and for a payout that comes back, since the wallet may have been empty until then.
    pub(in crate::core::lanes) fn doubt_witnesses(&mut self) {
        self.withdrawals.iter_mut().for_each(|it| it.may_lack_a_witness = true);
    }

    /// The open payouts that may have been given a reference with no witness spent, each with its
    /// ticket's birth.
    pub fn unwitnessed_payouts(&self, scene: &Scene) -> Vec<(FoundPayout, Epoch)> {
        let open = self.lanes.values().filter(|lane| lane.paid_out && lane.is_provable(scene));
        let unwitnessed = |lane: &Lane| {
            let ticket = lane.ticket;
            let mut named = self.withdrawals.iter();
            let amount = named.find(|it| it.ticket == ticket && it.may_lack_a_witness)?.amount;
            let payout = FoundPayout {
                ticket,
                amount,
                marked: None,
                is_named: true,
                is_open: true,
                paid_to: None,
            };
            Some((payout, lane.born))
        };
        open.filter_map(unwitnessed).collect()
    }

    /// A lane that may have been the witness of a payout which a snapshot has missed, and has expired
    /// since. It cannot be spent, so it is looked up. That shows no later call, as it will pay for none.
    pub(super) fn expired_witness(&self, since: Millis, scene: &Scene) -> Option<&Lane> {
        let is_unasked = |lane: &&Lane| lane.look.is_none_or(|look| look.at < since);
        let expired = self.with_status(Status::Expired, scene);
        expired.filter(|lane| lane.is_worth_moving(scene)).find(is_unasked)
    }

    /// Puts a spend of each of `witnesses` that is still unspent before the last step of `plan`.
    pub fn witnessed(&self, plan: Plan, witnesses: &[TicketId], scene: &Scene) -> Plan {
        let payer = match plan {
            Plan::Pay { lane, .. } => Some(lane),
            Plan::Nothing => None,
            Plan::Run(_) | Plan::Wait => return plan,
        };
        let spend = |lane: &Lane| match self.status(lane, scene) {
            _ if Some(lane.id()) == payer => None,
            Status::Idle => Some(Job::Turn { lane: lane.id(), purpose: Purpose::Renew }.into()),
            Status::Returning => Some(Plan::Wait),
            // A call has taken it meanwhile.
            _ => None,
        };
        witnesses.iter().filter_map(|it| self.holding(*it)).find_map(spend).unwrap_or(plan)
    }
}
