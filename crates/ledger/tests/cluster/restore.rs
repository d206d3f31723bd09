//! A restore takes the deposits and heads from the keepers, and the epoch from the store nodes (D10, D11).

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use quietmeter_ledger_client::limits::ROWS_PER_MESSAGE;
use quietmeter_ledger_client::message::Request;
use quietmeter_ledger_client::{CodeState, Deposit, Error, KeeperQuestion, Vouch};
use quietmeter_ledger_core::keeping::{Cipher, ROW_BYTES};
use quietmeter_protocol::{Height, Root};
use quietmeter_shardmap::Showing;
use quietmeter_testkit::{eventually, free_address, until};
use quietmeter_transport::Role;
use serde_json::json;

use crate::generations::announced;
use crate::harness::{Cluster, DAY_MS, Keeper};
use crate::keepers::{hasty, is_held_back, waits_because};
use crate::rollback::{back_up, lose_and_restore, newest};
use crate::showing::show;
use crate::upgrade::{deposit_once, deposit_with_payment, post};

/// Backs up an empty ledger, loses every disk, and restores it. No node runs.
pub async fn restored_with_epochs_of(epoch_ms: u64) -> Cluster {
    let (mut cluster, file) = backed_up(epoch_ms).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster
}

async fn backed_up(epoch_ms: u64) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::new(3, epoch_ms);
    cluster.billing = Some(free_address());
    cluster.found(3).await;
    cluster.dated(1).await;
    let file = back_up(&cluster).await;
    (cluster, file)
}

async fn roots(cluster: &Cluster) -> Vec<(Height, Root)> {
    let window = cluster.operator().watch_heads(&cluster.deployment).await.borrow().clone();
    window.heads().iter().map(|it| (it.head().height, it.head().root)).collect()
}

pub fn rows_of(keeper: &Keeper) -> Vec<u8> {
    let read = |at| fs::read(keeper.disk.path().join(format!("keeper-deposits-{at}"))).ok();
    read(0).or(read(1)).unwrap_or_default()
}

#[tokio::test]
async fn a_backup_of_any_age_gets_every_deposit_payment_and_root_back() {
    let (mut cluster, file) = backed_up(DAY_MS).await;
    for number in 0..70 {
        cluster.fund(number..number + 1).await;
    }
    assert!(deposit_with_payment(&cluster, 70, "first").await.contains(r#""status":"funded""#));
    let mut count = ROWS_PER_MESSAGE + 100;
    cluster.fund(71..count).await;
    // The second time, the keeper that was empty has had to copy the whole list.
    for (wiped, down) in [(0, 2), (2, 1)] {
        let before = roots(&cluster).await;
        lose_and_restore(&mut cluster, &file).await;
        cluster.keepers[wiped] = Keeper::default();
        cluster.start_restored().await;
        for node in 0..3 {
            cluster.check(node, count).await;
        }
        assert_eq!((roots(&cluster).await, before.len()), (before, 64));
        assert!(deposit_with_payment(&cluster, 70, "first").await.contains("already_funded"));
        assert!(deposit_with_payment(&cluster, 70, "second").await.contains("other_payment"));
        cluster.keepers[down].running = None;
        cluster.fund(count..count + 1).await;
        count += 1;
    }
}

#[tokio::test]
async fn a_payment_that_is_for_once_funds_no_second_code_after_a_restore_or_at_a_wiped_node() {
    let (mut cluster, file) = backed_up(DAY_MS).await;
    cluster.fund(0..1).await;
    assert!(deposit_once(&cluster, 1, " ").await.starts_with("HTTP/1.1 400"));
    assert!(deposit_once(&cluster, 1, "p").await.contains(r#""status":"funded""#));
    let judge = async |cluster: &Cluster| {
        let check = async |number, payment| {
            let code = cluster.deposit(number).code.to_string();
            let question = json!({"code": code, "payment": payment, "once": true});
            eventually("an answer to billing", async || {
                let answer = post(cluster, "/v1/codes/check", question.clone()).await;
                (!answer.starts_with("HTTP/1.1 503")).then_some(answer)
            })
            .await
        };
        assert!(check(1, "p").await.contains(r#""same_payment":true"#));
        assert!(check(1, "q").await.contains(r#""same_payment":false"#));
        assert!(check(2, "q").await.contains("usable"));
        assert!(deposit_once(cluster, 1, "p").await.contains("already_funded"));
        // That comes first, also where the code has been funded in another way.
        for number in [0, 2] {
            assert!(check(number, "p").await.contains("payment_used"));
            assert!(deposit_once(cluster, number, "p").await.contains("payment_used"));
        }
        cluster.check(0, 2).await;
    };
    judge(&cluster).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_restored().await;
    cluster.all_ready().await;
    judge(&cluster).await;
    cluster.stop(0).await;
    cluster.wipe(0);
    cluster.start(0);
    cluster.ready(0).await;
    judge(&cluster).await;
}

#[tokio::test]
async fn a_nodes_file_gives_up_a_deposit_that_was_never_kept() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..2).await;
    cluster.stop_keepers();
    assert!(is_held_back(hasty(&cluster).deposit(cluster.deposit(7)).await));
    cluster.stop_all().await;
    let file = cluster.directory.path().join("survivor");
    fs::copy(cluster.file(0), &file).unwrap();
    cluster.has_a_store = true;
    // Its own are too many, then as many, and then fewer but others.
    for count in 2..5 {
        lose_and_restore(&mut cluster, &file).await;
        cluster.start_restored().await;
        let state = cluster.operator().check_code(cluster.deposit(7).code).await.unwrap();
        assert!(matches!(state, CodeState::Usable { .. }), "{state:?}");
        cluster.fund(0..count + 1).await;
        for node in 0..3 {
            cluster.check(node, count + 1).await;
        }
    }
}

#[tokio::test]
async fn a_keeper_with_damaged_deposits_is_not_whole_and_a_store_node_cannot_add_any() {
    let (mut cluster, file) = backed_up(DAY_MS).await;
    cluster.fund(0..3).await;
    let has_all = |keeper: &Keeper| rows_of(keeper).len() == 3 * ROW_BYTES;
    until("every copy", async || cluster.keepers.iter().all(has_all)).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.stop_keepers();
    let paths = [0, 1].map(|at| cluster.keepers[at].disk.path().join("keeper-deposits-0"));
    let rows = rows_of(&cluster.keepers[0]);
    assert!(Cipher::new(&cluster.head_key).deposits(0, &rows).is_some());
    fs::write(&paths[0], [&rows[ROW_BYTES..], &rows[..ROW_BYTES]].concat()).unwrap();
    fs::write(&paths[1], &rows[..rows.len() - 1]).unwrap();
    cluster.has_a_store = true;
    cluster.start_restored().await;
    waits_because(&cluster, "damaged or outdated disk: store-0, store-1").await;

    let slot = fs::read(cluster.keepers[2].disk.path().join("keeper-record-0")).unwrap();
    let (_, _, record): (u64, u64, bytes::Bytes) = postcard::from_bytes(&slot).unwrap();
    let page =
        KeeperQuestion::HandBackRows { record, from: 0, rows: rows[ROW_BYTES..].to_vec().into() };
    let answer = cluster.client("store-2", Role::Store).call(&Request::Keeper(page)).await;
    assert!(matches!(answer, Err(Error::Refused(it)) if it.contains("no such rows")));

    cluster.keepers[1].running = None;
    fs::write(&paths[1], &rows).unwrap();
    cluster.start_keeper(1);
    cluster.check(0, 3).await;
    until("the mended copy", async || rows_of(&cluster.keepers[0]) == rows).await;
}

#[tokio::test]
async fn once_every_copy_of_a_deposit_is_lost_the_ledger_takes_none_until_a_rotation() {
    let mut cluster = Cluster::founded(3).await;
    cluster.operator().offer_notices(announced(&cluster, &[2]).chain()).await.unwrap();
    let file = back_up(&cluster).await;
    cluster.fund(0..1).await;
    let shown = Request::Witness(Some(newest(&cluster, None).await));
    lose_and_restore(&mut cluster, &file).await;
    cluster.keepers.fill_with(Keeper::default);
    cluster.start_restored().await;
    for node in 0..3 {
        crate::rollback::gateway_at(&cluster, node).call(&shown).await.unwrap();
    }
    let operator = cluster.operator();
    until("the vouching", async || operator.vouch_for_keepers(Vouch::Loss).await.is_ok()).await;
    waits_because(&cluster, "has lost deposits").await;
    let (lost, hasty) = (cluster.deposit(0), hasty(&cluster));
    let (deposit, check) = tokio::join!(hasty.deposit(lost), hasty.check_code(lost.code));
    assert!(is_held_back(deposit) && is_held_back(check));

    operator.switch(1, true).await.unwrap();
    eventually("no wait", async || operator.wait_for_keepers().await.ok().filter(Option::is_none))
        .await;
    cluster.fund(0..1).await;
}

#[tokio::test]
async fn nothing_is_served_until_the_store_nodes_tell_the_epoch() {
    // So short that the date allows for nine.
    let mut cluster = restored_with_epochs_of(400_000).await;
    cluster.start_all();
    cluster.all_ready().await;
    let later = Deposit { code: cluster.code(0, 9), ..cluster.deposit(0) };
    for (number, epoch) in [(0, 8), (1, 9), (2, 0)] {
        let hasty = cluster.operator().with_patience(Duration::from_millis(200));
        assert!(matches!(hasty.head().await, Err(Error::Unavailable(_))));
        assert!(matches!(hasty.deposit(later).await, Err(Error::Unavailable(_))));
        show(&cluster, number, Showing { epoch, ..Default::default() }).await.unwrap();
    }
    assert_eq!(cluster.operator().head().await.unwrap().epoch, 9);
    assert_eq!(cluster.operator().deposit(later).await.unwrap().index, 0);
    assert_eq!(cluster.operator().status().await.unwrap().map.announced_horizon(), 3);
}

#[tokio::test]
async fn a_restored_head_follows_any_checkpoint_that_its_root_may_have_had() {
    let (mut cluster, file) = backed_up(DAY_MS).await;
    cluster.fund(0..1).await;
    lose_and_restore(&mut cluster, &file).await;
    cluster.start_restored().await;
    let head = cluster.operator().head().await.unwrap();
    assert_eq!((head.height, head.checkpoint), (1, 1));
}
