//! Whether a paying caller who came now would be served, which is what `/readyz` says.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::select_ok;
use quietmeter_protocol::{Element, Nullifier};
use quietmeter_store_client::StoreClient;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Gateway, limits};

#[derive(Default)]
pub struct Readiness {
    /// The last claim found no majority.
    doubts_store: AtomicBool,
}

impl Readiness {
    pub fn store_answered(&self, has_answered: bool) {
        // Read first, since every call comes here from its own thread.
        if self.doubts_store.load(Relaxed) == has_answered {
            self.doubts_store.store(!has_answered, Relaxed);
        }
    }

    /// It never returns.
    pub async fn follow(
        &self,
        gateway: &Gateway,
        store: &StoreClient,
        ready: &watch::Sender<bool>,
    ) {
        loop {
            sleep(limits::TIDYING_PERIOD).await;
            if self.doubts_store.load(Relaxed) && reaches_any_shard(gateway, store).await {
                self.store_answered(true);
            }
            let is_ready = !self.doubts_store.load(Relaxed)
                && !gateway.budget.is_exhausted()
                && gateway.holds_current_keys();
            ready.send_if_modified(|ready| std::mem::replace(ready, is_ready) != is_ready);
        }
    }
}

/// A balancer sends no calls to a gateway that is not ready, so it has to find out for itself. One
/// lost shard is lost to every gateway, and no reason to take this one out.
async fn reaches_any_shard(gateway: &Gateway, store: &StoreClient) -> bool {
    let epoch = gateway.window.borrow().newest().epoch;
    let probe = |_| store.look_up(Nullifier(Element::truncating(rand::random())), epoch..=epoch);
    select_ok((0..limits::PROBED_SHARDS).map(probe)).await.is_ok()
}
