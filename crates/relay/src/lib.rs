//! The relay: it sees who is calling and not what, so that gateways see what and not who.
//!
//! It carries sealed calls on a few shared connections (`call.rs`), and shows every wallet one copy
//! of what the provider publishes (`cache.rs`). It holds no secret of the provider's and writes no
//! file. A caller's address is used in `shares.rs` and `turns.rs` alone. `docs/operate/relay.md` says how to run one.

// A panic under any of these locks must end the process.
extern crate quietmeter_confine as parking_lot;

mod backlog;
mod cache;
mod call;
mod front;
mod gate;
mod gateways;
mod generations;
mod guard;
mod limits;
mod line;
mod link;
mod refusal;
mod shares;
mod silent_homes;
mod spares;
mod strain;
mod throttle;
mod trust;
mod turns;
mod view;
mod waybills;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{Counter, counter, gauge};
use quietmeter_budget::{Budget, Rush};
use quietmeter_protocol::DeploymentId;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use cache::Cache;
use gateways::Gateways;
use shares::{Address, Resource, Shares};
use strain::Strain;
pub use trust::GatewayTrust;
use waybills::Waybills;

/// Gives the certificate for each new connection, so that it can be renewed meanwhile.
pub type Certificate = Arc<dyn Fn() -> Arc<rustls::ServerConfig> + Send + Sync>;

/// All that a relay needs.
pub struct Config {
    pub listener: std::net::TcpListener,
    /// `None` speaks plain HTTP.
    pub tls: Option<Certificate>,
    /// URLs. The sectors are shared among them in this order. One with `{sector}` stands for 64.
    pub gateways: Vec<String>,
    /// Gateways that take calls only when none of the others can.
    pub spares: Vec<String>,
    pub trust: GatewayTrust,
    /// `None` serves the deployment of the first gateway that answers.
    pub deployment: Option<DeploymentId>,
    pub threads: NonZeroUsize,
    /// How many new calls one address may have at the gateways at once.
    pub calls_per_address: NonZeroUsize,
    /// The bytes that the process keeps within, whatever callers do.
    pub memory: usize,
}

impl Config {
    /// Few enough that a gateway works through them in a moment, even if each proof is false.
    pub const CALLS_PER_ADDRESS: NonZeroUsize = NonZeroUsize::new(64).unwrap();
    /// Room for about 28,000 wallets' connections.
    pub const MEMORY: usize = 2 << 30;
    /// All threads share the connections to gateways, so more would mostly wait for each other.
    pub const MOST_USEFUL_THREADS: usize = 4;
}

/// What all connections share.
struct Relay {
    gateways: Arc<Gateways>,
    cache: Arc<Cache>,
    waybills: Arc<Waybills>,
    shares: Arc<Shares>,
    budget: Arc<Budget<Address>>,
    strain: Arc<Strain>,
    rush: Rush,
    ready: watch::Receiver<bool>,
    calls: Counter,
}

/// Serves until `shutdown`, and then lets running calls finish.
///
/// Once it holds all that wallets will ask for, it is ready while some gateway shows the same.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let strain = Strain::new();
    let threads = Threads(Some(strain.runtime(config.threads.get())?));
    threads
        .0
        .as_ref()
        .expect("it was just made")
        .spawn(serve(config, strain, ready, shutdown))
        .await?
}

/// A runtime that can be dropped inside another.
struct Threads(Option<tokio::runtime::Runtime>);

impl Drop for Threads {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(tokio::runtime::Runtime::shutdown_background);
    }
}

async fn serve(
    config: Config,
    strain: Arc<Strain>,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let gateways = Gateways::connect(&config)?;
    // When another relay dies, all its wallets arrive at once.
    rustix::net::listen(&config.listener, i32::MAX)?;
    // Accepted sockets inherit this. Otherwise each that is not read would hold megabytes there.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&config.listener).set_tcp_notsent_lowat(limits::UNSENT_BYTES)?;
    config.listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(config.listener)?;
    let shares = Shares::new(config.calls_per_address.get());
    let budget = Budget::new("relay", config.memory, shares.capacity(Resource::Connections));
    let relay = Arc::new(Relay {
        cache: Cache::start(gateways.clone(), config.memory),
        waybills: Waybills::start(gateways.clone()),
        gateways,
        ready: ready.subscribe(),
        shares,
        budget,
        strain,
        rush: Rush::default(),
        calls: counter!("quietmeter_relay_calls_total"),
    });
    let kept = relay.clone();
    tokio::spawn(async move { kept.budget.keep(|| kept.cache.tree_bytes()).await });
    let watching = async {
        shutdown.run_until_cancelled(relay.report(&ready)).await;
        ready.send_replace(false);
    };
    tokio::join!(front::serve(listener, config.tls, &relay, &shutdown), watching);
    relay.waybills.flush().await;
    Ok(())
}

impl Relay {
    /// Keeps readiness and the gauges current. It never returns.
    async fn report(&self, ready: &watch::Sender<bool>) {
        let (mut was_whole, mut had_keys) = (false, Instant::now());
        loop {
            if !was_whole && let Some(deployment) = self.cache.whole_for() {
                tracing::info!(%deployment, "the relay is ready");
                was_whole = true;
            }
            let (reached, listed) = self.gateways.reached();
            if self.cache.has_proving_keys() {
                had_keys = Instant::now();
            }
            // A rotation that is not announced ahead finds every relay without its keys for a moment.
            let has_keys = had_keys.elapsed() < limits::UNCONFIRMED_TIME;
            ready.send_replace(was_whole && has_keys && reached > 0 && self.cache.is_confirmed());
            for (name, value) in [
                ("quietmeter_relay_gateways_reached", reached),
                ("quietmeter_relay_gateways", listed),
                ("quietmeter_relay_connections", self.shares.used(Resource::Connections)),
                ("quietmeter_relay_open_requests", self.shares.used(Resource::Requests)),
                ("quietmeter_relay_upload_bytes", self.shares.used(Resource::UploadBytes)),
            ] {
                gauge!(name).set(value as f64);
            }
            gauge!("quietmeter_relay_event_wait_seconds").set(self.strain.sweep.backlog().1);
            tokio::time::sleep(Duration::from_millis(if was_whole { 250 } else { 25 })).await;
        }
    }
}
