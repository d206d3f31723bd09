//! How many writes wait in the log. Roots, ticks, reads and changes of the map all wait behind them.
//!
//! ```text
//! billing's requests ──a few at a time on each node──▶ the leader ──half a second of work──▶ the log
//! ```
//!
//! Brief writes pass both queues, so a customer's deposit does not wait for an import of thousands.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::payouts::Entry;
use quietmeter_ledger_core::state::Change;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

use crate::limits::{
    BRIEF_DEPOSITS, BULK_BATCHES, BULK_IN_THE_LOG, BULK_WAIT, LOGGED_WORK, REQUEST_WAIT,
    WAITING_CHANGES, WAITING_DEPOSITS,
};
use crate::raft::peers::unavailable;

pub type Place = OwnedSemaphorePermit;

pub struct Intake {
    pub effort: Arc<Effort>,
    /// In deposits.
    requests: Arc<Semaphore>,
    /// In microseconds of applying.
    bulk: Arc<Semaphore>,
    /// Money has its own allowance, so that billing cannot keep a store node from starting.
    deposits: Arc<Semaphore>,
    changes: Arc<Semaphore>,
}

impl Intake {
    pub fn new(effort: Arc<Effort>) -> Self {
        let [requests, bulk, deposits, changes] = [
            BULK_BATCHES * BATCH,
            LOGGED_WORK.as_micros() as usize,
            WAITING_DEPOSITS,
            WAITING_CHANGES,
        ]
        .map(|room| Semaphore::new(room).into());
        Self { effort, requests, bulk, deposits, changes }
    }

    /// The turn of a request of so many `deposits`, which it makes a batch at a time. One that shared the
    /// leader with all others would be refused halfway, and begin again.
    pub async fn turn(&self, deposits: usize) -> Result<Option<Place>, Failure> {
        if deposits <= BRIEF_DEPOSITS {
            return Ok(None);
        }
        wait_for(&self.requests, deposits.min(BATCH), REQUEST_WAIT).await.map(Some)
    }

    /// On the leader. It must be kept until the entry has been applied, even if its caller leaves.
    pub async fn place_for(&self, change: &Change) -> Result<Place, Failure> {
        if !is_bulky(change) {
            let places = if change.moves_money() { &self.deposits } else { &self.changes };
            return places.clone().try_acquire_owned().map_err(|_| too_many());
        }
        // Repeats cost next to nothing, so the last ones may say too little of these.
        let least = LOGGED_WORK * size(change) as u32 / (BULK_IN_THE_LOG.end * BATCH as u32);
        let work = (self.effort.per_deposit() * size(change) as u32).max(least);
        let work = work.min(LOGGED_WORK / BULK_IN_THE_LOG.start);
        wait_for(&self.bulk, work.as_micros() as usize, BULK_WAIT).await
    }
}

async fn wait_for(room: &Arc<Semaphore>, wanted: usize, limit: Duration) -> Result<Place, Failure> {
    let place = timeout(limit, room.clone().acquire_many_owned(wanted as u32)).await;
    place.ok().and_then(Result::ok).ok_or_else(too_many)
}

fn too_many() -> Failure {
    unavailable("too many writes are waiting")
}

/// Whether it may have to wait at the leader for up to [`BULK_WAIT`].
pub fn is_bulky(change: &Change) -> bool {
    size(change) > BRIEF_DEPOSITS
}

/// In deposits.
pub fn size(change: &Change) -> usize {
    match change {
        Change::Deposit(offers) => offers.len(),
        Change::PaidDeposit(offers) => offers.len(),
        Change::Payouts(Entry::Replay(stubs)) => stubs.len(),
        _ => 0,
    }
}

/// How long this node takes to apply entries.
#[derive(Default)]
pub struct Effort(Mutex<Spent>);

#[derive(Default)]
struct Spent {
    total: Duration,
    since: Option<Instant>,
    per_deposit: Duration,
}

impl Effort {
    /// Runs the `work` of applying so many `deposits`.
    pub async fn on<T>(&self, deposits: usize, work: impl Future<Output = T>) -> T {
        let began = *self.0.lock().since.insert(Instant::now());
        let outcome = work.await;
        let (spent, took) = (&mut *self.0.lock(), began.elapsed());
        (spent.total, spent.since) = (spent.total + took, None);
        // A few would be charged with the whole transaction.
        if deposits >= BATCH / 4 {
            spent.per_deposit = (3 * spent.per_deposit + took / deposits as u32) / 4;
        }
        outcome
    }

    /// Since the node started.
    pub fn total(&self) -> Duration {
        let spent = self.0.lock();
        spent.total + spent.since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn per_deposit(&self) -> Duration {
        self.0.lock().per_deposit
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use quietmeter_credit::tree::Leaf;
    use quietmeter_ledger_core::state::Offer;
    use quietmeter_protocol::{Commitment, Element, Money};

    use super::*;

    fn deposits(count: usize) -> Change {
        let leaf = Leaf { commitment: Commitment(Element::from(1)), amount: Money::MAX };
        Change::Deposit(vec![Offer { leaf, opened: 0 }; count])
    }

    #[tokio::test]
    async fn the_log_takes_as_many_batches_as_are_soon_applied_and_brief_writes_pass() {
        for (micros, batches) in [(0, 8), (100, 5), (250, 2), (9000, 2)] {
            let intake = Intake::new(Arc::default());
            intake.effort.0.lock().per_deposit = Duration::from_micros(micros);
            let place = |change| intake.place_for(&change).now_or_never().map(Result::unwrap);
            let mut places = Vec::from_iter(std::iter::from_fn(|| place(deposits(BATCH))));
            assert_eq!(places.len(), batches);
            assert!(place(deposits(1)).is_some() && place(Change::Tick(0)).is_some());
            places.pop();
            assert!(place(deposits(BATCH)).is_some());
        }
    }

    #[tokio::test]
    async fn long_requests_begin_a_few_at_a_time_and_a_brief_one_at_once() {
        let intake = Intake::new(Arc::default());
        let turns = Vec::from_iter(std::iter::from_fn(|| intake.turn(7000).now_or_never()));
        assert_eq!(turns.len(), BULK_BATCHES);
        assert!(matches!(intake.turn(1).now_or_never(), Some(Ok(None))));
    }
}
