//! Reads a node's whole file through, so that damage is found before a second node has some too.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use metrics::counter;
use quietmeter_credit::tree::{Frontier, Leaf, TILE_LEVELS, TileId};
use quietmeter_ledger_core::deposit::PaymentsHash;
use quietmeter_ledger_core::payouts::Tally;
use quietmeter_ledger_core::state::Leaves;

use crate::disk::{Applied, Disk, Reading, Trouble, Writing, wrong};
use crate::limits::{FILE_CHECK, FIRST_SCRUB, SCRUB_LEAVES, SCRUB_REST};
use crate::node::Node;
use crate::raft::copy_stubs;
use crate::raft::replica::Replica;

/// Scrubs soon after the start, then in each interval and whenever another node contradicts this one. What it
/// finds goes to the disk's alarm.
pub async fn scrub(node: &Node, replica: &Replica) {
    let mut wait = node.config.scrub_interval.min(FIRST_SCRUB);
    loop {
        let _ = tokio::time::timeout(wait, replica.agreement.doubt.notified()).await;
        wait = node.config.scrub_interval;
        let pass = async {
            // Until then the keepers' lists may take the place of these.
            let state = &replica.applied().state;
            if !state.is_recovering() {
                check_deposits(&node.disk, || replica.applied()).await?;
                check_redemptions(&node.disk, state.added.payouts.tally).await?;
            }
            check_blocks(&node.disk).await
        };
        match pass.await {
            Ok(()) => counter!("quietmeter_ledger_scrubs_total").increment(1),
            Err(error) => tracing::error!(%error, "a scrub did not finish"),
        }
    }
}

/// Returns once `path` no longer leads to the file that it leads to now.
pub fn until_gone(path: PathBuf) -> impl Future<Output = Trouble> {
    let identity = move || path.metadata().map(|file| (file.dev(), file.ino())).ok();
    let opened = identity();
    async move {
        while opened.is_some() && identity() == opened {
            tokio::time::sleep(FILE_CHECK).await;
        }
        Trouble::Gone
    }
}

async fn gently<T>(step: impl Future<Output = T>) -> T {
    let started = Instant::now();
    let outcome = step.await;
    tokio::time::sleep(started.elapsed() * SCRUB_REST).await;
    outcome
}

async fn check_redemptions(disk: &Disk, target: Tally) -> io::Result<()> {
    let mut checked = Tally::default();
    while checked.count < target.count {
        checked = gently(disk.read(move |disk| copy_stubs::scrub(disk, checked, target))).await?;
    }
    Ok(())
}

/// Every byte is as it was written.
async fn check_blocks(disk: &Disk) -> io::Result<()> {
    let mut next = Some(0);
    while let Some(from) = next {
        next = gently(disk.scrub(from)).await?;
    }
    Ok(())
}

/// What was written is right: the leaves lead to the tiles above them and to the state, and the index
/// finds each. A fault in memory gets past the checksums, as did damage under the first format.
pub async fn check_deposits(disk: &Disk, latest: impl Fn() -> Arc<Applied>) -> io::Result<()> {
    let (target, mut walk) = (latest(), Walk::default());
    let end = target.state.frontier.size();
    while walk.frontier.size() < end {
        let latest = latest();
        walk = gently(disk.read(move |disk| walk.step(disk, end, &latest))).await?;
        let unindexed = std::mem::take(&mut walk.unindexed);
        if !unindexed.is_empty() {
            tracing::error!(deposits = unindexed.len(), "mending the index of deposits");
            let mend = move |disk: &Writing| {
                let mut tree = disk.tree()?;
                unindexed.iter().try_for_each(|(key, index)| tree.index(key, *index))
            };
            disk.write(mend).await?;
        }
    }
    if walk.frontier != target.state.frontier || walk.payments != target.state.added.payments {
        let cause = "its deposits do not lead to its state";
        return Err(disk.alarm.raise(Trouble::Wrong(cause.into())));
    }
    Ok(())
}

#[derive(Default)]
struct Walk {
    frontier: Frontier,
    payments: PaymentsHash,
    /// The index follows from the leaves and payments, so these need no other node.
    unindexed: Vec<([u8; 32], u64)>,
}

impl Walk {
    fn step(mut self, disk: &Reading, end: u64, latest: &Applied) -> io::Result<Self> {
        let (tree, from) = (disk.tree()?, self.frontier.size());
        let range = from..end.min(from + SCRUB_LEAVES);
        let mut levels = vec![Vec::<u8>::new(); TILE_LEVELS];
        for (index, bytes) in range.clone().zip(tree.leaves(range.clone())?.as_chunks().0) {
            let leaf = Leaf::from_bytes(bytes).ok_or_else(|| wrong("a deposit is malformed"))?;
            let appended = self.frontier.append(&leaf, |level, bytes| levels[level].extend(bytes));
            appended.map_err(io::Error::other)?;
            match tree.find(&leaf.commitment, latest.state.frontier.size())? {
                None => self.unindexed.push((*leaf.commitment.0.as_bytes(), index)),
                // What is under a published root stands, on every node alike.
                Some((other, _))
                    if other != index && other.max(index) >= latest.state.head().size =>
                {
                    return Err(wrong("it has funded a code twice"));
                }
                Some(_) => {}
            }
        }
        for (level, expected) in levels.iter().enumerate() {
            let bytes = TileId::log_bytes(level, range.start)..TileId::log_bytes(level, range.end);
            if tree.bytes(level, bytes)? != *expected {
                return Err(wrong("a tile does not follow from the deposits under it"));
            }
        }
        for (index, payment) in tree.payments(range)? {
            self.payments.add(index, &payment);
            if tree.funded_by(&payment, latest.state.frontier.size())?.is_none() {
                self.unindexed.push((payment.key(), index));
            }
        }
        Ok(self)
    }
}
