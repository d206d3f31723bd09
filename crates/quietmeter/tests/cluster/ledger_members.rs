//! Running nodes follow the ledger through the replacement of all its members.

use crate::common;

use anyhow::Result;
use quietmeter::local::{NodeProcess, Program, Shape, Signal, reserve_ports};
use quietmeter::operator::Operator;
use quietmeter_deploy::{Address, Cluster, NodeRole, files};
use quietmeter_lab::{Testbed, chat, eventually};

/// Replaces the three nodes in turn. Bundles are left as they were, as on machines of their own.
async fn replace_the_ledger(testbed: &mut Testbed) -> Result<()> {
    for old in ["ledger-0", "ledger-1", "ledger-2"] {
        testbed.operator.ledger.remove_member(old).await?;
        testbed.process(old).kill();
        let cluster = &testbed.operator.cluster;
        let mut topology = cluster.topology.clone();
        let at = topology.nodes.iter().position(|node| *node.name == *old).expect("it is listed");
        let node = &mut topology.nodes[at];
        node.name = format!("new-{old}").try_into().map_err(anyhow::Error::msg)?;
        let ports = reserve_ports(&cluster.directory, 1)?;
        node.address = Address::loopback(ports[0]);
        let peer = node.peer();
        topology.write(&Cluster::topology_path(&cluster.directory))?;
        let cluster = Cluster::provision(&cluster.directory, None)?;
        testbed.operator = Operator::open(&cluster.directory)?;

        let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
        testbed.processes[at] = NodeProcess::new(&cluster, &topology.nodes[at], &program)?;
        testbed.processes[at].start()?;
        testbed.operator.ledger.add_member(peer).await?;
    }
    Ok(())
}

/// Restarts gateways and store nodes from copies of their bundles, which `provision` will not touch.
async fn move_bundles_away(testbed: &mut Testbed) -> Result<()> {
    for name in ["gateway-0", "gateway-1", "store-0", "store-1", "store-2"] {
        copy_bundle(testbed, name)?;
        let copy = testbed.scratch(name).display().to_string();
        let process = testbed.process(name);
        let at = process.argv.iter().position(|word| word == "--bundle").expect("it has one");
        process.argv[at + 1] = copy;
        process.kill();
        process.start()?;
        testbed.until_healthy().await?;
    }
    Ok(())
}

fn copy_bundle(testbed: &Testbed, name: &str) -> Result<()> {
    for file in std::fs::read_dir(testbed.operator.cluster.bundle_path(name))? {
        let file = file?;
        files::write(&testbed.scratch(name).join(file.file_name()), std::fs::read(file.path())?)?;
    }
    Ok(())
}

#[tokio::test]
async fn nodes_follow_the_ledger_through_three_replacements() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    move_bundles_away(&mut testbed).await?;
    let pids = |testbed: &mut Testbed| {
        let others = testbed.processes.iter_mut().filter(|it| it.node.role != NodeRole::Ledger);
        others.map(|process| process.pid()).collect::<Vec<_>>()
    };
    let before = pids(&mut testbed);
    testbed.process("gateway-1").signal(Signal::STOP);
    replace_the_ledger(&mut testbed).await?;

    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let spend = testbed.spend(&mut lane, &chat("hello")).await?;
    lane.redeem(&testbed.mint, &testbed.settle(&gateways[0], &spend, &chat("hello")).await?)?;
    let hears_all =
        async || Ok(testbed.operator.ledger.status().await?.store_is_healthy().then_some(()));
    eventually("the new ledger hears every store node", hears_all).await?;

    // One that slept through it all knows no member, and needs its bundle.
    testbed.process("gateway-1").signal(Signal::CONT);
    copy_bundle(&testbed, "gateway-1")?;
    common::until_gateways_are_current(&testbed).await?;
    testbed.until_healthy().await?;
    assert_eq!(pids(&mut testbed), before);
    Ok(())
}
