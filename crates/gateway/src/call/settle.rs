//! Settle: a majority saves a call's charge, and its ticket goes to be signed.

use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::{Claim, RefundTicket};
use quietmeter_store_client::{Claimed, Urgency};
use tokio::sync::mpsc;

use super::signer::Signer;
use crate::load::holder::Holder;
use crate::rows::Receipt;
use crate::stats::Stats;
use crate::takings::Till;

/// A call that has yet to be settled. Settling consumes it, so nothing is billed twice.
pub struct Payment<'a> {
    pub signer: &'a Signer,
    pub stats: &'a Stats,
    pub till: &'static Till,
    pub holder: &'a Holder,
    /// `None` on a free route. Boxed, since a stream's task has room for each move of it.
    pub claimed: Option<Box<Claimed>>,
    pub tariff: Tariff,
    /// If the call has a row.
    pub receipt: Option<Receipt>,
    /// Who settles it once its request has been sent, if not the call itself.
    pub keeper: Option<mpsc::UnboundedSender<Order<'a>>>,
}

/// What a keeper is told.
pub enum Order<'a> {
    Keep(Box<Payment<'a>>),
    Settle(Charge),
}

impl<'a> Payment<'a> {
    pub fn is_free(&self) -> bool {
        self.claimed.is_none() && self.keeper.is_none()
    }

    /// Gives the claim to its keeper, if it has one. What is left tells that the charge, and has no ticket.
    pub fn once_sent(mut self) -> Self {
        let Some(keeper) = self.keeper.take() else { return self };
        let rest = Self { claimed: None, receipt: None, keeper: Some(keeper.clone()), ..self };
        _ = keeper.send(Order::Keep(self.into()));
        rest
    }

    /// Settling starts at once and goes on even if the result is dropped. Without a ticket the
    /// caller still gets its answer, and fetches the ticket later from any gateway.
    pub fn settle(self, charge: Charge) -> impl Future<Output = Option<RefundTicket>> + use<'a> {
        self.settle_by(Urgency::Unhurried, charge)
    }

    /// For a reply whose first byte waits for the ticket. It costs the store more.
    pub async fn settle_now(self, charge: Charge) -> Option<RefundTicket> {
        self.settle_by(Urgency::Now, charge).await
    }

    fn settle_by(
        self,
        urgency: Urgency,
        charge: Charge,
    ) -> impl Future<Output = Option<RefundTicket>> + use<'a> {
        let (signer, stats) = (self.signer, self.stats);
        let is_waived = self.receipt.as_ref().is_some_and(Receipt::is_waived);
        let charge = if is_waived { self.tariff.undelivered() } else { charge };
        self.keeper.iter().for_each(|it| _ = it.send(Order::Settle(charge)));
        // An answer with a row gives way by itself, since it can be kept without its connection.
        if self.receipt.is_none() && self.keeper.is_none() {
            self.holder.settled();
        }
        let ticket = self.claimed.map(|claimed| {
            let Claim { reserve, floor, .. } = *claimed.claim();
            stats.charged(charge, reserve);
            let amount = charge.amount.min(reserve);
            self.till.add(amount, charge.tokens);
            signer.ticket(claimed.settle_with(amount, urgency), floor, urgency, self.receipt)
        });
        async move {
            let ticket = ticket?.await.ok();
            if ticket.is_none() {
                stats.late_refunds.increment(1);
            }
            ticket
        }
    }
}
