//! What the gateway does for MCP beyond JSON-RPC. `tests/outside/mcp` has the real SDKs.

use std::future::pending;
use std::time::Duration;

use http_body_util::BodyExt;
use hyper::body::Incoming;
use quietmeter_meter::dialect::mcp::{ADDRESS, KEEPER, STOPPING, STREAM};
use quietmeter_protocol::api::{RESUME_HEADER, RESUME_PATH};
use quietmeter_protocol::{Resume, request_digest_with};
use quietmeter_testkit::until;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::client::{Call, Reply, read_until};
use crate::parked::{dir_of, on_a_copy_of, parked_in};
use crate::resumed::Turns;
use crate::rig::*;
use crate::script::*;

const ROUTE: &str = "[[routes]]\npath = '/mcp'\napi = 'mcp'\ntools = { cheap = '$0.001' }";

#[tokio::test]
async fn the_headers_that_repeat_a_call_say_what_was_priced() {
    let Stage { rig, gateway, listener } = &Stage::start(ROUTE).await;
    let listed =
        [("mcp-method", "ping"), ("mcp-name", "dear"), ("mcp-param-a", "1"), ("mcp-param-b", "2")];
    let call =
        Call::post("/mcp", json!({"id": 1, "method": "tools/call", "params": {"name": "cheap"}}));
    let call = listed.iter().rev().fold(call, |call, (name, value)| call.with(name, value));
    let (id, claim, body) = (rig.deployment.id(), rig.claim(), call.body.as_bytes());
    let covered = listed.map(|(name, value)| (name, value.as_bytes()));
    let digest = request_digest_with(&id, "POST", "/mcp", [&[]; 3], body, covered);
    let call = call.spending(&rig.prove_digest(digest, claim));
    let (reply, head) = tokio::join!(call.to(gateway), async {
        let mut socket = soon(listener.accept()).await.unwrap().0;
        let head = read_until(&mut socket, "}}").await;
        socket
            .write_all(ok("application/json", r#"{"id":1,"result":{}}"#).as_bytes())
            .await
            .unwrap();
        head
    });
    assert!(
        head.contains(
            "mcp-method: tools/call\r\nmcp-name: cheap\r\nmcp-param-a: 1\r\nmcp-param-b: 2\r\n"
        ),
        "{head}"
    );
    assert_eq!(rig.charge(&reply), BASE_FEE + 1_000_000);
}

#[tokio::test]
async fn a_silent_stream_of_news_is_settled_at_once_and_ends_when_the_gateway_stops() {
    let stage = Stage::start(ROUTE).await;
    let call = stage.rig.pay(Call::get("/mcp"));
    let (begun, _open) = tokio::join!(call.begin(&stage.gateway), async {
        let mut socket = stage.request().await.0;
        socket.write_all(STREAM_HEAD.as_bytes()).await.unwrap();
        socket
    });
    assert_eq!(stage.rig.charge(&stage.rig.refund(&stage.gateway, &call).await), BASE_FEE);
    let (reply, ()) = tokio::join!(Reply::read(begun), stage.gateway.stop());
    assert_eq!((reply.status, stage.rig.charge(&reply)), (200, BASE_FEE));
}

async fn read_past(reply: &mut http::Response<Incoming>, wanted: &str) {
    let mut text = String::new();
    while !text.contains(wanted) {
        let piece = soon(reply.body_mut().frame()).await.unwrap().unwrap().into_data().unwrap();
        text += str::from_utf8(&piece).unwrap();
    }
}

/// Opens a session of the older transport. Gives the reply, the server's end of it, and its address.
async fn older_stream(stage: &Stage, call: &Call) -> (http::Response<Incoming>, TcpStream, String) {
    let (mut begun, socket) = tokio::join!(call.begin(&stage.gateway), async {
        let mut socket = stage.request().await.0;
        let start = format!("{STREAM_HEAD}event: endpoint\ndata: /mcp\n\n");
        socket.write_all(start.as_bytes()).await.unwrap();
        socket
    });
    read_past(&mut begun, "/mcp").await;
    let address = begun.headers()[KEEPER].to_str().unwrap().to_owned();
    (begun, socket, address)
}

/// The status and the charge of a tool, or of a batch of two, that names this `stream`. Its server accepts
/// anything, and then does this `work`.
async fn tool_for(stage: &Stage, stream: &str, in_a_batch: bool, work: impl Future) -> (u16, u64) {
    let Stage { rig, gateway, .. } = stage;
    let tool = |id: u32| json!({"id": id, "method": "tools/call", "params": {"name": "cheap"}});
    let call = Call::post("/mcp", if in_a_batch { json!([tool(1), tool(2)]) } else { tool(1) });
    let (named, body) = ([(STREAM, stream.as_bytes())], call.body.as_bytes());
    let digest = request_digest_with(&rig.deployment.id(), "POST", "/mcp", [&[]; 3], body, named);
    let spend = rig.prove_digest(digest, rig.claim());
    let call = call.with(STREAM, stream).with("te", "trailers").spending(&spend);
    let server = async {
        let mut socket = stage.listener.accept().await.unwrap().0;
        read_request(&mut socket).await;
        socket.write_all(b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        work.await;
        pending().await
    };
    let reply: Reply = tokio::select! {
        reply = call.to(gateway) => reply,
        never = server => never,
    };
    (reply.status, rig.charge(&reply))
}

#[tokio::test]
async fn a_tool_whose_stream_has_gone_is_refused_unpaid() {
    let stage = Stage::start(ROUTE).await;
    let (begun, mut socket, stream) = older_stream(&stage, &stage.rig.pay(Call::get("/mcp"))).await;
    let both = event(r#"[{"id":1,"result":1},{"id":2,"result":2}]"#);
    let batch = tool_for(&stage, &stream, true, socket.write_all(both.as_bytes())).await;
    assert_eq!(batch, (202, BASE_FEE + 2_000_000));

    // A gateway that has restarted knows its name, and none of its earlier streams.
    let forgotten = format!("{}-{:032x}", stream.split_once('-').unwrap().0, 1);
    drop(socket);
    Reply::read(begun).await;
    for (stream, in_a_batch) in
        [&forgotten, &stream].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        assert_eq!(
            tool_for(&stage, stream, in_a_batch, async {}).await,
            (502, 0),
            "{stream} {in_a_batch}"
        );
    }
}

#[tokio::test]
async fn a_batch_is_charged_only_for_the_results_that_have_left() {
    let stage = Stage::start(ROUTE).await;
    let one = event(r#"{"id":2,"result":"found"}"#);
    for (results, price) in [("", 0), (&one, 1_000_000)] {
        let (_open, mut socket, stream) =
            older_stream(&stage, &stage.rig.pay(Call::get("/mcp"))).await;
        let last_words = async move { socket.write_all(results.as_bytes()).await };
        assert_eq!(tool_for(&stage, &stream, true, last_words).await, (202, BASE_FEE + price));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_stops_charges_no_tool_before_its_result() {
    let stage = Stage::start(ROUTE).await;
    let (mut begun, socket, stream) = older_stream(&stage, &stage.rig.pay(Call::get("/mcp"))).await;
    let server_ends = async {
        stage.gateway.shutdown.cancel();
        read_past(&mut begun, str::from_utf8(STOPPING).unwrap()).await;
        // Time for a charge that would come too early.
        tokio::time::sleep(Duration::from_millis(500)).await;
        drop(socket);
    };
    assert_eq!(tool_for(&stage, &stream, false, server_ends).await, (202, BASE_FEE));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_a_running_stream_has_what_is_unconfirmed_and_never_says_that_it_is_all() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start(ROUTE).await;
    let (call, mut turns) = Turns::of(rig, gateway, Call::get("/mcp"));
    let (lost, mut socket, stream) = older_stream(stage, &call).await;
    drop(lost);
    let start = format!("{ADDRESS}{stream}\nevent: endpoint\ndata: /mcp\n\n").len();
    let touch = Resume { turn: 0, offset: start as u64, ..turns.0 }.to_header();
    let touch = Call::post(RESUME_PATH, "").with(RESUME_HEADER, &touch);
    assert_eq!(touch.to(gateway).await.refusal(), "409 in_progress");
    let result = event(r#"{"id":1,"result":"found"}"#);
    let tool = tool_for(stage, &stream, false, socket.write_all(result.as_bytes())).await;
    assert_eq!(tool, (202, BASE_FEE + 1_000_000));
    let dir = dir_of(rig, gateway);
    until("it is parked", async || parked_in(&dir).len() > 4096).await;

    // It cannot reach the stream's gateway, which may well be alive.
    let heir = on_a_copy_of(rig, &dir).await;
    let mut resume = async || turns.next(RESUME_PATH, start).begin(&heir).await;
    until("its disk has been read", async || resume().await.status() == 200).await;
    read_past(&mut resume().await, &result).await;
    let end = start + result.len();
    for ask in [touch, turns.next(RESUME_PATH, end), turns.next(RESUME_PATH, end + 1)] {
        assert_eq!(ask.to(&heir).await.refusal(), "503 answer_unreachable");
    }
    assert_eq!(turns.next(RESUME_PATH, start - 1).to(&heir).await.refusal(), "410 answer_gone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_a_relay_may_have_taken_outlives_its_streams_gateway() {
    let stage @ Stage { rig, gateway, .. } = &Stage::start(ROUTE).await;
    let (call, mut turns) = Turns::of(rig, gateway, Call::get("/mcp"));
    let (_open, mut socket, stream) = older_stream(stage, &call).await;
    let result = event(r#"{"id":1,"result":"found"}"#);
    let tool = tool_for(stage, &stream, false, socket.write_all(result.as_bytes())).await;
    assert_eq!(tool, (202, BASE_FEE + 1_000_000));
    let dir = dir_of(rig, gateway);
    until("it is parked", async || parked_in(&dir).len() > 4096).await;
    let later = on_a_copy_of(rig, &dir).await;
    let mut resume = async || turns.next(RESUME_PATH, 0).begin(&later).await;
    until("its disk has been read", async || resume().await.status() == 200).await;
    read_past(&mut resume().await, &result).await;
}
