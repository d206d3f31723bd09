//! Gateways as real processes: races, lost majorities, crashes and the root window.

use crate::common;

use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use quietmeter::fetch;
use quietmeter::local::{Program, Shape};
use quietmeter_deploy::Credit;
use quietmeter_lab::{CHAT, Lane, Terms, Testbed, chat, eventually};
use quietmeter_protocol::api::{Code, ErrorBody, HEADS_PATH, PAYOUT_PATH, REFUNDS_PATH};
use quietmeter_protocol::{Claim, Head, Money, PayoutReply, ROOT_WINDOW, SignedHead};
use serde_json::json;

use common::until_gateways_are_current;

#[tokio::test]
async fn one_proof_at_two_gateways_runs_once_and_has_one_ticket() -> Result<()> {
    const LANES: usize = 25;
    const RACES: usize = 1000;
    let testbed = &common::start(Shape::default()).await;
    let lanes = stream::iter(testbed.lanes(LANES).await?).enumerate();
    let (gateways, head) = (&testbed.gateways(), testbed.head().await?);
    let race_all = async |(number, mut lane): (usize, Lane)| {
        let mut charged = 0;
        for turn in 0..RACES / LANES {
            let mark = format!("{number}-{turn}");
            let body = chat(&format!("[sim mark={mark}]"));
            let terms = Terms { head, reserve: "1".parse()?, split: false };
            let spend = lane.spend(&testbed.mint, terms, CHAT, body.as_bytes());
            let at_both =
                || try_join_all(gateways.iter().map(|to| testbed.settle(to, &spend, &body)));
            let tickets = [at_both().await?, at_both().await?].concat();
            assert!(tickets.iter().all(|ticket| ticket.to_bytes() == tickets[0].to_bytes()));
            assert_eq!(testbed.runs(&mark).await?, 1, "race {mark}");
            charged += u128::from(lane.redeem(&testbed.mint, &tickets[0])?.charge.nanos());
        }
        anyhow::Ok(charged)
    };
    let charges: Vec<_> = lanes.map(race_all).buffer_unordered(LANES).try_collect().await?;
    assert_eq!(testbed.all_runs().await?, RACES as u64);
    assert_eq!(testbed.operator.audit().await?.charged, charges.iter().sum::<u128>());
    Ok(())
}

#[tokio::test]
async fn without_a_majority_the_backend_sees_nothing() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (mut lane, body) = (testbed.lanes(1).await?.remove(0), chat("hello"));
    let spend = testbed.spend(&mut lane, &body).await?;
    until_gateways_are_current(&testbed).await?;
    for name in ["store-0", "store-1"] {
        testbed.process(name).kill();
    }
    for gateway in testbed.gateways() {
        let reply = fetch::pay(&format!("{gateway}{CHAT}"), &spend, &body).await?;
        assert_eq!(
            (reply.status().as_u16(), fetch::refusal(&reply)),
            (503, Some(Code::ShardUnavailable))
        );
        assert!(reply.headers().contains_key("retry-after"));
    }
    assert_eq!(testbed.all_runs().await?, 0);
    let readyz = format!("http://{}/readyz", testbed.process("gateway-0").node.admin);
    let says_so = async || Ok((fetch::get(&readyz).await?.status() == 503).then_some(()));
    eventually("the gateway is not ready", says_so).await?;

    for name in ["store-0", "store-1"] {
        testbed.process(name).start()?;
    }
    testbed.until_healthy().await?;
    let ticket = testbed.settle(&testbed.gateways()[0], &spend, &body).await?;
    // A claim that reached one replica may be recovered without running. It then costs nothing.
    let charge = lane.redeem(&testbed.mint, &ticket)?.charge;
    assert_eq!(testbed.all_runs().await?, u64::from(charge > Money::ZERO));
    Ok(())
}

#[tokio::test]
async fn a_gateway_killed_mid_call_strands_nothing() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let body = chat("[sim delay=1h]");
    let spend = testbed.spend(&mut lane, &body).await?;
    until_gateways_are_current(&testbed).await?;
    let url = format!("{}{CHAT}", gateways[0]);
    let crash = async {
        eventually("it runs", async || Ok((testbed.all_runs().await? == 1).then_some(()))).await?;
        testbed.process("gateway-0").kill();
        anyhow::Ok(())
    };
    let call = async {
        let reply = fetch::pay(&url, &spend, &body).await;
        assert!(reply.is_err(), "the call ended before the crash: {reply:?}");
    };
    tokio::join!(call, crash).1?;

    let (nullifier, epoch) = (spend.claim.nullifier.0, spend.claim.epoch);
    let look_up = format!("{}{REFUNDS_PATH}{nullifier}?epoch={epoch}", gateways[1]);
    let ticket = eventually("the other gateway has the refund", async || {
        let reply = fetch::get(&look_up).await?;
        assert_ne!(fetch::refusal(&reply), Some(Code::NotSpent));
        Ok(fetch::ticket(&reply).ok())
    })
    .await?;
    assert_eq!(lane.redeem(&testbed.mint, &ticket)?.charge, Money::ZERO);
    testbed.process("gateway-0").start()?;
    testbed.until_healthy().await?;
    assert_eq!(testbed.settle(&gateways[0], &spend, &body).await?, ticket);
    assert_eq!((testbed.all_runs().await?, testbed.operator.audit().await?.open_claims), (1, 0));
    Ok(())
}

#[tokio::test]
async fn a_gateway_out_of_connections_refuses_before_it_claims() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let (program, binary) = (scratch.path().join("limited"), env!("CARGO_BIN_EXE_quietmeter"));
    std::fs::write(&program, format!("#!/bin/sh\nulimit -n 600\nexec '{binary}' \"$@\"\n"))?;
    std::fs::set_permissions(&program, PermissionsExt::from_mode(0o700))?;
    let mut testbed = Testbed::start(Program::at(&program), Shape::default()).await?;
    let (mut lane, body) = (testbed.lanes(1).await?.remove(0), chat("hello"));
    let (spend, gateway) = (testbed.spend(&mut lane, &body).await?, testbed.gateways().remove(0));

    // Half the descriptors are spare, and each caller needs two of the rest.
    let node = testbed.process("gateway-0").node.clone();
    let (address, readyz) = (node.address.to_string(), format!("http://{}/readyz", node.admin));
    let until_readyz = async |status: u16| {
        let says = async || Ok((fetch::get(&readyz).await?.status() == status).then_some(()));
        eventually("/readyz tells the truth", says).await
    };
    let (mut crowd, wait) = (Vec::new(), "[sim delay=1h]");
    let terms = Terms { head: testbed.head().await?, reserve: "1".parse()?, split: false };
    for mut lane in testbed.lanes(600 / 4).await? {
        let spend = lane.spend(&testbed.mint, terms, "/echo", wait.as_bytes()).to_authorization();
        let mut socket = tokio::net::TcpStream::connect(&address).await?;
        let head = format!(
            "POST /echo HTTP/1.1\r\ncontent-type: application/json\r\nauthorization: {spend}"
        );
        let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{wait}", wait.len());
        tokio::io::AsyncWriteExt::write_all(&mut socket, request.as_bytes()).await?;
        // One at a time, until one is turned away. The cluster's relay may hold a few places.
        let is_answered = || socket.try_read(&mut [0]).is_ok();
        let runs = async || anyhow::Ok(testbed.all_runs().await? > crowd.len() as u64);
        let fate =
            async || Ok(if is_answered() { Some(false) } else { runs().await?.then_some(true) });
        if eventually("it runs or is refused", fate).await? {
            crowd.push(socket);
        }
    }
    let running = crowd.len() as u64;
    assert!((140..=150).contains(&running), "{running}");
    until_readyz(503).await?;
    let mut silent = tokio::net::TcpStream::connect(&address).await?;
    let reply = fetch::pay(&format!("{gateway}{CHAT}"), &spend, &body).await?;
    assert_eq!(fetch::refusal(&reply), Some(Code::Overloaded));
    let unasked = tokio::io::AsyncReadExt::read(&mut silent, &mut [0]).await?;
    assert_eq!(unasked, 0, "a refusal that comes before its request breaks HTTP clients");
    assert_eq!(
        (testbed.all_runs().await?, testbed.operator.audit().await?.open_claims),
        (running, running)
    );
    drop(crowd);
    until_readyz(200).await?;
    testbed.settle(&gateway, &spend, &body).await?;
    assert_eq!(testbed.all_runs().await?, running + 1);
    Ok(())
}

/// The refusal, if any, of a fresh spend under `head`. An error means that nothing listens.
async fn attempt(
    testbed: &Testbed,
    lane: &mut Lane,
    gateway: &str,
    head: Head,
) -> Result<Option<Code>> {
    let (terms, body) = (Terms { head, reserve: "1".parse()?, split: false }, chat("hello"));
    let spend = lane.spend(&testbed.mint, terms, CHAT, body.as_bytes());
    let reply = fetch::pay(&format!("{gateway}{CHAT}"), &spend, &body).await?;
    if reply.status() == 200 {
        lane.redeem(&testbed.mint, &fetch::ticket(&reply)?).expect("the ticket is right");
    }
    Ok(fetch::refusal(&reply))
}

#[tokio::test]
async fn every_gateway_takes_the_last_64_roots_from_its_first_answer_on() -> Result<()> {
    let credit = Credit { root_interval: Duration::from_millis(20), ..Credit::default() };
    let mut testbed = common::start(Shape { credit, ..Shape::default() }).await;
    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let mut heads = vec![testbed.head().await?];
    for _ in 0..ROOT_WINDOW {
        testbed.lanes(1).await?;
        heads.push(testbed.head().await?);
    }
    heads.reverse();
    assert_eq!(heads[0].height - heads[64].height, 64);

    for (index, gateway) in gateways.iter().enumerate() {
        eventually("the newest root arrives", async || {
            let refusal = attempt(&testbed, &mut lane, gateway, heads[0]).await?;
            assert!(matches!(refusal, None | Some(Code::RootUnknown)), "{refusal:?}");
            Ok(refusal.is_none().then_some(()))
        })
        .await?;
        for is_restarted in [false, true] {
            if is_restarted {
                let process = testbed.process(&format!("gateway-{index}"));
                process.kill();
                process.start()?;
            }
            let first_answer =
                async || Ok(attempt(&testbed, &mut lane, gateway, heads[63]).await.ok());
            assert_eq!(eventually("the gateway listens", first_answer).await?, None);
            assert_eq!(attempt(&testbed, &mut lane, gateway, heads[0]).await?, None);
            assert_eq!(
                attempt(&testbed, &mut lane, gateway, heads[64]).await?,
                Some(Code::StaleRoot)
            );
            let served = fetch::get(&format!("{gateway}{HEADS_PATH}")).await?;
            assert_eq!(served.body().len(), ROOT_WINDOW * SignedHead::BYTES);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_deposit_is_spendable_everywhere_within_three_seconds_of_its_root() -> Result<()> {
    let testbed = common::start(Shape { gateways: 3, ..Shape::default() }).await;
    let (mut lane, head) = (testbed.lanes(1).await?.remove(0), testbed.head().await?);
    let published = std::time::Instant::now();
    for gateway in testbed.gateways() {
        // Only a refusal of a request that was sent late counts, so a slow test cannot fail this.
        loop {
            let sent = published.elapsed();
            let Some(refusal) = attempt(&testbed, &mut lane, &gateway, head).await? else { break };
            assert!(
                refusal == Code::RootUnknown && sent < Duration::from_secs(3),
                "{refusal:?} at {sent:?}"
            );
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_reply_without_usage_is_charged_by_estimate_and_counted() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let body = chat("[sim usage=off]");
    let spend = testbed.spend(&mut lane, &body).await?;
    let ticket = testbed.settle(&gateways[0], &spend, &body).await?;
    let base_fee_and_input = 1_000 + 1_000 * body.len().div_ceil(4) as u64;
    assert!(lane.redeem(&testbed.mint, &ticket)?.charge.nanos() > base_fee_and_input);

    let url = format!("http://{}/metrics", testbed.process("gateway-0").node.admin);
    eventually("the estimate is counted", async || {
        let page = String::from_utf8(fetch::get(&url).await?.body().to_vec())?;
        Ok(page.contains("quietmeter_gateway_calls_total{basis=\"estimated\"} 1\n").then_some(()))
    })
    .await
}

#[tokio::test]
async fn a_rush_of_deposits_leaves_an_earlier_root_in_the_window() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let (before, began) = (testbed.head().await?, Instant::now());
    try_join_all((0..2 * ROOT_WINDOW).map(|_| testbed.lanes(1))).await?;
    let roots = testbed.head().await?.height - before.height;
    let intervals = began.elapsed().div_duration_f64(Credit::default().root_interval);
    assert!(roots as f64 <= intervals + 2.0, "{roots} roots in {intervals} intervals");
    until_gateways_are_current(&testbed).await?;
    assert_eq!(attempt(&testbed, &mut lane, &gateways[0], before).await?, None);
    Ok(())
}

#[tokio::test]
async fn one_claim_that_is_proved_for_a_call_and_a_payout_gets_only_one_of_them() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.operator.open_payouts().await?;
    let (gateways, mut lanes) = (testbed.gateways(), testbed.lanes(66).await?);
    until_gateways_are_current(&testbed).await?;
    let (head, mut served, mut paid_out) = (testbed.head().await?, 0, 0);
    let send = async |gateway: usize, claim: Claim, target: &str, body: String| {
        let spend = testbed.mint.spend(claim, &head, target, body.as_bytes());
        loop {
            let url = format!("{}{target}", gateways[gateway]);
            let request = http::Request::post(url).header("content-type", "application/json");
            let request = request.header("authorization", spend.to_authorization());
            let reply = fetch::send(request.body(body.clone().into())?).await?;
            match serde_json::from_slice::<ErrorBody>(reply.body()).map(|it| it.error.code) {
                Ok(code) if code.retryable() => tokio::task::yield_now().await,
                code => return anyhow::Ok((code.ok(), reply.into_body())),
            }
        }
    };
    for (number, lane) in lanes.iter_mut().enumerate() {
        let terms = Terms { head, reserve: "1".parse()?, split: false };
        let claim = lane.spend(&testbed.mint, terms, CHAT, b"").claim;
        let call = || send(0, claim, CHAT, chat("hello"));
        let cash = |claim| send(1, claim, PAYOUT_PATH, json!({"payee": "p"}).to_string());
        let (called, cashed) = match number % 3 {
            0 => (call().await?, cash(claim).await?),
            1 => tokio::try_join!(call(), cash(claim))?,
            _ => cash(claim).await.map(async |cashed| anyhow::Ok((call().await?, cashed)))?.await?,
        };
        if called.0.is_none() {
            assert_eq!((cashed.0, number % 3 < 2), (Some(Code::AlreadySpent), true));
            served += 1;
            continue;
        }
        assert_eq!((called.0, cashed.0, number % 3 > 0), (Some(Code::PaidOut), None, true));
        let larger = cash(Claim { reserve: "900".parse()?, salt: 1, ..claim }).await?;
        assert_eq!(larger, cashed, "the amount is the record's");
        let PayoutReply { voucher, .. } = serde_json::from_slice(&cashed.1)?;
        paid_out += u128::from(voucher.amount().nanos());
    }
    assert_eq!(testbed.operator.audit().await?.paid_out, paid_out);

    // Only the calls were charged, and the counters have yet to show the last few of them.
    let (name, audit) =
        ("quietmeter_gateway_charged_nano_dollars_total", testbed.operator.audit().await?);
    assert_eq!(audit.spends, lanes.len() as u64);
    let shown = testbed.metric("gateway-0", &format!("{name}{{model=\"sim\"}}")).await?;
    assert_eq!(shown as u128, audit.charged / served * (served / 20 * 20));

    let claim = testbed.spend(&mut testbed.lanes(1).await?[0], "").await?.claim;
    let odd = Claim { reserve: "0.015".parse()?, ..claim };
    let refused = send(0, odd, PAYOUT_PATH, json!({"payee": "p"}).to_string()).await?;
    assert_eq!(refused.0, Some(Code::InvalidRequest));
    let spend = testbed.mint.spend(claim, &head, PAYOUT_PATH, br#"{"payee":"mine"}"#);
    let stolen = http::Request::post(format!("{}{PAYOUT_PATH}", gateways[0]))
        .header("content-type", "application/json")
        .header("authorization", spend.to_authorization());
    assert_eq!(fetch::send(stolen.body(r#"{"payee":"thief"}"#.into())?).await?.status(), 400);
    assert_eq!(testbed.operator.audit().await?.paid_out, paid_out);
    Ok(())
}
