//! Nodes whose standard error nobody reads.

use crate::common;

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter_lab::chat;
use quietmeter_testkit::PATIENCE;
use tokio::process::{Child, Command};

/// Runs a node with a standard error that is full, and stays so while its other end is kept.
fn stalled(argv: &[String]) -> Result<(Child, UnixStream)> {
    let (mut stderr, reader) = UnixStream::pair()?;
    stderr.set_nonblocking(true)?;
    while stderr.write(b"\n").is_ok() {}
    stderr.set_nonblocking(false)?;
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdout(Stdio::null()).stderr(OwnedFd::from(stderr));
    Ok((command.kill_on_drop(true).spawn()?, reader))
}

#[tokio::test]
async fn a_node_serves_and_ends_though_nobody_reads_its_log() -> Result<()> {
    let mut testbed = common::start(Shape { gateways: 1, ..Shape::default() }).await;
    let (mut lane, body) = (testbed.lanes(1).await?.remove(0), chat("hello"));
    let mut nodes = Vec::new();
    for name in ["gateway-0", "store-1"] {
        testbed.process(name).kill();
        nodes.push(stalled(&testbed.process(name).argv)?);
        testbed.until_healthy().await?;
    }
    testbed.process("store-0").kill();
    let spend = testbed.spend(&mut lane, &body).await?;
    testbed.settle(&testbed.gateways()[0], &spend, &body).await?;

    // Its port is taken, which it cannot say.
    let argv = testbed.process("gateway-0").argv.clone();
    let bundle = argv.iter().position(|word| word == "--bundle").expect("a node has one");
    let (mut second, _reader) = stalled(&argv[..bundle + 2])?;
    assert_eq!(tokio::time::timeout(PATIENCE, second.wait()).await??.code(), Some(1));
    Ok(())
}
