//! The ledger never goes back in time.

use std::fs;
use std::time::Duration;

use quietmeter_ledger_client::{Error, Peer, Phase};
use quietmeter_shardmap::NodeId;
use quietmeter_testkit::{eventually, free_address, until};
use quietmeter_transport::Role;

use crate::harness::{Cluster, DAY_MS, topology};
use crate::map::start_store;

const A_WHILE: Duration = Duration::from_secs(2);

async fn assert_refuses(cluster: &Cluster, node: usize) {
    let client = cluster.operator_at(node).with_patience(A_WHILE);
    assert!(matches!(client.head().await, Err(Error::Unavailable(_))));
}

#[tokio::test]
async fn empty_nodes_wait_for_the_operator_who_founds_once() {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.start(0);
    cluster.start(1);
    let impatient = cluster.operator().with_patience(A_WHILE);
    assert!(impatient.found(topology(3)).await.is_err(), "ledger-2 might hold a ledger");

    cluster.start(2);
    let unfounded = |(_, phase): &(_, Result<Phase, _>)| matches!(phase, Ok(Phase::Unfounded));
    eventually("unfounded", async || impatient.phases().await.iter().all(unfounded).then_some(()))
        .await;
    assert_refuses(&cluster, 0).await;
    let billing = cluster.client("billing", Role::Billing);
    assert!(matches!(billing.found(topology(3)).await, Err(Error::Refused(_))));

    cluster.operator().found(topology(3)).await.unwrap();
    cluster.fund(0..5).await;
    cluster.stop(0).await;
    cluster.wipe(0);
    cluster.start(0);
    cluster.operator().found(topology(9)).await.unwrap();
    cluster.check(0, 5).await;
    assert_eq!(cluster.operator().status().await.unwrap().map.nodes().count(), 3);
}

#[tokio::test]
async fn wiping_rolling_back_or_damaging_each_node_in_turn_loses_nothing() {
    let mut cluster = Cluster::founded(3).await;
    let store = cluster.client("store-0", Role::Store);
    // As a real store node does.
    tokio::spawn(store.clone().bear_witness(Default::default()));
    cluster.fund(0..10).await;
    cluster.stop_all().await;
    let old: Vec<_> = (0..3).map(|node| fs::read(cluster.file(node)).unwrap()).collect();
    cluster.start_all();

    let (mut count, mut incarnation) = (10, 0);
    for (fault, node) in (0..4).flat_map(|fault| (0..3).map(move |node| (fault, node))) {
        cluster.all_ready().await;
        cluster.fund(count..count + 300).await;
        count += 300;
        let started = start_store(&store, NodeId(0)).await.incarnation;
        assert!(started > incarnation, "a view number came twice");
        incarnation = started;

        cluster.stop(node).await;
        let mut bytes = fs::read(cluster.file(node)).unwrap();
        match fault {
            0 => cluster.wipe(node),
            1 => fs::write(cluster.file(node), &old[node]).unwrap(),
            2 => fs::write(cluster.file(node), &bytes[..bytes.len() / 3]).unwrap(),
            _ => {
                bytes.iter_mut().skip(4096 + 9).step_by(4096).for_each(|byte| *byte ^= 1);
                fs::write(cluster.file(node), bytes).unwrap();
            }
        }
        cluster.start(node);
        cluster.check(node, count).await;
    }
}

/// Plain Raft would let the node that forgot and the node that never knew elect a leader.
#[tokio::test]
async fn a_rolled_back_node_and_a_lagging_one_wait_for_the_third() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..3).await;
    cluster.stop(0).await;
    let old = fs::read(cluster.file(0)).unwrap();
    cluster.start(0);
    cluster.all_ready().await;
    cluster.stop(1).await;
    cluster.fund(3..6).await;
    cluster.stop_all().await;

    fs::write(cluster.file(0), old).unwrap();
    cluster.start(0);
    cluster.start(1);
    for node in [0, 1] {
        cluster.waits_because(node, "must hear from ledger-2").await;
        assert_refuses(&cluster, node).await;
    }
    cluster.start(2);
    for node in 0..3 {
        cluster.check(node, 6).await;
    }
}

#[tokio::test]
async fn a_node_without_a_majority_gives_no_window() {
    let mut cluster = Cluster::founded(3).await;
    let leader = cluster.leader().await;
    cluster.stop((leader + 1) % 3).await;
    cluster.stop((leader + 2) % 3).await;
    assert_refuses(&cluster, leader).await;
}

#[tokio::test]
async fn two_empty_disks_of_three_stop_the_ledger() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..3).await;
    cluster.stop_all().await;
    cluster.wipe(0);
    cluster.wipe(1);
    cluster.start_all();
    for node in 0..3 {
        cluster.waits_because(node, "too few nodes hold the ledger").await;
    }
    // Nodes that cannot read a restored file stay empty too.
    cluster.waits_because(2, "upgrade any of those that runs an older release").await;
    assert!(matches!(
        cluster.operator().vouch_for_member("ledger-0").await,
        Err(Error::Refused(_))
    ));
}

#[tokio::test]
async fn five_nodes_come_back_from_a_full_stop_with_two_empty_disks() {
    let mut cluster = Cluster::founded(5).await;
    cluster.fund(0..40).await;
    cluster.stop_all().await;
    cluster.wipe(0);
    cluster.wipe(3);
    cluster.start_all();
    for node in 0..5 {
        cluster.check(node, 40).await;
    }
}

#[tokio::test]
async fn a_dead_node_is_replaced_after_vouching_for_a_restarted_one() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..10).await;
    cluster.stop(2).await;
    cluster.stop(1).await;
    cluster.start(1);
    cluster.waits_because(1, "must hear from ledger-2").await;
    cluster.operator().vouch_for_member("ledger-1").await.unwrap();
    cluster.fund(10..20).await;

    let newcomer = cluster.add_peer();
    cluster.start(3);
    cluster.operator().remove_member("ledger-2").await.unwrap();
    cluster.operator().add_member(newcomer).await.unwrap();
    cluster.ready(3).await;
    let members = cluster.operator().status().await.unwrap().members;
    assert!(members.iter().map(|peer| &peer.name).eq(["ledger-0", "ledger-1", "ledger-3"]));

    cluster.stop(0).await;
    cluster.fund(20..30).await;
    cluster.wipe(0);
    cluster.start(0);
    cluster.check(0, 30).await;
    cluster.check(3, 30).await;
}

/// A newcomer that is not yet a member gets no entries, so it needs a snapshot when it becomes one.
#[tokio::test]
async fn a_node_far_behind_catches_up_by_snapshot() {
    let mut cluster = Cluster::founded(1).await;
    let newcomer = cluster.add_peer();
    cluster.start(1);
    let client = cluster.operator_at(1);
    let copied = async || matches!(client.phases().await[0].1, Ok(Phase::CutOff)).then_some(());
    eventually("the newcomer's rejoin", copied).await;
    for round in 0..400 {
        cluster.fund(round * 50..round * 50 + 50).await;
    }
    cluster.operator().add_member(newcomer).await.unwrap();
    cluster.check(1, 20_000).await;
    cluster.operator().remove_member("ledger-0").await.unwrap();
    cluster.stop(0).await;
    cluster.fund(0..20_010).await;
    cluster.check(1, 20_010).await;
}

#[tokio::test]
async fn no_change_of_members_removes_the_living_majority() {
    for (nodes, dead) in [(3, 2..3), (5, 3..5)] {
        let mut cluster = Cluster::founded(nodes).await;
        for node in dead.clone() {
            cluster.stop(node).await;
        }
        for living in 0..dead.start {
            let drained = cluster.operator().remove_member(&format!("ledger-{living}")).await;
            let names_the_dead = |cause: &str| cause.contains(&format!("ledger-{}", dead.start));
            assert!(matches!(drained, Err(Error::Refused(cause)) if names_the_dead(&cause)));
        }
        cluster.fund(0..5).await;
        for node in dead {
            cluster.operator().remove_member(&format!("ledger-{node}")).await.unwrap();
        }
        cluster.operator().remove_member("ledger-0").await.unwrap();
        cluster.stop(0).await;
        cluster.fund(5..10).await;
    }
}

#[tokio::test]
async fn a_leader_sends_its_log_again_to_an_old_disk_that_was_vouched_for() {
    let mut cluster = Cluster::founded(3).await;
    let node = (cluster.leader().await + 1) % 3;
    cluster.stop(node).await;
    let old = fs::read(cluster.file(node)).unwrap();
    cluster.start(node);
    cluster.fund(0..3).await;
    cluster.check(node, 3).await;
    cluster.stop(node).await;
    fs::write(cluster.file(node), old).unwrap();

    // It finds nobody to copy from, though the others can call it.
    let nowhere = |peer: &Peer| Peer { address: free_address(), ..peer.clone() };
    cluster.moved[node].send_replace(cluster.peers.iter().map(nowhere).collect());
    cluster.start(node);
    cluster.operator().vouch_for_member(&cluster.peers[node].name).await.unwrap();
    let client = cluster.operator_at(node);
    until("it votes", async || matches!(client.phases().await[0].1, Ok(Phase::CutOff))).await;
    cluster.moved[node].send_replace(Vec::new());
    cluster.check(node, 3).await;
    // A leader that does not expect the shorter log fails, and the next one would hide that.
    for member in 0..3 {
        cluster.ready(member).await;
        cluster.check(member, 3).await;
    }
    cluster.stop_all().await;
}
