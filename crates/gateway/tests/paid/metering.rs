//! What callers get and pay when the backend, or they themselves, behave well or badly.

use quietmeter_meter::{PriceTable, SAMPLE_PRICES};
use quietmeter_protocol::api::{BUILT_IN_PATH, REFUND_COMMENT};
use quietmeter_simulated_backend::expected;
use serde_json::json;

use crate::client::{CHAT, Call, Reply, read_until, send_raw};
use crate::rig::*;

fn cost(input: u64, output: u64) -> u64 {
    BASE_FEE + input * 1000 + output * 4000
}

fn reported(call: &Call) -> u64 {
    let usage = expected(&call.target, call.body.as_bytes(), &Default::default()).unwrap().usage;
    cost(usage.input, usage.output)
}

fn estimated(call: &Call, output: u64) -> u64 {
    let body: serde_json::Value = serde_json::from_str(&call.body).unwrap();
    cost(body["input"].as_str().unwrap().len().div_ceil(5) as u64, output)
}

/// Without its ticket, and without the tag on each id of a response.
fn untagged(reply: &Reply) -> String {
    let body = reply.body_without_ticket();
    let mut parts = body.split("_qm");
    parts.next().into_iter().chain(parts.map(|it| &it[60..])).collect()
}

async fn direct(rig: &Rig, call: &Call) -> Reply {
    call.clone().with("x-api-key", BACKEND_KEY).to(&rig.backend).await
}

#[tokio::test]
async fn every_api_gives_the_backends_own_bytes_at_the_reported_price() {
    let (rig, gateway) = Rig::start().await;
    let paths = [CHAT, "/v1/completions", "/v1/embeddings", "/v1/responses", "/v1/messages"];
    let mut calls: Vec<_> = paths
        .iter()
        .flat_map(|path| [false, true].map(|stream| Call::model(path, "hello", stream)))
        .collect();
    calls.extend([
        json!({"model": "sim", "n": 3, "stream": true, "stream_options": {"include_usage": true}}),
        json!({"model": "sim", "stream": true, "tools": [{"type": "function", "function": {"name": "f"}}]}),
        json!({"model": "sim", "max_completion_tokens": 3}),
        json!({"model": "sim", "max_tokens": 50_000, "input": "x".repeat(300_000) + "[sim tokens=50000]"}),
    ].map(|body| Call::post(CHAT, body)));
    for call in calls {
        let unpaid = direct(&rig, &call).await;
        for te in ["", "trailers"] {
            let paid = rig.pay(call.clone().with("te", te));
            let reply = paid.to(&gateway).await;
            assert_eq!((reply.status, untagged(&reply)), (200, unpaid.body.clone()));
            assert_eq!(reply.headers["content-type"], unpaid.headers["content-type"]);
            assert_eq!(rig.charge(&reply), reported(&call), "{}", call.target);
            assert_eq!(rig.refund(&gateway, &paid).await.ticket(), reply.ticket());
            if let Some((_, after)) = reply.body.split_once(REFUND_COMMENT) {
                assert_eq!(after.matches("\n\n").count(), 1, "only the last event follows");
            } else {
                assert_eq!(reply.headers.contains_key("trailer"), te == "trailers");
                assert_eq!(reply.trailers.len(), usize::from(te == "trailers"));
            }
        }
    }
}

/// So much traffic makes the gateway gather events.
#[tokio::test]
async fn many_quick_streams_at_once_are_whole_and_billed_as_reported() {
    let (rig, gateway) = Rig::start().await;
    let call = |index: usize| {
        let input = format!("{index} [sim tokens=600 pace=2ms]");
        let path = [CHAT, "/v1/responses", "/v1/messages"][index % 3];
        Call::post(path, json!({"model": "sim", "input": input, "max_tokens": 600, "stream": true}))
    };
    let check = async |call: Call| {
        let paid = rig.pay(call.clone());
        let (unpaid, reply) = tokio::join!(direct(&rig, &call), paid.to(&gateway));
        assert!(untagged(&reply) == unpaid.body);
        assert_eq!(rig.charge(&reply), reported(&call));
    };
    futures_util::future::join_all((0..100).map(call).map(check)).await;
}

#[tokio::test]
async fn counting_a_prompts_tokens_costs_the_base_fee() {
    let (rig, gateway) = Rig::start().await;
    for target in ["/v1/messages/count_tokens?beta=true", "/v1/responses/input_tokens"] {
        let reply = rig.pay(Call::model(target, "twelve bytes", false)).to(&gateway).await;
        assert_eq!((&reply.json()["input_tokens"], rig.charge(&reply)), (&json!(3), BASE_FEE));
    }
}

#[tokio::test]
async fn routes_without_tokens_have_their_listed_prices() {
    let (rig, gateway) = Rig::start().await;
    let long = "0123456789".repeat(300_000);
    for (call, price) in [
        (Call::post("/echo", "any bytes"), 1_000_000),
        (Call::post("/echo", long), 1_000_000),
        (Call::post("/rpc", json!([{"method": "sim_ping"}, {"method": "sim_work"}])), 1_010_000),
        (Call::post("/echo", "[sim fail=404]"), 0),
    ] {
        let (unpaid, reply) = (direct(&rig, &call).await, rig.pay(call).to(&gateway).await);
        assert_eq!(rig.charge(&reply), BASE_FEE + price);
        assert!((reply.status, reply.body) == (unpaid.status, unpaid.body));
    }
    let calls = rig.backend_count("calls").await;
    assert_eq!(rig.charge(&rig.pay(Call::post(BUILT_IN_PATH, "")).to(&gateway).await), BASE_FEE);
    let models = Call::get("/v1/models").to(&gateway).await;
    assert_eq!((&models.json()["data"][0]["id"], models.ticket()), (&json!("sim"), None));
    assert_eq!(Call::get("/sim/calls").to(&gateway).await.refusal(), "404 unknown_route");
    assert_eq!(rig.pay(Call::get("/sim/calls")).to(&gateway).await.refusal(), "404 unknown_route");
    assert_eq!(rig.backend_count("calls").await, calls);
}

#[tokio::test]
async fn a_backend_error_arrives_intact_and_costs_the_base_fee() {
    let (rig, gateway) = Rig::start().await;
    for (status, stream) in [(400, false), (429, true), (500, false)] {
        let call = Call::model(CHAT, &format!("[sim fail={status}]"), stream);
        let reply = rig.pay(call.clone()).to(&gateway).await;
        assert_eq!((reply.status, &reply.body), (status, &direct(&rig, &call).await.body));
        assert_eq!(rig.charge(&reply), BASE_FEE);
    }
    for (prompt, charge) in [("[sim fail=drop]", BASE_FEE), ("[sim fail=401]", 0)] {
        let reply = rig.pay(Call::chat(prompt)).to(&gateway).await;
        assert_eq!((reply.refusal(), rig.charge(&reply)), ("502 backend_failed".into(), charge));
    }
}

#[tokio::test]
async fn a_stream_that_breaks_overruns_or_reports_nothing_follows_its_rule() {
    let (rig, gateway) = Rig::start().await;
    for (directive, output, last_event) in [
        ("[sim break=5]", 5, "event: error"),
        ("[sim cap=off tokens=1000000 pace=1ms]", 100, "event: error"),
        ("[sim usage=off tokens=7]", 7, "data: [DONE]"),
    ] {
        let call = rig.pay(Call::model(CHAT, directive, true));
        let reply = call.to(&gateway).await;
        assert_eq!(rig.charge(&reply), estimated(&call, output), "{directive}");
        let mut ending = reply.body.lines().skip_while(|line| !line.starts_with(REFUND_COMMENT));
        assert_eq!(ending.nth(1), Some(last_event));
        rig.until_open(0).await;
    }
}

#[tokio::test]
async fn hanging_up_stops_the_backend_and_is_billed_at_any_gateway() {
    let (rig, gateway) = Rig::start().await;
    let other = rig.gateway().await;
    let cancels = PriceTable::from_toml(&format!("{SAMPLE_PRICES}on_hang_up = \"cancel\""));
    rig.prices.send_replace(cancels.unwrap().into());
    for (directive, stream, output) in [("[sim pace=1h]", true, 0), ("[sim delay=1h]", false, 0)] {
        let call = rig.pay(Call::model(CHAT, directive, stream));
        let mut socket = send_raw(&gateway, &call.bytes()).await;
        if stream {
            // The first event arrives although the next is an hour away.
            assert!(read_until(&mut socket, "}\n\n").await.contains("x-accel-buffering: no"));
        }
        rig.until_open(1).await;
        assert_eq!(call.to(&other).await.refusal(), "409 in_progress");
        drop(socket);
        rig.until_open(0).await;
        assert_eq!(rig.charge(&rig.refund(&other, &call).await), estimated(&call, output));
    }
}

#[tokio::test]
async fn a_finished_call_is_settled_though_nobody_reads_its_end() {
    let (rig, gateway) = Rig::start().await;
    let call = rig.pay(Call::chat("[sim tokens=100]").with("te", "trailers"));
    read_until(&mut send_raw(&gateway, &call.bytes()).await, "200 OK").await;
    assert_eq!(rig.charge(&rig.refund(&gateway, &call).await), reported(&call));
}

#[tokio::test]
async fn a_finished_stream_is_settled_though_the_caller_leaves_before_its_ticket() {
    let (rig, gateway) = Rig::start().await;
    let body = json!({"model": "sim", "stream": true, "stream_options": {"include_usage": true}});
    let call = rig.pay(Call::post(CHAT, body));
    read_until(&mut send_raw(&gateway, &call.bytes()).await, "completion_tokens").await;
    assert_eq!(rig.charge(&rig.refund(&gateway, &call).await), reported(&call));
}
