//! Two disks of three are lost under load, and the operator reopens their shards.

use crate::common;

use std::fs;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use futures_util::future::{join_all, try_join_all};
use quietmeter::local::{self, Program, Shape};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::Scheme;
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
async fn spend_everything(wallet: &Wallet, scheme: Scheme) -> Result<()> {
    // In nano-dollars, by the sample prices.
    const TOKEN: u64 = 4000;
    const BASE_FEE: u64 = 1000;
    const PING: u64 = 10_000;
    let (before, mut charged, mut calls) = (wallet.balance().await?.balance, 0, 0);
    // Purses pay for pages as they close, and keep the price of some more.
    let (least, fees) = if scheme == Scheme::Notes { (1000, 2000) } else { (1, 20) };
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

async fn wallets_keep_their_money_and_copied_spends_stay_spent(scheme: Scheme) -> Result<()> {
    let mut testbed = common::start(Shape::default().with(scheme)).await;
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
        assert!(said.contains("every call that ended before 2") && said.contains("--accept-loss"));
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
    try_join_all(wallets.iter().map(|it| spend_everything(it, scheme))).await?;
    Ok(())
}
common::under_each_scheme!(
    wallets_keep_their_money_and_copied_spends_stay_spent,
    flavor = "multi_thread"
);
