//! Whether a paying caller who came now would be served, which is what `/readyz` says.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::select_ok;
use futures_util::{FutureExt, future};
use quietmeter_protocol::{Element, Nullifier};
use quietmeter_store_client::{StoreClient, Unavailable};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::{Gateway, limits};

#[derive(Default)]
pub struct Readiness {
    /// Some claim has had its answer since this was last looked at.
    has_answer: AtomicBool,
}

impl Readiness {
    pub fn store_answered(&self) {
        // Read first, since every call comes here from its own thread.
        if !self.has_answer.load(Relaxed) {
            self.has_answer.store(true, Relaxed);
        }
    }

    /// It never returns.
    pub async fn follow(
        &self,
        gateway: &Gateway,
        store: &StoreClient,
        ready: &watch::Sender<bool>,
    ) {
        let (announce, mut reaches_store) = watch::channel(false);
        let probing = async {
            loop {
                // One lost shard is lost to every gateway, and no reason to take this one out.
                let is_reached = self.has_answer.swap(false, Relaxed)
                    || reaches_one_of(1, gateway, store).await
                    || reaches_one_of(limits::PROBED_SHARDS, gateway, store).await
                    || reaches_one_of(limits::PROBED_SHARDS, gateway, store).await;
                announce.send_replace(is_reached);
                sleep(if is_reached { limits::PROBE_PERIOD } else { limits::TIDYING_PERIOD }).await;
            }
        };
        let reviewing = async {
            loop {
                _ = timeout(limits::TIDYING_PERIOD, reaches_store.changed()).await;
                let is_ready = *reaches_store.borrow()
                    && !gateway.budget.is_exhausted()
                    && gateway.holds_current_keys();
                ready.send_if_modified(|ready| std::mem::replace(ready, is_ready) != is_ready);
            }
        };
        future::join(probing, reviewing).await.0
    }
}

/// Whether any of so many shards, drawn by chance, answers. A balancer sends no calls to a gateway
/// that is not ready, and may send none to one that is, so it has to find out for itself.
async fn reaches_one_of(shards: usize, gateway: &Gateway, store: &StoreClient) -> bool {
    let epoch = gateway.window.borrow().newest().epoch;
    let probe = |_| {
        let found = store.look_up(Nullifier(Element::truncating(rand::random())), epoch..=epoch);
        // A store that is too busy is there, and as busy for every gateway.
        found.map(|found| (found != Err(Unavailable::NoMajority)).then_some(()).ok_or(()))
    };
    select_ok((0..shards).map(probe)).await.is_ok()
}
