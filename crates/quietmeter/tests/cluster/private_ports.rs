//! The admin and billing ports, and strangers who can reach the machine.

use crate::common;

use std::net::{IpAddr, Ipv4Addr};

use anyhow::{Context, Result};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::{Cluster, Topology};
use quietmeter_lab::{Billing, eventually};
use tokio::net::TcpStream;

/// Stands for the machine's public interface.
const PUBLIC: IpAddr = IpAddr::V4(Ipv4Addr::new(127, 0, 0, 2));

#[tokio::test]
async fn bind_moves_neither_the_admin_nor_the_billing_port() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let path = Cluster::topology_path(testbed.directory());
    let mut topology = Topology::read(&path)?;
    let node = topology.nodes.iter_mut().find(|it| &*it.name == "ledger-0").context("no node")?;
    node.bind = Some(PUBLIC);
    let node = node.clone();
    topology.write(&path)?;
    Cluster::provision(testbed.directory(), None)?;
    testbed.process("ledger-0").kill();
    testbed.process("ledger-0").start()?;

    let answers = async |ip, port| TcpStream::connect((ip, port)).await.is_ok();
    let (admin, billing) = (node.admin.port(), node.billing.context("no billing")?.port());
    let private = Ipv4Addr::LOCALHOST.into();
    let listens = async || {
        Ok((answers(private, billing).await || answers(PUBLIC, billing).await).then_some(()))
    };
    eventually("it has opened its ports", listens).await?;
    assert!(answers(PUBLIC, node.address.port()).await);
    assert!(!answers(PUBLIC, admin).await && !answers(PUBLIC, billing).await);
    assert!(fetch::get(&format!("http://{}/healthz", node.admin)).await?.status().is_success());
    Ok(())
}

#[tokio::test]
async fn connections_that_show_no_certificate_keep_no_deposit_out() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let cluster = &testbed.operator.cluster;
    let address = cluster.topology.node("ledger-0")?.billing.as_ref().context("no billing")?;
    let mut idle = Vec::new();
    for _ in 0..300 {
        idle.push(TcpStream::connect(address.to_string()).await?);
    }
    let billing = Billing::at(cluster, "ledger-0")?;
    assert_eq!(billing.post("/v1/unknown", Billing::body(&[])).await?.0, 404);
    Ok(())
}
