//! Which disks have a parked answer, how it is found there, and what a stop does with it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_gateway::{Backend, BackendPool, Config};
use quietmeter_ledger_client::Peer;
use quietmeter_protocol::GatewayName;
use quietmeter_protocol::api::{GATEWAY_HEADER, RESUME_PATH};
use quietmeter_testkit::{eventually, until};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::client::{Call, send_raw};
use crate::parked::{dir_of, on_a_copy_of, parked_in};
use crate::resumed::{Turns, name_of};
use crate::rig::{BACKEND_KEY, BASE_FEE, Node, Rig};
use crate::script::{Stage, ok};

async fn gateway(rig: &Rig, change: impl FnOnce(&mut Config)) -> Node {
    let backend =
        Backend::new(&format!("http://{}", rig.backend.address), Some(BACKEND_KEY.into()));
    rig.gateway_to(vec![BackendPool::new("default", vec![backend.unwrap()])], change).await
}

fn peer(gateway: &Node) -> Peer {
    Peer { name: name_of(gateway), address: gateway.address.clone() }
}

/// Lists them and no others, and waits until each has heard from all.
async fn link(rig: &Rig, gateways: &[Node]) {
    rig.gateways.send_replace(gateways.iter().map(peer).collect());
    for gateway in gateways {
        let ask = Turns::of(rig, gateway, Call::chat("")).1.next(RESUME_PATH, 0);
        until("it is linked", async || ask.to(gateway).await.refusal() == "410 answer_gone").await;
    }
}

/// One gateway in each of `regions`.
async fn fleet(regions: &[&str]) -> (Rig, Vec<Node>) {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let start = async |region: &&str| gateway(&rig, |it| it.region = region.to_string()).await;
    let gateways = join_all(regions.iter().map(start)).await;
    link(&rig, &gateways).await;
    (rig, gateways)
}

/// So many answers of `text` that nobody confirms.
async fn unconfirmed(rig: &Rig, gateway: &Node, count: usize, text: &str) -> Vec<Turns> {
    let answer = async |_| {
        let (call, turns) =
            Turns::of(rig, gateway, Call::post("/echo", text).with("te", "trailers"));
        assert_eq!(call.to(gateway).await.status, 200);
        turns
    };
    join_all((0..count).map(answer)).await
}

/// Of short answers.
fn records(dir: &Path) -> usize {
    if dir.join("parked").is_dir() { parked_in(dir).len() / 4096 } else { 0 }
}

fn counts(rig: &Rig, gateways: &[Node]) -> Vec<usize> {
    gateways.iter().map(|it| records(&dir_of(rig, it))).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn second_copies_are_spread_over_the_gateways_of_other_regions() {
    let (rig, gateways) = fleet(&["a", "a", "b", "b", "c"]).await;
    unconfirmed(&rig, &gateways[0], 60, "job").await;
    until("all are parked", async || counts(&rig, &gateways).iter().sum::<usize>() == 120).await;
    let counts = counts(&rig, &gateways);
    assert!(counts[..2] == [60, 0] && counts[2..].iter().all(|it| *it > 0), "{counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_is_found_on_any_disk_and_is_not_gone_while_a_gateway_is_away() {
    let (rig, mut gateways) = fleet(&["a"; 7]).await;
    // These are parked where no rule would have put them.
    let apart = gateway(&rig, |it| it.peers = tokio::sync::watch::channel(Vec::new()).1).await;
    let (mut answers, dir) = (unconfirmed(&rig, &apart, 20, "job").await, dir_of(&rig, &apart));
    apart.stop().await;
    let mut listed = Vec::from_iter(gateways.iter().map(peer));
    listed.push(Peer { name: "away".into(), address: "127.0.0.1:1".into() });
    rig.gateways.send_replace(listed);
    for turns in &mut answers {
        turns.0.gateway = Some(GatewayName::of(&name_of(&gateways[0])));
        let reply = turns.next(RESUME_PATH, 0).to(&gateways[1]).await;
        assert_eq!(reply.refusal(), "503 answer_unreachable");
        assert_eq!(reply.headers[GATEWAY_HEADER], GatewayName::of("away").to_string());
    }
    gateways.push(gateway(&rig, |it| it.data_dir = Some(dir)).await);
    link(&rig, &gateways).await;
    for turns in &mut answers {
        assert_eq!(turns.next(RESUME_PATH, 0).to(&gateways[1]).await.body, "job");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_stops_leaves_each_record_on_two_others_and_makes_no_needless_copy() {
    let (rig, mut gateways) = fleet(&["a", "b", "c", "a", "b"]).await;
    let mut answers = unconfirmed(&rig, &gateways[0], 20, "job").await;
    until("all are parked", async || counts(&rig, &gateways).iter().sum::<usize>() == 40).await;
    for _ in 0..5 {
        gateways.remove(0).stop().await;
        assert_eq!(counts(&rig, &gateways).iter().sum::<usize>(), 40);
        gateways.push(gateway(&rig, |_| {}).await);
        link(&rig, &gateways).await;
    }
    for turns in &mut answers {
        assert_eq!(turns.next(RESUME_PATH, 0).to(&gateways[0]).await.body, "job");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_no_disk_takes_is_parked_once_one_does_and_then_gets_its_second_copy() {
    let rig = Rig::with_epoch(Duration::from_hours(24)).await;
    let dir: PathBuf = rig.files.path().join("blocked");
    std::fs::write(&dir, "a file is in the way").unwrap();
    let mut gateways = vec![gateway(&rig, |it| it.data_dir = Some(dir.clone())).await];
    unconfirmed(&rig, &gateways[0], 5, "job").await;
    // They are first offered after five.
    sleep(Duration::from_secs(7)).await;
    std::fs::remove_file(&dir).unwrap();
    until("its own disk has them", async || records(&dir) == 5).await;
    gateways.push(gateway(&rig, |_| {}).await);
    link(&rig, &gateways).await;
    until("so has another", async || records(&dir_of(&rig, &gateways[1])) == 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_gateway_that_stops_lets_a_call_with_no_link_run_and_parks_it_once() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    let text = String::from_iter((0..12_000).map(|_| format!("{:016x}", rand::random::<u64>())));
    let (call, mut turns) =
        Turns::of(rig, gateway, Call::post("/echo", "job").with("te", "trailers"));
    let lost = send_raw(gateway, &call.bytes()).await;
    let (mut backend, _) = stage.request().await;
    gateway.shutdown.cancel();
    drop(lost);
    sleep(Duration::from_secs(1)).await;
    backend.write_all(ok("text/csv", &text).as_bytes()).await.unwrap();
    drop(backend);
    let (other, dir) = (rig.gateway().await, dir_of(rig, gateway));
    assert!(rig.charge(&rig.refund(&other, &call).await) > BASE_FEE);
    let has_stopped = async || gateway.ready.has_changed().is_err().then_some(());
    eventually("it has stopped", has_stopped).await;
    assert_eq!(parked_in(&dir).len() >> 17, 1, "one record of 128 KiB");
    assert!(turns.next(RESUME_PATH, 0).to(&on_a_copy_of(rig, &dir).await).await.body == text);
}
