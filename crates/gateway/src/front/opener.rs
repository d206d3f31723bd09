//! Opens one I/O thread's sealed requests, several at a time.
//!
//! A proof has to wait for its round to end in any case. Its request spends that wait here, unopened,
//! so that the thread opens and prices many in a row.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use quietmeter_seal::{Opened, OpeningKey};
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::Gateway;
use crate::call::Verifiers;
use crate::limits::{
    CROWDED_SEALS, OPENED_AHEAD, OPENED_TOGETHER, QUEUED_SEALS, REFUSED_TOGETHER, SEAL_QUEUE_TIME,
};
use crate::load::holder::Memory;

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
    /// There is no time to serve it. Only a refusal inside its seal tells a wallet that nothing was claimed.
    pub is_excess: bool,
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

    /// `None` if the queue is full. Dropping the future spares the opening.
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

    /// The next to be served, and the next to be refused. A queue that has fallen behind serves its
    /// newest, or every call that it served would have waited for all the refusals ahead of it.
    fn take(&self) -> [Vec<Order>; 2] {
        let mut orders = self.orders.lock();
        let waiting = orders.len();
        // A short queue is never refused, or one pause of the process would count as overload.
        if waiting > CROWDED_SEALS && orders[0].queued.elapsed() > SEAL_QUEUE_TIME {
            let newest = orders.drain(waiting - OPENED_TOGETHER..).collect();
            [newest, orders.drain(..REFUSED_TOGETHER).collect()]
        } else {
            [orders.drain(..waiting.min(OPENED_TOGETHER)).collect(), Vec::new()]
        }
    }
}

async fn open_orders(verifiers: &Verifiers, queue: &Queue) {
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
            let [served, refused] = queue.take();
            open_all(served, false);
            open_all(refused, true);
            after_woken_tasks().await;
        }
    }
}

fn open_all(mut orders: Vec<Order>, is_excess: bool) {
    orders.retain(|order| !order.caller.is_closed());
    while let Some(key) = orders.first().map(|order| order.key.clone()) {
        let same = orders.extract_if(.., |order| Arc::ptr_eq(&order.key, &key));
        let (sealed, callers): (_, Vec<_>) =
            same.map(|it| (it.sealed, (it.caller, it.memory))).unzip();
        for (opened, (caller, memory)) in key.open_all(sealed).into_iter().zip(callers) {
            _ = caller.send(Unsealed { opened, memory, is_excess });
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
    use futures_util::future::join_all;
    use quietmeter_protocol::{DeploymentId, HeadKey};
    use quietmeter_seal::KeySecret;

    use super::*;
    use crate::load::budget::Budget;
    use crate::stats::Stats;

    /// Whether each of so many requests is refused inside its seal, if the thread gets to them only
    /// after `wait`. `None` for one that is refused outside.
    async fn verdicts(requests: usize, wait: std::time::Duration) -> Vec<Option<bool>> {
        let (head_key, id) = (HeadKey::from_seed(&[1; 32]), DeploymentId([2; 32]));
        let secret = KeySecret::generate(1, 99, &head_key, &id);
        let key = Arc::new(OpeningKey::new(&secret, &id, &head_key.public()).unwrap());
        let holder = Budget::new(1 << 30, 9, 1).connection([127, 0, 0, 1].into(), 0);
        let verifiers = Verifiers::start(0, &Arc::default(), &Stats::new().into()).unwrap();
        let opener = Opener(Arc::default());
        let asking =
            join_all((0..requests).map(|_| opener.open(key.clone(), vec![], holder.memory())));
        let opening = async {
            tokio::time::sleep(wait).await;
            open_orders(&verifiers, &opener.0).await
        };
        let all = tokio::select! { all = asking => all, () = opening => unreachable!() };
        all.into_iter().map(|it| it.map(|it| it.is_excess)).collect()
    }

    /// How many are served, refused inside their seals, and refused outside.
    async fn outcomes(requests: usize, wait: std::time::Duration) -> [usize; 3] {
        let all = verdicts(requests, wait).await;
        [Some(false), Some(true), None].map(|kind| all.iter().filter(|it| **it == kind).count())
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_has_fallen_behind_serves_its_newest_requests() {
        let all = verdicts(QUEUED_SEALS, 2 * SEAL_QUEUE_TIME).await;
        assert!(all.is_sorted_by_key(|is_excess| *is_excess == Some(false)));
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_is_long_and_late_sheds_requests_and_still_serves_some() {
        assert_eq!(outcomes(CROWDED_SEALS, 99 * SEAL_QUEUE_TIME).await, [CROWDED_SEALS, 0, 0]);
        assert_eq!(outcomes(QUEUED_SEALS, SEAL_QUEUE_TIME / 9).await, [QUEUED_SEALS, 0, 0]);
        let [served, inside, outside] = outcomes(QUEUED_SEALS + 7, 2 * SEAL_QUEUE_TIME).await;
        assert!(served >= QUEUED_SEALS / 4 && inside > QUEUED_SEALS / 2, "{served} {inside}");
        assert_eq!(outside, 7);
    }
}
