//! The billing node. It turns a stablecoin payment by x402, or a gift, into a deposit.
//!
//! `docs/sell/billing.md` is its manual, and `till` has the rule that each funds one code once.

mod book;
mod folder;
pub mod limits;
mod outside;
mod record;
mod serve;
mod till;
mod upkeep;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use quietmeter_protocol::{DeploymentId, Money};
use quietmeter_transport::Credentials;
use quietmeter_x402::Terms;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

pub use self::folder::Folder;
use self::outside::Outside;
pub use self::record::{Debt, Gift, Id};
use self::till::{Step, Till};

/// The present certificate, which may be renewed while the node runs.
pub type Certificate = Arc<dyn Fn() -> Arc<rustls::ServerConfig> + Send + Sync>;

pub struct Config {
    pub listen: String,
    /// As customers know it.
    pub url: String,
    pub tls: Option<Certificate>,
    pub data_dir: PathBuf,
    pub deployment: DeploymentId,
    pub credentials: Credentials,
    /// The ledger nodes' `billing` addresses.
    pub ledger: watch::Receiver<Vec<String>>,
    /// The smallest and the largest that the ledger takes.
    pub deposits: [Money; 2],
    /// With none, it takes only gifts.
    pub stablecoin: Option<Stablecoin>,
}

#[derive(Clone)]
pub struct Stablecoin {
    pub terms: Terms,
    pub facilitator: String,
    pub rpc: String,
    /// Blocks, counting the payment's own.
    pub confirmations: NonZeroU64,
}

struct Node {
    config: Config,
    till: Till<Outside, Folder>,
    admissions: Semaphore,
}

/// Serves until `stop`. It has nothing to drain, since a stop is as safe as a crash.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    stop: CancellationToken,
) -> Result<()> {
    let (folder, _lock) = Folder::hold(&config.data_dir, config.deployment, config.deposits)?;
    let till = Till::open(Outside::new(&config), folder.clone())?;
    let listener = TcpListener::bind(&config.listen).await;
    let listener = listener.with_context(|| format!("cannot listen on {}", config.listen))?;
    let mut is_broken = till.book.lock().is_broken.subscribe();
    let node = Arc::new(Node { config, till, admissions: Semaphore::new(limits::ADMISSIONS) });
    for id in node.till.book.lock().live() {
        tokio::spawn(node.clone().drive(id));
    }
    ready.send_replace(true);
    tokio::select! {
        never = serve::accept(listener, &node) => match never {},
        never = node.keep_up(&folder) => match never {},
        _ = is_broken.wait_for(|it| *it) => bail!("cannot save a record in {}", node.config.data_dir.display()),
        () = stop.cancelled() => Ok(()),
    }
}

impl Node {
    /// Takes a record to its end, whether or not its caller stays.
    async fn drive(self: Arc<Self>, id: Id) {
        let (mut pause, mut next_settle, mut last_failure) =
            (limits::POLL[0], Instant::now(), String::new());
        metrics::gauge!("quietmeter_billing_under_way").increment(1);
        loop {
            let may_settle = || {
                let is_due = Instant::now() >= next_settle;
                if is_due {
                    next_settle = Instant::now() + limits::SETTLE_AGAIN;
                }
                is_due
            };
            let failure = match self.till.advance(id, may_settle).await {
                Ok(Step::Ended) => break,
                Ok(Step::Moved) => continue,
                Ok(Step::Waiting(failure)) => failure,
                Err(cause) => Some(cause),
            };
            if let Some(cause) = failure {
                metrics::counter!("quietmeter_billing_failures_total").increment(1);
                if std::mem::replace(&mut last_failure, format!("{cause:#}")) != last_failure {
                    tracing::warn!("an order waits: {last_failure}");
                }
            }
            sleep(pause).await;
            pause = (2 * pause).min(limits::POLL[1]);
        }
        metrics::gauge!("quietmeter_billing_under_way").decrement(1);
    }
}
