//! Opens one I/O thread's sealed requests, several at a time.
//!
//! A proof has to wait for its round to end in any case. Its request spends that wait here, unopened,
//! so that the thread opens and prices many in a row.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use quietmeter_confine::confined;
use quietmeter_seal::{Opened, OpeningKey};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Gateway;
use crate::call::Verifiers;
use crate::limits::{OPENED_AHEAD, OPENED_TOGETHER, QUEUED_SEALS};
use crate::load::holder::Memory;
use crate::load::line::Line;

struct Order {
    key: Arc<OpeningKey>,
    sealed: Vec<u8>,
    memory: Memory,
    queued: Instant,
    caller: oneshot::Sender<Unsealed>,
}

/// What came of opening a request.
pub struct Unsealed {
    pub opened: Opened,
    pub memory: Memory,
}

pub struct Opener(Arc<Queue>);

#[derive(Default)]
struct Queue {
    /// Oldest first.
    orders: Mutex<VecDeque<Order>>,
    grown: Notify,
}

impl Opener {
    pub fn start(gateway: Arc<Gateway>, runtime: &Handle) -> Self {
        let opener = Self(Arc::default());
        let queue = opener.0.clone();
        runtime.spawn(async move { open_orders(&gateway.verifiers, &queue).await });
        opener
    }

    /// `None` if there is no time for it. Dropping the future spares the opening.
    pub async fn open(
        &self,
        key: Arc<OpeningKey>,
        sealed: Vec<u8>,
        memory: Memory,
    ) -> Option<Unsealed> {
        let (caller, opened) = oneshot::channel();
        self.0.push(Order { key, sealed, memory, queued: Instant::now(), caller })?;
        opened.await.ok()
    }
}

impl Queue {
    fn push(&self, order: Order) -> Option<()> {
        let mut orders = self.orders.lock();
        (orders.len() < QUEUED_SEALS).then(|| {
            orders.push_back(order);
            self.grown.notify_one();
        })
    }

    async fn until_it_has(&self, orders: usize) {
        while self.orders.lock().len() < orders {
            self.grown.notified().await;
        }
    }

    /// The next to be opened. A queue that stands drops its oldest unopened. Opening a request only to
    /// refuse it costs half as much as serving it, and a thread that did so would soon serve none.
    fn take(&self, line: &mut Line) -> Vec<Order> {
        let (mut orders, mut next, now) = (self.orders.lock(), Vec::new(), Instant::now());
        while next.len() < OPENED_TOGETHER
            && let Some(order) = orders.pop_front()
        {
            if !line.sheds(orders.len(), now - order.queued, now.into_std()) {
                next.push(order);
            }
        }
        next
    }
}

async fn open_orders(verifiers: &Verifiers, queue: &Queue) {
    let mut line = verifiers.line.another();
    loop {
        queue.until_it_has(1).await;
        let held = verifiers.hold_round();
        let (ends, mut is_running) = (Instant::from_std(held.ends()) - OPENED_AHEAD, true);
        let mut end = pin!(sleep_until(ends));
        while is_running {
            is_running = Instant::now() < ends
                && tokio::select! {
                    biased;
                    () = queue.until_it_has(OPENED_TOGETHER) => true,
                    () = &mut end => false,
                };
            open_all(queue.take(&mut line));
            after_woken_tasks().await;
        }
    }
}

fn open_all(mut orders: Vec<Order>) {
    orders.retain(|order| !order.caller.is_closed());
    while let Some(key) = orders.first().map(|order| order.key.clone()) {
        let same = orders.extract_if(.., |order| Arc::ptr_eq(&order.key, &key));
        let (sealed, callers): (_, Vec<_>) =
            same.map(|it| (it.sealed, (it.caller, it.memory))).unzip();
        // After a panic these few are refused, and their wallets send them again.
        let all = confined(|| key.open_all(sealed)).unwrap_or_default();
        for (opened, (caller, memory)) in all.into_iter().zip(callers) {
            _ = caller.send(Unsealed { opened, memory });
        }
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

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quietmeter_protocol::{DeploymentId, HeadKey};
    use quietmeter_seal::KeySecret;

    use super::*;
    use crate::limits::{CROWD_CALLS, LINE_CALLS, LINE_TIME, STANDING_TIME};
    use crate::load::budget::Budget;

    /// The waits of the requests that are opened, and how many more found the queue full, if so many
    /// come at once and then before each row. The thread takes this long for a row.
    async fn waits(at_once: usize, each: usize, row: Duration) -> (Vec<Duration>, usize) {
        let (head_key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let secret = KeySecret::generate(1, 99, &head_key, &id);
        let key = Arc::new(OpeningKey::new(&secret, &id, &head_key.public()).unwrap());
        let holder = Budget::new(1 << 30, 9, 1).connection([127, 0, 0, 1].into(), 0);
        let (queue, mut line, mut waits, mut full) = (Queue::default(), Line::default(), vec![], 0);
        for count in [at_once].into_iter().chain([each; 1000]) {
            for _ in 0..count {
                let (key, memory, caller) = (key.clone(), holder.memory(), oneshot::channel().0);
                let order = Order { key, sealed: vec![], memory, queued: Instant::now(), caller };
                full += usize::from(queue.push(order).is_none());
            }
            tokio::time::advance(row).await;
            waits.extend(queue.take(&mut line).iter().map(|order| order.queued.elapsed()));
        }
        (waits, full)
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_has_fallen_behind_serves_its_newest_requests() {
        let (waits, _) = waits(0, 3 * OPENED_TOGETHER, LINE_TIME / 16).await;
        assert_eq!(waits.len(), 1000 * OPENED_TOGETHER);
        assert!(waits[waits.len() / 2..].iter().all(|wait| *wait <= LINE_TIME));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_is_long_and_late_sheds_requests_and_still_serves_some() {
        assert_eq!(waits(CROWD_CALLS, 0, 99 * STANDING_TIME).await.0.len(), CROWD_CALLS);
        assert_eq!(waits(QUEUED_SEALS, 0, STANDING_TIME / 999).await.0.len(), QUEUED_SEALS);
        let (served, full) = waits(QUEUED_SEALS + 7, 0, STANDING_TIME).await;
        assert!((LINE_CALLS..CROWD_CALLS).contains(&served.len()) && full == 7);
    }
}
