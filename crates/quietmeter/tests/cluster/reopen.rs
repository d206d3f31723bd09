//! Two disks of three are lost under load, and the operator reopens their shards.

use crate::common;

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use quietmeter::local::{self, Program, Shape};
use quietmeter_deploy::{Cluster, NodeRole};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_store_client::call_roll;
use quietmeter_wallet::{Request, Wallet};
use serde_json::json;

/// Whether it succeeded, and what it printed.
async fn reopen(testbed: &Testbed, flags: &[&str]) -> Result<(bool, String)> {
    let mut command = Program::at(env!("CARGO_BIN_EXE_quietmeter")).command();
    command.args(["reopen", "--cluster"]).arg(testbed.directory()).args(flags);
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

/// Returns the charge.
async fn pay(wallet: &Wallet, request: Request) -> Result<u64> {
    let mut answer = wallet.call(&request).await?;
    answer.bytes().await?;
    ensure!(answer.status.is_success(), "the call failed");
    Ok(answer.receipt().await?.charge.nanos())
}

/// Each call costs about half of what is left, and the cheapest calls on sale take the rest.
async fn spend_everything(wallet: &Wallet) -> Result<()> {
    // In nano-dollars, by the sample prices.
    const TOKEN: u64 = 4000;
    const BASE_FEE: u64 = 1000;
    const PING: u64 = 10_000;
    let (before, mut charged, mut calls) = (wallet.balance().await?.balance, 0, 0);
    // Purses pay for pages as they close, and keep the price of some more.
    let (least, fees) = (1000, 2000);
    while let left = wallet.balance().await?.balance
        && left >= least * BASE_FEE
    {
        let (tokens, pings) = (left / TOKEN / 2, (left - BASE_FEE) / PING);
        let ping = json!({ "jsonrpc": "2.0", "id": 1, "method": "sim_ping" });
        let request = if tokens > 50 {
            Request::post(CHAT, local::chat(&format!("[sim tokens={tokens}]"), tokens.try_into()?))
        } else if pings > 1 {
            Request::post("/rpc", json!(vec![ping; pings as usize - 1]).to_string())
        } else {
            Request::post("/v1/messages/count_tokens", chat("hello"))
        };
        (charged, calls) = (charged + pay(wallet, request?).await?, calls + 1);
    }
    let left = wallet.balance().await?;
    println!("{calls} calls were charged {charged} of {before} nano-dollars");
    assert_eq!([left.pending, left.expired, left.unresolved], [0; 3]);
    assert!(before - charged < fees * BASE_FEE, "all but the fees of a few merges bought calls");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn wallets_keep_their_money_and_copied_spends_stay_spent() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallets = [testbed.wallet("one", "1").await?, testbed.wallet("other", "1").await?];
    let (gateway, body, mut early) =
        (testbed.gateways().remove(0), chat("[sim mark=early]"), vec![]);
    for mut lane in testbed.lanes(24).await? {
        let spend = testbed.spend(&mut lane, &body).await?;
        early.push((testbed.settle(&gateway, &spend, &body).await?, spend));
    }
    // The survivor's rejoin is a complete copy of both peers, so the window begins after it.
    testbed.process("store-2").kill();
    testbed.process("store-2").start()?;
    testbed.until_healthy().await?;
    assert!(reopen(&testbed, &["--accept-loss"]).await?.1.contains("no shard has lost"));

    let (paid, done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let load = join_all(wallets.iter().map(async |wallet| {
        while !done.load(Ordering::Relaxed) {
            let request = Request::post(CHAT, chat("hello")).expect("it is valid");
            paid.fetch_add(pay(wallet, request).await.is_ok().into(), Ordering::Relaxed);
        }
    }));
    let faults = async {
        let pays = async |more| {
            let goal = paid.load(Ordering::Relaxed) + more;
            let has_paid = async || Ok((paid.load(Ordering::Relaxed) >= goal).then_some(()));
            eventually("the wallets pay", has_paid).await
        };
        pays(10).await?;
        let lost = ["store-0", "store-1"];
        lost.iter().for_each(|name| testbed.process(name).kill());
        let (succeeded, said) = reopen(&testbed, &["--accept-loss"]).await?;
        assert!(!succeeded && said.contains("store-0, store-1, which did not answer"), "{said}");

        for name in lost {
            fs::remove_dir_all(&testbed.process(name).data_dir)?;
            testbed.process(name).start()?;
        }
        let (succeeded, said) = eventually("all three answer", async || {
            Ok(Some(reopen(&testbed, &[]).await?).filter(|(_, said)| !said.contains("not answer")))
        })
        .await?;
        assert!(!succeeded && said.contains("12 of 12 shards have lost"), "{said}");
        let has_bound = said.contains("every call that ended before 2");
        assert!((has_bound || said.contains("is lossless")) && said.contains("--accept-loss"));
        assert!(testbed.operator.status().await.to_string().contains("quietmeter reopen"));
        assert!(reopen(&testbed, &["--accept-loss"]).await?.0);
        testbed.until_healthy().await?;
        pays(30).await?;
        done.store(true, Ordering::Relaxed);
        anyhow::Ok(())
    };
    tokio::try_join!(async { Ok(load.await) }, faults)?;

    for (ticket, spend) in &early {
        assert_eq!(testbed.settle(&gateway, spend, &body).await?, *ticket);
    }
    assert_eq!(testbed.runs("early").await? as usize, early.len());
    for wallet in &wallets {
        let balance = eventually("nothing is held back", async || {
            wallet.cancel().await.ok();
            Ok(Some(wallet.balance().await?).filter(|balance| balance.pending == 0))
        });
        // Each call costs under $0.0001, and reserves far more.
        let most_spent = 100_000 * (paid.load(Ordering::Relaxed) as u64 + 4);
        assert!(balance.await?.balance >= 1_000_000_000 - most_spent);
    }
    try_join_all(wallets.iter().map(spend_everything)).await?;
    Ok(())
}

/// The survivor is down while the calls are made, and starts again only after the loss.
#[tokio::test(flavor = "multi_thread")]
async fn gateways_hand_over_what_no_disk_has_and_reopen_says_whether_all_have() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (gateways, body, mut paid) = (testbed.gateways(), chat("[sim mark=unseen]"), vec![]);
    let lanes = testbed.lanes(24).await?;
    let survivor = testbed.operator.ledger.status().await?.map;
    let (_, survivor) = survivor.nodes().find(|(_, it)| it.spec.name == "store-2").expect("it is");
    let names = testbed.operator.cluster.topology.with_role(NodeRole::Gateway);
    let names = Vec::from_iter(names.map(|it| it.name.to_string()));
    eventually("every gateway is sure of the survivor", async || {
        let names = Vec::from_iter(names.iter().map(String::as_str));
        let present = call_roll(&testbed.operator.credentials, &survivor.spec, &names).await;
        Ok((present.values().filter(|is_sure| **is_sure).count() == names.len()).then_some(()))
    })
    .await?;

    testbed.process("store-2").kill();
    for (mut lane, gateway) in lanes.into_iter().zip(gateways.iter().cycle()) {
        let spend = testbed.spend(&mut lane, &body).await?;
        paid.push((testbed.settle(gateway, &spend, &body).await?, spend));
    }
    let before = testbed.operator.audit().await?;
    let lost = ["store-0", "store-1"];
    lost.iter().for_each(|name| testbed.process(name).kill());
    for name in lost {
        fs::remove_dir_all(&testbed.process(name).data_dir)?;
        testbed.process(name).start()?;
    }
    testbed.process("store-2").start()?;
    let said = eventually("all have answered", async || {
        let (_, said) = reopen(&testbed, &[]).await?;
        Ok(Some(said).filter(|it| it.contains("12 of 12 shards") && !it.contains("not answer")))
    });
    let said = said.await?;
    assert!(said.contains("is lossless") && !said.contains("forgotten"), "{said}");

    // It has handed its calls over, but its next process cannot know that.
    testbed.process(&names[0]).kill();
    let (_, said) = reopen(&testbed, &[]).await?;
    assert!(said.contains(&format!("may lose calls: {} did not answer", names[0])), "{said}");
    let file = Cluster::topology_path(testbed.directory());
    let (typed, mut topology) = (fs::read(&file)?, testbed.operator.cluster.topology.clone());
    topology.nodes.retain(|node| *node.name != names[0]);
    topology.write(&file)?;
    let (_, said) = reopen(&testbed, &[]).await?;
    assert!(said.contains(&format!("may lose calls: {} left the topology", names[0])), "{said}");
    fs::write(file, typed)?;
    testbed.process(&names[0]).start()?;
    eventually("the new process owns up", async || {
        let (_, said) = reopen(&testbed, &[]).await?;
        Ok(said.contains(&format!("may lose calls: {} started", names[0])).then_some(()))
    })
    .await?;

    assert!(reopen(&testbed, &["--accept-loss"]).await?.0);
    testbed.until_healthy().await?;
    for (ticket, spend) in &paid {
        assert_eq!(testbed.settle(&gateways[0], spend, &body).await?, *ticket);
    }
    assert_eq!(testbed.runs("unseen").await? as usize, paid.len());
    let after = testbed.operator.audit().await?;
    assert_eq!((after.spends, after.charged), (before.spends, before.charged));
    Ok(())
}
