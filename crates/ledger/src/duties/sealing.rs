//! The keys that calls are sealed to (R4).
//!
//! The leader makes them, the other nodes copy them, and gateways ask any node. They never enter the
//! log, since a disk would keep what has to be erased. Only their digest does, so that after every
//! node has stopped a gateway can hand back exactly those keys. If none does, the next leader begins
//! anew. That costs no money, but wallets allow it only a few times in a period.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use quietmeter_ledger_client::Phase;
use quietmeter_ledger_client::limits::KEYS_RETURNED_WITHIN;
use quietmeter_ledger_client::message::{Failure, Response, Success};
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_seal::{
    KeyRing, RingReceiver, RingRequest, WrappedRing, key_period, last_epoch_of_key,
};
use quietmeter_shardmap::majority;
use tokio::time::sleep;

use crate::limits::{PEER_POLL, RETRY, TOUCH_LASTS};
use crate::node::Node;
use crate::raft::peers::{PeerAnswer, PeerRequest, refused, unavailable};
use crate::raft::replica::Replica;

/// How often the nodes compare their keys.
const COMPARED_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Keys {
    /// This node's keys, and when they last turned.
    held: Mutex<Option<(KeyRing, Instant)>>,
    /// While it has none: what gateways seal theirs to.
    wanted: Mutex<Option<(RingRequest, RingReceiver)>>,
}

impl Keys {
    /// The keys and their age, unless the asker has them.
    pub fn answer(&self, request: &RingRequest) -> Option<(WrappedRing, Duration)> {
        let held = self.held.lock();
        let (ring, since) = held.as_ref()?;
        Some((request.answer(ring)?, since.elapsed()))
    }

    fn fingerprint(&self) -> Option<[u8; 32]> {
        self.held.lock().as_ref().map(|(ring, _)| ring.fingerprint())
    }

    /// Numbers only rise, and the fingerprint settles a tie, so all nodes end up with one ring.
    fn offer(&self, ring: KeyRing, age: Duration) {
        let rank = |ring: &KeyRing| (ring.current().number(), ring.fingerprint());
        let mut held = self.held.lock();
        if held.as_ref().is_none_or(|(ours, _)| rank(ours) < rank(&ring)) {
            let now = Instant::now();
            *held = Some((ring, now.checked_sub(age).unwrap_or(now)));
        }
        drop(held);
        *self.wanted.lock() = None;
    }
}

/// Answers a gateway. A node that is cut off would hand out keys that the others have left behind.
pub fn for_gateway(node: &Node, request: RingRequest) -> Result<Option<WrappedRing>, Failure> {
    if !node.replica()?.was_current_within(TOUCH_LASTS) {
        return Err(unavailable(Phase::CutOff));
    }
    node.keys.fingerprint().ok_or_else(|| unavailable("it has no sealing keys yet"))?;
    Ok(node.keys.answer(&request).map(|(ring, _)| ring))
}

/// Takes from a gateway the very keys that were last handed out. A stolen one could otherwise bring back
/// older keys, or true public keys with false secrets.
///
/// A restore has lost their digest, so any true keys that have not expired must do. A gateway that is not
/// revoked gains nothing by older ones, since it would be given the new. But keys that were due to turn may be
/// far behind the other gateways', and would turn into different keys of the same numbers.
pub async fn take_back(node: &Node, returned: Option<(WrappedRing, Duration)>) -> Response {
    let state = &node.replica()?.current().await?.state;
    if node.keys.fingerprint().is_some() || !can_come_back(state) {
        return Ok(Success::Done);
    }
    let (ring, age) = {
        let mut wanted = node.keys.wanted.lock();
        let (request, receiver) = wanted.get_or_insert_with(|| RingRequest::new(None));
        let Some((ring, age)) = returned else { return Ok(Success::KeysWanted(request.clone())) };
        (receiver.open(ring), age)
    };
    let is_it = |ring: &KeyRing| match state.added.sealing_keys {
        Some((digest, _)) => ring.digest() == digest,
        None => {
            ring.is_genuine(&state.deployment, &node.config.deployment.head_key)
                && ring.current().last_epoch() >= state.head().epoch
                && age < key_period(&node.config.deployment)
        }
    };
    let ring = ring.filter(is_it);
    let made = state.added.sealing_keys.map_or(u64::MAX, |(_, made)| made);
    let ring =
        ring.ok_or_else(|| refused("these are not the sealing keys that the ledger lost"))?;
    // The ledger's time misses the outage, and the gateway's what came before its own start.
    let age = age.max(Duration::from_millis(state.now().time.saturating_sub(made)));
    node.keys.offer(ring, age.min(key_period(&node.config.deployment)));
    Ok(Success::Done)
}

fn can_come_back(state: &State) -> bool {
    state.added.sealing_keys.is_some() || !state.added.forebears.is_empty()
}

/// Whether `ring` may be handed out.
async fn note(replica: &Replica, ring: &KeyRing) -> bool {
    replica.commit(Change::SealingKeys(ring.digest())).await.is_ok()
}

async fn copy_keys(node: &Node, replica: &Replica) {
    let (request, receiver) = RingRequest::new(node.keys.fingerprint());
    let request = PeerRequest::SealingKeys(request);
    let mut answers = node.peers.poll(replica.members(), &request, PEER_POLL);
    while let Some((_, answer)) = answers.next().await {
        if let PeerAnswer::SealingKeys(Some((ring, age))) = answer
            && let Some(ring) = receiver.open(ring)
        {
            node.keys.offer(ring, age);
        }
    }
}

/// One clock that jumps or races would otherwise turn the keys until relays and wallets refuse them.
async fn is_old_to_a_majority(
    node: &Node,
    replica: &Replica,
    ring: &KeyRing,
    period: Duration,
) -> bool {
    // Each node has counted since it first had the ring. It says so only to an asker that lacks it.
    let (request, receiver) = RingRequest::new(None);
    let (request, members) = (PeerRequest::SealingKeys(request), replica.members());
    let (mut answers, mut old) = (node.peers.poll(members.clone(), &request, PEER_POLL), 1);
    while old < majority(members.len()) {
        match answers.next().await {
            Some((_, PeerAnswer::SealingKeys(Some((theirs, age))))) => {
                let is_same =
                    receiver.open(theirs).is_some_and(|it| it.fingerprint() == ring.fingerprint());
                old += usize::from(is_same && age >= period);
            }
            Some(_) => {}
            None => return false,
        }
    }
    true
}

/// Copies newer keys from the other nodes, and on the leader turns them once a period.
pub async fn keep_keys(node: &Node, replica: &Replica) {
    let (head_key, period) = (&node.config.head_key, key_period(&node.config.deployment));
    let mut could_not_lead = Instant::now();
    loop {
        copy_keys(node, replica).await;
        let held = node.keys.held.lock().clone();
        if !replica.raft.is_leader() || !replica.was_current_within(TOUCH_LASTS) {
            could_not_lead = Instant::now();
        }
        let may_come_back = could_not_lead.elapsed() < replica.paced(KEYS_RETURNED_WITHIN);
        let is_noted = |state: &State| state.added.sealing_keys.is_some();
        // Epochs that were cut short must not outrun a key, or wallets would refuse it.
        let epoch = replica.applied().state.head().epoch;
        let is_due = match &held {
            Some((ring, _)) if ring.current().last_epoch() <= epoch => true,
            Some((ring, since)) if since.elapsed() >= period && replica.raft.is_leader() => {
                is_old_to_a_majority(node, replica, ring, period).await
            }
            held => held.is_none(),
        };
        if is_due
            && replica.raft.is_leader()
            && let Ok(applied) = replica.current().await
            && (held.is_some() || !may_come_back || !can_come_back(&applied.state))
        {
            let id = &applied.state.deployment;
            let last_epoch = last_epoch_of_key(&node.config.deployment, applied.state.head().epoch);
            let ring = match held {
                Some((ring, _)) => ring.turned(last_epoch, head_key, id),
                // The log grows faster than keys turn, so this is above the numbers that were lost.
                // A restore starts the log again, and raises the first version by more.
                None => {
                    let number = applied.state.first_version + applied.last.next_index();
                    KeyRing::generate(number, last_epoch, head_key, id)
                }
            };
            if note(replica, &ring).await {
                node.keys.offer(ring, Duration::ZERO);
            }
        } else if let Some((ring, _)) = held
            && replica.raft.is_leader()
            && !is_noted(&replica.applied().state)
        {
            // They are from before an upgrade or a restore.
            note(replica, &ring).await;
        }
        sleep(if node.keys.fingerprint().is_some() { COMPARED_EVERY } else { RETRY }).await;
    }
}
