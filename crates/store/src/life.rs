//! From a start to serving, and again after the disk fails.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use quietmeter_disk::{Disk, LockedDirectory, OpenError, Wake};
use quietmeter_protocol::Epoch;
use quietmeter_transport::Rest;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;

use crate::ledger::Ledger;
use crate::restarts::Restarts;
use crate::serving::{End, Serving};
use crate::{Config, Mount, owner};

pub async fn live_until_shutdown(
    config: Config,
    mount: Mount,
    epochs_ahead: Epoch,
    rest: Rest,
    ready: watch::Sender<bool>,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    // Whatever a wrong setting can break comes before the first change of views.
    let Config { listen, data_dir, .. } = &config;
    let listener = tokio::net::TcpListener::bind(listen)
        .await
        .and_then(|listener| listener.into_std())
        .with_context(|| format!("cannot listen on {listen}"))?;
    let (mut restarts, mut has_served) = (Restarts::load(data_dir), false);
    loop {
        owner::take_or_confirm(data_dir, &config.credentials.identity().name, config.deployment)
            .with_context(|| format!("cannot use {}", data_dir.display()))?;
        config.credentials.revoked().keep_in(data_dir);
        let disk_news = Arc::new(Notify::new());
        let (news, resting) = (disk_news.clone(), rest.clone());
        let wake = Arc::new(move || {
            news.notify_one();
            resting.interrupt();
        });
        let starting = async {
            let disk = open(&config, &mount, wake, has_served.then_some(&mut restarts)).await?;
            start(&config, epochs_ahead, &listener, disk, &mut restarts).await
        };
        let Some(serving) = shutdown.run_until_cancelled(starting).await else { return Ok(()) };
        let end = serving?.run(&disk_news, &rest, &mut restarts, &ready, &shutdown).await;
        ready.send_replace(false);
        has_served = true;
        match end {
            End::Shutdown => {
                restarts.clear();
                return Ok(());
            }
            End::Superseded => bail!(
                "a newer process has started as {}: run only one with each certificate",
                config.credentials.identity().name
            ),
            End::LedgerRestored => bail!(
                "the ledger was restored from a backup: start this node again, on its own disk"
            ),
            End::DiskFailed(error) => tracing::error!("{error}: rejoining as if after a restart"),
        }
    }
}

/// With `retries`, it outwaits a disk that is full or failing. A first start reports that instead,
/// since it may be a wrong setting.
async fn open(
    config: &Config,
    mount: &Mount,
    wake: Wake,
    mut retries: Option<&mut Restarts>,
) -> anyhow::Result<Disk> {
    let settings = quietmeter_disk::Config {
        scrub_interval: config.scrub_interval,
        // The serving loop sets the pace, so that each sync follows a reading of the sockets.
        commit_interval: Duration::ZERO,
        ..quietmeter_disk::Config::new(&config.data_dir)
    };
    loop {
        let (settings, mount, wake) = (settings.clone(), mount.clone(), wake.clone());
        let open =
            move || Disk::open_in(mount(LockedDirectory::open(&settings.dir)?), settings, wake);
        let opened = tokio::task::spawn_blocking(open).await?;
        match (opened, &mut retries) {
            (Err(error @ OpenError::Io(_)), Some(retries)) => {
                tracing::error!("{error}: trying again");
                tokio::time::sleep(retries.begin()).await;
            }
            (opened, _) => {
                return opened
                    .with_context(|| format!("cannot open {}", config.data_dir.display()));
            }
        }
    }
}

async fn start(
    config: &Config,
    epochs_ahead: Epoch,
    listener: &TcpListener,
    disk: Disk,
    restarts: &mut Restarts,
) -> anyhow::Result<Serving> {
    if let Some(cause) = disk.salvaged() {
        tracing::error!(cause, "the disk may have lost records: copying from the other replicas");
    }

    let pause = restarts.begin();
    if !pause.is_zero() {
        tracing::warn!(?pause, "the last few starts did not last: waiting before this one");
        tokio::time::sleep(pause).await;
    }
    let (ledger, id) =
        Ledger::join(&config.ledger, &config.credentials.identity().name, &config.data_dir).await;
    let listener = listener.try_clone()?.try_into()?;
    Ok(Serving::new(id, disk, ledger, listener, config.credentials.clone(), epochs_ahead))
}
