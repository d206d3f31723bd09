//! The gateway: takes a spend, runs the backend once, and signs the refund.
//!
//! A request comes in through `front`, lives in `call` and goes out through `upstream`. A gateway's disk
//! has only answers that may not have arrived, so any gateway can take any call and return any refund. `docs/spec/gateway.md`
//! describes it for operators.

// A panic under any of these locks must end the process.
extern crate quietmeter_confine as parking_lot;

mod call;
mod cause;
mod current;
mod exchange;
mod front;
mod generations;
mod http;
mod keys;
mod limits;
mod load;
mod public;
mod ready;
mod rows;
mod scratch;
mod sockets;
mod stats;
mod takings;
mod turns;
mod upstream;
mod welcome;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use futures_util::future;
use quietmeter_ledger_client::{LedgerClient, Peer, SignedHomes, Window};
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{Deployment, DeploymentId, page_key, store_key};
use quietmeter_store_client::StoreClient;
use quietmeter_transport::Credentials;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use front::PublicTls;
pub use generations::Generations;
use generations::{Eras, Loader};
use load::budget::Budget;
use load::heavy::Heavy;
use load::quota::Rate;
pub use upstream::{Backend, BackendPool};

/// The memory that a gateway of a few threads keeps within, unless its settings or its machine have less.
pub const DEFAULT_MEMORY: usize = 2 << 30;

pub struct Config {
    pub listen: String,
    /// An answer's second copy is parked in another.
    pub region: String,
    /// `None` speaks plain HTTP, for a gateway behind a balancer.
    pub tls: Option<PublicTls>,
    /// The cores that the gateway may use.
    pub threads: usize,
    /// The bytes that the whole process may take, whatever its callers do.
    pub memory: usize,
    /// Where it parks answers. With `None`, only other gateways do that for it.
    pub data_dir: Option<PathBuf>,
    pub deployment: Deployment,
    /// A generation whose seed has been here once is served until the gateway stops.
    pub generations: watch::Receiver<Arc<Generations>>,
    /// A call keeps the prices that it was quoted at.
    pub prices: watch::Receiver<Arc<PriceTable>>,
    /// The signed list of relays. A bundle from before there were relays has none.
    pub relays: watch::Receiver<Option<Bytes>>,
    /// A call goes to the first pool that takes it, and otherwise to the last.
    pub backends: Vec<BackendPool>,
    /// All gateways, at the addresses that callers use. A resumed answer may pass through any.
    pub peers: watch::Receiver<Vec<Peer>>,
    pub credentials: Credentials,
    pub ledger: LedgerClient,
}

/// What all of a gateway's threads share.
struct Gateway {
    deployment: Deployment,
    id: DeploymentId,
    prices: watch::Receiver<Arc<PriceTable>>,
    relays: watch::Receiver<Option<Bytes>>,
    homes: watch::Receiver<Arc<SignedHomes>>,
    silent_homes: watch::Receiver<quietmeter_store_client::SilentHomes>,
    window: watch::Receiver<Arc<Window>>,
    generations: watch::Receiver<Arc<Generations>>,
    keys: keys::Keys,
    pools: upstream::Pools,
    turns: turns::Turns,
    /// As many as callers may have connections. A relay's calls take none of those, and still need one.
    backend_descriptors: Arc<Semaphore>,
    verifiers: call::Verifiers,
    refunds: call::Refunds,
    payouts: call::Payouts,
    pages: call::Pages,
    rows: rows::Rows,
    spills: Option<scratch::Space>,
    public: public::Public,
    budget: Arc<Budget>,
    heavy: Heavy,
    readiness: ready::Readiness,
    free_calls: Rate,
    /// Cancelled once it has begun to drain.
    stopping: CancellationToken,
    stats: Arc<stats::Stats>,
}

impl Gateway {
    fn holds_current_keys(&self) -> bool {
        self.refunds.era(self.window.borrow().generation()).is_ok()
    }
}

/// Serves until `shutdown`, and then lets running calls finish.
///
/// It listens only once it holds the whole root window, its newest tiles and the shard map. It is
/// ready once a shard has answered too.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let Config { deployment, ledger, credentials, generations, memory, .. } = config;
    deployment.check().context("the deployment cannot be used")?;
    // At once, where the gateway would otherwise wait for the ledger before it noticed.
    let given = generations.borrow().clone();
    given.check(&deployment)?;
    let (store_key, chain) = (store_key(&given.seeds[0]), given.notices.chain().clone());
    let page_key = page_key(&given.seeds[0]);
    let pools = upstream::Pools::new(config.backends, &given.seeds[0])?;
    let parking = rows::Parking::start(config.data_dir.as_deref(), memory);
    let most = memory.saturating_mul(limits::SPILL_ROOM_FACTOR);
    let space = || config.data_dir.as_deref().map(|dir| scratch::Space::new(dir, most));
    let rows = rows::Rows::new(
        credentials.clone(),
        &config.region,
        config.peers,
        &given.seeds[0],
        parking,
        space(),
    );
    drop(given);
    let socket = front::bind(&config.listen).await?;

    let (keys, key_source) =
        (keys::Keys::default(), ledger.clone().with_patience(limits::KEY_POLL));
    let join = async {
        let (window, maps) = tokio::join!(ledger.watch_heads(&deployment), ledger.watch_map());
        let homes = ledger.watch_homes().await;
        let config = quietmeter_store_client::Config { credentials, maps, store_key };
        let store = StoreClient::start(config)?;
        store.ready().await;
        // Either may fail, since direct calls need neither.
        let (_, offered) = tokio::join!(
            keys.fetch_first(&key_source, &deployment),
            key_source.offer_notices(&chain)
        );
        if let Ok(whole) = offered {
            let has_all = |it: &Arc<Window>| !whole.extent().exceeds(it.notices().chain().extent());
            window.clone().wait_for(has_all).await?;
        }
        let (eras, given) = (Arc::<Eras>::default(), generations.clone());
        let deployment = deployment.clone();
        let public =
            public::Public::start(&deployment, ledger.clone(), window.clone(), memory).await?;
        let mut loader = Loader {
            eras,
            deployment,
            given,
            window,
            store,
            current: 0,
            presence: Default::default(),
        };
        loader.check_has_notes()?;
        loader.load().await?;
        tokio::spawn(ledger.clone().be_present(loader.presence.subscribe()));
        let silent = loader.store.silent_homes();
        let unreached = move || silent.has_changed().ok().map(|_| silent.borrow().to_report());
        tokio::spawn(ledger.clone().report_homes(unreached));
        anyhow::Ok((public, loader, homes))
    };
    let Some(joined) = shutdown.run_until_cancelled(join).await else { return Ok(()) };
    let (public, loader, homes) = joined?;
    let (window, store) = (loader.window.clone(), loader.store.clone());

    let (id, stats) = (deployment.id(), Arc::new(stats::Stats::new()));
    let (threads, connections) = (config.threads.max(1), front::connection_limit());
    stats.takings.stock(&config.prices.borrow());
    let (payouts, measuring) =
        ledger.clone().with_patience(limits::PAYOUT_PATIENCE).allowing_for_distance();
    let gateway = Arc::new(Gateway {
        verifiers: call::Verifiers::start(threads, &loader.eras, &stats)?,
        refunds: call::Refunds::start(
            loader.eras.clone(),
            &deployment,
            window.clone(),
            payouts.clone(),
        )?,
        pages: call::Pages::new(store.pages(&page_key)),
        payouts: call::Payouts::new(payouts),
        deployment,
        id,
        prices: config.prices,
        relays: config.relays,
        homes,
        silent_homes: store.silent_homes(),
        window,
        generations: generations.clone(),
        keys,
        pools,
        turns: turns::Turns::default(),
        backend_descriptors: Semaphore::new(connections).into(),
        rows,
        spills: space(),
        public,
        budget: Budget::new(memory, connections, threads),
        heavy: Heavy::new(threads.div_ceil(2)),
        readiness: ready::Readiness::default(),
        stopping: shutdown.clone(),
        free_calls: Rate::per_second(2 * limits::FREE_CALLS),
        stats,
    });
    let listener = front::Listener::start(socket, config.tls, threads, &gateway)?;
    tracing::info!(deployment = %id, "the gateway is listening");

    // Running calls may still need room, and their rows other gateways, while the gateway drains.
    let kept = gateway.clone();
    let keeping = async move {
        let Gateway { budget, public, rows, .. } = &*kept;
        tokio::join!(budget.keep(|| public.tree_bytes()), rows.keep(budget))
    };
    let _keeper = AbortOnDropHandle::new(tokio::spawn(keeping));
    let following = future::join5(
        future::join4(
            confirm_maps(&ledger, &store),
            gateway.stats.follow(gateway.public.shown.clone()),
            gateway.public.current.follow(&ledger, &gateway.window),
            gateway.stats.follow_prices(gateway.prices.clone()),
        ),
        future::join5(
            measuring,
            gateway.keys.follow(&key_source, &gateway.deployment),
            generations::announce(generations, &ledger),
            loader.follow(),
            gateway.refunds.fates.follow(gateway.window.clone()),
        ),
        future::join(gateway.pools.check(), gateway.turns.follow(&gateway)),
        gateway.readiness.follow(&gateway, &store, &ready),
        listener.follow_load(),
    );
    shutdown.run_until_cancelled(following).await;
    ready.send_replace(false);
    let drained = async {
        listener.drain().await;
        _ = tokio::time::timeout(limits::LAST_SETTLEMENTS_TIME, store.drain()).await;
        gateway.pools.drain().await;
    };
    if tokio::time::timeout(limits::DRAIN_TIME, gateway.rows.drain(drained)).await.is_err() {
        tracing::warn!("stopping with calls still running; they will be refunded in full");
    }
    gateway.rows.peers.close();
    Ok(())
}

/// Tells the store's client how current its map is (H4). It never returns.
async fn confirm_maps(ledger: &LedgerClient, store: &StoreClient) {
    let mut confirmations = ledger.map_confirmations();
    while confirmations.changed().await.is_ok() {
        let (version, at) = *confirmations.borrow_and_update();
        store.confirm_map(version, at);
    }
}
