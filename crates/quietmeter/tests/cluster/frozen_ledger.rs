//! Promise 3, and calls in a new epoch, while one ledger node is frozen, whichever it is and whenever it freezes.

use crate::common;

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter_credit::tree::Frontier;
use quietmeter_deploy::Credit;
use quietmeter_lab::{CHAT, Lane, Terms, Testbed, chat, eventually};
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use quietmeter_protocol::{Head, SignedHead};

const PROMISED: Duration = Duration::from_secs(3);

async fn newest_at(testbed: &Testbed, gateway: &str) -> Result<Head> {
    let deployment = &testbed.operator.cluster.deployment;
    let heads = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?.into_body();
    let newest = &heads[heads.len() - SignedHead::BYTES..];
    Ok(*SignedHead::verify(newest, &deployment.id(), &deployment.head_key)?.head())
}

/// Waits until `gateway` shows `head` and has given out its tiles, as a wallet needs before it pays.
async fn until_provable(testbed: &Testbed, gateway: &str, head: Head) -> Result<()> {
    eventually("the gateway shows the head", async || {
        Ok((newest_at(testbed, gateway).await?.height >= head.height).then_some(()))
    })
    .await?;
    for tile in Frontier::tiles(head.size) {
        assert_eq!(fetch::get(&format!("{gateway}{TILES_PATH}{tile}")).await?.status(), 200);
    }
    Ok(())
}

#[tokio::test]
async fn a_frozen_ledger_node_keeps_no_deposit_from_any_gateway_for_three_seconds() -> Result<()> {
    let mut testbed = common::start(Shape { gateways: 3, ..Shape::default() }).await;
    for freezes_first in [false, true] {
        for node in ["ledger-0", "ledger-1", "ledger-2"] {
            if freezes_first {
                testbed.process(node).signal(Signal::STOP);
            }
            testbed.lanes(1).await?;
            let (published, head) = (Instant::now(), testbed.head().await?);
            if !freezes_first {
                common::until_gateways_are_current(&testbed).await?;
                testbed.process(node).signal(Signal::STOP);
            }
            let gateways = testbed.gateways();
            try_join_all(gateways.iter().map(|at| until_provable(&testbed, at, head))).await?;
            assert!(published.elapsed() < PROMISED, "{node}: {:?}", published.elapsed());
            testbed.process(node).signal(Signal::CONT);
            testbed.until_healthy().await?;
        }
    }
    Ok(())
}

async fn time_to_pay(testbed: &Testbed, lane: &mut Lane, head: Head) -> Result<Duration> {
    let (terms, body) = (Terms { head, reserve: "1".parse()?, split: false }, chat("hello"));
    let (spend, sent) = (lane.spend(&testbed.mint, terms, CHAT, body.as_bytes()), Instant::now());
    fetch::pay(&format!("{}{CHAT}", testbed.gateways()[0]), &spend, &body).await?;
    Ok(sent.elapsed())
}

/// Whether a call waited for a second in one of the gateway's next epochs. It is timed against one of
/// the epoch before, which a busy machine would hold up just as long.
async fn holds_up_new_epochs(testbed: &Testbed, mut lanes: Vec<Lane>) -> Result<bool> {
    let gateway = &testbed.gateways()[0];
    let mut old = newest_at(testbed, gateway).await?;
    for [one, other] in lanes.as_chunks_mut().0 {
        let new = eventually("the epoch turns", async || {
            Ok(Some(newest_at(testbed, gateway).await?).filter(|it| it.epoch > old.epoch))
        });
        let new = new.await?;
        let (in_old, in_new) =
            tokio::try_join!(time_to_pay(testbed, one, old), time_to_pay(testbed, other, new))?;
        if new.epoch == old.epoch + 1 && in_new > in_old + Duration::from_secs(1) {
            return Ok(true);
        }
        old = new;
    }
    Ok(false)
}

/// A store node takes no claim from two epochs after the one that it knows. One that asked a single
/// ledger node would hold calls up in about every second round, whichever it happened to ask.
#[tokio::test]
async fn store_nodes_hear_of_new_epochs_whichever_ledger_node_is_frozen() -> Result<()> {
    let credit = Credit { epoch: Duration::from_secs(1), lifetime: 1000, ..Credit::default() };
    let (mut testbed, mut held_up) = (common::start(Shape { credit, ..Shape::default() }).await, 0);
    for node in ["ledger-0", "ledger-1", "ledger-2"].repeat(4) {
        let lanes = testbed.lanes(6).await?;
        common::until_gateways_are_current(&testbed).await?;
        testbed.process(node).signal(Signal::STOP);
        held_up += usize::from(holds_up_new_epochs(&testbed, lanes).await?);
        testbed.process(node).signal(Signal::CONT);
        testbed.until_healthy().await?;
        // A stall can fall between the two calls, but hardly three times.
        assert!(held_up < 3, "calls of a new epoch wait while a ledger node is frozen");
    }
    Ok(())
}
