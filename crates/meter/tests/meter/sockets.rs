//! What a session on a WebSocket reserves, and what its seconds and messages cost.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_meter::PriceTable;
use quietmeter_meter::limits::INSTALMENT_AGE;
use quietmeter_meter::socket::{Heard, OPEN_PREFIX, PAY_PREFIX, Passage, SocketMeter};

use crate::*;

const PRICES: &str = r#"base_fee = "$0.000001"
routes = [
    { path = "/talk", api = "openai-realtime", second_price = "$0.00001" },
    { path = "/rpc", api = "json-rpc", methods = { "*" = 1 }, notification_price = "$0.001" },
    { path = "/plain", api = "json-rpc", methods = { "*" = 1 } },
]
models.scribe = { input = 3, output = 1, context_tokens = 1000 }
models.dear = { input = 11, output = 1, context_tokens = 1000 }
models.m = { input = 1, output = 2, audio_input = 10, context_tokens = 1000, max_output_tokens = 500 }"#;
const WORST: u64 = 1000 * 10_000 + 500 * 2000;
const SECOND: u64 = 10_000;

fn table(prices: &str) -> Arc<PriceTable> {
    PriceTable::from_json(&PriceTable::from_toml(prices).unwrap().to_json()).unwrap().into()
}

fn instalment(target: &str) -> Quote {
    table(PRICES).quote("POST", &format!("{PAY_PREFIX}{target}"), b"").unwrap()
}

const SHARED: &str = "prompt_cache = 'shared',";
const SPEAKS: &str = "audio_output = 20,";
const TRANSCRIPTION: &str = "conversation.item.input_audio_transcription";

/// With one instalment.
fn talk() -> SocketMeter<()> {
    talk_under("", 0)
}

/// With these further `settings` of its model.
fn talk_under(settings: &str, salt: u128) -> SocketMeter<()> {
    let table = table(&PRICES.replace("models.m = {", &format!("models.m = {{ {settings}")));
    let quote = table.quote("POST", &format!("{PAY_PREFIX}/talk?model=m"), b"").unwrap();
    let mut meter = SocketMeter::new(*quote.session.unwrap(), table, salt);
    meter.cover.add((), meter.instalment(), Duration::ZERO);
    meter
}

/// What it cost.
fn hear(meter: &mut SocketMeter<()>, event: Value) -> u64 {
    let before = meter.cover.left();
    meter.of_the_server(&mut event.to_string().into());
    before - meter.cover.left()
}

fn say(meter: &mut SocketMeter<()>, event: Value) -> Passage {
    meter.of_the_app(event.to_string().as_bytes(), 0)
}

#[test]
fn a_finishing_session_begins_nothing_and_waits_for_each_kind_of_work() {
    let meter = &mut talk();
    hear(meter, json!({"type": "response.created", "response": {"id": "r"}}));
    hear(meter, json!({"type": "input_audio_buffer.committed", "item_id": "untranscribed"}));
    hear(meter, json!({"type": "session.updated", "session": {"input_audio_transcription": {}}}));
    hear(meter, json!({"type": "input_audio_buffer.committed", "item_id": "whole"}));
    hear(meter, json!({"type": format!("{TRANSCRIPTION}.delta"), "item_id": "live"}));
    assert_eq!(meter.finish(false), [r#"{"type":"input_audio_buffer.commit"}"#]);
    for kind in ["response.create", "input_audio_buffer.append", "input_audio_buffer.commit"] {
        assert_eq!(say(meter, json!({"type": kind})), Passage::Late);
    }
    assert!(matches!(say(meter, json!({"type": "response.cancel"})), Passage::On(_)));
    assert_eq!(meter.finish(true), [r#"{"type":"response.cancel","response_id":"r"}"#]);
    assert!(meter.finish(true).is_empty());
    for end in [
        json!({"type": "response.done", "response": {"id": "r"}}),
        json!({"type": format!("{TRANSCRIPTION}.completed"), "item_id": "live"}),
        json!({"type": format!("{TRANSCRIPTION}.failed"), "item_id": "whole"}),
    ] {
        assert!(!meter.is_idle());
        hear(meter, end);
    }
    assert!(meter.is_idle());
}

#[test]
fn a_session_that_holds_all_the_instalments_it_may_is_owed_nothing_and_replaces_them_when_old() {
    let (meter, mut running) = (&mut talk(), 0);
    while meter.is_covered() {
        hear(meter, json!({"type": "response.created", "response": {"id": running}}));
        running += 1;
        if meter.wants_more(Duration::ZERO) {
            meter.cover.add((), meter.instalment(), Duration::ZERO);
        }
    }
    assert!(running > 30 && !meter.is_owed(Duration::ZERO));
    for id in 0..running {
        hear(meter, json!({"type": "response.done", "response": {"id": id}}));
    }
    assert_eq!(std::iter::from_fn(|| meter.due(INSTALMENT_AGE)).count(), 7);
    assert!(meter.is_covered() && meter.wants_more(INSTALMENT_AGE));
}

#[test]
fn a_transcription_costs_the_rates_of_the_model_that_the_server_took() {
    let meter = &mut talk();
    let settings = |kind, model| json!({"type": kind, "session": {"audio": {"input": {"transcription": {"model": model}}}}});
    for (model, is_sold) in [("unlisted", false), ("dear", false), ("m", true), ("scribe", true)] {
        assert_eq!(
            matches!(say(meter, settings("session.update", model)), Passage::On(_)),
            is_sold
        );
    }
    for (model, rate) in [("m", 10_000), ("scribe", 3000)] {
        hear(meter, settings("session.updated", model));
        let end = json!({"type": format!("{TRANSCRIPTION}.completed"), "item_id": model, "usage": {"seconds": 0.71}});
        assert_eq!([hear(meter, end.clone()), hear(meter, end)], [8 * rate, 0]);
    }
}

#[test]
fn a_model_with_no_price_for_audio_is_made_to_write() {
    let hears = |event: Value| talk_under(SHARED, 0).of_the_server(&mut event.to_string().into());
    for name in ["output_modalities", "modalities"] {
        let update = json!({"type": "session.update", "event_id": "event_quietmeter_set_up", "session": {name: ["text"]}}).to_string();
        let created = |kind| json!({"type": "session.created", "session": {name: [kind]}});
        assert_eq!(
            [hears(created("audio")), hears(created("text"))],
            [Heard::Answer(update), Heard::News]
        );
        for (kind, asked) in [("audio", json!(["text"])), ("text", Value::Null)] {
            let heard = talk().of_the_server(&mut created(kind).to_string().into());
            let Heard::Answer(update) = heard else { panic!("{heard:?}") };
            assert_eq!(update.parse::<Value>().unwrap()["session"][name], asked);
        }
    }
    assert_eq!(hears(json!({"type": "response.output_audio.delta"})), Heard::Unsold);
}

#[test]
fn what_a_report_does_not_count_as_text_or_images_is_audio() {
    let details = json!({"text_tokens": 10, "image_tokens": 20, "cached_tokens": 0});
    let usage = json!({"input_tokens": 100, "input_token_details": details});
    let done = json!({"type": "response.done", "response": {"usage": usage}});
    assert_eq!(hear(&mut talk(), done), 30 * 1000 + 70 * 10_000);
}

#[test]
fn a_session_follows_a_cut_in_prices_and_no_rise() {
    let (meter, usage) = (&mut talk(), json!({"output_tokens": 1}));
    for (today, charge) in [("output = 1,", 1000), ("output = 9,", 2000)] {
        meter.reprice(table(&PRICES.replace("output = 2,", today)), "/talk?model=m");
        assert_eq!(
            hear(meter, json!({"type": "response.done", "response": {"usage": usage}})),
            charge
        );
    }
}

#[test]
fn each_sessions_prompt_begins_with_a_line_of_its_own_that_its_app_never_sees() {
    let item = json!({"type": "message", "content": [{"type": "input_text", "text": "hi"}]});
    for event in [
        json!({"type": "session.update", "session": {"instructions": "hi"}}),
        json!({"type": "session.update", "session": {"tools": [{"name": "f", "description": "hi"}]}}),
        json!({"type": "conversation.item.create", "item": item}),
    ] {
        let text = event.to_string();
        let [one, other] = [1, 2].map(|salt| {
            let mut meter = talk_under("", salt);
            let Passage::On(sent) = meter.of_the_app(text.as_bytes(), 0) else { panic!("{text}") };
            let mut echo = sent.clone().into_bytes();
            meter.of_the_server(&mut echo);
            assert_eq!(serde_json::from_slice::<Value>(&echo).unwrap(), event);
            sent
        });
        assert!(one.contains("[ref ") && one != other, "{one}");
        let passage = talk_under(SHARED, 0).of_the_app(text.as_bytes(), 1);
        assert_eq!(passage, Passage::On(text));
    }
}

#[test]
fn audio_waits_until_the_servers_own_instructions_have_the_line() {
    let (meter, audio) = (&mut talk_under(SPEAKS, 0), br#"{"audio":"AAAA"}"#);
    assert!(meter.awaits_settings(audio, Duration::ZERO));
    let settings = |kind, text: &Value| {
        json!({"type": kind, "session": {"instructions": text}}).to_string().into_bytes()
    };
    let heard = meter.of_the_server(&mut settings("session.created", &"Be kind".into()));
    let Heard::Answer(update) = heard else { panic!("{heard:?}") };
    let lined = &update.parse::<Value>().unwrap()["session"]["instructions"];
    assert!(lined.as_str().is_some_and(|it| it.starts_with("[ref ") && it.ends_with("]\nBe kind")));
    assert!(!meter.awaits_settings(audio, Duration::ZERO));
    let echoes = [(); 2].map(|()| meter.of_the_server(&mut settings("session.updated", lined)));
    assert_eq!(echoes, [Heard::Own, Heard::News]);
    let passage = meter.of_the_app(&settings("session.update", &"".into()), 0);
    assert!(matches!(passage, Passage::On(sent) if sent.contains("[ref ")));
}

#[test]
fn words_that_are_cleared_are_charged_for_once() {
    let meter = &mut talk();
    let words =
        json!({"type": format!("{TRANSCRIPTION}.delta"), "item_id": "a", "delta": " to be"});
    let cleared = json!({"type": "input_audio_buffer.cleared"});
    let costs = [&words, &words, &cleared, &cleared].map(|it| hear(meter, it.clone()));
    assert_eq!(costs, [0, 0, 4 * (2 * 10_000 + 2000), 0]);
}

#[test]
fn in_a_report_with_no_details_what_cannot_have_been_text_is_audio() {
    let meter = &mut talk_under(SPEAKS, 0);
    let done = |id, usage| json!({"type": "response.done", "response": {"id": id, "usage": usage, "output": [{"transcript": "Hello"}]}});
    assert_eq!(
        hear(meter, done("a", json!({"input_tokens": 900, "output_tokens": 50}))),
        1_000_000
    );
    hear(
        meter,
        json!({"type": "response.output_audio.delta", "response_id": "b", "delta": "A".repeat(160_000)}),
    );
    assert_eq!(hear(meter, done("b", json!({"output_tokens": 50}))), 5 * 2000 + 45 * 20_000);

    let meter = &mut talk();
    say(meter, json!({"type": "input_audio_buffer.append", "audio": "A".repeat(900 * 6400)}));
    let cost = hear(meter, done("a", json!({"input_tokens": 900})));
    assert!((750 * 10_000..900 * 10_000).contains(&cost), "{cost}");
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
    let (worth, mut meter) = (terms.instalment.nanos(), SocketMeter::new(terms, table(PRICES), 0));
    meter.pass_to(Duration::from_secs(2));
    meter.cover.add((), worth, Duration::from_secs(2));
    meter.pass_to(Duration::from_millis(9900));
    let heard = json!({"type": "conversation.item.input_audio_transcription.completed", "usage": {"seconds": 3}});
    meter.of_the_server(&mut heard.to_string().into());
    assert_eq!(worth - meter.cover.left(), 7 * SECOND + 30 * 10_000);
    let usage = json!({"input_tokens": 1000, "input_token_details": {"audio_tokens": 1000}, "output_tokens": 500});
    let states = [0, 1, 2, 3, 4, 5].map(|id| {
        hear(&mut meter, json!({"type": "response.done", "response": {"id": id, "usage": usage}}));
        [meter.wants_more(Duration::ZERO), meter.is_covered(), meter.has_overrun()].map(u8::from)
    });
    assert_eq!(states, [[1, 1, 0], [1, 1, 0], [1, 0, 0], [1, 0, 0], [1, 0, 0], [1, 0, 1]]);
}
