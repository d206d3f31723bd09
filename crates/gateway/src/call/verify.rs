//! Verifies proofs in batches, on threads of their own, and claims those that hold.
//!
//! There are two queues. Each source has a few batches' room in the first. What it sends beyond that
//! goes in the second, as does everything from a source whose spends mostly pay nothing. So neither
//! false proofs nor one busy relay can fill the queue that everybody else is in.

use std::cell::OnceCell;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Claim, Element, Spend};
use quietmeter_scheme::{Beside, Subject, Verify};
use quietmeter_store_client::{ClaimOutcome, Pending, Spent, StoreClient, Unavailable, Work};
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::admit::Admitted;
use super::batches::Batches;
use super::rounds::{Round, Rounds};
use crate::exchange::{Caller, Refusal};
use crate::generations::Eras;
use crate::limits::{
    HEARING_TIME, PRESENCE_TIME, PROMPT_PROOFS, QUEUED_PROOFS, SECOND_QUEUE_SHARE,
};
use crate::load::io_thread::{time_without_pause, time_worked};
use crate::load::line::Line;
use crate::load::source::Source;
use crate::load::unjudged::InLine;
use crate::stats::Stats;

/// A batch of so many proofs gets a second thread while a verifier sleeps. Being sooner, it can be larger.
const SHARED_BATCH: usize = 4;

pub struct Verifiers {
    queue: Arc<Mutex<Queue>>,
    eras: Arc<Eras>,
    stats: Arc<Stats>,
    /// Each source's room in the first queue.
    allowance: usize,
    /// All of the gateway's queues are made from it.
    pub line: Line,
}

/// Keeps a round's proofs from being verified before those of the requests that one thread holds.
pub struct Held<'a> {
    queue: &'a Mutex<Queue>,
    round: Round,
}

struct Queue {
    rounds: Rounds,
    batches: [Batches<Job>; 2],
    /// How many batches have been taken.
    taken: usize,
    /// Only the last is woken. Its cache is the warmest, and threads that the load does not need sleep on.
    sleepers: Vec<Thread>,
    is_closed: bool,
}

struct Job {
    spend: Box<Spend>,
    admitted: Admitted,
    digest: Element,
    /// What it is to be claimed for, if at all.
    work: Option<Work>,
    source: Arc<Source>,
    queued: Instant,
    /// Its caller holds the other end for as long as it is there.
    wanted: Weak<()>,
    _in_line: Option<InLine>,
    /// Dropped if the proof is false.
    verified: oneshot::Sender<Result<Holds, Refusal>>,
}

/// A spend that has been admitted, and the request that it is offered for.
pub struct Offer<'a> {
    pub spend: Box<Spend>,
    pub admitted: Admitted,
    pub digest: Element,
    pub source: &'a Arc<Source>,
    pub in_line: Option<InLine>,
}

/// Some jobs, and the round of the first.
type Batch = (Round, Vec<Job>);

/// What has come of a true proof.
enum Holds {
    Claiming(Claiming),
    /// No claim was wanted, or the wait was so long that its caller may have left unseen.
    Unclaimed(Box<Verified>),
}

struct Claiming {
    outcome: Pending<ClaimOutcome>,
    since: Instant,
}

impl Verifiers {
    pub fn start(threads: usize, eras: &Arc<Eras>, stats: &Arc<Stats>) -> io::Result<Self> {
        let line = Line::default();
        let batches =
            [(); 2].map(|()| Batches::new(threads, threads * QUEUED_PROOFS, line.another()));
        let rounds = Rounds::new(Instant::now());
        let queue = Queue { rounds, batches, taken: 0, sleepers: Vec::new(), is_closed: false };
        let (queue, allowance) = (Arc::new(Mutex::new(queue)), threads * PROMPT_PROOFS);
        let verifiers = Self { queue, eras: eras.clone(), stats: stats.clone(), allowance, line };
        for _ in 0..threads {
            let (queue, eras, stats) = (verifiers.queue.clone(), eras.clone(), stats.clone());
            thread::Builder::new().name("verify".into()).spawn(move || {
                let helper = Helper::default();
                let beside: Beside = &|first, second| helper.beside(first, second);
                while let Some((which, batch)) = next_batch(&queue) {
                    let started = time_worked();
                    let has_a_spare = !queue.lock().sleepers.is_empty();
                    let proofs =
                        check_each_kind(&eras, &stats, batch, has_a_spare.then_some(beside));
                    let took = time_worked() - started;
                    queue.lock().batches[which].cost.observe(proofs, took);
                }
            })?;
        }
        Ok(verifiers)
    }

    /// The round that a sealed request which arrives now waits for.
    pub fn hold_round(&self) -> Held<'_> {
        let mut queue = self.queue.lock();
        let cost = queue.batches[0].cost;
        Held { round: queue.rounds.hold(Instant::now(), cost), queue: &self.queue }
    }

    pub async fn verify(
        &self,
        offer: Offer<'_>,
        hung_up: impl Future<Output = ()>,
    ) -> Result<(), Refusal> {
        self.submit(offer, hung_up, None).await.map(drop)
    }

    /// The claim leaves from the verifier's thread, with the rest of its batch, unless that is late.
    pub async fn verify_and_claim(
        &self,
        offer: Offer<'_>,
        work: Work,
        caller: &mut impl Caller,
    ) -> Result<Result<ClaimOutcome, Unavailable>, Refusal> {
        let (generation, offered) = (offer.admitted.generation, Instant::now());
        let era = self.eras.get(generation).expect("a spend is admitted only if that is held");
        let (home, nullifier) = (offer.spend.home(), offer.spend.claim.nullifier);
        let may_claim = || {
            let has_room = !era.store.is_behind() && era.store.has_room_for(home, &nullifier);
            has_room.then_some(()).ok_or_else(|| Refusal::overloaded("time for claims"))
        };
        is_there(caller).await?;
        may_claim()?;
        let Claiming { outcome, since } =
            match self.submit(offer, caller.hung_up(), Some(work)).await? {
                Holds::Claiming(claiming) => claiming,
                Holds::Unclaimed(verified) => {
                    is_there(caller).await?;
                    may_claim()?;
                    let outcome = claim_all(&era.store, [&*verified].into_iter()).remove(0);
                    Claiming { outcome, since: Instant::now() }
                }
            };
        let outcome = outcome.await;
        self.stats.claim.count(1, since.elapsed());
        if matches!(outcome, Ok(ClaimOutcome::Won(_))) && offered.elapsed() > PRESENCE_TIME {
            // The claim must be settled in any case. But a hang-up that shows now calls no backend.
            _ = is_there(caller).await;
        }
        Ok(outcome)
    }

    /// A spend whose caller has left before its batch begins is neither verified nor claimed.
    async fn submit(
        &self,
        Offer { spend, admitted, digest, source, in_line }: Offer<'_>,
        hung_up: impl Future<Output = ()>,
        work: Option<Work>,
    ) -> Result<Holds, Refusal> {
        let (caller, (verified, mut verdict)) = (Arc::new(()), oneshot::channel());
        let (source, queued, wanted) = (source.clone(), Instant::now(), Arc::downgrade(&caller));
        let _in_line = in_line;
        self.push(Job {
            spend,
            admitted,
            digest,
            work,
            source,
            queued,
            wanted,
            _in_line,
            verified,
        })?;
        self.stats.proofs.increment(1);
        let verdict = tokio::select! {
            biased;
            verdict = &mut verdict => verdict,
            // Its batch may have begun, and a claim must be settled.
            () = hung_up => (drop(caller), verdict.await).1,
        };
        verdict.map_err(|_| {
            Refusal::new(Code::InvalidSpend, "the proof is false, or was made for another request")
        })?
    }

    /// Whether a sealed request from `source` should be refused unopened. Opening those whose proofs
    /// or claims will be refused would take the processor from those that are not.
    pub fn sheds_unseen(&self, source: &Source) -> bool {
        // All generations share one client of the store.
        self.eras.get(0).is_some_and(|era| era.store.is_behind())
            || self.queue.lock().batches[usize::from(self.is_second(source))]
                .sheds_unseen(Instant::now())
    }

    fn is_second(&self, source: &Source) -> bool {
        source.is_suspect() || source.proofs.load(Relaxed) >= self.allowance
    }

    fn push(&self, job: Job) -> Result<(), Refusal> {
        let (queued, source, mut queue) = (job.queued, job.source.clone(), self.queue.lock());
        let is_second = self.is_second(&source);
        let Queue { rounds, batches, .. } = &mut *queue;
        let round = rounds.join(queued, batches[0].cost);
        let is_due = batches[usize::from(is_second)].push(job, round, queued);
        let is_due = is_due.ok_or_else(|| Refusal::overloaded("time for proofs"))?;
        source.proofs.fetch_add(usize::from(!is_second), Relaxed);
        if is_due {
            wake_one(queue);
        }
        Ok(())
    }
}

/// Fails if the caller has left. After a stall of the gateway, that is not known until it has read on.
async fn is_there(caller: &mut impl Caller) -> Result<(), Refusal> {
    let heard = caller.hear_out(time_without_pause() > PRESENCE_TIME);
    timeout(HEARING_TIME, heard).await.map_err(|_| Refusal::overloaded("time"))?;
    if caller.has_left() { Err(Refusal::caller_left()) } else { Ok(()) }
}

impl Held<'_> {
    pub fn ends(&self) -> Instant {
        self.round.ends
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        let mut queue = self.queue.lock();
        queue.rounds.release(self.round);
        if queue.due().is_some_and(|due| due <= Instant::now()) {
            wake_one(queue);
        }
    }
}

impl Queue {
    fn due(&self) -> Option<Instant> {
        self.batches.iter().filter_map(|batches| batches.due(&self.rounds)).min()
    }

    /// A batch that is due, and which queue it is from.
    fn take(&mut self, now: Instant) -> Option<(usize, Batch)> {
        let order = if self.taken.is_multiple_of(SECOND_QUEUE_SHARE) { [1, 0] } else { [0, 1] };
        let is_due =
            |which: &usize| self.batches[*which].due(&self.rounds).is_some_and(|due| due <= now);
        let which = order.into_iter().find(is_due)?;
        let batch = self.batches[which].take()?;
        if which == 0 {
            batch.1.iter().for_each(|job| _ = job.source.proofs.fetch_sub(1, Relaxed));
        }
        self.taken += 1;
        Some((which, batch))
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

fn next_batch(queue: &Mutex<Queue>) -> Option<(usize, Batch)> {
    let (me, mut queue) = (thread::current(), queue.lock());
    while !queue.is_closed {
        let now = Instant::now();
        if let Some(batch) = queue.take(now) {
            if queue.due().is_some() {
                wake_one(queue);
            }
            return Some(batch);
        }
        let wait = queue.due().map(|due| due.saturating_duration_since(now));
        queue.sleepers.push(me.clone());
        MutexGuard::unlocked(&mut queue, || wait.map_or_else(thread::park, thread::park_timeout));
        queue.sleepers.retain(|sleeper| sleeper.id() != me.id());
    }
    None
}

/// A verifier's second thread, which starts when it is first needed. One for each batch cost a tenth of the batch.
#[derive(Default)]
struct Helper(OnceCell<Option<ThreadPool>>);

impl Helper {
    /// If there is no thread for `first`, or it panics, it is left undone.
    fn beside(&self, first: &mut (dyn FnMut() + Send), second: &mut dyn FnMut()) {
        let start = || ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "verify".into());
        let Some(pool) = self.0.get_or_init(|| start().build().ok()) else { return second() };
        pool.in_place_scope(|scope| {
            scope.spawn(|_| _ = quietmeter_confine::confined(first));
            second();
        });
    }
}

/// A claim whose proof holds. Only [`Verified::among`] makes one, and [`claim_all`] takes nothing else.
struct Verified(Spent);

impl Verified {
    fn among(verifier: &dyn Verify, batch: &[Job], beside: Option<Beside>) -> Vec<Option<Self>> {
        let subject = |Job { spend, admitted, digest, .. }: &Job| Subject {
            claim: Claim { epoch: admitted.epoch, ..spend.claim },
            root: admitted.root,
            digest: *digest,
        };
        let proofs: Vec<_> = batch.iter().map(|job| (&job.spend.proof, subject(job))).collect();
        // A proof that makes the verifier panic is false, and the others of its batch may hold.
        let verify =
            |proofs| quietmeter_confine::confined(|| verifier.verify_sharing(proofs, beside));
        let each_alone = || proofs.chunks(1).map(|it| verify(it) == Some(vec![true])).collect();
        let verdicts = verify(&proofs).unwrap_or_else(each_alone).into_iter().zip(batch);
        let spent = |Job { spend, work, .. }: &Job| Spent {
            claim: spend.claim,
            annex: spend.annex(),
            home: spend.home(),
            work: work.unwrap_or(Work::Call),
        };
        verdicts.map(|(holds, job)| holds.then(|| Self(spent(job)))).collect()
    }
}

/// The only place that claims, so no nullifier is claimed without a valid proof.
fn claim_all<'a>(
    store: &StoreClient,
    spends: impl Iterator<Item = &'a Verified>,
) -> Vec<Pending<ClaimOutcome>> {
    store.claim_all(spends.map(|Verified(spent)| spent.clone()))
}

/// Verifies each proof with its own key, and claims it under its own generation's (K3). Except while
/// wallets cross, a batch is all of one kind. Returns how many were still wanted.
fn check_each_kind(
    eras: &Eras,
    stats: &Stats,
    (round, mut jobs): Batch,
    beside: Option<Beside>,
) -> usize {
    stats.round_seconds.set(round.length());
    for job in jobs.extract_if(.., |job| job.wanted.strong_count() == 0) {
        _ = job.verified.send(Err(Refusal::caller_left()));
    }
    let proofs = jobs.len();
    let kind = |job: &Job| (job.admitted.generation, job.admitted.statement);
    while let Some((generation, statement)) = jobs.first().map(kind) {
        let others = jobs.extract_if(.., |job| kind(job) != (generation, statement)).collect();
        let era = eras.get(generation).expect("a spend is admitted only if its generation is held");
        check(
            &*era.verifier(statement),
            &era.store,
            stats,
            std::mem::replace(&mut jobs, others),
            beside,
        );
    }
    proofs
}

fn check(
    verifier: &dyn Verify,
    store: &StoreClient,
    stats: &Stats,
    batch: Vec<Job>,
    beside: Option<Beside>,
) {
    let started = Instant::now();
    stats.batches.increment(1);
    batch.iter().for_each(|job| stats.queue.count(1, started - job.queued));
    let verdicts =
        Verified::among(verifier, &batch, beside.filter(|_| batch.len() >= SHARED_BATCH));
    let since = Instant::now();
    stats.verify.count(batch.len(), since - started);
    let is_claimed = |job: &Job| job.work.is_some() && since - job.queued <= PRESENCE_TIME;
    let wanted = batch.iter().zip(&verdicts).filter(|(job, _)| is_claimed(job));
    let claims = claim_all(store, wanted.filter_map(|(_, verified)| verified.as_ref()));
    let mut claims = claims.into_iter();
    for (job, verified) in batch.into_iter().zip(verdicts) {
        let Some(verified) = verified else { continue };
        let holds = match is_claimed(&job).then(|| claims.next()).flatten() {
            Some(outcome) => Holds::Claiming(Claiming { outcome, since }),
            None => Holds::Unclaimed(verified.into()),
        };
        _ = job.verified.send(Ok(holds));
    }
}
