//! Caps, reserves and the queue of calls that wait for money.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use quietmeter::local::Shape;
use quietmeter_protocol::api::PRICES_PATH;
use quietmeter_wallet::{Error, Options};
use tokio::time::timeout;

use super::stand_in::{Act, StandIn, spend_in};
use super::*;

/// Far less than the nine minutes that a call may wait.
const AT_LAST: Duration = Duration::from_secs(180);

/// At $4 for a million tokens.
fn chat_up_to(tokens: u32, prompt: &str) -> Result<Request> {
    Ok(Request::post(CHAT, quietmeter::local::chat(prompt, tokens))?)
}

async fn served(wallet: &Wallet, request: &Request) -> Result<Receipt> {
    let mut answer = wallet.call(request).await?;
    ensure!(answer.status == 200, "the answer has status {}", answer.status);
    answer.bytes().await?;
    Ok(answer.receipt().await?)
}

fn capped(testbed: &Testbed, name: &str, max_day: &str) -> Result<Wallet> {
    let options = Options { max_day: Some(max_day.parse()?), parallel: true, ..Options::default() };
    Ok(Wallet::open_with(&testbed.scratch(name), options)?)
}

#[tokio::test]
async fn a_reserve_that_is_no_tier_does_not_give_the_length_of_the_prompt() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let nearly_empty = testbed.wallet("nearly empty", "0.25").await?;
    testbed.wallet("w", "20").await?;
    let options = Options { max_call: Some("0.25".parse()?), ..Options::default() };
    let per_call = Wallet::open_with(&testbed.scratch("w"), options)?;
    let mut reserves = BTreeSet::new();
    for wallet in [nearly_empty, per_call, capped(&testbed, "w", "0.25")?] {
        for length in [10, 300] {
            let request = chat_up_to(30_000, &"x".repeat(length))?;
            reserves.insert(served(&wallet, &request).await?.reserve.nanos());
        }
    }
    assert_eq!(reserves, [DOLLAR / 5].into());
    Ok(())
}

#[tokio::test]
async fn processes_that_share_a_wallet_keep_to_the_days_cap_together() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    for _ in 0..3 {
        fund(&testbed, &wallet, "1").await?;
    }
    let has_all = async || Ok((wallet.balance().await?.lanes == 4).then_some(()));
    eventually("each process can have a lane", has_all).await?;
    let options = Options { max_day: Some("0.05".parse()?), ..Options::default() };
    let request = chat_up_to(10_000, "[sim tokens=10000]")?;
    let mut processes = Vec::new();
    for _ in 0..4 {
        let process = Wallet::open_with(&testbed.scratch("w"), options.clone())?;
        served(&process, &chat_up_to(1, "loads the proving key")?).await?;
        processes.push(process);
    }
    let outcomes = join_all(processes.iter().map(|it| served(it, &request))).await;
    assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    assert!(testbed.operator.audit().await?.charged <= (DOLLAR / 20).into());
    Ok(())
}

#[tokio::test]
async fn the_reserve_of_an_interrupted_call_does_not_use_up_the_day() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let wallet = capped(&testbed, "w", "0.15")?;
    for has_arrived in [true, false] {
        let (seen, mut is_seen) = tokio::sync::mpsc::unbounded_channel();
        stand_in.rule(move |request| match request.uri() == CHAT && seen.send(()).is_ok() {
            true if !has_arrived => Act::Freeze,
            _ => Act::Pass,
        });
        let interrupted = chat_up_to(20_000, "[sim mark=first delay=2s]")?;
        tokio::select! {
            ended = wallet.call(&interrupted) => ended.map(drop)?,
            ran = async { is_seen.recv().await; until_runs(&testbed, "first", 1).await } => ran?,
        }
        drop(is_seen);
        timeout(AT_LAST, served(&wallet, &chat_up_to(20_000, "next")?)).await??;
    }
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn cheap_calls_do_not_starve_a_dear_one() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "20").await?;
    let (wallet, ended) = (capped(&testbed, "w", "0.35")?, AtomicUsize::new(0));
    // Each reserves $0.10, and the dear one $0.30.
    let agent = async |number| -> Result<()> {
        loop {
            let prompt = format!("[sim delay={}ms]", 2000 + 370 * number);
            served(&wallet, &chat_up_to(16_000, &prompt)?).await?;
            ended.fetch_add(1, Ordering::Relaxed);
        }
    };
    let dear = async {
        let are_busy = async || Ok((ended.load(Ordering::Relaxed) > 2).then_some(()));
        eventually("the agents are at work", are_busy).await?;
        timeout(AT_LAST, served(&wallet, &chat_up_to(64_000, "dear")?)).await?
    };
    tokio::select! {
        failed = try_join_all((0..5).map(agent)) => failed.map(drop),
        served = dear => served.map(drop),
    }
}

#[tokio::test]
async fn calls_share_a_failed_fetch_of_the_prices() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let wallet = Wallet::open(&testbed.scratch("w"))?;
    stand_in.rule(|it| if it.uri() == PRICES_PATH { Act::Freeze } else { Act::Pass });
    let outcomes = timeout(AT_LAST, join_all((0..30).map(|_| pay(&wallet, "hello")))).await?;
    outcomes.into_iter().for_each(|outcome| assert_fails_with(outcome, "it did not reply"));
    Ok(())
}

#[tokio::test]
async fn a_call_does_not_try_every_lane_while_no_spend_is_answered() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    for _ in 0..7 {
        fund(&testbed, &wallet, "1").await?;
    }
    let has_all = async || Ok((wallet.balance().await?.lanes == 8).then_some(()));
    eventually("the deposits arrive", has_all).await?;
    stand_in.rule(|it| if spend_in(it).is_some() { Act::LoseRequest } else { Act::Pass });
    // Its tier is all that a lane holds, so it needs a merge first.
    let dear = Request::post("/v1/images/generations", r#"{"model":"sim","prompt":"a","n":10}"#)?;
    let failure: Error = timeout(AT_LAST, wallet.call(&dear)).await?.err().context("served")?;
    assert!(failure.is_transient(), "{failure}");
    let spends = stand_in.take().into_iter().filter_map(|seen| spend_in(&seen.request));
    assert!(BTreeSet::from_iter(spends.map(|it| it.claim.nullifier.0.to_string())).len() <= 2);
    Ok(())
}
