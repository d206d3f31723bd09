//! A quote covers what a backend would read from the request. The input is a request line and a body.
#![no_main]

use std::sync::LazyLock;

use quietmeter_meter::{Api, Kind, PriceTable, SAMPLE_PRICES};
use serde_json::Value;

const OUTPUT_NANOS: u128 = 4000;
const IMAGE_NANOS: u64 = 40_000_000;
const CONTEXT_TOKENS: f64 = 200_000.0;
static PRICES: LazyLock<PriceTable> =
    LazyLock::new(|| PriceTable::from_toml(SAMPLE_PRICES).unwrap());
/// The same with the default way of keeping callers apart.
static LINED: LazyLock<PriceTable> = LazyLock::new(|| {
    PriceTable::from_toml(&SAMPLE_PRICES.replace("prompt_cache = \"salt\"", "")).unwrap()
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((line, body)) = memchr::memchr(b'\n', input).map(|end| input.split_at(end)) else {
        return;
    };
    let Some((method, target)) = str::from_utf8(line).ok().and_then(|line| line.split_once(' '))
    else {
        return;
    };
    let body = &body[1..];
    for prices in [&PRICES, &LINED] {
        if let Ok(mut quote) = prices.quote(method, target, body) {
            quote.isolation = quote.isolation.under(None, 7);
            let is_json = |it: &[u8]| serde_json::from_slice::<Value>(it).is_ok();
            let sent = quote.take_body(body.into());
            assert!(is_json(&sent) || !is_json(body));
        }
    }
    let Ok(quote) = PRICES.quote(method, target, body) else { return };
    let caps: &[&str] = match quote.kind {
        Kind::Free => return assert!(target.starts_with("/v1/models") && body.is_empty()),
        Kind::Paid(Api::OpenaiChat) => &["max_tokens", "max_completion_tokens"],
        Kind::Paid(Api::OpenaiCompletions | Api::AnthropicMessages) => &["max_tokens"],
        Kind::Paid(Api::OpenaiResponses) => &["max_output_tokens"],
        Kind::Paid(Api::JsonRpc) => {
            // The request stands in for a reply, since it too is a list of objects.
            quote.unlisted_calls.iter().for_each(|unlisted| drop(unlisted.answer(body)));
            return assert!(quote.tariff.whole(body).amount <= quote.price);
        }
        Kind::Paid(Api::OpenaiImages | Api::OpenaiSpeech | Api::OpenaiTranscription) => {
            let asked = serde_json::from_slice::<Value>(body).unwrap_or_default();
            if let (Some(images), true) = (asked["n"].as_u64(), target.contains("/images/")) {
                assert!(images * IMAGE_NANOS <= quote.price.nanos());
            }
            // The request stands in for a reply here too.
            return assert!(quote.tariff.whole(body).amount <= quote.price);
        }
        _ => return,
    };

    // A second reader, which builds the whole tree and lets the last of two keys win.
    let Ok(asked) = serde_json::from_slice::<Value>(body) else { return };
    let sent: Value = serde_json::from_slice(quote.edited_body.as_deref().unwrap_or(body)).unwrap();
    assert_eq!((&sent["model"], &sent["messages"]), (&"sim".into(), &asked["messages"]));
    let cap = caps.iter().filter_map(|name| sent[name].as_f64()).reduce(f64::max);
    // Without a cap, only the context ends the answer.
    let cap = cap.unwrap_or(CONTEXT_TOKENS);
    let has_choices = matches!(quote.kind, Kind::Paid(Api::OpenaiChat | Api::OpenaiCompletions));
    let choices = sent["n"].as_f64().filter(|_| has_choices).unwrap_or(1.0);
    assert!(cap >= 0.0 && (cap * choices) as u128 * OUTPUT_NANOS <= quote.price.nanos().into());
});
