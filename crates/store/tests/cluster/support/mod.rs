//! A ledger and store nodes in one process, on real sockets and real files.

pub mod calls;
pub mod device;
mod distance;
mod sealed;
pub mod thin;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_ledger_client::{LedgerClient, Peer};
use quietmeter_protocol::{Deployment, HeadKey, Money};
use quietmeter_shardmap::{Command, NodeId, NodeSpec, ShardMap, Topology};
use quietmeter_store_client::{Audit, StoreClient};
use quietmeter_testkit::{PATIENCE, free_address, until};
use quietmeter_transport::{Authority, Credentials, Role};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use self::device::Device;
use self::thin::Line;

const HEAD_SEED: [u8; 32] = [1; 32];

#[derive(Clone)]
pub struct Plan {
    pub stores: usize,
    pub replicas: u8,
    pub shards: Option<u32>,
    pub epoch: Duration,
    pub lifetime: u32,
    pub replace_after: Duration,
    pub scrub_interval: Duration,
    /// One for each region, from anywhere. With none there is a region for each replica, and no delay.
    pub round_trips: Vec<Duration>,
    /// Carries the links to the first stores, in place of any delay.
    pub line: Option<Arc<Line>>,
    /// The first stores end without closing their links.
    pub hides_ends: bool,
    /// Puts each of the first stores on a [`Device`].
    pub devices: bool,
    /// With devices only: how far past the ledger's epoch a claim may be.
    pub epochs_ahead: u32,
}

impl Default for Plan {
    fn default() -> Self {
        let day = Duration::from_secs(86_400);
        Self {
            stores: 3,
            replicas: 3,
            shards: Some(6),
            epoch: day,
            lifetime: 365,
            replace_after: day,
            scrub_interval: Duration::from_secs(1),
            round_trips: Vec::new(),
            line: None,
            hides_ends: false,
            devices: false,
            epochs_ahead: quietmeter_store::EPOCHS_AHEAD,
        }
    }
}

pub struct Running {
    pub ready: watch::Receiver<bool>,
    pub task: JoinHandle<anyhow::Result<()>>,
    shutdown: DropGuard,
}

impl Running {
    fn spawn<F>(run: impl FnOnce(watch::Sender<bool>, CancellationToken) -> F) -> Self
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let ((announce, ready), shutdown) = (watch::channel(false), CancellationToken::new());
        let task = tokio::spawn(run(announce, shutdown.clone()));
        Self { ready, task, shutdown: shutdown.drop_guard() }
    }

    async fn stop(self) {
        drop(self.shutdown);
        self.task.await.unwrap().unwrap();
    }
}

pub struct Store {
    pub spec: NodeSpec,
    pub running: Option<Running>,
    listen: String,
}

impl Store {
    fn new(
        spec: NodeSpec,
        round_trip: Option<Duration>,
        line: Option<Arc<Line>>,
        hides_end: bool,
    ) -> Self {
        let mut listen = spec.address.clone();
        if let Some(line) = line {
            listen = free_address();
            distance::relay(&spec.address, listen.clone(), |caller, node| line.carry(caller, node));
        } else if hides_end {
            listen = free_address();
            distance::relay(&spec.address, listen.clone(), distance::hide_end);
        } else if let Some(round_trip) = round_trip.filter(|round_trip| !round_trip.is_zero()) {
            listen = free_address();
            let delay = move |mut caller, node| async move {
                distance::delay(&mut caller, node, round_trip).await
            };
            distance::relay(&spec.address, listen.clone(), delay);
        }
        Self { spec, running: None, listen }
    }
}

pub struct Cluster {
    pub stores: Vec<Store>,
    pub devices: Vec<Device>,
    pub authority: Authority,
    /// With the operator's rights.
    pub ledger: LedgerClient,
    pub maps: watch::Receiver<Arc<ShardMap>>,
    ledger_nodes: Vec<Running>,
    ledger_peers: Vec<Peer>,
    plan: Plan,
    dir: TempDir,
}

impl Cluster {
    pub async fn start(plan: Plan) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let (authority, dir) = (Authority::generate().unwrap(), TempDir::new().unwrap());
        let peer = |index| Peer { name: format!("ledger-{index}"), address: free_address() };
        let ledger_peers: Vec<Peer> = (0..3).map(peer).collect();
        let config = |node| ledger_config(&plan, &authority, &ledger_peers, &dir, node);
        let ledger_nodes = (0..3).map(config).map(run_ledger).collect();

        let operator = authority.credentials("operator", Role::Operator).unwrap();
        let ledger = LedgerClient::new(operator, ledger_peers.clone()).with_patience(PATIENCE);
        let regions = plan.round_trips.len().max(plan.replicas.into());
        let store = |index| {
            Store::new(
                spec(index, regions),
                plan.round_trips.get(index % regions).copied(),
                plan.line.clone(),
                plan.hides_ends,
            )
        };
        let stores: Vec<Store> = (0..plan.stores).map(store).collect();
        let nodes = stores.iter().map(|store| store.spec.clone()).collect();
        let Plan { replicas, shards, .. } = plan;
        ledger.found(Topology { nodes, replicas, shards, round_trips: Vec::new() }).await.unwrap();
        let maps = ledger.watch_map().await;

        let mut cluster = Self {
            devices: stores.iter().filter(|_| plan.devices).map(|_| Device::default()).collect(),
            stores,
            authority,
            ledger,
            maps,
            ledger_nodes,
            ledger_peers,
            plan: plan.clone(),
            dir,
        };
        (0..plan.stores).for_each(|index| cluster.start_store(index));
        cluster.until_caught_up().await;
        cluster
    }

    pub fn credentials(&self, name: &str, role: Role) -> Credentials {
        self.authority.credentials(name, role).unwrap()
    }

    pub fn data_dir(&self, index: usize) -> PathBuf {
        self.dir.path().join(&self.stores[index].spec.name)
    }

    pub fn config(&self, index: usize) -> quietmeter_store::Config {
        let spec = &self.stores[index].spec;
        let credentials = self.credentials(&spec.name, Role::Store);
        quietmeter_store::Config {
            ledger: LedgerClient::new(credentials.clone(), self.ledger_peers.clone()),
            credentials,
            listen: self.stores[index].listen.clone(),
            address: spec.address.clone(),
            deployment: deployment(&self.plan),
            data_dir: self.data_dir(index),
            scrub_interval: self.plan.scrub_interval,
        }
    }

    pub fn run(config: quietmeter_store::Config) -> Running {
        Running::spawn(|ready, shutdown| quietmeter_store::run(config, ready, shutdown))
    }

    pub fn start_store(&mut self, index: usize) {
        let config = self.config(index);
        self.stores[index].running = Some(match self.devices.get(index) {
            Some(device) => Running::spawn(|ready, shutdown| {
                quietmeter_store::run_on(
                    device.mount(),
                    self.plan.epochs_ahead,
                    config,
                    ready,
                    shutdown,
                )
            }),
            None => Self::run(config),
        });
    }

    pub async fn stop_store(&mut self, index: usize) {
        self.stores[index].running.take().expect("it was running").stop().await;
    }

    /// At one moment, so that none is benched meanwhile.
    pub async fn stop_stores(&mut self, indexes: &[usize]) {
        let running = indexes.iter().map(|at| self.stores[*at].running.take().expect("it ran"));
        let tasks: Vec<_> = running.map(|Running { task, .. }| task).collect();
        for task in tasks {
            task.await.unwrap().unwrap();
        }
    }

    /// As if a process had started on the stopped node's disk, and crashed at once.
    pub async fn crash_on_start(&mut self, index: usize) {
        let node = NodeId(index as u32);
        let after = self.maps.borrow().node(node).unwrap().incarnation;
        let start = Command::Show { node, nonce: 1, after, showing: Default::default() };
        let version = self.config(index).ledger.change_map(start).await.unwrap();
        self.maps.wait_for(|map| map.version() >= version).await.unwrap();
    }

    pub async fn add_store(&mut self) -> usize {
        let index = self.stores.len();
        let spec = spec(index, self.maps.borrow().replicas());
        self.stores.push(Store::new(spec.clone(), None, None, false));
        self.start_store(index);
        self.ledger.change_map(Command::Add(spec)).await.unwrap();
        index
    }

    pub fn ledger_config(&self, node: usize) -> quietmeter_ledger::Config {
        ledger_config(&self.plan, &self.authority, &self.ledger_peers, &self.dir, node)
    }

    pub fn start_ledger(&mut self) {
        self.ledger_nodes = (0..3).map(|node| run_ledger(self.ledger_config(node))).collect();
    }

    pub async fn stop_ledger(&mut self) {
        for node in self.ledger_nodes.drain(..) {
            node.stop().await;
        }
    }

    pub fn is_ready(&self, index: usize) -> bool {
        let Some(running) = &self.stores[index].running else { return false };
        assert!(!running.task.is_finished(), "store-{index} has stopped by itself");
        *running.ready.borrow()
    }

    pub fn seats(&self, index: usize) -> usize {
        self.maps.borrow().shards_of(NodeId(index as u32)).count()
    }

    /// Every running store is ready, and no seat is being filled.
    pub async fn until_caught_up(&self) {
        let running = || (0..self.stores.len()).filter(|&at| self.stores[at].running.is_some());
        until("every store has caught up", async || {
            running().all(|index| self.is_ready(index))
                && self.maps.borrow().shards().all(|(_, shard)| shard.is_caught_up())
        })
        .await;
    }

    pub async fn gateway(&self) -> StoreClient {
        let credentials = self.credentials("gateway", Role::Gateway);
        let config = quietmeter_store_client::Config {
            credentials,
            maps: self.maps.clone(),
            store_key: [2; 32],
        };
        let client = StoreClient::start(config).unwrap();
        client.ready().await;
        client
    }

    pub async fn audit(&self) -> Audit {
        let operator = self.credentials("operator", Role::Operator);
        quietmeter_store_client::audit(&operator, self.maps.clone()).await.unwrap()
    }
}

fn ledger_config(
    plan: &Plan,
    authority: &Authority,
    peers: &[Peer],
    dir: &TempDir,
    node: usize,
) -> quietmeter_ledger::Config {
    let Peer { name, address } = &peers[node];
    quietmeter_ledger::Config {
        moved: watch::channel(Vec::new()).1,
        credentials: authority.credentials(name, Role::Ledger).unwrap(),
        listen: address.clone(),
        billing_listen: None,
        peers: peers.to_vec(),
        data_dir: dir.path().join(name),
        deployment: deployment(plan),
        head_key: HeadKey::from_seed(&HEAD_SEED),
        root_interval: Duration::from_millis(100),
        replace_after: plan.replace_after,
        deposits: Money::ZERO..=Money::MAX,
        scrub_interval: Duration::from_hours(1),
        threads: 1,
    }
}

fn run_ledger(config: quietmeter_ledger::Config) -> Running {
    Running::spawn(|ready, shutdown| quietmeter_ledger::run(config, ready, shutdown))
}

fn spec(index: usize, regions: usize) -> NodeSpec {
    let region = format!("r{}", index % regions);
    NodeSpec { name: format!("store-{index}"), region, address: free_address() }
}

fn deployment(plan: &Plan) -> Deployment {
    Deployment {
        version: Deployment::VERSION,
        refund_key: [0; 32],
        head_key: HeadKey::from_seed(&HEAD_SEED).public(),
        verifying_key: Vec::new(),
        proving_key_sha256: [0; 32],
        reserve_tiers: vec![Money::MAX],
        lookbacks: vec![1, plan.lifetime],
        epoch_ms: plan.epoch.as_millis() as u64,
    }
}
