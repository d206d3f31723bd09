//! A node's life: open the disk, rejoin, serve, hand over. Trouble with the disk or a new pace begins it again.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, bail};
use quietmeter_ledger_client::message::PROTOCOL;
use tokio::net::TcpListener;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

use crate::disk::{Applied, Disk, FILE_NAME, Reading, Trouble};
use crate::duties::pace::{self, Pace};
use crate::duties::{
    agree, calendar, controller, depose, homes, keepers, scrub, sealing, timers, witness,
};
use crate::node::Node;
use crate::raft::rejoin;
use crate::raft::replica::Replica;
use crate::recover::{self, Setback, recover};
use crate::serve::{self, billing};
use crate::{Config, migrate};

/// Runs a ledger node on threads of its own until `shutdown`, or fails if its disk cannot be used
/// at the start. `ready` is true while the node is caught up and in touch with a majority.
pub async fn run(
    config: Config,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let stop = shutdown.child_token();
    let _stop_if_dropped = stop.clone().drop_guard();
    let (finished, outcome) = oneshot::channel();
    std::thread::Builder::new().name("ledger".into()).spawn(move || {
        let _ = finished.send(keep_alive(&config, &ready, &stop));
    })?;
    outcome.await.context("the ledger panicked")?
}

/// Each start has a runtime of its own. Dropping it ends every task, which closes the ports and the
/// file, so the next start is as a new process's.
fn keep_alive(
    config: &Config,
    ready: &watch::Sender<bool>,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(config.threads.max(1)).enable_all();
    // Tokio panics if it has no thread left for the disk and cannot start one.
    builder.thread_keep_alive(Duration::MAX);
    let (mut last, mut pace) = (None, Pace::Near);
    loop {
        let runtime = builder.build()?;
        let ended = runtime.block_on(live(config.clone(), last.as_ref(), pace, ready, stop));
        // Dropping it waits for the disk, which may hang.
        ready.send_replace(false);
        tracing::info!("closing the ledger's file");
        drop(runtime);
        let Some(setback) = ended? else { return Ok(()) };
        if let Setback::Distance(other) = setback {
            pace = other;
        }
        match builder
            .build()?
            .block_on(stop.run_until_cancelled(recover(config, last.insert(setback))))
        {
            Some(recovered) => recovered?,
            None => return Ok(()),
        }
    }
}

pub async fn bind(address: &str) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

/// From one start to the shutdown, or to a setback. `last` is the one that ended the life before.
async fn live(
    config: Config,
    last: Option<&Setback>,
    pace: Pace,
    ready: &watch::Sender<bool>,
    stop: &CancellationToken,
) -> anyhow::Result<Option<Setback>> {
    let me = config.check()?;
    // First, because the rejoin takes it that the last process at this address is gone.
    let listener = bind(&config.listen).await?;
    let billing = match &config.billing_listen {
        Some(address) => Some(bind(address).await?),
        None => None,
    };
    let disk = match Disk::open_for_node(&config.data_dir) {
        Ok(disk) => disk,
        Err(error) => {
            return match error.downcast_ref() {
                Some(Trouble::Failed(_)) | None if last.is_some() => {
                    Ok(Some(Setback::CannotReopen(format!("{error:#}"))))
                }
                Some(Trouble::Failed(_)) => Err(error.context(
                    "repair the disk, or start the node on a new one while the other ledger nodes run",
                )),
                Some(trouble) => Ok(Some(Setback::Trouble(trouble.clone()))),
                None => Err(error),
            };
        }
    };
    recover::count(None);
    let (alarm, gone) = (disk.alarm.clone(), scrub::until_gone(config.data_dir.join(FILE_NAME)));
    let node = Arc::new(Node::new(config, me, disk, pace));
    // It voted with this file a moment ago and had no trouble with it, so it need not wait for a silent member.
    node.vouched.store(matches!(last, Some(Setback::Distance(_))), Ordering::SeqCst);
    let outpaced = async {
        let replica = node.replica.wait().await;
        let other = pace::until_outdated(replica).await;
        if other == Pace::Near {
            replica.hand_over().await;
        }
        other
    };
    tokio::select! {
        trouble = alarm.raised() => Ok(Some(Setback::Trouble(trouble))),
        cause = node.rolled_back.wait() => Ok(Some(Setback::RolledBack(cause.clone()))),
        other = outpaced => Ok(Some(Setback::Distance(other))),
        trouble = gone => Ok(Some(Setback::Trouble(trouble))),
        ended = work(&node, listener, billing, ready, stop) => match ended {
            Ok(()) => Ok(None),
            Err(error) => alarm.trouble().map(Setback::Trouble).map(Some).ok_or(error),
        },
    }
}

async fn work(
    node: &Arc<Node>,
    listener: TcpListener,
    billing: Option<TcpListener>,
    ready: &watch::Sender<bool>,
    stop: &CancellationToken,
) -> anyhow::Result<()> {
    let stored = node.disk.read(Reading::get::<Applied>).await?;
    if stored.is_some_and(|stored| stored.state.deployment != node.config.deployment.id()) {
        bail!("{} holds another deployment's ledger", node.config.data_dir.display());
    }
    node.config.credentials.revoked().keep_in(&node.config.data_dir);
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
        failure = take_part(node, ready) => failure,
    }
}

/// Returns only with an error.
async fn take_part(node: &Node, ready: &watch::Sender<bool>) -> anyhow::Result<()> {
    let replica = Replica::start(node, rejoin::rejoin(node).await?).await?;
    let _ = node.replica.set(replica);
    let replica = node.replica.wait().await;
    let duties = async {
        tokio::join!(
            timers::keep_in_touch(node, replica, ready),
            timers::publish_roots(node, replica),
            timers::mark_checkpoints(replica),
            timers::keep_time(node, replica),
            calendar::keep_dates(node, replica),
            agree::compare_states(replica),
            scrub::scrub(node, replica),
            controller::control(node, replica),
            homes::tend(node, replica),
            sealing::keep_keys(node, replica),
            migrate::upgrade_when_ready(replica),
            depose::watch_progress(node, replica),
            depose::watch_leader(replica),
            witness::sign_milestones(node, replica),
            keepers::await_keepers(replica),
            keepers::record_kept(replica),
            keepers::tend_roll(replica),
            keepers::watch_keepers(replica),
            witness::judge(node, replica),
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
