//! Settle: a majority saves a call's charge, and tickets that are decided together are signed together.
//!
//! The store answers in bursts, and eight signatures cost as much as one. So a busy thread holds the
//! odd ones back for the next burst, unless a reply's first byte waits for one of them.

use std::iter;
use std::pin::pin;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quietmeter_meter::{Charge, Tariff};
use quietmeter_protocol::{Claim, Epoch, Record, RefundTicket};
use quietmeter_store_client::{Claimed, Pending, Urgency};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::load::holder::Holder;
use crate::load::io_thread;
use crate::rows::Receipt;
use crate::stats::Stats;
use crate::takings::Till;
use crate::{Gateway, limits};

/// Tickets that are signed side by side.
const SLOTS: usize = 8;

type Settling = Pending<Record>;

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
}

impl<'a> Payment<'a> {
    pub fn is_free(&self) -> bool {
        self.claimed.is_none()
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
        // An answer with a row gives way by itself, since it can be kept without its connection.
        if self.receipt.is_none() {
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

struct Order<R> {
    refund: R,
    /// Of the spend, and so its generation.
    floor: Epoch,
    urgency: Urgency,
    caller: oneshot::Sender<RefundTicket>,
    receipt: Option<Receipt>,
}

/// The queue is bounded by the thread's connections, each of which settles one call at a time.
pub struct Signer(mpsc::UnboundedSender<Order<Settling>>);

impl Signer {
    pub fn start(gateway: Arc<Gateway>, runtime: &Handle) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        // With Tokio's usual budget it would sign some 40 tickets in each turn of the thread's tasks. A
        // full thread admits more calls than that, and their connections would pile up.
        runtime.spawn(tokio::task::unconstrained(sign_orders(gateway, orders)));
        Self(sender)
    }

    /// None comes if the store could not decide the settlement in time, or decided one of an epoch that
    /// this gateway has yet to see.
    fn ticket(
        &self,
        refund: Settling,
        floor: Epoch,
        urgency: Urgency,
        receipt: Option<Receipt>,
    ) -> oneshot::Receiver<RefundTicket> {
        let (caller, ticket) = oneshot::channel();
        _ = self.0.send(Order { refund, floor, urgency, caller, receipt });
        ticket
    }
}

async fn sign_orders(gateway: Arc<Gateway>, mut orders: mpsc::UnboundedReceiver<Order<Settling>>) {
    let (mut waiting, mut decided) = (FuturesUnordered::new(), Vec::<Order<Record>>::new());
    let mut alarm = pin!(sleep(limits::SIGNED_WITHIN));
    loop {
        let held = decided.len();
        let may_hold = tokio::select! {
            Some(first) = waiting.next() => {
                let others = iter::from_fn(|| waiting.next().now_or_never().flatten());
                decided.extend(iter::once(first).chain(others).flatten());
                io_thread::is_busy() && decided.iter().all(|order| order.urgency == Urgency::Unhurried)
            }
            () = &mut alarm, if held > 0 => false,
            order = orders.recv() => {
                let Some(Order { refund, floor, urgency, caller, receipt }) = order else { return };
                if !caller.is_closed() || receipt.is_some() {
                    let decided = move |refund| Order { refund, floor, urgency, caller, receipt };
                    waiting.push(refund.map(|refund| refund.ok().map(decided)));
                }
                continue;
            }
        };
        let ready = decided.len() - if may_hold { decided.len() % SLOTS } else { 0 };
        if may_hold && (held == 0 || ready > 0) {
            alarm.as_mut().reset(Instant::now() + limits::SIGNED_WITHIN);
        }
        let refunds: Vec<_> =
            decided[..ready].iter().map(|order| (order.floor, order.refund.clone())).collect();
        let batches = refunds.chunks(limits::SIGNED_TOGETHER);
        let tickets = batches.flat_map(|batch| gateway.refunds.sign_all(batch));
        for (ticket, order) in tickets.zip(decided.drain(..ready)) {
            if let Some(ticket) = ticket {
                _ = order.caller.send(ticket.clone());
                if let Some(receipt) = order.receipt {
                    receipt.give(ticket);
                }
            }
        }
    }
}
