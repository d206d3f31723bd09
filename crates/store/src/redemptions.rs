//! Keeps the ledger's signed list of redeemed vouchers on disk, and hands it back after a restore (W7).
//!
//! Every other voucher of an ended generation has lapsed, and its wallet may have had the money back. A
//! ledger that is restored from before the switch would otherwise take billing's replay of it, and pay it too.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use quietmeter_files::Draft;
use quietmeter_ledger_client::limits::MESSAGE_BYTES;
use quietmeter_ledger_client::{Error, LedgerClient, SignedRecap};
use quietmeter_protocol::{Epoch, Schedule};
use quietmeter_shardmap::{NodeId, ShardId, ShardMap};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::limits::LEDGER_RETRY;

pub const FILE_NAME: &str = "redemptions";
/// Its members keep the list, so that it has as many copies as any spend, and not one for each node.
const KEEPERS: ShardId = ShardId(0);

/// Call it before the node shows its disk, since billing replays once all nodes have.
pub async fn hand_back(client: &LedgerClient, file: &Path) {
    loop {
        match client.recall(pages_in(file)).await {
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
            if let Err(error) = copy(&client, &file).await {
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

/// Writes each page after its length, from the newest on. The list has no bound, so it is never all in memory.
/// It waits for as long as it takes, since a restored ledger refuses until payouts are resumed.
async fn copy(client: &LedgerClient, file: &Path) -> io::Result<()> {
    'afresh: loop {
        let (mut before, mut draft, file) = (u64::MAX, None, Arc::<Path>::from(file));
        while before > 0 {
            let Ok((_, SignedRecap(page), rest)) = client.redeemed_before(before).await else {
                // The next answer may be from another history, with other positions.
                sleep(LEDGER_RETRY).await;
                continue 'afresh;
            };
            let file = file.clone();
            let append = move || {
                let begin = || Draft::remove_leftovers(&file).and_then(|()| Draft::of(&file));
                let draft = draft.map_or_else(begin, Ok)?;
                draft.file().write_all(&(page.len() as u64).to_le_bytes())?;
                draft.file().write_all(&page)?;
                if rest > 0 { Ok(Some(draft)) } else { draft.replace().map(|_| None) }
            };
            (draft, before) = (spawn_blocking(append).await??, rest);
        }
        return Ok(());
    }
}

/// As many as can be read. The ledger checks each one's signature.
fn pages_in(file: &Path) -> impl Iterator<Item = SignedRecap> + use<> {
    let file = File::open(file).ok();
    std::iter::from_fn(move || {
        let (mut file, mut length, mut page) = (file.as_ref()?, [0; 8], Vec::new());
        file.read_exact(&mut length).ok()?;
        let length =
            Some(u64::from_le_bytes(length)).filter(|it| *it < MESSAGE_BYTES as u64 / 2)?;
        file.take(length).read_to_end(&mut page).ok()?;
        Some(SignedRecap(page.into()))
    })
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use parking_lot::Mutex;
    use quietmeter_ledger_client::limits::COPIED_REDEMPTIONS;
    use quietmeter_ledger_client::message::{PROTOCOL, Request, Response, Success};
    use quietmeter_ledger_client::{PayoutAnswer, PayoutQuestion, Peer};
    use quietmeter_protocol::VoucherId;
    use quietmeter_testkit::PATIENCE;
    use quietmeter_transport::{Authority, Role, answer_calls};

    use super::*;

    #[tokio::test]
    async fn a_list_that_is_longer_than_a_gateway_keeps_is_handed_back_whole() {
        const PAGES: u64 = 30;
        let page_at = |position: u64| position.to_string().into_bytes();
        let recalled = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
        let heard = recalled.clone();
        let answer = move |request| {
            ready(Response::Ok(Success::Payouts(match request {
                Request::Payouts(PayoutQuestion::RedeemedBefore(position)) => {
                    let rest = position.min(PAGES) - 1;
                    let ids = vec![VoucherId([0; 32]); COPIED_REDEMPTIONS / 25];
                    PayoutAnswer::Redeemed(ids, SignedRecap(page_at(rest).into()), rest)
                }
                Request::Payouts(PayoutQuestion::Recall(SignedRecap(page))) => {
                    heard.lock().insert(page.to_vec());
                    PayoutAnswer::Recalled(false)
                }
                _ => panic!("it asks nothing else"),
            })))
        };
        let authority = Authority::generate().unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let serve = move |link| {
            let answer = answer.clone();
            async move { drop(answer_calls(link, answer).await) }
        };
        let credentials = authority.credentials("ledger", Role::Ledger).unwrap();
        tokio::spawn(quietmeter_transport::serve(listener, credentials, PROTOCOL, serve));
        let credentials = authority.credentials("store", Role::Store).unwrap();
        let client = LedgerClient::new(credentials, vec![Peer { name: "ledger".into(), address }]);

        let (client, directory) = (client.with_patience(PATIENCE), tempfile::tempdir().unwrap());
        let file = directory.path().join(FILE_NAME);
        copy(&client, &file).await.unwrap();
        hand_back(&client, &file).await;
        assert_eq!(*recalled.lock(), (0..PAGES).map(page_at).collect());
    }
}
