//! A device whose sync does not return.

use std::fs;
use std::time::Duration;

use quietmeter_protocol::Claim;
use quietmeter_shardmap::{NodeId, Shard};
use quietmeter_store_client::{ClaimOutcome, StoreClient};
use quietmeter_testkit::until;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::support::calls::{Load, fresh_claim, money, pay_many};
use crate::support::device::{Device, SERVING_THREAD, SYNCING_THREAD};
use crate::support::{Cluster, Plan, Running};

/// The last node is far away, so gateways rely on the first two.
async fn start() -> Cluster {
    let round_trips = [0, 0, 20].map(Duration::from_millis).into();
    Cluster::start(Plan { round_trips, devices: true, ..Plan::default() }).await
}

#[tokio::test]
async fn a_sync_that_hangs_on_the_serving_thread_refuses_no_call() {
    let mut cluster = start().await;
    let gateway = cluster.gateway().await;
    let incarnation =
        |cluster: &Cluster| cluster.maps.borrow().node(NodeId(0)).unwrap().incarnation;
    let (before, load) = (incarnation(&cluster), Load::start(&gateway));
    let mut history = pay_many(&gateway, 500, 1).await;

    let hung = cluster.devices[0].hang(SERVING_THREAD).await;
    history.absorb(pay_many(&gateway, 500, 1).await);
    // By then the peers have given their links up, and so has the gateway, which was using its own.
    let is_benched = |(_, shard): (_, &Shard)| !shard.is_active(NodeId(0));
    until("the node is benched", async || cluster.maps.borrow().shards().all(is_benched)).await;
    history.absorb(pay_many(&gateway, 500, 1).await);
    drop(hung);
    history.absorb(pay_many(&gateway, 500, 1).await);
    history.absorb(load.finish().await);
    assert_eq!(history.refusals, 0);

    // The node must serve as a source, and then every answer needs its vote.
    cluster.stop_store(1).await;
    fs::remove_dir_all(cluster.data_dir(1)).unwrap();
    cluster.start_store(1);
    cluster.until_caught_up().await;
    cluster.stop_store(2).await;
    history.absorb(pay_many(&gateway, 200, 1).await);
    history.check(&cluster).await;
    assert_eq!(incarnation(&cluster), before, "it needed a restart");
}

/// Makes calls that need the vote of the node on `device`, and checks each against what it has synced.
async fn call_and_check(gateway: StoreClient, device: Device, served: watch::Sender<u32>) {
    while !served.is_closed() {
        let claim = fresh_claim(1);
        let copies = |claim: Claim| device.synced_copies(claim.state.as_bytes());
        if let Ok(ClaimOutcome::Won(claimed)) = gateway.claim(claim).await {
            assert!(copies(claim) >= 1, "a claim was granted before its sync");
            if claimed.settle(money(1)).await.is_ok() {
                // The record of the accept has the state in both its claim and its settlement.
                assert!(copies(claim) >= 3, "a settlement was accepted before its sync");
                served.send_modify(|served| *served += 1);
            }
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test]
async fn a_hung_node_confirms_only_what_it_has_synced_and_votes_again_afterwards() {
    let mut cluster = start().await;
    cluster.stop_store(2).await;
    let (gateway, device) = (cluster.gateway().await, &cluster.devices[0]);
    let ((count, served), mut lanes) = (watch::channel(0), JoinSet::new());
    for _ in 0..8 {
        lanes.spawn(call_and_check(gateway.clone(), device.clone(), count.clone()));
    }
    let mut serves_more = async || {
        let goal = *served.borrow() + 50;
        until("more calls are served", async || {
            assert!(lanes.try_join_next().is_none(), "a lane failed");
            *served.borrow() >= goal
        })
        .await;
    };

    // After a slow sync the serving thread leaves the next one to the other thread.
    for (thread, millis) in [(SERVING_THREAD, 0), (SYNCING_THREAD, 10)] {
        device.state().log_sync_takes = Duration::from_millis(millis);
        serves_more().await;
        let hung = device.hang(thread).await;
        for claim in gateway.claim_all((0..20).map(|_| fresh_claim(1))) {
            assert!(claim.await.is_err(), "one synced replica made a majority");
        }
        drop(hung);
        serves_more().await;
    }
    drop(served);
    lanes.join_all().await;
}

#[tokio::test]
async fn a_node_whose_disks_thread_hangs_is_covered_and_another_can_restart_beside_it() {
    let mut cluster = start().await;
    let gateway = cluster.gateway().await;
    // After a slow sync the serving thread leaves the next one to the other thread.
    cluster.devices[0].state().log_sync_takes = Duration::from_millis(10);
    let load = Load::start(&gateway);
    let hung = cluster.devices[0].hang(SYNCING_THREAD).await;
    let is_covered = |(_, shard): (_, &Shard)| !shard.is_active(NodeId(0)) && !shard.awaits_cover();
    until("the node is covered", async || cluster.maps.borrow().shards().all(is_covered)).await;
    assert!(!cluster.is_ready(0));
    let mut history = load.finish().await;

    cluster.stop_store(1).await;
    cluster.crash_on_start(1).await;
    cluster.start_store(1);
    until("the second has rejoined", async || cluster.is_ready(1)).await;
    history.absorb(pay_many(&gateway, 200, 1).await);
    drop(hung);
    cluster.until_caught_up().await;
    history.check(&cluster).await;
}

#[tokio::test]
async fn a_node_whose_sync_hangs_still_ends_when_it_is_told_to() {
    for (thread, millis) in [(SERVING_THREAD, 0), (SYNCING_THREAD, 10)] {
        let mut cluster = start().await;
        cluster.devices[0].state().log_sync_takes = Duration::from_millis(millis);
        let load = Load::start(&cluster.gateway().await);
        let _hung = cluster.devices[0].hang(thread).await;
        load.finish().await;
        let task = cluster.stores[0].running.take().map(|Running { task, .. }| task).unwrap();
        tokio::time::pause();
        let ended = tokio::time::timeout(Duration::from_secs(61), task).await;
        tokio::time::resume();
        assert!(ended.unwrap().unwrap().unwrap_err().to_string().contains("the disk hangs"));
    }
}
