//! Proofs, made on demand or kept ready for the next call.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Claim, Element, Epoch, Height, Money, Salt, Spend, Statement};
use quietmeter_scheme::{Prepared, Prove, ProveError, Witness};
use quietmeter_wallet_core::deposits::Deposits;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::heads::Fallback;
use quietmeter_wallet_core::lanes::{Draft, LaneId, Purpose, lane_of};
use quietmeter_wallet_core::salts;
use quietmeter_wallet_core::stored::State;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

use crate::disk::files::Name;
use crate::generations::provers::Provers;
use crate::home::{Home, blocking};
use crate::platform::{Instant, sleep};
use crate::{limits, platform};

/// All that a prepared proof has fixed.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Key {
    ticket: TicketId,
    has_incoming: bool,
    reserve: Money,
    sent: Option<Money>,
    epoch: Epoch,
    height: Height,
}

impl Key {
    fn new(draft: &Draft, height: Height) -> Self {
        let Draft { ticket, reserve, epoch, .. } = *draft;
        let sent = draft.send.map(|(_, amount)| amount);
        Self { ticket, has_incoming: draft.incoming.is_some(), reserve, sent, epoch, height }
    }
}

/// Locked while its proof is being prepared, so that a call which needs it waits for that one.
type Slot = Arc<tokio::sync::Mutex<Option<Prepared>>>;

pub(crate) struct Proofs {
    home: Home,
    pub provers: Provers,
    /// The proofs begun so far.
    made: AtomicUsize,
    pool: Pool,
    ready: Mutex<Vec<(Key, Slot)>>,
}

impl Proofs {
    pub fn new(home: Home) -> Self {
        Self {
            provers: Provers::new(home.clone()),
            home,
            made: AtomicUsize::new(0),
            pool: Pool::new(),
            ready: Mutex::default(),
        }
    }

    /// Whether no spend is waiting for a proof to be made.
    pub fn is_idle(&self) -> bool {
        self.pool.is_idle()
    }

    pub fn lanes_ready(&self, tier: Money) -> Vec<LaneId> {
        let ready = self.ready.lock();
        let of_tier = ready.iter().filter(|(key, _)| key.reserve == tier);
        of_tier.map(|(key, _)| lane_of(key.ticket)).collect()
    }

    /// Drops the proofs whose ticket is spent, or whose root or epoch has passed.
    pub fn drop_stale(
        &self,
        State { lanes, deposits, .. }: &State,
        fallback: Option<Arc<Fallback>>,
    ) {
        let heights = heights(deposits, fallback.as_deref());
        self.ready.lock().retain(|(key, _)| {
            lanes.is_next(key.ticket)
                && key.epoch == deposits.epoch()
                && heights.contains(&key.height)
        });
    }

    fn take(&self, wanted: &[Key]) -> Option<(Key, Slot)> {
        let mut ready = self.ready.lock();
        let at = ready.iter().position(|(key, _)| wanted.contains(key))?;
        Some(ready.swap_remove(at))
    }

    /// Under the newest root or, when made `ahead`, under the newest checkpoint (P2). A deposit that
    /// is younger than that has only the newest root, and a proof that lasts until there is a newer.
    fn witness(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
        ahead: bool,
    ) -> Result<(Height, Witness)> {
        let deposits = &state.deposits;
        let checkpoint = deposits.checkpoint.as_ref().filter(|_| ahead && fallback.is_none());
        let newest = match &fallback {
            Some(fallback) => Some((fallback.head.height, &fallback.tree)),
            None => deposits.head.map(|head| (head.height, deposits.tracker.frontier())),
        };
        let own = deposits.leaf_for(draft);
        let (height, (deposit_ticket, path)) = (checkpoint.map(|(height, tree)| (*height, tree)))
            .into_iter()
            .chain(newest)
            .find_map(|(height, tree)| Some((height, deposits.path(own, tree)?)))
            .ok_or_else(|| match fallback {
                // The fallback began after this step was planned, and the next plan will leave it out.
                Some(_) => Error::NoProgress,
                None => self.home.files.damaged(Name::State, "it has no path to the deposit tree"),
            })?;
        let witness = Witness {
            secret: self.home.identity.secret.clone(),
            ticket: draft.ticket,
            deposit_ticket,
            path,
            carried: draft.carried,
            transferred: draft.incoming.map(|transfer| (transfer.from, transfer.ticket)),
            send: draft.send,
            reserve: draft.reserve,
            epoch: draft.named,
            floor: self.home.identity.floor(&state.schedule, draft.born, draft.epoch),
        };
        Ok((height, witness))
    }

    /// Call once for each proof. A wallet that has made many is likely to make enough more to repay
    /// precomputing.
    async fn prover_for(&self, draft: &Draft) -> Result<Arc<dyn Prove>> {
        let statement = if draft.is_gate { Statement::Bridge } else { Statement::Spend };
        let prover = self.provers.get(draft.generation, statement).await?;
        if (self.made.fetch_add(1, Ordering::Relaxed) + 1).is_multiple_of(limits::PRECOMPUTE_AFTER)
        {
            let prover = prover.clone();
            start_in_spare_time(move || prover.precompute());
        }
        Ok(prover)
    }

    /// Has a proof of `draft` ready for whichever request comes. Returns whether it had to make one.
    pub async fn prepare(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
    ) -> Result<bool> {
        let wanted = keys(state, fallback.as_deref(), draft);
        if self.ready.lock().iter().any(|(key, _)| wanted.contains(key)) {
            return Ok(false);
        }
        let (height, witness) = self.witness(state, fallback, draft, true)?;
        let (prover, slot) = (self.prover_for(draft).await?, Slot::default());
        let mut filling = slot.lock().await;
        self.ready.lock().push((Key::new(draft, height), slot.clone()));
        let prepare = move || prover.prepare(&witness, salt_for(&witness)?);
        *filling = Some(in_spare_time(prepare).await.map_err(unprovable)?);
        Ok(true)
    }

    /// Each prepared proof is used once: two requests under one would reveal its randomness.
    pub async fn prove(
        &self,
        state: &State,
        fallback: Option<Arc<Fallback>>,
        draft: &Draft,
        digest: Element,
    ) -> Result<Spend> {
        let salt = (draft.purpose == Purpose::Payout).then(|| {
            salts::payout::draw(&self.home.identity.secret, draft.ticket, draft.named, digest)
        });
        let ready =
            salt.is_none().then(|| self.take(&keys(state, fallback.as_deref(), draft))).flatten();
        let finish = async {
            let (key, slot) = ready.as_ref()?;
            Some((key.height, slot.lock().await.take()?(digest)))
        };
        let anew = async {
            // On a busy machine, work at a low priority could take any time to end.
            if ready.is_some() {
                sleep(2 * self.pool.usual_time()).await;
            }
            let (prover, (height, witness)) =
                (self.prover_for(draft).await?, self.witness(state, fallback, draft, false)?);
            let proved = self.pool.run(move || {
                prover.prove(&witness, salt.map_or_else(|| salt_for(&witness), Ok)?, digest)
            });
            let proved = proved.await;
            proved.map(|proved| (height, proved)).map_err(unprovable)
        };
        let (height, (claim, proof)) = tokio::select! {
            biased;
            Some(finished) = finish => finished,
            proved = anew => proved?,
        };
        // It is filed under today's epoch, even if its proof names an earlier one (K3).
        Ok(Spend { height, claim: Claim { epoch: draft.epoch, ..claim }, proof })
    }
}

/// The roots that a spend may name now.
fn heights(deposits: &Deposits, fallback: Option<&Fallback>) -> Vec<Height> {
    fallback.map_or_else(|| deposits.heights().collect(), |fallback| vec![fallback.head.height])
}

/// Those of the prepared proofs that would do for `draft`.
fn keys(state: &State, fallback: Option<&Fallback>, draft: &Draft) -> Vec<Key> {
    heights(&state.deposits, fallback).into_iter().map(|height| Key::new(draft, height)).collect()
}

fn salt_for(witness: &Witness) -> Result<Salt, ProveError> {
    Ok(salts::spend::draw(&witness.secret, witness.ticket, witness.epoch, &witness.state()?))
}

fn unprovable(cause: ProveError) -> Error {
    Error::Proof(cause.to_string())
}

/// Threads that the system runs when other programs leave a core free.
static SPARE: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = rayon::current_num_threads().min(limits::SPARE_THREADS);
    let pool =
        ThreadPoolBuilder::new().num_threads(threads).start_handler(|_| platform::lower_priority());
    pool.build().expect("the system has threads")
});

/// Runs the work that calls are waiting for, a few pieces at a time and in order of arrival.
struct Pool {
    turns: Arc<Semaphore>,
    /// Pieces that are running or waiting for a turn.
    pending: AtomicUsize,
    /// How long the last one ran.
    last: Mutex<Duration>,
}

struct Pending<'a>(&'a AtomicUsize);

impl Drop for Pending<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pool {
    pub fn new() -> Self {
        // Each proof uses every core. More at once would only delay them all, and take memory.
        let turns = Arc::new(Semaphore::new(
            (rayon::current_num_threads() / 4).clamp(2, limits::PROOF_BACKLOG),
        ));
        Self { turns, pending: AtomicUsize::new(0), last: Mutex::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.pending.load(Ordering::Relaxed) == 0
    }

    pub fn usual_time(&self) -> Duration {
        *self.last.lock()
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.pending.fetch_add(1, Ordering::Relaxed);
        let _pending = Pending(&self.pending);
        let turn = self.turns.clone().acquire_owned().await.expect("it is never closed");
        let start = Instant::now();
        let (done, _turn) = blocking(move || (rayon::scope(|_| work()), turn)).await;
        *self.last.lock() = start.elapsed();
        done
    }
}

/// Runs work that no call is waiting for yet, at a low priority.
async fn in_spare_time<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    blocking(move || SPARE.install(work)).await
}

/// The same for work that nothing waits for, not even the end of the program.
fn start_in_spare_time(work: impl FnOnce() + Send + 'static) {
    SPARE.spawn(work);
}
