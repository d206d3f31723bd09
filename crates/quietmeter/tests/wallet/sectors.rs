//! The two ways in which a spend reaches its sector's gateway, with the files that `provision` wrote.

use std::collections::HashMap;
use std::fs;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures_util::future::try_join_all;
use quietmeter::local::{Shape, Signal};
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::Code;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::nginx::Nginx;
use super::*;

const GATEWAYS: usize = 3;

async fn one_region() -> Testbed {
    common::start(Shape { gateways: GATEWAYS, regions: 1, relays: 0, ..Shape::default() }).await
}

/// One counter of each gateway.
async fn counts(testbed: &Testbed, name: &str) -> Result<Vec<f64>> {
    let name = format!("quietmeter_gateway_{name}");
    let count = async |index| testbed.metric(&format!("gateway-{index}"), &name).await;
    try_join_all((0..GATEWAYS).map(count)).await
}

/// Pays until a call's sector is one of `gateway`'s, and returns whose sector each call's was.
async fn pay_until_one_is_for(gateway: usize, wallet: &Wallet) -> Result<Vec<usize>> {
    let mut owners = Vec::new();
    while owners.last() != Some(&gateway) {
        let receipt = pay(wallet, "by sector").await?;
        owners.push(receipt.ticket.refund.nullifier.sector().run_among(GATEWAYS));
    }
    Ok(owners)
}

async fn assert_each_gateway_takes_its_own(testbed: &Testbed, wallet: &Wallet) -> Result<()> {
    // A gateway that has yet to see the deposit's root would rightly be passed over.
    until_gateways_are_current(testbed).await?;
    pay(wallet, "renews the deposit").await?;
    let mut expected = counts(testbed, "admissions_total").await?;
    for gateway in (0..GATEWAYS).cycle().take(3 * GATEWAYS) {
        for owner in pay_until_one_is_for(gateway, wallet).await? {
            expected[owner] += 1.0;
        }
    }
    assert_eq!(counts(testbed, "admissions_total").await?, expected);
    Ok(())
}

/// Reads the start of a request, and hangs up. Other gateways dial a gateway's address too.
async fn next_request(listener: &TcpListener) -> Result<String> {
    loop {
        let mut start = vec![0; 4096];
        let length = listener.accept().await?.0.read(&mut start).await.unwrap_or(0);
        let start = String::from_utf8_lossy(&start[..length]);
        if start.contains("authorization") {
            return Ok(start.into_owned());
        }
    }
}

#[tokio::test]
async fn a_url_with_a_sector_leads_each_spend_to_its_gateway_or_past_it() -> Result<()> {
    let mut testbed = one_region().await;
    let zone =
        fs::read_to_string(testbed.operator.cluster.routing_path("r0").join("sectors.zone"))?;
    let record = |line: &str| {
        let (name, port) = (line.split(' ').next()?, line.split_once("; port ")?.1);
        Some((format!("{name}.r0.invalid"), port.parse().ok()?))
    };
    let ports: HashMap<_, u16> = zone.lines().filter_map(record).collect();
    let (proxy, _) = socks::start(move |host| ports[host]).await?;
    let cli = Cli(testbed.scratch("w"));
    cli.run(&["init", "http://g{sector}.r0.invalid", "--socks5", &proxy]).await?;
    let wallet = Wallet::open(&cli.0)?;
    fund(&testbed, &wallet, "1").await?;
    assert_each_gateway_takes_its_own(&testbed, &wallet).await?;

    testbed.process("gateway-1").kill();
    pay_until_one_is_for(1, &wallet).await?;
    assert_books_balance(&testbed, &wallet).await
}

/// With the settings that `provision` wrote, and a header that many add.
async fn balancer(testbed: &Testbed) -> Result<Nginx> {
    let routing = testbed.operator.cluster.routing_path("r0");
    let routing = routing.display();
    let settings = |port| {
        format!(
            "proxy_set_header X-Real-IP $remote_addr;
            include {routing}/nginx-http.conf;
            server {{ listen 127.0.0.1:{port}; include {routing}/nginx-server.conf; }}"
        )
    };
    let nginx = Nginx::start(testbed, settings).await?;
    // From here on, a request or an answer that nginx tries to put on disk fails.
    fs::remove_dir(nginx.directory.join("temporary"))?;
    Ok(nginx)
}

/// It is no spend, but has a sector where a spend does.
fn token(sector: Sector) -> String {
    let mut bytes = [0; 30];
    bytes[18] = (sector.number() << 2) as u8;
    format!("quietMeter {}", BASE64_URL_SAFE_NO_PAD.encode(bytes))
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn nginx_routes_by_sector_and_changes_nothing_but_who_is_calling() -> Result<()> {
    let mut testbed = one_region().await;
    let nginx = balancer(&testbed).await?;
    let mut expected = vec![0.0; GATEWAYS];
    for sector in Sector::all() {
        post(&nginx.url, &chat("hello"), &[("authorization", &token(sector))]).await?;
        expected[sector.run_among(GATEWAYS)] += 1.0;
        assert_eq!(counts(&testbed, "refusals_total{code=\"invalid_spend\"}").await?, expected);
    }
    assert!(counts(&testbed, "connections").await?.iter().all(|kept| *kept >= 1.0));
    for _ in 0..2 * GATEWAYS {
        post(&nginx.url, &chat("no spend"), &[]).await?;
    }
    assert_eq!(counts(&testbed, "refusals_total{code=\"payment_required\"}").await?, [2.0; 3]);

    let wallet = wallet_via(&testbed, "w", &[&nginx.url]).await?;
    assert_each_gateway_takes_its_own(&testbed, &wallet).await?;
    let calls = async || {
        let entries = wallet.history().await?.into_iter();
        anyhow::Ok(
            entries.filter(|it| matches!(it.event, quietmeter_wallet::Event::Call { .. })).count(),
        )
    };
    let (largest, before) = (vec![b'7'; 32 << 20], calls().await?);
    let mut echo = wallet.call(&Request::post("/echo?a=%2f//../b+c", largest.clone())?).await?;
    assert_eq!(calls().await?, before, "a gateway that died now would keep the charge");
    assert!(echo.bytes().await? == largest, "the answer has status {}", echo.status);
    echo.receipt().await?;
    assert_eq!(calls().await?, before + 1, "the refund ticket is fetched");
    let too_large = post(&nginx.url, &"7".repeat(33 << 20), &[]).await?;
    assert_eq!(fetch::refusal(&too_large), Some(Code::TooLarge));

    // The stream would take hours, so its first event and the hanging up both pass at once.
    let stream = chat("[sim tokens=900 pace=9s]").replacen('{', r#"{"stream":true,"#, 1);
    let mut answer = wallet.call(&Request::post(CHAT, stream)?).await?;
    assert!(answer.chunk().await?.context("no event")?.starts_with(b"data: "));
    answer.receipt().await?;
    assert_books_balance(&testbed, &wallet).await?;

    let gateway = testbed.process("gateway-0");
    gateway.kill();
    let stand_in = TcpListener::bind(gateway.node.address.to_string()).await?;
    let token = token(Sector::all().next().unwrap());
    let headers =
        [("authorization", &*token), ("x-forwarded-for", "127.0.0.9"), ("te", "trailers")];
    let heard = next_request(&stand_in);
    let (reply, heard) = tokio::try_join!(post(&nginx.url, "{}", &headers), heard)?;
    assert!(heard.contains(&token) && !heard.contains("127.0.0") && !heard.contains("trailers"));
    assert_eq!(reply.status(), 502, "only the caller may repeat a spend that has been sent");
    nginx.assert_no_logs();
    Ok(())
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn nginx_sends_no_spend_twice_whatever_its_method() -> Result<()> {
    let mut testbed = one_region().await;
    testbed.process("gateway-0").kill();
    let dying = TcpListener::bind(testbed.process("gateway-0").node.address.to_string()).await?;
    for method in ["GET", "HEAD", "PUT", "DELETE", "OPTIONS", "PATCH", "POST"] {
        // A new one, which has yet to mark the gateway as failed.
        _ = fs::remove_dir_all(testbed.scratch("nginx"));
        let nginx = balancer(&testbed).await?;
        let request = http::Request::builder().method(method).uri(format!("{}/echo", nginx.url));
        let request = request.header("authorization", token(Sector::all().next().unwrap()));
        let (reply, _) =
            tokio::try_join!(fetch::send(request.body(Bytes::new())?), next_request(&dying))?;
        assert_eq!(reply.status(), 502, "{method} reached a second gateway");
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs nginx: tests/outside/nginx/run"]
async fn nginx_gets_calls_past_a_gateway_that_is_stopped_killed_or_frozen() -> Result<()> {
    let mut testbed = one_region().await;
    let nginx = balancer(&testbed).await?;
    let wallet = wallet_via(&testbed, "w", &[&nginx.url]).await?;
    let mut calls = 0;
    for (gateway, signal) in [Signal::TERM, Signal::KILL, Signal::STOP].into_iter().enumerate() {
        let name = format!("gateway-{gateway}");
        calls += pay_until_one_is_for(gateway, &wallet).await?.len();
        testbed.process(&name).signal(signal);
        calls += pay_until_one_is_for(gateway, &wallet).await?.len();
        testbed.process(&name).kill();
        testbed.process(&name).start()?;
        testbed.until_healthy().await?;
    }
    assert_eq!(testbed.all_runs().await?, calls as u64);
    nginx.assert_no_logs();
    assert_books_balance(&testbed, &wallet).await
}
