//! What one store node can and cannot make the ledger believe, and what a restore does to its time.

use std::time::Duration;

use quietmeter_ledger::backup;
use quietmeter_ledger_client::{Error, PayoutSetting, VoucherRefusal};
use quietmeter_protocol::PAYOUT_UNIT;
use quietmeter_shardmap::{Command, Holding, NodeId, Roster, ShardId, Showing, Version};
use quietmeter_testkit::eventually;
use quietmeter_transport::Role;

use crate::harness::{Cluster, DAY_MS};
use crate::payouts::{paying, voucher};
use crate::restore::restored_with_epochs_of;
use crate::rollback::lose_and_restore;

/// Starts a new process of a store node, which shows this. It asks until the ledger has an opinion.
pub async fn show(cluster: &Cluster, number: u32, showing: Showing) -> Result<Version, Error> {
    let (store, node) = (cluster.client(&format!("store-{number}"), Role::Store), NodeId(number));
    let after = store.watch_map().await.borrow().node(node).unwrap().incarnation;
    let command = Command::Show { node, nonce: rand::random(), after, showing: showing.into() };
    let hasty = store.with_patience(Duration::from_secs(1));
    eventually("an answer", async || match hasty.change_map(command.clone()).await {
        Err(Error::Unavailable(cause)) if !cause.contains("version shown") => None,
        answer => Some(answer),
    })
    .await
}

/// A far epoch, a far horizon and a far version.
fn lies() -> [Showing; 3] {
    let held = Holding { shard: ShardId(0), view: None, whole_since: None, horizon: 1000 };
    let roster = Roster { version: (1 << 55) - 1, nodes: vec![] };
    [
        Showing { epoch: 1000, ..Default::default() },
        Showing { holdings: vec![held], ..Default::default() },
        Showing { roster, ..Default::default() },
    ]
}

async fn assert_no_lie_is_taken(cluster: &Cluster) {
    let before = cluster.operator().status().await.unwrap();
    for lie in lies() {
        assert!(show(cluster, 0, lie.clone()).await.is_err(), "{lie:?}");
    }
    let after = cluster.operator().status().await.unwrap();
    assert_eq!((after.head, after.map), (before.head, before.map));
}

#[tokio::test]
async fn a_ledger_that_is_not_being_restored_is_shown_nothing() {
    let cluster = Cluster::founded(3).await;
    assert_no_lie_is_taken(&cluster).await;
    show(&cluster, 0, Showing::default()).await.unwrap();
}

#[tokio::test]
async fn a_restored_ledger_believes_only_what_the_date_allows_and_the_map_takes() {
    let mut cluster = restored_with_epochs_of(DAY_MS).await;
    cluster.start_all();
    assert_no_lie_is_taken(&cluster).await;

    let next = Showing { epoch: 2, ..Default::default() };
    let stale = Command::Show { node: NodeId(0), nonce: 1, after: 0, showing: next.clone().into() };
    cluster.client("store-0", Role::Store).change_map(stale).await.unwrap();
    assert_eq!(cluster.operator().status().await.unwrap().head.epoch, 1);
    show(&cluster, 0, next).await.unwrap();
    assert_eq!(cluster.operator().status().await.unwrap().head.epoch, 2);
}

/// Redeems a day's limit, backs up, cuts the epoch short and restores. The store nodes are then shown
/// to have been one epoch further.
async fn restored_from_before_a_hurried_switch() -> Cluster {
    let mut cluster = paying().await;
    let (operator, file) = (cluster.operator(), cluster.directory.path().join("backup"));
    operator.set_payouts(PayoutSetting::On { daily_limit: PAYOUT_UNIT }).await.unwrap();
    operator.redeem(voucher(&cluster, 0, 1, "a")).await.unwrap().unwrap();
    cluster.dated(1).await;
    backup(&operator, &file).await.unwrap();
    let chain = operator.switch(1, true).await.unwrap();
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_all();
    cluster.client("store-0", Role::Store).offer_notices(&chain).await.unwrap();
    for number in 0..3 {
        show(&cluster, number, Showing { epoch: 3, ..Default::default() }).await.unwrap();
    }
    cluster
}

#[tokio::test]
async fn epochs_that_a_restore_skips_bring_no_new_daily_limit_and_get_no_date() {
    let cluster = restored_from_before_a_hurried_switch().await;
    let operator = cluster.operator();
    operator.set_payouts(PayoutSetting::Resume { redemptions: Some(1) }).await.unwrap();
    let verdict = operator.redeem(voucher(&cluster, 1, 2, "a")).await.unwrap();
    assert_eq!(verdict, Err(VoucherRefusal::DailyLimit));

    let calendar = operator.calendar().await.unwrap();
    assert_eq!([1, 2, 3].map(|epoch| calendar.start_ms(epoch).is_some()), [true, false, false]);
}
