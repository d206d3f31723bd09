//! The shard map's watches, rights and controller.

use std::time::Duration;

use quietmeter_ledger_client::{Error, LedgerClient};
use quietmeter_shardmap::{Command, Member, NodeId, Standing};
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;
use tokio_util::task::AbortOnDropHandle;

use crate::harness::{Cluster, DAY_MS};

/// Starts a new process of a store node, and returns it.
pub async fn start_store(client: &LedgerClient, node: NodeId) -> Member {
    let mut maps = client.watch_map().await;
    let (nonce, after) = (rand::random(), maps.borrow().node(node).unwrap().incarnation);
    let start = match maps.borrow().is_restoring() {
        true => Command::Show { node, nonce, after, showing: Default::default() },
        false => Command::Start { node, nonce, after },
    };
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
    let mut watched = cluster.client("gateway-0", Role::Gateway).watch_map().await;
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
    assert_eq!(**watched.wait_for(|seen| seen.version() >= map.version()).await.unwrap(), map);
}
