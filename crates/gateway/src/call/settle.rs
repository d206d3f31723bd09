//! Settle: carries out what a call's [`Finality`] says. A majority saves its charge, and its ticket goes to be signed.

use std::pin::pin;

use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::{Claim, Epoch, RefundTicket};
use quietmeter_store_client::{Claimed, Urgency};
use tokio::sync::{mpsc, oneshot};

use super::Context;
use super::finality::{Event, Finality, Step};
use super::forward::Forward;
use crate::exchange::Caller;
use crate::load::budget::Jam;
use crate::load::holder::Holder;
use crate::rows::{Receipt, Sequel};
use crate::takings::Till;

/// A call's money. One that is dropped unsettled is refunded in full.
pub struct Payment<'a> {
    context: &'a Context,
    till: &'static Till,
    holder: &'a Holder,
    /// Until it is settled, and never on a free route. Boxed, since a stream's task has room for each move of it.
    pub claimed: Option<Box<Claimed>>,
    pub tariff: Tariff,
    finality: Finality,
    ticket: Ticket,
    /// If the call has a row.
    pub receipt: Option<Receipt>,
    /// That of its sort of call, unless it is free.
    pub jam: Option<&'a Jam>,
    /// Who settles it once its request has been sent, if not the call itself.
    pub keeper: Option<mpsc::UnboundedSender<Order<'a>>>,
}

enum Ticket {
    Due(oneshot::Receiver<RefundTicket>),
    Known(Option<Box<RefundTicket>>),
}

/// What a keeper is told.
pub enum Order<'a> {
    Keep(Box<Payment<'a>>),
    Settle(Charge),
}

impl<'a> Payment<'a> {
    pub fn new(
        context: &'a Context,
        holder: &'a Holder,
        claimed: Option<Box<Claimed>>,
        tariff: Tariff,
        till: &'static Till,
    ) -> Self {
        let (finality, ticket) = (Finality::default(), Ticket::Known(None));
        Self {
            context,
            till,
            holder,
            claimed,
            tariff,
            finality,
            ticket,
            receipt: None,
            jam: None,
            keeper: None,
        }
    }

    /// Ask before it is settled.
    pub fn is_free(&self) -> bool {
        self.claimed.is_none() && self.keeper.is_none()
    }

    pub fn finality(&self) -> &Finality {
        &self.finality
    }

    /// That of its spend, while it holds the claim.
    pub fn floor(&self) -> Option<Epoch> {
        self.claimed.as_ref().map(|it| it.claim().floor)
    }

    /// Gives the claim to its keeper, if it has one. What is left tells that the charge, and has no ticket.
    pub fn once_sent(mut self) -> Self {
        let Some(keeper) = self.keeper.take() else { return self };
        let rest = Self {
            claimed: None,
            receipt: None,
            ticket: Ticket::Known(None),
            keeper: Some(keeper.clone()),
            ..self
        };
        _ = keeper.send(Order::Keep(self.into()));
        rest
    }

    /// For any event but [`Event::Ended`], which is for [`Forward::conclude`]. Settling goes on by itself.
    pub fn note(&mut self, event: Event) -> &mut Self {
        assert!(self.step(event).is_none(), "only the end of an answer is waited on");
        self
    }

    /// Runs `work`, and settles meanwhile if the answer becomes `overdue`.
    pub async fn unless_overdue<T>(
        &mut self,
        overdue: impl Future,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            done = &mut work => return done,
            _ = overdue, if !self.finality.is_settled() => { self.note(Event::Overdue); }
        }
        work.await
    }

    /// Waits for it. Without one the caller still gets its answer, and fetches the ticket later from any gateway.
    pub async fn ticket(&mut self) -> Option<RefundTicket> {
        assert!(self.finality.is_settled(), "only a settled call has a ticket");
        let ticket = match &mut self.ticket {
            Ticket::Known(ticket) => return ticket.as_deref().cloned(),
            Ticket::Due(due) => due.await.ok(),
        };
        self.context.gateway.stats.late_refunds.increment(ticket.is_none().into());
        self.ticket = Ticket::Known(ticket.clone().map(Box::new));
        ticket
    }

    /// Returns the step that the call has to take, if any.
    fn step(&mut self, event: Event) -> Option<Step> {
        if self.receipt.as_ref().is_some_and(Receipt::is_waived) {
            self.finality.step(&self.tariff, Event::Waived);
        }
        match self.finality.step(&self.tariff, event) {
            Step::Wait => None,
            Step::Settle(charge, urgency) => (self.settle(charge, urgency), None).1,
            step => Some(step),
        }
    }

    fn settle(&mut self, charge: Charge, urgency: Urgency) {
        self.keeper.iter().for_each(|it| _ = it.send(Order::Settle(charge)));
        // An answer with a row gives way by itself, since it can be kept without its connection.
        if self.receipt.is_none() && self.keeper.is_none() {
            self.holder.settled();
        }
        let (receipt, Some(claimed)) = (self.receipt.take(), self.claimed.take()) else { return };
        let (Claim { reserve, floor, .. }, Context { gateway, signer, .. }) =
            (*claimed.claim(), self.context);
        gateway.stats.charged(charge, reserve);
        let amount = charge.amount.min(reserve);
        self.till.add(amount, charge.tokens);
        let refund = claimed.settle_with(amount, urgency);
        self.ticket = Ticket::Due(signer.ticket(refund, floor, urgency, receipt));
    }
}

impl<C: Caller> Forward<'_, C> {
    /// Settles a call for `charge` once all that there will be of its answer has been sent, unless it is settled.
    /// The answer `is_whole` if only its ticket is to follow.
    pub(super) async fn conclude(
        &mut self,
        payment: &mut Payment<'_>,
        charge: Charge,
        is_whole: bool,
    ) {
        let mut event = Event::Ended(charge);
        while let Some(step) = payment.step(event) {
            event = match step {
                Step::HandOver if self.hand_over().await => Event::HandedOver,
                Step::HandOver => Event::Unheard,
                _ => (self.park(is_whole).await, Event::Parked).1,
            };
        }
    }

    /// Comes before another call is charged for what this one's stream has brought so far (A8).
    pub(super) async fn secure(&mut self) {
        let (rows, has_left) = (&self.gateway.rows, self.hand_over().await);
        match self.row.clone() {
            Some(row) if has_left => rows.park_so_far_unless_confirmed(row),
            Some(row) => Box::pin(rows.park_so_far(row, Sequel::default())).await,
            None => {}
        }
    }

    /// Returns whether all that has been sent would arrive even if this machine died.
    async fn hand_over(&mut self) -> bool {
        self.reads_on_until.is_none() && Box::pin(self.caller.hand_over()).await.is_ok()
    }

    async fn park(&mut self, is_whole: bool) {
        if let Some(row) = self.row.clone() {
            Box::pin(self.gateway.rows.park(row, is_whole)).await
        }
    }
}
