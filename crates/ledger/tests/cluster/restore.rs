//! What a restore makes of billing's records, the gateways' tiles and the store nodes' epoch.

use std::path::PathBuf;
use std::time::Duration;

use quietmeter_credit::tree::{Leaf, TileId};
use quietmeter_ledger::{SinceBackup, backup};
use quietmeter_ledger_client::{Deposit, Error, Window};
use quietmeter_protocol::SignedHead;
use quietmeter_shardmap::{Command, NodeId, Showing};
use quietmeter_transport::Role;
use serde_json::{Value, json};

use crate::backup::{refusal, restore};
use crate::harness::Cluster;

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
async fn lost(sizes: &[u64]) -> (Cluster, PathBuf, SinceBackup) {
    let mut cluster = Cluster::founded(3).await;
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
    let joined = ["\u{feff}".into(), some([5, 1, 7]), "\r\n".into(), some([6, 0, 1])].concat();
    since.deposits = vec![joined, body([record(&cluster, 3)]), some([4, 2, 2])];
    let restored = restore(&cluster.config(0), &file, &since).await.unwrap();
    assert_eq!((restored.head.size, restored.unrecorded, restored.unpublished), (6, 0, 2));
    cluster.start_all();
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
    cluster.start_all();
    cluster.check(1, 600).await;
}

#[tokio::test]
async fn without_heads_nothing_is_served_until_the_store_nodes_have_told_the_epoch() {
    let (mut cluster, file, _) = lost(&[]).await;
    restore(&cluster.config(0), &file, &SinceBackup::default()).await.unwrap();
    cluster.start_all();
    cluster.all_ready().await;
    let later = Deposit { code: cluster.code(0, 9), ..cluster.deposit(0) };
    for (number, epoch) in [(0, 8), (1, 9), (2, 0)] {
        let hasty = cluster.operator().with_patience(Duration::from_millis(200));
        assert!(matches!(hasty.head().await, Err(Error::Unavailable(_))));
        assert!(matches!(hasty.deposit(later).await, Err(Error::Unavailable(_))));

        let (store, node) =
            (cluster.client(&format!("store-{number}"), Role::Store), NodeId(number));
        let after = store.watch_map().await.borrow().node(node).unwrap().incarnation;
        let showing = Showing { epoch, ..Default::default() }.into();
        store.change_map(Command::Show { node, nonce: 1, after, showing }).await.unwrap();
    }
    assert_eq!(cluster.operator().head().await.unwrap().epoch, 9);
    assert_eq!(cluster.operator().deposit(later).await.unwrap().index, 0);
    assert_eq!(cluster.operator().status().await.unwrap().map.announced_horizon(), 3);
}
