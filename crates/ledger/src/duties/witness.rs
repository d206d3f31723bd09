//! Noticing that every disk has gone back to an earlier state, which no node can see in its peers.
//!
//! Gateways and store nodes each keep the newest [`Milestone`] that the ledger has signed, and keep
//! showing it. A stolen one can hide its own, and cannot make one up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use parking_lot::Mutex;
use quietmeter_ledger_client::limits::WATCH_HOLD;
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_core::milestone::Milestone;
use quietmeter_ledger_core::payouts::Stub;
use quietmeter_protocol::Document;
use quietmeter_shardmap::ShardMap;
use quietmeter_transport::{Identity, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::disk::{Applied, Reading};
use crate::duties::calendar::date;
use crate::limits::{PEER_CALL, PEER_POLL, RETRY, TOUCH_EVERY, TOUCH_LASTS};
use crate::node::Node;
use crate::raft::peers::{PeerRequest, refused, unavailable};
use crate::raft::replica::Replica;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Testimony {
    milestone: Milestone,
    /// The last of the tally, which shows a loss even after others have made up the number.
    last_stub: Option<Stub>,
}

struct Signed {
    testimony: Testimony,
    bytes: Bytes,
}

#[derive(Default)]
pub struct Witnesses {
    /// What this node hands out.
    newest: watch::Sender<Option<Arc<Signed>>>,
    /// What each witness has shown that this node did not have then. It may only have been lagging.
    unjudged: watch::Sender<BTreeMap<String, Arc<Signed>>>,
    /// The store nodes that have shown all that they can. A gateway does not count, since it may have
    /// restarted and know nothing.
    stores: Mutex<BTreeSet<String>>,
    has_heard_enough: AtomicBool,
}

impl Witnesses {
    /// Nobody can hold a milestone of a ledger that `is_new`, so that one waits for nobody.
    pub fn new(is_new: bool) -> Self {
        Self { has_heard_enough: is_new.into(), ..Self::default() }
    }

    /// One store node's disk may be empty or old, but not those of a shard's majority. And until some
    /// shard has a majority, no call can be paid for anyway.
    fn note_store_node(&self, name: &str, map: &ShardMap) {
        if self.awaits_the_store() {
            let mut stores = self.stores.lock();
            stores.insert(name.to_owned());
            let is_heard = |id: &_| map.node(*id).is_some_and(|it| stores.contains(&it.spec.name));
            if map.shards().any(|(_, it)| it.nodes().filter(is_heard).count() >= it.majority()) {
                self.end_wait();
            }
        }
    }

    pub fn end_wait(&self) {
        self.has_heard_enough.store(true, Ordering::SeqCst);
    }

    fn awaits_the_store(&self) -> bool {
        !self.has_heard_enough.load(Ordering::SeqCst)
    }
}

/// Ends this node's wait for the store once a peer's has ended. So a node that restarts alone, or that
/// store nodes cannot reach, does not wait for them.
pub async fn ask_peers(replica: &Replica) {
    while replica.witnesses.awaits_the_store() {
        let mut answers = replica.peers.poll(replica.members(), &PeerRequest::Witnessed, PEER_CALL);
        match answers.next().await {
            Some(_) => replica.witnesses.end_wait(),
            None => sleep(TOUCH_EVERY).await,
        }
    }
}

/// Answers with a newer milestone than the one that `witness` shows, if one comes soon.
pub async fn answer(node: &Node, witness: &Identity, shown: Option<Bytes>) -> Response {
    let replica = node.replica()?;
    let shown = match shown {
        Some(bytes) => Some(hear(node, &witness.name, bytes).await?),
        None => None,
    };
    if witness.role == Role::Store {
        replica.witnesses.note_store_node(&witness.name, &replica.applied().state.map);
    }
    let is_news = |newest: &Option<Arc<Signed>>| match (newest, &shown) {
        (Some(newest), Some(shown)) => {
            let (ours, theirs) = (&newest.testimony.milestone, &shown.testimony.milestone);
            // A node that is left over from before a restore must not take the witness back.
            let may_speak =
                ours.history == theirs.history || replica.was_current_within(TOUCH_LASTS);
            ours != theirs && ours.lacks(theirs).is_none() && may_speak
        }
        (newest, _) => newest.is_some(),
    };
    let mut newest = replica.witnesses.newest.subscribe();
    let news = timeout(WATCH_HOLD, newest.wait_for(is_news)).await;
    let Some(news) = news.ok().and_then(|news| news.ok()?.clone()) else {
        return Ok(Success::Done);
    };
    // Higher numbers may be a fork's, and the witness would give up the proof of that for them.
    match shown {
        Some(shown) if replica.lacks(&replica.applied(), &shown.testimony).await?.is_some() => {
            Ok(Success::Done)
        }
        _ => Ok(Success::Milestone(news.bytes.clone())),
    }
}

/// Checks the signature, and leaves the milestone to [`judge`] if this node has not passed it.
async fn hear(node: &Node, witness: &str, bytes: Bytes) -> Result<Arc<Signed>, Failure> {
    let (replica, deployment) = (node.replica()?, &node.config.deployment);
    let newest = replica.witnesses.newest.borrow().clone();
    if let Some(own) = newest.filter(|own| own.bytes == bytes) {
        return Ok(own);
    }
    let applied = replica.applied();
    let content =
        Document::Milestone.verify(&bytes, &applied.state.deployment, &deployment.head_key);
    let testimony = postcard::from_bytes(content.map_err(refused)?).map_err(refused)?;
    let shown = Arc::new(Signed { testimony, bytes });
    if replica.lacks(&applied, &shown.testimony).await?.is_some() {
        let unjudged = &replica.witnesses.unjudged;
        unjudged.send_modify(|all| drop(all.insert(witness.to_owned(), shown.clone())));
    }
    Ok(shown)
}

/// From a ledger node that is about to halt. This one judges for itself.
pub async fn pass_on(node: &Node, witness: &str, bytes: Bytes) -> Result<(), Failure> {
    hear(node, witness, bytes).await.map(drop)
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
    let request = PeerRequest::Witness(witness.clone(), shown.bytes.clone());
    node.peers.poll(replica.members(), &request, PEER_POLL).count().await;
    let _ = node.rolled_back.set(format!(
        "{witness} holds this ledger's signed record of {lost} that it no longer has, so its disks \
         were put back to an earlier state. Restart no gateway or store node, and restore the ledger \
         as docs/restore.md says"
    ));
}

/// Signs each milestone that the ledger reaches.
pub async fn sign_milestones(node: &Node, replica: &Replica) {
    let newest = &replica.witnesses.newest;
    let last = || newest.borrow().as_ref().map(|signed| signed.testimony.clone());
    loop {
        let applied = replica.applied();
        let sign = |testimony: Testimony| {
            let content = postcard::to_stdvec(&testimony).expect("it is plain data");
            let (key, id) = (&node.config.head_key, &applied.state.deployment);
            let bytes = Document::Milestone.sign(key, id, &content).into();
            newest.send_replace(Some(Arc::new(Signed { testimony, bytes })));
        };
        let milestone = Milestone::of(&applied.state);
        // A head is on its way to wallets already, and a majority has worked its root out.
        if let Some(mut early) = last().filter(|last| last.milestone.head != milestone.head) {
            early.milestone.head = milestone.head;
            sign(early);
        }
        if last().is_none_or(|last| last.milestone != milestone) {
            // One node that has gone wrong could otherwise halt the others.
            let agreed = replica.agree(applied.index()).await;
            let (Ok(()), Ok(last_stub)) = (agreed, replica.last_stub(&milestone).await) else {
                sleep(RETRY).await;
                continue;
            };
            sign(Testimony { milestone, last_stub });
        }
        replica.applied_when(Duration::MAX, |newer| newer.last != applied.last).await;
    }
}

impl Replica {
    /// As [`Self::account_for_shown`], and enough store nodes must be among the witnesses.
    pub async fn check_witnessed(&self) -> Result<(), Failure> {
        if self.witnesses.awaits_the_store() {
            return Err(unavailable(
                "the ledger has restarted, and waits until store nodes show that its disks have not \
                 gone back: start the store nodes",
            ));
        }
        self.account_for_shown().await
    }

    /// Fails unless the ledger has all that witnesses have shown to this node.
    pub async fn account_for_shown(&self) -> Result<(), Failure> {
        match self.find_loss().await? {
            Some(_) => Err(unavailable("a witness has shown what the ledger no longer has")),
            None => Ok(()),
        }
    }

    /// A witness, what it has shown, and what a majority lacks of that. It forgets what is accounted for.
    async fn find_loss(&self) -> Result<Option<(String, Arc<Signed>, &'static str)>, Failure> {
        let unjudged = &self.witnesses.unjudged;
        let all = unjudged.borrow().clone();
        for (witness, shown) in all {
            // The witness may have it from a node that is ahead of this one.
            if self.lacks(&self.applied(), &shown.testimony).await?.is_some()
                && let Some(lost) = self.lacks(&*self.current().await?, &shown.testimony).await?
            {
                return Ok(Some((witness, shown, lost)));
            }
            unjudged.send_modify(|all| all.retain(|_, other| other.bytes != shown.bytes));
        }
        Ok(None)
    }

    async fn lacks(
        &self,
        Applied { state, .. }: &Applied,
        Testimony { milestone, last_stub }: &Testimony,
    ) -> Result<Option<&'static str>, Failure> {
        let is_overtaken = state.history == milestone.history
            && state.added.payouts.tally.count > milestone.tally.count;
        if is_overtaken && self.last_stub(milestone).await? != *last_stub {
            return Ok(Some("a redemption or a void"));
        }
        Ok(state
            .lacks(milestone)
            .or(state.was_given_up_for(milestone, date()).then_some("a restore")))
    }

    /// This node's, at the end of the milestone's tally, which it must have reached.
    async fn last_stub(&self, milestone: &Milestone) -> Result<Option<Stub>, Failure> {
        let Some(last) = milestone.tally.count.checked_sub(1) else { return Ok(None) };
        let read = move |disk: &Reading| disk.stubs(last..last + 1);
        Ok(self.disk.read(read).await.map_err(unavailable)?.pop())
    }
}
