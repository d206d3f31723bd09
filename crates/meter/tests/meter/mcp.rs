//! An MCP route: a price for each tool, paid once for a call that is served.

use quietmeter_meter::{Head, Label, PriceTable, QuoteError, ReplyMeter};

use crate::*;

fn table(settings: &str) -> Result<PriceTable, String> {
    let file =
        format!("base_fee = '$0.000001'\n[[routes]]\npath = '/mcp'\napi = 'mcp'\n{settings}");
    let table = PriceTable::from_toml(&file).map_err(|it| it.to_string())?;
    assert_eq!(PriceTable::from_json(&table.to_json()).unwrap(), table);
    Ok(table)
}

const TOOLS: &str = "tools = { dear = '$0.01', cheap = '$0.0001' }";
const ANY: &str =
    "tools = { dear = '$0.01', '*' = '$0.0001' }\nmethods = { 'resources/read' = '$0.002' }";

fn calling(name: &str) -> String {
    json!({"id": 1, "method": "tools/call", "params": {"name": name}}).to_string()
}

fn price(settings: &str, body: &str) -> Result<u64, QuoteError> {
    Ok(table(settings).unwrap().quote("POST", "/mcp", body.as_bytes())?.price.nanos() - BASE_FEE)
}

#[test]
fn each_tool_has_its_price_and_the_rest_costs_the_base_fee() {
    let method = |name| json!({"id": 1, "method": name}).to_string();
    assert_eq!([TOOLS, ANY].map(|it| price(it, &calling("dear")).unwrap()), [10_000_000; 2]);
    assert_eq!([TOOLS, ANY].map(|it| price(it, &method("initialize")).unwrap()), [0; 2]);
    assert_eq!(
        [TOOLS, ANY].map(|it| price(it, &method("resources/read")).unwrap()),
        [0, 2_000_000]
    );
    assert_eq!(
        price(ANY, &format!("[{},{}]", calling("new"), calling("dear"))).unwrap(),
        10_100_000
    );
    let unknown: Value =
        serde_json::from_slice(price(TOOLS, &calling("new")).unwrap_err().rpc_reply().unwrap())
            .unwrap();
    assert_eq!(unknown["error"]["code"], -32602);
    for method in ["GET", "DELETE"] {
        let quote = |body| table(TOOLS).unwrap().quote(method, "/mcp", body);
        assert_eq!(quote(b"").unwrap().price.nanos(), BASE_FEE);
        assert!(quote(calling("dear").leak().as_bytes()).is_err());
    }
}

#[test]
fn no_spelling_gets_a_dear_tool_for_less() {
    for body in [
        calling("Dear"),
        calling("dear "),
        calling("=?base64?ZGVhcg==?="),
        calling("dear").replace("tools/call", "Tools/Call"),
        r#"{"id":1,"method":"tools/call","params":{"name":"new","name":"dear"}}"#.into(),
        r#"{"id":1,"method":"tools/call","params":{"name":"new","Name":"dear"}}"#.into(),
        r#"{"id":1,"method":"tools/call","params":{"name":"new"},"Params":{"name":"dear"}}"#.into(),
        r#"{"id":1,"method":"tools/call","params":["dear"]}"#.into(),
    ] {
        assert!(price(ANY, &body).is_err(), "{body}");
    }
    assert_eq!(price(ANY, &calling("dear").replace("dear", r"d\u0065ar")).unwrap(), 10_000_000);
}

#[test]
fn a_call_that_asks_back_or_breaks_off_before_its_result_costs_the_base_fee() {
    let progress = "data: {\"method\":\"notifications/progress\"}\n\n";
    for (events, is_broken, is_served) in [
        (
            "data: {\"id\":1,\"result\":{\"resultType\":\"complete\",\"isError\":true}}\n\n",
            false,
            true,
        ),
        (
            "data: {\"id\":1,\"result\":{\"content\":[{\"resultType\":\"input_required\"}]}}\n\n",
            true,
            true,
        ),
        ("data: {\"id\":1,\"result\":{\"resultType\":\"input_required\"}}\n\n", false, false),
        ("data: {\"id\":1,\"result\":{\"content\":[", true, false),
        ("", true, false),
        // Its result comes by a `GET`.
        ("id: 7\ndata:\n\n", false, true),
    ] {
        let meter = || {
            let quote =
                table(TOOLS).unwrap().quote("POST", "/mcp", calling("dear").as_bytes()).unwrap();
            let head = Head { label: Label::Stream, is_open_ended: true, units: None };
            ReplyMeter::new(quote.tariff, quote.calls, None, head)
        };
        let (stream, mut passing) = ([progress, events].concat(), meter());
        passing.feed(stream.as_bytes());
        let charge = if is_broken { passing.broken() } else { passing.ended(None) };
        assert_eq!(charge.amount.nanos(), BASE_FEE + u64::from(is_served) * 10_000_000, "{events}");
        assert!(
            is_broken || meter().whole(stream.as_bytes(), None).unwrap().amount == charge.amount
        );
    }
}

#[test]
fn a_reply_that_speaks_no_mcp_costs_the_base_fee_under_any_status_or_label() {
    for (status, label, reply, is_served) in [
        (202, Label::Other, "Accepted", true),
        (202, Label::Json, r#"{"message":"Accepted"}"#, true),
        (202, Label::Other, "<html>Back soon</html>", false),
        (200, Label::Stream, "<html>\nBack soon\n</html>\n", false),
        (200, Label::Stream, "Back soon", false),
        (200, Label::Stream, "data: Back soon\n\n", false),
        (200, Label::Stream, "data: {\"message\":\"Back soon\"}\n\n", false),
        (200, Label::Stream, ": ping\n\nevent: message\nid: 7\nretry: 9\ndata: \n\n", true),
        // No client can resume these.
        (200, Label::Stream, "", false),
        (
            200,
            Label::Stream,
            "data: {\"jsonrpc\":\"2.0\",\"method\":\"notifications/message\"}\n\n",
            false,
        ),
        (200, Label::Stream, "id:\ndata:\n\n", false),
    ] {
        let quote =
            table(TOOLS).unwrap().quote("POST", "/mcp", calling("dear").as_bytes()).unwrap();
        let (calls, head) = (
            quote.calls.map(|it| it.in_a_reply_of(status)),
            Head { label, is_open_ended: true, units: None },
        );
        let charge = ReplyMeter::new(quote.tariff, calls, None, head).whole(reply.as_bytes(), None);
        assert_eq!(charge.unwrap().amount.nanos() > BASE_FEE, is_served, "{reply}");
    }
}

#[test]
fn a_result_in_a_sessions_stream_counts_once_it_is_whole() {
    let stream = data(json!({"id": 1, "method": "ping"}))
        + &data(json!({"id": "2", "result": {"id": 3}}))
        + r#"data: [{"error":{},"id":4}]"#
        + "\n\ndata: {\"id\":5,\"result\":{}";
    for size in 1..stream.len() {
        let mut results = quietmeter_meter::dialect::mcp::Results::default();
        assert_eq!(
            Vec::from_iter(stream.as_bytes().chunks(size).flat_map(|it| results.feed(it))),
            [2, 4]
        );
    }
}

#[test]
fn a_wallet_can_compare_each_tools_price_between_tables() {
    let (old, new) = (table(ANY).unwrap(), table(&ANY.replace("$0.01", "$0.05")).unwrap());
    let body = calling("dear");
    let quote = new.quote("POST", "/mcp", body.as_bytes()).unwrap();
    let rates = old.rates_for(&quote, "POST", "/mcp", body.as_bytes());
    let lines = Vec::from_iter(rates.into_iter().map(|(_, line)| line.unwrap()));
    assert!(old.lines().iter().any(|(_, it)| *it == lines[2] && it.item == "POST /mcp, tool dear"));
    let before = quote.rates_at(body.as_bytes(), lines.iter().map(|it| it.amount));
    assert_eq!((before[1].1.nanos(), quote.rates()[1].1.nanos()), (10_000_000, 50_000_000));
    assert_eq!(old.dearest_for(&quote).nth(2).unwrap().nanos(), 10_000_000);
}

#[test]
fn slips_in_the_route_are_named() {
    for (settings, word) in [
        ("methods = { 'tools/call' = 1 }", "`tools`"),
        ("price = 1", "`price`"),
        ("method = 'GET'", "`method`"),
        ("tools = { 'get_*' = 1 }", "patterns"),
        ("tools = { 'größe' = 1 }", "ASCII"),
        ("[[routes]]\npath = '/mcp'\nmethod = 'GET'\napi = 'free'", "overlaps"),
        ("[[routes]]\npath = '/x'\napi = 'per-call'\nprice = 1\ntools = { a = 1 }", "`tools`"),
    ] {
        assert!(table(settings).unwrap_err().contains(word), "{settings}");
    }
}
