//! A real relay before a real cluster, with a caller behind it that floods and never pays (R7).

use crate::common;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use h2::client::SendRequest;
use quietmeter::fetch;
use quietmeter::local::Shape;
use quietmeter_lab::{CHAT, chat, eventually};
use quietmeter_protocol::{RefundTicket, Spend, api};
use quietmeter_seal::{Part, SealingKey};
use tokio::net::TcpSocket;
use tokio::task::JoinSet;

const FLOODER: &str = "127.0.66.66";
const HONEST: &str = "127.0.77.77";

async fn connect(from: &str, relay: SocketAddr) -> Result<SendRequest<Bytes>> {
    let socket = TcpSocket::new_v4()?;
    socket.bind(format!("{from}:0").parse()?)?;
    socket.set_nodelay(true)?;
    let (sender, connection) = h2::client::handshake(socket.connect(relay).await?).await?;
    tokio::spawn(connection);
    Ok(sender)
}

/// The outer status and body.
async fn post(sender: &SendRequest<Bytes>, sealed: Bytes) -> Result<(u16, Vec<u8>)> {
    let request = http::Request::post(format!("http://relay{}", api::SEALED_PATH));
    let request = request.header("content-type", api::SEALED_REQUEST_TYPE).body(())?;
    let (reply, mut upload) = sender.clone().ready().await?.send_request(request, false)?;
    // A relay may refuse a call by its head, and end the stream. Any other failure shows in the reply.
    let _ = upload.send_data(sealed, true);
    let ((head, mut body), mut bytes) = (reply.await?.into_parts(), Vec::new());
    while let Some(piece) = body.data().await.transpose()? {
        body.flow_control().release_capacity(piece.len())?;
        bytes.extend(piece);
    }
    Ok((head.status.as_u16(), bytes))
}

fn seal(key: &SealingKey, spend: &Spend, body: &str) -> (Bytes, quietmeter_seal::ReplyReader) {
    let authorization = spend.to_authorization();
    let headers =
        [("authorization", authorization.as_bytes()), ("content-type", b"application/json")];
    let (sealed, reader) = key.seal("POST", CHAT, headers, body.as_bytes());
    (sealed.into(), reader)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_false_proofs_gets_no_honest_call_refused_and_leaves_no_address() -> Result<()> {
    let shape = Shape { gateways: 1, threads: NonZeroUsize::MIN, ..Shape::default() };
    let mut testbed = common::start(shape).await;
    let mut lanes = testbed.lanes(2).await?;
    common::until_gateways_are_current(&testbed).await?;
    let (node, deployment) =
        (testbed.process("relay-0").node.clone(), &testbed.operator.cluster.deployment);
    let document = fetch::get(&format!("{}{}", node.url(), api::SEALING_KEYS_PATH)).await?;
    let key = SealingKey::verify(document.body(), &deployment.id(), &deployment.head_key)?;
    let relay: SocketAddr = node.address.to_string().parse()?;

    // The proof is for another request, which only verifying it can show.
    let spend = testbed.spend(&mut lanes[0], &chat("one request")).await?;
    let (false_call, answered) =
        (seal(&key, &spend, &chat("another")).0, Arc::new(AtomicUsize::new(0)));
    let mut flood = JoinSet::new();
    for _ in 0..16 {
        let sender = connect(FLOODER, relay).await?;
        for _ in 0..200 {
            let (sender, call, answered) = (sender.clone(), false_call.clone(), answered.clone());
            flood.spawn(async move {
                loop {
                    if let Err(cause) = post(&sender, call.clone()).await {
                        return cause;
                    }
                    answered.fetch_add(1, Relaxed);
                }
            });
        }
    }
    let is_on = async || Ok((answered.load(Relaxed) > 500).then_some(()));
    eventually("the flood is under way", is_on).await?;

    let (honest, lane, body) = (connect(HONEST, relay).await?, &mut lanes[1], chat("honest"));
    for _ in 0..30 {
        let (sealed, mut reader) = seal(&key, &testbed.spend(lane, &body).await?, &body);
        let (status, bytes) = post(&honest, sealed).await?;
        ensure!(status == 200, "refused outside the seal: {}", String::from_utf8_lossy(&bytes));
        let (mut head, mut said) = (None, Vec::new());
        for part in [reader.feed(&bytes)?, reader.finish()?].into_iter().flatten() {
            match part {
                Part::Head { status, headers } => head = Some((status, headers)),
                Part::Body(piece) => said.extend(piece),
                Part::End { .. } => {}
            }
        }
        let (status, headers) = head.context("no head")?;
        ensure!(status == 200, "an honest call got {status}: {}", String::from_utf8_lossy(&said));
        let (_, ticket) =
            headers.into_iter().find(|it| it.0 == api::REFUND_HEADER).context("no ticket")?;
        lane.redeem(&testbed.mint, &String::from_utf8(ticket)?.parse::<RefundTicket>()?)?;
    }
    if let Some(cause) = flood.try_join_next() {
        return Err(cause?.context("the flood ended early"));
    }
    flood.shutdown().await;
    assert_eq!(testbed.all_runs().await?, 30);

    for process in &testbed.processes {
        let metrics = fetch::get(&format!("http://{}/metrics", process.node.admin)).await?;
        let kept = std::fs::read_to_string(&process.log)? + std::str::from_utf8(metrics.body())?;
        assert!(!kept.contains(FLOODER) && !kept.contains(HONEST), "{}", process.node.name);
    }
    assert_eq!(std::fs::read_dir(&testbed.process("relay-0").data_dir)?.count(), 0);
    Ok(())
}
