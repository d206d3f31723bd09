//! A node of the nullifier store.
//!
//! Every decision is made by [`quietmeter_store_core::Node`], and every byte is kept by
//! [`quietmeter_disk`]. This crate joins them to the network, the clock and the ledger.
//!
//! A process goes through one or more *lives*. Each opens the disk, takes a new incarnation, rejoins
//! and serves. A failed sync ends a life, and the next one trusts the disk no more than a restart does.

mod callers;
mod commits;
mod from_peers;
mod keeper;
mod ledger;
mod life;
mod limits;
mod metrics;
mod milestone;
mod owner;
mod restarts;
mod searches;
mod serving;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use quietmeter_disk::{Directory, LockedDirectory};
use quietmeter_ledger_client::LedgerClient;
use quietmeter_protocol::{Deployment, Epoch};
use quietmeter_transport::{Credentials, Rest, Role};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use crate::owner::owner_of;

pub struct Config {
    /// The name in the certificate is the node's name in the shard map.
    pub credentials: Credentials,
    /// `host:port`.
    pub listen: String,
    /// Where other nodes reach this process, as the shard map has it or soon will.
    pub address: String,
    pub ledger: LedgerClient,
    pub deployment: Deployment,
    /// Made if it is missing. It may be emptied between runs.
    pub data_dir: PathBuf,
    /// How often every file is read back and checked. A damaged one is copied from the other replicas.
    pub scrub_interval: Duration,
}

/// The node of this name runs elsewhere. Starting this process again would oust that one.
#[derive(Debug, thiserror::Error)]
#[error(
    "a newer process has started as {0}: run only one with each certificate, and to move the node \
     back to this machine, first give the ledger this address with `quietmeter node add`"
)]
pub struct Superseded(String);

/// Serves until `shutdown`. `ready` is true while the node votes in all its shards (S9).
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let mount: Mount = Arc::new(|directory| Arc::new(directory));
    run_on(mount, EPOCHS_AHEAD, config, ready, shutdown).await
}

/// How far past the ledger's epoch a gateway may write (K2). One may hear of a turn first.
pub const EPOCHS_AHEAD: Epoch = 1;

/// Stands between a node and its data directory, so that tests can watch and stall the device.
pub type Mount = Arc<dyn Fn(LockedDirectory) -> Arc<dyn Directory> + Send + Sync>;

/// As [`run`], with the log, tables and sealed files reached through `mount`, and gateways allowed
/// `epochs_ahead` of the ledger.
pub async fn run_on(
    mount: Mount,
    epochs_ahead: Epoch,
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let identity = config.credentials.identity();
    anyhow::ensure!(identity.role == Role::Store, "the certificate is {identity}'s, not a store's");
    // The thread must not outlive a caller that drops this future.
    let shutdown = shutdown.child_token();
    let _stop = shutdown.clone().drop_guard();

    let stopping = shutdown.clone();
    let (finished, outcome) = tokio::sync::oneshot::channel();
    let serve = move || {
        let rest = Rest::default();
        let runtime = rest.runtime().context("cannot start the store's runtime")?;
        let lives = runtime.spawn(life::live_until_shutdown(
            config,
            mount,
            epochs_ahead,
            rest,
            ready,
            shutdown,
        ));
        runtime.block_on(lives).context("the store node stopped on a bug")?
    };
    std::thread::Builder::new().name("store".into()).spawn(move || finished.send(serve()))?;
    let overdue = async {
        stopping.cancelled().await;
        tokio::time::sleep(limits::STOP).await;
    };
    tokio::select! {
        outcome = outcome => outcome.context("the store's thread ended")?,
        () = overdue => anyhow::bail!("the disk hangs: ending without a clean stop"),
    }
}
