//! Answers whose refund ticket came in their head, and that fall quiet behind a balancer.

use quietmeter::local::{Shape, Signal};
use quietmeter_protocol::Spend;
use quietmeter_protocol::api::SECTOR_HEADER;
use quietmeter_wallet::{Answer, Error};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::line::Line;
use super::slow_lines::AT_LAST;
use super::stand_in::{Act, StandIn};
use super::*;

/// More than the sockets hold.
const BYTES: usize = 30 << 20;

/// Where a balancer takes each kind of request.
#[derive(Clone, Copy)]
struct Ports {
    spend: u16,
    /// Those in the sector of the latest spend.
    own_sector: u16,
    rest: u16,
}

/// A balancer's URL.
async fn balancer(ports: Ports) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    tokio::spawn(async move {
        let mut own = None;
        while let Ok((mut near, _)) = listener.accept().await {
            let (mut start, mut headers) = (vec![0; 4096], [httparse::EMPTY_HEADER; 32]);
            let length = near.peek(&mut start).await.unwrap_or_default();
            let _ = httparse::Request::new(&mut headers).parse(&start[..length]);
            let value = |name| headers.iter().find(|it| it.name == name).map(|it| it.value);
            let spend = value("authorization").and_then(Spend::from_authorization);
            let sector = value(SECTOR_HEADER).and_then(|it| str::from_utf8(it).ok()?.parse().ok());
            let port = match (spend, sector) {
                (Some(spend), _) => {
                    own = Some(spend.unwrap().claim.nullifier.sector().number());
                    ports.spend
                }
                (None, Some(_)) if sector == own => ports.own_sector,
                (None, _) => ports.rest,
            };
            tokio::spawn(async move {
                let mut far = TcpStream::connect(("127.0.0.1", port)).await?;
                tokio::io::copy_bidirectional(&mut near, &mut far).await
            });
        }
    });
    Ok(url)
}

async fn selling_a_download() -> Result<Testbed> {
    let (backend, file) = (StandIn::to("").await?, Bytes::from(vec![b'7'; BYTES]));
    backend.rule(move |request| {
        Act::Reply(200, if request.uri() == "/echo" { file.clone() } else { "{}".into() })
    });
    Ok(common::start(Shape { backend_url: Some(backend.url), ..Shape::default() }).await)
}

/// Only a caller that seems to take no trailers pays first.
async fn begun(testbed: &Testbed, url: &str) -> Result<(Answer, Line)> {
    let line = Line::to(url)?;
    *line.up.hides.lock().unwrap() = Some("te: trailers");
    let wallet = wallet_via(testbed, "w", &[&line.url]).await?;
    let answer = wallet.call(&Request::post("/echo", "{}")?).await?;
    let is_paid = |entry: &quietmeter_wallet::Entry| matches!(entry.event, Event::Call { .. });
    ensure!(wallet.history().await?.iter().any(is_paid), "the ticket did not come in the head");
    Ok((answer, line))
}

#[tokio::test]
async fn an_answer_that_was_paid_first_ends_when_its_gateway_freezes_behind_a_balancer()
-> Result<()> {
    let mut testbed = selling_a_download().await?;
    let [own, rest] = [0, 1].map(|number| port_of(&testbed.gateways()[number]));
    let url = balancer(Ports { spend: own, own_sector: own, rest }).await?;
    let (mut answer, _way) = begun(&testbed, &url).await?;
    testbed.process("gateway-0").signal(Signal::STOP);
    assert!(matches!(timeout(AT_LAST, answer.bytes()).await?, Err(Error::Interrupted(_))));
    Ok(())
}

#[tokio::test]
async fn a_quiet_answer_at_a_back_up_is_kept_though_its_sectors_gateway_is_silent() -> Result<()> {
    let testbed = selling_a_download().await?;
    let (back_up, mute) = (&testbed.gateways()[0], TcpListener::bind("127.0.0.1:0").await?);
    let (line, own_sector) = (Line::to(back_up)?, mute.local_addr()?.port());
    let ports = Ports { spend: port_of(&line.url), own_sector, rest: port_of(back_up) };
    let url = balancer(ports).await?;
    let (mut answer, _way) = begun(&testbed, &url).await?;
    line.stall();
    assert_eq!(timeout(AT_LAST, answer.bytes()).await??.len(), BYTES);
    Ok(())
}
