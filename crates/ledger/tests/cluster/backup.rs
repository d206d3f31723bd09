//! Backup, restore, and files written by earlier versions.

use std::fs;
use std::path::Path;

use quietmeter_ledger::{backup, restore};
use quietmeter_shardmap::NodeId;
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;

use crate::harness::{Cluster, DAY_MS};
use crate::map::start_store;

/// The file of `ledger-0`, alone, after 300 deposits and one start of `store-0`. Never write it again:
/// a new format gets a new file beside it.
const FORMAT_1: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1.redb");

async fn refusal(cluster: &Cluster, file: &Path) -> String {
    format!("{:#}", restore(&cluster.config(1), file, None).await.unwrap_err())
}

#[tokio::test]
async fn a_restore_keeps_every_head_and_reuses_no_view() {
    let mut cluster = Cluster::founded(3).await;
    let (store, file) =
        (cluster.client("store-0", Role::Store), cluster.directory.path().join("b"));
    for (from, until) in [(0, 300), (300, 400)] {
        cluster.fund(from..until).await;
        assert_eq!(backup(&cluster.operator(), &file).await.unwrap(), until);
    }
    cluster.fund(400..410).await;
    let mut last = start_store(&store, NodeId(0)).await;
    let gateway = cluster.client("gateway-0", Role::Gateway);
    let (mut windows, mut maps) =
        (gateway.watch_heads(&cluster.deployment).await, gateway.watch_map().await);
    let seen = windows.borrow().clone();

    // Twice from one backup, which must not give the same views twice.
    for _ in 0..2 {
        cluster.stop_all().await;
        assert!(refusal(&cluster, &file).await.contains("exists"));
        (0..3).for_each(|node| cluster.wipe(node));
        restore(&cluster.config(1), &file, None).await.unwrap();
        cluster.start_restored().await;
        cluster.check(0, 410).await;
        let next = start_store(&store, NodeId(0)).await;
        assert!(next.incarnation > last.incarnation);
        last = next;
        maps.wait_for(|map| map.version() >= last.incarnation).await.unwrap();
    }
    cluster.fund(410..411).await;
    let window = windows.wait_for(|window| window.newest().size == 411).await.unwrap().clone();
    assert!(window.newest().may_follow(seen.newest()));
    assert_eq!(window.root_at(seen.newest().height), Some(seen.newest().root));
    assert!(backup(&cluster.operator(), &file).await.unwrap_err().to_string().contains("new file"));
}

#[tokio::test]
async fn a_restored_node_does_not_mix_with_the_old_history() {
    let mut cluster = Cluster::founded(3).await;
    let file = cluster.directory.path().join("backup");
    backup(&cluster.operator(), &file).await.unwrap();
    cluster.fund(0..5).await;
    cluster.stop(1).await;

    fs::copy(&file, cluster.file(1)).unwrap();
    let start = quietmeter_ledger::run(cluster.config(1), Default::default(), Default::default());
    assert!(start.await.unwrap_err().to_string().contains("is a backup"));

    cluster.wipe(1);
    restore(&cluster.config(1), &file, None).await.unwrap();
    cluster.start(1);
    cluster.waits_because(1, "ledger-1 was founded or restored apart").await;
    cluster.check(0, 5).await;
}

#[tokio::test]
async fn nodes_left_over_from_before_a_restore_cannot_overwrite_it() {
    let mut cluster = Cluster::founded(3).await;
    let log = cluster.directory.path().join("log");
    let lines = tracing_subscriber::fmt().with_env_filter("quietmeter_ledger::serve::peer=debug");
    lines.with_ansi(false).with_writer(fs::File::create(&log).unwrap()).init();
    let file = cluster.directory.path().join("backup");
    backup(&cluster.operator(), &file).await.unwrap();
    cluster.stop(0).await;
    cluster.wipe(0);
    cluster.fund(0..5).await;

    let old = cluster.peers.split_off(1);
    restore(&cluster.config(0), &file, None).await.unwrap();
    cluster.start(0);
    cluster.peers.extend(old);
    let refusal = format!("at={:?} is_append=true", cluster.peers[0].address);
    eventually("the old leader reaches its former follower", async || {
        fs::read_to_string(&log).unwrap().contains(&refusal).then_some(())
    })
    .await;
    assert_eq!(cluster.operator_at(0).status().await.unwrap().totals.deposits, 0);
    cluster.check(1, 5).await;
}

#[tokio::test]
async fn a_file_that_is_no_backup_is_refused_and_left_alone() {
    let cluster = Cluster::founded(1).await;
    let file = cluster.directory.path().join("notes.txt");
    fs::write(&file, "not a ledger").unwrap();
    assert!(backup(&cluster.operator(), &file).await.is_err());
    assert_eq!(fs::read(&file).unwrap(), b"not a ledger");

    let other = Cluster::new(3, DAY_MS + 1);
    assert!(refusal(&other, &file).await.contains("notes.txt"));
    let foreign = refusal(&other, FORMAT_1.as_ref()).await;
    assert!(foreign.contains("another deployment's"), "{foreign}");
    assert_eq!(fs::read_dir(other.config(1).data_dir).unwrap().count(), 0);
}

#[tokio::test]
async fn a_file_in_format_1_still_opens() {
    let mut cluster = Cluster::new(1, DAY_MS);
    fs::create_dir(cluster.config(0).data_dir).unwrap();
    fs::write(cluster.file(0), fs::read(FORMAT_1).unwrap()).unwrap();
    cluster.start(0);
    cluster.check(0, 300).await;
    let map = cluster.operator().status().await.unwrap().map;
    assert_eq!((map.node(NodeId(0)).unwrap().incarnation, map.shard_count()), (5, 12));
    cluster.fund(0..310).await;
    cluster.check(0, 310).await;
}
