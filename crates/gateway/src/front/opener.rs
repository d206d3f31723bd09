//! Opens one I/O thread's sealed requests, several at a time.
//!
//! A proof has to wait for its round to end in any case. Its request spends that wait here, unopened,
//! so that the thread opens and prices many in a row.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use quietmeter_seal::{Opened, OpeningKey};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Gateway;
use crate::limits::{OPENED_AHEAD, OPENED_TOGETHER};

struct Order {
    key: Arc<OpeningKey>,
    sealed: Vec<u8>,
    caller: oneshot::Sender<Opened>,
}

/// The queue is bounded by the thread's requests, whose bodies count against the memory budget.
pub struct Opener(mpsc::UnboundedSender<Order>);

impl Opener {
    pub fn start(gateway: Arc<Gateway>, runtime: &Handle) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        runtime.spawn(open_orders(gateway, orders));
        Self(sender)
    }

    /// `None` if the thread is stopping.
    pub async fn open(&self, key: Arc<OpeningKey>, sealed: Vec<u8>) -> Option<Opened> {
        let (caller, opened) = oneshot::channel();
        self.0.send(Order { key, sealed, caller }).ok()?;
        opened.await.ok()
    }
}

async fn open_orders(gateway: Arc<Gateway>, mut queue: mpsc::UnboundedReceiver<Order>) {
    let mut orders = Vec::new();
    while queue.recv_many(&mut orders, OPENED_TOGETHER).await > 0 {
        let held = gateway.verifiers.hold_round();
        let (ends, mut is_running) = (Instant::from_std(held.ends()) - OPENED_AHEAD, true);
        let mut end = pin!(sleep_until(ends));
        while is_running {
            let room = OPENED_TOGETHER - orders.len();
            is_running = Instant::now() < ends
                && (room == 0
                    || tokio::select! {
                        biased;
                        more = queue.recv_many(&mut orders, room) => more > 0,
                        () = &mut end => false,
                    });
            if !is_running || orders.len() == OPENED_TOGETHER {
                open_all(&mut orders);
                after_woken_tasks().await;
            }
        }
    }
}

fn open_all(orders: &mut Vec<Order>) {
    while let Some(key) = orders.first().map(|order| order.key.clone()) {
        let same = orders.extract_if(.., |order| Arc::ptr_eq(&order.key, &key));
        let (sealed, callers): (_, Vec<_>) = same.map(|order| (order.sealed, order.caller)).unzip();
        let opened = key.open_all(sealed).into_iter();
        opened.zip(callers).for_each(|(opened, caller)| _ = caller.send(opened));
    }
}

/// Goes to the back of the thread's queue, behind the calls that now hand in their proofs. Tokio's
/// `yield_now` would also wait for a poll of the sockets.
async fn after_woken_tasks() {
    let mut is_first = true;
    std::future::poll_fn(|context| match std::mem::take(&mut is_first) {
        true => (context.waker().wake_by_ref(), Poll::Pending).1,
        false => Poll::Ready(()),
    })
    .await
}
