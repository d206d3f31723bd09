//! A cluster on a loopback address of its own, and spends that it accepts.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_credit::PUBLIC_INPUTS;
use quietmeter_forge::Forger;
use quietmeter_gateway::{Backend, BackendPool, Generations, PublicTls};
use quietmeter_ledger_client::{Deposit, LedgerClient, Peer};
use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_protocol::*;
use quietmeter_scheme::{
    Checker, Design, Forge, Forgery, PublicKeys, Recipe, SecretKeys, Trapdoor, refund_key,
};
use quietmeter_shardmap::{NodeSpec, Topology};
use quietmeter_testkit::{PATIENCE, eventually, until};
use quietmeter_transport::{Authority, Role};
use sha2::{Digest, Sha256};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::client::{Call, Reply};

pub const BACKEND_KEY: &str = "sk-backend-0123456789";
pub const BASE_FEE: u64 = 1000;
pub const RESERVE: u64 = 1_000_000_000;
pub const PROVING_KEY: &[u8] = b"stands in for the proving key";
pub const SEED: [u8; 32] = [7; 32];
const LOOKBACKS: [Epoch; 2] = [1, 365];

pub struct Node {
    pub address: String,
    pub shutdown: CancellationToken,
    pub ready: watch::Receiver<bool>,
    task: JoinHandle<anyhow::Result<()>>,
    _stop: DropGuard,
}

impl Node {
    fn start<F>(
        address: &str,
        run: impl FnOnce(watch::Sender<bool>, CancellationToken) -> F,
    ) -> Self
    where
        F: Future<Output = anyhow::Result<()>> + Send + 'static,
    {
        let ((announce, ready), shutdown) = (watch::channel(false), CancellationToken::new());
        let task = tokio::spawn(run(announce, shutdown.clone()));
        Self {
            address: address.into(),
            ready,
            task,
            _stop: shutdown.clone().drop_guard(),
            shutdown,
        }
    }

    async fn ready(mut self) -> Self {
        if soon(self.ready.wait_for(|ready| *ready)).await.is_err() {
            panic!("the node stopped: {:?}", self.task.await);
        }
        self
    }

    pub async fn stop(self) {
        self.shutdown.cancel();
        soon(self.task).await.unwrap().unwrap();
    }
}

/// A generation's setup of spends, with the means to forge them once its keys are published.
pub struct Throwaway {
    pub setup: Setup,
    seed: [u8; 32],
    trapdoor: Trapdoor,
    /// It has no circuit behind it, which saves the time of a setup.
    groth16: Option<Forger>,
}

impl Throwaway {
    pub fn new(scheme: Scheme, seed: [u8; 32]) -> Self {
        let groth16 = (scheme == Scheme::Groth16).then(|| Forger::random(PUBLIC_INPUTS));
        let recipe = Recipe { scheme, design: Design::EverySpend, lookbacks: LOOKBACKS.into() };
        let trapdoor = Trapdoor::random();
        let verifying_key = match &groth16 {
            Some(forger) => forger.verifying_key().to_bytes(),
            None => recipe.set_up(&seed, &trapdoor).unwrap().1.verifying_key,
        };
        let setup = Setup { verifying_key, proving_key_sha256: Sha256::digest(PROVING_KEY).into() };
        Self { setup, seed, trapdoor, groth16 }
    }

    pub fn forger(self, keys: PublicKeys) -> Box<dyn Forge> {
        let keys = SecretKeys::new(keys, &self.seed).unwrap();
        match self.groth16 {
            Some(forger) => Box::new(forger),
            None => quietmeter_forge::forger(&keys, &self.trapdoor).unwrap(),
        }
    }
}

pub struct Rig {
    pub deployment: Deployment,
    pub forger: Box<dyn Forge>,
    checker: Checker,
    /// A note's nullifier and state cannot be chosen. This has what picked each that a claim was given.
    seeds: Mutex<HashMap<Element, Element>>,
    pub ledger: LedgerClient,
    pub prices: watch::Sender<Arc<PriceTable>>,
    pub generations: watch::Sender<Arc<Generations>>,
    /// Those that every gateway is told of.
    pub gateways: watch::Sender<Vec<Peer>>,
    pub backend: Node,
    pub stores: Vec<Node>,
    pub ledger_node: Option<Node>,
    /// The newest head that the test knows of.
    pub head: Head,
    host: String,
    next_port: AtomicU16,
    pub authority: Authority,
    pub peers: Vec<Peer>,
    pub files: tempfile::TempDir,
}

impl Rig {
    /// With one plain gateway in front of the simulated backend.
    pub async fn start() -> (Self, Node) {
        let rig = Self::with_epoch(Duration::from_hours(24)).await;
        let gateway = rig.gateway().await;
        (rig, gateway)
    }

    /// No gateway starts until it has switched to notes.
    pub async fn before_notes() -> Self {
        Self::founded(Scheme::Groth16, Duration::from_hours(24)).await
    }

    pub async fn with_epoch(epoch: Duration) -> Self {
        Self::founded(Scheme::Notes, epoch).await
    }

    async fn founded(scheme: Scheme, epoch: Duration) -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(2..250u8));
        let host = format!("127.{a}.{b}.{c}");
        let (files, spends) = (tempfile::tempdir().unwrap(), Throwaway::new(scheme, SEED));
        let (authority, head_key) = (Authority::generate().unwrap(), HeadKey::from_seed(&SEED));
        let deployment = Deployment {
            version: Deployment::version_for(scheme).unwrap(),
            refund_key: refund_key(scheme, &SEED).unwrap(),
            head_key: head_key.public(),
            verifying_key: spends.setup.verifying_key.clone(),
            proving_key_sha256: spends.setup.proving_key_sha256,
            reserve_tiers: vec![Money::MAX],
            lookbacks: LOOKBACKS.into(),
            epoch_ms: epoch.as_millis() as u64,
        };
        let keys = PublicKeys::first(&deployment);
        let (checker, forger) = (keys.checker().unwrap(), spends.forger(keys));
        let peers = vec![Peer { name: "ledger".into(), address: format!("{host}:7000") }];
        let config = quietmeter_ledger::Config {
            moved: tokio::sync::watch::channel(Vec::new()).1,
            credentials: authority.credentials("ledger", Role::Ledger).unwrap(),
            listen: peers[0].address.clone(),
            billing_listen: None,
            peers: peers.clone(),
            data_dir: files.path().join("ledger"),
            deployment: deployment.clone(),
            head_key,
            root_interval: Duration::from_millis(10),
            replace_after: Duration::from_hours(1),
            deposits: Money::ZERO..=Money::MAX,
            scrub_interval: Duration::from_hours(1),
            threads: 1,
        };
        let ledger_node =
            Node::start(&peers[0].address, |r, s| quietmeter_ledger::run(config, r, s));
        let operator = authority.credentials("operator", Role::Operator).unwrap();
        let ledger = LedgerClient::new(operator, peers.clone()).with_patience(PATIENCE);
        let nodes = [0, 1, 2].map(|n| NodeSpec {
            name: format!("store-{n}"),
            region: format!("r{n}"),
            address: format!("{host}:701{n}"),
        });
        let topology = Topology {
            nodes: nodes.to_vec(),
            replicas: 3,
            shards: Some(4),
            round_trips: Vec::new(),
        };
        ledger.found(topology).await.unwrap();
        let stores = nodes.map(|NodeSpec { name, address, .. }| {
            let credentials = authority.credentials(&name, Role::Store).unwrap();
            let config = quietmeter_store::Config {
                ledger: LedgerClient::new(credentials.clone(), peers.clone()),
                credentials,
                listen: address.clone(),
                address: address.clone(),
                deployment: deployment.clone(),
                data_dir: files.path().join(name),
                scrub_interval: Duration::from_hours(24),
            };
            Node::start(&address, |ready, stop| quietmeter_store::run(config, ready, stop)).ready()
        });
        let listen = format!("{host}:7020");
        let (api_key, behaviour) = (Some(BACKEND_KEY.into()), Default::default());
        let config = quietmeter_simulated_backend::Config {
            listen: listen.clone(),
            api_key,
            threads: 1,
            behaviour,
        };
        Self {
            stores: futures_util::future::join_all(stores).await,
            backend: Node::start(&listen, |r, s| quietmeter_simulated_backend::run(config, r, s))
                .ready()
                .await,
            head: ledger.head().await.unwrap(),
            prices: watch::Sender::new(PriceTable::from_toml(SAMPLE_PRICES).unwrap().into()),
            generations: watch::Sender::new(Arc::new(Generations {
                notices: Notices::default(),
                seeds: vec![SEED.into()],
                proving_keys: [((0, Statement::Spend), PROVING_KEY.into())].into(),
                read_key: Arc::new(|_, _| Ok(PROVING_KEY.into())),
            })),
            gateways: watch::Sender::default(),
            ledger_node: Some(ledger_node),
            next_port: 7100.into(),
            files,
            deployment,
            forger,
            checker,
            seeds: Mutex::default(),
            ledger,
            host,
            authority,
            peers,
        }
    }

    pub async fn gateway(&self) -> Node {
        let url = format!("http://{}/v1", self.backend.address);
        self.gateway_with(Backend::new(&url, Some(BACKEND_KEY.into())).unwrap(), None).await
    }

    pub async fn gateway_with(&self, backend: Backend, tls: Option<PublicTls>) -> Node {
        // A test that plays the backend would take a check's connection for a call's.
        let check_period = Duration::from_hours(1);
        let pool = BackendPool { check_period, ..BackendPool::new("default", vec![backend]) };
        self.gateway_to(vec![pool], |config| config.tls = tls).await
    }

    pub async fn gateway_to(
        &self,
        backends: Vec<BackendPool>,
        change: impl FnOnce(&mut quietmeter_gateway::Config),
    ) -> Node {
        self.starting_gateway(backends, change).ready().await
    }

    pub fn starting_gateway(
        &self,
        backends: Vec<BackendPool>,
        change: impl FnOnce(&mut quietmeter_gateway::Config),
    ) -> Node {
        let port = self.next_port.fetch_add(1, Ordering::Relaxed);
        let listen = format!("{}:{port}", self.host);
        let credentials =
            self.authority.credentials(&format!("gateway-{port}"), Role::Gateway).unwrap();
        let mut config = quietmeter_gateway::Config {
            listen: listen.clone(),
            region: "here".into(),
            threads: 3,
            memory: quietmeter_gateway::DEFAULT_MEMORY,
            data_dir: Some(self.files.path().join(format!("gateway-{port}"))),
            deployment: self.deployment.clone(),
            generations: self.generations.subscribe(),
            prices: self.prices.subscribe(),
            relays: watch::channel(None).1,
            ledger: LedgerClient::new(credentials.clone(), self.peers.clone()),
            peers: self.gateways.subscribe(),
            tls: None,
            backends,
            credentials,
        };
        change(&mut config);
        Node::start(&listen, |ready, stop| quietmeter_gateway::run(config, ready, stop))
    }

    /// Makes a deposit, and so a new root.
    pub async fn next_root(&mut self) {
        let code =
            DepositCode::new(&self.deployment.id(), Commitment(random_element()), self.head.epoch);
        self.ledger.deposit(Deposit { code, amount: RESERVE.try_into().unwrap() }).await.unwrap();
        self.head = self.ledger.head().await.unwrap();
    }

    /// A claim on a fresh nullifier in the current epoch.
    pub fn claim(&self) -> Claim {
        let seeds = Claim {
            nullifier: Nullifier(random_element()),
            salt: rand::random(),
            state: random_element(),
            reserve: RESERVE.try_into().unwrap(),
            epoch: self.head.epoch,
            floor: self.head.epoch - 1,
        };
        let claim = self.forger.claim(&seeds);
        let picked = [(claim.nullifier.0, seeds.nullifier.0), (claim.state, seeds.state)];
        self.seeds.lock().extend(picked);
        claim
    }

    pub fn prove(&self, call: &Call, claim: Claim) -> Spend {
        let headers = FORWARDED_HEADERS.map(|name| call.value(name).as_bytes());
        let digest = request_digest(
            &self.deployment.id(),
            call.method,
            &call.target,
            headers,
            call.body.as_bytes(),
        );
        self.prove_digest(digest, claim)
    }

    pub fn prove_digest(&self, digest: Element, claim: Claim) -> Spend {
        self.forge(&*self.forger, digest, claim, claim.epoch)
    }

    /// With a proof that names the epoch `named`. With notes, the nullifier and the state must be from [`Self::claim`].
    pub fn forge(&self, forger: &dyn Forge, digest: Element, claim: Claim, named: Epoch) -> Spend {
        let seed = |it| self.seeds.lock().get(&it).copied().unwrap_or(it);
        let [nullifier, state] = [claim.nullifier.0, claim.state].map(seed);
        let (seeds, Head { height, root, .. }) =
            (Claim { nullifier: Nullifier(nullifier), state, ..claim }, self.head);
        let forgery = Forgery { claim: seeds, named, height, root, digest, home: Home::NONE };
        let spend = forger.spend_all(&[forgery]).remove(0);
        assert_eq!(spend.claim, claim);
        spend
    }

    pub fn pay(&self, call: Call) -> Call {
        let spend = self.prove(&call, self.claim());
        call.spending(&spend)
    }

    /// What a reply's ticket says was charged out of [`RESERVE`], once its signature has passed.
    pub fn charge(&self, reply: &Reply) -> u64 {
        let ticket = reply.ticket().unwrap_or_else(|| panic!("no ticket in {reply:?}"));
        self.checker.check(&ticket).unwrap();
        RESERVE - ticket.refund.amount.nanos()
    }

    /// Asks `gateway` for the refund of a paid call until it is no longer running.
    pub async fn refund(&self, gateway: &Node, call: &Call) -> Reply {
        let Claim { nullifier, epoch, .. } = call.spend().claim;
        let ask = Call::get(&format!("{}{}?epoch={epoch}", api::REFUNDS_PATH, nullifier.0));
        eventually("the spend is decided", async || {
            Some(ask.to(gateway).await).filter(|reply| matches!(reply.status, 200 | 404))
        })
        .await
    }

    /// The simulated backend's count of `calls`, or of those still `open`.
    pub async fn backend_count(&self, name: &str) -> u64 {
        Call::get("/sim/calls").to(&self.backend).await.json()[name].as_u64().unwrap()
    }

    pub async fn until_open(&self, calls: u64) {
        until("the calls are open", async || self.backend_count("open").await == calls).await;
    }
}

pub fn random_element() -> Element {
    Element::truncating(rand::random())
}

pub async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(PATIENCE, work).await.expect("it took too long")
}
