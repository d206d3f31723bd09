//! Ledger nodes in this process, each with its own threads, port and disk.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use quietmeter_ledger::Config;
use quietmeter_ledger_client::{Deposit, KeeperConfig, LedgerClient, Peer, Phase};
use quietmeter_protocol::{Commitment, Deployment, DepositCode, Element, HeadKey, Money};
use quietmeter_shardmap::{NodeSpec, Topology};
use quietmeter_testkit::{PATIENCE, eventually, free_address, until};
use quietmeter_transport::{Authority, Role};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub const DAY_MS: u64 = 86_400_000;

pub struct Cluster {
    pub authority: Authority,
    pub deployment: Deployment,
    pub head_key: HeadKey,
    pub peers: Vec<Peer>,

    pub root_interval: Duration,
    pub replace_after: Duration,
    pub deposits: RangeInclusive<Money>,
    pub scrub_interval: Duration,
    /// Where the first node serves the billing API.
    pub billing: Option<String>,
    /// For each node, the addresses at which it looks for the others, if not their own.
    pub moved: Vec<watch::Sender<Vec<Peer>>>,
    /// Whether the keepers are started with the next ledger node.
    pub has_a_store: bool,
    pub keepers: Vec<Keeper>,
    running: Vec<Option<Running>>,
    pub directory: TempDir,
}

struct Running {
    ready: watch::Receiver<bool>,
    stop: CancellationToken,
    task: JoinHandle<anyhow::Result<()>>,
}

pub struct Keeper {
    pub running: Option<(LedgerClient, AbortOnDropHandle<()>)>,
    pub disk: TempDir,
    /// If not that of [`topology`].
    pub address: Option<String>,
    pub map_milestone: Option<bytes::Bytes>,
}

impl Default for Keeper {
    fn default() -> Self {
        Self { running: None, disk: TempDir::new().unwrap(), address: None, map_milestone: None }
    }
}

pub fn head_key() -> HeadKey {
    HeadKey::from_seed(&[7; 32])
}

pub fn topology(stores: usize) -> Topology {
    let node = |i| NodeSpec {
        name: format!("store-{i}"),
        region: format!("r{}", i % 3),
        address: format!("store-{i}.invalid:1"),
    };
    Topology {
        nodes: (0..stores).map(node).collect(),
        replicas: 3,
        shards: None,
        round_trips: vec![],
    }
}

impl Cluster {
    /// Nothing runs yet.
    pub fn new(nodes: usize, epoch_ms: u64) -> Self {
        let deployment = Deployment {
            version: Deployment::VERSION,
            refund_key: [1; 32],
            head_key: head_key().public(),
            verifying_key: vec![2],
            proving_key_sha256: [3; 32],
            reserve_tiers: vec![Money::MAX],
            lookbacks: vec![1, 4],
            epoch_ms,
        };
        let mut cluster = Self {
            authority: Authority::generate().unwrap(),
            deployment,
            head_key: head_key(),
            peers: Vec::new(),

            root_interval: Duration::from_millis(5),
            replace_after: Duration::from_mins(5),
            deposits: Money::ZERO..=Money::MAX,
            scrub_interval: Duration::from_millis(500),
            billing: None,
            moved: Vec::new(),
            has_a_store: true,
            keepers: <[Keeper; 3]>::default().into(),
            running: Vec::new(),
            directory: TempDir::new().unwrap(),
        };
        (0..nodes).for_each(|_| drop(cluster.add_peer()));
        cluster
    }

    pub async fn founded(nodes: usize) -> Self {
        let mut cluster = Self::new(nodes, DAY_MS);
        cluster.found(3).await;
        // A node that joins may hear the keepers before a peer, and then has the map's version leap.
        // It serves the map only once that is over (M3).
        for node in 0..nodes {
            cluster.operator_at(node).watch_map().await;
        }
        cluster
    }

    pub async fn found(&mut self, stores: usize) {
        self.keepers.resize_with(stores, Keeper::default);
        self.start_all();
        self.operator().found(topology(stores)).await.unwrap();
        // Founding does not wait for the keepers. A ledger that is lost while only one of them has its
        // record rightly takes the others' disks for lost, and waits for the operator.
        let has_record = |keeper: &&Keeper| {
            let slots = [0, 1].map(|at| keeper.disk.path().join(format!("keeper-record-{at}")));
            slots.iter().all(|slot| fs::metadata(slot).is_ok_and(|it| it.len() > 0))
        };
        until("the keepers' first records", async || {
            !self.has_a_store || self.keepers.iter().filter(has_record).count() == stores.min(6)
        })
        .await;
    }

    pub fn add_peer(&mut self) -> Peer {
        let peer = Peer { name: format!("ledger-{}", self.peers.len()), address: free_address() };
        self.peers.push(peer.clone());

        self.moved.push(watch::Sender::default());
        self.running.push(None);
        peer
    }

    pub fn file(&self, node: usize) -> PathBuf {
        self.config(node).data_dir.join("ledger.redb")
    }

    pub fn config(&self, node: usize) -> Config {
        let Peer { name, address } = &self.peers[node];
        Config {
            credentials: self.authority.credentials(name, Role::Ledger).unwrap(),
            listen: address.clone(),
            billing_listen: self.billing.clone().filter(|_| node == 0),
            peers: self.peers.clone(),
            moved: self.moved[node].subscribe(),
            data_dir: self.directory.path().join(name),
            deployment: self.deployment.clone(),
            head_key: self.head_key.clone(),
            root_interval: self.root_interval,
            replace_after: self.replace_after,
            deposits: self.deposits.clone(),
            scrub_interval: self.scrub_interval,
            threads: 1,
        }
    }

    pub fn start(&mut self, node: usize) {
        let ((report, ready), stop) = (watch::channel(false), CancellationToken::new());
        let task = tokio::spawn(quietmeter_ledger::run(self.config(node), report, stop.clone()));
        for number in 0..self.keepers.len() {
            match &self.keepers[number].running {
                Some((client, _)) => client.configure(self.peers.clone()),
                None if self.has_a_store => self.start_keeper(number),
                None => {}
            }
        }
        assert!(self.running[node].replace(Running { ready, stop, task }).is_none());
    }

    /// Starts, as a new process would, the part of a store node that keeps the ledger's record.
    pub fn start_keeper(&mut self, number: usize) {
        let (client, keeper) =
            (self.client(&format!("store-{number}"), Role::Store), &mut self.keepers[number]);
        let config = KeeperConfig {
            data_dir: keeper.disk.path().into(),
            deployment: self.deployment.clone(),
            address: keeper.address.clone().unwrap_or(format!("store-{number}.invalid:1")),
            scrub_interval: Duration::from_hours(1),
            process: rand::random(),
            stopped: None,
            map_milestone: tokio::sync::watch::channel(keeper.map_milestone.clone()).1,
        };
        keeper.running =
            Some((client.clone(), AbortOnDropHandle::new(tokio::spawn(client.keep(config)))));
    }

    /// They stay down until each is started, or `has_a_store` is set again.
    pub fn stop_keepers(&mut self) {
        self.has_a_store = false;
        self.keepers.iter_mut().for_each(|keeper| keeper.running = None);
    }

    /// Starts a restored ledger, and has each store node show an empty disk.
    pub async fn start_restored(&mut self) {
        self.start_all();
        self.muster().await;
    }

    pub async fn muster(&self) {
        for number in 0..3 {
            crate::showing::show(self, number, Default::default()).await.unwrap();
        }
    }

    pub fn start_all(&mut self) {
        (0..self.peers.len()).for_each(|node| self.start(node));
    }

    pub async fn stop(&mut self, node: usize) {
        let running = self.running[node].take().unwrap();
        running.stop.cancel();
        running.task.await.unwrap().unwrap();
    }

    pub async fn stop_all(&mut self) {
        self.running.iter().flatten().for_each(|running| running.stop.cancel());
        for running in self.running.iter_mut().filter_map(Option::take) {
            running.task.await.unwrap().unwrap();
        }
    }

    pub fn wipe(&self, node: usize) {
        fs::remove_dir_all(self.config(node).data_dir).unwrap();
    }

    pub async fn ready(&mut self, node: usize) {
        let running = self.running[node].as_mut().unwrap();
        let ready = tokio::time::timeout(PATIENCE, running.ready.wait_for(|ready| *ready)).await;
        match ready.map(|ready| ready.is_ok()) {
            Ok(true) => {}
            Ok(false) => panic!("node {node} ended: {:?}", (&mut running.task).await),
            Err(_) => panic!("node {node} is not ready: {:?}", self.operator().phases().await),
        }
    }

    pub async fn all_ready(&mut self) {
        for node in 0..self.peers.len() {
            if self.running[node].is_some() {
                self.ready(node).await;
            }
        }
    }

    /// Waits until `node` says that it is rejoining, for a reason that contains `text`.
    pub async fn waits_because(&self, node: usize, text: &str) {
        let client = self.operator_at(node);
        eventually(text, async || match client.phases().await.pop()?.1 {
            Ok(Phase::Rejoining(cause)) => cause.contains(text).then_some(()),
            Ok(phase) if phase.is_serving() => panic!("node {node} serves"),
            _ => None,
        })
        .await;
    }

    pub async fn leader(&self) -> usize {
        let client = self.operator();
        let leads = |(_, phase): &(_, Result<Phase, _>)| matches!(phase, Ok(Phase::Leading));
        eventually("a leader", async || client.phases().await.iter().position(leads)).await
    }

    /// Waits until the leader has noted when `epoch` began.
    pub async fn dated(&self, epoch: u32) {
        let client = self.operator();
        eventually("a date", async || client.calendar().await.ok()?.starts.get(&epoch).copied())
            .await;
    }

    pub fn client(&self, name: &str, role: Role) -> LedgerClient {
        let credentials = self.authority.credentials(name, role).unwrap();
        LedgerClient::new(credentials, self.peers.clone()).with_patience(PATIENCE)
    }

    pub fn operator(&self) -> LedgerClient {
        self.client("operator", Role::Operator)
    }

    pub fn operator_at(&self, node: usize) -> LedgerClient {
        let credentials = self.authority.credentials("operator", Role::Operator).unwrap();
        LedgerClient::new(credentials, vec![self.peers[node].clone()]).with_patience(PATIENCE)
    }

    pub fn code(&self, number: u64, opened: u32) -> DepositCode {
        DepositCode::new(&self.deployment.id(), Commitment(Element::from(number)), opened)
    }

    /// The deposit with this number: a code of epoch 1, and one nano-dollar more than the number.
    pub fn deposit(&self, number: u64) -> Deposit {
        Deposit { code: self.code(number, 1), amount: Money::from_nanos(number + 1).unwrap() }
    }

    /// Makes these deposits, and checks that each gets its own number as its position.
    pub async fn fund(&self, numbers: std::ops::Range<u64>) {
        let deposits: Vec<Deposit> = numbers.clone().map(|number| self.deposit(number)).collect();
        let outcomes = self.operator().deposit_all(&deposits).await.unwrap();
        assert!(outcomes.iter().map(|outcome| outcome.unwrap().index).eq(numbers));
    }

    /// Checks that `node` holds exactly the first `count` deposits, in its totals and in its tiles.
    pub async fn check(&self, node: usize, count: u64) {
        use quietmeter_credit::tree::{Frontier, Leaf, Tiles};
        let client = self.operator_at(node);
        let totals = client.totals().await.unwrap();
        assert_eq!((totals.deposits, totals.deposited), (count, (1..=count).sum::<u64>().into()));

        let mut expected = Frontier::default();
        for Deposit { code, amount } in (0..count).map(|number| self.deposit(number)) {
            expected.append(&Leaf { commitment: code.commitment, amount }, |_, _| ()).unwrap();
        }
        assert_eq!(client.head().await.unwrap().root, expected.root());
        let mut tiles = Tiles::new();
        for tile in Frontier::tiles(count) {
            tiles.insert(tile, client.tile(&tile.to_string()).await.unwrap().unwrap().into());
        }
        assert_eq!(Frontier::from_tiles(count, &tiles).unwrap(), expected);
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running.iter().flatten().for_each(|running| running.stop.cancel());
    }
}
