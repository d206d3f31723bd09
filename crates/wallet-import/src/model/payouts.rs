//! What the model's gateways say of payouts, truly or not.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Money, Refund, VoucherKey};
use rand::RngExt;

use super::World;
use crate::{EmptyClaim, Scene, Settled};

/// How gateways speak of payouts.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Gateways {
    #[default]
    Honest,
    /// As those of 0.3.0, they show no claim and know no counterfoils.
    Old,
    /// Honest, about payouts that a wallet of 0.3.0 has made, whose salts have no mark.
    OfAnOldWallet,
    /// Now and then they say `paid_out` of any ticket, with the best claim that they could forge.
    Lying,
}

impl World {
    /// The answer for a ticket that has been paid out, and has no refund ticket.
    pub(super) fn say_paid_out(&mut self, ticket: TicketId) -> Option<Settled> {
        let is_marked = self.gateways != Gateways::OfAnOldWallet;
        let claim = EmptyClaim { is_marked, ..empty(self.store.records[&ticket].message.claim) };
        let shown = (self.gateways != Gateways::Old).then_some(claim);
        let settled = self.lanes.paid_out(ticket, shown);
        self.give_counterfoil(ticket);
        settled
    }

    fn give_counterfoil(&mut self, ticket: TicketId) {
        let payout =
            Refund::after(&self.store.records[&ticket].message.claim, Money::ZERO).unwrap();
        if self.gateways != Gateways::Old {
            self.lanes.keep_counterfoil(ticket, VoucherKey::new(0, [0; 32]).counterfoil(payout));
        }
    }

    /// Whether the wallet shows one, and a gateway takes it. That renews an expired payout which is open or untold (W8).
    pub(super) fn look_up_by_counterfoil(&mut self, ticket: TicketId, scene: &Scene) -> bool {
        if self.gateways == Gateways::Old || self.lanes.counterfoil_to_show(ticket).is_none() {
            return false;
        }
        let store = &mut self.store;
        let record = store.records.get_mut(&ticket).unwrap();
        if self.epoch - record.message.claim.epoch < self.lifetime {
            return true;
        }
        if record.ticket.is_none() {
            record.sign(&store.schedule, Money::ZERO);
            record.ticket.as_mut().unwrap().refund.epoch = self.epoch - 1;
            store.payouts.remove(&ticket);
            store.lapses += 1;
        }
        if store.untold.contains(&ticket) {
            let last = store.schedule.named(record.message.draft.generation, self.epoch);
            record.ticket.as_mut().unwrap().refund.epoch = last;
        }
        let epoch = record.ticket.unwrap().refund.epoch;
        if self.lanes.is_renewal(ticket, epoch, scene) {
            self.lanes.was_renewed(ticket, epoch);
        }
        true
    }

    /// Whether a gateway has answered with a false `paid_out`. It echoes a claim of the wallet's own.
    pub(super) fn lies_about(&mut self, ticket: TicketId) -> bool {
        if self.gateways != Gateways::Lying || !self.rng.random_ratio(1, 8) {
            return false;
        }
        let sent = self.network.iter().rfind(|message| message.draft.ticket == ticket);
        let shown = sent.map(|message| empty(message.claim));
        let before = (self.lanes.withdrawn(), self.lanes.is_behind());
        self.lanes.paid_out(ticket, shown);
        assert_eq!(self.lanes.withdrawn(), before.0, "a lie was booked");
        assert!(before.1 || !self.lanes.is_behind(), "a lie has made the wallet catch up");
        self.lies += 1;
        true
    }

    /// What comes before the wallet settles the refund ticket of `ticket`.
    pub(super) fn close_payout(&mut self, ticket: TicketId) {
        let payout = self.store.records.get(&ticket).filter(|it| it.is_paid_out);
        if let Some(record) = payout
            && record.ticket.is_some_and(|it| it.refund.amount == Money::ZERO)
        {
            let is_marked = self.gateways != Gateways::OfAnOldWallet;
            self.lanes
                .was_redeemed(ticket, EmptyClaim { is_marked, ..empty(record.message.claim) });
        }
    }
}

fn empty(Claim { salt, epoch, .. }: Claim) -> EmptyClaim {
    EmptyClaim { salt, epoch, is_marked: true }
}
