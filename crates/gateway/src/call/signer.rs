//! Signs the tickets of settled calls, in batches, on threads of their own.
//!
//! A note takes up to 200 µs, and the store answers in bursts. On an I/O thread such a burst would hold
//! up every request and event behind it. A batch also shares its rows and its self-check, and all threads
//! together fill one sooner. A busy gateway waits for that, unless a reply's first byte needs the ticket.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;
use std::{io, iter, thread};

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use parking_lot::{Condvar, Mutex};
use quietmeter_protocol::{Epoch, Record, RefundTicket};
use quietmeter_store_client::{Pending, Urgency};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::Gateway;
use crate::limits::{SIGNED_TOGETHER, SIGNED_WITHIN, THREADS_PER_SIGNER};
use crate::load::io_thread;
use crate::rows::Receipt;

/// Tickets that are signed side by side.
const SLOTS: usize = 8;

struct Order<R> {
    refund: R,
    /// Of the spend, and so its generation.
    floor: Epoch,
    urgency: Urgency,
    caller: oneshot::Sender<RefundTicket>,
    receipt: Option<Receipt>,
}

/// The threads, which end when this is dropped.
pub struct Signers(Arc<Shared>);

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue<Order<Record>>>,
    changed: Condvar,
}

/// It is bounded by the open calls, each of which settles once.
struct Queue<T> {
    /// Each with the time by which it is to be signed, soonest first.
    orders: VecDeque<(Instant, T)>,
    is_closed: bool,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { orders: VecDeque::new(), is_closed: false }
    }
}

impl<T> Queue<T> {
    /// Whether a thread that sleeps should look again.
    fn push(&mut self, due: Instant, order: T) -> bool {
        let at = self.orders.partition_point(|(other, _)| *other <= due);
        self.orders.insert(at, (due, order));
        at == 0 || self.orders.len() == SIGNED_TOGETHER
    }

    /// A whole batch, or else the whole rows if any order is due, and the rest too if any of that is.
    fn take(&mut self, now: Instant) -> Vec<T> {
        let most = self.orders.len().min(SIGNED_TOGETHER);
        let is_due = |at: usize| self.orders.get(at).is_some_and(|(due, _)| *due <= now);
        let count = match most - most % SLOTS {
            in_rows if most == SIGNED_TOGETHER || is_due(in_rows) => most,
            in_rows if is_due(0) => in_rows,
            _ => 0,
        };
        self.orders.drain(..count).map(|(_, it)| it).collect()
    }
}

impl Signers {
    /// For a gateway with so many I/O `threads`.
    pub fn start(gateway: &Arc<Gateway>, threads: usize) -> io::Result<Arc<Self>> {
        let signers = Self(Arc::default());
        for _ in 0..threads.div_ceil(THREADS_PER_SIGNER) {
            let (gateway, shared) = (gateway.clone(), signers.0.clone());
            thread::Builder::new().name("sign".into()).spawn(move || {
                iter::from_fn(|| shared.next_batch()).for_each(|batch| sign(&gateway, batch))
            })?;
        }
        Ok(signers.into())
    }

    fn push(&self, orders: Vec<Order<Record>>) {
        let (now, is_busy, mut is_news) = (Instant::now(), io_thread::is_busy(), false);
        let mut queue = self.0.queue.lock();
        for order in orders {
            let may_wait = is_busy && order.urgency == Urgency::Unhurried;
            is_news |= queue.push(now + SIGNED_WITHIN * u32::from(may_wait), order);
        }
        drop(queue);
        is_news.then(|| self.0.changed.notify_one());
    }
}

impl Drop for Signers {
    fn drop(&mut self) {
        self.0.queue.lock().is_closed = true;
        self.0.changed.notify_all();
    }
}

impl Shared {
    fn next_batch(&self) -> Option<Vec<Order<Record>>> {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            let batch = queue.take(Instant::now());
            match queue.orders.front().map(|(due, _)| *due) {
                next if !batch.is_empty() => {
                    next.inspect(|_| _ = self.changed.notify_one());
                    return Some(batch);
                }
                Some(due) => _ = self.changed.wait_until(&mut queue, due),
                None => self.changed.wait(&mut queue),
            }
        }
        None
    }
}

fn sign(gateway: &Gateway, batch: Vec<Order<Record>>) {
    let refunds = Vec::from_iter(batch.iter().map(|order| (order.floor, order.refund.clone())));
    for (ticket, order) in gateway.refunds.sign_all(&refunds).into_iter().zip(batch) {
        let Some(ticket) = ticket else { continue };
        // The row first, since its call packs it only if it has the ticket.
        order.receipt.into_iter().for_each(|receipt| receipt.give(ticket.clone()));
        _ = order.caller.send(ticket);
    }
}

/// One I/O thread's way to the [`Signers`]. It waits for the store in place of calls, which may have gone.
pub struct Signer(mpsc::UnboundedSender<Order<Pending<Record>>>);

impl Signer {
    pub fn start(signers: Arc<Signers>, runtime: &Handle) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        // With Tokio's usual budget it would pass on some 40 tickets in each turn of the thread's tasks. A
        // full thread admits more calls than that, and their connections would pile up.
        runtime.spawn(tokio::task::unconstrained(pass_on(signers, orders)));
        Self(sender)
    }

    /// None comes if the store could not decide the settlement in time, or decided one of an epoch that
    /// this gateway has yet to see.
    pub(super) fn ticket(
        &self,
        refund: Pending<Record>,
        floor: Epoch,
        urgency: Urgency,
        receipt: Option<Receipt>,
    ) -> oneshot::Receiver<RefundTicket> {
        let (caller, ticket) = oneshot::channel();
        _ = self.0.send(Order { refund, floor, urgency, caller, receipt });
        ticket
    }
}

async fn pass_on(
    signers: Arc<Signers>,
    mut orders: mpsc::UnboundedReceiver<Order<Pending<Record>>>,
) {
    let mut waiting = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(first) = waiting.next() => {
                let others = iter::from_fn(|| waiting.next().now_or_never().flatten());
                signers.push(iter::once(first).chain(others).flatten().collect());
            }
            order = orders.recv() => {
                let Some(Order { refund, floor, urgency, caller, receipt }) = order else { return };
                if !caller.is_closed() || receipt.is_some() {
                    let decided = move |refund| Order { refund, floor, urgency, caller, receipt };
                    waiting.push(refund.map(|refund| refund.ok().map(decided)));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tickets_wait_for_a_whole_batch_unless_one_is_due() {
        let (mut queue, now) = (Queue::default(), Instant::now());
        let later = now + SIGNED_WITHIN;
        assert!((0..43).filter(|it| queue.push(later, *it)).eq([0, 31]));
        assert!(queue.take(now).into_iter().eq(0..32) && queue.take(now).is_empty());
        assert!(queue.push(now, 99));
        assert!(queue.take(now).into_iter().eq([99].into_iter().chain(32..39)));
        assert!(queue.take(now).is_empty() && queue.push(now, 98));
        assert_eq!(queue.take(now), [98, 39, 40, 41, 42]);
        queue.push(later, 43);
        assert_eq!(queue.take(later), [43]);
    }
}
