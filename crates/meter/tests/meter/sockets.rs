//! What a session on a WebSocket reserves, and what its seconds and messages cost.

use std::time::Duration;

use quietmeter_meter::PriceTable;
use quietmeter_meter::socket::{OPEN_PREFIX, PAY_PREFIX, SocketMeter};

use crate::*;

const PRICES: &str = r#"base_fee = "$0.000001"
routes = [
    { path = "/talk", api = "openai-realtime", second_price = "$0.00001" },
    { path = "/rpc", api = "json-rpc", methods = { "*" = 1 }, notification_price = "$0.001" },
    { path = "/plain", api = "json-rpc", methods = { "*" = 1 } },
]
models.m = { input = 1, output = 2, audio_input = 10, context_tokens = 1000, max_output_tokens = 500 }"#;
const WORST: u64 = 1000 * 10_000 + 500 * 2000;
const SECOND: u64 = 10_000;

fn table(prices: &str) -> PriceTable {
    PriceTable::from_json(&PriceTable::from_toml(prices).unwrap().to_json()).unwrap()
}

fn instalment(target: &str) -> Quote {
    table(PRICES).quote("POST", &format!("{PAY_PREFIX}{target}"), b"").unwrap()
}

#[test]
fn only_what_is_priced_opens_a_session() {
    let open = |target: &str, body: &str| {
        table(PRICES).quote("POST", &format!("{OPEN_PREFIX}{target}"), body.as_bytes())
    };
    let subscribe = r#"{"method":"eth_subscribe"}"#;
    assert_eq!(
        [open("/talk?model=m", ""), open("/rpc", subscribe)].map(|it| it.unwrap().price.nanos()),
        [BASE_FEE; 2]
    );
    assert_eq!(instalment("/talk?model=m").price.nanos(), BASE_FEE + 4 * WORST + 300 * SECOND);
    assert_eq!(instalment("/rpc").price.nanos(), BASE_FEE + 1000 * 1_000_000);
    for (target, body) in [
        ("/talk", ""),
        ("/talk?model=other", ""),
        ("/talk?model=m&model=other", ""),
        ("/talk?model=m&call_id=1", ""),
        ("/talk?model=m", r#"{"type":"response.create"}"#),
        ("/rpc", r#"{"method":"eth_call"}"#),
        ("/rpc", r#"{"method":"eth_subscribe","Method":"eth_call"}"#),
        ("/rpc", &format!("[{subscribe}]")),
        ("/plain", subscribe),
    ] {
        assert!(open(target, body).is_err(), "{target} {body}");
    }
    assert!(!table(PRICES).has_route("POST", "/talk"));
}

#[test]
fn a_wallet_can_compare_a_sessions_rates_between_tables() {
    for (target, was, is) in [
        ("/talk?model=m", "audio_input = 10", "audio_input = 20"),
        ("/talk?model=m", "\"$0.00001\"", "\"$0.00002\""),
        ("/rpc", "\"$0.001\"", "\"$0.002\""),
    ] {
        let (quote, target) = (instalment(target), format!("{PAY_PREFIX}{target}"));
        let rates = |prices: &str| {
            let lines = table(prices).rates_for(&quote, "POST", &target, b"");
            Vec::from_iter(lines.into_iter().map(|(name, line)| (name, line.unwrap().amount)))
        };
        assert!(rates(PRICES).iter().map(|(name, it)| (&**name, *it)).eq(quote.rates()));
        assert_ne!(rates(PRICES), rates(&PRICES.replace(was, is)));
        assert!(
            table(PRICES).dearest_for(&quote).zip(quote.rates()).all(|(most, (_, it))| it <= most)
        );
    }
}

#[test]
fn seconds_and_transcriptions_are_charged_and_a_server_that_runs_on_uncovered_ends_the_session() {
    let terms = *instalment("/talk?model=m").session.unwrap();
    let (worth, mut meter) = (terms.instalment.nanos(), SocketMeter::new(terms));
    meter.pass_to(Duration::from_secs(2));
    meter.cover.add((), worth, Duration::from_secs(2));
    meter.pass_to(Duration::from_millis(9900));
    let heard = json!({"type": "conversation.item.input_audio_transcription.completed", "usage": {"seconds": 3}});
    meter.of_the_server(&mut heard.to_string().into());
    assert_eq!(worth - meter.cover.left(), 7 * SECOND + 30 * 10_000);
    let usage = json!({"input_tokens": 1000, "input_token_details": {"audio_tokens": 1000}, "output_tokens": 500});
    let done =
        json!({"type": "response.done", "response": {"id": "r", "usage": usage}}).to_string();
    let states = [(); 6].map(|()| {
        meter.of_the_server(&mut done.clone().into());
        [meter.wants_more(Duration::ZERO), meter.is_covered(), meter.has_overrun()].map(u8::from)
    });
    assert_eq!(states, [[1, 1, 0], [1, 1, 0], [1, 0, 0], [1, 0, 0], [1, 0, 0], [1, 0, 1]]);
}
