//! Homes from founding to closing, as the operator and the list show them (H1, H2, H7).

use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter::fetch;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::{Cluster, NodeRole, RoundTrip, Topology};
use quietmeter_lab::{Testbed, eventually};
use quietmeter_protocol::api::HOMES_PATH;
use quietmeter_protocol::{Home, HomeList};
use rustix::process::Signal;

use crate::common;
use crate::restore::{back_up, lose_ledger, restore};

/// Of three regions only r0 is large enough for a home, on `store-0`, `store-3` and `store-6`.
fn one_home() -> Shape {
    Shape { gateways: 2, relays: 1, stores: 7, ..Shape::default().with_homes() }
}

/// Returns what the command printed, on either stream.
fn run(testbed: &Testbed, line: &str) -> Result<String> {
    let mut command = Program::at(env!("CARGO_BIN_EXE_quietmeter")).command();
    let output =
        command.args(line.split(' ')).arg("--cluster").arg(testbed.directory()).output()?;
    let text = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(output.status.success(), "{text}");
    Ok(text)
}

/// The list that the node `name` serves, once it has so many homes, and so many of those closed.
async fn list_at(testbed: &Testbed, name: &str, (all, closed): (usize, usize)) -> Result<HomeList> {
    let Cluster { topology, deployment, .. } = &testbed.operator.cluster;
    let url = format!("{}{HOMES_PATH}", topology.node(name)?.url());
    eventually(&format!("{name} lists {all} homes, {closed} of them closed"), async || {
        let Ok(reply) = fetch::get(&url).await else { return Ok(None) };
        let list = HomeList::verify(reply.body(), &deployment.id(), &deployment.head_key).ok();
        let closed_in = |list: &HomeList| list.homes.iter().filter(|it| it.is_closed).count();
        Ok(list.filter(|list| (list.homes.len(), closed_in(list)) == (all, closed)))
    })
    .await
}

async fn until_it_holds(testbed: &Testbed, name: &str, home_shards: usize) -> Result<()> {
    let url = format!("{}/metrics", testbed.operator.cluster.topology.node(name)?.url());
    let line = format!("quietmeter_store_home_shards {home_shards}");
    eventually(&format!("{name} shows {line}"), async || {
        let Ok(page) = fetch::get(&url).await else { return Ok(None) };
        Ok(str::from_utf8(page.body())?.lines().any(|it| it == line).then_some(()))
    })
    .await
}

async fn until_status_says(testbed: &Testbed, words: &str) -> Result<()> {
    eventually(words, async || Ok(run(testbed, "status")?.contains(words).then_some(()))).await
}

fn open_in(list: &HomeList) -> Vec<Home> {
    list.open().map(|home| home.name).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_region_that_is_cut_off_loses_its_home_deletes_it_and_can_have_another() -> Result<()> {
    let mut testbed = common::start(one_home()).await;
    until_status_says(&testbed, "r1 is too small for a home").await?;
    let first = open_in(&list_at(&testbed, "relay-0", (1, 0)).await?);
    until_it_holds(&testbed, "store-6", 12).await?;

    // One node sees the closing as it runs, and another only finds it at its start.
    let frozen = ["store-0", "store-3", "gateway-0", "ledger-0"];
    frozen.iter().for_each(|name| testbed.process(name).signal(Signal::STOP));
    testbed.process("store-6").kill();
    list_at(&testbed, "gateway-1", (1, 1)).await?;
    frozen.iter().for_each(|name| testbed.process(name).signal(Signal::CONT));
    testbed.process("store-6").start()?;
    testbed.until_healthy().await?;
    for name in ["store-0", "store-6"] {
        until_it_holds(&testbed, name, 0).await?;
    }
    until_status_says(&testbed, "r0 has lost its home").await?;

    assert!(run(&testbed, "home found r1").is_err() && run(&testbed, "home close r0").is_err());
    run(&testbed, "home found r0")?;
    assert!(open_in(&list_at(&testbed, "relay-0", (2, 1)).await?) > first);
    until_it_holds(&testbed, "store-0", 12).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_home_outlasts_a_lost_disk_and_the_replacement_of_a_node() -> Result<()> {
    let mut testbed = common::start(one_home()).await;
    let list = list_at(&testbed, "gateway-0", (1, 0)).await?;
    testbed.process("store-3").kill();
    std::fs::remove_dir_all(&testbed.process("store-3").data_dir)?;
    testbed.process("store-3").start()?;
    until_it_holds(&testbed, "store-3", 12).await?;
    testbed.until_healthy().await?;

    let name = testbed.grow_in(NodeRole::Store, Some(0))?;
    run(&testbed, &format!("node add {name}"))?;
    run(&testbed, "node drain store-6")?;
    until_it_holds(&testbed, "store-6", 0).await?;
    until_it_holds(&testbed, &name, 12).await?;
    assert_eq!(testbed.operator.ledger.status().await?.map.home_list(), list);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_closes_every_home_keeps_every_name_and_founds_anew() -> Result<()> {
    let mut testbed = common::start(one_home()).await;
    list_at(&testbed, "relay-0", (1, 0)).await?;
    let backup = back_up(&testbed)?;
    run(&testbed, "home reshape r0")?;
    let before = list_at(&testbed, "relay-0", (2, 0)).await?;
    assert!(run(&testbed, "home list")?.contains("retiring"));

    lose_ledger(&mut testbed)?;
    let topology = Cluster::topology_path(testbed.directory());
    restore(&mut testbed, &backup, &[&"--topology", &topology], &[])?;
    let after = list_at(&testbed, "relay-0", (3, 2)).await?;
    assert!(before.homes.iter().all(|old| after.get(old.name).is_some_and(|it| it.is_closed)));
    until_it_holds(&testbed, "store-0", 12).await
}

#[tokio::test(flavor = "multi_thread")]
async fn homes_outlast_a_rotation_prune_early_and_go_when_turned_off() -> Result<()> {
    let mut shape = one_home();
    (shape.credit.epoch, shape.credit.lifetime) = (Duration::from_secs(2), 5000);
    let testbed = common::start(shape).await;
    let mut topology = testbed.operator.cluster.topology.clone();
    let path = Cluster::topology_path(testbed.directory());
    let list = list_at(&testbed, "gateway-0", (1, 0)).await?;
    let founded_by = testbed.head().await?.epoch;
    run(&testbed, "rotate --now")?;
    let map = eventually("the home prunes its first epoch", async || {
        let map = testbed.operator.ledger.status().await?.map;
        let horizons = map.homes().flat_map(|(_, site)| site.shards().map(|(_, it)| it.horizon));
        Ok((horizons.min() > Some(founded_by)).then_some(map))
    })
    .await?;
    assert_eq!((map.announced_horizon(), map.home_list()), (0, list));

    run(&testbed, "home reshape r0")?;
    list_at(&testbed, "gateway-0", (2, 1)).await?;
    topology.store.homes = Some(false);
    topology.write(&path)?;
    until_status_says(&testbed, "quietmeter home apply").await?;
    run(&testbed, "home apply")?;
    list_at(&testbed, "gateway-0", (2, 2)).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn homes_are_founded_once_a_deployment_has_moved_to_notes() -> Result<()> {
    let testbed = common::start_after_groth16(one_home()).await?;
    list_at(&testbed, "gateway-0", (1, 0)).await.map(drop)
}

/// Says nothing of homes, and that two regions are far apart.
fn spread_out(topology: &mut Topology) {
    let between = [0, 1].map(|at| topology.nodes[at].region.clone());
    topology.round_trips = vec![RoundTrip { between, time: Duration::from_millis(20) }];
    topology.store.homes = None;
}

#[tokio::test(flavor = "multi_thread")]
async fn far_regions_get_homes_unasked_at_founding_and_later_only_by_home_apply() -> Result<()> {
    let program = || Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    let new = Testbed::start_with(program(), one_home(), spread_out).await?;
    list_at(&new, "gateway-0", (1, 0)).await?;
    drop(new);

    let old = Testbed::start_with(program(), one_home(), |it| it.store.homes = None).await?;
    let mut topology = old.operator.cluster.topology.clone();
    spread_out(&mut topology);
    topology.write(&Cluster::topology_path(old.directory()))?;
    run(&old, "found")?;
    run(&old, "node add store-0")?;
    assert!(!old.operator.ledger.status().await?.map.home_policy().is_on);
    assert!(run(&old, "home apply")?.contains("homes are on"));
    list_at(&old, "gateway-0", (1, 0)).await.map(drop)
}
