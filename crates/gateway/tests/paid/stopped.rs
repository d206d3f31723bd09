//! What a call costs when its caller leaves or its backend fails.

use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::{CHAT, Call, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

fn chat(content: Value, stream: bool) -> Call {
    let messages = json!([{"role": "user", "content": content}]);
    Call::post(
        CHAT,
        json!({"model": "sim", "max_tokens": 40_000, "stream": stream, "messages": messages}),
    )
}

fn photo() -> Value {
    let url = format!("data:image/jpeg;base64,{}", "A".repeat(1_000_000));
    json!([{"type": "image_url", "image_url": {"url": url}}])
}

fn long_prompt() -> Value {
    "text ".repeat(20_000).into()
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_call_that_is_stopped_on_a_dead_connection_costs_the_base_fee_and_on_a_busy_one_its_price()
 {
    let stage @ Stage { rig, gateway, .. } = &Stage::start("").await;
    for is_dead in [false, true] {
        let call = rig.pay(Call::post("/echo", "job"));
        let caller = send_raw(gateway, &call.bytes()).await;
        let (backend, _) = stage.request().await;
        if is_dead {
            // `ret #0` drops every packet.
            let silence = [socket2::SockFilter::new(0x06, 0, 0, 0)];
            socket2::SockRef::from(&backend).attach_filter(&silence).unwrap();
        }
        drop(caller);
        assert_eq!(rig.charge(&rig.refund(gateway, &call).await) <= BASE_FEE, is_dead);
    }
}

impl Stage {
    /// Sends `first`, and has the caller leave once it has seen `seen`. Returns the backend's end.
    async fn leave(&self, call: &Call, first: &str, seen: &str) -> TcpStream {
        let bytes = call.bytes();
        let (mut caller, (mut backend, _)) =
            tokio::join!(send_raw(&self.gateway, &bytes), self.request());
        backend.write_all(first.as_bytes()).await.unwrap();
        read_until(&mut caller, seen).await;
        drop(caller);
        // This takes a proof's time, in which the gateway sees the caller go.
        assert_eq!(call.to(&self.gateway).await.status, 409);
        backend
    }

    async fn charged(&self, call: &Call) -> u64 {
        self.rig.charge(&self.rig.refund(&self.gateway, call).await)
    }
}

#[tokio::test]
async fn a_stream_whose_work_is_not_known_is_read_on_and_costs_what_the_backend_reports() {
    let stage = Stage::start("").await;
    let zeros = event(json!({
        "choices": [{"index": 0, "delta": {"content": "word"}}],
        "usage": {"prompt_tokens": 0, "completion_tokens": 0},
    }));
    let usage = |input: u64, cached: u64, output: u64| json!({"prompt_tokens": input, "completion_tokens": output, "prompt_tokens_details": {"cached_tokens": cached}});
    for (content, piece, usage, price) in [
        (photo(), token(), usage(1100, 0, 200), 1_901_000),
        (long_prompt(), token(), usage(20_000, 19_800, 200), 2_981_000),
        ("think".into(), token(), usage(10, 0, 30_200), 120_811_000),
        ("zeros".into(), zeros, usage(10, 0, 600), 2_411_000),
    ] {
        let call = stage.rig.pay(chat(content, true));
        let mut backend =
            stage.leave(&call, &(STREAM_HEAD.to_owned() + &piece.repeat(5)), "word").await;
        backend.write_all((piece.repeat(195) + &ending(usage)).as_bytes()).await.unwrap();
        assert_eq!(stage.charged(&call).await, price);
    }
}

#[tokio::test]
async fn a_whole_reply_is_waited_for_though_its_caller_has_left() {
    let stage = Stage::start("").await;
    let call = stage.rig.pay(chat(photo(), false));
    let mut backend = stage.leave(&call, "", "").await;
    let reply =
        json!({"choices": [{}], "usage": {"prompt_tokens": 1100, "completion_tokens": 200}});
    backend.write_all(ok("application/json", reply).as_bytes()).await.unwrap();
    drop(backend);
    assert_eq!(stage.charged(&call).await, 1_901_000);
}

#[tokio::test]
async fn a_stream_is_cancelled_at_once_when_its_work_is_known_or_the_operator_says_so() {
    let counted = |output: u64| {
        let usage = json!({"prompt_tokens": 1100, "completion_tokens": output, "cached_tokens": 0});
        event(
            json!({"choices": [{"index": 0, "delta": {"content": format!("<{output}>")}}], "usage": usage}),
        )
    };
    for (setting, first, seen, price) in [
        (r#"stream_usage = "continuous""#, (1..=5).map(counted).collect(), "<5>", 1_121_000),
        (r#"on_hang_up = "cancel""#, token(), "word", 5_000),
    ] {
        let stage = Stage::start(setting).await;
        let call = stage.rig.pay(chat(photo(), true));
        let mut backend = stage.leave(&call, &format!("{STREAM_HEAD}{first}"), seen).await;
        assert_eq!(soon(backend.read(&mut [0])).await.unwrap(), 0, "the backend is told to stop");
        assert_eq!(stage.charged(&call).await, price, "{setting}");
    }
}

#[tokio::test]
async fn a_backend_that_breaks_while_it_is_read_on_is_billed_in_the_callers_favour() {
    let stage = Stage::start("").await;
    let call = stage.rig.pay(chat(photo(), true));
    let head = "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ncontent-length: 9999\r\n\r\n";
    drop(stage.leave(&call, &(head.to_owned() + &token().repeat(5)), "word").await);
    assert_eq!(stage.charged(&call).await, BASE_FEE + 5 * 4000);
}

#[tokio::test]
async fn a_call_that_fails_before_any_output_costs_the_base_fee() {
    let stage = Stage::start("").await;
    let (json, stream) =
        (|body| ok("application/json", body), |body| ok("text/event-stream", body));
    let error = r#"{"jsonrpc":"2.0","id":null,"error":{"code":-32005,"message":"busy"}}"#;
    let role = event(r#"{"choices":[{"index":0,"delta":{"role":"assistant","content":""}}]}"#);
    let batch: Vec<_> =
        (0..100).map(|id| json!({"jsonrpc": "2.0", "id": id, "method": "sim_work"})).collect();
    let batch = Call::post("/rpc", json!(batch));
    let chunked = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n";
    for (index, (call, reply)) in [
        (chat("hello".into(), false), json(error)),
        (chat(photo(), false), json(error)),
        (chat(long_prompt(), true), stream(role.clone() + &event(error))),
        (chat(long_prompt(), true), stream(role + "data: {\"choices\":[{\"del")),
        (chat(long_prompt(), true), stream(event(r#"{"object":"error","message":"no"}"#))),
        (batch.clone(), json(error)),
        (batch, format!("{chunked}{:x}\r\n{error}\r\n0\r\n\r\n", error.len())),
        (Call::post("/echo", "a"), chunked.into()),
        (Call::post("/echo", "a"), "HTTP/1.1 200 OK\r\ncontent-length: 9000000\r\n\r\n".into()),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(stage.charge(call, reply).await, BASE_FEE, "case {index}");
    }
}

#[tokio::test]
async fn an_estimate_is_shown_as_one_and_a_count_is_not() {
    let stage = Stage::start("").await;
    let usage = json!({"prompt_tokens": 1, "completion_tokens": 1});
    let answer = |usage| json!({"choices": [{"message": {"content": "word"}}], "usage": usage});
    for (usage, is_estimate) in [(usage, false), (Value::Null, true)] {
        let whole = ok("application/json", answer(usage.clone()));
        let (reply, _) = stage.exchange(chat("hello".into(), false), whole).await;
        assert_eq!(
            reply.headers.get("quietmeter-charge").is_some_and(|it| it == "estimated"),
            is_estimate
        );
        let stream = ok("text/event-stream", token() + &ending(usage));
        let (reply, _) = stage.exchange(chat("hello".into(), true), stream).await;
        assert_eq!(
            reply.body.contains(": quietmeter-charge estimated\n: quietmeter-refund "),
            is_estimate
        );
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_caller_that_has_left_before_the_claim_keeps_its_ticket() {
    let (rig, gateway) = Rig::start().await;
    let (call, mut caller) = (rig.pay(Call::chat("")), send_raw(&gateway, "").await);
    // The request and the hang-up then arrive in one packet.
    rustix::net::sockopt::set_tcp_cork(&caller, true).unwrap();
    caller.write_all(call.bytes().as_bytes()).await.unwrap();
    caller.shutdown().await.unwrap();
    soon(caller.read_to_end(&mut Vec::new())).await.unwrap();
    assert_eq!(rig.refund(&gateway, &call).await.refusal(), "404 not_spent");
    assert_eq!(call.to(&gateway).await.status, 200);
}

#[tokio::test]
async fn a_stream_that_is_stopped_far_behind_its_backend_costs_the_work_that_was_sent() {
    let stage = Stage::start("stream_usage = 'continuous'").await;
    let call = stage.rig.pay(chat("hello".into(), true));
    let bytes = call.bytes();
    let (caller, (mut backend, _)) =
        tokio::join!(send_raw(&stage.gateway, &bytes), stage.request());
    backend.write_all(STREAM_HEAD.as_bytes()).await.unwrap();
    // The caller reads nothing, and the backend goes on until every buffer between them is full.
    let mut tokens = 0u64;
    loop {
        let usage = json!({"prompt_tokens": 10, "completion_tokens": tokens + 1});
        let choices = json!([{"index": 0, "delta": {"content": "word"}}]);
        let next = event(json!({"id": "0".repeat(900), "choices": choices, "usage": usage}));
        let patience = std::time::Duration::from_millis(500);
        match tokio::time::timeout(patience, backend.write_all(next.as_bytes())).await {
            Ok(written) => (written.unwrap(), tokens += 1),
            Err(_) => break,
        };
    }
    drop(caller);
    let charged = stage.charged(&call).await / 4000;
    assert!(charged >= tokens * 8 / 10, "{charged} of {tokens} tokens");
}

#[tokio::test]
async fn leaving_a_call_that_is_unsent_or_has_failed_costs_the_base_fee() {
    let stage = Stage::start("").await;
    let failing = "HTTP/1.1 503 \r\ncontent-length: 99999999\r\n\r\n".to_owned();
    // Each is longer than the sockets hold, so the gateway is in the middle of it.
    for (request, reply) in [(30 << 20, String::new()), (0, failing + &"x".repeat(30 << 20))] {
        let call = stage.rig.pay(Call::post("/echo", "x".repeat(request)));
        let caller = send_raw(&stage.gateway, &call.bytes()).await;
        let (mut backend, _) = soon(stage.listener.accept()).await.unwrap();
        read_until(&mut backend, "\r\n\r\n").await;
        backend.write_all(reply.as_bytes()).await.unwrap();
        drop(caller);
        assert_eq!(stage.charged(&call).await, BASE_FEE);
    }
}
