//! The keys that calls are sealed to (R4).
//!
//! The leader makes them, the other nodes copy them, and gateways ask any node. They never enter the
//! log, since a disk would keep what has to be erased. If every node stops they are lost, and the next
//! leader begins anew: that costs no money, and at worst a retry.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use openraft::LogIdOptionExt;
use parking_lot::Mutex;
use quietmeter_ledger_client::Phase;
use quietmeter_ledger_client::message::Failure;
use quietmeter_seal::{KeyRing, RingRequest, WrappedRing, key_period, last_epoch_of_key};
use tokio::time::sleep;

use crate::limits::{PEER_POLL, RETRY, TOUCH_LASTS};
use crate::node::Node;
use crate::peers::{PeerAnswer, PeerRequest, unavailable};
use crate::replica::Replica;

/// How often the nodes compare their keys.
const COMPARED_EVERY: Duration = Duration::from_secs(1);

/// This node's keys, and when they last turned.
#[derive(Default)]
pub struct Keys(Mutex<Option<(KeyRing, Instant)>>);

impl Keys {
    /// The keys and their age, unless the asker has them.
    pub fn answer(&self, request: &RingRequest) -> Option<(WrappedRing, Duration)> {
        let held = self.0.lock();
        let (ring, since) = held.as_ref()?;
        Some((request.answer(ring)?, since.elapsed()))
    }

    fn fingerprint(&self) -> Option<[u8; 32]> {
        self.0.lock().as_ref().map(|(ring, _)| ring.fingerprint())
    }

    /// Numbers only rise, and the fingerprint settles a tie, so all nodes end up with one ring.
    fn offer(&self, ring: KeyRing, age: Duration) {
        let rank = |ring: &KeyRing| (ring.current().number(), ring.fingerprint());
        let mut held = self.0.lock();
        if held.as_ref().is_none_or(|(ours, _)| rank(ours) < rank(&ring)) {
            let now = Instant::now();
            *held = Some((ring, now.checked_sub(age).unwrap_or(now)));
        }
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

/// Copies newer keys from the other nodes, and on the leader turns them once a period.
pub async fn keep_keys(node: &Node, replica: &Replica) {
    let (head_key, period) = (&node.config.head_key, key_period(&node.config.deployment));
    loop {
        copy_keys(node, replica).await;
        let held = node.keys.0.lock().clone();
        // Epochs that were cut short must not outrun a key, or wallets would refuse it.
        let epoch = replica.applied().state.head().epoch;
        let is_due = |(ring, since): &(KeyRing, Instant)| {
            since.elapsed() >= period || ring.current().last_epoch() <= epoch
        };
        if held.as_ref().is_none_or(is_due)
            && replica.raft.is_leader()
            && let Ok(applied) = replica.current().await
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
            node.keys.offer(ring, Duration::ZERO);
        }
        sleep(if node.keys.fingerprint().is_some() { COMPARED_EVERY } else { RETRY }).await;
    }
}
