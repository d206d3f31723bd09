//! From a start to serving, and again after the disk fails.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bytes::Bytes;
use quietmeter_disk::{Disk, LockedDirectory, OpenError, Wake};
use quietmeter_protocol::Epoch;
use quietmeter_store_core::{Tenancy, noted_milestone};
use quietmeter_transport::Rest;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::keeper::Keeper;
use crate::ledger::Ledger;
use crate::milestone::{self, Milestones};
use crate::restarts::Restarts;
use crate::serving::{End, Serving};
use crate::{Config, Mount, Superseded, owner};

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
    // Before the disk is opened, which can take longer than a starting ledger waits for witnesses.
    let (newest, milestones) = watch::channel(milestone::read(data_dir, &config.deployment));
    let _witness = AbortOnDropHandle::new(tokio::spawn(config.ledger.clone().bear_witness(newest)));
    let (mut restarts, mut has_served) = (Restarts::load(data_dir), false);
    let mut tenancy = Tenancy::at(config.address.clone());
    let (mut keeper, map_milestone) = (None, watch::Sender::new(None));
    loop {
        let disk_news = Arc::new(Notify::new());
        let (news, resting) = (disk_news.clone(), rest.clone());
        let wake = Arc::new(move || {
            news.notify_one();
            resting.interrupt();
        });
        let starting = async {
            let disk = open(&config, mount.clone(), wake).await?;
            map_milestone.send_replace(noted_milestone(&disk).map(Into::into));
            keeper.get_or_insert_with(|| Keeper::start(&config, map_milestone.subscribe()));
            let (tenancy, milestones) =
                (tenancy.clone(), (milestones.clone(), map_milestone.clone()));
            start(&config, epochs_ahead, &listener, disk, &mut restarts, tenancy, milestones).await
        };
        let Some(serving) = shutdown.run_until_cancelled(starting).await else { return Ok(()) };
        let serving = match serving {
            // A first start reports it instead, since it may be a wrong setting.
            Err(error) if has_served && may_pass(&error) => {
                tracing::error!("{error:#}: trying again");
                shutdown.run_until_cancelled(tokio::time::sleep(restarts.begin())).await;
                continue;
            }
            serving => serving?,
        };
        let end;
        (end, tenancy) = serving.run(&disk_news, &rest, &mut restarts, &ready, &shutdown).await;
        ready.send_replace(false);
        has_served = true;
        match end {
            End::Shutdown => {
                restarts.clear();
                keeper.expect("it began with the first life").stop().await;
                return Ok(());
            }
            End::Superseded => bail!(Superseded(config.credentials.identity().name.clone())),
            End::LedgerRestored => bail!(
                "the ledger was restored from a backup: start this node again, on its own disk"
            ),
            End::DiskFailed(error) => tracing::error!("{error}: rejoining as if after a restart"),
        }
    }
}

/// Whether a node that has served should outwait `error`, as that of a disk that is full, failing or
/// away. Its last life's searches may also hold the directory's lock for a moment.
fn may_pass(error: &anyhow::Error) -> bool {
    let is_unreadable = matches!(
        error.downcast_ref(),
        Some(OpenError::Format { .. } | OpenError::Unintelligible { .. })
    );
    !is_unreadable && !error.is::<owner::Foreign>()
}

async fn open(config: &Config, mount: Mount, wake: Wake) -> anyhow::Result<Disk> {
    let Config { credentials, data_dir, .. } = config;
    owner::take_or_confirm(data_dir, &credentials.identity().name, config.deployment.id())
        .with_context(|| format!("cannot use {}", data_dir.display()))?;
    credentials.revoked().keep_in(data_dir);
    let settings = quietmeter_disk::Config {
        scrub_interval: config.scrub_interval,
        // The serving loop sets the pace, so that each sync follows a reading of the sockets.
        commit_interval: Duration::ZERO,
        ..quietmeter_disk::Config::new(data_dir)
    };
    let open = move || Disk::open_in(mount(LockedDirectory::open(&settings.dir)?), settings, wake);
    let opened = tokio::task::spawn_blocking(open).await?;
    opened.with_context(|| format!("cannot open {}", data_dir.display()))
}

async fn start(
    config: &Config,
    epochs_ahead: Epoch,
    listener: &TcpListener,
    disk: Disk,
    restarts: &mut Restarts,
    tenancy: Tenancy,
    (milestones, map_milestone): (Milestones, watch::Sender<Option<Bytes>>),
) -> anyhow::Result<Serving> {
    if let Some(cause) = disk.salvaged() {
        tracing::error!(cause, "the disk may have lost records: copying from the other replicas");
    }

    let pause = restarts.begin();
    if !pause.is_zero() {
        tracing::warn!(?pause, "the last few starts did not last: waiting before this one");
        tokio::time::sleep(pause).await;
    }
    let (ledger, id) = Ledger::join(config, milestones, map_milestone).await;
    let listener = listener.try_clone()?.try_into()?;
    Ok(Serving::new(id, disk, ledger, listener, config.credentials.clone(), epochs_ahead, tenancy))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_held_lock_is_outwaited_but_not_a_newer_format_or_another_owner() {
        let wrapped = |error: OpenError| anyhow::Error::from(error).context("cannot open it");
        assert!(may_pass(&wrapped(OpenError::InUse)));
        let file = quietmeter_disk::FileName::parse("0000000001.log").unwrap();
        assert!(!may_pass(&wrapped(OpenError::Format { file, found: 99 })));

        let (dir, deployment) =
            (tempfile::tempdir().unwrap(), quietmeter_protocol::DeploymentId([1; 32]));
        owner::take_or_confirm(dir.path(), "store-0", deployment).unwrap();
        let refusal = owner::take_or_confirm(dir.path(), "store-1", deployment).unwrap_err();
        assert!(!may_pass(&refusal.context("cannot use it")));
    }
}
