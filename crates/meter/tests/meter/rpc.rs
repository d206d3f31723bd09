//! JSON-RPC calls that are never run cost nothing, and still get their answers.

use quietmeter_meter::{Head, Label, ReplyMeter};

use crate::*;

fn call(id: u32, method: &str) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "method": method})
}

fn error(id: Value, code: i32) -> Value {
    json!({"jsonrpc": "2.0", "id": id, "error": {"code": code, "message": "no"}})
}

#[test]
fn calls_that_are_turned_away_are_not_charged() {
    let (one, batch) =
        (call(1, "sim_work"), Value::from_iter((0..100).map(|id| call(id, "sim_work"))));
    let limited = |served| {
        let answer = |id: u32| {
            if id < served { json!({"id": id, "result": null}) } else { error(id.into(), -32005) }
        };
        Value::from_iter((0..100).map(answer))
    };
    let with_notification = json!([{"method": "sim_work"}, one]);
    for (request, reply, calls) in [
        (&batch, error(Value::Null, -32000), 0),
        (&batch, json!([error(0.into(), -32600)]), 0),
        (&batch, limited(0), 0),
        (&batch, limited(30), 30),
        (&one, error(1.into(), -32005), 0),
        (&one, json!({"error": "over the limit"}), 0),
        (&batch, json!({"detail": "busy"}), 0),
        (&batch, json!([]), 0),
        (&batch, json!([{"id": 0, "result": 1}, {"id": 1, "result": null}]), 2),
        (&one, json!("no healthy upstream"), 0),
        // Some nodes repeat the method in each answer.
        (&one, json!({"method": "sim_work", "result": 7, "id": 1}), 1),
        (&one, json!({"method": "sim_work", "result": null, "id": 1}), 1),
        (&one, json!({"method": "sim_work", "error": {"code": 3}, "id": 1}), 1),
        (&one, json!({"method": "sim_work", "error": {"code": -32602}, "id": 1}), 0),
        (
            &batch,
            json!([{"method": "m", "params": [], "result": 1, "id": 0}, {"method": "news"}]),
            1,
        ),
        (&one, json!({"method": "ask", "params": [], "id": 1}), 0),
        // A reverted `eth_call` has run.
        (&one, error(1.into(), 3), 1),
        (&with_notification, json!([error(1.into(), -32602)]), 1),
    ] {
        let Quote { tariff, calls: sent, .. } =
            quote_under("", "/rpc", &request.to_string()).unwrap();
        let head = Head { label: Label::Json, is_open_ended: true, units: None };
        let meter = ReplyMeter::new(tariff, sent, None, head);
        let charge = meter.whole(reply.to_string().as_bytes(), None).unwrap();
        assert_eq!(charge.amount.nanos(), BASE_FEE + calls * 1_000_000, "{reply}");
    }
}

#[test]
fn an_unlisted_method_gets_its_own_error_and_reaches_no_backend() {
    let codes = |reply: &[u8]| {
        let reply: Vec<Value> = serde_json::from_slice(reply).unwrap();
        Value::from_iter(reply.iter().map(|answer| json!([answer["id"], answer["error"]["code"]])))
    };
    let body =
        json!([call(1, "sim_ping"), call(2, "admin"), {"method": "admin"}, call(3, "sim_ping")])
            .to_string();
    let quote = quote_under("", "/rpc", &body).unwrap();
    assert_eq!(quote.price.nanos(), BASE_FEE + 20_000);
    assert_eq!(sent(&quote, &body), json!([call(1, "sim_ping"), call(3, "sim_ping")]));
    let reply =
        quote.unlisted_calls.unwrap().answer(br#"[{"id":1,"result":1}, {"id":3,"result":1}]"#);
    assert_eq!(codes(&reply), json!([[1, null], [2, -32601], [3, null]]));

    let refusal = |body: Value| quote_under("", "/rpc", &body.to_string()).unwrap_err();
    assert_eq!(
        codes(refusal(json!([call(7, "admin")])).rpc_reply().unwrap()),
        json!([[7, -32601]])
    );
    assert!(
        refusal(call(7, "admin")).rpc_reply().unwrap().starts_with(br#"{"jsonrpc":"2.0","id":7,"#)
    );
}

#[test]
fn an_answer_to_the_servers_own_request_costs_the_base_fee() {
    let table = quietmeter_meter::PriceTable::from_toml(quietmeter_meter::SAMPLE_PRICES).unwrap();
    let price =
        |body: &str| table.quote("POST", "/rpc", body.as_bytes()).ok().map(|it| it.price.nanos());
    assert_eq!(price(r#"{"jsonrpc":"2.0","id":1,"result":null}"#), Some(1000));
    assert_eq!(price(r#"{"id":1,"result":null,"method":"sim_work"}"#), Some(1_001_000));
    assert_eq!(price(r#"{"id":1,"result":null,"Method":"sim_work"}"#), None);
}
