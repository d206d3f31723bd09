//! Waits for one I/O thread's settlements, and signs together those that are decided together.
//!
//! The store answers in bursts, and eight signatures cost as much as one. So a busy thread holds the
//! odd ones back for the next burst, unless a reply's first byte waits for one of them.

use std::iter;
use std::pin::pin;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quietmeter_protocol::{Epoch, Refund, RefundTicket};
use quietmeter_store_client::{Pending, Urgency};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::load::io_thread;
use crate::{Gateway, limits};

/// Tickets that are signed side by side.
const SLOTS: usize = 8;

type Settling = Pending<Refund>;

struct Order<R> {
    refund: R,
    /// Of the spend, and so its generation.
    floor: Epoch,
    urgency: Urgency,
    caller: oneshot::Sender<RefundTicket>,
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

    /// `None` if the store could not decide the settlement in time, or decided one of an epoch that
    /// this gateway has yet to see.
    pub async fn ticket(
        &self,
        refund: Settling,
        floor: Epoch,
        urgency: Urgency,
    ) -> Option<RefundTicket> {
        let (caller, ticket) = oneshot::channel();
        self.0.send(Order { refund, floor, urgency, caller }).ok()?;
        ticket.await.ok()
    }
}

async fn sign_orders(gateway: Arc<Gateway>, mut orders: mpsc::UnboundedReceiver<Order<Settling>>) {
    let (mut waiting, mut decided) = (FuturesUnordered::new(), Vec::<Order<Refund>>::new());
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
                let Some(Order { refund, floor, urgency, caller }) = order else { return };
                waiting.push(refund.map(move |refund| Some(Order { refund: refund.ok()?, floor, urgency, caller })));
                continue;
            }
        };
        let ready = decided.len() - if may_hold { decided.len() % SLOTS } else { 0 };
        if may_hold && (held == 0 || ready > 0) {
            alarm.as_mut().reset(Instant::now() + limits::SIGNED_WITHIN);
        }
        let refunds: Vec<_> =
            decided[..ready].iter().map(|order| (order.floor, order.refund)).collect();
        let batches = refunds.chunks(limits::SIGNED_TOGETHER);
        let tickets = batches.flat_map(|batch| gateway.refunds.sign_all(batch));
        for (ticket, order) in tickets.zip(decided.drain(..ready)) {
            if let Some(ticket) = ticket {
                _ = order.caller.send(ticket);
            }
        }
    }
}
