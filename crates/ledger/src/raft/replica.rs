//! A node that votes: writes through the leader, and reads that are known to be current.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;
use openraft::{LogIdOptionExt, ReadPolicy};
use parking_lot::Mutex;
use quietmeter_ledger_client::message::{Failure, OLDEST_SPOKEN};
use quietmeter_ledger_client::{Peer, Phase};
use quietmeter_ledger_core::payouts::Entry;
use quietmeter_ledger_core::state::{Change, Outcome};
use quietmeter_shardmap::{Command, ShardMap};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::disk::{Applied, Disk};
use crate::duties::agree::{Agreement, DISPUTED};
use crate::duties::clock::Clock;
use crate::duties::depose::Doubts;
use crate::duties::keepers::Keepers;
use crate::duties::witness::Witnesses;
use crate::limits::{
    BULK_WAIT, COPY_CALL, HEARING, KEPT_WITHIN, LONGEST_WRITE, PEER_CALL, READY_LASTS,
    SYNCS_PER_WRITE,
};
use crate::node::Node;
use crate::raft::intake::{Intake, is_bulky};
use crate::raft::peers::{PeerAnswer, PeerRequest, Peers, mismatch, unavailable};
use crate::raft::{self, Machine, Raft};
use crate::serve::exit;
use crate::serve::marks::MarkQueue;

pub struct Replica {
    pub raft: Raft,
    pub clock: Mutex<Clock>,
    pub peers: Arc<Peers>,
    pub disk: Disk,
    pub agreement: Arc<Agreement>,
    pub doubts: Doubts,
    pub marks: MarkQueue,
    /// On the leader: held through a change of members, and through whatever needs them to stay.
    pub changing_members: tokio::sync::Mutex<()>,
    applied: watch::Receiver<Arc<Applied>>,
    /// When this node last knew that it had applied all that was committed.
    confirmed: Mutex<Option<Instant>>,
    /// When witnesses will have had their chance to show that the disks have gone back. It is set when
    /// the node is first current.
    hearing_ends: OnceLock<Instant>,
    pub witnesses: Witnesses,
    pub keepers: Keepers,
    pub intake: Intake,
}

impl Replica {
    pub async fn start(node: &Node, applied: Applied) -> anyhow::Result<Self> {
        let clock = Clock::new(applied.state.time, Instant::now()).into();
        node.peers.history.get_or_init(|| applied.state.history);
        let is_new = applied.index() == 0
            && !applied.state.map.is_restoring()
            && node.disk.read(|disk| disk.entries(1..)).await?.is_empty();
        let hearing_ends = if is_new { Instant::now().into() } else { OnceLock::new() };
        let (publish, applied) = watch::channel(Arc::new(applied));
        let agreement = Arc::<Agreement>::default();
        let machine = Machine::new(node.disk.clone(), publish, agreement.clone());
        let intake = Intake::new(machine.effort.clone());
        let raft = raft::start(node.id, &node.disk, &node.peers, machine).await?;
        // Spares a new cluster one election timeout. A working leader's followers turn it down.
        raft.trigger().elect(true).await?;
        Ok(Self {
            raft,
            clock,
            peers: node.peers.clone(),
            disk: node.disk.clone(),
            agreement,
            doubts: Doubts::default(),
            marks: MarkQueue::default(),
            changing_members: Default::default(),
            applied,
            confirmed: Mutex::default(),
            hearing_ends,
            witnesses: Witnesses::default(),
            keepers: Keepers::new(is_new),
            intake,
        })
    }

    /// Committed, but perhaps not the latest.
    pub fn applied(&self) -> Arc<Applied> {
        self.applied.borrow().clone()
    }

    /// The first state that is `wanted`, if one comes within `limit`.
    pub async fn applied_when(
        &self,
        limit: Duration,
        wanted: impl Fn(&Applied) -> bool,
    ) -> Option<Arc<Applied>> {
        let mut applied = self.applied.clone();
        let found = timeout(limit, applied.wait_for(|applied| wanted(applied))).await;
        Some(found.ok()?.ok()?.clone())
    }

    /// A state that holds every write that finished before this call.
    pub async fn current(&self) -> Result<Arc<Applied>, Failure> {
        let index = match self.leader()? {
            None => self.read_index().await?,
            Some(leader) => {
                match self.peers.call(&leader, PeerRequest::ReadIndex, PEER_CALL).await? {
                    PeerAnswer::ReadIndex(index) => index,
                    _ => return Err(mismatch()),
                }
            }
        };
        let known = Instant::now();
        let applied = self.applied_when(self.paced(PEER_CALL), |it| it.last.index() >= Some(index));
        let applied = applied.await.ok_or_else(|| unavailable("catching up with the leader"))?;
        let mut confirmed = self.confirmed.lock();
        *confirmed = confirmed.max(Some(known));
        self.hearing_ends.get_or_init(|| known + HEARING);
        Ok(applied)
    }

    /// A node that has just started must not act on money before a witness could have halted it.
    pub async fn hear_witnesses(&self) -> Result<(), Failure> {
        tokio::try_join!(self.hold_for_witnesses(), self.check_wait())?;
        self.account_for_shown().await
    }

    /// Running gateways then halt the ledger even if the keepers' disks have gone back with its own.
    pub async fn hold_for_witnesses(&self) -> Result<(), Failure> {
        if self.hearing_ends.get().is_none() {
            self.current().await?;
        }
        if let Some(end) = self.hearing_ends.get().filter(|end| **end > Instant::now()) {
            tokio::time::sleep_until((*end).into()).await;
        }
        Ok(())
    }

    /// `limit`, stretched if the other members are far away.
    pub fn paced(&self, limit: Duration) -> Duration {
        self.peers.pace.allow(limit)
    }

    pub fn was_current_within(&self, age: Duration) -> bool {
        self.confirmed.lock().is_some_and(|confirmed| confirmed.elapsed() < self.paced(age))
    }

    /// On the leader: confirms with a majority that it still leads. No lease, and so no clock, is used.
    pub async fn read_index(&self) -> Result<u64, Failure> {
        let confirming = self.raft.get_read_linearizer(ReadPolicy::ReadIndex);
        match timeout(self.paced(PEER_CALL), confirming).await {
            Ok(Ok(confirmed)) => Ok(confirmed.read_log_id().index()),
            _ => Err(unavailable(Phase::CutOff)),
        }
    }

    /// Short as a rule, so that a caller soon turns from a leader that has failed.
    pub fn write_limit(&self) -> Duration {
        self.beside_syncs(PEER_CALL)
    }

    /// `limit`, and the time that a write would spend on disks like this node's.
    pub fn beside_syncs(&self, limit: Duration) -> Duration {
        LONGEST_WRITE.min(limit + SYNCS_PER_WRITE * self.disk.sync_time())
    }

    /// Commits `change`. If it is about money, this returns only once the outcome is kept, even that of a
    /// repeat which changed nothing (D1).
    pub async fn propose(&self, change: Change) -> Result<Outcome, Failure> {
        if change.moves_money() {
            self.hear_witnesses().await?;
        }
        self.forward(change).await
    }

    /// Commits `change` by way of the leader, whether or not this node has heard its keepers.
    pub async fn forward(&self, change: Change) -> Result<Outcome, Failure> {
        let Some(leader) = self.leader()? else { return self.commit(change).await };
        let moves_money = change.moves_money();
        let limit = self.write_limit() + if moves_money { KEPT_WITHIN / 4 } else { Duration::ZERO };
        let limit = limit + if is_bulky(&change) { BULK_WAIT } else { Duration::ZERO };
        let answer = self.peers.call(&leader, PeerRequest::Propose(change), limit).await;
        match answer.inspect_err(|_| self.doubts.note_failed_write())? {
            PeerAnswer::Outcome(outcome) => {
                // The leader has.
                moves_money.then(exit::note_wait);
                Ok(outcome)
            }
            _ => Err(mismatch()),
        }
    }

    /// On the leader. A change that some member could not read is turned away.
    pub async fn commit(&self, change: Change) -> Result<Outcome, Failure> {
        let needed = change.format().max(OLDEST_SPOKEN);
        if needed > self.applied().state.format {
            self.upgrade(needed).await?;
        }
        let map = self.applied().state.map.clone();
        match change {
            Change::Map(report) if is_idle(&report, &map) => Ok(Outcome::Map(Ok(map.version()))),
            Change::DiskMarks(reports) => self.write_marks(reports).await,
            change => self.write(change).await,
        }
    }

    /// As [`Self::commit`], for a caller that knows that every member can read `change`.
    pub async fn write(&self, change: Change) -> Result<Outcome, Failure> {
        // A leader without a majority would fill its log with retries.
        if !self.was_current_within(READY_LASTS) {
            self.current().await?;
        }
        let (moves_money, place) = (change.moves_money(), self.intake.place_for(&change).await?);
        if moves_money {
            self.account_for_shown().await?;
        }
        if let Change::Deposit(_) | Change::PaidDeposit(_) | Change::Payouts(Entry::Redeem(_)) =
            change
            && let Some(wait) = self.applied().state.wait_for_rotation()
        {
            return Err(unavailable(wait));
        }
        // Retries would push out of the log the entries by which a returning node can settle it.
        if moves_money && self.agreement.is_disputed() {
            return Err(unavailable(DISPUTED));
        }
        // The entry stays in the log if its caller gives up, so it keeps its place.
        let raft = self.raft.clone();
        let writing = async move { (timeout(COPY_CALL, raft.client_write(change)).await, place) };
        let outcome = timeout(self.paced(self.write_limit()), tokio::spawn(writing)).await;
        let Ok(Ok((Ok(written), place))) = outcome else {
            return Err(unavailable("a majority did not answer in time"));
        };
        let written = written.map_err(|_| unavailable("the leader changed"))?;
        // The receipts are this node's own work, until a majority has done the same.
        if moves_money {
            let facts = self.applied().state.added.keeping.facts;
            self.agree(written.log_id.index).await?;
            drop(place);
            self.until_kept(facts).await?;
        }
        Ok(written.data)
    }

    /// `None` if it is this node.
    pub fn leader(&self) -> Result<Option<Peer>, Failure> {
        let metrics = self.raft.server_metrics();
        let metrics = metrics.borrow_watched();
        let leader = metrics.current_leader.and_then(|id| metrics.membership_config.get_node(&id));
        let leader = leader.ok_or_else(|| unavailable("no leader has been elected"))?;
        Ok((leader.name != self.peers.me().name).then(|| leader.clone()))
    }

    pub fn members(&self) -> Vec<Peer> {
        let membership = &self.applied().membership;
        let mut members: Vec<Peer> =
            membership.voter_ids().filter_map(|id| membership.get_node(&id).cloned()).collect();
        members.sort_by(|a, b| a.name.cmp(&b.name));
        members
    }

    /// Lets another member lead, so that a planned stop costs no election timeout.
    pub async fn hand_over(&self) {
        let metrics = self.raft.metrics().borrow_watched().clone();
        let others = metrics.replication.into_iter().flatten().filter(|(id, _)| *id != metrics.id);
        if let Some((heir, _)) = others.max_by_key(|(_, matched)| (*matched, rand::random::<u8>()))
            && self.raft.trigger().transfer_leader(heir).await.is_ok()
        {
            let wait = self.raft.wait(Some(self.paced(PEER_CALL / 3)));
            let _ = wait.metrics(|now| now.current_leader == Some(heir), "handing over").await;
        }
    }
}

/// Whether this is a store node's report that would change nothing. Nodes repeat each until the map shows it,
/// and on slow disks the repeats would fill the log and so delay the very map that ends them.
fn is_idle(command: &Command, map: &ShardMap) -> bool {
    use Command::{CaughtUp, Closed, Observe, Show, Unbench};
    match command {
        Show { node, nonce, .. } => map.started(*node, *nonce).is_some(),
        CaughtUp { .. } | Closed { .. } | Observe { .. } | Unbench { .. } => {
            let mut tried = map.clone();
            tried.apply(command).is_ok() && tried.version() == map.version()
        }
        _ => false,
    }
}
