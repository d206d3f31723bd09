//! The meter from outside: price files and requests go in, and reserves and charges come out.

mod caches;
mod charges;
mod failures;
mod features;
mod mcp;
mod published;
mod quotes;
mod readings;
mod reserves;
mod rpc;
mod shapes;
mod sockets;
mod stops;
mod streams;
mod tools;
mod units;
mod usage;

use quietmeter_meter::{
    Basis, Charge, PriceTable, Quote, QuoteError, SAMPLE_PRICES, StreamMeter, Tariff, Tokens,
};
use serde_json::{Value, json};

const CHAT: &str = "/v1/chat/completions";
const MESSAGES: &str = "/v1/messages";
const RESPONSES: &str = "/v1/responses";
const EMBEDDINGS: &str = "/v1/embeddings";
const BASE_FEE: u64 = 1000;
const ANY_MODEL_PRICES: &str = "[models.'*']\ninput = 1\noutput = 4\ncontext_tokens = 9000\n";
const LONG_CONTEXT: &str =
    "[[models.sim.long_context]]\nabove_tokens = 1000\ninput = 2\noutput = 6\n";

/// The sample table, with these further settings for the model `sim`.
fn sample_with(settings: &str) -> PriceTable {
    PriceTable::from_toml(&format!("{SAMPLE_PRICES}{settings}")).unwrap()
}

/// A request to `sim` with these further members.
fn with(members: &str) -> String {
    format!(r#"{{"model":"sim",{members}}}"#)
}

fn quote_under(settings: &str, path: &str, body: &str) -> Result<Quote, QuoteError> {
    sample_with(settings).quote("POST", path, body.as_bytes())
}

/// What the backend is sent.
fn sent(quote: &Quote, body: &str) -> Value {
    serde_json::from_slice(quote.edited_body.as_deref().unwrap_or(body.as_bytes())).unwrap()
}

fn forwarded(path: &str, body: &str) -> Value {
    sent(&quote_under("", path, body).unwrap(), body)
}

/// In nano-dollars a token: 1000 for input, 100 cached, 1250 for a cache write and 4000 for output.
fn tariff_under(settings: &str, path: &str, request: &str) -> Tariff {
    let settings = format!("cached_input = 0.1\ncache_write = 1.25\n{settings}");
    quote_under(&settings, path, request).unwrap().tariff
}

fn tariff(path: &str, request: &str) -> Tariff {
    tariff_under("", path, request)
}

fn cost(basis: Basis, input: u64, cached: u64, written: u64, output: u64) -> Charge {
    let nanos = BASE_FEE + input * 1000 + cached * 100 + written * 1250 + output * 4000;
    let counted = (basis == Basis::Reported).then_some((input + cached + written, output));
    let (input, output) = counted.unwrap_or_default();
    Charge { amount: nanos.try_into().unwrap(), basis, tokens: Tokens { input, output } }
}

/// An event with this data.
fn data(json: impl std::fmt::Display) -> String {
    format!("data: {json}\n\n")
}

/// An event that is named after its `type`.
fn named(json: Value) -> String {
    format!("event: {}\n{}", json["type"].as_str().unwrap(), data(&json))
}

/// A chat chunk with this `delta`, and these further members.
fn chunk(delta: Value, more: Value) -> String {
    let mut chunk = json!({"id": "c", "choices": [{"index": 0, "delta": delta}]});
    chunk.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    data(chunk)
}

/// What reaches the caller of a stream that its backend ends in good order, and the charge.
fn played(tariff: Tariff, stream: &str) -> (String, Charge) {
    let (mut meter, mut relayed) = (StreamMeter::new(tariff).unwrap(), Vec::new());
    match meter.feed(stream.as_bytes(), &mut relayed) {
        quietmeter_meter::Flow::Ended(last) => relayed.extend(last),
        quietmeter_meter::Flow::Withheld => {}
        _ => relayed.extend(meter.finish()),
    }
    (String::from_utf8(relayed).unwrap(), meter.charge())
}
