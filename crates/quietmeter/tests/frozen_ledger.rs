//! Promise 3 while one ledger node is frozen, whichever it is and whenever it freezes.

mod common;

use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter_credit::tree::Frontier;
use quietmeter_lab::{Testbed, eventually};
use quietmeter_protocol::api::{HEADS_PATH, TILES_PATH};
use quietmeter_protocol::{Head, SignedHead};

const PROMISED: Duration = Duration::from_secs(3);

/// Waits until `gateway` shows `head` and has given out its tiles, as a wallet needs before it pays.
async fn until_provable(testbed: &Testbed, gateway: &str, head: Head) -> Result<()> {
    let deployment = &testbed.operator.cluster.deployment;
    eventually("the gateway shows the head", async || {
        let heads = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?.into_body();
        let newest = &heads[heads.len() - SignedHead::BYTES..];
        let newest = SignedHead::verify(newest, &deployment.id(), &deployment.head_key)?;
        Ok((newest.head().height >= head.height).then_some(()))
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
