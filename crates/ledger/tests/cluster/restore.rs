//! What a restore makes of billing's records, the gateways' tiles and the store nodes' epoch.

use std::path::PathBuf;
use std::time::Duration;

use quietmeter_credit::tree::{Leaf, TileId};
use quietmeter_ledger::{SinceBackup, backup};
use quietmeter_ledger_client::{CodeState, Deposit, Error, Window};
use quietmeter_protocol::{Money, SignedHead};
use quietmeter_shardmap::Showing;
use serde_json::{Value, json};

use crate::backup::{refusal, restore};
use crate::harness::{Cluster, DAY_MS};
use crate::showing::show;

pub fn signed(window: &Window) -> Vec<u8> {
    window.heads().iter().flat_map(SignedHead::to_bytes).collect()
}

fn record(cluster: &Cluster, number: u64) -> Value {
    let Deposit { code, amount } = cluster.deposit(number);
    json!({ "code": code.to_string(), "nano_dollars": amount })
}

fn indexed(cluster: &Cluster, number: u64) -> Value {
    let mut record = record(cluster, number);
    record["index"] = number.into();
    record
}

fn body(records: impl IntoIterator<Item = Value>) -> Vec<u8> {
    json!({ "deposits": Vec::from_iter(records) }).to_string().into()
}

pub fn list(cluster: &Cluster, numbers: impl IntoIterator<Item = u64>) -> Vec<Vec<u8>> {
    vec![body(numbers.into_iter().map(|number| record(cluster, number)))]
}

/// Backs up an empty ledger, makes a root at each of these sizes, and loses every disk.
pub async fn lost(sizes: &[u64]) -> (Cluster, PathBuf, SinceBackup) {
    lost_with_epochs_of(DAY_MS, sizes).await
}

async fn lost_with_epochs_of(epoch_ms: u64, sizes: &[u64]) -> (Cluster, PathBuf, SinceBackup) {
    let mut cluster = Cluster::new(3, epoch_ms);
    cluster.found(3).await;
    cluster.dated(1).await;
    let file = cluster.directory.path().join("backup");
    backup(&cluster.operator(), &file).await.unwrap();
    for (from, until) in [0].iter().chain(sizes).zip(sizes) {
        cluster.fund(*from..*until).await;
    }
    let heads = signed(&cluster.operator().watch_heads(&cluster.deployment).await.borrow());
    cluster.stop_all().await;
    (0..3).for_each(|node| cluster.wipe(node));
    (cluster, file, SinceBackup { heads, ..Default::default() })
}

#[tokio::test]
async fn a_deposit_that_was_left_out_is_named() {
    let (cluster, file, since) = lost(&[1, 2, 3, 6]).await;
    let said =
        async |deposits| refusal(&cluster, &file, SinceBackup { deposits, ..since.clone() }).await;
    for (deposits, expected) in [
        (list(&cluster, [0, 2, 3, 4, 5]), "one deposit is missing, at index 1:"),
        (list(&cluster, [0, 1, 2, 3, 5]), "one deposit is missing, between indexes 3 and 5:"),
        (
            vec![body([5, 0, 3].map(|n| indexed(&cluster, n)))],
            "3 deposits are missing, the first at index 1:",
        ),
        (list(&cluster, [0, 1, 2, 4, 3, 5]), "one between indexes 3 and 5 is out of order"),
        (vec![b"{\"deposits\": [".into()], "malformed"),
    ] {
        let said = said(deposits).await;
        assert!(said.contains(expected), "{said}");
    }
}

#[tokio::test]
async fn records_with_indexes_may_come_in_any_order_and_in_several_files() {
    let (mut cluster, file, mut since) = lost(&[6]).await;
    let some = |numbers: [u64; 3]| body(numbers.map(|number| indexed(&cluster, number)));
    since.forgets_later_heads = true;
    let joined = ["\u{feff}".into(), some([5, 1, 7]), "\r\n".into(), some([6, 0, 1])].concat();
    since.deposits = vec![joined, body([record(&cluster, 3)]), some([4, 2, 2])];
    let restored = restore(&cluster.config(0), &file, &since).await.unwrap();
    assert_eq!((restored.head.size, restored.unrecorded, restored.unpublished), (6, 0, 2));
    cluster.start_restored().await;
    cluster.fund(0..8).await;
    cluster.check(2, 8).await;
}

#[tokio::test]
async fn tiles_give_the_order_and_what_billing_lacks() {
    let (mut cluster, file, mut since) = lost(&[300, 600]).await;
    since.deposits = list(&cluster, (5..600).rev());
    let leaf = |Deposit { code, amount }| Leaf { commitment: code.commitment, amount }.to_bytes();
    let leaves: Vec<u8> = (0..600).flat_map(|number| leaf(cluster.deposit(number))).collect();
    let tile = async |tile: TileId| {
        let range = tile.byte_range();
        Some(leaves[range.start as usize..range.end as usize].to_vec().into())
    };
    let restored = quietmeter_ledger::restore(&cluster.config(0), &file, &since, tile).await;
    assert_eq!(restored.unwrap().unrecorded, 5);
    cluster.start_restored().await;
    cluster.check(1, 600).await;
}

#[tokio::test]
async fn without_a_running_gateways_heads_nothing_is_served_until_the_store_nodes_tell_the_epoch() {
    for has_saved_heads in [false, true] {
        // So short that the date allows for nine.
        let (mut cluster, file, since) = lost_with_epochs_of(400_000, &[]).await;
        let saved = SinceBackup { heads_are_saved: true, ..since };
        let since = if has_saved_heads { saved } else { SinceBackup::default() };
        restore(&cluster.config(0), &file, &since).await.unwrap();
        cluster.start_all();
        cluster.all_ready().await;
        let later = Deposit { code: cluster.code(0, 9), ..cluster.deposit(0) };
        for (number, epoch) in [(0, 8), (1, 9), (2, 0)] {
            let hasty = cluster.operator().with_patience(Duration::from_millis(200));
            assert!(matches!(hasty.head().await, Err(Error::Unavailable(_))));
            assert!(matches!(hasty.deposit(later).await, Err(Error::Unavailable(_))));
            show(&cluster, number, Showing { epoch, ..Default::default() }).await.unwrap();
        }
        assert_eq!(cluster.operator().head().await.unwrap().epoch, 9);
        assert_eq!(cluster.operator().deposit(later).await.unwrap().index, 0);
        assert_eq!(cluster.operator().status().await.unwrap().map.announced_horizon(), 3);
    }
}

#[tokio::test]
async fn a_record_with_no_index_and_under_no_head_is_listed_and_not_funded() {
    let (mut cluster, file, mut since) = lost(&[2]).await;
    // The first was refused for its amount, and then sent again with the right one.
    let mut slip = record(&cluster, 1);
    slip["nano_dollars"] = 200_000.into();
    let records = [record(&cluster, 0), slip, indexed(&cluster, 1)];
    since.deposits = [vec![body(records)], list(&cluster, [7, 7])].concat();
    let restored = restore(&cluster.config(0), &file, &since).await.unwrap();
    let slip = Deposit { amount: Money::from_nanos(200_000).unwrap(), ..cluster.deposit(1) };
    assert_eq!((restored.unpublished, restored.unfunded), (0, vec![slip, cluster.deposit(7)]));
    cluster.start_restored().await;
    cluster.check(0, 2).await;
    let state = cluster.operator().check_code(cluster.deposit(7).code).await.unwrap();
    assert!(matches!(state, CodeState::Usable { .. }), "{state:?}");
}

#[tokio::test]
async fn an_index_that_no_head_accounts_for_is_refused() {
    let (cluster, file, since) = lost(&[2]).await;
    let mut misplaced = record(&cluster, 7);
    misplaced["index"] = 0.into();
    for (extra, expected) in
        [(indexed(&cluster, 2), "there were later heads"), (misplaced, "cannot have been made")]
    {
        let deposits = vec![body([indexed(&cluster, 0), indexed(&cluster, 1), extra])];
        let said = refusal(&cluster, &file, SinceBackup { deposits, ..since.clone() }).await;
        assert!(said.contains(expected), "{said}");
    }
}

#[tokio::test]
async fn a_restored_head_follows_any_checkpoint_that_its_root_may_have_had() {
    let (cluster, file, since) = lost(&[1]).await;
    let since = SinceBackup { deposits: list(&cluster, [0]), ..since };
    let head = restore(&cluster.config(0), &file, &since).await.unwrap().head;
    assert_eq!((head.height, head.checkpoint), (1, 1));
}

#[tokio::test]
async fn the_tile_of_an_earlier_head_serves_where_no_gateway_has_the_newest_one() {
    let (cluster, file, since) = lost(&[3, 4]).await;
    let since = SinceBackup { deposits: list(&cluster, [3]), ..since };
    let leaf = |Deposit { code, amount }| Leaf { commitment: code.commitment, amount }.to_bytes();
    let leaves: Vec<u8> = (0..3).flat_map(|number| leaf(cluster.deposit(number))).collect();
    let tile = async |tile: TileId| (tile.min_size() == 3).then(|| leaves.clone().into());
    let restored = quietmeter_ledger::restore(&cluster.config(0), &file, &since, tile).await;
    assert_eq!(restored.unwrap().head.size, 4);
}
