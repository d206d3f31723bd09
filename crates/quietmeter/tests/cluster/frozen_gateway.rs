//! A gateway that is paused for longer than a lease, as a real process.

use crate::common;

use anyhow::{Result, bail};
use quietmeter::fetch;
use quietmeter::local::{Shape, Signal};
use quietmeter_lab::{CHAT, Testbed, chat, eventually};
use quietmeter_protocol::Money;
use quietmeter_protocol::api::{Code, REFUNDS_PATH};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};

const ADMISSIONS: &str = "quietmeter_gateway_admissions_total";

/// A server of HTTP/2 that greets nobody until it `is_awake`, and reports each request.
async fn drowsy_backend(
    listener: TcpListener,
    is_awake: watch::Receiver<bool>,
    requests: mpsc::UnboundedSender<()>,
) {
    while let Ok((socket, _)) = listener.accept().await {
        let (mut is_awake, requests) = (is_awake.clone(), requests.clone());
        tokio::spawn(async move {
            is_awake.wait_for(|it| *it).await.ok()?;
            h2::server::handshake(socket).await.ok()?.accept().await?.ok()?;
            requests.send(()).ok()
        });
    }
}

#[tokio::test]
async fn a_gateway_that_thaws_starts_no_call_that_was_refunded_meanwhile() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let backend_url = Some(format!("h2c://{}/v1", listener.local_addr()?));
    let (awake, (request, mut requests)) = (watch::Sender::new(true), mpsc::unbounded_channel());
    tokio::spawn(drowsy_backend(listener, awake.subscribe(), request));
    let mut testbed: Testbed = common::start(Shape { backend_url, ..Shape::default() }).await;
    let (mut lane, gateways) = (testbed.lanes(1).await?.remove(0), testbed.gateways());
    let body = chat("hello");
    let spend = testbed.spend(&mut lane, &body).await?;
    common::until_gateways_are_current(&testbed).await?;

    awake.send_replace(false);
    let (nullifier, epoch) = (spend.claim.nullifier.0, spend.claim.epoch);
    let look_up = format!("{}{REFUNDS_PATH}{nullifier}?epoch={epoch}", gateways[1]);
    let pause = async {
        // The store shows a claim before its gateway has heard so. Paused then, that would win nothing.
        let admitted = async || testbed.metric("gateway-0", ADMISSIONS).await;
        let has_won = async || Ok((admitted().await? > 0.0).then_some(()));
        eventually("the gateway has won its claim", has_won).await?;
        testbed.process("gateway-0").signal(Signal::STOP);
        let refund = async || Ok(fetch::ticket(&fetch::get(&look_up).await?).ok());
        let ticket = eventually("the other gateway has the refund", refund).await?;
        assert_eq!(lane.redeem(&testbed.mint, &ticket)?.charge, Money::ZERO);
        awake.send_replace(true);
        testbed.process("gateway-0").signal(Signal::CONT);
        anyhow::Ok(ticket)
    };
    let url = format!("{}{CHAT}", gateways[0]);
    let (reply, ticket) = tokio::select! {
        biased;
        _ = requests.recv() => bail!("the backend got a call that had been refunded"),
        both = async { tokio::try_join!(fetch::pay(&url, &spend, &body), pause) } => both?,
    };
    assert_eq!(fetch::refusal(&reply), Some(Code::BackendFailed));
    assert_eq!(reply.headers()["x-should-retry"], "true");
    assert!(fetch::ticket(&reply).ok().is_none_or(|it| it == ticket));
    Ok(())
}
