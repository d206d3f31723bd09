//! Every disk goes back to a snapshot: what witnesses and backups show of it, and what they must not.

use std::ffi::OsString;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use quietmeter_ledger::{backup, restore};
use quietmeter_ledger_client::message::{Request, Success};
use quietmeter_ledger_client::{Error, LedgerClient, PayoutSetting, Phase, Redemption, Vouch};
use quietmeter_protocol::PAYOUT_UNIT;
use quietmeter_shardmap::{NodeId, Roster, Showing};
use quietmeter_testkit::{PATIENCE, eventually, until};
use quietmeter_transport::Role;

use crate::harness::{Cluster, Keeper};
use crate::map::start_store;
use crate::payouts::{paying, voucher};
use crate::showing::show;

/// Each ledger node's file, if it has one, and each keeper's files by name.
pub struct Snapshots(Vec<Option<Vec<u8>>>, Vec<Vec<(OsString, Vec<u8>)>>);

/// Of stopped nodes, which it starts.
async fn snapshot_and_start(cluster: &mut Cluster) -> Snapshots {
    let copy = |keeper: &Keeper| {
        let mut files: Vec<_> = fs::read_dir(&keeper.disk).unwrap().map(Result::unwrap).collect();
        // The records first, since the keeper may still be writing.
        files.sort_by_key(|file| std::cmp::Reverse(file.file_name()));
        files
            .iter()
            .filter_map(|file| Some((file.file_name(), fs::read(file.path()).ok()?)))
            .collect()
    };
    let files = (0..3).map(|node| fs::read(cluster.file(node)).ok()).collect();
    let snapshots = Snapshots(files, cluster.keepers.iter().map(copy).collect());
    cluster.start_all();
    cluster.all_ready().await;
    snapshots
}

pub async fn snapshot(cluster: &mut Cluster) -> Snapshots {
    cluster.stop_all().await;
    snapshot_and_start(cluster).await
}

/// The keepers' disks too, so that only a gateway can tell.
async fn put_back(cluster: &mut Cluster, snapshots: &Snapshots) {
    for (keeper, files) in cluster.keepers.iter_mut().zip(&snapshots.1) {
        *keeper = Keeper::default();
        files
            .iter()
            .for_each(|(name, bytes)| fs::write(keeper.disk.path().join(name), bytes).unwrap());
    }
    put_the_ledger_back(cluster, snapshots).await;
}

pub async fn put_the_ledger_back(cluster: &mut Cluster, snapshots: &Snapshots) {
    cluster.stop_all().await;
    for (node, snapshot) in snapshots.0.iter().enumerate() {
        match snapshot {
            Some(bytes) => fs::write(cluster.file(node), bytes).unwrap(),
            None => cluster.wipe(node),
        }
    }
    cluster.start_all();
}

pub async fn back_up(cluster: &Cluster) -> PathBuf {
    let file = cluster.directory.path().join("backup");
    backup(&cluster.operator(), &file).await.map(|_| file).unwrap()
}

/// It leaves the nodes stopped.
pub async fn lose_and_restore(cluster: &mut Cluster, file: &std::path::Path) {
    cluster.stop_all().await;
    (0..3).for_each(|node| cluster.wipe(node));
    restore(&cluster.config(0), file, None).await.unwrap();
}

/// A gateway that reaches one node alone.
pub fn gateway_at(cluster: &Cluster, node: usize) -> LedgerClient {
    let credentials = cluster.authority.credentials("gateway-0", Role::Gateway).unwrap();
    LedgerClient::new(credentials, vec![cluster.peers[node].clone()]).with_patience(PATIENCE)
}

/// What a witness that held `shown` comes to hold, once the ledger has no more news.
pub async fn newest(cluster: &Cluster, mut shown: Option<Bytes>) -> Bytes {
    cluster.operator_at(0).status().await.unwrap();
    let (gateway, first) = (gateway_at(cluster, 0), shown.clone());
    eventually("a new milestone", async || {
        match gateway.call(&Request::Witness(shown.clone())).await.unwrap() {
            Success::Milestone(newer) => shown = Some(newer),
            _ if shown != first => return shown.clone(),
            _ => {}
        }
        None
    })
    .await
}

/// Returns once so many nodes have halted that no majority is left.
pub async fn halted(cluster: &Cluster, lost: &str) {
    let says_so =
        |it: &Result<Phase, Error>| matches!(it, Ok(Phase::Halted(cause)) if cause.contains(lost));
    until(lost, async || {
        cluster.operator().phases().await.iter().filter(|it| says_so(&it.1)).count() > 1
    })
    .await;
}

/// Shows `milestone` to one node until then.
async fn halts(cluster: &Cluster, milestone: &Bytes, lost: &str) {
    let (gateway, request) = (gateway_at(cluster, 0), Request::Witness(Some(milestone.clone())));
    let showing = async {
        while gateway.call(&request).await.is_ok() {}
        std::future::pending().await
    };
    tokio::select! {
        () = halted(cluster, lost) => {}
        () = showing => {}
    }
}

pub async fn redeem(cluster: &Cluster, number: u64) {
    let verdict = cluster.operator().redeem(voucher(cluster, 0, number, "a")).await.unwrap();
    assert_eq!(verdict, Ok(Redemption::Redeemed));
}

#[tokio::test]
async fn a_loss_that_made_no_head_halts_the_ledger_though_only_one_node_hears_of_it() {
    let mut cluster = paying().await;
    let snapshots = snapshot(&mut cluster).await;
    for lost in ["a redemption", "a setting of payouts", "a change of the shard map"] {
        let before = newest(&cluster, None).await;
        match lost {
            "a redemption" => redeem(&cluster, 0).await,
            "a setting of payouts" => {
                _ = cluster.operator().set_payouts(PayoutSetting::Off).await.unwrap()
            }
            _ => _ = start_store(&cluster.client("store-0", Role::Store), NodeId(0)).await,
        }
        let milestone = newest(&cluster, Some(before)).await;
        put_back(&mut cluster, &snapshots).await;
        halts(&cluster, &milestone, lost).await;
        put_back(&mut cluster, &snapshots).await;
    }
}

#[tokio::test]
async fn a_late_witness_shows_a_lost_redemption_that_others_have_outnumbered() {
    let mut cluster = paying().await;
    let (snapshots, before) = (snapshot(&mut cluster).await, newest(&cluster, None).await);
    redeem(&cluster, 0).await;
    let milestone = newest(&cluster, Some(before)).await;
    put_back(&mut cluster, &snapshots).await;
    redeem(&cluster, 1).await;
    redeem(&cluster, 2).await;
    // The witness would keep it in place of the only proof, and a restart would end the halt.
    let answer = gateway_at(&cluster, 0).call(&Request::Witness(Some(milestone.clone()))).await;
    assert!(!matches!(answer, Ok(Success::Milestone(_))), "the witness was given a newer one");
    halts(&cluster, &milestone, "a redemption").await;
}

#[tokio::test]
async fn snapshots_from_before_a_restore_or_from_its_first_moment_halt_the_ledger() {
    let mut cluster = Cluster::founded(3).await;
    let (before, file) = (snapshot(&mut cluster).await, back_up(&cluster).await);
    lose_and_restore(&mut cluster, &file).await;
    let unstarted = snapshot_and_start(&mut cluster).await;
    let first = newest(&cluster, None).await;
    show(&cluster, 0, Showing::default()).await.unwrap();
    let milestone = newest(&cluster, Some(first)).await;
    for (snapshots, lost) in [(before, "a restore"), (unstarted, "a change of the shard map")] {
        put_back(&mut cluster, &snapshots).await;
        halts(&cluster, &milestone, lost).await;
    }
}

#[tokio::test]
async fn one_disk_from_before_a_restore_is_named_and_gives_way_to_the_restored_majority() {
    let mut cluster = Cluster::founded(3).await;
    let file = back_up(&cluster).await;
    // Its log is the longer.
    for number in 0..30 {
        cluster.operator().deposit(cluster.deposit(100 + number)).await.unwrap();
    }
    cluster.operator_at(2).totals().await.unwrap();
    let before = snapshot(&mut cluster).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_all();
    cluster.all_ready().await;
    cluster.stop(2).await;

    fs::write(cluster.file(2), before.0[2].as_ref().unwrap()).unwrap();
    cluster.start(2);
    // The restore can still be undone, so the file stays.
    cluster.waits_because(2, "the ledger on ledger-2 was founded or restored apart").await;
    for node in 0..3 {
        show(&cluster, node, Showing { epoch: 1, ..Default::default() }).await.unwrap();
    }
    cluster.all_ready().await;
    assert_eq!(cluster.operator_at(2).totals().await.unwrap().deposits, 30);
    assert!(cluster.file(2).with_extension("damaged").exists());
}

#[tokio::test]
async fn nothing_that_a_witness_can_show_halts_a_ledger_that_was_restored() {
    let mut cluster = Cluster::founded(3).await;
    let (file, first) = (back_up(&cluster).await, newest(&cluster, None).await);
    cluster.fund(0..3).await;
    let mut held = vec![first.clone(), newest(&cluster, Some(first)).await];
    for _ in 0..2 {
        lose_and_restore(&mut cluster, &file).await;
        cluster.start_restored().await;
        let mut latest = None;
        for old in &held {
            latest = Some(newest(&cluster, Some(old.clone())).await);
        }
        held.extend(latest);
        let mut forged = held[held.len() - 1].to_vec();
        forged[1] ^= 1;
        let answer = gateway_at(&cluster, 0).call(&Request::Witness(Some(forged.into()))).await;
        assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
        for node in 0..3 {
            assert_eq!(cluster.operator_at(node).totals().await.unwrap().deposits, 3);
        }
    }
}

#[tokio::test]
async fn a_backup_gives_up_nothing_to_a_ledger_that_has_gone_back() {
    let mut cluster = paying().await;
    let snapshots = snapshot(&mut cluster).await;
    let is_refused = async |cluster: &Cluster, file: &PathBuf, lost: &str| {
        let said = backup(&cluster.operator(), file).await.unwrap_err().to_string();
        assert!(said.contains(lost) && said.contains("put back"), "{said}");
    };
    redeem(&cluster, 0).await;
    let file = back_up(&cluster).await;
    put_back(&mut cluster, &snapshots).await;
    is_refused(&cluster, &file, "a redemption").await;

    fs::remove_file(&file).unwrap();
    cluster.fund(0..2).await;
    back_up(&cluster).await;
    put_back(&mut cluster, &snapshots).await;
    is_refused(&cluster, &file, "a deposit").await;
    // The lost deposits come again, behind others.
    cluster.operator().deposit_all(&[7, 8, 0, 1].map(|it| cluster.deposit(it))).await.unwrap();
    is_refused(&cluster, &file, "a deposit").await;

    // The keepers have followed the fork, so their disks would outrank the file.
    lose_and_restore(&mut cluster, &file).await;
    cluster.keepers.fill_with(Keeper::default);
    cluster.start_restored().await;
    cluster.operator().vouch_for_keepers(Vouch::Loss).await.unwrap();
    cluster.fund(0..2).await;
    cluster.check(0, 2).await;
}

#[tokio::test]
async fn a_ledger_that_starts_before_any_witness_redeems_nothing_again() {
    let mut cluster = paying().await;
    let snapshots = snapshot(&mut cluster).await;
    redeem(&cluster, 0).await;
    cluster.stop_keepers();
    put_the_ledger_back(&mut cluster, &snapshots).await;
    cluster.all_ready().await;
    let operator = cluster.operator().with_patience(Duration::from_secs(20));
    let again = operator.redeem(voucher(&cluster, 0, 0, "a")).await;
    assert!(!matches!(again, Ok(Ok(Redemption::Redeemed))), "a voucher was redeemed twice");
}

#[tokio::test]
async fn a_late_witness_shows_a_lost_change_of_the_map_that_others_have_outnumbered() {
    let mut cluster = Cluster::founded(3).await;
    let (snapshots, before) = (snapshot(&mut cluster).await, newest(&cluster, None).await);
    start_store(&cluster.client("store-0", Role::Store), NodeId(0)).await;
    let milestone = newest(&cluster, Some(before)).await;
    put_back(&mut cluster, &snapshots).await;
    for _ in 0..2 {
        start_store(&cluster.client("store-1", Role::Store), NodeId(1)).await;
    }
    halts(&cluster, &milestone, "a change of the shard map").await;
}

#[tokio::test]
async fn a_late_witness_shows_a_lost_setting_of_payouts_that_another_has_replaced() {
    let mut cluster = paying().await;
    let (snapshots, before) = (snapshot(&mut cluster).await, newest(&cluster, None).await);
    cluster.operator().set_payouts(PayoutSetting::Off).await.unwrap();
    let milestone = newest(&cluster, Some(before)).await;
    put_back(&mut cluster, &snapshots).await;
    cluster.operator().set_payouts(PayoutSetting::On { daily_limit: PAYOUT_UNIT }).await.unwrap();
    halts(&cluster, &milestone, "a setting of payouts").await;
}

#[tokio::test]
async fn a_lost_payouts_off_halts_a_ledger_that_was_vouched_for_even_1100_settings_later() {
    let mut cluster = paying().await;
    let (snapshots, before) = (snapshot(&mut cluster).await, newest(&cluster, None).await);
    let operator = cluster.operator();
    operator.set_payouts(PayoutSetting::Off).await.unwrap();
    let milestone = newest(&cluster, Some(before)).await;
    cluster.keepers.fill_with(Keeper::default);
    put_the_ledger_back(&mut cluster, &snapshots).await;
    cluster.all_ready().await;
    let on = PayoutSetting::On { daily_limit: PAYOUT_UNIT };
    let hasty = cluster.operator_at(0).with_patience(Duration::from_secs(3));
    assert!(matches!(hasty.set_payouts(on).await, Err(Error::Unavailable(_))));

    operator.vouch_for_keepers(Vouch::Loss).await.unwrap();
    for _ in 0..22 {
        join_all((0..50).map(async |_| operator.set_payouts(on).await.unwrap())).await;
    }
    halts(&cluster, &milestone, "a setting of payouts").await;
}

#[tokio::test]
async fn a_snapshot_of_an_unfinished_restore_gives_way_to_a_later_restore_of_the_same_backup() {
    let finish = async |cluster: &Cluster, version| {
        for node in 0..3 {
            let roster = Roster { version, nodes: vec![] };
            show(cluster, node, Showing { roster, epoch: 1, ..Default::default() }).await.unwrap();
        }
        cluster.operator().watch_map().await.borrow().version()
    };
    let mut cluster = Cluster::founded(3).await;
    let file = back_up(&cluster).await;
    lose_and_restore(&mut cluster, &file).await;
    let unfinished = snapshot_and_start(&mut cluster).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_all();
    let (version, before) = (finish(&cluster, 0).await, newest(&cluster, None).await);
    cluster.fund(0..2).await;
    cluster.check(0, 2).await;
    let milestone = newest(&cluster, Some(before)).await;
    let finished = snapshot(&mut cluster).await;
    put_back(&mut cluster, &unfinished).await;
    finish(&cluster, version).await;
    halts(&cluster, &milestone, "a restore").await;

    // The way out, with the keepers' true disks, also where the two dates were wrong.
    put_back(&mut cluster, &finished).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_all();
    finish(&cluster, version).await;
    newest(&cluster, Some(milestone)).await;
    cluster.check(0, 2).await;
}

/// The restore that is given up has the later date, as if either machine's clock had been wrong.
#[tokio::test]
async fn an_abandoned_restore_does_not_go_on_without_later_deposits_whatever_its_date() {
    let mut cluster = Cluster::founded(3).await;
    let file = back_up(&cluster).await;
    let mut restore = async || {
        lose_and_restore(&mut cluster, &file).await;
        snapshot_and_start(&mut cluster).await
    };
    let (finished, abandoned) = (restore().await, restore().await);
    put_the_ledger_back(&mut cluster, &finished).await;
    cluster.muster().await;
    cluster.fund(0..2).await;

    put_the_ledger_back(&mut cluster, &abandoned).await;
    cluster.muster().await;
    cluster.check(0, 2).await;
    cluster.fund(0..3).await;
}
