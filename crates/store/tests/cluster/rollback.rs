//! Every disk of the ledger goes back to a snapshot from before seats moved (M2, M3, M6).

use std::fs;

use quietmeter_ledger::{backup, restore};
use quietmeter_ledger_client::Phase;
use quietmeter_shardmap::{Command, NodeId};
use quietmeter_testkit::until;

use crate::support::calls::pay_many;
use crate::support::{Cluster, Plan};

const ALL: [usize; 6] = [0, 1, 2, 3, 4, 5];

#[tokio::test]
async fn a_ledger_that_has_gone_back_starts_no_node_and_its_restore_has_every_spend() {
    let mut cluster = Cluster::start(Plan { stores: 6, ..Plan::default() }).await;
    cluster.stop_ledger().await;
    let files = [0, 1, 2].map(|node| cluster.ledger_config(node).data_dir.join("ledger.redb"));
    let snapshots = files.each_ref().map(|file| fs::read(file).unwrap());
    cluster.start_ledger();
    let (staying, drained) = ALL.split_at(3);
    for node in drained {
        cluster.ledger.change_map(Command::Drain(NodeId(*node as u32))).await.unwrap();
    }
    until("they are drained", async || drained.iter().all(|node| cluster.seats(*node) == 0)).await;
    cluster.until_caught_up().await;
    let history = pay_many(&cluster.gateway().await, 200, 1).await;
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("backup");
    backup(&cluster.ledger, &file).await.unwrap();

    cluster.stop_ledger().await;
    cluster.stop_stores(&ALL).await;
    // Ends the test's own watch, which would halt the ledger too.
    let last = cluster.maps.borrow().clone();
    cluster.maps = tokio::sync::watch::channel(last).1;
    files.iter().zip(&snapshots).for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
    // A node bears witness apart from its start, and either may come first. Here only the start comes.
    let witnesses = staying.iter().flat_map(|node| fs::read_dir(cluster.data_dir(*node)).unwrap());
    let witnesses = witnesses.map(|entry| entry.unwrap().path()).filter(|path| {
        let name = path.file_name().unwrap().to_str().unwrap();
        name == "milestone" || name.starts_with("keeper-")
    });
    let hidden =
        Vec::from_iter(witnesses.zip((0..).map(|it| directory.path().join(format!("{it}")))));
    assert!(hidden.len() > staying.len());
    hidden.iter().for_each(|(own, away)| fs::rename(own, away).unwrap());
    staying.iter().for_each(|node| cluster.start_store(*node));
    cluster.start_ledger();
    until("the ledger has halted", async || {
        let phases = cluster.ledger.phases().await;
        phases.iter().filter(|(_, phase)| matches!(phase, Ok(Phase::Halted(_)))).count() > 1
    })
    .await;

    cluster.stop_stores(staying).await;
    cluster.stop_ledger().await;
    hidden.iter().for_each(|(own, away)| fs::rename(away, own).unwrap());
    (0..3).for_each(|node| fs::remove_dir_all(cluster.ledger_config(node).data_dir).unwrap());
    restore(&cluster.ledger_config(0), &file, None).await.unwrap();
    cluster.start_ledger();
    ALL.into_iter().for_each(|node| cluster.start_store(node));
    cluster.maps = cluster.ledger.watch_map().await;
    cluster.until_caught_up().await;
    history.check(&cluster).await;
}
