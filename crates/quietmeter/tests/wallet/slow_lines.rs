//! Lines that are slow, which must cost no answer, and lines that are dead, which must end the wait.

use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::NodeRole;
use quietmeter_wallet::Options;
use tokio::time::timeout;

use super::line::Line;
use super::stand_in::{Act, StandIn, call_in};
use super::*;

/// Far more than the wallet's limits add up to, and far less than the ten minutes of a backend.
pub const AT_LAST: Duration = Duration::from_secs(240);

/// A wallet that has made a call through a line to its only relay.
pub async fn behind_a_line(testbed: &Testbed) -> Result<(Wallet, Line)> {
    let line = Line::to(&testbed.urls(NodeRole::Relay)[0])?;
    testbed.wallet("w", "20").await?;
    Cli(testbed.scratch("w")).run(&["gateways", "--relay", &line.url]).await?;
    let options = Options { parallel: true, ..Options::default() };
    let wallet = Wallet::open_with(&testbed.scratch("w"), options)?;
    pay(&wallet, "warm").await?;
    Ok((wallet, line))
}

async fn echo(wallet: &Wallet, body: &str) -> Result<()> {
    let mut answer = wallet.call(&Request::post("/echo", body.to_owned())?).await?;
    let (status, echo) = (answer.status, answer.bytes().await?);
    ensure!(echo == body.as_bytes(), "the answer is not whole: {status}, {} bytes", echo.len());
    Ok(())
}

#[tokio::test]
async fn an_offer_that_its_look_up_overtakes_stays_open_and_brings_the_answer() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (release, held) = tokio::sync::watch::channel(0);
    stand_in.rule(move |request| {
        if call_in(request).is_none() {
            return Act::Pass;
        }
        release.send_modify(|offers| *offers += 1);
        let mut held = held.clone();
        let is_first = *held.borrow() == 1;
        // The first arrives once the second has left, and the second when the first is running.
        Act::After(Box::pin(async move {
            match is_first {
                true => drop(held.wait_for(|offers| *offers > 1).await),
                false => tokio::time::sleep(Duration::from_secs(2)).await,
            }
        }))
    });
    pay(&wallet, "[sim mark=late delay=5s]").await?;
    assert_eq!(testbed.runs("late").await?, 1);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_spend_that_is_stuck_on_one_connection_goes_by_another_and_runs_once() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, line) = behind_a_line(&testbed).await?;
    let warm = wallet.clone();
    let _warm =
        tokio_util::task::AbortOnDropHandle::new(tokio::spawn(
            async move { warm.keep_warm().await },
        ));
    pay(&wallet, "warm").await?;
    line.stall_the_open();
    pay(&wallet, "[sim mark=stuck]").await?;
    line.resume();
    assert_books_balance(&testbed, &wallet).await?;
    assert_eq!(testbed.runs("stuck").await?, 1);
    Ok(())
}

#[tokio::test]
async fn an_answer_that_crawls_in_long_after_its_call_was_settled_is_kept() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, line) = behind_a_line(&testbed).await?;
    // One sealed piece of this takes over 20 s, and shows nothing until it is whole.
    *line.down.rate.lock().unwrap() = Some(2_000);
    echo(&wallet, &"7".repeat(60_000)).await?;
    *line.down.rate.lock().unwrap() = None;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn uploads_that_share_a_slow_line_all_arrive() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, line) = behind_a_line(&testbed).await?;
    *line.up.rate.lock().unwrap() = Some(40_000);
    let photo = |number| format!("[sim mark=photo] {number} {}", "7".repeat(450_000));
    try_join_all(Vec::from_iter((0..4).map(photo)).iter().map(|it| echo(&wallet, it))).await?;
    assert_eq!(testbed.runs("photo").await?, 4);
    assert_books_balance(&testbed, &wallet).await
}

/// The proxy takes the request at once, and its line needs 40 s for it.
#[tokio::test]
async fn an_upload_whose_progress_a_proxy_hides_is_not_begun_again() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let port = port_of(&stand_in.url);
    let socks5 = Some(socks::start(move |_| port).await?.0);
    let setup = Setup { socks5, ..Setup::new(["http://gateway.invalid"]) };
    let wallet = Wallet::init(&testbed.scratch("w"), setup).await?;
    fund(&testbed, &wallet, "1").await?;
    let (offers, counted) = tokio::sync::watch::channel(0);
    stand_in.rule(move |request| {
        if request.uri() != "/echo" {
            return Act::Pass;
        }
        offers.send_modify(|offers| *offers += 1);
        Act::After(Box::pin(tokio::time::sleep(Duration::from_secs(40))))
    });
    echo(&wallet, &"7".repeat(400_000)).await?;
    assert_eq!(*counted.borrow(), 1);
    Ok(())
}

/// As in a tunnel that has one queue for all its connections, and needs 55 s for this upload.
#[tokio::test]
async fn an_upload_that_holds_up_every_other_request_keeps_its_answer() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let tunnel = StandIn::to(&testbed.gateways()[0]).await?;
    let (wallet, mut free_at) = (wallet_via(&testbed, "w", &[&tunnel.url]).await?, None);
    tunnel.rule(move |request| {
        let now = tokio::time::Instant::now();
        let turn = match free_at {
            None if request.uri() == "/echo" => *free_at.insert(now + Duration::from_secs(55)),
            None => now,
            Some(free_at) => free_at + Duration::from_secs(2),
        };
        Act::After(Box::pin(tokio::time::sleep_until(turn)))
    });
    echo(&wallet, &"7".repeat(400_000)).await
}

/// A wallet with a proxy and two relays, and the line to each. It has kept a connection to both.
async fn behind_a_proxy(testbed: &Testbed) -> Result<(Wallet, [Line; 2])> {
    let relay = &testbed.urls(NodeRole::Relay)[0];
    let lines = [Line::to(relay)?, Line::to(relay)?];
    let ports = [&testbed.gateways()[0], &lines[0].url, &lines[1].url].map(|url| port_of(url));
    let port = move |host: &str| ports[usize::from(host.as_bytes()[0] - b'a')];
    let socks5 = Some(socks::start(port).await?.0);
    let relays = vec!["http://b.invalid".into(), "http://c.invalid".into()];
    let setup = Setup { socks5, relays, ..Setup::new(["http://a.invalid"]) };
    let wallet = Wallet::init(&testbed.scratch("w"), setup).await?;
    fund(testbed, &wallet, "1").await?;
    pay(&wallet, "warm").await?;
    Ok((wallet, lines))
}

#[tokio::test]
async fn an_upload_behind_a_proxy_passes_a_silent_relay_before_its_connection_is_dead() -> Result<()>
{
    let testbed = common::start(Shape::default()).await;
    let (wallet, lines) = behind_a_proxy(&testbed).await?;
    lines.iter().for_each(|line| *line.up.stalls_after.lock().unwrap() = Some(50_000));
    let body = "7".repeat(400_000);
    let second_offer = async {
        let stalled = async || Ok(lines.iter().position(Line::is_stalled));
        let silent = eventually("the upload has stalled a line", stalled).await?;
        *lines[1 - silent].up.stalls_after.lock().unwrap() = None;
        let began = tokio::time::Instant::now();
        until_runs(&testbed, "passes", 1).await?;
        anyhow::Ok(began.elapsed())
    };
    let body = format!("[sim mark=passes] {body}");
    let ((), waited) = tokio::try_join!(echo(&wallet, &body), second_offer)?;
    assert!(waited < Duration::from_secs(29), "it waited for {waited:?}");
    Ok(())
}

/// The wait ends after ten minutes, which the tests of the wallet's `resume` show.
#[tokio::test]
async fn a_dead_line_holds_a_call_that_waits_and_an_answer_that_has_begun() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, line) = behind_a_line(&testbed).await?;
    let long = chat("[sim tokens=60 pace=1s]").replacen('{', r#"{"stream":true,"#, 1);
    let mut begun = wallet.call(&Request::post(CHAT, long)?).await?;
    let cut = async {
        until_runs(&testbed, "waits", 1).await?;
        line.stall();
        tokio::time::sleep(Duration::from_secs(75)).await;
        line.stall_the_open();
        anyhow::Ok(begun.bytes().await?)
    };
    let both = async { tokio::try_join!(pay(&wallet, "[sim mark=waits delay=60s]"), cut) };
    let (_, rest) = timeout(AT_LAST, both).await??;
    assert!(rest.ends_with(b"data: [DONE]\n\n") && testbed.runs("waits").await? == 1);
    Ok(())
}

#[tokio::test]
async fn an_answer_that_was_paid_first_outlasts_a_gateway_that_is_silent_for_long() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    // Only a caller that seems to take no trailers pays first.
    let line = Line::to(&testbed.gateways()[0])?;
    *line.up.hides.lock().unwrap() = Some("te: trailers");
    let wallet = wallet_via(&testbed, "w", &[&line.url]).await?;
    // More than the sockets hold.
    let mut answer = wallet.call(&Request::post("/echo", vec![b'7'; 30 << 20])?).await?;
    testbed.process("gateway-0").signal(Signal::STOP);
    let mut body = std::pin::pin!(answer.bytes());
    assert!(timeout(Duration::from_secs(60), &mut body).await.is_err(), "it was given up");
    testbed.process("gateway-0").signal(Signal::CONT);
    assert_eq!(timeout(AT_LAST, body).await??.len(), 30 << 20);
    Ok(())
}

#[tokio::test]
async fn a_model_may_think_for_longer_than_a_dead_line_is_waited_for() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let direct = wallet_via(&testbed, "direct", &[&testbed.gateways()[0]]).await?;
    let relayed = testbed.wallet("relayed", "1").await?;
    try_join_all([&direct, &relayed].map(|it| pay(it, "[sim delay=45s]"))).await.map(drop)
}
