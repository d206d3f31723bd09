//! The keys that open sealed calls (R4). They come from the ledger, and live in memory only.

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use quietmeter_ledger_client::LedgerClient;
use quietmeter_ledger_client::limits::KEYS_RETURNED_WITHIN;
use quietmeter_protocol::Deployment;
use quietmeter_protocol::api::Code;
use quietmeter_seal::{KeyRing, OpeningKey, key_period};
use tokio::time::{Instant, sleep};

use crate::exchange::Refusal;
use crate::limits::KEY_POLL;

#[derive(Default)]
pub struct Keys {
    /// The current key comes first.
    held: ArcSwap<Vec<Held>>,
    /// The ring that they came from, and when, for a ledger that loses it.
    ring: Mutex<Option<(Arc<KeyRing>, Instant)>>,
}

#[derive(Clone)]
struct Held {
    key: Arc<OpeningKey>,
    /// For a key that the ledger has lost, and wallets may still be using.
    erase_at: Option<Instant>,
}

impl Keys {
    /// The key that wallets should use.
    pub fn current(&self) -> Result<Arc<OpeningKey>, Refusal> {
        let none = || Refusal::new(Code::RootUnknown, "the ledger has sent no sealing key yet");
        self.held.load().first().map(|held| held.key.clone()).ok_or_else(none)
    }

    pub fn with_id(&self, id: u8) -> Option<Arc<OpeningKey>> {
        self.held
            .load()
            .iter()
            .find(|held| held.key.public().id() == id)
            .map(|held| held.key.clone())
    }

    /// For a gateway that starts. After a power cut, the ledger first waits for its old keys.
    pub async fn fetch_first(&self, ledger: &LedgerClient, deployment: &Deployment) {
        let patient = ledger.clone().with_patience(KEYS_RETURNED_WITHIN + 2 * KEY_POLL);
        self.refresh(&patient, deployment).await
    }

    /// Asks the ledger once. If it cannot answer, the keys stay as they are, however old, and are
    /// offered to it.
    async fn refresh(&self, ledger: &LedgerClient, deployment: &Deployment) {
        let ours = self.ring.lock().clone();
        match (ledger.sealing_keys(ours.as_ref().map(|(ring, _)| ring.fingerprint())).await, ours) {
            (Ok(Some(ring)), _) => self.adopt(&ring, deployment, Instant::now()),
            (Err(_), Some((ring, since))) => {
                _ = ledger.return_sealing_keys(&ring, since.elapsed()).await
            }
            _ => {}
        }
    }

    /// It never returns.
    pub async fn follow(&self, ledger: &LedgerClient, deployment: &Deployment) {
        loop {
            sleep(if self.current().is_ok() { KEY_POLL } else { KEY_POLL / 10 }).await;
            self.refresh(ledger, deployment).await;
            self.erase_expired(Instant::now());
        }
    }

    fn adopt(&self, ring: &KeyRing, deployment: &Deployment, now: Instant) {
        let id = deployment.id();
        let keys = ring.keys().map(|secret| OpeningKey::new(secret, &id, &deployment.head_key));
        let Ok(keys) = keys.collect::<Result<Vec<_>, _>>() else {
            return tracing::error!("the ledger's sealing keys are not this deployment's");
        };
        let held = self.held.load();
        // A ledger node can be a moment behind the one that answered before.
        if held.first().is_some_and(|ours| ours.key.public() == keys[1].public()) {
            return;
        }
        *self.ring.lock() = Some((Arc::new(ring.clone()), now));
        // When keys turn in order, the ring still has every key that a wallet may be using.
        let is_break = held
            .first()
            .is_some_and(|was| !keys.iter().any(|key| key.public() == was.key.public()));
        let grace = key_period(deployment);
        let lost = held.iter().filter(|held| is_break || held.erase_at.is_some());
        let lost =
            lost.map(|held| Held { erase_at: held.erase_at.or(Some(now + grace)), ..held.clone() });
        let keys = keys.into_iter().map(|key| Held { key: key.into(), erase_at: None });
        self.held.store(Arc::new(keys.chain(lost).collect()));
        metrics::gauge!("quietmeter_gateway_sealing_key").set(ring.current().number() as f64);
    }

    fn erase_expired(&self, now: Instant) {
        let lasts = |held: &&Held| held.erase_at.is_none_or(|at| now < at);
        self.held.store(Arc::new(self.held.load().iter().filter(lasts).cloned().collect()));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quietmeter_protocol::{HeadKey, Money};

    use super::*;

    fn deployment(head_key: &HeadKey) -> Deployment {
        Deployment {
            version: Deployment::VERSION,
            refund_key: [0; 32],
            head_key: head_key.public(),
            verifying_key: Vec::new(),
            proving_key_sha256: [0; 32],
            reserve_tiers: vec![Money::MAX],
            lookbacks: vec![1],
            epoch_ms: 86_400_000,
        }
    }

    #[test]
    fn gateways_open_each_others_keys_after_a_restored_ledger_has_taken_back_the_ring_before() {
        let head_key = HeadKey::from_seed(&[1; 32]);
        let (deployment, now) = (deployment(&head_key), Instant::now());
        let turned = |ring: &KeyRing| ring.turned(99, &head_key, &deployment.id());
        let mut ring = KeyRing::generate(1, 99, &head_key, &deployment.id());
        let gateways = [Keys::default(), Keys::default()];
        gateways[0].adopt(&turned(&ring), &deployment, now);
        for expected in [[2, 1], [2, 2], [3, 3]] {
            gateways.iter().for_each(|keys| keys.adopt(&ring, &deployment, now));
            let published = gateways.each_ref().map(|keys| keys.current().ok().unwrap());
            assert_eq!(published.each_ref().map(|key| key.public().number()), expected);
            for (keys, other) in gateways.iter().zip(published.iter().rev()) {
                assert!(keys.with_id(other.public().id()).unwrap().public() == other.public());
            }
            ring = turned(&ring);
        }
    }

    #[test]
    fn a_key_is_erased_one_period_after_the_ledger_has_replaced_or_lost_it() {
        let head_key = HeadKey::from_seed(&[1; 32]);
        let deployment = deployment(&head_key);
        let (keys, id, now) = (Keys::default(), deployment.id(), Instant::now());
        let held = || (0..=u8::MAX).filter(|id| keys.with_id(*id).is_some()).collect::<Vec<_>>();
        let mut ring = KeyRing::generate(1, 99, &head_key, &id);
        for expected in [&[1, 2][..], &[1, 2, 3], &[2, 3, 4]] {
            keys.adopt(&ring, &deployment, now);
            assert_eq!(held(), expected);
            ring = ring.turned(99, &head_key, &id);
        }
        keys.adopt(&KeyRing::generate(50, 99, &head_key, &id), &deployment, now);
        assert_eq!(keys.current().ok().map(|key| key.public().number()), Some(50));
        for (minutes, expected) in [(59, &[2, 3, 4, 50, 51][..]), (60, &[50, 51])] {
            keys.erase_expired(now + Duration::from_mins(minutes));
            assert_eq!(held(), expected);
        }
    }
}
