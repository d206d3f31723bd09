//! A backup is a ledger's file with no log, marked so that no node starts on it.

use std::path::Path;

use anyhow::{Context, ensure};
use futures_util::TryFutureExt;
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_ledger_client::{Error, LedgerClient};

use crate::copy::{Copier, Part};
use crate::disk::{Applied, Disk, Purpose, Reading};
use crate::peers::unavailable;

/// Makes `file` a backup of the running ledger, and returns how many deposits it holds. If `file` is
/// an earlier backup, only what is new is fetched, and a failure leaves that backup usable.
pub async fn backup(ledger: &LedgerClient, file: &Path) -> anyhow::Result<u64> {
    let fetch = async |request| match ledger.call(&request).await? {
        Success::Backup(part) => Ok(part),
        _ => Err(Error::Mismatch),
    };
    let applied: Applied = postcard::from_bytes(&fetch(Request::BackupState).await?)?;
    if !file.exists() {
        create(file).with_context(|| format!("cannot make {}", file.display()))?;
    }
    let disk = Disk::open(file, Purpose::Backup)?;
    let purpose = disk.read(Reading::get).await?;
    ensure!(purpose == Some(Purpose::Backup), "{} is a node's own file", file.display());
    if let Some(old) = disk.read(Reading::get::<Applied>).await? {
        ensure!(
            old.state.history == applied.state.history,
            "{} is a backup of another ledger, or from before a restore: choose a new file",
            file.display()
        );
    }
    let leaves = |part: Part| fetch(part.into()).map_err(unavailable);
    Copier::default().catch_up(&disk, &applied.state, leaves).await?;
    let deposits = applied.state.frontier.size();
    disk.write(move |disk| disk.put(&applied)).await?;
    Ok(deposits)
}

/// The file gets its name once it is whole. Half of one, left by a full disk, would stop every retry.
fn create(file: &Path) -> anyhow::Result<()> {
    let draft = quietmeter_files::Draft::of(file)?;
    drop(Disk::open(draft.path(), Purpose::Backup)?);
    Ok(draft.create().map(drop)?)
}
