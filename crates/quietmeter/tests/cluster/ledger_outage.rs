//! Wallets go on paying while every ledger node is down.

use crate::common;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::{Credit, NodeRole};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_ledger_client::Deposit;
use quietmeter_protocol::api::TILES_PATH;
use quietmeter_wallet::{Request, Setup, Wallet};

use common::until_gateways_are_current;

async fn start() -> Testbed {
    let credit = Credit { root_interval: Duration::from_millis(100), ..Credit::default() };
    common::start(Shape { credit, ..Shape::default() }).await
}

async fn pay(wallet: &Wallet) -> Result<()> {
    let mut answer = wallet.call(&Request::post(CHAT, chat("hello"))?).await?;
    ensure!(answer.status == 200, "the answer has status {}", answer.status);
    answer.bytes().await?;
    Ok(answer.receipt().await.map(drop)?)
}

async fn fund(testbed: &Testbed, wallet: &Wallet) -> Result<()> {
    testbed.operator.deposit(wallet.deposit_code().await?, "5".parse()?).await.map(drop)
}

/// One that calls through the relay, and one that calls the gateways itself.
async fn pair(testbed: &Testbed, name: &str) -> Result<[Wallet; 2]> {
    let [relayed, direct] =
        ["relayed", "direct"].map(|way| testbed.scratch(&format!("{name}-{way}")));
    let relayed = Wallet::init(&relayed, Setup::new(testbed.gateways())).await?;
    Ok([relayed, Wallet::init(&direct, Setup::direct(testbed.gateways())).await?])
}

fn kill_the_ledger(testbed: &mut Testbed) {
    let ledger = testbed.processes.iter_mut().filter(|it| it.node.role == NodeRole::Ledger);
    ledger.for_each(|process| process.kill());
}

async fn wallets_pay_through_an_outage_of(length: Duration) -> Result<()> {
    let mut testbed = start().await;
    let (old, new) = (pair(&testbed, "old").await?, pair(&testbed, "new").await?);
    for wallet in &old {
        fund(&testbed, wallet).await?;
        until_gateways_are_current(&testbed).await?;
        pay(wallet).await?;
    }
    // The tree grows by more than a tile that no wallet has asked for.
    testbed.lanes(300).await?;
    for wallet in &new {
        fund(&testbed, wallet).await?;
    }
    until_gateways_are_current(&testbed).await?;
    kill_the_ledger(&mut testbed);
    // A relay that starts now has only the gateways to go by.
    testbed.process("relay-0").kill();
    testbed.process("relay-0").start()?;
    let is_ready = async || {
        Ok(testbed.metric("relay-0", "quietmeter_ready").await.ok().filter(|it| *it == 1.0))
    };
    eventually("the relay is ready", is_ready).await?;

    let (began, before, mut calls) = (Instant::now(), testbed.all_runs().await?, 0);
    let mut pace = tokio::time::interval(length.div_f64(200.0).max(Duration::from_millis(1)));
    while calls < 12 || began.elapsed() < length {
        for (place, wallet) in old.iter().chain(&new).enumerate() {
            pay(wallet)
                .await
                .with_context(|| format!("wallet {place}, {:?} in", began.elapsed()))?;
            calls += 1;
        }
        pace.tick().await;
    }
    assert_eq!(testbed.all_runs().await? - before, calls);
    assert!(testbed.metric("relay-0", "quietmeter_relay_calls_total").await? >= calls as f64 / 2.0);
    eprintln!("{calls} calls in {:?}, and none failed", began.elapsed());
    Ok(())
}

#[tokio::test]
async fn old_wallets_and_a_deposit_made_just_before_pay() -> Result<()> {
    wallets_pay_through_an_outage_of(Duration::ZERO).await
}

#[tokio::test]
#[ignore = "it takes ten minutes"]
async fn they_go_on_for_ten_minutes() -> Result<()> {
    wallets_pay_through_an_outage_of(Duration::from_mins(10)).await
}

#[tokio::test]
async fn gateways_hold_every_tile_that_a_sleeping_wallet_needs() -> Result<()> {
    let mut testbed = common::start(Shape { relays: 0, ..Shape::default() }).await;
    for name in ["old", "new"] {
        let wallet =
            Wallet::init(&testbed.scratch(name), Setup::direct(testbed.gateways())).await?;
        let code = wallet.deposit_code().await?;
        testbed.operator.deposit(code, "1".parse()?).await?;
        if name == "old" {
            wallet.call(&Request::post(CHAT, chat("before"))?).await?.bytes().await?;
            // It sleeps through these, so nobody asks a gateway for their tiles.
            testbed.lanes(1000).await?;
        }
    }
    common::until_gateways_are_current(&testbed).await?;
    for node in ["ledger-0", "ledger-1", "ledger-2"] {
        testbed.process(node).kill();
    }
    for name in ["old", "new"] {
        let wallet = Wallet::open(&testbed.scratch(name))?;
        let mut answer = wallet.call(&Request::post(CHAT, chat("during"))?).await?;
        answer.bytes().await?;
        assert!(answer.status == 200 && answer.receipt().await?.charge.nanos() > 0);
    }
    for gateway in testbed.gateways() {
        for tile in ["0/0.1", "0/0", "0/2", "0/3.234", "1/0.2", "1/0.3"] {
            assert_eq!(fetch::get(&format!("{gateway}{TILES_PATH}{tile}")).await?.status(), 200);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_wallet_whose_newest_root_no_gateway_has_falls_back_to_theirs() -> Result<()> {
    let mut testbed = start().await;
    let wallets = pair(&testbed, "ahead").await?;
    for wallet in &wallets {
        fund(&testbed, wallet).await?;
    }
    let until_each_has = async |nanos| {
        for wallet in &wallets {
            let has = async || Ok((wallet.balance().await?.balance == nanos).then_some(()));
            eventually("the wallet has the newest root", has).await?;
        }
        anyhow::Ok(())
    };
    until_gateways_are_current(&testbed).await?;
    until_each_has(5_000_000_000).await?;

    // With no tiles, a head that waits in the frozen gateway's socket is never shown.
    testbed.process("gateway-1").signal(Signal::STOP);
    let mut deposits = Vec::new();
    for wallet in &wallets {
        deposits.push(Deposit { code: wallet.deposit_code().await?, amount: "50".parse()? });
    }
    testbed.lanes(1).await?;
    testbed.operator.ledger.deposit_all(&deposits).await?;
    let newest = testbed.head().await?.height as f64;
    let relay_shows = async |testbed: &Testbed, wanted: fn(f64, f64) -> bool| {
        let height = async || testbed.metric("relay-0", "quietmeter_relay_root_height").await;
        eventually("the relay follows", async || Ok(wanted(height().await?, newest).then_some(())))
            .await
    };
    relay_shows(&testbed, |shown, newest| shown == newest).await?;
    kill_the_ledger(&mut testbed);
    until_each_has(55_000_000_000).await?;

    // While one gateway has the root, calls find it, whichever is asked first.
    testbed.process("gateway-1").signal(Signal::CONT);
    for wallet in wallets.iter().cycle().take(8) {
        pay(wallet).await.context("with one gateway behind")?;
    }
    testbed.process("gateway-0").kill();
    let [relayed, direct] = &wallets;
    for _ in 0..3 {
        pay(direct).await.context("direct")?;
    }
    relay_shows(&testbed, |shown, newest| shown < newest).await?;
    for _ in 0..3 {
        pay(relayed).await.context("through the relay")?;
    }
    Ok(())
}
