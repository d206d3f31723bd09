//! Starts a ledger again from a backup, after a majority of its disks were lost.
//!
//! This brings back the deposits, the heads and the notices. The store nodes bring back the shard map (S15).

mod later;

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use quietmeter_credit::tree::{Frontier, TileId, Tiles};
use quietmeter_files::Draft;
use quietmeter_ledger_client::message::FORMAT;
use quietmeter_protocol::{Head, Notices, SignedHead};
use quietmeter_shardmap::{NodeSpec, Restoration, Version};

use self::later::{Later, Record};
use crate::Config;
use crate::disk::{Applied, Disk, FILE_NAME, Purpose, Reading, Writing};
use crate::state::{Change, Offer, Outcome, State};

/// What survives elsewhere of the time after a backup.
#[derive(Clone, Debug, Default)]
pub struct SinceBackup {
    /// Signed heads end to end, as one or more gateways serve them. Wallets halt at a ledger that
    /// contradicts a head, so the restored one has to lead to these.
    pub heads: Vec<u8>,
    /// Chains of notices, each as a gateway serves it or a bundle holds it.
    pub notices: Vec<Vec<u8>>,
    /// Billing's records, as bodies of requests in which a deposit may also give its `index`. They may
    /// come in any order, and repeat each other or the backup.
    pub deposits: Vec<Vec<u8>>,
    /// The store nodes of the present topology.
    pub stores: Option<Vec<NodeSpec>>,
}

/// What a restore has made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Restored {
    pub head: Head,
    /// Deposits that came from tiles alone. Whatever payments they named are lost.
    pub unrecorded: u64,
    /// Deposits that no head holds yet, and the next one will.
    pub unpublished: u64,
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
            let (state, log) = read(config, &disk).await?;
            let has_log = !log.is_empty();
            let rewrite = async {
                let state = if with_log { apply(&disk, state, log).await?.0 } else { state };
                rewrite(config, &disk, state, since, &records, &tile).await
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
    Ok((applied.state, safe_to_apply(changes.collect())))
}

/// Leaves out of a log's end whatever would do harm if no majority took it, and is known elsewhere if one did.
fn safe_to_apply(log: Vec<Change>) -> Vec<Change> {
    // A switch is hurried only once it is committed.
    let committed = log.iter().rposition(|change| matches!(change, Change::Hurry(_))).unwrap_or(0);
    let is_safe = |(at, change): &(usize, Change)| match change {
        // It would give a view that never was. The store nodes know the others.
        Change::Map(_) => false,
        // It may since have lapsed and been refunded. Billing replays the others.
        Change::Payouts(_) => false,
        // Tickets that were spent after its epoch could be spent again (K4). The store nodes know the others.
        Change::Notices(..) => *at < committed,
        _ => true,
    };
    log.into_iter().enumerate().filter(is_safe).map(|(_, change)| change).collect()
}

async fn rewrite<F: Future<Output = Option<Bytes>>>(
    config: &Config,
    disk: &Disk,
    state: State,
    since: &SinceBackup,
    records: &[Record],
    tile: &impl Fn(TileId) -> F,
) -> Result<Restored> {
    let notices = joined_notices(config, &state, &since.notices)?;
    let heads = joined_heads(config, &state, &since.heads, &notices)?;
    let newest = *heads.last().expect("a state has a head");
    let later = Later::gather(disk, state.frontier.size()..newest.size, records, tile).await?;
    // These codes were young enough when they were first funded.
    let opened = state.head().epoch;
    let offer = |(leaf, payment)| (Offer { leaf, opened }, payment);
    let ordered = Change::deposit(later.ordered.iter().copied().map(offer).collect());
    let (state, _) = apply(disk, state, vec![ordered]).await?;
    check_roots(disk, &state, &heads, &later).await?;

    // Most are repeats by now. Any others were made after the newest head, or never answered.
    let all = records.iter().map(|record| offer((record.leaf, record.payment))).collect();
    let changes = vec![Change::Upgrade(FORMAT), Change::deposit(all)];
    let (state, last) = apply(disk, state, changes).await?;
    if let Outcome::Deposits(outcomes) = last {
        for (record, outcome) in records.iter().zip(outcomes) {
            outcome.with_context(|| format!("{record} cannot have been made: leave it out"))?;
        }
    }

    let restoration = Restoration {
        version: leap(state.map.version(), SystemTime::now()),
        topology: since.stores.clone(),
        knows_epoch: !since.heads.is_empty(),
    };
    let mut state = state.restored(rand::random(), &restoration, &heads)?;
    state.take_notices(notices.chain(), notices.schedule())?;
    let (head, unpublished) = (state.head(), state.frontier.size() - newest.size);
    let first = Applied::first(state, &config.peers);
    disk.write(move |disk| disk.begin_history(&first)).await?;
    Ok(Restored { head, unrecorded: later.unrecorded, unpublished })
}

/// Returns the new state, and the outcome of the last change.
async fn apply(disk: &Disk, mut state: State, changes: Vec<Change>) -> Result<(State, Outcome)> {
    let write = move |disk: &Writing| {
        let mut tree = disk.tree()?;
        let last =
            changes.iter().try_fold(Outcome::Done, |_, it| state.apply(it, &mut tree, disk))?;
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
    let mut heads: Vec<Head> = state.heads_since(None).collect();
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
    heads.sort_by_key(crate::state::order);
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

/// A version above every view that the lost ledger numbered after the backup, which nobody knows. The
/// fixed step covers that. The date, in microseconds, keeps two restores of one backup apart.
fn leap(backed_up: Version, now: SystemTime) -> Version {
    let micros = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
    (backed_up + (1 << 32)).max(micros as u64)
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::{Chain, Schedule};

    use super::*;

    #[test]
    fn a_switch_at_the_end_of_a_log_counts_only_if_it_is_known_to_be_committed() {
        let switch =
            |epoch| Change::Notices(Chain::default(), Schedule::default().then(epoch).unwrap());
        let (tick, hurry) = (|| Change::Tick(1), || Change::Hurry(5));
        assert!(safe_to_apply(vec![switch(5), tick()]) == [tick()]);
        assert!(safe_to_apply(vec![switch(5), hurry(), switch(6)]) == [switch(5), hurry()]);
    }
}
