//! Keeps the ledger's signed list of redeemed vouchers on disk, and hands it back after a restore (W7).
//!
//! Every other voucher of an ended generation has lapsed, and its wallet may have had the money back. A
//! ledger that is restored from before the switch would otherwise take billing's replay of it, and pay it too.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use quietmeter_ledger_client::{Error, LedgerClient, SignedRecap};
use quietmeter_protocol::{Epoch, Schedule};
use quietmeter_shardmap::{NodeId, ShardId, ShardMap};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::limits::LEDGER_RETRY;

pub const FILE_NAME: &str = "redemptions";
/// Its members keep the list, so that it has as many copies as any spend, and not one for each node.
const KEEPERS: ShardId = ShardId(0);

/// Call it before the node shows its disk, since billing replays once all nodes have.
pub async fn hand_back(client: &LedgerClient, file: &Path) {
    let kept = std::fs::read(file).ok().and_then(|bytes| postcard::from_bytes(&bytes).ok());
    let pages: Vec<SignedRecap> = kept.unwrap_or_default();
    loop {
        match client.recall(&pages).await {
            Ok(()) => return,
            Err(Error::Unavailable(_)) => sleep(LEDGER_RETRY).await,
            Err(error) => {
                return tracing::error!(%error, "the ledger refuses the list of redemptions");
            }
        }
    }
}

/// Copies the list at each switch, and at each start after one.
pub async fn keep(
    (client, file, node): (LedgerClient, PathBuf, NodeId),
    mut maps: watch::Receiver<Arc<ShardMap>>,
    mut schedules: watch::Receiver<Schedule>,
    mut epochs: watch::Receiver<Epoch>,
) -> Result<(), watch::error::RecvError> {
    let mut copied_in = 0;
    loop {
        let generation = schedules.borrow_and_update().of(*epochs.borrow_and_update());
        let seat =
            maps.borrow_and_update().shard(KEEPERS).and_then(|it| it.seat_of(node)).is_some();
        if generation > copied_in && seat {
            let (pages, file) = (client.copy_redemptions().await.pages, file.clone());
            let save = move || {
                quietmeter_files::replace(
                    &file,
                    postcard::to_stdvec(&pages).expect("it is plain data"),
                )
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
                tracing::error!(%error, "cannot write down the list of redemptions");
                sleep(60 * LEDGER_RETRY).await;
                continue;
            }
            copied_in = generation;
        }
        tokio::select! {
            changed = maps.changed() => changed?,
            changed = schedules.changed() => changed?,
            changed = epochs.changed() => changed?,
        }
    }
}
