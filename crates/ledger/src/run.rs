//! A node's life: open the disk, rejoin, serve, hand over.

use std::sync::Arc;

use anyhow::{Context, anyhow, bail};
use quietmeter_ledger_client::message::PROTOCOL;
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::disk::{Applied, Disk, Reading};
use crate::node::Node;
use crate::replica::Replica;
use crate::{Config, billing, controller, pace, rejoin, sealing, serve, upgrade};

/// Runs a ledger node on threads of its own until `shutdown`, or until its disk fails. `ready` is true
/// while the node is caught up and in touch with a majority.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let stop = shutdown.child_token();
    let _stop_if_dropped = stop.clone().drop_guard();
    let (finished, outcome) = oneshot::channel();
    std::thread::Builder::new().name("ledger".into()).spawn(move || {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(config.threads.max(1)).enable_all().build();
        // Dropping the runtime ends every task, which closes the ports and the file.
        let outcome = runtime.map(|runtime| runtime.block_on(live(config, &ready, stop)));
        ready.send_replace(false);
        let _ = finished.send(outcome);
    })?;
    outcome.await.context("the ledger panicked")??
}

async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

async fn live(
    config: Config,
    ready: &watch::Sender<bool>,
    stop: CancellationToken,
) -> anyhow::Result<()> {
    let me = config.check()?;
    // First, because the rejoin takes it that the last process at this address is gone.
    let listener = bind(&config.listen).await?;
    let billing = match &config.billing_listen {
        Some(address) => Some(bind(address).await?),
        None => None,
    };
    let disk = Disk::open_for_node(&config.data_dir)?;
    let stored = disk.read(Reading::get::<Applied>).await?;
    if stored.is_some_and(|stored| stored.state.deployment != config.deployment.id()) {
        bail!("{} holds another deployment's ledger", config.data_dir.display());
    }
    let node = Arc::new(Node::new(config, me, disk));

    if let Some(listener) = billing {
        tokio::spawn(billing::serve(listener, node.clone()));
    }
    let credentials = node.config.credentials.clone();
    let answer = |link| serve::link(node.clone(), link);
    let stopped = async {
        stop.cancelled().await;
        if let Ok(replica) = node.replica() {
            replica.hand_over().await;
        }
    };
    tokio::select! {
        () = stopped => Ok(()),
        () = quietmeter_transport::serve(listener, credentials, PROTOCOL, answer) => Ok(()),
        cause = node.disk.failed() => Err(anyhow!(
            "the ledger's disk failed ({cause}): start the node again, and it will check its file \
             and rejoin; if that does not help, empty its data directory first"
        )),
        failure = take_part(&node, ready) => failure,
    }
}

/// Returns only with an error.
async fn take_part(node: &Node, ready: &watch::Sender<bool>) -> anyhow::Result<()> {
    let replica = Replica::start(node, rejoin::rejoin(node).await?).await?;
    let replica = node.replica.get_or_init(|| replica);
    let duties = async {
        tokio::join!(
            pace::keep_in_touch(node, replica, ready),
            pace::publish_roots(node, replica),
            pace::mark_checkpoints(replica),
            pace::keep_time(node, replica),
            controller::control(node, replica),
            sealing::keep_keys(node, replica),
            upgrade::upgrade_when_ready(replica),
        )
    };
    let wait = replica.raft.wait(None);
    tokio::select! {
        _ = duties => unreachable!("a node's duties never end"),
        ended = wait.metrics(|raft| raft.running_state.is_err(), "running") => {
            ended?.running_state.context("Raft stopped")
        }
    }
}
