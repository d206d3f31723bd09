//! `wallet serve`, as an app would use it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use quietmeter::local::Shape;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::*;

fn streamed(prompt: &str) -> String {
    chat(prompt).replacen('{', r#"{"stream":true,"#, 1)
}

fn error_of(reply: &Response<Bytes>) -> (u16, String, &str) {
    let body: Value = serde_json::from_slice(reply.body()).unwrap();
    let retry = reply.headers()["x-should-retry"].to_str().unwrap();
    (reply.status().as_u16(), body["error"]["code"].as_str().unwrap().into(), retry)
}

#[tokio::test]
async fn sixty_three_calls_pass_one_that_is_stuck() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    // Enough for 100 of these calls, so that lanes must be split with little to spare.
    let (wallet, cli) = (testbed.wallet("w", "0.3").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let mut calls = JoinSet::new();
    let mut start = || {
        // At a fixed price, so that hanging up ends the call.
        let stuck =
            http::Request::post(format!("{url}/echo")).body("[sim mark=long delay=9m]".into());
        calls.spawn(fetch::send(stuck.unwrap()));
    };
    start();
    until_runs(&testbed, "long", 1).await?;
    let began = Instant::now();
    (0..63).for_each(|_| start());
    until_runs(&testbed, "long", 64).await?;
    let fees = fees(&wallet).await?;
    println!(
        "63 more calls reached the backend in {:?}, for {fees} base fees in all",
        began.elapsed()
    );
    assert!(fees <= 80, "{fees} fees");

    eventually("only the calls' reserves are pending", async || {
        let (balance, pending) = cli.balance().await?;
        let all = balance + pending + fees_paid(&wallet).await?;
        Ok(((all, pending) == (300_000_000, 192_000_000)).then_some(()))
    })
    .await?;
    let ended = async || {
        let history = wallet.history().await?;
        anyhow::Ok(history.iter().filter(|entry| matches!(entry.event, Event::Call { .. })).count())
    };
    // A call holds its whole lane, so the 64 may hold nearly all of the money.
    fund(&testbed, &wallet, "0.1").await?;
    until_gateways_are_current(&testbed).await?;
    cli.call("from another process").await?;
    assert_eq!(ended().await?, 1, "it waited for a stuck call");
    // The app hangs up on all of them, and the proxy alone collects the refunds.
    calls.shutdown().await;
    let collected = async || Ok((ended().await? == 65).then_some(()));
    eventually("the refunds are collected", collected).await?;
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn events_are_passed_on_as_they_come_and_without_the_ticket() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let reply = post(&url, &streamed("whole"), &[("authorization", "Bearer unused")]).await?;
    let text = str::from_utf8(reply.body())?;
    assert!(text.ends_with("}\n\ndata: [DONE]\n\n") && !text.contains("quietmeter"), "{text}");
    assert_eq!(reply.headers()["x-accel-buffering"], "no");
    assert!(wallet.history().await?.iter().any(|it| matches!(it.event, Event::Call { .. })));

    // This stream would take a quarter of an hour, so its first events cannot have waited for its end.
    let body = streamed("[sim tokens=900 pace=1s]");
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await?;
    let head = format!(
        "POST {CHAT} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    stream.write_all((head + &body).as_bytes()).await?;
    let (mut lines, mut events) = (BufReader::new(stream).lines(), 0);
    while events < 2 {
        let line = tokio::time::timeout(Duration::from_secs(120), lines.next_line()).await??;
        events += usize::from(line.context("the stream ended")?.starts_with("data: "));
    }
    drop(lines);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn the_proxy_refuses_pages_keeps_caps_and_queues_for_money() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = Wallet::init(&testbed.scratch("w"), Setup::new(testbed.gateways())).await?;
    let cli = Cli(testbed.scratch("w"));
    assert_fails_with(
        cli.run(&["serve", "--listen", "0.0.0.0:0"]).await,
        "could spend the balance",
    );
    let options =
        ["--allow-origin", "https://app.example", "--max-call", "0.02", "--max-day", "$0.027"];
    let (_proxy, url) = cli.serve("127.0.0.1:0", &options).await?;
    let hello = chat("hello");
    assert!(str::from_utf8(fetch::get(&format!("{url}/v1/models")).await?.body())?.contains("sim"));
    assert_eq!(
        error_of(&post(&url, &hello, &[]).await?),
        (402, "insufficient_funds".into(), "false")
    );

    fund(&testbed, &wallet, "0.035").await?;
    for (header, code) in [
        (("origin", "https://evil.example"), "origin_not_allowed"),
        (("host", "evil.example"), "host_not_allowed"),
    ] {
        assert_eq!(error_of(&post(&url, &hello, &[header]).await?), (403, code.into(), "false"));
    }
    let dear = hello.replace("1000", "6000");
    assert_eq!(error_of(&post(&url, &dear, &[]).await?), (402, "cap_reached".into(), "false"));
    assert_eq!(error_of(&post(&url, "[]", &[]).await?), (400, "invalid_request".into(), "false"));
    // The proxy takes a deposit in, and draws a purse, as soon as it sees one.
    assert!(testbed.operator.audit().await?.charged <= (PAGE + 3 * FEE).into());
    assert!(!wallet.history().await?.iter().any(|it| matches!(it.event, Event::Call { .. })));
    let allowed = post(&url, &hello, &[("origin", "https://app.example")]).await?;
    assert_eq!(allowed.status(), 200);
    assert_eq!(allowed.headers()["access-control-allow-origin"], "https://app.example");

    // Their reserves are three times the balance and nearly four times the day's cap.
    let slow = chat("[sim delay=100ms]");
    let replies = try_join_all((0..10).map(|_| post(&url, &slow, &[]))).await?;
    assert!(replies.iter().all(|reply| reply.status() == 200));
    let costly = chat("[sim tokens=1000]");
    let replies = try_join_all((0..8).map(|_| post(&url, &costly, &[]))).await?;
    let refused: Vec<_> =
        replies.iter().filter(|reply| reply.status() != 200).map(error_of).collect();
    assert_eq!(refused, vec![(402, "cap_reached".into(), "false"); 2]);
    assert!(testbed.operator.audit().await?.charged <= 27_000_000);
    assert_books_balance(&testbed, &wallet).await
}

/// Makes `calls` calls, eight at a time, while the proxy is killed at random moments. Other kills hit
/// one-shot commands on the same directory.
async fn calls_amid_kills(calls: usize, calls_per_kill: usize) -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let before = time_signing(&wallet).await?;
    let (done, mut rng, mut kills) = (Arc::new(AtomicUsize::new(0)), StdRng::seed_from_u64(4), 0);
    while done.load(Ordering::Relaxed) < calls {
        let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
        let app = |app: usize| {
            let (url, done) = (url.clone(), done.clone());
            let prompt = format!("[sim tokens={} delay={}ms]", 10 + 40 * app, 10 * app);
            let body = if app.is_multiple_of(2) { chat(&prompt) } else { streamed(&prompt) };
            tokio::spawn(async move {
                while let Ok(reply) = post(&url, &body, &[]).await {
                    assert_eq!(reply.status(), 200, "{:?}", reply.body());
                    done.fetch_add(1, Ordering::Relaxed);
                }
            })
        };
        let apps: Vec<_> = (0..8).map(app).collect();
        let goal = done.load(Ordering::Relaxed) + rng.random_range(0..2 * calls_per_kill);
        eventually(
            "calls go on",
            async || Ok((done.load(Ordering::Relaxed) >= goal).then_some(())),
        )
        .await?;
        let mut one_shot = cli
            .command(&["call", CHAT, "--data", &chat("killed")])
            .stdout(Stdio::null())
            .spawn()?;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..400))).await;
        proxy.kill().await?;
        one_shot.kill().await?;
        kills += 1;
        join_all(apps).await.into_iter().collect::<Result<(), _>>()?;
    }
    assert_books_balance(&testbed, &wallet).await?;
    let (fees, lanes) = (fees(&wallet).await?, wallet.balance().await?.lanes);
    let (state, charged) =
        (cli.0.join("state").metadata()?.len(), testbed.operator.audit().await?.charged);
    let after = time_signing(&wallet).await?;
    println!(
        "{done:?} calls, {kills} kills, {fees} base fees, {charged} charged, {lanes} lanes, state of {state} bytes"
    );
    println!(
        "a spend took {:?} before and {:?} after, and has {} bytes",
        before.0, after.0, after.1
    );
    assert_eq!(before.1, after.1);
    Ok(())
}

/// The median time of a spend, and the length of its header.
async fn time_signing(wallet: &Wallet) -> Result<(Duration, usize)> {
    let (request, mut times) = (Request::post(CHAT, chat("timed"))?, Vec::new());
    for _ in 0..5 {
        let began = Instant::now();
        let length = wallet.sign(&request).await?.to_authorization().len();
        times.push((began.elapsed(), length));
        wallet.cancel().await?;
    }
    times.sort();
    Ok(times[2])
}

#[tokio::test]
async fn killing_the_wallet_loses_nothing() -> Result<()> {
    calls_amid_kills(60, 6).await
}

#[tokio::test]
#[ignore = "makes 10,000 real proofs"]
async fn ten_thousand_calls_with_kills() -> Result<()> {
    calls_amid_kills(10_000, 50).await
}
