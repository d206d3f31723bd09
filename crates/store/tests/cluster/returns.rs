//! Nodes that come back with any disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use quietmeter_shardmap::{Command, MarkReport, Member, Node, NodeId, NodeSpec, Shard, ShardId};
use quietmeter_store_client::{ClaimOutcome, StoreClient, call_roll, inspect};
use quietmeter_testkit::{copy_dir, free_address, until};
use quietmeter_transport::Role;

use crate::support::calls::{History, Load, fresh_claim, pay_many};
use crate::support::{Cluster, Plan, Running};

/// Under load, stops each node in turn, lets `harm` at its directory, and starts it again.
async fn harm_each_in_turn(cluster: &mut Cluster, harm: impl Fn(&Path)) -> History {
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 2000, 1).await;
    let load = Load::start(&gateway);
    for index in 0..cluster.stores.len() {
        cluster.stop_store(index).await;
        harm(&cluster.data_dir(index));
        cluster.start_store(index);
        cluster.until_caught_up().await;
    }
    history.absorb(load.finish().await);
    history
}

#[tokio::test]
async fn wiping_each_replica_in_turn_forgets_nothing() {
    for (stores, replicas) in [(3, 3), (5, 5)] {
        let mut cluster = Cluster::start(Plan { stores, replicas, ..Plan::default() }).await;
        let history = harm_each_in_turn(&mut cluster, |dir| fs::remove_dir_all(dir).unwrap()).await;
        history.check(&cluster).await;
    }
}

#[tokio::test]
async fn rolling_back_each_replica_in_turn_forgets_nothing() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let backup = |dir: &Path| dir.with_extension("backup");
    let mut history =
        harm_each_in_turn(&mut cluster, |dir| copy_dir(dir, &backup(dir)).unwrap()).await;
    history
        .absorb(harm_each_in_turn(&mut cluster, |dir| copy_dir(&backup(dir), dir).unwrap()).await);
    history.check(&cluster).await;
}

#[tokio::test]
async fn scrambling_each_replicas_files_in_turn_forgets_nothing() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let scramble = |dir: &Path| {
        for file in fs::read_dir(dir).unwrap().map(Result::unwrap) {
            let mut bytes = fs::read(file.path()).unwrap();
            bytes.iter_mut().skip(5000).step_by(9973).for_each(|byte| *byte ^= 4);
            fs::write(file.path(), bytes).unwrap();
        }
    };
    harm_each_in_turn(&mut cluster, scramble).await.check(&cluster).await;
}

#[tokio::test]
async fn five_replicas_serve_with_two_down() {
    let mut cluster = Cluster::start(Plan { stores: 5, replicas: 5, ..Plan::default() }).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 500, 1).await;
    cluster.stop_store(1).await;
    cluster.stop_store(3).await;
    history.absorb(pay_many(&gateway, 500, 1).await);
    assert_eq!(history.refusals, 0);
    // Unlike one of three, one of five can rejoin while another is dead.
    cluster.start_store(1);
    cluster.until_caught_up().await;
    cluster.stop_store(0).await;
    history.check(&cluster).await;
}

#[tokio::test]
async fn two_blank_disks_make_the_shard_refuse() {
    let cluster = lose_two_disks(true).await;
    assert!((0..3).all(|index| !cluster.is_ready(index)));
}

#[tokio::test]
async fn a_clean_stop_does_not_make_up_for_two_blank_disks() {
    let cluster = lose_two_disks(false).await;
    assert!((0..2).all(|index| !cluster.is_ready(index)));
}

/// Starts three stopped nodes, and returns a gateway that is linked to their new processes.
async fn start_all(cluster: &mut Cluster) -> StoreClient {
    let before = cluster.maps.borrow().version();
    (0..3).for_each(|index| cluster.start_store(index));
    let is_new = |(_, node): (_, &Node)| node.incarnation > before;
    until("all have started", async || cluster.maps.borrow().nodes().all(is_new)).await;
    cluster.gateway().await
}

/// Keeps asking for as long as any node would need to catch up wrongly.
async fn assert_refuses_for_a_while(gateway: &StoreClient) {
    let began = Instant::now();
    until("the refusals have lasted", async || {
        assert!(gateway.claim(fresh_claim(1)).await.is_err());
        began.elapsed() >= Duration::from_secs(2)
    })
    .await;
}

/// Each replay is refused, or gets its ticket from a node that has been handed it since (S29).
async fn assert_none_runs_again(gateway: &StoreClient, history: &History) {
    let replays = gateway.claim_all(history.settled.iter().map(|(claim, _)| *claim));
    for (replay, (_, ticket)) in replays.into_iter().zip(&history.settled) {
        match replay.await {
            Ok(ClaimOutcome::Settled(found)) => assert_eq!(found, *ticket),
            other => assert!(other.is_err(), "a spend runs twice: {other:?}"),
        }
    }
}

/// The third node was away for every spend, and none may run again.
async fn lose_two_disks(third_crashed: bool) -> Cluster {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    cluster.stop_store(2).await;
    if third_crashed {
        cluster.crash_on_start(2).await;
    }
    let history = pay_many(&gateway, 200, 1).await;
    for index in 0..2 {
        cluster.stop_store(index).await;
        fs::remove_dir_all(cluster.data_dir(index)).unwrap();
    }
    let gateway = start_all(&mut cluster).await;
    assert_refuses_for_a_while(&gateway).await;
    assert_none_runs_again(&gateway, &history).await;
    cluster
}

#[tokio::test]
async fn two_earlier_copies_make_the_shard_refuse_and_say_what_they_are() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let [one, two] = [0, 1].map(|index| cluster.data_dir(index));
    for (index, dir) in [&one, &two].into_iter().enumerate() {
        cluster.stop_store(index).await;
        copy_dir(dir, &dir.with_extension("backup")).unwrap();
        cluster.start_store(index);
        cluster.until_caught_up().await;
    }
    cluster.stop_store(2).await;
    let history = pay_many(&cluster.gateway().await, 200, 1).await;
    for index in 0..2 {
        let node = NodeId(index as u32);
        let member =
            Member { node, incarnation: cluster.maps.borrow().node(node).unwrap().incarnation };
        let (own, asking) = (cluster.config(index).ledger, MarkReport { member, count: None });
        until("the ledger has this process's mark", async || {
            own.report_mark(asking)
                .await
                .unwrap()
                .is_some_and(|it| it.incarnation == member.incarnation)
        })
        .await;
        let forged =
            cluster.config(2).ledger.report_mark(MarkReport { member, count: Some(99) }).await;
        assert!(forged.unwrap_err().to_string().contains("only for itself"));
    }
    cluster.stop_stores(&[0, 1]).await;
    [one, two].iter().for_each(|dir| copy_dir(&dir.with_extension("backup"), dir).unwrap());

    let gateway = start_all(&mut cluster).await;
    assert_refuses_for_a_while(&gateway).await;
    assert_none_runs_again(&gateway, &history).await;
    let (operator, spec) =
        (cluster.credentials("operator", Role::Operator), &cluster.stores[0].spec);
    until("the node calls its disk outdated", async || {
        inspect(&operator, spec, &[ShardId(0)]).await.values().any(|said| said.is_outdated)
    })
    .await;
}

/// S28: only the gateway has seen these disks vote since they were copied.
#[tokio::test]
async fn so_do_two_copies_from_while_the_ledger_was_down() {
    put_back_behind_the_ledger(Plan::default(), Duration::ZERO).await;
}

/// By then, the link's next ping is about ten seconds away.
#[tokio::test]
async fn so_do_they_on_machines_that_were_reset_while_that_gateway_was_idle() {
    put_back_behind_the_ledger(
        Plan { hides_ends: true, ..Plan::default() },
        Duration::from_secs(15),
    )
    .await;
}

async fn put_back_behind_the_ledger(plan: Plan, idle: Duration) {
    let mut cluster = Cluster::start(plan).await;
    let (witness, dirs) = (cluster.gateway().await, [0, 1].map(|index| cluster.data_dir(index)));
    let operator = cluster.credentials("operator", Role::Operator);
    // Until then its links are never idle for long.
    for store in cluster.stores.iter().filter(|_| !idle.is_zero()) {
        until("the gateway is sure of the node", async || {
            call_roll(&operator, &store.spec, &["gateway"]).await.get("gateway") == Some(&true)
        })
        .await;
    }
    cluster.stop_ledger().await;
    cluster.stop_store(2).await;
    for dir in &dirs {
        let backup = dir.with_extension("backup");
        until("a copy meets no change of files", async || copy_dir(dir, &backup).is_ok()).await;
    }
    let history = pay_many(&witness, 200, 1).await;
    tokio::time::sleep(idle).await;
    cluster.stop_stores(&[0, 1]).await;
    dirs.iter().for_each(|dir| copy_dir(&dir.with_extension("backup"), dir).unwrap());

    cluster.start_ledger();
    let other = start_all(&mut cluster).await;
    until("the node calls its disk outdated", async || {
        assert_none_runs_again(&other, &history).await;
        let said = inspect(&operator, &cluster.stores[0].spec, &[ShardId(0)]).await;
        said.values().any(|said| said.is_outdated)
    })
    .await;
    assert_refuses_for_a_while(&other).await;
}

#[tokio::test]
async fn a_restart_beside_a_dead_node_waits_for_the_operators_word() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 500, 1).await;
    let incarnation =
        |cluster: &Cluster| cluster.maps.borrow().node(NodeId(1)).unwrap().incarnation;
    cluster.stop_stores(&[0, 1]).await;
    cluster.crash_on_start(1).await;
    let before = incarnation(&cluster);
    cluster.start_store(1);
    until("it has started", async || incarnation(&cluster) > before).await;
    assert!(gateway.claim(fresh_claim(1)).await.is_err());
    assert!(!cluster.is_ready(1));

    let member = Member { node: NodeId(1), incarnation: incarnation(&cluster) };
    cluster.ledger.change_map(Command::Vouch(member)).await.unwrap();
    cluster.until_caught_up().await;
    history.absorb(pay_many(&gateway, 500, 1).await);
    history.check(&cluster).await;
}

#[tokio::test]
async fn after_a_clean_stop_the_store_starts_with_a_node_missing() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 500, 1).await;
    cluster.stop_stores(&[0, 1, 2]).await;
    [0, 1].into_iter().for_each(|index| cluster.start_store(index));
    until("both vote", async || cluster.is_ready(0) && cluster.is_ready(1)).await;
    history.absorb(pay_many(&gateway, 500, 1).await);
    history.check(&cluster).await;
}

#[tokio::test]
async fn an_old_process_ends_when_a_new_one_takes_its_name() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let mut config = cluster.config(0);
    let same_port = Cluster::run(cluster.config(0)).task.await.unwrap().unwrap_err();
    assert!(same_port.to_string().contains("cannot listen"), "{same_port:#}");
    assert!(cluster.is_ready(0));

    (config.listen, config.data_dir) = (free_address(), config.data_dir.with_extension("twin"));
    let _twin = Cluster::run(config);
    let old = cluster.stores[0].running.take().unwrap();
    let error = old.task.await.unwrap().unwrap_err();
    assert!(error.to_string().contains("a newer process"), "{error:#}");
    assert!(error.is::<quietmeter_store::Superseded>());
}

/// Starts store-0 on an empty disk at a new address, and gives that to the ledger.
async fn replace_first(cluster: &Cluster) -> Running {
    let (mut config, address) = (cluster.config(0), free_address());
    (config.listen, config.address) = (address.clone(), address.clone());
    config.data_dir.set_extension("second");
    let mut new = Cluster::run(config);
    let spec = NodeSpec { address, ..cluster.stores[0].spec.clone() };
    cluster.ledger.change_map(Command::Add(spec)).await.unwrap();
    new.ready.wait_for(|ready| *ready).await.unwrap();
    new
}

async fn assert_gives_way(old: Running, new: Running) {
    tokio::select! {
        end = old.task => assert!(end.unwrap().unwrap_err().is::<quietmeter_store::Superseded>()),
        end = new.task => panic!("the replacement has ended: {end:?}"),
    }
}

#[tokio::test]
async fn a_replaced_machine_that_boots_again_leaves_the_name_to_its_replacement() {
    let mut cluster = Cluster::start(Plan::default()).await;
    cluster.stop_store(0).await;
    let new = replace_first(&cluster).await;
    assert_gives_way(Cluster::run(cluster.config(0)), new).await;
}

#[tokio::test]
async fn a_replaced_process_whose_disk_comes_back_leaves_the_name_to_its_replacement() {
    let plan = Plan { epoch: Duration::from_millis(500), lifetime: 9999, ..Plan::default() };
    let mut cluster = Cluster::start(plan).await;
    let point_at = mount_first(&mut cluster).await;
    let load = Load::start(&cluster.gateway().await);
    point_at("file");
    until("its disk has failed", async || !cluster.is_ready(0)).await;
    load.finish().await;
    let new = replace_first(&cluster).await;
    point_at("volume");
    assert_gives_way(cluster.stores[0].running.take().unwrap(), new).await;
}

#[tokio::test]
async fn a_node_refuses_the_directory_of_another_node_or_deployment() {
    let mut cluster = Cluster::start(Plan::default()).await;
    cluster.stop_store(0).await;
    cluster.stop_store(1).await;
    let (mut swapped, mut foreign) = (cluster.config(0), cluster.config(1));
    swapped.data_dir = cluster.data_dir(1);
    foreign.deployment.refund_key = [9; 32];
    for config in [swapped, foreign] {
        let error = Cluster::run(config).task.await.unwrap().unwrap_err();
        assert!(format!("{error:#}").contains("holds the records of store-1"), "{error:#}");
    }
}

#[tokio::test]
async fn a_node_whose_disk_fails_rejoins_by_itself() {
    // Each turn of the epoch makes the node start a new file.
    let plan = Plan { epoch: Duration::from_millis(500), lifetime: 9999, ..Plan::default() };
    let cluster = Cluster::start(plan).await;
    let gateway = cluster.gateway().await;
    let mut history = pay_many(&gateway, 500, 1).await;
    let incarnation = || cluster.maps.borrow().node(NodeId(0)).unwrap().incarnation;
    let (before, load) = (incarnation(), Load::start(&gateway));
    fs::rename(cluster.data_dir(0), cluster.data_dir(0).with_extension("gone")).unwrap();
    until("it has started again", async || incarnation() > before).await;
    cluster.until_caught_up().await;
    history.absorb(load.finish().await);
    history.check(&cluster).await;
}

/// Makes store-0's directory a link. The result points it at its `volume`, or at a `file`.
async fn mount_first(cluster: &mut Cluster) -> impl Fn(&str) + use<> {
    let dir = cluster.data_dir(0);
    cluster.stop_store(0).await;
    fs::rename(&dir, dir.with_extension("volume")).unwrap();
    fs::write(dir.with_extension("file"), "").unwrap();
    let point_at = move |target: &str| {
        std::os::unix::fs::symlink(dir.with_extension(target), dir.with_extension("next")).unwrap();
        fs::rename(dir.with_extension("next"), &dir).unwrap();
    };
    point_at("volume");
    cluster.start_store(0);
    cluster.until_caught_up().await;
    point_at
}

#[tokio::test]
async fn a_node_outwaits_a_directory_that_cannot_be_opened() {
    let plan = Plan { epoch: Duration::from_millis(500), lifetime: 9999, ..Plan::default() };
    let mut cluster = Cluster::start(plan).await;
    let point_at = mount_first(&mut cluster).await;
    let load = Load::start(&cluster.gateway().await);
    point_at("file");
    let is_benched = |(_, shard): (_, &Shard)| !shard.is_active(NodeId(0));
    until("it has been away for long enough to be benched", async || {
        !cluster.is_ready(0) && cluster.maps.borrow().shards().all(is_benched)
    })
    .await;
    point_at("volume");
    cluster.until_caught_up().await;
    load.finish().await.check(&cluster).await;
}

fn files_aside(dir: &Path) -> Vec<PathBuf> {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension().is_some_and(|it| it == "aside")).collect()
}

/// Flips a bit in the snapshot that starts each log, or flips it back.
fn flip_snapshots(dir: &Path) {
    let files = fs::read_dir(dir).unwrap().map(|file| file.unwrap().path());
    for log in files.filter(|file| file.extension().is_some_and(|it| it == "log")) {
        let mut bytes = fs::read(&log).unwrap();
        bytes[21] ^= 1;
        fs::write(log, bytes).unwrap();
    }
}

#[tokio::test]
async fn files_set_aside_stay_while_no_repair_is_possible_and_go_after_one() {
    let mut cluster = Cluster::start(Plan::default()).await;
    let history = pay_many(&cluster.gateway().await, 500, 1).await;
    for index in 0..3 {
        cluster.stop_store(index).await;
    }
    (0..3).for_each(|index| flip_snapshots(&cluster.data_dir(index)));
    let gateway = start_all(&mut cluster).await;
    let dirs = [0, 1, 2].map(|index| cluster.data_dir(index));
    until("all have started blank", async || dirs.iter().all(|dir| !files_aside(dir).is_empty()))
        .await;
    assert_refuses_for_a_while(&gateway).await;
    assert!((0..3).all(|index| !cluster.is_ready(index)));

    // The recovery by hand that docs/spec/disk.md describes, on two of the three.
    for (index, dir) in dirs.iter().enumerate().take(2) {
        cluster.stop_store(index).await;
        let mended = dir.with_extension("mended");
        fs::create_dir(&mended).unwrap();
        for file in files_aside(dir) {
            fs::copy(&file, mended.join(file.file_stem().unwrap())).unwrap();
        }
        flip_snapshots(&mended);
        copy_dir(&mended, dir).unwrap();
        cluster.start_store(index);
    }
    cluster.until_caught_up().await;
    history.check(&cluster).await;
    until("the third has deleted its own", async || files_aside(&dirs[2]).is_empty()).await;
}
