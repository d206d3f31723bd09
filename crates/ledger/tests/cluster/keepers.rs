//! Nothing is revealed until the keepers have it, so neither a rollback nor a restore forgets it (D1 to D7).

use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_ledger_client::limits::BATCH;
use quietmeter_ledger_client::{
    Error, Fate, IfExpired, LedgerClient, PayoutSetting, Redemption, Vouch, VoucherRefusal,
};
use quietmeter_ledger_core::keeping::KEEPERS;
use quietmeter_protocol::Chain;
use quietmeter_shardmap::NodeId;
use quietmeter_testkit::until;
use quietmeter_transport::Role;

use crate::harness::{Cluster, Keeper, topology};
use crate::payouts::{paying, paying_beside, voucher};
use crate::rollback::{
    back_up, halted, lose_and_restore, newest, put_the_ledger_back, redeem, snapshot,
};

/// It asks one node, for long enough to hear why that waits.
pub fn hasty(cluster: &Cluster) -> LedgerClient {
    cluster.operator_at(0).with_patience(Duration::from_secs(4))
}

pub fn is_held_back<T>(answer: Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Unavailable(_)))
}

pub async fn waits_because(cluster: &Cluster, text: &str) {
    let mut last = String::new();
    until(text, async || {
        let said = match cluster.operator_at(0).wait_for_keepers().await {
            Ok(Some(wait)) => wait.to_string(),
            other => format!("{other:?}"),
        };
        if said != last {
            println!("{said}");
        }
        last = said;
        last.contains(text)
    })
    .await;
}

#[tokio::test]
async fn with_one_keeper_nothing_is_revealed_even_after_a_restart_and_payouts_stop_at_once() {
    let mut cluster = paying().await;
    let (operator, gateway) = (hasty(&cluster), cluster.client("gateway", Role::Gateway));
    cluster.stop_keepers();
    cluster.start_keeper(0);
    let paid = voucher(&cluster, 0, 1, "a");
    let (deposit, redemption, switch) = tokio::join!(
        operator.deposit(cluster.deposit(0)),
        operator.redeem(paid.clone()),
        operator.switch(1, false)
    );
    assert!(is_held_back(deposit) && is_held_back(redemption) && is_held_back(switch));
    cluster.stop(0).await;
    cluster.start(0);
    cluster.ready(0).await;
    let (code, check, off) = tokio::join!(
        operator.check_code(cluster.deposit(0).code),
        operator.check_voucher(paid.clone()),
        operator.set_payouts(PayoutSetting::Off)
    );
    assert!(is_held_back(code) && is_held_back(check) && is_held_back(off));
    let operator = cluster.operator_at(0);
    assert_eq!(
        (operator.head().await.unwrap().size, operator.tile("0/0.1").await.unwrap()),
        (0, None)
    );
    assert!(!gateway.offer_notices(&Chain::default()).await.unwrap().has_switched());
    waits_because(&cluster, "waits for store-1, store-2").await;

    cluster.start_keeper(2);
    assert_eq!(operator.payouts().await.unwrap().daily_limit, None);
    assert_eq!(operator.check_voucher(paid).await.unwrap(), Ok(Redemption::AlreadyRedeemed));
    assert!(operator.deposit(cluster.deposit(0)).await.unwrap().repeated);
}

/// Ends `store-2`, and returns once the others are on a roll. Nothing else makes a milestone meanwhile.
async fn lose_a_keeper(cluster: &mut Cluster) {
    let before = newest(cluster, None).await;
    (cluster.keepers[2].running, cluster.has_a_store) = (None, false);
    newest(cluster, Some(before)).await;
}

/// Rolls back a redemption that `store-2` has missed, and leaves the keepers down.
async fn without_a_redemption() -> Cluster {
    let mut cluster = paying().await;
    // It must miss all that follows the snapshot, or it would halt the ledger by itself.
    lose_a_keeper(&mut cluster).await;
    cluster.fund(0..1).await;
    let snapshots = snapshot(&mut cluster).await;
    redeem(&cluster, 0).await;
    cluster.stop_keepers();
    put_the_ledger_back(&mut cluster, &snapshots).await;
    cluster
}

#[tokio::test]
async fn a_redemption_in_the_stores_last_moment_outlasts_a_rollback() {
    let mut cluster = without_a_redemption().await;
    (0..3).for_each(|number| cluster.start_keeper(number));
    halted(&cluster, "a redemption").await;
}

#[tokio::test]
async fn a_majority_that_was_down_does_not_end_the_wait_for_the_witness_that_knows() {
    let mut cluster = without_a_redemption().await;
    cluster.keepers[1] = Keeper::default();
    (1..3).for_each(|number| cluster.start_keeper(number));
    waits_because(&cluster, "silent: store-0; with an empty, damaged or outdated disk: store-1")
        .await;
    assert!(is_held_back(hasty(&cluster).redeem(voucher(&cluster, 0, 0, "a")).await));
    assert!(matches!(
        cluster.operator().vouch_for_keepers(Vouch::Disks).await,
        Err(Error::Refused(_))
    ));
    cluster.start_keeper(0);
    halted(&cluster, "a redemption").await;
}

#[tokio::test]
async fn after_a_power_cut_that_one_keeper_does_not_survive_vouching_loses_nothing() {
    let mut cluster = paying().await;
    cluster.keepers[2].running = None;
    redeem(&cluster, 0).await;
    cluster.stop_keepers();
    cluster.stop_all().await;
    cluster.start_all();
    (0..2).for_each(|number| cluster.start_keeper(number));
    waits_because(&cluster, "silent: store-2. Start the silent store nodes").await;
    cluster.operator_at(0).vouch_for_keepers(Vouch::Disks).await.unwrap();
    redeem(&cluster, 1).await;

    // These two are now on a roll, so the ledger can restart without the third.
    cluster.stop_all().await;
    cluster.start_all();
    assert_eq!(cluster.operator().payouts().await.unwrap().redemptions, 2);
}

#[tokio::test]
async fn a_ledger_restarts_beside_a_dead_keeper_only_once_the_others_are_on_a_roll() {
    let mut cluster = paying().await;
    cluster.stop_all().await;
    (cluster.keepers[2].running, cluster.has_a_store) = (None, false);
    cluster.start_all();
    // It may have kept something together with a second process of one of the others.
    waits_because(&cluster, "silent: store-2").await;
    cluster.start_keeper(2);
    redeem(&cluster, 0).await;

    lose_a_keeper(&mut cluster).await;
    redeem(&cluster, 1).await;
    cluster.stop_all().await;
    cluster.start_all();
    redeem(&cluster, 2).await;
}

#[tokio::test]
async fn keepers_that_reach_one_node_serve_all_of_them() {
    let mut cluster = paying().await;
    cluster.stop_keepers();
    cluster.stop_all().await;
    cluster.start_all();
    let follower = cluster.peers[(cluster.leader().await + 1) % 3].clone();
    let all = std::mem::replace(&mut cluster.peers, vec![follower]);
    (0..3).for_each(|number| cluster.start_keeper(number));
    cluster.peers = all;
    for node in 0..3 {
        cluster.operator_at(node).deposit(cluster.deposit(node as u64)).await.unwrap();
    }
}

#[tokio::test]
async fn a_restore_forgets_no_payout_setting_or_switch_and_needs_no_replay() {
    let mut cluster = paying().await;
    let (operator, gateway) = (cluster.operator(), cluster.client("gateway", Role::Gateway));
    let (file, count) = (back_up(&cluster).await, BATCH as u64 + 76);
    for first in (0..count).step_by(100) {
        let redeem = |number| operator.redeem(voucher(&cluster, 0, number, "a"));
        assert!(
            join_all((first..first + 100).map(redeem))
                .await
                .into_iter()
                .all(|it| it.unwrap().is_ok())
        );
    }
    let [voided, lapsed] = [count, count + 1].map(|number| voucher(&cluster, 0, number, "a"));
    operator.void(voided.clone(), IfExpired::Refuse).await.unwrap().unwrap();
    operator.switch(1, true).await.unwrap();
    assert_eq!(gateway.fate(0, lapsed.id()).await.unwrap(), Fate::Lapsed);
    let before = operator.set_payouts(PayoutSetting::Off).await.unwrap();
    // The second time, the keeper that was empty has had to copy the whole list.
    for (wiped, down) in [(0, 2), (2, 1)] {
        lose_and_restore(&mut cluster, &file).await;
        cluster.keepers[wiped] = Keeper::default();
        cluster.start_restored().await;
        assert_eq!(operator.payouts().await.unwrap(), before);
        let replayed = operator.replay(&[voided.clone(), lapsed.clone()]).await.unwrap();
        assert_eq!(replayed, [Err(VoucherRefusal::Lapsed); 2]);
        cluster.keepers[down].running = None;
        operator.set_payouts(PayoutSetting::Off).await.unwrap();
    }
}

#[tokio::test]
async fn a_spare_gives_a_restore_the_list_when_every_keepers_disk_is_wiped() {
    let mut cluster = paying_beside(4).await;
    let (operator, file) = (cluster.operator(), back_up(&cluster).await);
    let [paid, lapsed] = [0, 1].map(|number| voucher(&cluster, 0, number, "a"));
    operator.redeem(paid.clone()).await.unwrap().unwrap();
    operator.switch(1, true).await.unwrap();
    operator.redeem(voucher(&cluster, 1, 2, "a")).await.unwrap().unwrap();
    let map = operator.watch_map().await.borrow().clone();
    let is_seated = |at: usize| map.shard(KEEPERS).unwrap().seat_of(NodeId(at as u32)).is_some();
    let spare = cluster.keepers[(0..4).find(|at| !is_seated(*at)).unwrap()].disk.path().to_owned();
    // It begins on a third stub only once the record of the second is synced.
    for stubs in [2, 3] {
        let length = || std::fs::metadata(spare.join("keeper-list-0")).map_or(0, |it| it.len());
        until("the spare's copy", async || length() >= stubs * 64).await;
        operator.redeem(voucher(&cluster, 1, 3, "a")).await.unwrap().unwrap();
    }
    lose_and_restore(&mut cluster, &file).await;
    (0..4).filter(|at| is_seated(*at)).for_each(|at| cluster.keepers[at] = Keeper::default());
    cluster.start_restored().await;
    crate::showing::show(&cluster, 3, Default::default()).await.unwrap();
    until("the vouching", async || operator.vouch_for_keepers(Vouch::Loss).await.is_ok()).await;
    let replayed = operator.replay(&[paid, lapsed]).await.unwrap();
    assert_eq!(replayed, [Ok(Redemption::AlreadyRedeemed), Err(VoucherRefusal::Lapsed)]);
}

#[tokio::test]
async fn a_restore_from_a_nodes_file_drops_what_was_never_kept() {
    let mut cluster = paying().await;
    redeem(&cluster, 0).await;
    cluster.stop_keepers();
    assert!(is_held_back(hasty(&cluster).redeem(voucher(&cluster, 0, 1, "a")).await));
    cluster.stop_all().await;
    let file = cluster.directory.path().join("survivor");
    std::fs::copy(cluster.file(0), &file).unwrap();
    cluster.has_a_store = true;
    for number in 2..4 {
        lose_and_restore(&mut cluster, &file).await;
        cluster.start_restored().await;
        assert_eq!(cluster.operator().payouts().await.unwrap().redemptions, number - 1);
        redeem(&cluster, number).await;
    }
    redeem(&cluster, 1).await;
}

#[tokio::test]
async fn a_second_founding_halts_and_leaves_the_keepers_their_lists() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..1).await;
    cluster.stop_all().await;
    (0..3).for_each(|node| cluster.wipe(node));
    cluster.start_all();
    let operator = cluster.operator();
    tokio::spawn(async move { operator.found(topology(3)).await });
    halted(&cluster, "a restore").await;
}

#[tokio::test]
async fn in_five_regions_deposits_outlast_two_of_shard_0s_nodes_and_a_restore_has_them() {
    let (mut cluster, mut regions) = (Cluster::new(3, crate::harness::DAY_MS), topology(5));
    regions.nodes.iter_mut().for_each(|node| node.region.clone_from(&node.name));
    cluster.keepers.resize_with(5, Keeper::default);
    cluster.start_all();
    cluster.operator().found(regions).await.unwrap();
    let names_five = |keeper: &Keeper| {
        let slot = |at| std::fs::read(keeper.disk.path().join(format!("keeper-record-{at}")));
        let mut slots = [0, 1].map(slot).into_iter().flatten();
        slots.any(|it| it.windows(6).filter(|it| it == b"store-").count() >= 5)
    };
    until("five keepers", async || cluster.keepers.iter().all(names_five)).await;
    let file = back_up(&cluster).await;
    // Its root is shown only once the log says that the seating is kept.
    cluster.fund(0..1).await;

    let map = cluster.operator().status().await.unwrap().map;
    for node in map.shard(KEEPERS).unwrap().nodes().take(2) {
        cluster.keepers[node.0 as usize].running = None;
    }
    cluster.fund(1..3).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_restored().await;
    for number in 3..5 {
        crate::showing::show(&cluster, number, Default::default()).await.unwrap();
    }
    cluster.check(0, 3).await;
}
