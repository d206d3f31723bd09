//! The topology of a cluster on one machine.

use std::collections::HashSet;
use std::num::NonZeroU32;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use quietmeter_deploy::{
    Address, Backend, Cluster, Credit, Memory, Name, Node, NodeRole, Store, Tls, Topology, Urls,
    files,
};
use quietmeter_protocol::Provider;
use quietmeter_shardmap::least_shards;

use super::{Server, ports};
use crate::process;

const LEDGER_NODES: usize = 3;
const PRICES: &str = "prices.toml";
const BACKEND_KEY: &str = "backend.key";

#[derive(Clone, Debug)]
pub struct Shape {
    pub gateways: usize,
    pub stores: usize,
    pub relays: usize,
    /// For every relay.
    pub calls_per_address: Option<NonZeroUsize>,
    pub regions: usize,
    pub credit: Credit,
    pub provider: Provider,
    pub store: Store,
    /// An OpenAI-compatible server in place of the simulated one.
    pub backend_url: Option<String>,
    /// Others that make a pool with it.
    pub more_backend_urls: Vec<String>,
    /// How many simulated ones make the pool otherwise.
    pub backends: usize,
    pub backend_key_file: Option<PathBuf>,
    /// How many calls each of those runs at once, if callers are to take turns.
    pub max_calls: Option<NonZeroU32>,
    /// What a new price file says of the backend.
    pub server: Server,
    /// How the simulated backend behaves.
    pub simulate: Option<String>,
    /// Whether gateways speak HTTP/2 to it.
    pub simulate_http2: bool,
    /// For every gateway and relay.
    pub tls: Option<Tls>,
    /// For each gateway.
    pub memory: Option<Memory>,
    /// For each gateway, and for the simulated backend.
    pub threads: NonZeroUsize,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            gateways: 2,
            stores: 3,
            relays: 1,
            calls_per_address: None,
            regions: 3,
            credit: Credit::default(),
            provider: Provider::default(),
            store: Store::default(),
            backend_url: None,
            more_backend_urls: Vec::new(),
            backends: 1,
            memory: None,
            backend_key_file: None,
            max_calls: None,
            server: Server::Simulated,
            simulate: None,
            simulate_http2: false,
            tls: None,
            threads: NonZeroUsize::new(process::cores() / 8).unwrap_or(NonZeroUsize::MIN),
        }
    }
}

impl Shape {
    /// With homes, and in each region a gateway, a relay and enough store nodes for one.
    pub fn with_homes(mut self) -> Self {
        self.store.homes = Some(true);
        self.stores = self.stores.max(self.regions * usize::from(self.store.replicas));
        self.gateways = self.gateways.max(self.regions);
        self.relays = self.relays.max(self.regions);
        self
    }

    /// Asks a real backend what it is, unless `directory` already has a price file.
    pub async fn meet_backend(&mut self, directory: &Path) {
        if !directory.join(PRICES).exists() {
            let urls = self.backend_url.iter().chain(&self.more_backend_urls);
            let met = Server::of_pool(urls, self.backend_key_file.as_deref()).await;
            self.server = met.unwrap_or(self.server);
        }
    }

    /// Writes the topology and the files that it names into `directory`, which must be absolute.
    pub fn write(&self, directory: &Path) -> Result<()> {
        let replicas = self.store.replicas;
        ensure!(self.gateways > 0 && self.regions > 0, "a cluster needs a gateway and a region");
        ensure!(self.stores >= replicas.into(), "{replicas} replicas need {replicas} store nodes");
        quietmeter_files::make_private_dir(directory)?;
        let roles = [
            (NodeRole::Gateway, self.gateways),
            (NodeRole::Store, self.stores),
            (NodeRole::Ledger, LEDGER_NODES),
            (NodeRole::Relay, self.relays),
            (NodeRole::Backend, if self.backend_url.is_none() { self.backends } else { 0 }),
        ];
        let count: usize = roles.iter().map(|(_, count)| count).sum();
        let ports = ports::reserve(directory, 2 * count + LEDGER_NODES)?;
        let mut addresses = ports.into_iter().map(Address::loopback);
        let mut nodes = Vec::new();
        for (role, count) in roles {
            for index in 0..count {
                let mut node = node(role, index, index % self.regions, &mut addresses)?;
                let serves_calls = matches!(role, NodeRole::Gateway | NodeRole::Backend);
                node.threads = serves_calls.then_some(self.threads).or(node.threads);
                let is_public = matches!(role, NodeRole::Gateway | NodeRole::Relay);
                node.tls = self.tls.clone().filter(|_| is_public);
                node.calls_per_address = self.calls_per_address.filter(|_| role == NodeRole::Relay);
                node.memory =
                    self.memory.filter(|_| matches!(role, NodeRole::Gateway | NodeRole::Relay));
                if self.store.homes == Some(true) && role == NodeRole::Store {
                    let zone = index / self.regions % usize::from(replicas);
                    node.zone = Name::try_from(format!("z{zone}")).ok();
                }
                nodes.push(node);
            }
        }

        let (url, key_file) = match &self.backend_url {
            Some(url) => (
                [url].into_iter().chain(&self.more_backend_urls).cloned().collect(),
                self.backend_key_file.clone(),
            ),
            None => {
                // A key that was put here beforehand may be the only copy of a real one.
                if !directory.join(BACKEND_KEY).exists() {
                    let key = format!("sim-{}\n", hex::encode(rand::random::<[u8; 16]>()));
                    files::create(&directory.join(BACKEND_KEY), key)?;
                }
                let scheme = if self.simulate_http2 { "h2c" } else { "http" };
                let simulated = nodes.iter().filter(|node| node.role == NodeRole::Backend);
                (
                    simulated.map(|node| format!("{scheme}://{}", node.address)).collect(),
                    Some(BACKEND_KEY.into()),
                )
            }
        };
        // A price table that was put here beforehand is the one to use.
        if !directory.join(PRICES).exists() {
            files::write(
                &directory.join(PRICES),
                self.server.price_file(self.backend_url.is_some()),
            )?;
        }
        let topology = Topology {
            version: 1,
            prices: PRICES.into(),
            provider: self.provider.name.clone(),
            checkout: self.provider.checkout.clone(),
            backend: Backend {
                url: Urls(url),
                key_file,
                max_calls: self.max_calls,
                simulate: self.simulate.clone(),
                ..Backend::default()
            },
            pools: Vec::new(),
            credit: self.credit.clone(),
            // A cluster on one machine will not grow far.
            store: Store {
                shards: self
                    .store
                    .shards
                    .or(NonZeroU32::new(least_shards(self.stores, self.store.replicas))),
                ..self.store.clone()
            },
            deposits: Default::default(),
            stablecoin: None,
            nodes,
            round_trips: Vec::new(),
            relays: Vec::new(),
        };
        topology.write(&Cluster::topology_path(directory))
    }
}

/// Adds a node to the topology of a local cluster, and returns its name.
pub(crate) fn grow(
    topology: &mut Topology,
    directory: &Path,
    role: NodeRole,
    region: Option<usize>,
) -> Result<String> {
    let regions = topology.nodes.iter().map(|node| &node.region).collect::<HashSet<_>>().len();
    let mut addresses = ports::reserve(directory, 3)?.into_iter().map(Address::loopback);
    let index = topology.with_role(role).count();
    let node = node(role, index, region.unwrap_or(index % regions), &mut addresses)?;
    let name = node.name.to_string();
    topology.nodes.push(node);
    Ok(name)
}

/// Takes two addresses, and a third for a ledger node.
fn node(
    role: NodeRole,
    index: usize,
    region: usize,
    addresses: &mut impl Iterator<Item = Address>,
) -> Result<Node> {
    let name = |text: String| Name::try_from(text).map_err(|cause| anyhow!(cause));
    let mut address = || addresses.next().expect("enough ports were reserved");
    let (own, region) = (name(format!("{role}-{index}"))?, name(format!("r{region}"))?);
    let mut node = Node::new(own, role, region, address(), address());
    node.threads = (role == NodeRole::Relay).then_some(NonZeroUsize::MIN);
    node.billing = (role == NodeRole::Ledger).then(address);
    Ok(node)
}
