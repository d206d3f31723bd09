//! Waits for one I/O thread's settlements, and signs together those that are decided together.
//!
//! The store answers in bursts, and a batch of signatures costs little more than one. Nothing is
//! ever held back to fill a batch.

use std::iter;
use std::sync::Arc;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use quietmeter_protocol::{Refund, RefundTicket};
use quietmeter_store_client::Pending;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::{Gateway, limits};

type Order = (Pending<Refund>, oneshot::Sender<RefundTicket>);

/// The queue is bounded by the thread's connections, each of which settles one call at a time.
pub struct Signer(mpsc::UnboundedSender<Order>);

impl Signer {
    pub fn start(gateway: Arc<Gateway>, runtime: &Handle) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        // With Tokio's usual budget it would sign some 40 tickets in each turn of the thread's tasks. A
        // full thread admits more calls than that, and their connections would pile up.
        runtime.spawn(tokio::task::unconstrained(sign_orders(gateway, orders)));
        Self(sender)
    }

    /// `None` if the store could not decide the settlement in time.
    pub async fn ticket(&self, settling: Pending<Refund>) -> Option<RefundTicket> {
        let (sender, ticket) = oneshot::channel();
        self.0.send((settling, sender)).ok()?;
        ticket.await.ok()
    }
}

async fn sign_orders(gateway: Arc<Gateway>, mut orders: mpsc::UnboundedReceiver<Order>) {
    let mut waiting = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(first) = waiting.next() => {
                let others = iter::from_fn(|| waiting.next().now_or_never().flatten());
                let settled = iter::once(first).chain(others).take(limits::SIGNED_TOGETHER);
                let (refunds, callers): (Vec<_>, Vec<oneshot::Sender<_>>) =
                    settled.flatten().unzip();
                for (ticket, caller) in gateway.refunds.sign_all(&refunds).into_iter().zip(callers) {
                    _ = caller.send(ticket);
                }
            }
            order = orders.recv() => {
                let Some((settling, caller)) = order else { return };
                waiting.push(settling.map(|decided| Some((decided.ok()?, caller))));
            }
        }
    }
}
