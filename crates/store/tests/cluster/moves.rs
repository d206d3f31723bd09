//! Shards that move under load.

use std::time::Duration;

use quietmeter_shardmap::{Command, NodeId};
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
