//! Each process of a gateway tells the ledger that it runs. Several may share one bundle, and so one name
//! and one address in the topology.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use futures_util::future::join_all;
use quietmeter_protocol::{Generation, Home};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::LedgerClient;
use crate::client::attempt;
use crate::limits::{ATTEMPT, PRESENCE_EVERY};
use crate::message::{Request, Success};

/// Tells this process from others of its name.
static PROCESS: LazyLock<u64> = LazyLock::new(rand::random);

/// What one process says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The generation that it takes for the present one.
    pub generation: Generation,
    /// The newest for which it has the keys.
    pub newest_seed: Generation,
}

/// By each gateway's name, and a number that its process drew.
pub type Presences = BTreeMap<(String, u64), Presence>;

/// For each revoked name that has since called the ledger, when its newest certificate was issued.
pub type Reissued = BTreeMap<String, u64>;

impl LedgerClient {
    /// Tells every ledger node of this process, for as long as `presence` has a sender. Gateways only.
    pub async fn be_present(self, mut presence: watch::Receiver<Presence>) {
        loop {
            let request = Request::Present(*PROCESS, *presence.borrow_and_update());
            let nodes = self.members.connections();
            join_all(nodes.iter().map(|node| attempt(node, &request, ATTEMPT))).await;
            if let Ok(Err(_)) = timeout(PRESENCE_EVERY, presence.changed()).await {
                return;
            }
        }
    }

    /// Tells every ledger node of the homes that are `unreached`, until that gives `None`. Gateways only.
    pub async fn report_homes(self, unreached: impl Fn() -> Option<BTreeSet<Home>>) {
        while let Some(homes) = unreached() {
            if homes.is_empty() {
                sleep(PRESENCE_EVERY / 5).await;
                continue;
            }
            let (request, nodes) =
                (Request::Unreached(*PROCESS, homes), self.members.connections());
            let told = join_all(nodes.iter().map(|node| attempt(node, &request, PRESENCE_EVERY)));
            tokio::join!(told, sleep(PRESENCE_EVERY));
        }
    }

    /// As far as any ledger node that answers knows. Operators and observers only.
    pub async fn reissued(&self) -> Reissued {
        let (nodes, mut all) = (self.members.connections(), Vec::new());
        let ask = |node| attempt(node, &Request::Reissued, 2 * PRESENCE_EVERY);
        for answer in join_all(nodes.iter().map(ask)).await {
            let Ok(Success::Reissued(known)) = answer else { continue };
            all.extend(known);
        }
        all.sort_unstable();
        all.into_iter().collect()
    }

    /// The processes that any ledger node has heard lately. Operators and observers only.
    pub async fn gateway_processes(&self) -> Presences {
        let (nodes, mut all) = (self.members.connections(), Presences::new());
        let ask = |node| attempt(node, &Request::Presences, 2 * PRESENCE_EVERY);
        for answer in join_all(nodes.iter().map(ask)).await {
            let Ok(Success::Presences(heard)) = answer else { continue };
            for (process, said) in heard {
                // Both only rise, so the higher is the later.
                let known = all.entry(process).or_default();
                known.generation = known.generation.max(said.generation);
                known.newest_seed = known.newest_seed.max(said.newest_seed);
            }
        }
        all
    }
}
