//! Starts a ledger again from a backup, after a majority of its disks were lost.

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use anyhow::{Context, bail, ensure};
use quietmeter_credit::tree::{Frontier, Leaf, TileId, Tiles};
use quietmeter_ledger_client::Deposit;
use quietmeter_protocol::{Head, SignedHead};
use quietmeter_shardmap::Version;

use crate::disk::{Applied, Disk, FILE_NAME, Purpose, Reading, Writing, sync_directory_of};
use crate::payment::Order;
use crate::state::{Change, Offer, Outcome, State};
use crate::{Config, billing};

/// What survives elsewhere of the time after a backup. With both parts, nothing is lost.
#[derive(Clone, Debug, Default)]
pub struct SinceBackup {
    /// Signed heads end to end, as one or more gateways serve them. Wallets halt at a ledger that
    /// contradicts a head, so the restored one has to lead to these. They also give the epoch.
    pub heads: Vec<u8>,
    /// Billing's later deposits in the order of their indexes, as the body of one request. Any that
    /// the backup holds already are skipped.
    pub deposits: Option<Vec<u8>>,
}

/// Begins a new history from `file`, in the empty data directory of a stopped node, and returns its
/// head. The other nodes in `config.peers` must start empty, and then copy it. `file` is a backup, or
/// the file of a stopped node.
pub async fn restore(config: &Config, file: &Path, since: &SinceBackup) -> anyhow::Result<Head> {
    config.check()?;
    let target = config.data_dir.join(FILE_NAME);
    if target.exists() {
        bail!("{} exists: stop the node and move that file away first", target.display());
    }
    let draft = target.with_extension("restoring");
    let build = async {
        // Not `fs::copy`, which would keep a backup's read-only permissions.
        let mut source = fs::File::open(file)?;
        fs::create_dir_all(&config.data_dir)?;
        io::copy(&mut source, &mut fs::File::create(&draft)?)?;
        rewrite(config, &draft, since).await
    };
    let head = build.await.inspect_err(|_| drop(fs::remove_file(&draft)));
    let head = head.with_context(|| format!("cannot restore {}", file.display()))?;
    fs::rename(&draft, &target)?;
    sync_directory_of(&target)?;
    Ok(head)
}

async fn rewrite(config: &Config, draft: &Path, since: &SinceBackup) -> anyhow::Result<Head> {
    let disk = Disk::open(draft, Purpose::Backup)?;
    let state = disk.read(Reading::get::<Applied>).await?.context("it holds no ledger")?.state;
    ensure!(state.deployment == config.deployment.id(), "it is another deployment's");
    let heads = joined_heads(config, &state, &since.heads)?;
    let newest = *heads.last().expect("a state has a head");

    let deposits = since.deposits.as_deref().map(billing::parse_deposits).transpose()?;
    let state = replay(&disk, state, deposits.unwrap_or_default()).await?;
    let size = state.frontier.size();
    ensure!(
        size >= newest.size,
        "the heads show {} deposits, and those from index {size} on are missing: billing must \
         supply them",
        newest.size
    );
    let tiles = disk.read(move |disk| edge_tiles(disk, newest.size)).await?;
    ensure!(
        Frontier::from_tiles(newest.size, &tiles)?.root() == newest.root,
        "the deposits do not lead to the root in the heads: check their order and amounts"
    );

    let version = leap(state.map.version(), SystemTime::now());
    let first = Applied::first(state.restored(rand::random(), version, &heads), &config.peers);
    disk.write(move |disk| disk.begin_history(&first)).await?;
    Ok(newest)
}

/// The backup's heads and the gateways', oldest first.
fn joined_heads(config: &Config, state: &State, signed: &[u8]) -> anyhow::Result<Vec<Head>> {
    let mut heads: Vec<Head> = state.heads_since(None).collect();
    for bytes in signed.chunks(SignedHead::BYTES) {
        let signed = SignedHead::verify(bytes, &state.deployment, &config.deployment.head_key);
        heads.push(*signed.context("the heads are not this deployment's")?.head());
    }
    heads.sort_by_key(crate::state::order);
    ensure!(
        heads.is_sorted_by(|earlier, later| later.may_follow(earlier)),
        "the heads contradict each other or the backup"
    );
    Ok(heads)
}

async fn replay(disk: &Disk, mut state: State, orders: Vec<Order>) -> anyhow::Result<State> {
    if let Some(at) = orders.iter().position(|order| !order.deposit.code.is_for(&state.deployment))
    {
        bail!("deposit {at} in the list is for another deployment");
    }
    // These codes were young enough when they were first funded.
    let opened = state.head().epoch;
    let offer = |Order { deposit: Deposit { code, amount }, payment }| {
        (Offer { leaf: Leaf { commitment: code.commitment, amount }, opened }, payment)
    };
    let change = Change::deposit(orders.into_iter().map(offer).collect());
    let write = move |disk: &Writing| {
        let mut tree = disk.tree()?;
        let outcome = state.apply(&change, &mut tree)?;
        tree.finish().map(|()| (state, outcome))
    };
    let (state, outcome) = disk.write(write).await?;
    if let Outcome::Deposits(outcomes) = outcome {
        for (at, outcome) in outcomes.into_iter().enumerate() {
            outcome.with_context(|| format!("deposit {at} in the list is refused"))?;
        }
    }
    Ok(state)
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
