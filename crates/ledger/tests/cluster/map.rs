//! The shard map's watches, rights and controller.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use quietmeter_ledger_client::message::Request;
use quietmeter_ledger_client::{Error, LedgerClient, Vouch};
use quietmeter_shardmap::{Command, Member, NodeId, ShardId, Standing};
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, DAY_MS, Keeper, topology};
use crate::rollback::{back_up, halted, put_the_ledger_back, snapshot};

/// Starts a new process of a store node, and returns it.
pub async fn start_store(client: &LedgerClient, node: NodeId) -> Member {
    let mut maps = client.watch_map().await;
    let (nonce, after) = (rand::random(), maps.borrow().node(node).unwrap().incarnation);
    let start = Command::Show { node, nonce, after, showing: Default::default() };
    let version = client.change_map(start).await.unwrap();
    maps.wait_for(|map| map.version() >= version).await.unwrap().started(node, nonce).unwrap()
}

/// A store node with no data, which catches up at once.
fn pretend_store(cluster: &Cluster, number: u32) -> AbortOnDropHandle<()> {
    let client = cluster.client(&format!("store-{number}"), Role::Store);
    AbortOnDropHandle::new(tokio::spawn(async move {
        let member = start_store(&client, NodeId(number)).await;
        let mut maps = client.watch_map().await;
        loop {
            let map = maps.borrow_and_update().clone();
            let shards: Vec<_> = map
                .shards_of(member.node)
                .filter(|(_, shard)| {
                    shard.seat_of(member.node).unwrap().standing != Standing::CaughtUp
                })
                .map(|(id, shard)| (id, shard.view_number))
                .collect();
            if !shards.is_empty() {
                client.change_map(Command::CaughtUp { member, shards }).await.unwrap();
            }
            maps.changed().await.unwrap();
        }
    }))
}

#[tokio::test]
async fn a_certificate_changes_only_its_own_part_of_the_map() {
    let cluster = Cluster::founded(1).await;
    let start = Command::Start { node: NodeId(0), nonce: 1, after: 0 };
    let before = cluster.operator().status().await.unwrap().map;
    for (name, role, command) in [
        ("store-1", Role::Store, &start),
        ("store-9", Role::Store, &start),
        ("store-0", Role::Gateway, &start),
        ("store-0", Role::Store, &Command::Vouch(Member { node: NodeId(0), incarnation: 1 })),
        ("billing", Role::Billing, &Command::Drain(NodeId(0))),
        ("operator", Role::Operator, &Command::AnnounceHorizon(9)),
    ] {
        let outcome = cluster.client(name, role).change_map(command.clone()).await;
        assert!(matches!(outcome, Err(Error::Refused(_))), "{name} may {command:?}");
    }
    assert_eq!(cluster.operator().status().await.unwrap().map, before);
}

#[tokio::test]
async fn a_dead_store_node_is_replaced_and_watchers_follow() {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.replace_after = Duration::from_secs(5);
    cluster.found(6).await;
    let operator = cluster.operator();
    let watched = cluster.client("gateway-0", Role::Gateway).watch_map().await;
    let mut stores: Vec<_> = (0..6).map(|number| pretend_store(&cluster, number)).collect();
    let healthy = async || operator.status().await.ok().filter(|status| status.store_is_healthy());
    eventually("a healthy store", &healthy).await;

    stores.pop();
    cluster.keepers.pop();
    let leader = cluster.leader().await;
    cluster.stop(leader).await;
    let emptied = async || healthy().await.filter(|status| status.map.loads()[5] == 0);
    let map = eventually("the dead node's seats moved", emptied).await.map;
    assert_eq!(map.loads(), [12, 12, 24, 12, 12, 0], "its region's other node takes them");
    eventually("the watcher has the ledger's map", async || {
        let map = operator.status().await.unwrap().map;
        let seen = watched.borrow().clone();
        ((seen.for_watchers(), seen.lineage()) == (map.for_watchers(), map.lineage())).then_some(())
    })
    .await;
}

/// The signed milestone of a map that shows a new start of this store node. No watch outlives the call.
async fn milestone_of_a_start(cluster: &Cluster, number: u32) -> Bytes {
    let client = cluster.client(&format!("store-{number}"), Role::Store);
    start_store(&client, NodeId(number)).await;
    Bytes::copy_from_slice(client.watch_map().await.borrow().milestone().unwrap())
}

#[tokio::test]
async fn a_restarted_ledger_serves_and_changes_no_map_until_it_has_heard_its_keepers() {
    let mut cluster = Cluster::founded(1).await;
    cluster.fund(0..1).await;
    let before = cluster.operator().status().await.unwrap().map.version();
    cluster.stop_keepers();
    cluster.stop_all().await;
    cluster.start_all();
    cluster.all_ready().await;
    let store = cluster.client("store-0", Role::Store);
    let start = Command::Start { node: NodeId(0), nonce: 1, after: 0 };
    for request in [Request::WatchMap(None), Request::WatchMap(Some(1)), Request::Change(start)] {
        let answer = store.clone().with_patience(Duration::from_secs(2)).call(&request).await;
        assert!(matches!(answer, Err(Error::Unavailable(_))), "{answer:?}");
    }
    assert_eq!(cluster.operator().status().await.unwrap().map.version(), before);

    (0..3).for_each(|number| cluster.start_keeper(number));
    assert!(store.watch_map().await.borrow().has_skipped(before + 1));
}

#[tokio::test]
async fn without_its_keepers_the_ledger_starts_nodes_and_moves_no_seat() {
    let mut cluster = Cluster::new(1, DAY_MS);
    cluster.found(4).await;
    cluster.stop_keepers();
    milestone_of_a_start(&cluster, 0).await;
    let (operator, shard) = (cluster.operator(), ShardId(1));
    let holders =
        async || Vec::from_iter(operator.status().await.unwrap().map.shard(shard).unwrap().nodes());
    let before = holders().await;
    let to = (0..4).map(NodeId).find(|node| !before.contains(node)).unwrap();
    let replace = Command::Replace { shard, from: before[0], to };
    let answer =
        operator.clone().with_patience(Duration::from_secs(4)).change_map(replace.clone()).await;
    assert!(matches!(answer, Err(Error::Unavailable(_))) && holders().await == before);

    (0..4).for_each(|number| cluster.start_keeper(number));
    operator.change_map(replace).await.unwrap();
    assert_eq!(holders().await[0], to);
}

/// A client sends a command again when its answer is late.
#[tokio::test]
async fn a_reopening_that_is_sent_again_is_answered_as_made() {
    let cluster = Cluster::founded(1).await;
    let (operator, shard) = (cluster.operator(), ShardId(1));
    let _stores: Vec<_> = (0..3).map(|number| pretend_store(&cluster, number)).collect();
    let healthy = async || operator.status().await.ok().filter(|status| status.store_is_healthy());
    let map = eventually("a healthy store", &healthy).await.map;
    let view = map.shard(shard).unwrap().view_number;
    let reopen = |lost: [u32; 2], view| {
        operator.change_map(Command::Reopen { shard, view, lost: lost.map(NodeId).into() })
    };
    let made = reopen([0, 1], view).await.unwrap();
    assert!(reopen([0, 1], view).await.unwrap() >= made);
    assert!(matches!(reopen([0, 1], made + 1000).await, Err(Error::Refused(_))));
}

/// The node that judges has the early steps only by a copy.
#[tokio::test]
async fn a_map_s_milestone_is_told_from_a_fork_s_after_any_number_of_changes() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..1).await;
    let common = milestone_of_a_start(&cluster, 0).await;
    let snapshots = snapshot(&mut cluster).await;
    let (lost, file) = (milestone_of_a_start(&cluster, 1).await, back_up(&cluster).await);
    cluster.keepers.fill_with(Keeper::default);
    put_the_ledger_back(&mut cluster, &snapshots).await;
    let operator = cluster.operator();
    operator.vouch_for_keepers(Vouch::Loss).await.unwrap();
    for round in 0..11 {
        let change = async |port| {
            let mut spec = topology(4).nodes.remove(3);
            spec.address = format!("store-{round}.invalid:{port}");
            operator.change_map(Command::Add(spec)).await.unwrap()
        };
        join_all((1..=100).map(change)).await;
    }
    let said = quietmeter_ledger::backup(&operator, &file).await.unwrap_err().to_string();
    assert!(said.contains("put back"), "{said}");
    cluster.stop(0).await;
    cluster.wipe(0);
    cluster.start(0);

    cluster.operator_at(0).call(&Request::FollowMap(None, common)).await.unwrap();
    let judge = cluster.operator_at(0);
    tokio::select! {
        _ = judge.watch_map_after(Some(lost)) => panic!("a fork's map was served"),
        () = halted(&cluster, "a change of the shard map") => {}
    }
}

#[tokio::test]
async fn no_loss_is_accepted_until_the_node_that_knows_a_later_map_is_heard() {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.found(4).await;
    cluster.fund(0..1).await;
    let map = cluster.operator().status().await.unwrap().map;
    let other = (0..4).find(|it| map.shard(ShardId(0)).unwrap().seat_of(NodeId(*it)).is_none());
    let (other, snapshots) = (other.unwrap(), snapshot(&mut cluster).await);
    let later = milestone_of_a_start(&cluster, other).await;
    let other = other as usize;
    cluster.stop_keepers();
    cluster.keepers.fill_with(Keeper::default);
    put_the_ledger_back(&mut cluster, &snapshots).await;
    (0..4).filter(|it| *it != other).for_each(|number| cluster.start_keeper(number));
    let refusal = cluster.operator().vouch_for_keepers(Vouch::Loss).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("silent: store-{other}.")), "{refusal}");

    cluster.keepers[other].map_milestone = Some(later);
    cluster.start_keeper(other);
    halted(&cluster, "a change of the shard map").await;
}
