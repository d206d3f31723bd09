//! Answers that outlive their relays and connections, and calls that end when their app leaves.

use std::time::Duration;

use futures_util::future::try_join_all;
use quietmeter::local::{Shape, Signal};
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::RESUME_TIME;
use quietmeter_wallet::Options;
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep};

use super::line::Line;
use super::slow_lines::behind_a_line;
use super::*;

fn streamed(prompt: &str) -> String {
    chat(prompt).replacen('{', r#"{"stream":true,"#, 1)
}

/// The text of a whole answer, streamed or not.
fn text_of(answer: &[u8]) -> Result<String> {
    if let Ok(reply) = serde_json::from_slice::<Value>(answer) {
        let text = reply["choices"][0]["message"]["content"].as_str();
        return Ok(text.with_context(|| reply.to_string())?.into());
    }
    let events =
        str::from_utf8(answer)?.strip_suffix("data: [DONE]\n\n").context("it has no end")?;
    let text = |data: &str| {
        let event: Value = data.parse()?;
        Ok(event["choices"][0]["delta"]["content"].as_str().unwrap_or_default().to_owned())
    };
    events.lines().filter_map(|line| line.strip_prefix("data: ")).map(text).collect()
}

/// `wallet run` with a command that ends with its input, and the proxy's URL.
async fn run(cli: &Cli) -> Result<(Child, String)> {
    let mut command = cli.command(&["run", "--", "sh", "-c", "echo $QUIETMETER_URL; cat"]);
    let mut run = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let url = BufReader::new(run.stdout.take().unwrap()).lines().next_line().await?;
    Ok((run, url.context("it ended")?))
}

/// Has `fault` strike the wallet `w` while each way to call has a stream that flows, a stream that has yet to
/// begin, and a plain reply to wait for.
async fn all_arrive_whole(
    mut testbed: Testbed,
    fault: impl AsyncFnOnce(&mut Testbed),
) -> Result<()> {
    let cli = Cli(testbed.scratch("w"));
    let wallet = Wallet::open_with(&cli.0, Options { parallel: true, ..Options::default() })?;
    let ((_serve, served), (_run, ran)) = (cli.serve("127.0.0.1:0", &[]).await?, run(&cli).await?);
    let bodies = [
        streamed("[sim mark=all tokens=120 pace=100ms]"),
        streamed("[sim mark=all delay=12s]"),
        chat("[sim mark=all delay=12s]"),
    ];
    let four_ways = async |body: &String| {
        let by_proxy = async |url| text_of(post(url, body, &[]).await?.body());
        let by_command =
            async { text_of(cli.run(&["call", CHAT, "--data", body]).await?.as_bytes()) };
        let by_library = async {
            text_of(&wallet.call(&Request::post(CHAT, body.clone())?).await?.bytes().await?)
        };
        tokio::try_join!(by_proxy(&served), by_proxy(&ran), by_command, by_library)
            .map(<[_; 4]>::from)
    };
    let strike = async {
        until_runs(&testbed, "all", 12).await?;
        fault(&mut testbed).await;
        // These begin after the fault, and show what the answers should be.
        try_join_all(bodies.iter().map(async |it| text_of(post(&served, it, &[]).await?.body())))
            .await
    };
    let (texts, expected) = tokio::try_join!(try_join_all(bodies.iter().map(four_ways)), strike)?;
    assert_eq!(texts, Vec::from_iter(expected.iter().map(|text| [(); 4].map(|()| text.clone()))));
    let history = wallet.history().await?;
    let charges = history.iter().filter(|entry| matches!(entry.event, Event::Call { .. })).count();
    assert_eq!((testbed.runs("all").await?, charges), (15, 15));
    assert_books_balance(&testbed, &wallet).await
}

/// Every call is on the first relay when that gets `signal`.
async fn past_a_relay(signal: Signal) -> Result<()> {
    let mut testbed = common::start(Shape { relays: 2, ..Shape::default() }).await;
    testbed.wallet("w", "20").await?;
    testbed.process("relay-1").kill();
    let fault = async |testbed: &mut Testbed| {
        testbed.process("relay-0").signal(signal);
        testbed.process("relay-1").start().unwrap();
    };
    all_arrive_whole(testbed, fault).await
}

#[tokio::test]
async fn answers_outlive_a_relay_that_is_killed() -> Result<()> {
    past_a_relay(Signal::KILL).await
}

#[tokio::test]
async fn answers_outlive_a_relay_that_is_frozen() -> Result<()> {
    past_a_relay(Signal::STOP).await
}

#[tokio::test]
async fn answers_outlive_a_relay_that_is_killed_while_their_gateway_drains() -> Result<()> {
    let mut testbed = common::start(Shape { relays: 2, ..Shape::default() }).await;
    testbed.wallet("w", "20").await?;
    ["relay-1", "gateway-1"].into_iter().for_each(|node| testbed.process(node).kill());
    let fault = async |testbed: &mut Testbed| {
        ["relay-1", "gateway-1"]
            .into_iter()
            .for_each(|node| testbed.process(node).start().unwrap());
        let unlinked =
            async || testbed.metric("gateway-0", "quietmeter_gateway_unlinked_gateways").await;
        eventually("they are linked", async || Ok((unlinked().await? == 0.0).then_some(())))
            .await
            .unwrap();
        testbed.process("gateway-0").signal(Signal::TERM);
        testbed.process("relay-0").kill();
    };
    all_arrive_whole(testbed, fault).await
}

#[tokio::test]
async fn a_direct_wallet_confirms_its_answers_so_that_none_is_parked() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateways = testbed.gateways();
    fund(&testbed, &wallet_via(&testbed, "w", &[&gateways[0], &gateways[1]]).await?, "20").await?;
    let cli = Cli(testbed.scratch("w"));
    let (_serve, served) = cli.serve("127.0.0.1:0", &[]).await?;
    for body in [chat("hi"), streamed("hi")] {
        text_of(post(&served, &body, &[]).await?.body())?;
        text_of(cli.run(&["call", CHAT, "--data", &body]).await?.as_bytes())?;
    }
    // An answer with no word is parked after five.
    sleep(Duration::from_secs(7)).await;
    for gateway in ["gateway-0", "gateway-1"] {
        assert_eq!(testbed.metric(gateway, "quietmeter_gateway_parked_bytes").await?, 0.0);
    }
    Ok(())
}

#[tokio::test]
async fn direct_answers_come_by_another_gateway_when_the_line_to_theirs_dies() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let [first, second] = [Line::to(&testbed.gateways()[0])?, Line::to(&testbed.gateways()[1])?];
    fund(&testbed, &wallet_via(&testbed, "w", &[&first.url, &second.url]).await?, "20").await?;
    second.set_refusing(true);
    let fault = async |_: &mut Testbed| {
        first.stall();
        second.set_refusing(false);
    };
    all_arrive_whole(testbed, fault).await
}

/// The relay takes each answer whole, so to the gateways all seem to have been delivered.
#[tokio::test]
async fn answers_outlive_a_line_to_their_relay_that_is_silent_for_long() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let line = Line::to(&testbed.urls(NodeRole::Relay)[0])?;
    testbed.wallet("w", "20").await?;
    Cli(testbed.scratch("w")).run(&["gateways", "--relay", &line.url]).await?;
    let fault = async |_: &mut Testbed| {
        line.set_refusing(true);
        line.stall_the_open();
        sleep(RESUME_TIME + Duration::from_secs(20)).await;
        line.set_refusing(false);
    };
    all_arrive_whole(testbed, fault).await
}

#[tokio::test]
async fn a_long_reply_is_whole_however_often_its_connection_breaks() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let line = Line::to(&testbed.gateways()[0])?;
    let direct = (wallet_via(&testbed, "direct", &[&line.url]).await?, line);
    let numbers = String::from_iter((0..400_000).map(|number| format!("{number} ")));
    for (runs, (wallet, line)) in (1..).zip([direct, behind_a_line(&testbed).await?]) {
        let (body, mut breaks) = (format!("[sim mark=long] {numbers}"), 0);
        *line.down.rate.lock().unwrap() = Some(4_000_000);
        let keep_breaking = async {
            loop {
                line.down.breaks_after.lock().unwrap().get_or_insert_with(|| {
                    breaks += 1;
                    500_000
                });
                sleep(Duration::from_millis(10)).await;
            }
        };
        let mut answer = wallet.call(&Request::post("/echo", body.clone())?).await?;
        tokio::select! {
            bytes = answer.bytes() => assert!(bytes? == body.as_bytes()),
            () = keep_breaking => {}
        }
        assert!(breaks > 2 && testbed.runs("long").await? == runs);
        assert_eq!(answer.receipt().await?.charge.nanos(), FEE + 1_000_000);
    }
    Ok(())
}

/// Each resume fetches again what was on its way, so too many would choke the line.
#[tokio::test]
async fn answers_that_crowd_a_slow_line_all_arrive_though_it_breaks() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, line) = behind_a_line(&testbed).await?;
    let body = format!("[sim mark=crowd delay=8s] {}", "7".repeat(100_000));
    let echo = async |_| {
        anyhow::Ok(wallet.call(&Request::post("/echo", body.clone())?).await?.bytes().await?)
    };
    let slow_down = async {
        until_runs(&testbed, "crowd", 32).await?;
        *line.down.rate.lock().unwrap() = Some(62_500);
        *line.down.breaks_after.lock().unwrap() = Some(600_000);
        Ok(())
    };
    let (answers, ()) = tokio::try_join!(try_join_all((0..32).map(echo)), slow_down)?;
    assert!(answers.iter().all(|answer| answer == body.as_bytes()));
    assert_eq!(testbed.runs("crowd").await?, 32);
    Ok(())
}

/// The reply is longer than all that the wallet reads ahead.
#[tokio::test]
async fn a_library_callers_pause_loses_nothing_though_its_relay_restarts() -> Result<()> {
    let mut testbed = common::start(Shape::default()).await;
    let wallet = testbed.wallet("w", "1").await?;
    let body = Vec::from_iter((0..24u32 << 20).map(|at| b'a' + (at % 23) as u8));
    let mut answer = wallet.call(&Request::post("/echo", body.clone())?).await?;
    sleep(Duration::from_secs(3)).await;
    testbed.process("relay-0").kill();
    testbed.process("relay-0").start()?;
    sleep(RESUME_TIME + Duration::from_secs(4)).await;
    assert!(answer.bytes().await? == body);
    assert_books_balance(&testbed, &wallet).await
}

fn signal(child: &Child, signal: Signal) -> Result<()> {
    Ok(quietmeter::local::signal(child.id().context("it has ended")?, signal)?)
}

/// A long reply outgrows its gateway's tail. A short one has left the gateway, which then forgets it.
#[tokio::test]
async fn a_command_that_is_suspended_for_long_keeps_its_answer() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let suspend = async |child: &Child, mark: &str| {
        until_runs(&testbed, mark, 1).await?;
        signal(child, Signal::STOP)?;
        sleep(Duration::from_secs(110)).await;
        signal(child, Signal::CONT)
    };
    let case = async |number: u8| {
        let [is_direct, is_run, is_long] = [1, 2, 4].map(|bit| number & bit != 0);
        let mark = format!("case{number}");
        match is_direct {
            true => wallet_via(&testbed, &mark, &[&testbed.gateways()[0]]).await?,
            false => testbed.wallet(&mark, "1").await?,
        };
        let (cli, file) = (Cli(testbed.scratch(&mark)), testbed.scratch(&format!("{mark}.body")));
        let mut body = format!("[sim mark={mark} delay=2s] ").into_bytes();
        body.extend(
            (0..if is_long { 20u32 << 20 } else { 1100 << 10 }).map(|at| b'a' + (at % 23) as u8),
        );
        let answer = if is_run {
            let (child, url) = run(&cli).await?;
            let request = http::Request::post(format!("{url}/echo")).body(body.clone().into())?;
            tokio::try_join!(fetch::send(request), suspend(&child, &mark))?.0.into_body().into()
        } else {
            std::fs::write(&file, &body)?;
            let mut call =
                cli.command(&["call", "/echo", "--data", &format!("@{}", file.display())]);
            let child = call.stdout(Stdio::piped()).spawn()?;
            suspend(&child, &mark).await?;
            child.wait_with_output().await?.stdout
        };
        ensure!(answer == body, "{mark}: {} of {} bytes came", answer.len(), body.len());
        Ok(())
    };
    try_join_all((0..8).map(case)).await.map(drop)
}

/// A bare hang-up would leave each running for [`RESUME_TIME`].
#[tokio::test]
async fn a_call_is_stopped_however_its_app_leaves() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "20").await?, Cli(testbed.scratch("w")));
    let endless = streamed("[sim tokens=900 pace=1s]");
    let calls = format!("{}/sim/calls", testbed.urls(NodeRole::Backend)[0]);
    let assert_stops = async |how: &str| {
        let began = Instant::now();
        let open =
            async || anyhow::Ok(serde_json::from_slice::<Value>(fetch::get(&calls).await?.body())?);
        eventually(how, async || Ok((open().await?["open"] == 0).then_some(()))).await?;
        ensure!(began.elapsed() < RESUME_TIME * 2 / 3, "the call ran on after {how}");
        Ok(())
    };
    let mut answer = wallet.call(&Request::post(CHAT, endless.clone())?).await?;
    answer.chunk().await?;
    drop(answer);
    assert_stops("a dropped answer").await?;

    let mut call =
        cli.command(&["call", CHAT, "--data", &endless]).stdout(Stdio::piped()).spawn()?;
    call.stdout.as_mut().unwrap().read_u8().await?;
    signal(&call, Signal::TERM)?;
    assert_eq!(std::os::unix::process::ExitStatusExt::signal(&call.wait().await?), Some(15));
    assert_stops("a signal to `call`").await?;

    let begin = async |url: &str| {
        let mut app = cut_replies::sent_in_http_1_0(url, CHAT, &endless).await?;
        app.read_u8().await.map(|_| app)
    };
    let (mut ran, url) = run(&cli).await?;
    drop(begin(&url).await?);
    ran.wait().await?;
    assert_stops("the end of `run`").await?;

    let (mut served, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let _app = begin(&url).await?;
    [Signal::TERM, Signal::INT].into_iter().try_for_each(|it| signal(&served, it))?;
    served.wait().await?;
    assert_stops("two signals to `serve`").await?;
    assert_books_balance(&testbed, &wallet).await
}
