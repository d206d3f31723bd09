//! What the gateway does for MCP beyond JSON-RPC. `tests/outside/mcp` has the real SDKs.

use quietmeter_meter::dialect::mcp::{KEEPER, STREAM};
use quietmeter_protocol::request_digest_with;
use serde_json::json;
use tokio::io::AsyncWriteExt;

use crate::client::{Call, Reply, read_until};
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

/// The status and the charge of a tool, or of a batch of one, that names this `stream`. Its server accepts anything.
async fn tool_for(stage: &Stage, stream: &str, in_a_batch: bool) -> (u16, u64) {
    let Stage { rig, gateway, .. } = stage;
    let body = json!({"id": 1, "method": "tools/call", "params": {"name": "cheap"}});
    let call = Call::post("/mcp", if in_a_batch { json!([body]) } else { body });
    let (named, body) = ([(STREAM, stream.as_bytes())], call.body.as_bytes());
    let digest = request_digest_with(&rig.deployment.id(), "POST", "/mcp", [&[]; 3], body, named);
    let spend = rig.prove_digest(digest, rig.claim());
    let call = call.with(STREAM, stream).with("te", "trailers").spending(&spend);
    let server = async {
        let mut socket = stage.listener.accept().await.unwrap().0;
        read_request(&mut socket).await;
        socket.write_all(b"HTTP/1.1 202 Accepted\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        std::future::pending().await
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
    let call = stage.rig.pay(Call::get("/mcp"));
    let (begun, socket) = tokio::join!(call.begin(&stage.gateway), async {
        let mut socket = stage.request().await.0;
        let start = format!("{STREAM_HEAD}event: endpoint\ndata: /mcp\n\n");
        socket.write_all(start.as_bytes()).await.unwrap();
        socket
    });
    let stream = begun.headers()[KEEPER].to_str().unwrap().to_owned();
    assert_eq!(tool_for(&stage, &stream, true).await, (202, BASE_FEE + 1_000_000));

    // A gateway that has restarted knows its name, and none of its earlier streams.
    let forgotten = format!("{}-{:032x}", stream.split_once('-').unwrap().0, 1);
    drop(socket);
    Reply::read(begun).await;
    for (stream, in_a_batch) in
        [&forgotten, &stream].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        assert_eq!(tool_for(&stage, stream, in_a_batch).await, (502, 0), "{stream} {in_a_batch}");
    }
}
