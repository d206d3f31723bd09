//! Starts a ledger again from a backup, after a majority of its disks were lost.
//!
//! This only begins a new history. The store nodes then bring back the shard map and the epoch (S15), and the
//! keepers the deposits, the heads, the notices and the payouts (D6).

mod backup;
mod log;

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use quietmeter_files::Draft;
use quietmeter_ledger_client::Totals;
use quietmeter_ledger_client::message::FORMAT;
use quietmeter_ledger_core::state::{Change, State};
use quietmeter_shardmap::{NodeSpec, Restoration, Version};

pub use self::backup::backup;
use self::log::safe_to_apply;
use crate::Config;
use crate::disk::{Applied, Disk, FILE_NAME, Purpose, Reading, Writing};
use crate::duties::calendar::date;

/// Begins a new history from `file`, in the empty data directory of a stopped node, and returns what deposits
/// the file has. The other nodes in `config.peers` must start empty, and then copy it. `file` is a backup, or
/// the file of a node that was stopped or killed. `topology` has the present store nodes, if they are known.
pub async fn restore(
    config: &Config,
    file: &Path,
    topology: Option<Vec<NodeSpec>>,
) -> Result<Totals> {
    config.check()?;
    let target = config.data_dir.join(FILE_NAME);
    if target.exists() {
        bail!("{} exists: stop the node and move that file away first", target.display());
    }
    let build = async {
        quietmeter_files::make_private_dir(&config.data_dir)?;
        Draft::remove_leftovers(&target)?;
        let draft = Draft::of(&target)?;
        io::copy(&mut fs::File::open(file)?, &mut draft.file())?;
        let totals = rewrite(config, Disk::open(draft.path(), Purpose::Backup)?, topology).await?;
        draft.create()?;
        anyhow::Ok(totals)
    };
    build.await.with_context(|| format!("cannot restore {}", file.display()))
}

async fn rewrite(config: &Config, disk: Disk, topology: Option<Vec<NodeSpec>>) -> Result<Totals> {
    let (mut state, log) = read(config, &disk).await?;
    // The restored ledger has the newest format, whichever its file had.
    let mut then = state.now();
    then.minds_gaps = true;
    state.added.payouts.note_whole_generations(then);
    // The log's payouts are left out, so the list is as it was before the log.
    let is_backup = disk.read(Reading::get).await? == Some(Purpose::Backup);
    let recovery = state.to_recover(is_backup);
    let mut changes = safe_to_apply(log, state.added.schedule.newest());
    changes.push(Change::Upgrade(FORMAT));
    let mut state = apply(&disk, state, changes).await?;
    state.added.keeping.recovery = Some(recovery);

    let (now, totals) = (date(), state.totals());
    let version = leap(state.map.version(), now);
    state.added.ceiling = state.ceiling_at(now.as_millis() as u64);
    let state = state.restored(rand::random(), &Restoration { version, topology })?;
    let first = Applied::first(state, &config.peers);
    disk.write(move |disk| disk.begin_history(&first)).await?;
    Ok(totals)
}

/// The file's state, and the changes in its log that the state lacks: a node confirms an entry before
/// it syncs the result.
async fn read(config: &Config, disk: &Disk) -> Result<(State, Vec<Change>)> {
    let applied = disk.read(Reading::get::<Applied>).await?.context("it holds no ledger")?;
    ensure!(applied.state.deployment == config.deployment.id(), "it is another deployment's");
    let next = applied.last.map_or(0, |last| last.index + 1);
    let log = disk.read(move |disk| disk.entries(next..)).await?;
    let unbroken = log.into_iter().zip(next..).take_while(|(entry, at)| entry.log_id.index == *at);
    let changes = unbroken.filter_map(|(entry, _)| match entry.payload {
        openraft::EntryPayload::Normal(change) => Some(change),
        _ => None,
    });
    Ok((applied.state, changes.collect()))
}

async fn apply(disk: &Disk, mut state: State, changes: Vec<Change>) -> Result<State> {
    let write = move |disk: &Writing| {
        let mut tree = disk.tree()?;
        for change in &changes {
            let step = state.added.whole_trail.last;
            state.apply(change, &mut tree, disk)?;
            disk.note_step(step, state.added.whole_trail.last)?;
        }
        tree.finish().map(|()| state)
    };
    Ok(disk.write(write).await?)
}

/// A version above every view that the lost ledger numbered after the backup, which nobody knows.
///
/// It is the date in microseconds, which runs faster than versions do. It must not be a later one, or
/// the next restore's would be lower. Only a date from before the backup's version is plainly wrong,
/// and a long step then stands in for it.
fn leap(backed_up: Version, date: Duration) -> Version {
    match date.as_micros() as u64 {
        micros if micros > backed_up => micros.max(backed_up + (1 << 20)),
        _ => backed_up + (1 << 32),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn versions_rise_from_one_restore_to_the_next_whichever_backup_each_is_from() {
        let minute = |count: u64| Duration::from_secs(1_800_000_000 + 60 * count);
        let first = leap(100, minute(0));
        let second = leap(first + 100, minute(1));
        assert!(first + 100 < second && second + 100_000 < leap(100, minute(2)));
        assert!(leap(second, Duration::ZERO) > second + 1_000_000_000);
    }
}
