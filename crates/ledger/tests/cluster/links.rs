//! The ledger on slow links, at new addresses, and with a leader or a disk that does not do its work.

use std::fs;
use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_ledger_client::limits::ATTEMPT;
use quietmeter_ledger_client::message::{PROTOCOL, Request, Response, Success};
use quietmeter_ledger_client::{LedgerClient, Phase};
use quietmeter_shardmap::{MarkReport, NodeId};
use quietmeter_testkit::{PATIENCE, eventually, free_address};
use quietmeter_transport::{Client, Role, answer_calls};
use tokio::time::{Instant, timeout};

use crate::harness::{Cluster, DAY_MS};
use crate::hop::{Line, Quality};
use crate::map::start_store;

/// Puts all that passes between `node` and the other ledger nodes on one line.
async fn line_of(cluster: &Cluster, node: usize) -> Line {
    let line = Line::default();
    for other in (0..cluster.peers.len()).filter(|other| *other != node) {
        for (from, to) in [(node, other), (other, node)] {
            let hop = line.to(&cluster.peers[to]).await;
            cluster.moved[from].send_modify(|moved| moved.push(hop));
        }
    }
    line
}

async fn until_another_leads(cluster: &Cluster, old: usize) {
    eventually("another leader", async || (cluster.leader().await != old).then_some(())).await;
}

#[tokio::test]
async fn a_leader_on_a_slow_link_is_replaced() {
    let cluster = Cluster::founded(3).await;
    let slow = cluster.leader().await;
    let line = line_of(&cluster, slow).await;
    cluster.fund(0..1).await;
    line.set_round_trip(1200);
    until_another_leads(&cluster, slow).await;
    cluster.operator_at((slow + 1) % 3).deposit(cluster.deposit(1)).await.unwrap();
}

/// Three nodes with one deposit, and the line that all their links are on.
async fn on_one_line() -> (Cluster, Line) {
    let (cluster, line) = (Cluster::founded(3).await, Line::default());
    for (from, to) in [(0, 1), (1, 0), (0, 2), (2, 0), (1, 2), (2, 1)] {
        let hop = line.to(&cluster.peers[to]).await;
        cluster.moved[from].send_modify(|moved| moved.push(hop));
    }
    fund(&cluster, 0).await;
    (cluster, line)
}

async fn fund(cluster: &Cluster, number: u64) {
    let deposit = async || cluster.operator().deposit(cluster.deposit(number)).await.ok();
    eventually("a deposit", deposit).await;
}

#[tokio::test]
async fn two_nodes_change_their_pace_without_the_third() {
    let (mut cluster, line) = on_one_line().await;
    cluster.stop(2).await;
    line.set_round_trip(1400);
    fund(&cluster, 1).await;
}

#[tokio::test]
async fn nodes_that_are_all_far_apart_fund_deposits_and_replace_a_leader() {
    let (mut cluster, line) = on_one_line().await;
    line.set_round_trip(1400);
    fund(&cluster, 1).await;
    cluster.all_ready().await;
    let leader = cluster.leader().await;
    cluster.stop(leader).await;
    fund(&cluster, 2).await;
}

#[tokio::test]
async fn a_leader_that_publishes_no_root_is_replaced() {
    let mut cluster = Cluster::new(3, DAY_MS);
    (1..3).for_each(|node| cluster.start(node));
    // To the others, this is a node whose timers have stopped.
    let interval = std::mem::replace(&mut cluster.root_interval, Duration::from_hours(1));
    cluster.start(0);
    cluster.root_interval = interval;
    cluster.operator().found(crate::harness::topology(3)).await.unwrap();
    while let leader @ 1.. = cluster.leader().await {
        cluster.stop(leader).await;
        cluster.start(leader);
        cluster.all_ready().await;
    }
    timeout(PATIENCE, cluster.fund(0..1)).await.expect("no root was published");
}

#[tokio::test]
async fn a_watcher_that_is_far_away_hears_of_roots_and_maps() {
    let (cluster, line) = (Cluster::founded(1).await, Line::default());
    let credentials = cluster.authority.credentials("gateway", Role::Gateway).unwrap();
    let gateway = LedgerClient::new(credentials, vec![line.to(&cluster.peers[0]).await]);
    let (mut window, mut map) =
        (gateway.watch_heads(&cluster.deployment).await, gateway.watch_map().await);
    line.set_round_trip(1600);
    let store = cluster.client("store-0", Role::Store);
    // The first news may answer a watch that was already at the ledger.
    for size in 1..=2 {
        cluster.fund(size - 1..size).await;
        let version = start_store(&store, NodeId(0)).await.incarnation;
        timeout(PATIENCE, window.wait_for(|it| it.newest().size == size)).await.unwrap().unwrap();
        timeout(PATIENCE, map.wait_for(|it| it.version() >= version)).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn a_watcher_whose_links_fall_silent_hears_of_a_root_in_time() {
    let (cluster, line) = (Cluster::founded(1).await, Line::default());
    let credentials = cluster.authority.credentials("gateway", Role::Gateway).unwrap();
    let gateway = LedgerClient::new(credentials, vec![line.to(&cluster.peers[0]).await]);
    // A busy machine can make any one try late. To wait for the first call's end makes all of them so.
    for size in 1..=10 {
        let known = gateway.next_head(None).await;
        cluster.fund(size - 1..size).await;
        line.forget_connections();
        let began = Instant::now();
        timeout(PATIENCE, gateway.next_head(Some(&known))).await.unwrap();
        if began.elapsed() < Duration::from_secs(3) {
            return;
        }
    }
    panic!("every root took over 3 s");
}

#[tokio::test]
async fn a_client_that_allows_for_distance_is_answered_from_beyond_its_patience() {
    let (cluster, line) = (Cluster::founded(1).await, Line::default());
    let credentials = cluster.authority.credentials("gateway", Role::Gateway).unwrap();
    let hasty = LedgerClient::new(credentials, vec![line.to(&cluster.peers[0]).await]);
    hasty.payouts().await.unwrap();
    line.set_round_trip(1400);
    let hasty = hasty.with_patience(Duration::from_secs(1));
    assert!(hasty.payouts().await.is_err());
    let (gateway, measuring) = hasty.allowing_for_distance();
    tokio::spawn(measuring);
    eventually("an answer", async || gateway.payouts().await.ok()).await;
}

#[tokio::test]
async fn an_empty_node_copies_the_deposits_over_a_narrow_link() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..3000).await;
    cluster.stop(2).await;
    cluster.wipe(2);
    // Their 120 kB take 5 s.
    let byte = Duration::from_micros(40);
    line_of(&cluster, 2).await.set(Quality { byte, ..Default::default() });
    cluster.start(2);
    cluster.ready(2).await;
}

/// The leader sends what the node has not confirmed, whether or not it has copied that meanwhile.
#[tokio::test]
async fn large_entries_reach_a_node_over_a_narrow_link() {
    let catch_up = async |is_wiped| {
        let mut cluster = Cluster::founded(3).await;
        cluster.stop(2).await;
        cluster.fund(0..3000).await;
        if is_wiped {
            cluster.wipe(2);
        }
        let byte = Duration::from_micros(40);
        line_of(&cluster, 2).await.set(Quality { byte, ..Default::default() });
        cluster.start(2);
        cluster.ready(2).await;
    };
    join_all([false, true].map(catch_up)).await;
}

#[tokio::test]
async fn many_single_deposits_at_once_find_room() {
    let cluster = Cluster::founded(3).await;
    let leader = cluster.leader().await;
    line_of(&cluster, leader).await.set_round_trip(100);
    let credentials = cluster.authority.credentials("operator", Role::Operator).unwrap();
    // This client does not try again.
    let client = Client::<Request, Response>::new(
        credentials,
        cluster.peers[leader].clone().into(),
        PROTOCOL,
    );
    let deposit = async |number| {
        client.call(&Request::Deposit(vec![cluster.deposit(number)]), PATIENCE).await.unwrap()
    };
    for refusal in join_all((0..64).map(deposit)).await.into_iter().filter_map(Result::err) {
        assert!(!refusal.to_string().contains("too many"), "{refusal}");
    }
    assert!(cluster.operator().totals().await.unwrap().deposits > 0);
}

#[tokio::test]
async fn a_node_with_a_new_address_is_found_there() {
    let mut cluster = Cluster::founded(3).await;
    cluster.stop(2).await;
    cluster.peers[2].address = free_address();
    cluster.moved.iter().for_each(|moved| drop(moved.send_replace(cluster.peers.clone())));
    cluster.start(2);
    cluster.fund(0..1).await;
    cluster.check(2, 1).await;
}

#[tokio::test]
async fn a_node_whose_file_cannot_be_opened_again_waits_until_it_can() {
    let mut cluster = Cluster::founded(3).await;
    cluster.fund(0..1).await;
    let (file, aside) = (cluster.file(2), cluster.directory.path().join("aside"));
    // In one step, so that the node never finds the place empty.
    fs::create_dir(&aside).unwrap();
    let link = cluster.directory.path().join("link");
    std::os::unix::fs::symlink(&aside, &link).unwrap();
    fs::rename(&link, &file).unwrap();

    let client = cluster.operator_at(2);
    eventually("the node says that it keeps trying", async || {
        match client.phases().await.pop()?.1 {
            Ok(Phase::Halted(cause)) => cause.contains("keeps trying").then_some(()),
            _ => None,
        }
    })
    .await;
    fs::remove_file(&file).unwrap();
    cluster.ready(2).await;
    cluster.check(2, 1).await;
}

/// Each entry costs a sync, so a log that is full of marks keeps deposits waiting on a slow disk.
#[tokio::test]
async fn the_marks_of_many_store_nodes_share_entries_of_the_log() {
    const STORES: u32 = 12;
    const MARKS: u64 = 5;
    let mut cluster = Cluster::new(3, DAY_MS);
    cluster.found(STORES as usize).await;
    let start = async |number| {
        let client = cluster.client(&format!("store-{number}"), Role::Store);
        let member = start_store(&client, NodeId(number)).await;
        let report = async move |count| {
            let report = MarkReport { member, count: Some(count) };
            client.report_mark(report).await.unwrap().map(|mark| mark.count)
        };
        eventually("the ledger takes marks", async || report(0).await).await;
        report
    };
    let stores = join_all((0..STORES).map(start)).await;
    let entries = async || {
        let Ok(Success::Backup(state)) = cluster.operator().call(&Request::BackupState).await
        else {
            panic!("no state")
        };
        // It begins with its variant, its format, and the term, leader and index of its last entry.
        postcard::from_bytes::<(u8, u16, Option<[u64; 3]>)>(&state).unwrap().2.unwrap()[2]
    };
    let before = entries().await;
    for count in 1..=MARKS {
        for kept in join_all(stores.iter().map(|report| report(count))).await {
            assert_eq!(kept, Some(count));
        }
    }
    let entries = entries().await - before;
    assert!(entries < u64::from(STORES) * MARKS, "{entries} entries");
    assert_eq!(
        join_all(stores.iter().map(|report| report(0))).await,
        [Some(MARKS); STORES as usize]
    );
}

#[tokio::test]
async fn a_client_waits_longer_once_most_nodes_have_been_slow() {
    let cluster = Cluster::new(3, DAY_MS);
    let answer = async |_: Request| {
        tokio::time::sleep(ATTEMPT + Duration::from_secs(1)).await;
        Response::Ok(Success::Done)
    };
    for peer in &cluster.peers {
        let listener = tokio::net::TcpListener::bind(&peer.address).await.unwrap();
        let credentials = cluster.authority.credentials(&peer.name, Role::Ledger).unwrap();
        let serve = move |link| async move { drop(answer_calls(link, answer).await) };
        tokio::spawn(quietmeter_transport::serve(listener, credentials, PROTOCOL, serve));
    }
    cluster.operator().call(&Request::Totals).await.unwrap();
}
