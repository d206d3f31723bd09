//! Relays, gateways and regions that fall silent under new calls.

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use quietmeter::local::{Program, Shape, Signal};
use quietmeter_deploy::{NodeRole, OutsideRelay, Topology};
use quietmeter_protocol::SilentHomes;
use quietmeter_wallet::{Options, limits};
use tokio_util::task::AbortOnDropHandle;

use super::homes::{spends_at, until_open};
use super::line::Line;
use super::stand_in::{Act, StandIn};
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
async fn jobs_reach_a_home_whose_only_relay_is_silent_by_another_region() -> Result<()> {
    let mut testbed = common::start(Shape::default().with_homes()).await;
    until_open(&testbed, 3).await?;
    testbed.wallet("w", "20").await?;
    let fault = |testbed: &mut Testbed, is_on| {
        testbed.process("relay-1").signal(if is_on { Signal::STOP } else { Signal::CONT });
    };
    is_passed_unsearched(&mut testbed, fault).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_relay_names_a_silent_home_and_a_request_waits_for_that() -> Result<()> {
    let mut testbed = common::start(Shape::default().with_homes()).await;
    let list = until_open(&testbed, 3).await?;
    let home = list.open().find(|it| it.region == "r1").expect("each region has one").name;
    let relays = testbed.urls(NodeRole::Relay);
    let listen = async |relay: &String| {
        let mut known = SilentHomes::default();
        // A slow machine may have other homes named meanwhile.
        while !known.0.contains(&home) {
            let reply = fetch::get(&format!("{relay}{}?unless={known}", SilentHomes::PATH)).await;
            let Ok(reply) = reply else { continue };
            known = SilentHomes::read(str::from_utf8(reply.body())?);
        }
        anyhow::Ok(())
    };
    let freeze = async {
        for name in ["store-1", "store-4", "store-7"] {
            testbed.process(name).signal(Signal::STOP);
        }
    };
    let heard = try_join_all(relays.iter().map(listen));
    tokio::join!(biased; tokio::time::timeout(quietmeter_testkit::PATIENCE, heard), freeze).0??;
    Ok(())
}

/// What a relay does with a `request` whose word on silent homes is this.
fn saying(word: &str, request: &http::Request<Bytes>) -> Act {
    let (unchanged, word) = (format!("unless={word}"), Bytes::from(word.to_owned()));
    match request.uri() {
        it if it.path() != SilentHomes::PATH => Act::Pass,
        it if it.query() == Some(&unchanged) => Act::Late(Duration::from_secs(1), word),
        _ => Act::Reply(200, word),
    }
}

fn says(relay: &StandIn, word: &str) {
    let word = word.to_owned();
    relay.rule(move |request| saying(&word, request));
}

/// The queries of the requests for that word since the last time. A spend's own question has none.
fn queries(relay: &StandIn) -> Vec<Option<String>> {
    let targets = relay.take().into_iter().map(|seen| seen.request.uri().clone());
    targets
        .filter(|it| it.path() == SilentHomes::PATH)
        .map(|it| it.query().map(Into::into))
        .collect()
}

/// Three regions, whose listed relays are stand-ins, and the home of the second.
async fn regions_behind_stand_ins() -> Result<(Testbed, Vec<StandIn>, u64)> {
    let mut relays = Vec::new();
    let list_stand_ins = |topology: &mut Topology| {
        for node in Vec::from_iter(topology.with_role(NodeRole::Relay).cloned()) {
            let start = || tokio::runtime::Handle::current().block_on(StandIn::to(&node.url()));
            let relay = tokio::task::block_in_place(start).expect("it can listen");
            let (url, operator, region) = (relay.url.clone(), "a test".into(), Some(node.region));
            topology.relays.push(OutsideRelay { url, operator, run_by_provider: false, region });
            says(&relay, "");
            relays.push(relay);
        }
    };
    let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    let testbed =
        Testbed::start_with(program, Shape::default().with_homes(), list_stand_ins).await?;
    let list = until_open(&testbed, 3).await?;
    let home = u64::from(list.open().find(|it| it.region == "r1").expect("it has one").name);
    Ok((testbed, relays, home))
}

/// A new wallet that pays by those `relays`, and keeps its lookout for as long as the task lives.
async fn running(
    testbed: &Testbed,
    name: &str,
    relays: &[StandIn],
) -> Result<(Wallet, AbortOnDropHandle<Infallible>)> {
    testbed.wallet(name, "20").await?;
    let flags = relays.iter().flat_map(|it| ["--relay", &it.url]);
    Cli(testbed.scratch(name)).run(&Vec::from_iter(["gateways"].into_iter().chain(flags))).await?;
    let wallet = Wallet::open(&testbed.scratch(name))?;
    let warm = wallet.clone();
    Ok((wallet, AbortOnDropHandle::new(tokio::spawn(async move { warm.keep_warm().await }))))
}

#[tokio::test(flavor = "multi_thread")]
async fn offers_with_no_home_leave_a_relay_that_has_outlived_its_gateways() -> Result<()> {
    let (testbed, relays, home) = regions_behind_stand_ins().await?;
    let padding = "long ".repeat(4000);
    // A slow machine may take as long as the timeout does.
    for round in 1..=8 {
        // The second relay swallows the calls, which alone are long, and names its home once it has had one.
        let swallowed_at = Arc::new(OnceLock::new());
        let (since, named) = (swallowed_at.clone(), home.to_string());
        relays[1].rule(move |request| match request.body().len() > 16 << 10 {
            true => (since.get_or_init(Instant::now), Act::Freeze).1,
            false => saying(since.get().map_or("", |_| &named), request),
        });
        // The lanes of a new wallet's first calls have no homes.
        let (wallet, _warm) = running(&testbed, &format!("w{round}"), &relays[..2]).await?;
        crowd(&wallet, &padding).await?;
        let is_early = swallowed_at.get().is_some_and(|at| at.elapsed() < limits::SILENCE);
        let history = wallet.history().await?;
        let charges = history.iter().filter(|it| matches!(it.event, Event::Call { .. })).count();
        assert_eq!([testbed.runs("all").await?, charges as u64], [CALLS * round, CALLS]);
        if is_early {
            return Ok(());
        }
    }
    anyhow::bail!("calls waited until they timed out")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_call_asks_first_only_for_a_named_home_and_believes_only_that_homes_relay() -> Result<()>
{
    let (testbed, relays, home) = regions_behind_stand_ins().await?;
    let (wallet, _warm) = running(&testbed, "w", &relays).await?;

    let started_there = async || spends_at(&testbed, 1, &["early", "waited"]).await;
    let pay_there = async || {
        let before = started_there().await?;
        eventually("a call starts at that home", async || {
            crowd(&wallet, "").await?;
            Ok((started_there().await? > before).then_some(()))
        })
        .await
    };
    pay_there().await?;
    assert!(relays.iter().flat_map(queries).all(|it| it.is_some()), "a call asked for no reason");

    [0, 2].into_iter().for_each(|at| says(&relays[at], &home.to_string()));
    let heard = Some(format!("unless={home}"));
    let is_heard = || relays.iter().any(|it| queries(it).contains(&heard));
    eventually("the wallet has heard", async || Ok(is_heard().then_some(()))).await?;
    pay_there().await?;
    assert!(queries(&relays[1]).contains(&None), "no call asked first");

    says(&relays[1], &home.to_string());
    let before = started_there().await?;
    eventually("a call has been turned away", async || {
        crowd(&wallet, "").await?;
        Ok(queries(&relays[1]).contains(&None).then_some(()))
    })
    .await?;
    assert_eq!(started_there().await?, before);
    assert_books_balance(&testbed, &wallet).await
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
