//! Verifies proofs in batches, on threads of their own, and claims those that hold.

use std::io;
use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use quietmeter_credit::public_inputs;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, Element, Root, Spend};
use quietmeter_store_client::{ClaimOutcome, Pending, StoreClient, Unavailable};
use quietmeter_verifier::Verifier;
use tokio::sync::oneshot;

use super::batches::Batches;
use crate::limits::QUEUED_PROOFS;
use crate::load::pace;
use crate::refusal::Refusal;
use crate::stats::Stats;

pub struct Verifiers {
    queue: Arc<Mutex<Queue>>,
    stats: Arc<Stats>,
}

struct Queue {
    batches: Batches<Job>,
    /// Only the last is woken. Its cache is the warmest, and threads that the load does not need sleep on.
    sleepers: Vec<Thread>,
    is_closed: bool,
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
        let batches = Batches::new(threads * QUEUED_PROOFS, Instant::now());
        let queue = Arc::new(Mutex::new(Queue { batches, sleepers: Vec::new(), is_closed: false }));
        let verifiers = Self { queue, stats: stats.clone() };
        let verifier = Arc::new(verifier);
        for _ in 0..threads {
            let (queue, verifier) = (verifiers.queue.clone(), verifier.clone());
            let (store, stats) = (store.clone(), stats.clone());
            thread::Builder::new().name("verify".into()).spawn(move || {
                while let Some(batch) = next_batch(&queue) {
                    let (proofs, started) = (batch.len(), Instant::now());
                    check(&verifier, &store, &stats, batch);
                    queue.lock().batches.verified(proofs, started.elapsed());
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

    /// The claim leaves from the verifier's thread, with the rest of its batch.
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
        self.push(Job { spend, root, digest, wants_claim, queued: Instant::now(), verified })?;
        self.stats.proofs.increment(1);
        verdict.await.map_err(|_| {
            Refusal::new(Code::InvalidSpend, "the proof is false, or was made for another request")
        })
    }

    fn push(&self, job: Job) -> Result<(), Refusal> {
        let (queued, mut queue) = (job.queued, self.queue.lock());
        if queue.batches.push(job, queued, pace::is_busy()).ok_or_else(Refusal::overloaded)? {
            wake_one(queue);
        }
        Ok(())
    }
}

impl Drop for Verifiers {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.is_closed = true;
        queue.sleepers.iter().for_each(Thread::unpark);
    }
}

fn wake_one(queue: MutexGuard<Queue>) {
    let sleeper = queue.sleepers.last().cloned();
    drop(queue);
    sleeper.inspect(Thread::unpark);
}

fn next_batch(queue: &Mutex<Queue>) -> Option<Vec<Job>> {
    let (me, mut queue) = (thread::current(), queue.lock());
    while !queue.is_closed {
        let wait = queue.batches.due().map(|due| due.saturating_duration_since(Instant::now()));
        if wait.is_some_and(|wait| wait.is_zero()) {
            let batch = queue.batches.take();
            if queue.batches.due().is_some() {
                wake_one(queue);
            }
            return Some(batch);
        }
        queue.sleepers.push(me.clone());
        MutexGuard::unlocked(&mut queue, || wait.map_or_else(thread::park, thread::park_timeout));
        queue.sleepers.retain(|sleeper| sleeper.id() != me.id());
    }
    None
}

/// A claim whose proof holds. Only [`Verified::among`] makes one, and [`claim_all`] takes nothing else.
struct Verified(Claim);

impl Verified {
    fn among(verifier: &Verifier, batch: &[Job]) -> Vec<Option<Self>> {
        let statement = |job: &'_ Job| public_inputs(&job.spend.claim, job.root, job.digest);
        let proofs: Vec<_> = batch.iter().map(|job| (&job.spend.proof, statement(job))).collect();
        let verdicts = verifier.verify_batch(&proofs).into_iter().zip(batch);
        verdicts.map(|(verdict, job)| verdict.ok().map(|()| Self(job.spend.claim))).collect()
    }
}

/// The only place that claims, so no nullifier is claimed without a valid proof.
fn claim_all<'a>(
    store: &StoreClient,
    spends: impl Iterator<Item = &'a Verified>,
) -> Vec<Pending<ClaimOutcome>> {
    store.claim_all(spends.map(|verified| verified.0))
}

fn check(verifier: &Verifier, store: &StoreClient, stats: &Stats, mut batch: Vec<Job>) {
    let started = Instant::now();
    stats.batches.increment(1);
    batch.iter().for_each(|job| stats.queue.count(1, started - job.queued));
    let verdicts = Verified::among(verifier, &batch);
    let since = Instant::now();
    stats.verify.count(batch.len(), since - started);
    let mut holds = verdicts.iter().map(Option::is_some);
    let wanted = batch.iter().zip(&verdicts).filter(|(job, _)| job.wants_claim);
    let claims = claim_all(store, wanted.filter_map(|(_, verified)| verified.as_ref()));
    let mut claims = claims.into_iter().map(|outcome| Claiming { outcome, since });
    batch.retain(|_| holds.next() == Some(true));
    for job in batch {
        _ = job.verified.send(if job.wants_claim { claims.next() } else { None });
    }
}
