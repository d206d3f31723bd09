//! Relays, gateways and regions that fall silent under new calls.

use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::NodeRole;
use quietmeter_wallet::Options;

use super::line::Line;
use super::*;

const CALLS: u64 = 8;

/// A new process of the wallet `w`, which bears no grudge, once it has lanes and connections for a crowd.
async fn warm(testbed: &Testbed) -> Result<Wallet> {
    let options = Options { parallel: true, ..Options::default() };
    let wallet = Wallet::open_with(&testbed.scratch("w"), options)?;
    for _ in 0..2 {
        crowd(&wallet, "").await?;
    }
    Ok(wallet)
}

async fn crowd(wallet: &Wallet, padding: &str) -> Result<()> {
    let one = async |_| {
        let job = format!("[sim mark=all] {} {padding}", rand::random::<u64>());
        let mut answer = wallet.call(&Request::post("/echo", job.clone())?).await?;
        ensure!(answer.bytes().await? == job.as_bytes(), "the answer has status {}", answer.status);
        Ok(answer.receipt().await?)
    };
    try_join_all((0..CALLS).map(one)).await.map(drop)
}

/// How often a wallet has asked for an answer that no gateway had, as it does once an offer has timed out.
async fn searches(testbed: &Testbed) -> Result<f64> {
    let (name, mut sum) = (r#"quietmeter_gateway_refusals_total{code="answer_unreachable"}"#, 0.0);
    for gateway in 0..testbed.gateways().len() {
        sum += testbed.metric(&format!("gateway-{gateway}"), name).await?;
    }
    Ok(sum)
}

/// Repeats a `fault` until all the calls that meet it have got past with no search, which a slow machine may bring on.
async fn is_passed_unsearched(
    testbed: &mut Testbed,
    fault: impl Fn(&mut Testbed, bool),
) -> Result<()> {
    for round in 1..=8 {
        let (wallet, before) = (warm(testbed).await?, searches(testbed).await?);
        fault(testbed, true);
        // Each call draws a home for its lane's next ticket, so some of these are sure to meet the fault.
        let mut outcome = Ok(());
        for _ in 0..6 {
            outcome = outcome.and(crowd(&wallet, "").await);
        }
        // The first offers arrive after all.
        fault(testbed, false);
        outcome?;
        assert_books_balance(testbed, &wallet).await?;
        let history = wallet.history().await?;
        let charges = history.iter().filter(|it| matches!(it.event, Event::Call { .. })).count();
        assert_eq!([testbed.runs("all").await?, charges as u64], [8 * CALLS * round; 2]);
        if searches(testbed).await? == before {
            return Ok(());
        }
    }
    anyhow::bail!("calls waited until they timed out")
}

async fn two_lines() -> Result<(Testbed, [Line; 2])> {
    let testbed = common::start(Shape { relays: 2, ..Shape::default() }).await;
    let relays = testbed.urls(NodeRole::Relay);
    let [a, b] = [Line::to(&relays[0])?, Line::to(&relays[1])?];
    testbed.wallet("w", "20").await?;
    Cli(testbed.scratch("w")).run(&["gateways", "--relay", &a.url, "--relay", &b.url]).await?;
    Ok((testbed, [a, b]))
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_go_round_a_silent_relay_and_run_once_when_it_wakes() -> Result<()> {
    let (mut testbed, [line, _]) = two_lines().await?;
    let fault = |_: &mut _, is_on| if is_on { line.stall() } else { line.resume() };
    is_passed_unsearched(&mut testbed, fault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_go_round_a_frozen_gateway_and_run_once_when_it_thaws() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let fault = |testbed: &mut Testbed, is_on| {
        testbed.process("gateway-0").signal(if is_on { Signal::STOP } else { Signal::CONT });
    };
    is_passed_unsearched(&mut testbed, fault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn no_job_leaves_for_a_home_whose_region_is_silent() -> Result<()> {
    let mut testbed = common::start(Shape::default().with_homes()).await;
    super::homes::until_open(&testbed, 3).await?;
    testbed.wallet("w", "20").await?;
    let fault = |testbed: &mut Testbed, is_on| {
        testbed.process("relay-1").signal(if is_on { Signal::STOP } else { Signal::CONT });
    };
    is_passed_unsearched(&mut testbed, fault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wallet_whose_own_line_stalls_sends_nothing_twice() -> Result<()> {
    let (testbed, lines) = two_lines().await?;
    let (wallet, padding) = (warm(&testbed).await?, "long ".repeat(8000));
    let carried = || {
        lines
            .iter()
            .map(|it| it.up.carried.load(std::sync::atomic::Ordering::Relaxed))
            .sum::<usize>()
    };
    let start = carried();
    crowd(&wallet, &padding).await?;
    let usual = carried() - start;
    // A slow machine may silence one relay alone, which is worth a hedge.
    eventually("a crowd is sent once", async || {
        let before = carried();
        lines.iter().for_each(Line::stall);
        let resume = async {
            tokio::time::sleep(Duration::from_millis(700)).await;
            lines.iter().for_each(Line::resume);
        };
        tokio::join!(crowd(&wallet, &padding), resume).0?;
        Ok((carried() - before < usual + usual / 4).then_some(()))
    })
    .await
}
