//! What lies around a wallet: portals, proxies, certificates and signals.

use std::sync::{Arc, Mutex};

use quietmeter::local::{Shape, Signal};
use quietmeter_protocol::api::OWN_PATHS;
use rcgen::{BasicConstraints, CertificateParams, IsCa, KeyPair};
use rustix::process::{Pid, kill_process};
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};

use super::stand_in::{Act, StandIn, spend_in};
use super::*;

const PAGE: &str = "<html>Sign in to use this network</html>";

#[tokio::test]
async fn the_page_of_something_that_is_no_gateway_never_reaches_the_app() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let (odd, plain) = (StandIn::to(gateway).await?, StandIn::to(gateway).await?);
    let wallet = wallet_via(&testbed, "w", &[&odd.url, &plain.url]).await?;
    let models = Request::new(http::Method::GET, "/v1/models", &Default::default(), Bytes::new())?;
    let portal = |_: &http::Request<Bytes>| Act::Reply(200, PAGE.into());
    let balancer =
        |request: &http::Request<Bytes>| match request.uri().path().starts_with(OWN_PATHS) {
            true => Act::Pass,
            false => Act::Reply(502, PAGE.into()),
        };
    for rule in [portal, balancer] {
        for is_paid in [false, true] {
            // Only a wallet that has not met the stranger yet asks it first.
            eventually("the stranger is asked", async || {
                odd.rule(|_| Act::Pass);
                let wallet = Wallet::open(&testbed.scratch("w"))?;
                wallet.balance().await?;
                odd.rule(rule);
                odd.take();
                if is_paid {
                    pay(&wallet, "hello").await?;
                } else {
                    let list = wallet.call(&models).await?.bytes().await?;
                    assert!(serde_json::from_slice::<Value>(&list)?["data"].is_array());
                }
                let asked = |seen: &stand_in::Seen| seen.request.uri().path().starts_with("/v1/");
                Ok(odd.take().iter().any(asked).then_some(()))
            })
            .await?;
        }
    }
    odd.rule(portal);
    plain.rule(balancer);
    assert_fails_with(wallet.call(&models).await, "as no Quietmeter gateway would");
    plain.rule(|_| Act::Pass);
    assert_books_balance(&testbed, &wallet).await
}

#[tokio::test]
async fn a_running_proxy_takes_a_new_route_with_its_next_connection() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let gateway = &testbed.gateways()[0];
    let (direct, tunnelled) = (StandIn::to(gateway).await?, StandIn::to(gateway).await?);
    wallet_via(&testbed, "w", &[&direct.url]).await?;
    let cli = Cli(testbed.scratch("w"));
    let (_proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
    assert_eq!(post(&url, &chat("before"), &[]).await?.status(), 200);

    let port = port_of(&tunnelled.url);
    let (socks5, _) = socks::start(move |_| port).await?;
    cli.run(&["gateways", "http://gateway.invalid", "--socks5", &socks5]).await?;
    direct.take();
    assert_eq!(post(&url, &chat("after"), &[]).await?.status(), 200);
    let spends = |at: &StandIn| at.take().iter().filter_map(|seen| spend_in(&seen.request)).count();
    assert_eq!((spends(&direct), spends(&tunnelled).min(1)), (0, 1));
    Ok(())
}

/// An HTTP proxy that leads every tunnel to one port on loopback, and keeps each request's head.
async fn http_proxy(port: u16) -> Result<(String, Arc<Mutex<Vec<String>>>)> {
    let (listener, heads) =
        (TcpListener::bind("127.0.0.1:0").await?, Arc::<Mutex<Vec<_>>>::default());
    let (address, record) = (listener.local_addr()?.to_string(), heads.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            let record = record.clone();
            tokio::spawn(async move {
                let (mut client, mut head) = (BufReader::new(client), String::new());
                while client.read_line(&mut head).await? > 2 {}
                record.lock().unwrap().push(head);
                let mut gateway = TcpStream::connect(("127.0.0.1", port)).await?;
                client.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await?;
                tokio::io::copy_bidirectional(&mut client, &mut gateway).await
            });
        }
    });
    Ok((address, heads))
}

#[tokio::test]
async fn a_proxy_that_the_environment_names_is_used_or_refused() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (gateway, cli) = (&testbed.gateways()[0], Cli(testbed.scratch("w")));
    let port = port_of(gateway);
    let run = async |variable: &str, proxy: String, arguments: &[&str]| {
        let output = cli.command(arguments).env_clear().env(variable, proxy).output().await?;
        let said = String::from_utf8(output.stderr)?;
        ensure!(output.status.success(), "{said}");
        Ok(said)
    };
    let (http, heads) = http_proxy(port).await?;
    run(
        "HTTPS_PROXY",
        format!("http://ann:pw@{http}"),
        &["init", "http://gateway.invalid", "--direct"],
    )
    .await?;
    let head = heads.lock().unwrap()[0].clone();
    assert!(head.starts_with("CONNECT gateway.invalid:80 ") && head.contains("Basic YW5uOnB3"));

    let (socks5, tunnels) = socks::start(move |_| port).await?;
    run("all_proxy", format!("socks5h://{socks5}"), &["deposit-code"]).await?;
    assert_eq!(tunnels.lock().unwrap()[0].host, "gateway.invalid");
    let unusable = run("ALL_PROXY", format!("socks4://{socks5}"), &["deposit-code"]).await;
    assert_fails_with(unusable, "ALL_PROXY must be");
    let said = run("HTTP_PROXY", http, &["gateways", gateway]).await?;
    assert!(said.contains("not using the proxy in HTTP_PROXY"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_certificate_from_openssl_req_works_or_its_flaw_is_named() -> Result<()> {
    let files = tempfile::tempdir()?;
    let make = |name: &str| {
        let (mut params, key) =
            (CertificateParams::new(["g.invalid".into()])?, KeyPair::generate()?);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let [chain, key_file] = ["pem", "key"].map(|it| files.path().join(name).with_extension(it));
        std::fs::write(&chain, params.self_signed(&key)?.pem())?;
        std::fs::write(&key_file, key.serialize_pem())?;
        anyhow::Ok(quietmeter_deploy::Tls { chain, key: key_file })
    };
    let (own, other) = (make("own")?, make("other")?);
    let testbed =
        common::start(Shape { tls: Some(own.clone()), relays: 0, ..Shape::default() }).await;
    let port = port_of(&testbed.gateways()[0]);
    let (socks5, _) = socks::start(move |_| port).await?;
    let cli = Cli(testbed.scratch("w"));
    let init = async |url, ca: &Path| {
        cli.run(&["init", url, "--socks5", &socks5, "--ca", ca.to_str().unwrap()]).await
    };
    for (url, ca, words) in [
        ("https://g.invalid", &other.chain, "with --ca"),
        ("https://h.invalid", &own.chain, "h.invalid as a subjectAltName"),
        ("https://g.invalid", &own.key, "no certificate"),
    ] {
        let said = init(url, ca).await.unwrap_err().to_string();
        assert!(said.contains(words) && !said.contains("Check the network"), "{said}");
    }
    init("https://g.invalid", &own.chain).await.map(drop)
}

#[tokio::test]
async fn a_proxy_that_is_told_to_stop_first_delivers_what_is_paid_for() -> Result<()> {
    let testbed = common::start(Shape::default()).await;
    let (wallet, cli) = (testbed.wallet("w", "1").await?, Cli(testbed.scratch("w")));
    let terminate = |proxy: &Child| {
        kill_process(Pid::from_raw(proxy.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap()
    };
    for (mark, delay, is_delivered) in [("short", "2s", true), ("endless", "9m", false)] {
        let (mut proxy, url) = cli.serve("127.0.0.1:0", &[]).await?;
        // At a fixed price, so that hanging up ends the call.
        let call = http::Request::post(format!("{url}/echo"));
        let call = call.body(format!("[sim mark={mark} delay={delay}]").into())?;
        // A connection that never asks for anything must not keep it waiting.
        let _idle = TcpStream::connect(&url["http://".len()..]).await?;
        let stop = async {
            until_runs(&testbed, mark, 1).await?;
            terminate(&proxy);
            let closed = async || Ok(TcpStream::connect(&url["http://".len()..]).await.err());
            eventually("no new request is taken", closed).await?;
            if !is_delivered {
                terminate(&proxy);
            }
            anyhow::Ok(())
        };
        let (reply, stopped) = tokio::join!(fetch::send(call), stop);
        stopped?;
        assert_eq!(reply.is_ok_and(|reply| reply.status() == 200), is_delivered);
        let well_before_the_limit = quietmeter_wallet::limits::DRAIN_TIME / 2;
        assert!(tokio::time::timeout(well_before_the_limit, proxy.wait()).await??.success());
    }
    assert_books_balance(&testbed, &wallet).await
}
