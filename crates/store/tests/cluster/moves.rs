//! Shards that move under load.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_shardmap::{Command, NodeId, Shard, ShardMap};
use quietmeter_testkit::until;

use crate::support::calls::{Load, pay_many};
use crate::support::{Cluster, Plan};

#[tokio::test]
async fn every_node_is_swapped_for_a_new_one_and_audits_stay_exact() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    // The load runs in epoch 1, so epoch 2's totals are known exactly throughout.
    let mut history = pay_many(&gateway, 2000, 2).await;
    let (load, mut audited) = (Load::start(&gateway), 0);
    for old in 0..3 {
        cluster.add_store().await;
        cluster.ledger.change_map(Command::Drain(NodeId(old as u32))).await.unwrap();
        until("the node is drained", async || {
            let audit = cluster.audit().await;
            assert_eq!(
                (audit.epochs[&2].calls, audit.epochs[&2].charged),
                (2000, history.charged())
            );
            assert!(audit.charged() >= std::mem::replace(&mut audited, audit.charged()));
            cluster.seats(old) == 0
        })
        .await;
        cluster.until_caught_up().await;
        cluster.stop_store(old).await;
    }
    history.absorb(load.finish().await);
    assert_eq!(history.refusals, 0);
    history.check(&cluster).await;
}

#[tokio::test]
async fn a_node_that_dies_during_a_drain_shuts_no_shard() {
    let mut cluster = Cluster::start(Plan { devices: true, stores: 4, ..Plan::default() }).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 500, 1).await;
    let before = cluster.maps.borrow().clone();
    let has_first = |shard: &Shard| shard.seat_of(NodeId(0)).is_some();
    // Seats of shards that lack store-3 can go only there, and it is slow to fill them.
    cluster.devices[3].state().log_sync_takes = Duration::from_secs(1);
    cluster.ledger.change_map(Command::Drain(NodeId(0))).await.unwrap();
    let has_begun = |map: &Arc<ShardMap>| {
        map.shards_of(NodeId(3)).any(|(id, shard)| {
            let old = before.shard(id).unwrap();
            has_first(old) && old.seat_of(NodeId(3)).is_none() && !has_first(shard)
        })
    };
    cluster.maps.wait_for(has_begun).await.unwrap();
    cluster.stop_store(1).await;
    cluster.devices[3].state().log_sync_takes = Duration::ZERO;

    history.absorb(pay_many(&gateway, 500, 1).await);
    history.check_replays(&gateway).await;
}

#[tokio::test]
async fn a_dead_node_is_replaced_unasked_and_may_return() {
    let plan = Plan { stores: 6, replace_after: Duration::from_secs(5), ..Plan::default() };
    let mut cluster = Cluster::start(plan).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 2000, 1).await;
    let load = Load::start(&gateway);
    cluster.stop_store(0).await;
    until("its seats have moved", async || cluster.seats(0) == 0).await;
    cluster.until_caught_up().await;

    cluster.start_store(0);
    until("it has seats again", async || cluster.seats(0) > 0).await;
    cluster.until_caught_up().await;
    history.absorb(load.finish().await);
    assert_eq!(history.refusals, 0);
    history.check(&cluster).await;
}

#[tokio::test]
async fn large_seats_are_copied_before_they_are_benched_and_not_while_moves_are_paused() {
    let mut cluster = Cluster::start(Plan { shards: Some(2), ..Plan::default() }).await;
    // Each file takes five portions.
    cluster.give_sealed_files(1, 60_000).await;
    let status = async |cluster: &Cluster| cluster.ledger.status().await.unwrap();
    cluster.ledger.change_map(Command::Pause(true)).await.unwrap();
    let (gateway, new) = (cluster.gateway().await, cluster.add_store().await);
    until("the disks are reported", async || {
        let map = status(&cluster).await.map;
        (0..4).all(|node| map.room(NodeId(node)).is_some_and(|room| room.used > 0 || node == 3))
    })
    .await;
    cluster.ledger.change_map(Command::Drain(NodeId(0))).await.unwrap();
    let load = Load::start(&gateway);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(status(&cluster).await.map.heirs().is_empty() && cluster.seats(new) == 0);

    cluster.ledger.change_map(Command::Pause(false)).await.unwrap();
    let mut maps = cluster.maps.clone();
    maps.wait_for(|map| map.shards().any(|(_, shard)| shard.has_benched())).await.unwrap();
    let files = std::fs::read_dir(cluster.data_dir(new)).unwrap().map(Result::unwrap);
    let sealed = files.filter(|file| file.path().extension().is_some_and(|it| it == "sealed"));
    assert!(sealed.map(|file| file.metadata().unwrap().len()).any(|bytes| bytes > 3_000_000));

    until("the node is drained", async || cluster.seats(0) == 0).await;
    cluster.until_caught_up().await;
    cluster.stop_store(0).await;
    assert_eq!(load.finish().await.refusals, 0);
    assert_eq!(cluster.audit().await.epochs[&0].calls, 120_000);
}
