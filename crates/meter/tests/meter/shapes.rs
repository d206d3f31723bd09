//! Replies in unusual shapes, and calls that end early, cost neither nothing nor too much.

use quietmeter_meter::HangUp;

use crate::*;

const DONE: &str = "data: [DONE]\n\n";

fn asking(text: &str, more: Value) -> String {
    let mut request = json!({"model": "sim", "stream": true, "max_tokens": 500, "input": text});
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    request.to_string()
}

fn token() -> String {
    chunk(json!({"content": " hi"}), json!({}))
}

fn fed(tariff: Tariff, stream: &str) -> StreamMeter {
    let mut meter = StreamMeter::new(tariff).unwrap();
    meter.feed(stream.as_bytes(), &mut Vec::new());
    meter
}

fn broken(tariff: Tariff) -> Charge {
    let mut meter = fed(tariff, &token());
    meter.broken();
    meter.charge()
}

fn opening(usage: Value) -> String {
    named(json!({"type": "message_start", "message": {"usage": usage}}))
        + &named(json!({"type": "content_block_delta", "delta": {"text": "Hi"}}))
}

#[test]
fn an_answer_in_an_unknown_shape_costs_the_estimate() {
    let request = asking(&"word ".repeat(100), json!({}));
    let estimated = |output| cost(Basis::Estimated, 0, 100, 0, output);
    for reply in [
        &b"\0\0\x80\x3f"[..],
        b"{\0\x80\x3f",
        b"<\0\x80\x3f",
        br#"[{"index":0,"embedding":[[0.5]]}]"#,
        br#"{"embedding":[0.5]}"#,
        br#"{"message":{"content":""}}"#,
    ] {
        assert_eq!(tariff(EMBEDDINGS, &request).whole(reply), estimated(0), "{reply:?}");
    }
    for (event, output) in [
        (data(json!({"response": " a"})), 3),
        (chunk(json!({"audio": {"data": "AAAA"}}), json!({})), 3),
        (data(json!({"words": ["a"]})), 0),
    ] {
        assert_eq!(played(tariff(CHAT, &request), &(event.repeat(3) + DONE)).1, estimated(output));
    }
}

#[test]
fn usage_counts_after_the_last_event_and_in_json_lines() {
    let usage = json!({"choices": [], "usage": {"prompt_tokens": 50, "completion_tokens": 9}});
    let tariff = tariff(CHAT, &asking("", json!({})));
    let lines = format!("{}\n{usage}\n", token()[6..].trim_end());
    for reply in [token() + DONE + &data(&usage), lines] {
        let charge = cost(Basis::Reported, 50, 0, 0, 9);
        assert_eq!(tariff.whole(reply.as_bytes()), charge);
        assert_eq!(played(tariff, &reply), (reply, charge));
    }
}

#[test]
fn the_full_price_is_only_for_an_answer_that_ended_well() {
    let strict = |path| tariff_under("unreported = 'full-price'", path, &asking("", json!({})));
    assert_eq!(broken(strict(CHAT)), cost(Basis::Estimated, 0, 0, 0, 1));
    let stopped = fed(strict(MESSAGES), &opening(json!({"input_tokens": 9, "cached_tokens": 0})));
    assert_eq!(stopped.charge(), cost(Basis::Estimated, 9, 0, 0, 1));
    assert!(played(strict(CHAT), &(token() + DONE)).1.amount.nanos() > 500 * 4000);
}

#[test]
fn a_stop_waits_for_the_cache_counts_that_the_first_event_lacks() {
    let tariff = tariff(MESSAGES, &asking("", json!({})));
    let silent = fed(tariff, &opening(json!({"input_tokens": 900})));
    assert_eq!(silent.on_hang_up(), HangUp::ReadOn);
    assert_eq!(silent.charge(), cost(Basis::Estimated, 0, 900, 0, 1));
    let told = fed(tariff, &opening(json!({"input_tokens": 900, "cache_read_input_tokens": 0})));
    assert_eq!(told.on_hang_up(), HangUp::Cancel);
}

#[test]
fn a_stop_waits_for_the_next_count_if_a_tool_call_may_be_held_back() {
    let counted = |output: u64| {
        let usage = json!({"prompt_tokens": 9, "cached_tokens": 0, "completion_tokens": output});
        chunk(json!({"content": "a"}), json!({"usage": usage}))
    };
    let tools = json!({"tools": [{"type": "function"}]});
    for (more, in_silence) in [(json!({"tools": []}), HangUp::Cancel), (tools, HangUp::ReadOn)] {
        let mut meter = fed(tariff(CHAT, &asking("", more)), &counted(1));
        meter.feed(b"", &mut Vec::new());
        assert_eq!(meter.on_hang_up(), in_silence);
        meter.feed(counted(400).as_bytes(), &mut Vec::new());
        assert_eq!((meter.on_hang_up(), meter.charge().tokens.output), (HangUp::Cancel, 400));
    }
}

#[test]
fn cache_reads_inside_the_prompt_are_not_billed_again_beside_writes_outside_it() {
    for total in [5104, 5404] {
        let usage = json!({
            "prompt_tokens": 5004, "completion_tokens": 100, "total_tokens": total,
            "prompt_tokens_details": {"cached_tokens": 5000},
            "cache_read_input_tokens": 5000, "cache_creation_input_tokens": 300,
        });
        let reply = json!({"usage": usage}).to_string();
        let charge = tariff(CHAT, &asking("", json!({}))).whole(reply.as_bytes());
        assert_eq!(charge, cost(Basis::Reported, 4, 5000, 300, 100), "{total}");
    }
}

/// The charge for a stream of four choices, from a model with this `choice_counts`.
fn declared(setting: &str, stream: &str) -> Charge {
    let table = PriceTable::from_toml(&SAMPLE_PRICES.replace(EACH, setting)).unwrap();
    let quote = table.quote("POST", CHAT, asking("", json!({"n": 4})).as_bytes()).unwrap();
    played(quote.tariff, &format!("{stream}{DONE}")).1
}

const EACH: &str = "choice_counts = \"each\"";
const TOTAL: &str = "choice_counts = \"total\"";

fn beside(index: u64, text: &str, output: Option<u64>) -> String {
    let usage = output.map(|it| json!({"prompt_tokens": 9, "completion_tokens": it}));
    let reason = text.is_empty().then_some("stop");
    let choice = json!({"index": index, "delta": {"content": text}, "finish_reason": reason});
    data(json!({"choices": [choice], "usage": usage}))
}

/// Forty events of output, each with this count.
fn forty(count: fn(u64) -> Option<u64>) -> String {
    (0..40).map(|token| beside(token % 4, "a", count(token))).collect()
}

fn finishes(counts: [u64; 4]) -> String {
    let finishes = (0..).zip(counts).map(|(index, count)| beside(index, "", Some(count)));
    forty(|_| None) + &String::from_iter(finishes)
}

fn closing(output: u64) -> String {
    data(json!({"choices": [], "usage": {"prompt_tokens": 9, "completion_tokens": output}}))
}

#[test]
fn counts_beside_choices_are_billed_as_the_model_declares() {
    for (index, (setting, stream, output)) in [
        (TOTAL, forty(|token| Some(token + 1)), 40),
        (EACH, forty(|token| Some(token / 4 + 1)), 40),
        (TOTAL, finishes([40; 4]), 40),
        (EACH, finishes([10; 4]), 40),
        (EACH, finishes([200, 20, 150, 30]), 400),
        (EACH, finishes([10; 4]) + &closing(55), 55),
        // Each of these pairs is the same bytes.
        (TOTAL, finishes([200; 4]), 200),
        (EACH, finishes([200; 4]), 800),
        (TOTAL, finishes([200, 240, 241, 400]), 400),
        (EACH, finishes([200, 240, 241, 400]), 1081),
        ("", finishes([200, 240, 241, 400]), 400),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(declared(setting, &stream), cost(Basis::Reported, 9, 0, 0, output), "{index}");
    }
}

#[test]
fn counts_that_contradict_the_declaration_are_marked() {
    for (setting, stream, output) in [
        (TOTAL, finishes([200, 20, 150, 30]), 200),
        (EACH, finishes([200; 4]) + &closing(200), 200),
        (EACH, finishes([1, 1, 1, 900]), 903),
    ] {
        let Charge { basis, tokens, .. } = declared(setting, &stream);
        assert_eq!((basis, tokens.output), (Basis::Miscounted, output));
    }
}

#[test]
fn the_estimate_stays_below_what_tokenizers_make_of_padding_and_of_other_scripts() {
    let russian = "Пожалуйста, внимательно прочитайте этот договор и объясните, какие \
                   обязательства принимает на себя каждая сторона. ";
    let row = format!("{:40}{:40}yes\n", "Widget", "in stock");
    // As XLM-R and SmolLM2 count them.
    for (text, tokens) in [(russian, 20), (&row, 9)] {
        let charge = broken(tariff(CHAT, &asking(&text.repeat(200), json!({}))));
        let of = |tokens| cost(Basis::Estimated, 0, tokens, 0, 1).amount;
        assert!((of(tokens * 100)..=of(tokens * 200)).contains(&charge.amount), "{charge:?}");
    }
}

#[test]
fn a_finished_answer_without_usage_pays_for_text_wherever_it_stands() {
    let text = "word ".repeat(1000);
    let saying = |message: Value| json!({"messages": [message]});
    for more in [
        json!({"tools": [{"type": "function", "function": {"description": text}}]}),
        json!({"suffix": text}),
        json!({"response_format": {"json_schema": {"description": text}}}),
        saying(json!({"Content": text})),
        saying(json!({"tool_calls": [{"function": {"arguments": text}}]})),
        saying(json!({"content": [{"type": "tool_use", "input": {"a": text}}]})),
        saying(
            json!({"content": [{"type": "document", "source": {"type": "text", "data": text}}]}),
        ),
    ] {
        let tariff = tariff(CHAT, &asking("", more));
        let tokens = (tariff.whole(br#"{"choices":[{}]}"#).amount.nanos() - BASE_FEE) / 100;
        assert!((1000..1020).contains(&tokens), "{tokens}");
        assert_eq!(broken(tariff), cost(Basis::Estimated, 0, 0, 0, 1));
    }
}

#[test]
fn a_keep_alive_comment_passes_without_a_blank_line() {
    let (mut meter, mut relayed) = (fed(tariff(CHAT, &asking("", json!({}))), ""), Vec::new());
    meter.feed(b": ping\n", &mut relayed);
    assert_eq!(relayed, b": ping\n");
}
