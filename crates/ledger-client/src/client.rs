//! Calls to the ledger, retried across its nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select_ok};
use quietmeter_protocol::{DepositCode, Head};
use quietmeter_seal::{KeyRing, RingRequest};
use quietmeter_shardmap::{Command, DiskMark, MarkReport, Topology, Version};
use quietmeter_transport::{Backoff, Credentials, Endpoint, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::limits::{
    ATTEMPT, BATCH, FIRST_RETRY, LAST_RETRY, MEMBERSHIP_ATTEMPT, PATIENCE, WATCH_ATTEMPT,
};
use crate::members::{Connection, Members};
use crate::message::{Failure, Request, Success};
use crate::{
    Calendar, CodeState, Deposit, DepositRefusal, Phase, Receipt, Routine, Status, Totals,
};

/// How long one node has to give a tile before the next is asked too.
const HEAD_START: Duration = Duration::from_millis(300);

/// A ledger node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Peer {
    /// The name in its certificate.
    pub name: String,
    /// `host:port`.
    pub address: String,
}

impl From<Peer> for Endpoint {
    fn from(Peer { name, address }: Peer) -> Self {
        Self { name, role: Role::Ledger, address }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The request may or may not have taken effect. Repeating it is safe.
    #[error("the ledger is not available ({0}); it is safe to try again")]
    Unavailable(String),
    #[error("{0}")]
    Refused(String),
    #[error(transparent)]
    Deposit(#[from] DepositRefusal),
    #[error("the ledger's answer does not fit the question: are the versions the same?")]
    Mismatch,
}

/// Takes the expected variant out of a [`Success`].
macro_rules! expect {
    ($answer:expr, $pattern:pat => $value:expr) => {
        match $answer {
            $pattern => Ok($value),
            _ => Err(Error::Mismatch),
        }
    };
}

/// Clones share their connections, which are made when first needed.
#[derive(Clone)]
pub struct LedgerClient {
    pub(crate) members: Arc<Members>,
    /// Counts failures, from a random start that spreads clients over the nodes.
    turn: Arc<AtomicUsize>,
    /// Whether the last watch needed more than [`WATCH_ATTEMPT`].
    is_far: Arc<AtomicBool>,
    pub(crate) map_confirmed: watch::Sender<(Version, std::time::Instant)>,
    patience: Duration,
    /// Added to that, and to the wait for each node.
    pub(crate) leeway: watch::Receiver<Duration>,
}

impl LedgerClient {
    /// # Panics
    /// If there are no peers.
    pub fn new(credentials: Credentials, peers: Vec<Peer>) -> Self {
        let turn = Arc::new(rand::random_range(0..peers.len()).into());
        let members = Members::new(credentials, peers).into();
        let leeway = watch::channel(Duration::ZERO).1;
        let map_confirmed = watch::Sender::new((0, std::time::Instant::now()));
        Self { members, turn, is_far: Arc::default(), map_confirmed, patience: PATIENCE, leeway }
    }

    /// Sets how long each call keeps trying before it returns [`Error::Unavailable`].
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    /// Runs `call`, and says whether a try went unanswered meanwhile. Such a try may have taken effect,
    /// so an answer of "done before" may then be about this very call.
    pub async fn noting_retries<T>(&self, call: impl Future<Output = T>) -> (T, bool) {
        let before = self.turn.load(Ordering::Relaxed);
        (call.await, self.turn.load(Ordering::Relaxed) != before)
    }

    /// Founds the ledger, which needs all its nodes running and empty, and returns once all serve.
    /// On a ledger that exists it changes nothing. Operator only.
    ///
    /// Call it once in the life of a deployment, never at each start: if every disk had been lost,
    /// it would begin a second history.
    pub async fn found(&self, topology: Topology) -> Result<(), Error> {
        // One fixed node takes the request, so that two callers cannot found two ledgers.
        let nodes = self.members.connections();
        let first = nodes.iter().min_by_key(|node| &node.endpoint().name);
        let founder = self.only(first.expect("there is a peer"));
        founder.call(&Request::Found(topology)).await?;
        for node in nodes.iter() {
            self.only(node).head().await?;
        }
        Ok(())
    }

    /// Funds a code, and returns once a published root holds it. Operator or billing only.
    pub async fn deposit(&self, deposit: Deposit) -> Result<Receipt, Error> {
        Ok(self.deposit_all(&[deposit]).await?.pop().ok_or(Error::Mismatch)??)
    }

    /// Funds any number of codes in order, and returns once a published root holds them all. After
    /// an error some may have been funded.
    pub async fn deposit_all(
        &self,
        deposits: &[Deposit],
    ) -> Result<Vec<Result<Receipt, DepositRefusal>>, Error> {
        let mut outcomes = Vec::with_capacity(deposits.len());
        for batch in deposits.chunks(BATCH) {
            let answer = self.call(&Request::Deposit(batch.to_vec())).await?;
            outcomes.extend(expect!(answer, Success::Deposits(outcomes) => outcomes)?);
        }
        if let Some(last) = outcomes.iter().flatten().map(|receipt| receipt.index).max() {
            let mut head = self.head().await?;
            while head.size <= last {
                let answer = self.call(&Request::WatchHeads(Some(head))).await?;
                if let Success::Heads { newest, .. } = answer {
                    head = newest;
                }
            }
        }
        Ok(outcomes)
    }

    /// Whether a deposit to `code` would be taken. Operator or billing only.
    pub async fn check_code(&self, code: DepositCode) -> Result<CodeState, Error> {
        expect!(self.call(&Request::CheckCode(code)).await?, Success::Code(state) => state)
    }

    /// The newest head, confirmed with a majority.
    pub async fn head(&self) -> Result<Head, Error> {
        expect!(self.call(&Request::WatchHeads(None)).await?, Success::Heads { newest, .. } => newest)
    }

    /// Counts every deposit that was made before the call. Operator or billing only.
    pub async fn totals(&self) -> Result<Totals, Error> {
        expect!(self.call(&Request::Totals).await?, Success::Totals(totals) => totals)
    }

    /// Operator only.
    pub async fn status(&self) -> Result<Status, Error> {
        expect!(self.call(&Request::Status).await?, Success::Status(status) => *status)
    }

    /// Operator only.
    pub async fn calendar(&self) -> Result<Calendar, Error> {
        expect!(self.call(&Request::Calendar).await?, Success::Calendar(calendar) => calendar)
    }

    /// Records the report's mark, if it has one, and returns the node's latest, confirmed with a
    /// majority (S18). Store nodes only.
    pub async fn report_mark(&self, report: MarkReport) -> Result<Option<DiskMark>, Error> {
        expect!(self.call(&Request::DiskMark(report)).await?, Success::DiskMark(latest) => latest)
    }

    /// Asks each node, once, what it is doing. This works without a majority.
    pub async fn phases(&self) -> Vec<(String, Result<Phase, Error>)> {
        let ask = async |node: &Connection| {
            let answer = attempt(node, &Request::Phase, ATTEMPT.min(self.patience)).await;
            let phase = answer.and_then(|answer| expect!(answer, Success::Phase(phase) => phase));
            (node.endpoint().name.clone(), phase)
        };
        join_all(self.members.connections().iter().map(ask)).await
    }

    /// Applies a command, and returns a version of the map that shows it. A store node may send
    /// `Start`, `CaughtUp` and `Closed` about itself; the operator `Add`, `Drain`, `Replace` and
    /// `Vouch`.
    pub async fn change_map(&self, command: Command) -> Result<Version, Error> {
        expect!(self.call(&Request::Change(command)).await?, Success::Changed(version) => version)
    }

    /// The tile with this name, or `None` if no published root covers it. Tiles never change.
    pub async fn tile(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let answer = self.call_any(&Request::Tile(name.to_owned()), ATTEMPT, HEAD_START).await?;
        expect!(answer, Success::Tile(tile) => tile)
    }

    /// The keys that open sealed calls, unless they have the fingerprint `known`. Gateways only.
    pub async fn sealing_keys(
        &self,
        known: Option<[u8; 32]>,
    ) -> Result<Option<Box<KeyRing>>, Error> {
        let (request, receiver) = RingRequest::new(known);
        let answer = self.call(&Request::SealingKeys(request)).await?;
        let unreadable = || Error::Refused("the ledger's sealing keys do not open".into());
        let ring = expect!(answer, Success::SealingKeys(ring) => ring)?;
        ring.map(|ring| receiver.open(ring).map(Box::new).ok_or_else(unreadable)).transpose()
    }

    /// Hands `ring` back if the ledger has lost its keys, as when all its nodes restart. Gateways only.
    pub async fn return_sealing_keys(&self, ring: &KeyRing, age: Duration) -> Result<(), Error> {
        if let Success::KeysWanted(request) = self.call(&Request::ReturnSealingKeys(None)).await? {
            let wrapped = request.answer(ring).ok_or(Error::Mismatch)?;
            self.call(&Request::ReturnSealingKeys(Some((wrapped, age)))).await?;
        }
        Ok(())
    }

    /// Makes a running, caught-up node a voting member of the ledger. Operator only.
    pub async fn add_member(&self, peer: Peer) -> Result<(), Error> {
        self.call_within(&Request::AddMember(peer), MEMBERSHIP_ATTEMPT).await.map(drop)
    }

    /// Operator only.
    pub async fn remove_member(&self, name: &str) -> Result<(), Error> {
        let request = Request::RemoveMember(name.to_owned());
        self.call_within(&request, MEMBERSHIP_ATTEMPT).await.map(drop)
    }

    /// Tells a rejoining ledger node that its disk holds all it ever acknowledged, so that it stops
    /// waiting for a peer that is down. If that is untrue, deposits can be lost. Operator only.
    pub async fn vouch_for_member(&self, name: &str) -> Result<(), Error> {
        let nodes = self.members.connections();
        let node = nodes.iter().find(|node| node.endpoint().name == name);
        let node = node.ok_or_else(|| Error::Refused(format!("no ledger node is named {name}")))?;
        self.only(node).call(&Request::Vouch).await.map(drop)
    }

    /// Tells the ledger what a backup or an audit came to. Operator only.
    pub async fn record(&self, routine: Routine) -> Result<(), Error> {
        self.call(&Request::Record(routine)).await.map(drop)
    }

    /// Sends any request, for which there may be no method above.
    pub async fn call(&self, request: &Request) -> Result<Success, Error> {
        self.call_within(request, ATTEMPT).await
    }

    pub(crate) async fn call_within(
        &self,
        request: &Request,
        limit: Duration,
    ) -> Result<Success, Error> {
        let started = Instant::now();
        let mut backoff = Backoff::new(FIRST_RETRY, LAST_RETRY);
        let leeway = *self.leeway.borrow();
        let patience = self.patience.saturating_add(leeway);
        let (limit, mut silences) = (limit.min(self.patience) + leeway, 0);
        loop {
            let nodes = self.members.connections();
            let mut causes = vec![None; nodes.len()];
            for _ in 0..nodes.len() {
                let turn = self.turn.load(Ordering::Relaxed);
                let at = turn % nodes.len();
                // Once most nodes have been silent, they may all be slow, and a repeat would be no quicker.
                let are_slow = nodes.len() > 1 && silences > nodes.len() / 2;
                let rest = patience.saturating_sub(started.elapsed());
                let (limit, asked) =
                    (if are_slow { rest.clamp(limit, 4 * limit) } else { limit }, Instant::now());
                match attempt(&nodes[at], request, limit).await {
                    Err(Error::Unavailable(cause)) => causes[at] = Some(cause),
                    final_answer => return final_answer,
                }
                silences += usize::from(asked.elapsed() >= limit);
                // Calls that failed side by side move on by one node, not by one each.
                self.turn.fetch_max(turn + 1, Ordering::Relaxed);
            }
            if started.elapsed() >= patience {
                let causes: Vec<String> = causes.into_iter().flatten().collect();
                return Err(Error::Unavailable(causes.join("; ")));
            }
            backoff.wait().await;
        }
    }

    /// Soon leaves a silent node for the next. If all seem silent, they may only be far away, and an
    /// answer that always comes just too late would never be heard.
    pub(crate) async fn watch_at_one(&self, request: &Request) -> Result<Success, Error> {
        if !self.is_far.load(Ordering::Relaxed) {
            let hasty = self.clone().with_patience(self.patience.min(WATCH_ATTEMPT));
            match hasty.call(request).await {
                Err(Error::Unavailable(_)) => {}
                answer => return answer,
            }
        }
        let asked = Instant::now();
        let answer = self.call(request).await;
        self.is_far.store(answer.is_ok() && asked.elapsed() >= WATCH_ATTEMPT, Ordering::Relaxed);
        answer
    }

    /// The first answer of any node, for a read that must not wait for a frozen one. Each node is
    /// asked `stagger` after the one before.
    pub(crate) async fn call_any(
        &self,
        request: &Request,
        limit: Duration,
        stagger: Duration,
    ) -> Result<Success, Error> {
        let (turn, nodes) = (self.turn.load(Ordering::Relaxed), &self.members.connections());
        let ask = |place: usize| async move {
            let node = &nodes[(turn + place) % nodes.len()];
            if place > 0 {
                tokio::time::sleep(stagger * place as u32).await;
            }
            self.only(node).call_within(request, limit).await
        };
        Ok(select_ok((0..nodes.len()).map(|place| Box::pin(ask(place)))).await?.0)
    }

    fn only(&self, node: &Connection) -> Self {
        Self { members: self.members.only(node).into(), turn: Arc::default(), ..self.clone() }
    }
}

pub(crate) async fn attempt(
    node: &Connection,
    request: &Request,
    limit: Duration,
) -> Result<Success, Error> {
    let name = &node.endpoint().name;
    match node.call_since(request.format(), request, limit).await {
        Ok(Some(Ok(answer))) => Ok(answer),
        Ok(Some(Err(Failure::Refused(cause)))) => Err(Error::Refused(cause)),
        Ok(Some(Err(Failure::Unavailable(cause)))) => {
            Err(Error::Unavailable(format!("{name}: {cause}")))
        }
        Ok(None) => Err(Error::Unavailable(format!("{name} runs an older release: upgrade it"))),
        Err(error @ quietmeter_transport::Error::Connect { .. }) => {
            Err(Error::Unavailable(error.to_string()))
        }
        Err(error) => Err(Error::Unavailable(format!("{name}: {error}"))),
    }
}
