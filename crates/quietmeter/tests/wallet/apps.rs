//! How an app is given the wallet, and what it and its user are told about money.

use quietmeter::local::{Program, Shape};
use quietmeter_deploy::Cluster;
use quietmeter_protocol::Provider;
use rustix::process::{Pid, Signal, kill_process};

use super::stand_in::StandIn;
use super::*;

fn text(bytes: &[u8]) -> &str {
    str::from_utf8(bytes).unwrap()
}

/// What a command prints on stdout and stderr, whether or not it succeeds.
async fn outputs(cli: &Cli, arguments: &[&str]) -> Result<(String, String)> {
    let output = cli.command(arguments).output().await?;
    Ok((text(&output.stdout).trim().into(), text(&output.stderr).into()))
}

#[tokio::test]
async fn run_lends_a_command_the_proxy_and_ends_as_that_does() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let script = "trap 'echo going on' INT; trap 'exit 7' TERM
        echo $OPENAI_BASE_URL $ANTHROPIC_BASE_URL $OPENAI_API_KEY $NO_PROXY
        while :; do sleep 0.05; done";
    let mut run = cli.command(&["run", "--", "sh", "-c", script]);
    run.env("OPENAI_API_KEY", "sk-real").env("no_proxy", "a.example").env_remove("NO_PROXY");
    let mut run = run.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
    let mut lines = BufReader::new(run.stdout.take().unwrap()).lines();
    let line = lines.next_line().await?.context("it ended")?;
    let url = line.split(' ').nth(1).context("no URL")?;
    let key = line.split(' ').nth(2).filter(|key| key.starts_with("qm-")).context("no key")?;
    assert_eq!(line, format!("{url}/v1 {url} {key} a.example,127.0.0.1"));

    let pid = Pid::from_raw(run.id().unwrap() as i32).unwrap();
    kill_process(pid, Signal::INT)?;
    assert_eq!(lines.next_line().await?.as_deref(), Some("going on"));
    // Whichever base URL an SDK was given, and whether or not it adds /v1 itself.
    for path in [CHAT, "/chat/completions", "/v1/v1/chat/completions", "/v1/echo"] {
        let request = http::Request::post(format!("{url}{path}")).body(chat("hello").into())?;
        assert_eq!(fetch::send(request).await?.status(), 200, "{path}");
    }
    assert_eq!(fetch::get(&format!("{url}/models")).await?.status(), 200);
    assert_eq!(fetch::get(&format!("{url}/v1/nothing")).await?.status(), 404);
    kill_process(pid, Signal::TERM)?;
    assert_eq!(run.wait().await?.code(), Some(7));
    assert!(fetch::get(url).await.is_err(), "the proxy outlived the command");

    for (words, code) in [(&["sh", "-c", "kill -9 $$"][..], 137), (&["no-such-program"], 127)] {
        assert_eq!(cli.command(&["run", "--"]).args(words).status().await?.code(), Some(code));
    }
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn beyond_loopback_the_proxy_needs_a_flag_a_cap_and_a_token() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let file = testbed.scratch("token");
    let needed: [&[&str]; 3] =
        [&["--allow-remote"], &["--max-day", "1"], &["--token-file", file.to_str().unwrap()]];
    for missing in needed {
        let mut words = vec!["serve", "--listen", "0.0.0.0:0"];
        words.extend(needed.iter().filter(|it| **it != missing).flat_map(|it| *it));
        assert_fails_with(cli.run(&words).await, missing[0]);
    }
    let (_proxy, url) = cli.serve("0.0.0.0:0", &needed.concat()).await?;
    let (url, token) = (url.replace("0.0.0.0", "127.0.0.1"), std::fs::read_to_string(&file)?);
    let (token, host) = (token.trim(), ("host", "host.docker.internal"));
    let bearer = format!("Bearer {token}");
    for (headers, status) in [
        (&[host][..], 401),
        (&[("authorization", "Bearer ")], 401),
        (&[("authorization", &bearer[..bearer.len() - 1])], 401),
        (&[host, ("authorization", &bearer)], 200),
        (&[host, ("x-api-key", token)], 200),
        (&[("x-api-key", token), ("origin", "https://app.example")], 403),
    ] {
        assert_eq!(post(&url, &chat("hello"), headers).await?.status(), status, "{headers:?}");
    }
    let history = wallet.history().await?;
    assert_eq!(history.iter().filter(|it| matches!(it.event, Event::Call { .. })).count(), 2);

    std::fs::write(&file, "\n")?;
    assert_fails_with(cli.run(&[&["serve"], needed[2]].concat()).await, "at least 16");
    Ok(())
}

#[tokio::test]
async fn every_wallet_says_where_to_pay_and_only_deposit_code_shows_a_code() -> Result<()> {
    let checkout = Some("https://pay.example/buy?code={code}".parse().unwrap());
    let provider = Provider { name: Some("Acme".into()), checkout };
    let testbed = common::start(Shape { provider, ..Shape::default() }).await;
    let gateways = testbed.gateways();
    let [relayed, direct] = ["relayed", "direct"].map(|name| Cli(testbed.scratch(name)));
    Wallet::init(&relayed.0, Setup::new(&gateways)).await?;
    Wallet::init(&direct.0, Setup::direct(&gateways)).await?;
    for cli in [&relayed, &direct] {
        let advice = "Buy credit from Acme at https://pay.example/buy";
        for command in ["call", "sign"] {
            let (_, said) = outputs(cli, &[command, CHAT, "--data", &chat("hello")]).await?;
            assert!(said.ends_with(&format!("{advice}\n")) && !said.contains("qm1"), "{said}");
        }
        let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
        let refusal: Value = serde_json::from_slice(post(&url, &chat("hello"), &[]).await?.body())?;
        assert!(refusal["error"]["message"].as_str().unwrap().ends_with(advice), "{refusal}");
        assert!(cli.run(&["status"]).await?.contains("provider Acme\n"));
        let (code, said) = outputs(cli, &["deposit-code"]).await?;
        assert_eq!(said, format!("pay Acme at https://pay.example/buy?code={code}\n"));
    }

    let path = Cluster::topology_path(testbed.directory());
    std::fs::write(&path, std::fs::read_to_string(&path)?.replace("pay.example", "new.example"))?;
    Cluster::provision(testbed.directory(), None)?;
    for cli in [&relayed, &direct] {
        let wallet = Wallet::open(&cli.0)?;
        eventually("the new link is shown", async || {
            let link = wallet.current_provider().await?.checkout.context("no link")?;
            Ok((link.without_code() == "https://new.example/buy").then_some(()))
        })
        .await?;
        assert!(outputs(cli, &["deposit-code"]).await?.1.contains("https://new.example/buy?code="));
    }
    Ok(())
}

#[tokio::test]
async fn call_and_sign_take_any_method_headers_and_a_file() -> Result<()> {
    let prices = tempfile::NamedTempFile::new()?;
    let route = |method| {
        format!(
            "[[routes]]\nmethod = '{method}'\npath = '/files/*'\napi = 'per-call'\nprice = '$0.001'\n"
        )
    };
    let routes = ["GET", "PUT", "POST", "DELETE"].map(route).concat();
    std::fs::write(&prices, format!("{}\n{routes}", quietmeter_meter::SAMPLE_PRICES))?;
    let program = Program::at(env!("CARGO_BIN_EXE_quietmeter"));
    let change = |it: &mut quietmeter_deploy::Topology| it.prices = prices.path().into();
    let testbed = Testbed::start_with(program, Shape::default(), change).await?;
    let gateway = StandIn::to(&testbed.gateways()[0]).await?;
    let wallet = wallet_via(&testbed, "w", &[&gateway.url]).await?;
    let (cli, sound) = (Cli(testbed.scratch("w")), b"\xef\xbb\xbf\xff\0\r\n--");
    std::fs::write(testbed.scratch("Ann's call.wav"), sound)?;
    let file = format!("@{}", testbed.scratch("Ann's call.wav").display());
    let sent = async |words: &[&str]| {
        let (_, said) = outputs(&cli, &[&["call", "/files/7", "-i"], words].concat()).await?;
        // The simulated backend has no such route, which it says only for a call that was paid for.
        ensure!(said.contains("status 404") && said.contains("charged $"), "{said}");
        let mut requests = gateway.take().into_iter().map(|seen| seen.request);
        requests.rfind(|request| request.uri() == "/files/7").context("nothing was sent")
    };
    assert_eq!(sent(&[]).await?.method(), "GET");
    assert_eq!(sent(&["-X", "delete"]).await?.method(), "DELETE");
    let put = ["-X", "PUT", "-H", "Content-Type: audio/wav", "--data", &file];
    let request = sent(&put).await?;
    assert_eq!((request.method().as_str(), &request.body()[..]), ("PUT", &sound[..]));
    assert_eq!(request.headers()["content-type"], "audio/wav");

    let request = sent(&["-F", "model=a\"b", "-F", &format!("file={file}")]).await?;
    let boundary = request.headers()["content-type"].to_str()?.split_once("boundary=").unwrap().1;
    let form = format!(
        "--{boundary}\r\nContent-Disposition: form-data; name=\"model\"\r\n\r\na\"b\r\n--{boundary}\r\n\
         Content-Disposition: form-data; name=\"file\"; filename=\"file.wav\"\r\n\
         Content-Type: audio/wav\r\n\r\n"
    );
    let end = format!("\r\n--{boundary}--\r\n");
    assert_eq!(request.body()[..], [form.as_bytes(), sound, end.as_bytes()].concat());

    let signed = cli.run(&[&["sign", "/files/7"], &put[..]].concat()).await?;
    for (method, is_paid) in [("POST", false), ("PUT", true)] {
        let request = http::Request::builder()
            .method(method)
            .uri(format!("{}/files/7", testbed.gateways()[0]))
            .header("authorization", signed.trim())
            .header("content-type", "audio/wav");
        let reply = fetch::send(request.body(sound[..].into())?).await?;
        assert_eq!(fetch::ticket(&reply).is_ok(), is_paid, "{method}");
    }
    assert_fails_with(cli.run(&["call", "/files/7", "-H", "a b"]).await, "NAME: VALUE");
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn an_app_and_the_history_are_told_what_each_call_cost() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    let last_call = async || {
        let history = wallet.history().await?;
        let at = history.iter().rposition(|it| matches!(it.event, Event::Call { .. })).unwrap();
        let spent: u64 = history[1..=at].iter().map(|entry| entry.amount).sum();
        anyhow::Ok((history[at].clone(), DOLLAR - spent))
    };
    for (prompt, output) in [("[sim tokens=7]", Some(7)), ("[sim usage=off]", None)] {
        for stream in [false, true] {
            let body = chat(prompt).replacen('{', &format!(r#"{{"stream":{stream},"#), 1);
            let reply = post(&url, &body, &[("quietmeter-wait", "cost")]).await?;
            assert!(!text(reply.body()).contains("quietmeter"), "{}", text(reply.body()));
            let header = |name| reply.headers().get(name).map(|it| text(it.as_bytes()));
            let path = header("quietmeter-receipt").context("no receipt")?;
            let receipt: Value =
                serde_json::from_slice(fetch::get(&format!("{url}{path}")).await?.body())?;
            let (entry, left) = last_call().await?;
            assert_eq!((entry.model.as_deref(), entry.output_tokens), (Some("sim"), output));
            if let (Some(input), Some(output)) = (entry.input_tokens, output) {
                assert_eq!(entry.amount, FEE + 1_000 * input + 4_000 * output);
            }
            let expected = serde_json::json!({
                "cost": entry.amount, "balance": left, "estimated": output.is_none(),
                "input_tokens": entry.input_tokens, "output_tokens": output,
            });
            assert_eq!(receipt, expected);
            for (name, amount) in [("quietmeter-cost", entry.amount), ("quietmeter-balance", left)]
            {
                assert_eq!(header(name), (!stream).then_some(&*amount.to_string()));
            }
        }
    }
    let history = cli.run(&["history"]).await?;
    assert_eq!(history.matches(" tokens in and 7 out\n").count(), 2, "{history}");
    assert_eq!(history.matches("/completions sim (an estimate)\n").count(), 2, "{history}");
    assert_eq!(fetch::get(&format!("{url}/v1/quietmeter/receipts/0")).await?.status(), 404);
    Ok(())
}

#[tokio::test]
async fn the_owner_is_warned_of_a_small_crowd_and_before_credit_runs_out() -> Result<()> {
    let checkout = Some("https://pay.example/?code={code}".parse().unwrap());
    let provider = Provider { name: None, checkout };
    let testbed = common::start(Shape { provider, ..Shape::default() }).await;
    // A call costs $0.001001, and reserves $0.003.
    testbed.wallet("w", "0.0105").await?;
    let cli = Cli(testbed.scratch("w"));
    let (_, first) = outputs(&cli, &["call", "/echo", "-d", "{}"]).await?;
    assert!(first.contains("the provider has 1 in all") && !first.contains("low"), "{first}");
    assert!(outputs(&cli, &["balance"]).await?.1.contains("few deposits"));

    testbed.lanes(99).await?;
    eventually("the crowd is large enough", async || {
        Ok((!outputs(&cli, &["balance"]).await?.1.contains("few deposits")).then_some(()))
    })
    .await?;
    let (_, second) = outputs(&cli, &["call", "/echo", "-d", "{}"]).await?;
    assert!(second.contains("credit is running low: $0.008485 is left"), "{second}");
    assert!(second.contains("wallet topup 5`") && second.contains("deposit-code`"), "{second}");
    assert!(second.contains("Buy credit at https://pay.example/\n"), "{second}");
    // The relay has been asking for a list of homes, which this cluster lacks.
    let unknown = r#"quietmeter_gateway_refusals_total{code="unknown_route"}"#;
    assert_eq!(testbed.metric("gateway-0", unknown).await?, 0.0);
    Ok(())
}
