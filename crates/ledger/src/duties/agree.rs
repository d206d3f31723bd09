//! Raft makes the nodes agree on the log. This makes them agree on what follows from it.
//!
//! Each node notes a hash of its state after every entry. No root is published, and no deposit is
//! confirmed, until a majority has noted the same hash as the leader. A node that a majority
//! contradicts, leader or not, gives up its file and copies theirs. Where no state has a majority,
//! nobody gives way, since that could destroy the only right one.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use quietmeter_ledger_client::Peer;
use quietmeter_ledger_client::message::Failure;
use quietmeter_ledger_core::keeping::KEPT_SINCE;
use quietmeter_shardmap::majority;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::disk::{Applied, Trouble};
use crate::limits::{COMPARE_EVERY, MARKS, PEER_CALL};
use crate::raft::peers::{PeerAnswer, PeerRequest, unavailable};
use crate::raft::replica::Replica;

/// What a node says while [`Agreement::is_disputed`].
pub const DISPUTED: &str = "ledger nodes differ about the deposits, and no majority says which is \
     right: start every ledger node, and delete nothing";

/// A node's state after the entry at `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    index: u64,
    hash: [u8; 32],
}

impl Mark {
    /// Every build must hash the same parts alike, or an upgraded node would take itself for wrong.
    pub fn of(applied: &Applied) -> Self {
        let state = &applied.state;
        let deposits = (&state.frontier, state.totals(), state.added.payments);
        let parts = (deposits, state.head(), state.time, state.map.version());
        let mut bytes = postcard::to_stdvec(&parts).expect("these parts always encode");
        bytes.extend(state.added.payouts.tally.hash().into_iter().flatten());
        if let Some(step) = state.added.trail.last() {
            bytes.extend(postcard::to_stdvec(&step).expect("it is plain data"));
        }
        if state.format >= KEPT_SINCE {
            let keeping = &state.added.keeping;
            bytes.extend([keeping.facts, keeping.kept].into_iter().flat_map(u64::to_le_bytes));
            bytes.extend(state.added.whole_trail.last.hash.to_le_bytes());
        }
        Self { index: applied.index(), hash: blake3::hash(&bytes).into() }
    }
}

impl Applied {
    /// The index of the last entry that went into this state.
    pub fn index(&self) -> u64 {
        self.last.index().unwrap_or(0)
    }
}

/// This node's latest marks, and what the others have said to them.
#[derive(Default)]
pub struct Agreement {
    marks: Mutex<VecDeque<Mark>>,
    /// A majority has confirmed the states below this index.
    agreed_below: AtomicU64,
    disputed: AtomicBool,
    /// Wakes the scrub, which may show that this node is the wrong one.
    pub doubt: Notify,
}

impl Agreement {
    /// Call it before the state is shown to the rest of the node.
    pub fn note(&self, mark: Mark) {
        let mut marks = self.marks.lock();
        marks.push_back(mark);
        if marks.len() > MARKS {
            marks.pop_front();
        }
    }

    /// Some member differs from this node, and neither has a majority.
    pub fn is_disputed(&self) -> bool {
        self.disputed.load(Ordering::SeqCst)
    }
}

impl Replica {
    /// This node's first mark at `index` or later, once it has one. A snapshot skips some.
    pub async fn mark(&self, index: u64) -> Option<Mark> {
        self.applied_when(self.paced(PEER_CALL), |applied| applied.index() >= index).await?;
        let marks = self.agreement.marks.lock();
        marks.get(marks.partition_point(|mark| mark.index < index)).copied()
    }

    /// As [`Self::current`], and a majority has worked out the same, and all of it is kept (D1).
    pub async fn agreed(&self) -> Result<Arc<Applied>, Failure> {
        self.hear_witnesses().await?;
        let current = self.current().await?;
        self.agree(current.index()).await?;
        self.until_kept(current.state.added.keeping.facts).await.map(|()| current)
    }

    /// Succeeds once a majority has come to the same state as this node, at `index` or later.
    pub async fn agree(&self, index: u64) -> Result<(), Failure> {
        let Agreement { agreed_below, disputed, doubt, .. } = &*self.agreement;
        if index < agreed_below.load(Ordering::SeqCst) {
            return Ok(());
        }
        let (members, limit) = (self.members(), self.paced(PEER_CALL));
        let mut answers: FuturesUnordered<_> =
            members.iter().map(|member| timeout(limit, self.compare(member, index))).collect();
        let (mut same, mut others) = (0, Vec::new());
        while let Some(answer) = answers.next().await {
            let Ok(Some((ours, theirs))) = answer else { continue };
            if ours == theirs {
                same += 1
            } else {
                others.push(theirs)
            }
            if same == majority(members.len()) {
                agreed_below.fetch_max(index + 1, Ordering::SeqCst);
                disputed.store(false, Ordering::SeqCst);
                return Ok(());
            }
            if others.iter().filter(|other| **other == theirs).count() == majority(members.len()) {
                let cause =
                    "a majority of the ledger has worked out another state from the same log";
                return Err(unavailable(self.disk.alarm.raise(Trouble::Wrong(cause.into()))));
            }
        }
        if others.is_empty() {
            return Err(unavailable("a majority has not yet worked out the same state"));
        }
        // Another caller may have found a majority meanwhile, and nothing would end the dispute then.
        if index >= agreed_below.load(Ordering::SeqCst) && !disputed.swap(true, Ordering::SeqCst) {
            doubt.notify_one();
        }
        Err(unavailable(DISPUTED))
    }

    /// This node's mark and that of `member`, for one entry at `index` or later.
    async fn compare(&self, member: &Peer, index: u64) -> Option<(Mark, Mark)> {
        let theirs = match member.name == self.peers.me().name {
            true => self.mark(index).await?,
            false => self.mark_of(member, index).await?,
        };
        let ours = self.mark(theirs.index).await?;
        (ours.index == theirs.index).then_some((ours, theirs))
    }

    async fn mark_of(&self, member: &Peer, index: u64) -> Option<Mark> {
        match self.peers.call(member, PeerRequest::Mark(index), PEER_CALL).await {
            Ok(PeerAnswer::Mark(mark)) => mark,
            _ => None,
        }
    }
}

/// Keeps comparing, so that a follower too finds out when it is wrong.
pub async fn compare_states(replica: &Replica) {
    loop {
        let index = replica.applied().index();
        if replica.agree(index).await.is_ok() {
            replica.agreement.disputed.store(false, Ordering::SeqCst);
            replica.applied_when(Duration::from_secs(1), |newer| newer.index() > index).await;
        }
        sleep(COMPARE_EVERY).await;
    }
}
