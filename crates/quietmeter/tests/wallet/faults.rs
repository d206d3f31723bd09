//! Gateways that die, freeze or lose messages.

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::Credit;
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::REFUND_HEADER;
use quietmeter_wallet::Error;

use super::stand_in::{Act, StandIn, call_in, spend_in};
use super::*;

#[tokio::test]
async fn lost_messages_never_make_a_call_pay_twice() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let no_ticket = |reply: &mut Response<Bytes>| drop(reply.headers_mut().remove(REFUND_HEADER));
    let false_ticket = |reply: &mut Response<Bytes>| {
        let mut ticket: RefundTicket = fetch::ticket(reply).unwrap();
        ticket.refund.amount = quietmeter_protocol::Money::ZERO;
        reply.headers_mut().insert(REFUND_HEADER, ticket.to_string().parse().unwrap());
    };
    let stale = r#"{"error":{"code":"stale_root","message":"old","retryable":false}}"#;
    for (mark, act) in [
        ("lost", Act::LoseRequest),
        ("resumed", Act::LoseReply),
        ("frozen", Act::Freeze),
        ("balancer", Act::Reply(502, "<html>".into())),
        ("stale", Act::Reply(400, stale.into())),
        ("bare", Act::Alter(no_ticket)),
        ("false", Act::Alter(false_ticket)),
    ] {
        stand_in.next_spend(act);
        let receipt = pay(&wallet, &format!("[sim mark={mark}]")).await.context(mark)?;
        assert!(receipt.charge < receipt.reserve);
        assert_eq!(testbed.runs(mark).await?, 1, "{mark}");
    }
    stand_in.next_spend(Act::LoseAnswer);
    let lost = wallet.call(&Request::post(CHAT, chat("[sim mark=reply]"))?).await;
    assert!(matches!(lost, Err(Error::AnswerLost(_))));
    assert_eq!((testbed.runs("reply").await?, fees(&wallet).await?), (1, OPENING_FEES));
    assert_books_balance(&testbed, &wallet).await
}

/// An outage that outlasts the epoch leaves the last offer stale, with no time left for another.
#[tokio::test]
async fn a_call_that_gives_up_on_a_stale_root_is_to_be_retried() -> Result<()> {
    // Short epochs make the proxy's waits for the next heads short.
    let credit = Credit { epoch: Duration::from_secs(4), ..Credit::default() };
    let testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let stale = r#"{"error":{"code":"stale_root","message":"old","retryable":false}}"#;
    stand_in.rule(|request| spend_in(request).map_or(Act::Pass, |_| Act::Reply(400, stale.into())));
    let refusal = post(&url, &chat("[sim mark=stale]"), &[]).await?;
    assert_eq!(refusal.status(), 503);
    assert_eq!(refusal.headers()["x-should-retry"], "true");

    stand_in.rule(|_| Act::Pass);
    assert_eq!(post(&url, &chat("[sim mark=stale]"), &[]).await?.status(), 200);
    assert_eq!(testbed.runs("stale").await?, 1);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_call_outlives_its_gateway_and_is_charged_once() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    testbed.process("gateway-1").kill();
    let caller = wallet.clone();
    let call = tokio::spawn(async move { pay(&caller, "[sim mark=cut delay=5s]").await });
    until_runs(&testbed, "cut", 1).await?;
    testbed.process("gateway-0").kill();
    testbed.process("gateway-1").start()?;
    let receipt = call.await??;
    assert_eq!(testbed.runs("cut").await?, 2);
    let charged = fees_paid(&wallet).await? + receipt.charge.nanos();
    assert_eq!(
        (testbed.operator.audit().await?.charged, fees(&wallet).await?),
        (charged.into(), OPENING_FEES)
    );
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_job_whose_gateway_dies_is_not_sent_again() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    testbed.process("gateway-1").kill();
    let (caller, job) = (wallet.clone(), Request::post("/echo", "[sim mark=job delay=40s]")?);
    let call = tokio::spawn(async move { caller.call(&job).await.map(drop) });
    until_runs(&testbed, "job", 1).await?;
    testbed.process("gateway-0").kill();
    testbed.process("gateway-1").start()?;
    let outcome = call.await?;
    assert_eq!(testbed.runs("job").await?, 1);
    assert!(outcome.as_ref().is_err_and(|cause| !cause.is_transient()));
    assert_fails_with(outcome, "may have run");
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn an_answer_ends_when_its_gateway_falls_silent_for_good() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    testbed.process("gateway-1").kill();
    let mut body: Value = serde_json::from_str(&chat("[sim tokens=900 pace=1s]"))?;
    body["stream"] = true.into();
    let mut answer = wallet.call(&Request::post(CHAT, body.to_string())?).await?;
    // As after a power cut, the connection is neither answered nor closed.
    testbed.process("gateway-0").signal(Signal::STOP);
    testbed.process("gateway-1").start()?;
    let rest = tokio::time::timeout(Duration::from_secs(240), answer.bytes()).await?;
    assert!(matches!(rest, Err(Error::Interrupted(_))));
    testbed.process("gateway-0").kill();
    assert_eq!(answer.receipt().await?.charge.nanos(), 0);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_lane_on_a_dead_shard_does_not_block_the_others() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let down = r#"{"error":{"code":"shard_unavailable","message":"down","retryable":true}}"#;
    let mut stuck = None;
    stand_in.rule(move |request| match call_in(request).map(|spend| spend.claim.nullifier) {
        Some(it) if *stuck.get_or_insert(it) == it => Act::Reply(503, down.into()),
        _ => Act::Pass,
    });
    pay(&wallet, "by another lane").await?;
    stand_in.rule(|_| Act::Pass);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_spend_is_on_disk_before_a_gateway_sees_it() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (dir, (report, copies)) = (testbed.scratch("w"), std::sync::mpsc::channel());
    stand_in.rule(move |request| {
        if let Some(spend) = call_in(request) {
            report.send((spend.claim, std::fs::read(dir.join("state")).unwrap())).unwrap();
        }
        Act::Pass
    });
    futures_util::future::try_join_all((0..4).map(|_| pay(&wallet, "[sim delay=100ms]"))).await?;
    // Purses are saved as base64, so the state is sought at each of its three alignments.
    let is_saved = |(claim, file): (quietmeter_protocol::Claim, Vec<u8>)| {
        let (file, state) = (String::from_utf8_lossy(&file).into_owned(), claim.state.as_bytes());
        (0..3).any(|skipped| file.contains(&URL_SAFE_NO_PAD.encode(&state[skipped..][..27])))
    };
    let saved = Vec::from_iter(copies.try_iter().map(is_saved));
    assert!(saved.len() >= 4 && !saved.contains(&false), "{saved:?}");
    Ok(())
}
