//! Ledgers of earlier releases open whole, and take a newer format only when every member can.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use quietmeter_ledger::backup;
use quietmeter_ledger_client::limits::ROWS_PER_PAGE;
use quietmeter_ledger_client::message::{OLDEST_SPOKEN, PROTOCOL, Request, Response, Success};
use quietmeter_ledger_client::{
    Deposit, Error, KeeperQuestion, Peer, Redemption, Shown, VoucherRefusal,
};
use quietmeter_ledger_core::keeping::ROW_BYTES;
use quietmeter_protocol::{HeadKey, Money};
use quietmeter_shardmap::{Layout, NodeId, ShardMap};
use quietmeter_testkit::{eventually, free_address, until};
use quietmeter_transport::{Client, Protocol, Role};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;

use crate::harness::{Cluster, DAY_MS, Keeper};
use crate::payouts::voucher;
use crate::restore::rows_of;
use crate::rollback::{halted, lose_and_restore};
use crate::showing::show;

/// Copies of three running nodes of each release, after 300 deposits and one start of `store-0`. Those of
/// 0.3.0 and their backup also hold a named payment, notices and two redemptions. Never write them again.
const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");

fn released(release: &str) -> Cluster {
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.billing = Some(free_address());
    for (node, Peer { name, .. }) in cluster.peers.iter().enumerate() {
        fs::create_dir(cluster.config(node).data_dir).unwrap();
        fs::copy(format!("{FIXTURES}/{release}/{name}.redb"), cluster.file(node)).unwrap();
    }
    cluster
}

/// Whether the state can still be given to that release.
async fn can_be_read_by_the_release_before(cluster: &Cluster) -> bool {
    let credentials = cluster.authority.credentials("operator", Role::Operator).unwrap();
    let (node, old) =
        (cluster.peers[0].clone().into(), Protocol { version: OLDEST_SPOKEN, ..PROTOCOL });
    let old = Client::<Request, Response>::new(credentials, node, old);
    cluster.operator_at(0).totals().await.unwrap();
    match old.call(&Request::BackupState, Duration::from_secs(60)).await.unwrap() {
        // After its first byte, a state names its format.
        Ok(Success::Backup(state)) => state[1] <= OLDEST_SPOKEN as u8,
        other => !format!("{other:?}").contains("has been upgraded"),
    }
}

/// Starts two nodes, and returns the third. That one stands in for the release before: it speaks only that
/// format, and answers nothing.
async fn beside_an_old_member(cluster: &mut Cluster) -> Peer {
    let listener = TcpListener::bind(&cluster.peers[2].address).await.unwrap();
    let hold = |mut link: quietmeter_transport::Link| async move {
        while link.receiver.receive::<(u64, Option<u64>, u8)>().await.is_ok() {}
    };
    let old = Protocol { version: OLDEST_SPOKEN, ..PROTOCOL };
    tokio::spawn(quietmeter_transport::serve(listener, cluster.config(2).credentials, old, hold));
    for node in [0, 1] {
        cluster.start(node);
        cluster.operator().vouch_for_member(&cluster.peers[node].name).await.unwrap();
    }
    cluster.peers.pop().unwrap()
}

pub async fn deposit_with_payment(cluster: &Cluster, number: u64, payment: &str) -> String {
    let Deposit { code, amount } = cluster.deposit(number);
    let item = json!({ "code": code.to_string(), "nano_dollars": amount, "payment": payment });
    post(cluster, "/v1/deposits", json!({ "deposits": [item] })).await
}

pub async fn deposit_once(cluster: &Cluster, number: u64, payment: &str) -> String {
    let Deposit { code, amount } = cluster.deposit(number);
    let item = json!({ "code": code.to_string(), "nano_dollars": amount, "payment": payment, "once": true });
    post(cluster, "/v1/deposits", json!({ "deposits": [item] })).await
}

/// The whole HTTP response.
pub async fn post(cluster: &Cluster, path: &str, body: serde_json::Value) -> String {
    let credentials = cluster.authority.credentials("billing", Role::Billing).unwrap();
    let socket = TcpStream::connect(cluster.billing.as_ref().unwrap()).await.unwrap();
    let name = "ledger-0.ledger.quietmeter.internal".try_into().unwrap();
    let mut stream = TlsConnector::from(credentials.client()).connect(name, socket).await.unwrap();
    let body = body.to_string();
    let head = format!("POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-length");
    stream.write_all(format!("{head}: {}\r\n\r\n{body}", body.len()).as_bytes()).await.unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).await.unwrap();
    response
}

#[tokio::test]
async fn the_files_of_0_2_0_open_whole_and_are_upgraded() {
    let mut cluster = released("0.2.0");
    cluster.start_all();
    for node in 0..3 {
        cluster.check(node, 300).await;
    }
    let map = cluster.operator().status().await.unwrap().map;
    assert_eq!((map.node(NodeId(0)).unwrap().incarnation, map.shard_count()), (5, 12));
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
    cluster.fund(0..310).await;
    cluster.stop_all().await;
    cluster.start_all();
    cluster.check(2, 310).await;
}

#[tokio::test]
async fn a_member_of_the_release_before_holds_the_upgrade_back_and_cannot_return_after_it() {
    let mut cluster = released("0.2.0");
    let old = beside_an_old_member(&mut cluster).await;
    cluster.fund(300..310).await;
    assert!(deposit_once(&cluster, 998, "o").await.starts_with("HTTP/1.1 503"));
    assert!(can_be_read_by_the_release_before(&cluster).await);

    cluster.operator().remove_member(&old.name).await.unwrap();
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
    assert!(deposit_with_payment(&cluster, 999, "p").await.contains(r#""status":"funded""#));
    let added = cluster.operator().with_patience(Duration::from_secs(3)).add_member(old).await;
    assert!(matches!(added, Err(Error::Unavailable(cause)) if cause.contains("older release")));
}

/// Checks all that the files of 0.3.0 hold, besides the map.
async fn check_0_3_0(cluster: &Cluster) {
    for node in 0..cluster.peers.len() {
        cluster.check(node, 300).await;
    }
    let (operator, redeemed) = (cluster.operator(), voucher(cluster, 0, 2, "a"));
    assert_eq!(operator.redeem(redeemed).await.unwrap(), Ok(Redemption::AlreadyRedeemed));
    let payouts = operator.payouts().await.unwrap();
    assert_eq!((payouts.daily_limit, payouts.redemptions), (Some(Money::MAX), 2));
    assert_eq!((payouts.recent, payouts.redeemed[&0]), (20_000_000, 20_000_000));
    let answer = eventually("an answer to billing", async || {
        // A restored node takes no deposit until a store node has called it.
        cluster.client("store-0", Role::Store).phases().await;
        let answer = deposit_with_payment(cluster, 299, "another").await;
        (!answer.starts_with("HTTP/1.1 503")).then_some(answer)
    });
    assert!(answer.await.contains("other_payment"));
}

#[tokio::test]
async fn the_files_of_0_3_0_open_whole_and_are_upgraded() {
    let mut cluster = released("0.3.0");
    for _ in 0..2 {
        cluster.start_all();
        check_0_3_0(&cluster).await;
        let map = cluster.operator().status().await.unwrap().map;
        assert_eq!((map.node(NodeId(0)).unwrap().incarnation, map.shard_count()), (5, 12));
        until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
        cluster.stop_all().await;
    }
}

#[tokio::test]
async fn a_backup_of_0_3_0_is_restored_whole_and_can_be_brought_up_to_date() {
    let mut cluster = released("0.3.0");
    let file = cluster.directory.path().join("backup");
    fs::copy(format!("{FIXTURES}/0.3.0/ledger.backup"), &file).unwrap();
    cluster.start_all();
    let updated = cluster.directory.path().join("updated");
    fs::copy(&file, &updated).unwrap();
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
    assert_eq!(backup(&cluster.operator(), &updated).await.unwrap(), 300);

    for file in [file, updated] {
        lose_and_restore(&mut cluster, &file).await;
        cluster.start_restored().await;
        check_0_3_0(&cluster).await;
    }
}

#[tokio::test]
async fn beside_a_member_of_the_release_before_the_ledger_does_all_that_it_did_and_keeps_its_format()
 {
    let mut cluster = released("0.3.0");
    let old = beside_an_old_member(&mut cluster).await;
    check_0_3_0(&cluster).await;
    let (operator, fresh) = (cluster.operator(), voucher(&cluster, 0, 3, "a"));
    assert_eq!(operator.redeem(fresh).await.unwrap(), Ok(Redemption::Redeemed));
    assert!(deposit_with_payment(&cluster, 300, "q").await.contains(r#""status":"funded""#));
    assert!(can_be_read_by_the_release_before(&cluster).await);

    operator.remove_member(&old.name).await.unwrap();
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
}

/// The ledger of a real cluster. It had two deposits, and of its three vouchers the first was redeemed and the
/// second voided.
fn of_a_cluster(release: &str) -> Cluster {
    let fixture = Path::new(FIXTURES).join(release);
    let (mut cluster, read) = (released(release), |name| fs::read(fixture.join(name)).unwrap());
    cluster.deployment = serde_json::from_slice(&read("deployment.json")).unwrap();
    cluster.head_key = HeadKey::from_seed(&read("head-seed").try_into().unwrap());
    cluster.stop_keepers();
    cluster
}

/// Starts at `most` so many store nodes' keepers, with whatever they had. Returns the map from before they called.
async fn start_keepers(cluster: &mut Cluster, release: &str, most: usize) -> ShardMap {
    let fixture = Path::new(FIXTURES).join(release);
    let map = cluster.operator().status().await.unwrap().map;
    cluster.keepers.resize_with(map.nodes().count(), Default::default);
    for (number, (_, node)) in map.nodes().enumerate() {
        let keeper = &mut cluster.keepers[number];
        for file in fixture.join(&node.spec.name).read_dir().into_iter().flatten().flatten() {
            fs::copy(file.path(), keeper.disk.path().join(file.file_name())).unwrap();
        }
        keeper.address = Some(node.spec.address.clone());
        if number < most {
            cluster.start_keeper(number);
        }
    }
    map
}

async fn resumed(release: &str) -> (Cluster, ShardMap) {
    let mut cluster = of_a_cluster(release);
    let read = |name| fs::read(Path::new(FIXTURES).join(release).join(name)).unwrap();
    cluster.start_all();
    let map = start_keepers(&mut cluster, release, usize::MAX).await;
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
    // The milestone is a store node's.
    let shown = Request::Witness(Some(postcard::from_bytes(&read("milestone")).unwrap()));
    let answer = cluster.client("gateway", Role::Gateway).call(&shown).await;
    assert!(answer.is_ok(), "{answer:?}");
    (cluster, map)
}

/// Checks the money in a [`resumed`] ledger, and again after a restore from its release's backup.
async fn check_with_its_backup(cluster: &mut Cluster, release: &str) {
    let (fixture, operator) = (Path::new(FIXTURES).join(release), cluster.operator());
    let vouchers = fs::read_to_string(fixture.join("vouchers")).unwrap();
    for last in [Redemption::Redeemed, Redemption::AlreadyRedeemed] {
        assert_eq!(operator.totals().await.unwrap().deposited, 25_000_000_000);
        let verdicts = [Ok(Redemption::AlreadyRedeemed), Err(VoucherRefusal::Lapsed), Ok(last)];
        for (voucher, verdict) in vouchers.lines().zip(verdicts) {
            assert_eq!(operator.redeem(voucher.parse().unwrap()).await.unwrap(), verdict);
        }
        lose_and_restore(cluster, &fixture.join("ledger.backup")).await;
        cluster.start_all();
        for number in 0..cluster.keepers.len() as u32 {
            show(cluster, number, Default::default()).await.unwrap();
        }
    }
}

/// That cluster was killed.
#[tokio::test]
async fn all_that_0_3_1_stored_opens_whole_and_cannot_be_put_back_once_more_is_kept() {
    let (mut cluster, _) = resumed("0.3.1").await;
    check_with_its_backup(&mut cluster, "0.3.1").await;
    cluster.stop_all().await;
    for node in 0..3 {
        fs::copy(format!("{FIXTURES}/0.3.1/ledger-{node}.redb"), cluster.file(node)).unwrap();
    }
    cluster.start_all();
    halted(&cluster, "a restore").await;
}

/// That cluster had notes, homes, nine store nodes and one rotation.
#[tokio::test]
async fn all_that_0_4_0_stored_opens_whole() {
    let (mut cluster, map) = resumed("0.4.0").await;
    assert_eq!((map.nodes().count(), map.layout()), (9, Layout { shards: 36, cells: 2 }));
    let homes = map.homes().filter(|(_, site)| site.is_open());
    let homes = BTreeSet::from_iter(homes.map(|(_, site)| (&*site.region, site.shards().count())));
    assert_eq!(homes, [("r0", 12), ("r1", 12), ("r2", 12)].into());
    check_with_its_backup(&mut cluster, "0.4.0").await;
}

#[tokio::test]
async fn all_that_1e89b94a_stored_opens_whole_and_its_oldest_backup_then_loses_no_deposit() {
    let (mut cluster, _) = resumed("1e89b94a").await;
    until("the copies", async || cluster.keepers.iter().all(|it| !rows_of(it).is_empty())).await;
    check_with_its_backup(&mut cluster, "1e89b94a").await;
    cluster.operator().totals().await.unwrap();
    lose_and_restore(&mut cluster, &Path::new(FIXTURES).join("1e89b94a/early.backup")).await;
    cluster.start_restored().await;
    assert_eq!(cluster.operator().totals().await.unwrap().deposited, 25_000_000_000);
}

#[tokio::test]
async fn beside_the_keepers_records_of_1e89b94a_only_a_backup_with_every_deposit_is_gone_on_from() {
    for (file, has_all) in [("ledger.backup", true), ("early.backup", false)] {
        let mut cluster = of_a_cluster("1e89b94a");
        lose_and_restore(&mut cluster, &Path::new(FIXTURES).join("1e89b94a").join(file)).await;
        cluster.start_all();
        start_keepers(&mut cluster, "1e89b94a", 3).await;
        cluster.muster().await;
        if has_all {
            assert_eq!(cluster.operator().head().await.unwrap().size, 2);
            assert_eq!(cluster.operator().payouts().await.unwrap().pause, None);
        } else {
            crate::keepers::waits_because(&cluster, "lacks 1 deposits").await;
        }
    }
}

#[tokio::test]
async fn all_that_0_5_0_stored_opens_whole() {
    let (mut cluster, _) = resumed("0.5.0").await;
    check_with_its_backup(&mut cluster, "0.5.0").await;
}

/// No ledger runs before the restore, so the second deposit and the vouchers' fates can come only from their files.
#[tokio::test]
async fn the_keepers_files_of_0_5_0_make_up_all_that_its_oldest_backup_lacks() {
    let (mut cluster, fixture) = (of_a_cluster("0.5.0"), Path::new(FIXTURES).join("0.5.0"));
    lose_and_restore(&mut cluster, &fixture.join("early.backup")).await;
    cluster.start_all();
    start_keepers(&mut cluster, "0.5.0", 3).await;
    cluster.muster().await;
    let operator = cluster.operator();
    assert_eq!(operator.totals().await.unwrap().deposited, 25_000_000_000);
    let vouchers = fs::read_to_string(fixture.join("vouchers")).unwrap();
    let verdicts = [Ok(Redemption::AlreadyRedeemed), Err(VoucherRefusal::Lapsed)];
    for (voucher, verdict) in vouchers.lines().zip(verdicts) {
        assert_eq!(operator.check_voucher(voucher.parse().unwrap()).await.unwrap(), verdict);
    }
}

#[tokio::test]
async fn the_format_rises_only_once_no_store_node_is_older_and_the_keepers_have_the_deposits() {
    let mut cluster = of_a_cluster("1e89b94a");
    cluster.start_all();
    let map = cluster.operator().status().await.unwrap().map;
    let address = map.node(NodeId(2)).unwrap().spec.address.clone();
    let shown = Shown {
        record: None,
        standing: Default::default(),
        address,
        process: 1,
        stopped: None,
        map: None,
    };
    let show = Request::Keeper(KeeperQuestion::Show(shown));
    let older = (0..3).map(|node| {
        let credentials = cluster.authority.credentials("store-2", Role::Store).unwrap();
        let old = Protocol { version: OLDEST_SPOKEN, ..PROTOCOL };
        let link =
            Client::<Request, Response>::new(credentials, cluster.peers[node].clone().into(), old);
        let show = show.clone();
        async move {
            let call = async || link.call(&show, Duration::from_secs(5)).await;
            until("the first showing", async || matches!(call().await, Ok(Ok(_)))).await;
            loop {
                let _ = call().await;
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    });
    let older = futures_util::future::join_all(Vec::from_iter(older));
    let count = 3 * ROWS_PER_PAGE;
    let beside_it = async {
        start_keepers(&mut cluster, "1e89b94a", 2).await;
        let deposits = Vec::from_iter((2..count).map(|number| cluster.deposit(number)));
        cluster.operator().deposit_all(&deposits).await.unwrap();
        let has_all = |it: &Keeper| rows_of(it).len() == count as usize * ROW_BYTES;
        until("the copies", async || cluster.keepers[..2].iter().all(has_all)).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        assert!(can_be_read_by_the_release_before(&cluster).await);
    };
    tokio::select! {
        _ = older => {}
        () = beside_it => {}
    }
    // The ledger has forgotten it by then.
    tokio::time::sleep(Duration::from_secs(20)).await;
    assert!(can_be_read_by_the_release_before(&cluster).await, "a silent node passes for upgraded");
    cluster.start_keeper(2);
    until("the upgrade", async || !can_be_read_by_the_release_before(&cluster).await).await;
    assert!(rows_of(&cluster.keepers[2]).len() >= (count - ROWS_PER_PAGE) as usize * ROW_BYTES);
}
