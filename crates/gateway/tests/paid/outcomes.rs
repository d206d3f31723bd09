//! A reply that was cut never looks whole, and one is paid for as far as it was delivered.

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::client::{CHAT, Call, Reply, read_until, send_raw};
use crate::rig::*;
use crate::script::*;

const UNIT: u64 = 1_000_000;
const IMAGE: u64 = 40_000_000;
const JSON: &str = "application/json";
const EVENTS: &str = "text/event-stream";
const ROUTES: &str = r#"
[[routes]]
path = "/work"
api = "per-unit"
unreported_stream = "reserve"
unit_price = "$0.001"
max_units = 100
units = "/used"
request_units = "/n"
"#;
const DECLARED: &str = "success = 'data: [DONE]'\nunreported_file = 'reserve'";

fn post(path: &str, body: Value) -> Call {
    Call::post(path, body).with("te", "trailers")
}

fn rpc(id: impl Into<Value>, method: &str) -> Value {
    json!({"jsonrpc": "2.0", "id": id.into(), "method": method})
}

fn failing(id: impl Into<Value>, code: i32) -> Value {
    json!({"id": id.into(), "error": {"code": code}})
}

/// It is too long to have arrived when its head leaves.
fn chunked_film() -> String {
    let head = "HTTP/1.1 200 OK\r\ncontent-type: video/mp4\r\ntransfer-encoding: chunked";
    format!("{head}\r\n\r\n200000\r\n{}\r\n0\r\n\r\n", "a".repeat(0x200000))
}

impl Stage {
    /// The backend sends `rest` once the caller has seen `first`. Returns what the caller got after
    /// that, framing included, and the charge.
    async fn in_two(&self, call: Call, label: &str, first: &str, rest: &str) -> (String, u64) {
        let call = self.rig.pay(call.with("connection", "close"));
        let bytes = call.bytes();
        let (mut caller, (mut backend, _)) =
            tokio::join!(send_raw(&self.gateway, &bytes), self.request());
        backend.write_all(ok(label, first).as_bytes()).await.unwrap();
        read_until(&mut caller, first).await;
        backend.write_all(rest.as_bytes()).await.unwrap();
        drop(backend);
        let mut seen = String::new();
        // A reply that is broken off may end in a reset.
        _ = soon(tokio::io::AsyncReadExt::read_to_string(&mut caller, &mut seen)).await;
        (seen, self.rig.charge(&self.rig.refund(&self.gateway, &call).await))
    }

    async fn assert_withheld(&self, call: Call, reply: String) {
        let (got, _) = self.exchange(call, &reply).await;
        assert_eq!(got.status, 502, "{reply}");
        assert_eq!(self.rig.charge(&got), BASE_FEE);
    }
}

fn last_data(reply: &Reply) -> Value {
    let data = reply.body.lines().filter_map(|line| line.strip_prefix("data: "));
    let all: Result<Vec<Value>, _> = data.map(serde_json::from_str).collect();
    all.expect("no event is cut").pop().unwrap()
}

#[tokio::test]
async fn a_stream_that_closes_before_its_end_gets_an_error_in_the_apis_shape() {
    let stage = Stage::start("").await;
    let finish = |index: u32| {
        let choice =
            format!(r#"{{"index":{index},"delta":{{"content":"a"}},"finish_reason":"stop"}}"#);
        event(format!(r#"{{"choices":[{choice}]}}"#))
    };
    let typed = |name: &str| event(json!({"type": name, "delta": {"text": "a"}}));
    for (path, n, start, end) in [
        (CHAT, 1, token(), finish(0)),
        (CHAT, 2, token() + &finish(1), finish(0)),
        ("/v1/messages", 1, typed("content_block_delta"), typed("message_stop")),
        ("/v1/responses", 1, typed("response.output_text.delta"), typed("response.completed")),
    ] {
        for length in [0, 3, 20, end.len()] {
            let call = post(path, json!({"model": "sim", "stream": true, "n": n}));
            let (reply, _) = stage.exchange(call, ok(EVENTS, start.clone() + &end[..length])).await;
            let (last, is_cut) = (last_data(&reply), length < end.len());
            assert_eq!(reply.body.contains("\nevent: error\n"), is_cut, "{}", reply.body);
            assert_eq!(last["type"] == "error" && last["error"]["type"].is_string(), is_cut);
        }
    }
}

#[tokio::test]
async fn json_that_an_orderly_close_cuts_is_the_backends_failure() {
    let stage = Stage::start(ROUTES).await;
    let batch = json!([rpc(1, "sim_work"), rpc(2, "sim_work"), rpc(3, "unsold")]);
    for (call, cut) in [
        (post("/rpc", batch), r#"[{"id":1,"result":1},{"id":2,"res"#),
        (Call::chat(""), r#"{"choices":[{"message":{"content":"a"}}],"usa"#),
        (post("/work", json!({"n": 5})), r#"{"film":"AA"#),
    ] {
        stage.assert_withheld(call, ok(JSON, cut)).await;
    }
    for (rest, charge) in [("2", BASE_FEE), ("2]}", BASE_FEE + UNIT)] {
        let (seen, paid) = stage.in_two(post("/echo", json!({})), JSON, "{\"a\":[1,\n", rest).await;
        assert_eq!((paid, seen.contains("0\r\n")), (charge, charge > BASE_FEE), "{seen}");
    }
}

#[tokio::test]
async fn counts_that_come_after_the_last_event_are_waited_for() {
    let stage = Stage::start("").await;
    let usage = json!({"choices": [], "usage": {"prompt_tokens": 50, "completion_tokens": 9}});
    // More than one read takes, so that the counts cannot come in the same piece.
    let stream = token() + &event("[DONE]") + &": ping\n".repeat(20_000) + &event(usage);
    let charge = stage.charge(Call::model(CHAT, "", true), ok(EVENTS, stream)).await;
    assert_eq!(charge, BASE_FEE + 50_000 + 36_000);
}

#[tokio::test]
async fn an_answer_that_cannot_be_paid_for_is_withheld() {
    let stage = Stage::start(ROUTES).await;
    let film = "HTTP/1.1 200 OK\r\ncontent-type: video/mp4\r\ncontent-length: 4\r\n\r\nfilm";
    let story = |tokens: u64| {
        let usage = json!({"prompt_tokens": 1, "completion_tokens": tokens});
        ok(JSON, json!({"choices": [{"text": "a"}], "usage": usage}))
    };
    let uncapped = post("/v1/completions", json!({"model": "sim", "max_tokens": 0}));
    for (call, reply) in [
        (post("/work", json!({})), film.to_owned()),
        (post("/work", json!({})), ok("video/mp4", "a".repeat(2 << 20))),
        (post("/work", json!({})), ok(JSON, json!({"text": "a"}))),
        (post("/work", json!({})), ok(JSON, json!({"used": "60.0s"}))),
        (post("/work", json!({"n": [60]})), ok(JSON, json!({"used": 60}))),
        (uncapped.clone(), story(900)),
    ] {
        stage.assert_withheld(call, reply).await;
    }
    assert_eq!(stage.charge(uncapped, story(0)).await, BASE_FEE + 1000);
    let one = ok(JSON, json!({"used": 1}));
    assert_eq!(stage.charge(post("/work", json!({"n": [60]})), one).await, BASE_FEE + UNIT);
}

#[tokio::test]
async fn a_finished_reply_that_has_passed_unreported_costs_its_reserve() {
    let stage = Stage::start(&[ROUTES, DECLARED].concat()).await;
    assert_eq!(stage.charge(post("/work", json!({})), chunked_film()).await, BASE_FEE + 100 * UNIT);
    for (label, rest, units) in [
        (EVENTS, "data: [DONE]\n\n", 100),
        (EVENTS, "", 0),
        (EVENTS, "event: error\ndata: oom\n\n", 0),
    ] {
        let (_, charge) = stage.in_two(post("/work", json!({})), label, &event("{}"), rest).await;
        assert_eq!(charge, BASE_FEE + units * UNIT, "{label} {rest}");
    }
}

#[tokio::test]
async fn units_that_were_not_reported_are_marked_as_an_estimate() {
    let stage = Stage::start(ROUTES).await;
    let (call, long) = (post("/work", json!({"n": 5})), "a".repeat(2 << 20));
    let film = format!("HTTP/1.1 200 OK\r\ncontent-type: video/mp4\r\ncontent-length: {}", 2 << 20);
    for reply in [ok(JSON, json!([long])), format!("{film}\r\n\r\n{long}")] {
        let (got, _) = stage.exchange(call.clone(), reply).await;
        assert!(got.headers.contains_key("quietmeter-charge"));
    }
    let (got, _) = stage.exchange(call.clone(), chunked_film()).await;
    assert_eq!(got.trailers["quietmeter-charge"], "estimated");
    let reported = chunked_film().replace("\r\n0\r\n", "\r\n0\r\nquietmeter-units: 2\r\n");
    let (got, _) = stage.exchange(call.clone(), reported).await;
    assert!(![got.headers, got.trailers].iter().any(|it| it.contains_key("quietmeter-charge")));
    let (seen, _) = stage.in_two(call, EVENTS, &event("{}"), "").await;
    assert!(seen.contains(": quietmeter-charge estimated\n"));
}

#[tokio::test]
async fn only_the_backends_own_error_makes_a_job_free() {
    let stage = Stage::start(ROUTES).await;
    let (piece, error) = (event(r#"{"text":"a"}"#), event(r#"{"type":"error","error":{"a":1}}"#));
    let empty = [json!(""), json!(0), json!({}), json!([])];
    let empty = empty.map(|error| (ok(JSON, json!({"error": error})), 5));
    for (reply, units) in empty.into_iter().chain([
        (ok("text/plain", "{\"error\":1}\nand the text"), 5),
        (ok("text/plain", "{\"used\":0}\nand the text"), 5),
        (ok("text/plain", "{\"used\":2}\n"), 5),
        (ok("application/x-ndjson", "{\"error\":1}\n{\"used\":2}\n"), 2),
        (ok(EVENTS, piece + &error + &event("[DONE]")), 0),
    ]) {
        let charge = stage.charge(post("/work", json!({"n": 5})), &reply).await;
        assert_eq!(charge, BASE_FEE + units * UNIT, "{reply}");
    }
    let preview = event(json!({"type": "image_generation.partial_image"}));
    let items = json!({"data": [{"url": "a"}, {"error": {"code": "no"}}, {"url": null}]});
    for (reply, images) in
        [(ok(EVENTS, &preview), 0), (ok(EVENTS, preview + &error), 0), (ok(JSON, items), 1)]
    {
        let charge = stage.charge(post("/v1/images/generations", json!({"n": 3})), &reply).await;
        assert_eq!(charge, BASE_FEE + images * IMAGE, "{reply}");
    }
}

#[tokio::test]
async fn each_call_that_is_turned_away_is_taken_off_however_the_reply_comes() {
    let stage = Stage::start("").await;
    let (work, ping) = (|id| rpc(id, "sim_work"), |id| rpc(id, "sim_ping"));
    let served = |bytes: usize| json!({"id": 2, "result": "a".repeat(bytes)});
    for (request, reply, cost) in [
        (json!([work(1), ping(2)]), ok(JSON, json!([failing(1, -32005), served(1)])), 10_000),
        (json!([work(1), work(2)]), ok(JSON, json!([served(2 << 20), failing(1, -32005)])), UNIT),
        // Which of the two was turned away is not known.
        (json!([work(2), ping(2)]), ok(JSON, json!([served(1), failing(2, -32602)])), UNIT),
        (rpc(Value::Null, "sim_work"), ok(JSON, failing(Value::Null, 3)), UNIT),
        (work(1), ok(EVENTS, event(json!({"method": "log"})) + &event(failing(1, -32602))), 0),
    ] {
        assert_eq!(
            stage.charge(post("/rpc", request.clone()), reply).await,
            BASE_FEE + cost,
            "{request}"
        );
    }
    let batch = post("/rpc", json!([work(2), rpc(3, "unsold")]));
    let (reply, _) = stage.exchange(batch, ok(EVENTS, event(served(1)))).await;
    assert!(reply.body.contains("-32601") && reply.body.contains("result"), "{}", reply.body);
    assert_eq!(stage.rig.charge(&reply), BASE_FEE + UNIT);
}

#[tokio::test]
async fn a_caller_that_asks_for_no_trailers_pays_for_no_call_that_is_turned_away() {
    let (stage, log) = (Stage::start("").await, event(json!({"method": "log"})));
    for (answer, cost) in [(failing(1, -32602), 0), (json!({"id": 1, "result": 1}), UNIT)] {
        let call = Call::post("/rpc", rpc(1, "sim_work"));
        let (seen, charge) = stage.in_two(call, EVENTS, &log, &event(answer)).await;
        assert_eq!((charge, seen.contains("quietmeter-refund: ")), (BASE_FEE + cost, true));
    }
}

#[tokio::test]
async fn equal_counts_are_added_up_if_their_model_counts_each_choice() {
    let stage = Stage::start(
        "[models.other]\ninput = '$1'\noutput = '$4'\ncontext_tokens = 9000\nmax_choices = 2",
    )
    .await;
    let choice = |index: u64, reason: Option<&str>, tokens: Option<u64>| {
        let usage = tokens.map(|it| json!({"prompt_tokens": 10, "completion_tokens": it}));
        let delta = json!({"content": tokens.is_none().then_some("word")});
        let choice = json!({"index": index, "delta": delta, "finish_reason": reason});
        event(json!({"choices": [choice], "usage": usage}))
    };
    for (model, events_each, reason, tokens, due) in [
        ("sim", 50, "stop", 200, 400),
        ("sim", 50, "length", 300, 600),
        ("sim", 200, "stop", 200, 400),
        ("other", 50, "stop", 200, 200),
    ] {
        let text = (choice(0, None, None) + &choice(1, None, None)).repeat(events_each);
        let finishes = [0, 1].map(|index| choice(index, Some(reason), Some(tokens))).concat();
        let call = post(CHAT, json!({"model": model, "n": 2, "stream": true, "max_tokens": 300}));
        let charge = stage.charge(call, ok(EVENTS, text + &finishes + &event("[DONE]"))).await;
        assert_eq!(charge, BASE_FEE + 10 * 1000 + due * 4000, "{model} {events_each} {reason}");
    }
}
