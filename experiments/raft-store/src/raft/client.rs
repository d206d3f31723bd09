//! A gateway's side: one thread and one link to each node, paced as the product's client is.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use quietmeter_protocol::Claim;
use quietmeter_shardmap::Layout;
use quietmeter_store_core::{Locator, Slot, Terms};
use quietmeter_transport::{Backoff, Credentials, Endpoint, Load, Rest, Sender, connect};
use rustc_hash::FxHashMap;
use tokio::sync::{mpsc, oneshot, watch};

use super::{Answer, FromGateway, Operation, PROTOCOL, RESEND, Shard, Term, ToGateway};
use crate::STORE_KEY;
use crate::traffic::{Gateway, Outcome};

// These five are the product's.
const CLAIM_WITHIN: Duration = Duration::from_secs(3);
const SETTLE_WITHIN: Duration = Duration::from_secs(5);
const SETTLE_SLACK: Duration = Duration::from_millis(25);
const POLL_GAP: Duration = Duration::from_millis(2);
const FULL_RATE: u32 = 1000;
const FIRST_LEADERS: Duration = Duration::from_secs(30);

struct Job {
    shard: Shard,
    operation: Operation,
    sent: Instant,
    deadline: Instant,
    caller: oneshot::Sender<Answer>,
}

#[derive(Default)]
struct Node {
    link: Option<Sender>,
    flush_by: Option<Instant>,
}

struct State {
    nodes: Vec<Node>,
    leaders: FxHashMap<Shard, (Term, usize)>,
    known_leaders: watch::Sender<usize>,
    jobs: FxHashMap<u64, Job>,
    last_id: u64,
    load: Load,
}

impl State {
    fn send(&mut self, id: u64, now: Instant, within: Duration) {
        let job = self.jobs.get_mut(&id).expect("the caller has just seen it");
        let node = &mut self.nodes[self.leaders[&job.shard].1];
        job.sent = now;
        if let Some(link) = &node.link {
            let _ = link.queue(&FromGateway { id, shard: job.shard, operation: job.operation });
            node.flush_by = Some(node.flush_by.map_or(now + within, |by| by.min(now + within)));
        }
    }

    fn begin(&mut self, job: Job) {
        let (now, is_claim) = (job.sent, matches!(job.operation, Operation::Claim(..)));
        self.load.count(now, is_claim.into());
        self.last_id += 1;
        self.jobs.insert(self.last_id, job);
        let slack = if is_claim { Duration::ZERO } else { self.load.scale(SETTLE_SLACK) };
        self.send(self.last_id, now, slack);
    }

    fn resend(&mut self, now: Instant, is_due: impl Fn(&Job) -> bool) {
        let due: Vec<u64> = self.jobs.iter().filter(|it| is_due(it.1)).map(|it| *it.0).collect();
        due.into_iter().for_each(|id| self.send(id, now, Duration::ZERO));
    }

    /// Flushes the links that are due, and says when the next is.
    fn flush(&mut self, now: Instant) -> Option<Instant> {
        for node in &mut self.nodes {
            if let (Some(_), Some(link)) = (node.flush_by.take_if(|by| *by <= now), &node.link) {
                link.flush();
            }
        }
        self.nodes.iter().filter_map(|node| node.flush_by).min()
    }

    fn hear(&mut self, node: usize, message: ToGateway) {
        match message {
            ToGateway::Answer(id, answer) => {
                self.jobs.remove(&id).map(|job| job.caller.send(answer));
            }
            ToGateway::Leading(shard, term) => {
                if self
                    .leaders
                    .get(&shard)
                    .is_none_or(|known| known.0 <= term && *known != (term, node))
                {
                    self.leaders.insert(shard, (term, node));
                    self.known_leaders.send_replace(self.leaders.len());
                    let now = Instant::now();
                    self.resend(now, |job| job.shard == shard);
                    self.flush(now);
                }
            }
        }
    }
}

async fn keep_link(
    state: Arc<Mutex<State>>,
    rest: Rest,
    credentials: Credentials,
    (node, endpoint): (usize, Endpoint),
) {
    let mut backoff = Backoff::default();
    loop {
        if let Ok(mut link) = connect(&credentials, &endpoint, PROTOCOL).await {
            state.lock().nodes[node].link = Some(link.sender);
            while let Ok(message) = link.receiver.receive().await {
                let mut state = state.lock();
                state.hear(node, message);
                rest.until(Instant::now() + state.load.scale(POLL_GAP));
            }
            state.lock().nodes[node].link = None;
        }
        backoff.wait().await;
    }
}

async fn drive(state: Arc<Mutex<State>>, rest: Rest, mut inbox: mpsc::UnboundedReceiver<Vec<Job>>) {
    let (mut checks, mut next_flush) = (tokio::time::interval(RESEND / 5), None::<Instant>);
    loop {
        tokio::select! {
            jobs = inbox.recv() => {
                let Some(jobs) = jobs else { return };
                let more = std::iter::from_fn(|| inbox.try_recv().ok()).flatten();
                let mut state = state.lock();
                jobs.into_iter().chain(more).for_each(|job| state.begin(job));
            }
            _ = checks.tick() => {
                let (mut state, now) = (state.lock(), Instant::now());
                state.jobs.retain(|_, job| now < job.deadline);
                state.resend(now, |job| now > job.sent + RESEND);
            }
            () = async { tokio::time::sleep_until(next_flush.expect("checked").into()).await },
                if next_flush.is_some() => {}
        }
        let (mut state, now) = (state.lock(), Instant::now());
        next_flush = state.flush(now);
        rest.until(now + state.load.scale(POLL_GAP));
    }
}

pub struct Client {
    /// As in the product, the calls under way bound it.
    jobs: mpsc::UnboundedSender<Vec<Job>>,
    rest: Rest,
    locator: Locator,
    shards: u32,
}

impl Client {
    /// Returns once every shard has a leader.
    pub async fn start(
        credentials: Credentials,
        nodes: Vec<Endpoint>,
        shards: u32,
    ) -> Result<Self> {
        let ((jobs, inbox), (known_leaders, mut known)) =
            (mpsc::unbounded_channel(), watch::channel(0));
        let state = Arc::new(Mutex::new(State {
            nodes: nodes.iter().map(|_| Node::default()).collect(),
            leaders: FxHashMap::default(),
            known_leaders,
            jobs: FxHashMap::default(),
            last_id: 0,
            load: Load::new(FULL_RATE),
        }));
        let rest = super::spawn_thread("store-client", |rest| async move {
            for node in nodes.into_iter().enumerate() {
                tokio::spawn(keep_link(state.clone(), rest.clone(), credentials.clone(), node));
            }
            drive(state, rest, inbox).await;
            Ok(())
        })?;
        let all_known = known.wait_for(|&known| known == shards as usize);
        tokio::time::timeout(FIRST_LEADERS, all_known).await.context("a shard has no leader")??;
        Ok(Self { jobs, rest, locator: Locator::new(&STORE_KEY), shards })
    }
}

fn job(slot: Slot, operation: Operation, within: Duration) -> (Job, oneshot::Receiver<Answer>) {
    let ((caller, answer), sent) = (oneshot::channel(), Instant::now());
    (Job { shard: slot.shard.0, operation, sent, deadline: sent + within, caller }, answer)
}

impl Gateway for Client {
    fn claim_all(&self, claims: &[Claim]) -> Vec<BoxFuture<'static, Outcome>> {
        let begin = |claim: &Claim| {
            let (nullifier, jobs) = (claim.nullifier, self.jobs.clone());
            let slot = self.locator.slot(&nullifier, Layout::of(self.shards));
            let operation = Operation::Claim(slot.key, rand::random(), Terms::from(claim));
            let (claiming, answer) = job(slot, operation, CLAIM_WITHIN);
            let settle = move |charge| {
                let (job, answer) = job(slot, Operation::Settle(slot.key, charge), SETTLE_WITHIN);
                let _ = jobs.send(vec![job]);
                let refund = move |answer| match answer {
                    Ok(Answer::Settled(settlement)) => settlement.refund_for(nullifier).ok(),
                    _ => None,
                };
                answer.map(refund).boxed()
            };
            let outcome = answer.map(move |answer| match answer {
                Ok(Answer::Won) => Outcome::Won(Box::new(settle)),
                Ok(Answer::InProgress) => Outcome::InProgress,
                Ok(Answer::Settled(settlement)) => {
                    Outcome::Settled(settlement.refund_for(nullifier).expect("no call is a payout"))
                }
                Ok(Answer::NotClaimed) | Err(_) => Outcome::Refused,
            });
            (claiming, outcome.boxed())
        };
        let (jobs, outcomes) = claims.iter().map(begin).unzip();
        let _ = self.jobs.send(jobs);
        self.rest.interrupt();
        outcomes
    }
}
