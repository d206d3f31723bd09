//! Starts a ledger again from a backup, after a majority of its disks were lost.
//!
//! This brings back the deposits, the heads and the notices. The store nodes bring back the shard map (S15),
//! and the keepers the payouts (D6).

mod backup;
mod later;
mod log;
mod sorted;

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use quietmeter_credit::tree::{Frontier, Leaf, TileId, Tiles};
use quietmeter_files::Draft;
use quietmeter_ledger_client::Deposit;
use quietmeter_ledger_client::message::FORMAT;
use quietmeter_ledger_core::deposit::Payment;
use quietmeter_ledger_core::state::{Change, Offer, Outcome, State};
use quietmeter_protocol::{Head, Notices, SignedHead};
use quietmeter_shardmap::{NodeSpec, Restoration, Version};

pub use self::backup::backup;
use self::later::{Later, Record};
use self::log::{Safe, safe_to_apply};
use self::sorted::Sorted;
use crate::Config;
use crate::disk::{Applied, Disk, FILE_NAME, Purpose, Reading, Writing};
use crate::duties::calendar::date;

/// What survives elsewhere of the time after a backup.
#[derive(Clone, Debug, Default)]
pub struct SinceBackup {
    /// Signed heads end to end, as one or more gateways serve them. Wallets halt at a ledger that
    /// contradicts a head, so the restored one has to lead to these.
    pub heads: Vec<u8>,
    /// None of them is from a gateway that is still running, so the epoch may have turned since.
    pub heads_are_saved: bool,
    /// Go on although billing's indexes show that there were later heads.
    pub forgets_later_heads: bool,
    /// Chains of notices, each as a gateway serves it or a bundle holds it.
    pub notices: Vec<Vec<u8>>,
    /// Billing's records, as bodies of requests in which a deposit may also give its `index`. They may
    /// come in any order, and repeat each other or the backup.
    pub deposits: Vec<Vec<u8>>,
    /// The store nodes of the present topology.
    pub stores: Option<Vec<NodeSpec>>,
}

/// What a restore has made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Restored {
    pub head: Head,
    /// If not, the ledger serves no heads and takes no deposits until the store nodes have told it.
    pub knows_epoch: bool,
    /// Deposits that came from tiles alone. Whatever payments they named are lost.
    pub unrecorded: u64,
    /// Deposits that no head holds yet, and the next one will.
    pub unpublished: u64,
    /// Billing's records that nothing shows to have been funded. It must send them again.
    pub unfunded: Vec<Deposit>,
}

/// Begins a new history from `file`, in the empty data directory of a stopped node. The other nodes
/// in `config.peers` must start empty, and then copy it. `file` is a backup, or the file of a node that
/// was stopped or killed. `tile` fetches a tile from any gateway that has it.
pub async fn restore<F: Future<Output = Option<Bytes>>>(
    config: &Config,
    file: &Path,
    since: &SinceBackup,
    tile: impl Fn(TileId) -> F,
) -> Result<Restored> {
    config.check()?;
    let target = config.data_dir.join(FILE_NAME);
    if target.exists() {
        bail!("{} exists: stop the node and move that file away first", target.display());
    }
    let build = async {
        let records = later::parse(&since.deposits, &config.deployment.id())?;
        quietmeter_files::make_private_dir(&config.data_dir)?;
        Draft::remove_leftovers(&target)?;
        let mut failure = None;
        // A log may end in entries that no majority took. If those spoil it, the rest must do.
        for with_log in [true, false] {
            let draft = Draft::of(&target)?;
            io::copy(&mut fs::File::open(file)?, &mut draft.file())?;
            let disk = Disk::open(draft.path(), Purpose::Backup)?;
            let (mut state, log) = read(config, &disk).await?;
            // The restored ledger has the newest format, whichever its file had.
            let mut then = state.now();
            then.minds_gaps = true;
            state.added.payouts.note_whole_generations(then);
            // The log's payouts are left out, so the list is as it was before the log.
            let is_backup = disk.read(Reading::get).await? == Some(Purpose::Backup);
            let recovery = state.added.keeping.to_recover(is_backup);
            let switched = joined_notices(config, &state, &since.notices)?.schedule().newest();
            let Safe { changes, lacks_ticks } =
                safe_to_apply(log, state.added.schedule.newest(), switched);
            let has_log = !changes.is_empty();
            let rewrite = async {
                let mut state =
                    if with_log { apply(&disk, state, changes).await?.0 } else { state };
                state.added.keeping.recovery = Some(recovery);
                rewrite(config, &disk, (state, !lacks_ticks), since, &records, &tile).await
            };
            match rewrite.await {
                Ok(restored) => {
                    drop(disk);
                    return Ok(draft.create().map(|_| restored)?);
                }
                Err(error) if !has_log => return Err(error),
                Err(error) => failure = failure.or(Some(error)),
            }
        }
        Err(failure.expect("each try has failed"))
    };
    build.await.with_context(|| format!("cannot restore {}", file.display()))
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

/// `knows_epoch` is false if `state` may be missing turns of the epoch that its file had.
async fn rewrite<F: Future<Output = Option<Bytes>>>(
    config: &Config,
    disk: &Disk,
    (state, knows_epoch): (State, bool),
    since: &SinceBackup,
    records: &[Record],
    tile: &impl Fn(TileId) -> F,
) -> Result<Restored> {
    let notices = joined_notices(config, &state, &since.notices)?;
    let heads = joined_heads(config, &state, &since.heads, &notices)?;
    let newest = *heads.last().expect("a state has a head");
    let later = Later::gather(disk, state.frontier.size(), &heads, records, tile).await?;
    let ordered = fund_again(&state, later.ordered.iter().copied());
    let (state, _) = apply(disk, state, vec![ordered]).await?;
    check_roots(disk, &state, &heads, &later).await?;

    let sorted = Sorted::of(disk, &state, newest.size, since.forgets_later_heads, records).await?;
    let funded = fund_again(&state, sorted.funded.iter().map(|it| (it.leaf, it.payment)));
    let (mut state, last) = apply(disk, state, vec![Change::Upgrade(FORMAT), funded]).await?;
    if let Outcome::Deposits(outcomes) = last {
        for (record, outcome) in sorted.funded.iter().zip(outcomes) {
            outcome.with_context(|| record.cannot_have_been_made())?;
        }
    }

    let now = date();
    let restoration = Restoration {
        version: leap(state.map.version(), now),
        topology: since.stores.clone(),
        knows_epoch: knows_epoch && !since.heads.is_empty() && !since.heads_are_saved,
    };
    state.added.ceiling = state.ceiling_at(now.as_millis() as u64);
    let mut state = state.restored(rand::random(), &restoration, &heads)?;
    state.take_notices(notices.chain(), notices.schedule())?;
    if since.forgets_later_heads {
        state.doubt_codes();
    }
    let restored = Restored {
        head: state.head(),
        knows_epoch: restoration.knows_epoch,
        unrecorded: later.unrecorded,
        unpublished: state.frontier.size() - newest.size,
        unfunded: sorted.unfunded,
    };
    let first = Applied::first(state, &config.peers);
    disk.write(move |disk| disk.begin_history(&first)).await?;
    Ok(restored)
}

/// Only for deposits that the lost ledger is known to have funded, whose codes were young enough then.
fn fund_again(state: &State, deposits: impl Iterator<Item = (Leaf, Option<Payment>)>) -> Change {
    let opened = state.head().epoch;
    Change::deposit(deposits.map(|(leaf, payment)| (Offer { leaf, opened }, payment)).collect())
}

/// Returns the new state, and the outcome of the last change.
async fn apply(disk: &Disk, mut state: State, changes: Vec<Change>) -> Result<(State, Outcome)> {
    let write = move |disk: &Writing| {
        let mut tree = disk.tree()?;
        let mut last = Outcome::Done;
        for change in &changes {
            let step = state.added.whole_trail.last;
            last = state.apply(change, &mut tree, disk)?;
            disk.note_step(step, state.added.whole_trail.last)?;
        }
        tree.finish().map(|()| (state, last))
    };
    Ok(disk.write(write).await?)
}

fn joined_notices(config: &Config, state: &State, chains: &[Vec<u8>]) -> Result<Notices> {
    chains.iter().try_fold(state.added.chain.verify(&config.deployment)?, |joined, chain| {
        let chain = Notices::verify(chain, &config.deployment);
        Ok(joined.merged(&chain.context("the notices are not this deployment's")?)?)
    })
}

/// The file's heads and the gateways', oldest first.
fn joined_heads(
    config: &Config,
    state: &State,
    signed: &[u8],
    notices: &Notices,
) -> Result<Vec<Head>> {
    let mut heads: Vec<Head> = state.heads().collect();
    for bytes in signed.chunks(SignedHead::BYTES) {
        let signed = SignedHead::verify(bytes, &state.deployment, &config.deployment.head_key);
        let signed = signed.context("the heads are not this deployment's")?;
        ensure!(
            signed.generation() <= notices.schedule().of(signed.head().epoch),
            "the heads are of generation {}, and no notices were found that lead to it: give a copy \
             with --notices",
            signed.generation()
        );
        heads.push(*signed.head());
    }
    heads.sort_by_key(Head::order);
    ensure!(
        heads.is_sorted_by(|earlier, later| later.may_follow(earlier)),
        "the heads contradict each other or the backup"
    );
    Ok(heads)
}

/// The first head that the tree does not lead to shows where the fault lies.
async fn check_roots(disk: &Disk, state: &State, heads: &[Head], later: &Later) -> Result<()> {
    let (size, mut right) = (state.frontier.size(), later.from);
    for &Head { size: until, root, .. } in heads {
        if until <= size {
            let tiles = disk.read(move |disk| edge_tiles(disk, until)).await?;
            if Frontier::from_tiles(until, &tiles)?.root() == root {
                right = right.max(until);
                continue;
            }
        }
        bail!(later.fault(right.min(until.saturating_sub(1))..until, until > size));
    }
    Ok(())
}

fn edge_tiles(disk: &Reading, size: u64) -> io::Result<Tiles> {
    let tree = disk.tree()?;
    let read = |tile: TileId| Ok((tile, tree.bytes(tile.level(), tile.byte_range())?));
    Frontier::tiles(size).into_iter().map(read).collect()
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
