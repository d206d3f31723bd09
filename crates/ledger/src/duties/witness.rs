//! Noticing that every disk has gone back to an earlier state, which no node can see in its peers.
//!
//! Gateways and store nodes each hold the newest [`Milestone`] that is kept, and go on
//! showing it. A stolen one can hide its own, and cannot make one up.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use parking_lot::Mutex;
use quietmeter_ledger_client::limits::{ROWS_PER_MESSAGE, WATCH_HOLD};
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_core::keeping::{DEPOSITS_SINCE, Record};
use quietmeter_ledger_core::map::MapMilestone;
use quietmeter_ledger_core::milestone::Milestone;
use quietmeter_ledger_core::payouts::Tally;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::disk::{Applied, Reading};
use crate::duties::calendar::date;
use crate::limits::{PASSED_MILESTONES, PEER_POLL, RETRY, TOUCH_LASTS};
use crate::node::Node;
use crate::raft::peers::{PeerRequest, refused, unavailable};
use crate::raft::replica::Replica;

/// A state that a majority has worked out, as this node hands it to witnesses and to keepers.
struct Signed {
    applied: Arc<Applied>,
    milestone: Milestone,
    bytes: Bytes,
    record: Option<Bytes>,
}

/// What a witness has shown.
#[derive(Clone, PartialEq)]
enum Shown {
    Ledger(Box<Milestone>),
    Map(MapMilestone),
}

#[derive(Default)]
pub struct Witnesses {
    newest: watch::Sender<Option<Arc<Signed>>>,
    /// What each witness has shown that this node did not have then. It may only have been lagging.
    unjudged: watch::Sender<BTreeMap<String, Shown>>,
    /// Recent ones of this history that need no second look, which would hash a tile of deposits.
    passed: Mutex<VecDeque<Milestone>>,
}

impl Witnesses {
    /// A signed record of at least so many facts, with its state, if there is one within `limit`.
    pub async fn record_with(&self, facts: u64, limit: Duration) -> Option<(Bytes, Arc<Applied>)> {
        let has_them =
            |it: &Arc<Signed>| it.record.is_some() && it.applied.state.added.keeping.facts >= facts;
        let signed = self.newest_when(limit, has_them).await?;
        Some((signed.record.clone()?, signed.applied.clone()))
    }

    /// A state that a majority has worked out, with a map of at least this version, if there is one within `limit`.
    pub async fn map_with(&self, version: u64, limit: Duration) -> Option<Arc<Applied>> {
        Some(self.newest_when(limit, |it| it.milestone.map >= version).await?.applied.clone())
    }

    async fn newest_when(
        &self,
        limit: Duration,
        wanted: impl Fn(&Arc<Signed>) -> bool,
    ) -> Option<Arc<Signed>> {
        let mut newest = self.newest.subscribe();
        let found = timeout(limit, newest.wait_for(|it| it.as_ref().is_some_and(&wanted))).await;
        found.ok()?.ok()?.clone()
    }

    fn note_passed(&self, milestone: Milestone) {
        let mut passed = self.passed.lock();
        passed.push_front(milestone);
        passed.truncate(PASSED_MILESTONES);
    }
}

/// The milestone in `signed`, if this ledger has signed it.
pub fn verified(node: &Node, signed: &[u8]) -> Result<Milestone, Failure> {
    let id = node.replica()?.applied().state.deployment;
    Milestone::verify(signed, &id, &node.config.deployment)
        .ok_or_else(|| refused("this ledger has signed no such milestone"))
}

/// Succeeds only if the ledger has all of what `witness` shows. If a majority lacks any, [`judge`] halts it.
pub async fn check(node: &Node, witness: &str, shown: &Milestone) -> Result<(), Failure> {
    check_shown(node, witness, &Shown::Ledger(shown.clone().into())).await
}

/// As [`check`], for the signed milestone of a map (M2).
pub async fn check_map(node: &Node, witness: &str, signed: &[u8]) -> Result<MapMilestone, Failure> {
    let id = node.replica()?.applied().state.deployment;
    let shown = MapMilestone::verify(signed, &id, &node.config.deployment);
    let shown = shown.ok_or_else(|| refused("this ledger has signed no such map"))?;
    check_shown(node, witness, &Shown::Map(shown.clone())).await.map(|()| shown)
}

/// From a ledger node that is about to halt. This one judges for itself.
pub async fn pass_on(node: &Node, witness: &str, signed: &[u8]) -> Result<(), Failure> {
    match verified(node, signed) {
        Ok(shown) => check(node, witness, &shown).await,
        Err(_) => check_map(node, witness, signed).await.map(drop),
    }
}

async fn check_shown(node: &Node, witness: &str, shown: &Shown) -> Result<(), Failure> {
    let replica = node.replica()?;
    if replica.lacks(replica.applied(), shown).await?.is_none() {
        return Ok(());
    }
    replica
        .witnesses
        .unjudged
        .send_modify(|all| drop(all.insert(witness.to_owned(), shown.clone())));
    let caught_up = match shown {
        Shown::Ledger(shown) => {
            replica.applied_when(RETRY, |it| it.state.lacks(shown).is_none()).await
        }
        Shown::Map(_) => None,
    };
    let applied = match caught_up {
        Some(applied) => applied,
        None => replica.current().await?,
    };
    replica.lacks(applied, shown).await?.map_or(Ok(()), |_| Err(unavailable(GONE_BACK)))
}

const GONE_BACK: &str = "a witness has shown what the ledger no longer has";

/// Answers with a newer milestone than the one that `witness` shows, if one comes soon.
pub async fn answer(node: &Node, witness: &str, shown: Option<Bytes>) -> Response {
    let replica = node.replica()?;
    let newest = replica.witnesses.newest.borrow().clone();
    let shown = match newest.filter(|own| Some(&own.bytes) == shown.as_ref()) {
        Some(own) => Some(own.milestone.clone()),
        None => shown.map(|bytes| verified(node, &bytes)).transpose()?,
    };
    // Higher numbers may be a fork's, and the witness would give up the proof of that for them.
    if let Some(shown) = &shown {
        check(node, witness, shown).await?;
        if replica.applied().state.is_recovering() {
            replica.keepers.hearing.send_if_modified(|hearing| hearing.witness(shown));
        }
    }
    let is_news = |newest: &Arc<Signed>| {
        shown.as_ref().is_none_or(|theirs| {
            let ours = &newest.milestone;
            // A node that is left over from before a restore must not take the witness back.
            let may_speak =
                ours.history == theirs.history || replica.was_current_within(TOUCH_LASTS);
            // A restore learns from what was kept before it whether the keepers have it all (D11).
            let is_needed = ours.is_recovering() && theirs.rank().is_some();
            ours != theirs && ours.lacks(theirs).is_none() && may_speak && !is_needed
        })
    };
    let Some(news) = replica.witnesses.newest_when(WATCH_HOLD, is_news).await else {
        return Ok(Success::Done);
    };
    match news.milestone.rank() {
        Some((_, facts)) if replica.until_kept(facts).await.is_err() => Ok(Success::Done),
        _ => Ok(Success::Milestone(news.bytes.clone())),
    }
}

/// Halts the node if a majority lacks what a witness has shown.
pub async fn judge(node: &Node, replica: &Replica) {
    let mut unjudged = replica.witnesses.unjudged.subscribe();
    let (witness, shown, lost) = loop {
        drop(unjudged.wait_for(|all| !all.is_empty()).await);
        match replica.find_loss().await {
            Ok(Some(loss)) => break loss,
            Ok(None) => {}
            Err(_) => sleep(RETRY).await,
        }
    };
    // The others may be out of every witness's reach, and would go on without this node.
    let (key, id) = (&node.config.head_key, &replica.applied().state.deployment);
    let signed = match shown {
        Shown::Ledger(shown) => shown.sign(key, id),
        Shown::Map(shown) => shown.sign(key, id),
    };
    let request = PeerRequest::Witness(witness.clone(), signed.into());
    node.peers.poll(replica.members(), &request, PEER_POLL).count().await;
    let _ = node.rolled_back.set(format!(
        "{witness} holds this ledger's signed record of {lost} that it no longer has, so its disks \
         were put back to an earlier state. Restart no gateway or store node, and restore the ledger \
         as docs/recover.md says"
    ));
}

/// Signs each milestone that the ledger reaches.
pub async fn sign_milestones(node: &Node, replica: &Replica) {
    let (mut last, mut rows) = (None, Tally::default());
    loop {
        let applied = replica.applied();
        let reached = Some(Milestone::of(&applied.state));
        if reached != last {
            let Ok(signed) = sign(node, applied.clone(), &mut rows).await else {
                sleep(RETRY).await;
                continue;
            };
            replica.witnesses.newest.send_replace(Some(signed.into()));
            last = reached;
        }
        replica.applied_when(Duration::MAX, |newer| newer.last != applied.last).await;
    }
}

/// It must not wait for the keepers, who wait for it. It moves `rows` on to the deposits of `applied`, which
/// only grow once it has a record.
async fn sign(node: &Node, applied: Arc<Applied>, rows: &mut Tally) -> Result<Signed, Failure> {
    let (replica, state) = (node.replica()?, &applied.state);
    // One node that has gone wrong could otherwise halt the others.
    replica.agree(applied.index()).await?;
    let bare = Milestone::of(state);
    let milestone = node.disk.read(move |disk| bare.ending_in(disk)).await.map_err(unavailable)?;
    let (key, id) = (&node.config.head_key, &state.deployment);
    let mut record = milestone.rank().map(|_| Record::of(state, milestone.clone()));
    // Also in an earlier format, so that the upgrade finds the work done.
    while record.is_some() && rows.count < state.frontier.size() {
        let end = state.frontier.size().min(rows.count + ROWS_PER_MESSAGE);
        rows.add_rows(&node.rows(rows.count..end).await?);
    }
    if state.format >= DEPOSITS_SINCE {
        record = record.map(|it| it.with_deposits(state, *rows, &node.cipher));
    }
    let record = record.map(|it| it.sign(key, id).into());
    replica.witnesses.note_passed(milestone.clone());
    Ok(Signed { bytes: milestone.sign(key, id).into(), record, milestone, applied })
}

impl Replica {
    /// Fails unless the ledger has all that witnesses have shown to this node.
    pub async fn account_for_shown(&self) -> Result<(), Failure> {
        self.find_loss().await?.map_or(Ok(()), |_| Err(unavailable(GONE_BACK)))
    }

    /// A witness, what it has shown, and what a majority lacks of that. It forgets what is accounted for.
    async fn find_loss(&self) -> Result<Option<(String, Shown, &'static str)>, Failure> {
        let unjudged = &self.witnesses.unjudged;
        let all = unjudged.borrow().clone();
        for (witness, shown) in all {
            // The witness may have it from a node that is ahead of this one.
            if self.lacks(self.applied(), &shown).await?.is_some()
                && let Some(lost) = self.lacks(self.current().await?, &shown).await?
            {
                return Ok(Some((witness, shown, lost)));
            }
            unjudged.send_modify(|all| all.retain(|_, other| *other != shown));
        }
        Ok(None)
    }

    async fn lacks(
        &self,
        applied: Arc<Applied>,
        shown: &Shown,
    ) -> Result<Option<&'static str>, Failure> {
        let shown = &match shown.clone() {
            Shown::Ledger(shown) => *shown,
            Shown::Map(shown) if MapMilestone::of(&applied.state).as_ref() == Some(&shown) => {
                return Ok(None);
            }
            Shown::Map(shown) => {
                let read = move |disk: &Reading| applied.state.lacks_map(&shown, disk);
                return self.disk.read(read).await.map_err(unavailable);
            }
        };
        let state = &applied.state;
        if state.history != shown.history {
            return Ok(state
                .lacks(shown)
                .or(state.was_given_up_for(shown, date()).then_some("a restore")));
        } else if self.witnesses.passed.lock().contains(shown) {
            return Ok(None);
        }
        let milestone = shown.clone();
        let read =
            move |disk: &Reading| applied.state.lacks_in(&milestone, &disk.tree()?, disk, disk);
        let lost = self.disk.read(read).await.map_err(unavailable)?;
        if lost.is_none() {
            self.witnesses.note_passed(shown.clone());
        }
        Ok(lost)
    }
}
