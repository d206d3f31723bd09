//! The gateway: takes a spend, runs the backend once, and signs the refund.
//!
//! A request comes in through `front`, lives in `call` and goes out through `upstream`. A gateway keeps
//! nothing on disk, so any gateway can take any call and return any refund. `docs/gateway.md`
//! describes it for operators.

mod call;
mod front;
mod http;
mod keys;
mod limits;
mod load;
mod public;
mod ready;
mod refusal;
mod stats;
mod upstream;

use std::sync::Arc;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures_util::future;
use quietmeter_credit::{PUBLIC_INPUTS, RefundKey};
use quietmeter_ledger_client::{LedgerClient, Window};
use quietmeter_meter::PriceTable;
use quietmeter_protocol::{Deployment, DeploymentId};
use quietmeter_store_client::StoreClient;
use quietmeter_transport::Credentials;
use quietmeter_verifier::{Verifier, VerifyingKey};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

pub use front::PublicTls;
use load::budget::Budget;
use load::heavy::Heavy;
use load::quota::Rate;
pub use upstream::{Backend, BackendPool};

/// The memory that a gateway keeps within, unless its settings say otherwise.
pub const DEFAULT_MEMORY: usize = 2 << 30;

pub struct Config {
    pub listen: String,
    /// `None` speaks plain HTTP, for a gateway behind a balancer.
    pub tls: Option<PublicTls>,
    /// The cores that the gateway may use.
    pub threads: usize,
    /// The bytes that the whole process may take, whatever its callers do.
    pub memory: usize,
    pub deployment: Deployment,
    pub proving_key: Bytes,
    pub refund_key: RefundKey,
    /// A call keeps the prices that it was quoted at.
    pub prices: watch::Receiver<Arc<PriceTable>>,
    /// The signed list of relays. A bundle from before there were relays has none.
    pub relays: watch::Receiver<Option<Bytes>>,
    /// A call goes to the first pool that takes it, and otherwise to the last.
    pub backends: Vec<BackendPool>,
    pub credentials: Credentials,
    pub ledger: LedgerClient,
    pub store_key: [u8; 32],
}

/// What all of a gateway's threads share.
struct Gateway {
    deployment: Deployment,
    id: DeploymentId,
    prices: watch::Receiver<Arc<PriceTable>>,
    relays: watch::Receiver<Option<Bytes>>,
    window: watch::Receiver<Arc<Window>>,
    keys: keys::Keys,
    pools: upstream::Pools,
    verifiers: call::Verifiers,
    refunds: call::Refunds,
    public: public::Public,
    budget: Arc<Budget>,
    heavy: Heavy,
    readiness: ready::Readiness,
    free_calls: Rate,
    stats: Arc<stats::Stats>,
}

/// Serves until `shutdown`, and then lets running calls finish.
///
/// It listens, and is ready, only once it holds the whole root window, its newest tiles and the shard map.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let Config { deployment, ledger, credentials, store_key, .. } = config;
    deployment.check().context("the deployment cannot be used")?;
    // Tickets under any other key could never be spent, and every caller would lose its lane.
    ensure!(
        config.refund_key.public() == deployment.refund_key,
        "the refund key is not the one that the deployment names"
    );
    let key = VerifyingKey::from_bytes(&deployment.verifying_key)
        .context("the deployment's verifying key cannot be used")?;
    ensure!(key.rows.len() == PUBLIC_INPUTS + 1, "the verifying key is for another circuit");
    public::check_proving_key(&deployment, &config.proving_key)?;
    let pools = upstream::Pools::new(config.backends)?;
    let socket = front::bind(&config.listen).await?;

    let verifier = tokio::task::spawn_blocking(move || Verifier::new(&key));
    let (keys, key_source) =
        (keys::Keys::default(), ledger.clone().with_patience(limits::KEY_POLL));
    let join = async {
        let (window, maps) = tokio::join!(ledger.watch_heads(&deployment), ledger.watch_map());
        let store =
            StoreClient::start(quietmeter_store_client::Config { credentials, maps, store_key })?;
        store.ready().await;
        // A ledger of an older release has no keys, and direct calls need none.
        keys.refresh(&key_source, &deployment).await;
        let public =
            public::Public::start(&deployment, config.proving_key, ledger.clone(), window.clone());
        anyhow::Ok((public.await?, window, store))
    };
    let Some(joined) = shutdown.run_until_cancelled(join).await else { return Ok(()) };
    let (public, window, store) = joined?;

    let (id, stats) = (deployment.id(), Arc::new(stats::Stats::new()));
    let threads = config.threads.max(1);
    let gateway = Arc::new(Gateway {
        verifiers: call::Verifiers::start(threads, verifier.await?, &store, &stats)?,
        refunds: call::Refunds::new(config.refund_key, id, store.clone()),
        deployment,
        id,
        prices: config.prices,
        relays: config.relays,
        window,
        keys,
        pools,
        public,
        budget: Budget::new(config.memory, front::connection_limit(), threads),
        heavy: Heavy::new(threads.div_ceil(2)),
        readiness: ready::Readiness::default(),
        free_calls: Rate::per_second(2 * limits::FREE_CALLS),
        stats,
    });
    let listener = front::Listener::start(socket, config.tls, threads, &gateway)?;
    ready.send_replace(true);
    tracing::info!(deployment = %id, "the gateway is ready");

    // Running calls may still need room while the gateway drains.
    let budget = gateway.budget.clone();
    let _keeper = AbortOnDropHandle::new(tokio::spawn(async move { budget.keep().await }));
    let following = future::join5(
        future::join(
            gateway.stats.follow(gateway.public.shown.clone()),
            gateway.stats.follow_prices(gateway.prices.clone()),
        ),
        gateway.keys.follow(&key_source, &gateway.deployment),
        gateway.pools.check(),
        gateway.readiness.follow(&gateway, &store, &ready),
        listener.follow_load(),
    );
    shutdown.run_until_cancelled(following).await;
    ready.send_replace(false);
    let drained = async {
        listener.drain().await;
        _ = tokio::time::timeout(limits::LAST_SETTLEMENTS_TIME, store.drain()).await;
    };
    if tokio::time::timeout(limits::DRAIN_TIME, drained).await.is_err() {
        tracing::warn!("stopping with calls still running; they will be refunded in full");
    }
    Ok(())
}
