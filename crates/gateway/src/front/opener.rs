//! Opens one I/O thread's sealed requests, together if they arrive together.
//!
//! Nothing waits for a batch to fill. A relay's write brings several requests at once, and this task
//! runs after all of theirs.

use std::sync::Arc;

use quietmeter_seal::{Opened, OpeningKey};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::limits::OPENED_TOGETHER;

struct Order {
    key: Arc<OpeningKey>,
    sealed: Vec<u8>,
    caller: oneshot::Sender<Opened>,
}

/// The queue is bounded by the thread's requests, whose bodies count against the memory budget.
pub struct Opener(mpsc::UnboundedSender<Order>);

impl Opener {
    pub fn start(runtime: &Handle) -> Self {
        let (sender, orders) = mpsc::unbounded_channel();
        runtime.spawn(open_orders(orders));
        Self(sender)
    }

    /// `None` if the thread is stopping.
    pub async fn open(&self, key: Arc<OpeningKey>, sealed: Vec<u8>) -> Option<Opened> {
        let (caller, opened) = oneshot::channel();
        self.0.send(Order { key, sealed, caller }).ok()?;
        opened.await.ok()
    }
}

async fn open_orders(mut queue: mpsc::UnboundedReceiver<Order>) {
    let mut orders = Vec::new();
    while queue.recv_many(&mut orders, OPENED_TOGETHER).await > 0 {
        while let Some(key) = orders.first().map(|order| order.key.clone()) {
            let same = orders.extract_if(.., |order| Arc::ptr_eq(&order.key, &key));
            let (sealed, callers): (_, Vec<_>) =
                same.map(|order| (order.sealed, order.caller)).unzip();
            key.open_all(sealed)
                .into_iter()
                .zip(callers)
                .for_each(|(opened, caller)| _ = caller.send(opened));
        }
        if !queue.is_empty() {
            tokio::task::yield_now().await;
        }
    }
}
