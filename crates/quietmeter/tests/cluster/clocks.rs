//! One process's clocks jump a year ahead (S11). `tests/outside/clocks/run` supplies libfaketime.

use crate::common;

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_deploy::Credit;
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::api::REFUNDS_PATH;
use quietmeter_wallet::Request;

const EPOCH: Duration = Duration::from_secs(2);
/// Far longer than the test, and far shorter than the jump.
const LIFETIME: u32 = 300;
const LEDGERS: [&str; 3] = ["ledger-0", "ledger-1", "ledger-2"];

enum Victim {
    Ledger { leads: bool },
    Store,
}

/// Restarts the node with clocks that run ahead by what is written in its file.
async fn tamper(testbed: &mut Testbed, name: &str, only_the_date: bool) -> Result<()> {
    let library = std::env::var("LIBFAKETIME").context("run tests/outside/clocks/run")?;
    let file = testbed.scratch(name);
    fs::write(&file, "+0")?;
    let process = testbed.process(name);
    process.kill();
    let prefix = [
        "env".into(),
        format!("LD_PRELOAD={library}"),
        format!("FAKETIME_TIMESTAMP_FILE={}", file.display()),
        "FAKETIME_CACHE_DURATION=1".into(),
        format!("FAKETIME_DONT_FAKE_MONOTONIC={}", u8::from(only_the_date)),
    ];
    process.argv.splice(..0, prefix);
    process.start()?;
    testbed.until_healthy().await
}

async fn find(testbed: &Testbed, victim: Victim) -> Result<&'static str> {
    let Victim::Ledger { leads } = victim else { return Ok("store-0") };
    eventually("the ledger has a leader", async || {
        let (mut leaders, mut followers) = (Vec::new(), Vec::new());
        for name in LEDGERS {
            let is_leader = testbed.metric(name, "quietmeter_ledger_leader").await? == 1.0;
            if is_leader { leaders.push(name) } else { followers.push(name) }
        }
        Ok((leaders.len() == 1).then(|| if leads { leaders[0] } else { followers[0] }))
    })
    .await
}

/// Of the `Date` header, which a node takes from its own clock.
async fn year_at(testbed: &mut Testbed, name: &str) -> Result<u32> {
    let reply = fetch::get(&format!("http://{}/healthz", testbed.process(name).node.admin)).await?;
    Ok(reply.headers()["date"].to_str()?.split(' ').nth(3).context("no year")?.parse()?)
}

async fn jump(victim: Victim, only_the_date: bool) -> Result<()> {
    let credit = Credit { epoch: EPOCH, lifetime: LIFETIME, ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    for name in LEDGERS.into_iter().chain(["store-0"]) {
        tamper(&mut testbed, name, only_the_date).await?;
    }
    let (wallet, gateway) = (testbed.wallet("wallet", "1").await?, testbed.gateways().remove(0));
    let spend = testbed.spend(&mut testbed.lanes(1).await?[0], &chat("before")).await?;
    let ticket = testbed.settle(&gateway, &spend, &chat("before")).await?;
    let before = wallet.balance().await?;

    let name = find(&testbed, victim).await?;
    let (year, since) = (year_at(&mut testbed, name).await?, Instant::now());
    let epoch = testbed.head().await?.epoch;
    fs::write(testbed.scratch(name), "+366d")?;
    // A connection that is open during the jump is a year old, and is closed.
    let has_jumped = async || Ok(year_at(&mut testbed, name).await.ok().filter(|now| *now > year));
    eventually("its clock has jumped", has_jumped).await?;
    let goes_on = async || Ok(Some(testbed.head().await?.epoch).filter(|now| *now >= epoch + 6));
    let passed = eventually("epochs go on", goes_on).await? - epoch;
    // One was under way, and one may have been due.
    assert!(EPOCH * (passed - 2) <= since.elapsed(), "{passed} epochs in {:?}", since.elapsed());
    assert_eq!(testbed.operator.ledger.status().await?.map.announced_horizon(), 0);

    let after = wallet.balance().await?;
    assert_eq!((after.balance, after.expired), (before.balance, 0));
    assert_eq!(after.last_epoch, before.last_epoch);
    // With another store node dead, the answers need the one whose clock is wrong.
    testbed.until_healthy().await?;
    testbed.process("store-1").kill();
    let (nullifier, epoch) = (spend.claim.nullifier.0, spend.claim.epoch);
    let url = format!("{gateway}{REFUNDS_PATH}{nullifier}?epoch={epoch}");
    let found = async || Ok(fetch::ticket(&fetch::get(&url).await?).ok());
    assert_eq!(eventually("the old refund is found", found).await?, ticket);
    assert!(wallet.call(&Request::post(CHAT, chat("after"))?).await?.status.is_success());
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn the_ledgers_leader_expires_nothing() -> Result<()> {
    jump(Victim::Ledger { leads: true }, true).await?;
    jump(Victim::Ledger { leads: true }, false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn a_follower_expires_nothing() -> Result<()> {
    jump(Victim::Ledger { leads: false }, true).await?;
    jump(Victim::Ledger { leads: false }, false).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "needs libfaketime"]
async fn a_store_node_expires_nothing() -> Result<()> {
    jump(Victim::Store, true).await?;
    jump(Victim::Store, false).await
}

#[tokio::test]
#[ignore = "needs libfaketime"]
async fn a_wallets_timers_and_daily_cap_ignore_a_date_that_is_wrong_for_a_while() -> Result<()> {
    let library = std::env::var("LIBFAKETIME").context("run tests/outside/clocks/run")?;
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("wallet", "1").await?;
    let run = async |offset: &str, arguments: &[&str]| {
        let mut command = tokio::process::Command::new(env!("CARGO_BIN_EXE_quietmeter"));
        command.env("LD_PRELOAD", &library).env("FAKETIME", offset);
        command.env("FAKETIME_DONT_FAKE_MONOTONIC", "1").env("NO_FAKE_STAT", "1");
        command.args(["wallet", "--dir"]).arg(testbed.scratch("wallet")).args(arguments);
        let output = command.output().await?;
        anyhow::Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    };
    let body = chat("[sim tokens=1000]");
    for offset in ["+366d", "-366d"] {
        run(offset, &["sign", CHAT, "--data", &body]).await?;
        run("+0", &["renew"]).await?;
        assert_eq!(run("+0", &["cancel"]).await?, "spends taken back: 1\n", "signed at {offset}");
    }
    let dates: Vec<_> = wallet.history().await?.iter().map(|entry| entry.at).collect();
    assert!(dates.iter().any(|at| at.abs_diff(dates[0]) > 300 * 86_400_000), "no date was wrong");

    // Each call costs about $0.004. A day may really end meanwhile, but only once.
    let mut paid = 0;
    for offset in ["+0", "+2d", "+0", "-2d", "+9d"] {
        let said = run(offset, &["call", CHAT, "--data", &body, "--max-day", "0.006"]).await?;
        assert!(said.contains("charged") || said.contains("today's cap"), "{said}");
        paid += usize::from(said.contains("charged"));
    }
    assert!((1..=2).contains(&paid), "{paid} calls were paid");
    Ok(())
}
