//! Verifies proofs in batches, on threads of their own, and claims those that hold.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use quietmeter_credit::public_inputs;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Element, Root, Spend};
use quietmeter_store_client::{ClaimOutcome, Pending, StoreClient, Unavailable};
use quietmeter_verifier::Verifier;
use tokio::sync::oneshot;

use crate::batches::Batches;
use crate::limits::QUEUED_PROOFS;
use crate::pace;
use crate::refusal::Refusal;
use crate::stats::Stats;

pub struct Verifiers {
    shared: Arc<Shared>,
    stats: Arc<Stats>,
}

struct Shared {
    queue: Mutex<Batches<Job>>,
    /// Signalled for the first proof of a batch and for its last, not for each.
    changed: Condvar,
    is_closed: AtomicBool,
}

struct Job {
    spend: Box<Spend>,
    root: Root,
    digest: Element,
    wants_claim: bool,
    queued: Instant,
    /// Dropped if the proof is false.
    verified: oneshot::Sender<Option<Claiming>>,
}

struct Claiming {
    outcome: Pending<ClaimOutcome>,
    since: Instant,
}

impl Verifiers {
    pub fn start(
        threads: usize,
        verifier: Verifier,
        store: &StoreClient,
        stats: &Arc<Stats>,
    ) -> io::Result<Self> {
        let queue = Mutex::new(Batches::new(threads * QUEUED_PROOFS, Instant::now()));
        let shared = Arc::new(Shared { queue, changed: Condvar::new(), is_closed: false.into() });
        let verifiers = Self { shared, stats: stats.clone() };
        let verifier = Arc::new(verifier);
        for _ in 0..threads {
            let (shared, verifier) = (verifiers.shared.clone(), verifier.clone());
            let (store, stats) = (store.clone(), stats.clone());
            std::thread::Builder::new().name("verify".into()).spawn(move || {
                while let Some(batch) = shared.next_batch() {
                    let (proofs, started) = (batch.len(), Instant::now());
                    check(&verifier, &store, &stats, batch);
                    shared.queue.lock().verified(proofs, started.elapsed());
                }
            })?;
        }
        Ok(verifiers)
    }

    pub async fn verify(
        &self,
        spend: Box<Spend>,
        root: Root,
        digest: Element,
    ) -> Result<(), Refusal> {
        self.submit(spend, root, digest, false).await.map(drop)
    }

    /// This is the only place that claims, so no nullifier is claimed without a valid proof.
    pub async fn verify_and_claim(
        &self,
        spend: Box<Spend>,
        root: Root,
        digest: Element,
    ) -> Result<Result<ClaimOutcome, Unavailable>, Refusal> {
        let claiming = self.submit(spend, root, digest, true).await?;
        let Claiming { outcome, since } = claiming.expect("the job asked for a claim");
        let outcome = outcome.await;
        self.stats.claim.count(1, since.elapsed());
        Ok(outcome)
    }

    async fn submit(
        &self,
        spend: Box<Spend>,
        root: Root,
        digest: Element,
        wants_claim: bool,
    ) -> Result<Option<Claiming>, Refusal> {
        let (verified, verdict) = oneshot::channel();
        let queued = Instant::now();
        let job = Job { spend, root, digest, wants_claim, queued, verified };
        let wakes = self.shared.queue.lock().push(job, queued, pace::is_busy());
        if wakes.ok_or_else(Refusal::overloaded)? {
            self.shared.changed.notify_one();
        }
        self.stats.proofs.increment(1);
        verdict.await.map_err(|_| {
            Refusal::new(Code::InvalidSpend, "the proof is false, or was made for another request")
        })
    }
}

impl Drop for Verifiers {
    fn drop(&mut self) {
        // Under the lock, so that no thread is between its check and its sleep.
        let _queue = self.shared.queue.lock();
        self.shared.is_closed.store(true, Relaxed);
        self.shared.changed.notify_all();
    }
}

impl Shared {
    fn next_batch(&self) -> Option<Vec<Job>> {
        let mut queue = self.queue.lock();
        while !self.is_closed.load(Relaxed) {
            match queue.due() {
                None => self.changed.wait(&mut queue),
                Some(due) if due > Instant::now() => _ = self.changed.wait_until(&mut queue, due),
                Some(_) => {
                    let batch = queue.take();
                    if queue.due().is_some() {
                        self.changed.notify_one();
                    }
                    return Some(batch);
                }
            }
        }
        None
    }
}

fn check(verifier: &Verifier, store: &StoreClient, stats: &Stats, mut batch: Vec<Job>) {
    let started = Instant::now();
    stats.batches.increment(1);
    batch.iter().for_each(|job| stats.queue.count(1, started - job.queued));
    let statement = |job: &'_ Job| public_inputs(&job.spend.claim, job.root, job.digest);
    let proofs: Vec<_> = batch.iter().map(|job| (&job.spend.proof, statement(job))).collect();
    let mut verdicts = verifier.verify_batch(&proofs).into_iter();
    let since = Instant::now();
    stats.verify.count(batch.len(), since - started);
    batch.retain(|_| matches!(verdicts.next(), Some(Ok(()))));
    let claims = batch.iter().filter(|job| job.wants_claim).map(|job| job.spend.claim);
    let mut claims = store.claim_all(claims).into_iter().map(|outcome| Claiming { outcome, since });
    for job in batch {
        _ = job.verified.send(if job.wants_claim { claims.next() } else { None });
    }
}
