//! Replies that break off, lack a refund ticket or are not read, and what the app sees of them.

use std::time::Duration;

use quietmeter::local::Shape;
use quietmeter_protocol::api::{REFUND_HEADER, RESUME_PATH};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::line::Line;
use super::slow_lines::behind_a_line;
use super::stand_in::{Act, StandIn};
use super::*;

const SPEECH: &str = "/v1/audio/speech";

/// For 1,600 bytes of sound from each character.
fn speech(mark: &str) -> String {
    let input = format!("[sim mark={mark}] {}", "a".repeat(1000));
    serde_json::json!({"model": "sim", "voice": "a", "input": input}).to_string()
}

pub async fn as_an_sdk(url: &str, path: &str, body: &str, tries: u32) -> Result<Response<Bytes>> {
    let request = http::Request::post(format!("{url}{path}"))
        .header("content-type", "application/json")
        .header("x-stainless-retry-count", tries);
    fetch::send(request.body(body.to_owned().into())?).await
}

pub async fn sent_in_http_1_0(url: &str, path: &str, body: &str) -> std::io::Result<TcpStream> {
    let mut socket = TcpStream::connect(("127.0.0.1", port_of(url))).await?;
    let head = "Host: localhost\r\nContent-Type: application/json\r\nContent-Length";
    let request = format!("POST {path} HTTP/1.0\r\n{head}: {}\r\n\r\n{body}", body.len());
    socket.write_all(request.as_bytes()).await.map(|()| socket)
}

/// Writes all of a request before it reads, and reads until the connection ends.
async fn in_http_1_0(url: &str, path: &str, body: &str) -> std::io::Result<Vec<u8>> {
    let mut socket = sent_in_http_1_0(url, path, body).await?;
    let mut reply = Vec::new();
    socket.read_to_end(&mut reply).await.map(|_| reply)
}

/// Breaks the line after so many further `bytes` of `work`. It then stalls while the gateways restart on empty
/// disks, so that none can resume the answer.
async fn losing<T>(
    testbed: &mut Testbed,
    line: &Line,
    bytes: usize,
    work: impl Future<Output = T>,
) -> Result<T> {
    *line.down.breaks_after.lock().unwrap() = Some(bytes);
    *line.down.stalls_after.lock().unwrap() = Some(bytes);
    let restart = async {
        eventually("the line breaks", async || Ok(line.is_stalled().then_some(()))).await?;
        let names = ["gateway-0", "gateway-1"];
        names.into_iter().for_each(|name| testbed.process(name).kill());
        for name in names {
            std::fs::remove_dir_all(testbed.process(name).data_dir.join("parked"))?;
            testbed.process(name).start()?;
        }
        line.resume();
        testbed.until_healthy().await
    };
    let (outcome, restarted) = tokio::join!(work, restart);
    restarted.map(|()| outcome)
}

/// Loses the answers on `path`, and spares the wallet its search for them.
fn lose_answers(stand_in: &StandIn, path: &'static str) {
    let gone = r#"{"error":{"code":"answer_gone","message":"gone","retryable":false}}"#;
    stand_in.rule(move |request| match request.uri().path() {
        RESUME_PATH => Act::Reply(410, gone.into()),
        asked if asked == path => Act::LoseAnswer,
        _ => Act::Pass,
    });
}

#[track_caller]
pub fn assert_is_final(reply: &Response<Bytes>) {
    assert_eq!(reply.status(), 502);
    assert_eq!(reply.headers()["x-should-retry"], "false");
}

#[tokio::test]
async fn an_sdk_does_not_pay_again_for_a_reply_that_was_cut() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (_, line) = behind_a_line(&testbed).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    assert_eq!(post(&url, &chat("warm"), &[]).await?.status(), 200);

    let (long, began) = ("7".repeat(3_000_000), std::time::Instant::now());
    let mut reply =
        losing(&mut testbed, &line, 700_000, as_an_sdk(&url, "/echo", &long, 0)).await?;
    // A busy machine may outlast the hold.
    if reply.is_err() && began.elapsed() >= Duration::from_secs(3) {
        reply = as_an_sdk(&url, "/echo", &long, 1).await;
    }
    assert_is_final(&reply?);

    // Sound is passed on as it comes, so the error has to wait for the repeat.
    let sound = speech("sound");
    assert!(
        losing(&mut testbed, &line, 700_000, as_an_sdk(&url, SPEECH, &sound, 0)).await?.is_err()
    );
    assert_is_final(&as_an_sdk(&url, SPEECH, &speech("sound"), 1).await?);
    assert_eq!(testbed.runs("sound").await?, 1);
    assert_eq!(as_an_sdk(&url, SPEECH, &speech("sound"), 0).await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn a_client_that_does_not_number_its_tries_does_not_pay_again() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (_, line) = behind_a_line(&testbed).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let send = async |path: &str, body: String| {
        fetch::send(http::Request::post(format!("{url}{path}")).body(body.into())?).await
    };
    assert_eq!(post(&url, &chat("warm"), &[]).await?.status(), 200);

    assert!(losing(&mut testbed, &line, 700_000, send(SPEECH, speech("sound"))).await?.is_err());
    assert_eq!(send(SPEECH, speech("other")).await?.status(), 200);
    assert_eq!(send(SPEECH, speech("sound")).await?.status(), 400);
    assert_eq!(testbed.runs("sound").await?, 1);
    // The app has now been told, so it means to pay again.
    assert_eq!(send(SPEECH, speech("sound")).await?.status(), 200);

    // It has the start of a model's stream, and its user may ask anew at once.
    let mut stream: Value = serde_json::from_str(&chat("[sim tokens=9000]"))?;
    (stream["stream"], stream["max_tokens"]) = (true.into(), 9000.into());
    assert!(losing(&mut testbed, &line, 200_000, send(CHAT, stream.to_string())).await?.is_err());
    assert_eq!(send(CHAT, stream.to_string()).await?.status(), 200);
    Ok(())
}

#[tokio::test]
async fn a_client_that_repeats_after_a_502_does_not_pay_again() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let line = Line::to(&stand_in.url)?;
    wallet_via(&testbed, "w", &[&line.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let echo = async |body: &str| {
        let request = http::Request::post(format!("{url}/echo"));
        let request = request.header("content-type", "application/json");
        fetch::send(request.body(body.to_owned().into())?).await.map(|reply| reply.status())
    };
    assert_eq!(echo("warm").await?, 200);

    // A busy machine may outlast the hold, and the app then sees a reset.
    let long = format!("[sim mark=cut] {}", "7".repeat(3_000_000));
    let cut = losing(&mut testbed, &line, 700_000, echo(&long)).await?;
    assert!(!cut.is_ok_and(|status| status != 502));
    assert_eq!(echo(&long).await?, 400);
    assert_eq!(testbed.runs("cut").await?, 1);

    lose_answers(&stand_in, "/echo");
    assert_eq!(echo("[sim mark=lost]").await?, 502);
    stand_in.rule(|_| Act::Pass);
    assert_eq!(echo("[sim mark=lost]").await?, 400);
    assert_eq!(testbed.runs("lost").await?, 1);
    assert_eq!(echo("[sim mark=lost]").await?, 200);
    Ok(())
}

/// LangChain sends each try as an SDK's first, and viem gives each a new id.
#[tokio::test]
async fn a_repeat_is_known_whatever_its_number_or_its_json_rpc_id() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let rpc = |id: u32| {
        format!(r#"{{"jsonrpc":"2.0","id":{id},"method":"sim_work","params":["[sim mark=rpc]"]}}"#)
    };
    let asked = chat("[sim mark=chat]");
    for (mark, path, first, repeat) in
        [("chat", CHAT, &asked, &asked), ("rpc", "/rpc", &rpc(8), &rpc(9))]
    {
        lose_answers(&stand_in, path);
        assert_is_final(&as_an_sdk(&url, path, first, 0).await?);
        stand_in.rule(|_| Act::Pass);
        assert_eq!(as_an_sdk(&url, path, repeat, 0).await?.status(), 400, "{mark}");
        assert_eq!(testbed.runs(mark).await?, 1);
        assert_eq!(as_an_sdk(&url, path, repeat, 0).await?.status(), 200);
    }
    Ok(())
}

#[tokio::test]
async fn a_job_whose_reply_the_gateway_lost_is_not_run_again_by_a_repeat() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let job = "[sim mark=job fail=drop]";
    assert_is_final(&as_an_sdk(&url, "/echo", job, 0).await?);
    assert_eq!(as_an_sdk(&url, "/echo", job, 0).await?.status(), 400);
    assert_eq!(testbed.runs("job").await?, 1);

    // One that the backend turned away has cost nothing, and may be sent again at once.
    for _ in 0..2 {
        assert_is_final(&as_an_sdk(&url, "/echo", "[sim mark=refused fail=401]", 0).await?);
    }
    assert_eq!(testbed.runs("refused").await?, 2);
    Ok(())
}

#[tokio::test]
async fn json_on_a_slow_line_flows_and_is_paid_for_once_if_it_is_cut() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (_, line) = behind_a_line(&testbed).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    assert_eq!(post(&url, &chat("warm"), &[]).await?.status(), 200);
    let long = format!("[sim mark=slow] {}", "7".repeat(3_000_000));
    *line.down.rate.lock().unwrap() = Some(50_000);
    let (mut app, mut start) = (sent_in_http_1_0(&url, "/echo", &long).await?, [0; 4096]);
    app.read_exact(&mut start).await?;
    assert!(start.starts_with(b"HTTP/1.0 200"));

    // Most of the reply has yet to cross the line.
    assert!(losing(&mut testbed, &line, 100_000, app.read_to_end(&mut Vec::new())).await?.is_err());
    assert!(in_http_1_0(&url, "/echo", &long).await?.starts_with(b"HTTP/1.0 400"));
    assert_eq!(testbed.runs("slow").await?, 1);
    Ok(())
}

#[tokio::test]
async fn a_large_document_that_is_not_read_yet_keeps_no_lane_and_is_not_lost() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, large) = (testbed.wallet("w", "1").await?, vec![b'7'; 12 << 20]);
    let mut unread = wallet.call(&Request::post("/echo", large.clone())?).await?;
    pay(&wallet, "next").await?;
    assert!(unread.bytes().await? == large);
    assert_eq!(unread.receipt().await?.charge.nanos(), FEE + 1_000_000);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_cut_reply_does_not_look_whole_in_http_1_0() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let (_, line) = behind_a_line(&testbed).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    assert!(in_http_1_0(&url, SPEECH, &speech("whole")).await?.len() > 1_600_000);
    let cut =
        losing(&mut testbed, &line, 700_000, in_http_1_0(&url, SPEECH, &speech("cut"))).await?;
    let cut = cut.map(|reply| reply.len());
    assert_eq!(cut.map_err(|it| it.kind()), Err(std::io::ErrorKind::ConnectionReset));
    Ok(())
}

#[tokio::test]
async fn an_app_that_sends_too_much_before_it_reads_gets_its_refusal() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    testbed.wallet("w", "1").await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let reply = in_http_1_0(&url, "/echo", &"7".repeat(33 << 20)).await?;
    assert!(reply.starts_with(b"HTTP/1.0 413"));
    Ok(())
}

/// That is how a gateway answers when the store is out of reach at settlement.
#[tokio::test]
async fn a_backends_error_without_a_ticket_reaches_the_app_with_its_receipt() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    stand_in.rule(|request| match request.uri().path() {
        "/echo" => Act::Alter(|reply| drop(reply.headers_mut().remove(REFUND_HEADER))),
        _ => Act::Pass,
    });
    let reply = as_an_sdk(&url, "/echo", "[sim mark=bare fail=400]", 0).await?;
    assert_eq!((reply.status().as_u16(), testbed.runs("bare").await?), (400, 1));
    let receipt = format!("{url}{}", reply.headers()["quietmeter-receipt"].to_str()?);
    let receipt: serde_json::Value = serde_json::from_slice(fetch::get(&receipt).await?.body())?;
    assert_eq!(receipt["cost"], FEE);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn an_answer_that_is_not_read_does_not_keep_the_only_lane() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let streamed = chat("unread").replacen('{', r#"{"stream":true,"#, 1);
    let mut unread = wallet.call(&Request::post(CHAT, streamed)?).await?;
    timeout(Duration::from_secs(120), Cli(testbed.scratch("w")).call("next")).await??;
    assert!(unread.bytes().await?.ends_with(b"data: [DONE]\n\n"));
    assert!(unread.receipt().await?.charge.nanos() > FEE);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn the_ticket_at_the_end_of_an_answer_that_is_read_late_is_taken_in() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let streamed = chat("late").replacen('{', r#"{"stream":true,"#, 1);
    let mut unread = wallet.call(&Request::post(CHAT, streamed)?).await?;
    // The wallet lets go of it after 5 s.
    tokio::time::sleep(Duration::from_secs(7)).await;
    unread.bytes().await?;
    let charge = unread.receipt().await?.charge.nanos();
    let history = wallet.history().await?;
    assert!(history.iter().any(|it| it.amount == charge && it.model.is_some()), "{history:?}");
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_free_route_may_be_slow_and_may_fail_in_its_own_words() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let model = Request::new(http::Method::GET, "/v1/models/sim", &Default::default(), "".into())?;
    let for_the_model = |act: fn() -> Act| {
        stand_in.rule(move |it| if it.uri() == "/v1/models/sim" { act() } else { Act::Pass })
    };
    for_the_model(|| {
        Act::Alter(|reply| {
            *reply.status_mut() = http::StatusCode::NOT_FOUND;
            reply.headers_mut().insert("content-type", "text/html".parse().unwrap());
        })
    });
    assert_eq!(wallet.call(&model).await?.status, 404);
    for_the_model(|| Act::After(Box::pin(tokio::time::sleep(Duration::from_secs(13)))));
    assert_eq!(wallet.call(&model).await?.status, 200);
    Ok(())
}

#[tokio::test]
async fn speech_flows_though_a_balancer_hides_how_it_is_sent() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let line = Line::to(&testbed.gateways()[0])?;
    *line.down.hides.lock().unwrap() = Some("x-accel-buffering");
    wallet_via(&testbed, "w", &[&line.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let mut app = sent_in_http_1_0(&url, SPEECH, &speech("endless pace=600s")).await?;
    let mut status = [0; 12];
    timeout(Duration::from_secs(120), app.read_exact(&mut status)).await??;
    assert_eq!(&status, b"HTTP/1.0 200");
    Ok(())
}

#[tokio::test]
async fn a_repeat_that_differs_is_known_by_its_idempotency_key() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    let echo = async |key: &str, time: u32| {
        let request = http::Request::post(format!("{url}/echo")).header("idempotency-key", key);
        let body = format!("[sim mark={key}] sent at {time}");
        fetch::send(request.body(body.into())?).await.map(|reply| reply.status())
    };
    lose_answers(&stand_in, "/echo");
    assert_eq!(echo("order", 1).await?, 502);
    stand_in.rule(|_| Act::Pass);
    assert_eq!(echo("other", 1).await?, 200);
    echo("order", 2).await?;
    assert_eq!(testbed.runs("order").await?, 1);
    Ok(())
}

/// Has the first spend for `/echo` vanish, and then nothing get through.
fn go_down_under_a_call(stand_in: &StandIn) {
    let mut is_down = false;
    stand_in.rule(move |request| {
        is_down |= request.uri().path() == "/echo";
        if is_down { Act::LoseRequest } else { Act::Pass }
    });
}

#[tokio::test]
async fn a_call_that_never_arrived_has_its_repeat_served() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    let (_proxy, url) = Cli(testbed.scratch("w")).serve("127.0.0.1:0", &[]).await?;
    go_down_under_a_call(&stand_in);
    assert_is_final(&as_an_sdk(&url, "/echo", "[sim mark=late]", 0).await?);
    stand_in.rule(|_| Act::Pass);
    assert_eq!(as_an_sdk(&url, "/echo", "[sim mark=late]", 1).await?.status(), 200);
    assert_eq!(testbed.runs("late").await?, 1);
    Ok(())
}

#[tokio::test]
async fn the_balance_brings_back_the_reserve_of_a_call_that_never_arrived() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let stand_in = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&stand_in.url]).await?;
    go_down_under_a_call(&stand_in);
    let lost = wallet.call(&Request::post("/echo", "")?).await.map(drop);
    assert!(matches!(lost, Err(quietmeter_wallet::Error::Uncollected)), "{lost:?}");
    stand_in.rule(|_| Act::Pass);
    assert_eq!(wallet.balance().await?.pending, 0);
    assert_books_balance(&testbed, &wallet).await
}
