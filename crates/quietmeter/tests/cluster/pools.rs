//! A pool of backends under a running cluster, and what `status` says of it.

use crate::common;

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use futures_util::future::try_join_all;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::NodeRole;
use quietmeter_lab::{CHAT, Lane, Terms, Testbed, chat, eventually};
use quietmeter_protocol::api::Code;

async fn until_status_says(testbed: &Testbed, words: &str) -> Result<()> {
    eventually(&format!("status says `{words}`"), async || {
        let status = testbed.operator.status().await;
        Ok((!status.healthy && status.to_string().contains(words)).then_some(()))
    })
    .await
}

#[tokio::test]
async fn killing_one_backend_of_a_pool_fails_only_the_calls_that_it_was_running() -> Result<()> {
    const STUCK: usize = 6;
    const LANES: usize = 16;
    let mut testbed = common::start(Shape { gateways: 1, backends: 2, ..Shape::default() }).await;
    let (url, mut lanes) =
        (testbed.gateways().remove(0) + CHAT, testbed.lanes(STUCK + LANES).await?);
    common::until_gateways_are_current(&testbed).await?;
    let terms = Terms { head: testbed.head().await?, reserve: "1".parse()?, split: false };
    let (mint, backends) = (testbed.mint.clone(), testbed.urls(NodeRole::Backend));
    let pay = async |lane: &mut Lane, prompt: &str| {
        let body = chat(prompt);
        let reply =
            fetch::pay(&url, &lane.spend(&mint, terms, CHAT, body.as_bytes()), &body).await?;
        lane.redeem(&mint, &fetch::ticket(&reply)?)?;
        anyhow::Ok(fetch::refusal(&reply))
    };
    let count = async |backend: &str, query: &str| {
        let reply = fetch::get(&format!("{backend}/sim/calls{query}")).await?;
        anyhow::Ok(
            serde_json::from_slice::<serde_json::Value>(reply.body())?["calls"]
                .as_u64()
                .unwrap_or(0),
        )
    };
    let until_it_has_run = async |backend: &str, more: u64| {
        let goal = count(backend, "").await? + more;
        eventually("it runs calls", async || Ok((count(backend, "").await? >= goal).then_some(())))
            .await
    };

    // Calls that never end are dealt out evenly, so it is known how many the dead one was running.
    let (stuck, quick) = lanes.split_at_mut(STUCK);
    let (ended, mut ends) = tokio::sync::mpsc::unbounded_channel();
    let stuck = stuck
        .iter_mut()
        .map(async |lane| anyhow::Ok(ended.send(pay(lane, "[sim mark=stuck delay=9m]").await?)?));
    let stuck = try_join_all(stuck);
    let is_over = AtomicBool::new(false);
    let keep_paying = async |lane: &mut Lane| {
        let (mut served, mut failed) = (0, 0);
        while !is_over.load(Relaxed) {
            match pay(lane, "hello").await? {
                None => served += 1,
                Some(Code::BackendFailed) => failed += 1,
                Some(code) => anyhow::bail!("refused as {code:?}"),
            }
        }
        anyhow::Ok((served, failed))
    };
    let story = async {
        for backend in &backends {
            let has_half = async || {
                Ok((count(backend, "?mark=stuck").await? == STUCK as u64 / 2).then_some(()))
            };
            eventually("each backend has half", has_half).await?;
        }
        let faults = async {
            until_it_has_run(&backends[0], 100).await?;
            let address = testbed.process("backend-0").node.address.to_string();
            testbed.process("backend-0").kill();
            until_status_says(
                &testbed,
                &format!("{address} of pool default is down for gateway-0"),
            )
            .await?;
            until_it_has_run(&backends[1], 200).await?;
            testbed.process("backend-0").start()?;
            testbed.until_healthy().await?;
            until_it_has_run(&backends[0], 20).await?;
            is_over.store(true, Relaxed);
            anyhow::Ok(())
        };
        anyhow::Ok(tokio::try_join!(try_join_all(quick.iter_mut().map(keep_paying)), faults)?.0)
    };
    let outcomes = tokio::select! {
        outcomes = story => outcomes?,
        ended = stuck => panic!("every stuck call ended: {ended:?}"),
    };
    println!("served and failed on each lane: {outcomes:?}");
    assert!(outcomes.iter().all(|(_, failed)| *failed <= 1), "a lane runs one call at a time");
    let ends: Vec<_> = std::iter::from_fn(|| ends.try_recv().ok()).collect();
    assert_eq!(ends, [Some(Code::BackendFailed); STUCK / 2]);
    assert_eq!(count(&backends[1], "?mark=stuck").await?, STUCK as u64 / 2, "none ran again");
    Ok(())
}

#[tokio::test]
async fn status_notices_a_refused_key_and_gateways_with_different_prices() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (mut lane, gateway) = (testbed.lanes(1).await?.remove(0), testbed.gateways().remove(0));
    let key_file = testbed.directory().join("nodes/backend-0/backend.key");
    let right = std::fs::read_to_string(&key_file)?;
    for key in ["another", &right] {
        testbed.process("backend-0").kill();
        std::fs::write(&key_file, key)?;
        testbed.process("backend-0").start()?;
        let health = testbed.urls(NodeRole::Backend).remove(0) + "/health";
        eventually("the backend is back", async || Ok(fetch::get(&health).await.ok())).await?;
        let spend = testbed.spend(&mut lane, &chat("hello")).await?;
        lane.redeem(&testbed.mint, &testbed.settle(&gateway, &spend, &chat("hello")).await?)?;
        if key != right {
            until_status_says(&testbed, "refuses the key of gateway-0").await?;
        }
    }
    testbed.until_healthy().await?;
    let prices = testbed.directory().join("nodes/gateway-1/prices.toml");
    std::fs::write(&prices, std::fs::read_to_string(&prices)?.replace("$4", "$5"))?;
    until_status_says(&testbed, "gateways have different prices").await
}
