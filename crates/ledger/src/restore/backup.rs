//! A backup is a ledger's file with no log, marked so that no node starts on it.

use std::path::Path;

use anyhow::{Context, bail, ensure};
use futures_util::TryFutureExt;
use quietmeter_credit::tree::{Frontier, Tiles};
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_ledger_client::{Error, LedgerClient};
use quietmeter_ledger_core::milestone::{Milestone, TRAILED};
use quietmeter_ledger_core::state::State;

use crate::disk::{Applied, Disk, Purpose, Reading};
use crate::raft::copy::{Copier, Part};
use crate::raft::peers::unavailable;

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
        if let Some(lost) = lost_since(ledger, &applied.state, &old.state).await? {
            bail!(
                "{} holds {lost} that the ledger no longer has, so the ledger's disks were put back \
                 to an earlier state. The file is unchanged: keep it, and restore the ledger as \
                 docs/recover.md says",
                file.display()
            );
        }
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

/// What an earlier backup has that the ledger, in the state `now`, should have and has not.
async fn lost_since(
    ledger: &LedgerClient,
    now: &State,
    old: &State,
) -> anyhow::Result<Option<&'static str>> {
    let (size, is_same_history) = (old.frontier.size(), old.history == now.history);
    if is_same_history && size > now.frontier.size() {
        return Ok(Some("a deposit"));
    }
    // The copy would notice too, but only after it had indexed lost codes at their new positions.
    if is_same_history && size <= now.head().size {
        let mut tiles = Tiles::new();
        for tile in Frontier::tiles(size) {
            let bytes = ledger.tile(&tile.to_string()).await?.ok_or(Error::Mismatch)?;
            tiles.insert(tile, bytes.into());
        }
        if Frontier::from_tiles(size, &tiles)?.root() != old.frontier.root() {
            return Ok(Some("a deposit"));
        }
    }
    let lost = now.lacks(&Milestone::of(old)).filter(|_| now.deployment == old.deployment);
    let step = old.added.whole_trail.last;
    if lost.is_some() || !is_same_history || step.count == 0 {
        return Ok(lost);
    } else if step.count > now.added.whole_trail.last.count {
        return Ok(Some(TRAILED));
    }
    let Success::Backup(own) =
        ledger.call(&Request::BackupSteps(step.count - 1..step.count)).await?
    else {
        bail!(Error::Mismatch)
    };
    Ok((postcard::from_bytes::<Vec<u128>>(&own)? != [step.hash]).then_some(TRAILED))
}

/// The file gets its name once it is whole. Half of one, left by a full disk, would stop every retry.
fn create(file: &Path) -> anyhow::Result<()> {
    let draft = quietmeter_files::Draft::of(file)?;
    drop(Disk::open(draft.path(), Purpose::Backup)?);
    Ok(draft.create().map(drop)?)
}
