//! What a wallet does before a sealed call leaves: it has the period's key, and picks a relay.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Request;
use quietmeter_deploy::{Bundle, Cluster, Node, NodeRole};
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::{AGAIN_HEADER, SEALED_PATH, SEALING_KEYS_PATH, URGENT_HEADER};
use quietmeter_seal::{ReplyReader, SealingKey};
use rand::seq::IteratorRandom;
use tokio::sync::watch;

use super::{Health, Route};

const HINTS: [&str; 2] = [URGENT_HEADER, AGAIN_HEADER];
const KEY_POLL: Duration = Duration::from_secs(1);

/// Relays are named by their position in `all`.
pub struct Relays {
    pub all: Vec<Relay>,
    key: watch::Receiver<Arc<SealingKey>>,
}

pub struct Relay {
    pub node: Node,
    pub route: Route,
    health: Health,
    /// The URLs among which it shares the sectors.
    gateways: Vec<String>,
}

impl Relay {
    /// Any sector that it sends to this gateway.
    pub fn sector_for(&self, gateway: &Node) -> Option<Sector> {
        let url = gateway.url();
        let leads_there =
            |sector: &Sector| self.gateways[sector.run_among(self.gateways.len())] == url;
        Sector::all().filter(leads_there).choose(&mut rand::rng())
    }
}

/// A request as a relay gets it.
pub struct Sealed {
    pub relay: usize,
    /// The number of the key that sealed it.
    pub key: u64,
    pub path: String,
    /// Asks for any gateway but the sector's own.
    pub is_detour: bool,
    /// What else it tells the relay.
    pub(super) hints: Vec<&'static str>,
    pub bytes: Vec<u8>,
    pub reader: ReplyReader,
}

impl Relays {
    pub async fn start(cluster: &Cluster) -> Result<Self> {
        Self::among(NodeRole::Relay, cluster).await
    }

    /// Gateways take sealed calls as relays do, so either `role` will serve.
    pub async fn among(role: NodeRole, cluster: &Cluster) -> Result<Self> {
        let Cluster { topology, deployment, .. } = cluster;
        let relay = |node: &Node| -> Result<_> {
            let upstream = Bundle::open(&cluster.bundle_path(&node.name))?.settings.upstream;
            let gateways = upstream.map_or_else(|| vec![node.url()], |it| it.gateways);
            Ok(Relay {
                gateways,
                route: Route::to(node)?,
                health: Health::watch(node),
                node: node.clone(),
            })
        };
        let all: Vec<_> = topology.with_role(role).map(relay).collect::<Result<_>>()?;
        ensure!(!all.is_empty(), "sealed calls need a node with role `relay` in the topology");
        let routes: Vec<_> = all.iter().map(|relay| relay.route.clone()).collect();
        let (id, head_key) = (deployment.id(), deployment.head_key);
        let fetch = move || {
            let route = routes[rand::random_range(0..routes.len())].clone();
            async move {
                let document = tokio::time::timeout(KEY_POLL, get(&route, SEALING_KEYS_PATH)).await;
                anyhow::Ok(Arc::new(SealingKey::verify(&document??, &id, &head_key)?))
            }
        };
        let first = crate::eventually("a relay has a key", async || Ok(fetch().await.ok())).await?;
        let (publish, key) = watch::channel(first);
        tokio::spawn(async move {
            while !publish.is_closed() {
                tokio::time::sleep(KEY_POLL).await;
                // A relay that has just woken may still have an older one.
                let is_newer = |key: &Arc<SealingKey>| key.number() > publish.borrow().number();
                fetch().await.ok().filter(is_newer).map(|key| publish.send_replace(key));
            }
        });
        Ok(Self { all, key })
    }

    /// Whether any relay of this region is ready.
    pub fn serve(&self, region: &str) -> bool {
        self.all.iter().any(|relay| *relay.node.region == *region && relay.health.is_ready())
    }

    /// A relay in the region of `gateway`, or any if none there is ready. It is the `shunned` one only
    /// if no other is ready. Where gateways stand in for relays, it is `gateway` itself.
    pub fn near(&self, gateway: &Node, shunned: Option<usize>) -> usize {
        let is_ready = |at: &usize| self.all[*at].health.is_ready() && Some(*at) != shunned;
        let ready = || (0..self.all.len()).filter(is_ready);
        let near = || ready().filter(|at| self.all[*at].node.region == gateway.region);
        (near().find(|at| self.all[*at].node.name == gateway.name))
            .or_else(|| near().choose(&mut rand::rng()))
            .or_else(|| ready().choose(&mut rand::rng()))
            .unwrap_or(shunned.unwrap_or(0))
    }

    /// Any that is ready, and not in the region of this `relay`.
    pub fn far_from(&self, relay: usize) -> Option<usize> {
        let region = &self.all[relay].node.region;
        let is_far = |it: &Relay| it.node.region != *region && it.health.is_ready();
        (0..self.all.len()).filter(|at| is_far(&self.all[*at])).choose(&mut rand::rng())
    }

    pub fn seal(
        &self,
        request: &Request<Bytes>,
        relay: usize,
        sector: Sector,
        is_detour: bool,
    ) -> Sealed {
        let (key, target) = (self.key.borrow().clone(), request.uri().to_string());
        let headers = request.headers().iter().map(|(name, it)| (name.as_str(), it.as_bytes()));
        let headers = headers.filter(|(name, _)| !HINTS.contains(name));
        let (bytes, reader) = key.seal(request.method().as_str(), &target, headers, request.body());
        let hints = HINTS.into_iter().filter(|it| request.headers().contains_key(*it)).collect();
        let path = format!("{SEALED_PATH}/{:02}", sector.number());
        Sealed { relay, key: key.number(), path, is_detour, hints, bytes, reader }
    }
}

async fn get(route: &Route, path: &str) -> Result<Vec<u8>> {
    let (client, mut body) = (route.multiplex(()).await?, Vec::new());
    let mut stream = client.request(route.head("GET", path), true)?;
    let status = stream.head().await?.status();
    while stream.read(&mut body).await? {}
    Some(body).filter(|_| status == Some(200)).context("the relay has no key yet")
}
