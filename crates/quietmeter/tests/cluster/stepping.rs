//! Epochs on command, which only a deployment that was founded for testing accepts.

use std::time::Duration;

use anyhow::Result;
use quietmeter::local::Shape;
use quietmeter_deploy::{Credit, NodeRole};
use quietmeter_lab::{Testbed, chat};

use crate::common;

fn with_epochs_of(seconds: u64) -> Shape {
    let credit = Credit { epoch: Duration::from_secs(seconds), ..Credit::default() };
    Shape { credit, ..Shape::default() }
}

async fn stays_in(testbed: &Testbed, epoch: u32) -> Result<()> {
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(testbed.head().await?.epoch, epoch);
    Ok(())
}

#[tokio::test]
async fn stepped_epochs_turn_only_on_command_even_after_a_restart() -> Result<()> {
    let mut testbed = common::start_stepped(with_epochs_of(1)).await?;
    let first = testbed.head().await?.epoch;
    stays_in(&testbed, first).await?;
    common::step_to(&testbed, first + 5).await?;
    stays_in(&testbed, first + 5).await?;

    for process in testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Ledger) {
        process.kill();
        process.start()?;
    }
    testbed.until_healthy().await?;
    stays_in(&testbed, first + 5).await?;
    let (mut lane, body) = (testbed.lanes(1).await?.remove(0), chat("stepped"));
    common::step_to(&testbed, first + 6).await?;
    let spend = testbed.spend(&mut lane, &body).await?;
    let ticket = testbed.settle(&testbed.gateways()[0], &spend, &body).await?;
    assert_eq!(ticket.refund.epoch, first + 6);
    Ok(())
}

#[tokio::test]
async fn epochs_of_a_minute_cannot_be_stepped() -> Result<()> {
    let testbed = common::start(with_epochs_of(60)).await;
    let refusal = common::step_to(&testbed, 2).await.unwrap_err().to_string();
    assert!(refusal.contains("under a minute"), "{refusal}");
    Ok(())
}
