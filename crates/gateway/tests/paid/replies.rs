//! Requests and replies in the forms that real servers and clients give them.

use std::io::Write;

use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};
use quietmeter_protocol::api;
use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::client::{CHAT, Call, raw, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

fn gzip(content_type: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "HTTP/1.1 200 OK\r\ncontent-type: {content_type}\r\nContent-Encoding: GZIP\r\n\r\n"
    );
    let mut packer = GzEncoder::new(head.into_bytes(), Compression::fast());
    packer.write_all(body).unwrap();
    packer.finish().unwrap()
}

#[tokio::test]
async fn usage_is_billed_wherever_a_server_puts_it() {
    let stage = Stage::start("").await;
    let cached = |name: &str| json!({"prompt_tokens": 1000, "completion_tokens": 5, name: 900});
    let written = json!({"cache_write_tokens": 4000});
    for (usage, price) in [
        (json!({"prompt_tokens": 40, "completion_tokens": 10, "total_tokens": 750}), 2_881_000),
        (cached("prompt_cache_hit_tokens"), 211_000),
        (cached("num_cached_tokens"), 211_000),
        (cached("cached_tokens"), 211_000),
        (
            json!({"prompt_tokens": 4010, "completion_tokens": 5, "prompt_tokens_details": written}),
            5_031_000,
        ),
    ] {
        let whole = ok("application/json", json!({"choices": [{}], "usage": usage}));
        assert_eq!(stage.charge(Call::chat(""), whole).await, price, "{usage}");
        let stream = ok("text/event-stream", token() + &ending(usage.clone()));
        assert_eq!(stage.charge(Call::model(CHAT, "", true), stream).await, price, "{usage}");
    }
    let compaction = json!([{"type": "compaction", "input_tokens": 20_000, "output_tokens": 500}]);
    let usage = json!({"input_tokens": 0, "output_tokens": 0, "iterations": compaction});
    let reply = ok("application/json", json!({"content": [], "usage": usage}));
    assert_eq!(stage.charge(Call::model("/v1/messages", "", false), reply).await, 22_001_000);
}

#[tokio::test]
async fn a_stream_under_any_label_is_metered_and_leaves_under_the_right_one() {
    let stage = Stage::start("").await;
    let events = token() + &ending(json!({"prompt_tokens": 10, "completion_tokens": 20}));
    for label in ["text/plain", "Text/Event-Stream", "application/octet-stream"] {
        let (reply, _) = stage.exchange(Call::model(CHAT, "", true), ok(label, &events)).await;
        assert_eq!(
            (stage.rig.charge(&reply), &reply.headers["content-type"]),
            (91_000, &"text/event-stream".try_into().unwrap())
        );
    }
}

#[tokio::test]
async fn a_gzip_reply_is_unpacked_metered_and_searched_for_the_key() {
    let stage = Stage::start("").await;
    let usage = json!({"prompt_tokens": 100, "completion_tokens": 200});
    let whole = json!({"choices": [BACKEND_KEY, "x".repeat(3 << 20)], "usage": usage}).to_string();
    let stream = token().repeat(90) + &ending(usage);
    let asks_for_usage =
        json!({"model": "sim", "stream": true, "stream_options": {"include_usage": true}});
    for (call, label, body, price) in [
        (Call::chat(""), "application/json", &whole, 901_000),
        (Call::post(CHAT, asks_for_usage), "text/event-stream", &stream, 901_000),
        (Call::post("/echo", ""), "text/plain", &whole, 1_001_000),
    ] {
        let (reply, _) = stage.exchange(call, gzip(label, body.as_bytes())).await;
        assert!(
            reply.body_without_ticket()
                == body.replace(BACKEND_KEY, &"*".repeat(BACKEND_KEY.len()))
        );
        assert_eq!(
            (stage.rig.charge(&reply), reply.headers.get("content-encoding")),
            (price, None)
        );
    }
    let packed = gzip("application/json", whole.as_bytes());
    for broken in [&packed[..packed.len() - 5], &gzip("application/json", &vec![b' '; 129 << 20])] {
        let (reply, _) = stage.exchange(Call::chat(""), broken).await;
        assert_eq!(
            (reply.refusal(), stage.rig.charge(&reply)),
            ("502 backend_failed".into(), BASE_FEE)
        );
    }
}

#[tokio::test]
async fn so_is_a_deflate_reply() {
    let stage = Stage::start("").await;
    let usage = json!({"prompt_tokens": 100, "completion_tokens": 200});
    let body = json!({"choices": ["x".repeat(3 << 20)], "usage": usage}).to_string();
    let head = "HTTP/1.1 200 OK\r\ncontent-encoding: deflate\r\n\r\n";
    let mut packer = ZlibEncoder::new(Vec::from(head), Compression::fast());
    packer.write_all(body.as_bytes()).unwrap();
    let (reply, _) = stage.exchange(Call::chat(""), packer.finish().unwrap()).await;
    assert!(reply.body == body);
    assert_eq!((stage.rig.charge(&reply), reply.headers.get("content-encoding")), (901_000, None));
}

#[tokio::test]
async fn a_packed_request_is_refused_by_name_and_costs_nothing() {
    let (rig, gateway) = Rig::start().await;
    let call = rig.pay(Call::post("/echo", "packed"));
    let reply = call.clone().with("content-encoding", "gzip").to(&gateway).await;
    assert!(reply.refusal() == "400 invalid_request" && reply.body.contains("Content-Encoding"));
    assert_eq!(call.with("content-encoding", "identity").to(&gateway).await.status, 200);
}

#[tokio::test]
async fn what_costs_more_is_refused_and_what_the_client_runs_is_not() {
    let (rig, gateway) = Rig::start().await;
    for (target, member, status) in [
        (CHAT, json!({"service_tier": "fast"}), 400),
        (CHAT, json!({"service_tier": "ultrafast"}), 400),
        ("/v1/messages", json!({"fallbacks": [{"model": "dearer"}]}), 400),
        ("/v1/messages", json!({"speed": "standard", "mcp_servers": []}), 200),
        ("/v1/messages", json!({"tools": [{"type": "bash_20250124", "name": "bash"}]}), 200),
        ("/v1/responses", json!({"tools": [{"type": "apply_patch"}]}), 200),
    ] {
        let mut body = member.clone();
        (body["model"], body["max_tokens"]) = ("sim".into(), 5.into());
        assert_eq!(rig.pay(Call::post(target, body)).to(&gateway).await.status, status, "{member}");
    }
}

#[tokio::test]
async fn a_cap_is_never_raised_and_one_that_is_added_is_shown() {
    let stage = Stage::start("").await;
    let answer = ok("application/json", "{}");
    let exchange = async |target, body: Value| {
        let (reply, sent) = stage.exchange(Call::post(target, body), &answer).await;
        (reply.headers.get(api::CAP_HEADER).cloned(), serde_json::from_str::<Value>(&sent).unwrap())
    };
    let none = json!({"model": "sim", "max_tokens": 0, "cache_salt": "mine"});
    assert_eq!(exchange("/v1/messages", none.clone()).await, (None, none));
    let (_, sent) = exchange(CHAT, json!({"model": "sim", "max_new_tokens": 20})).await;
    assert!(sent.as_object().unwrap().values().filter_map(Value::as_u64).all(|cap| cap == 20));
    let (shown, sent) = exchange(CHAT, json!({"model": "sim"})).await;
    let caps: Vec<_> = sent.as_object().unwrap().values().filter_map(Value::as_u64).collect();
    assert_eq!(shown.unwrap(), caps[0].to_string());
}

#[tokio::test]
async fn everything_that_a_stream_carries_arrives_even_after_its_last_event() {
    let stage = Stage::start("").await;
    let usage = json!({"prompt_tokens": 1, "completion_tokens": 1});
    let timings = event(json!({"choices": [], "usage": usage, "timings": {"predicted_ms": 7}}));
    let stream = ok("text/event-stream", token() + &timings + &event("[DONE]"));
    let (reply, _) = stage.exchange(Call::model(CHAT, "", true), stream).await;
    assert!(reply.body.contains("predicted_ms") && !reply.body.contains("prompt_tokens"));

    let usage = json!({"input_tokens": 1, "output_tokens": 1});
    let last = event(json!({"type": "response.completed", "response": {"usage": usage}}));
    let call = stage.rig.pay(Call::model("/v1/responses", "", true));
    let bytes = call.bytes();
    let (mut caller, (mut backend, _)) =
        tokio::join!(send_raw(&stage.gateway, &bytes), stage.request());
    backend.write_all(format!("{STREAM_HEAD}{last}").as_bytes()).await.unwrap();
    read_until(&mut caller, &last).await;
    backend.write_all(event("[DONE]").as_bytes()).await.unwrap();
    // The backend never closes, and the reply ends in good order all the same.
    read_until(&mut caller, "data: [DONE]\n\n\r\n0\r\n\r\n").await;
}

#[tokio::test]
async fn an_unknown_method_gets_its_own_error_and_is_not_charged() {
    let (rig, gateway) = Rig::start().await;
    let call = |id: u64, method| json!({"jsonrpc": "2.0", "id": id, "method": method});
    let batch =
        Call::post("/rpc", json!([call(1, "sim_ping"), call(2, "other"), call(3, "sim_ping")]));
    let reply = rig.pay(batch).to(&gateway).await;
    let answers = reply.json();
    assert_eq!((&answers[1]["id"], &answers[1]["error"]["code"]), (&json!(2), &json!(-32601)));
    assert_eq!((&answers[2]["id"], rig.charge(&reply)), (&json!(3), BASE_FEE + 20_000));
    let reply = Call::post("/rpc", call(4, "other")).to(&gateway).await;
    assert_eq!((reply.status, &reply.json()["error"]["code"]), (200, &json!(-32601)));
}

#[tokio::test]
async fn head_is_answered_as_get_is_but_without_a_body() {
    let (_rig, gateway) = Rig::start().await;
    for target in ["/v1/models", "/v1/models/sim", api::PRICES_PATH] {
        let length = Call::get(target).to(&gateway).await.body.len();
        let answer =
            raw(&gateway, &format!("HEAD {target} HTTP/1.1\r\nconnection: close\r\n\r\n")).await;
        assert!(answer.starts_with("HTTP/1.1 200") && answer.ends_with("\r\n\r\n"), "{answer}");
        assert!(answer.contains(&format!("content-length: {length}\r\n")), "{answer}");
    }
}

#[tokio::test]
async fn no_list_of_encodings_takes_the_key_past_the_mask() {
    let stage = Stage::start("").await;
    let text = format!("{BACKEND_KEY} {}", "x".repeat(1 << 20));
    let pack = |body: Vec<u8>, _| {
        let mut packer = GzEncoder::new(Vec::new(), Compression::none());
        packer.write_all(&body).unwrap();
        packer.finish().unwrap()
    };
    for (codings, layers, status) in [
        ("identity, gzip", 1, 200),
        ("gzip,gzip", 2, 200),
        ("gzip\r\ncontent-encoding: gzip", 2, 200),
        ("UTF-8", 0, 200),
        ("gzip, gzip, gzip", 3, 502),
        ("lz4", 1, 502),
    ] {
        let head = format!("HTTP/1.1 200 OK\r\ncontent-encoding: {codings}\r\n\r\n");
        let sent = [head.into_bytes(), (0..layers).fold(text.clone().into_bytes(), pack)].concat();
        let backend = async { _ = stage.request().await.0.write_all(&sent).await };
        let call = stage.rig.pay(Call::post("/echo", ""));
        let (reply, ()) = tokio::join!(call.to(&stage.gateway), backend);
        let is_masked = reply.body == text.replace(BACKEND_KEY, &"*".repeat(BACKEND_KEY.len()));
        assert_eq!((reply.status, is_masked), (status, status == 200), "{codings}");
    }
}

#[tokio::test]
async fn an_unknown_method_gets_its_error_after_a_byte_order_mark_and_among_lines() {
    let stage = Stage::start("").await;
    let batch = json!([{"id": 1, "method": "sim_ping"}, {"id": 2, "method": "other"}]);
    for (label, answer) in [
        ("application/json", "\u{feff}[{\"id\":1,\"result\":1}]"),
        ("application/x-ndjson", "{\"id\":1,\"result\":1}\n"),
    ] {
        let (reply, _) = stage.exchange(Call::post("/rpc", &batch), ok(label, answer)).await;
        assert!(reply.body.contains("-32601") && reply.body.contains("result"), "{}", reply.body);
    }
}
