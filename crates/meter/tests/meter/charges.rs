//! Replies in each vendor's wire format, and what they cost.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use quietmeter_meter::{Flow, limits};

use crate::*;

/// 20 bytes of text, which the estimate takes as 4 tokens read from the cache.
const PLAIN: &str =
    r#"{"model":"sim","stream":true,"max_tokens":100,"input":"twenty bytes of text"}"#;
const WITH_USAGE: &str = r#"{"model":"sim","stream":true,"max_tokens":100,"n":2,"stream_options":{"include_usage":true}}"#;

const DELTA: &str =
    "data: {\"choices\":[{\"index\":0,\"delta\":{\"content\":\"\\\"usage\\\":{\"}}]}\n\n";
const USAGE: &str =
    "data: {\"choices\":[],\"usage\":{\"prompt_tokens\":9,\"completion_tokens\":5}}\n\n";
const DONE: &str = "data: [DONE]\n\n";

const MESSAGE_START: &str = "event: message_start\ndata: {\"type\":\"message_start\",\"message\":{\"content\":[],\
    \"usage\":{\"input_tokens\":25,\"cache_creation_input_tokens\":3,\"cache_read_input_tokens\":40,\"output_tokens\":1}}}\n\n";
const BLOCK_DELTA: &str = "event: content_block_delta\ndata: {\"type\":\"content_block_delta\",\"delta\":{\"text\":\"Hi\"}}\n\n";
const MESSAGE_DELTA: &str = "event: message_delta\ndata: {\"type\":\"message_delta\",\
    \"usage\":{\"input_tokens\":null,\"output_tokens\":15}}\n\n";
const MESSAGE_STOP: &str = "event: message_stop\ndata: {\"type\":\"message_stop\"}\n\n";

/// What the caller is sent before the refund ticket, what ended the stream, and the charge.
fn relay(tariff: Tariff, stream: &[u8], steps: &[usize]) -> (Vec<u8>, Flow, Charge) {
    let (mut meter, mut sent) = (StreamMeter::new(tariff).unwrap(), Vec::new());
    let (mut rest, mut flow, mut steps) = (stream, Flow::More, steps.iter().cycle());
    while flow == Flow::More && !rest.is_empty() {
        let piece;
        (piece, rest) = rest.split_at(rest.len().min(*steps.next().unwrap()));
        flow = meter.feed(piece, &mut sent);
    }
    (sent, flow, meter.charge())
}

/// Checks every size of piece and every kind of line ending.
#[track_caller]
fn check(tariff: Tariff, events: &[&str], relayed: &[&str], last: Option<&str>, charge: Charge) {
    for ending in ["\n", "\r\n", "\r"] {
        let spell = |text: String| text.replace('\n', ending).into_bytes();
        let stream = spell(events.concat());
        let flow = last.map_or(Flow::More, |last| Flow::Ended(spell(last.into())));
        for step in 1..=stream.len() {
            let wanted = (spell(relayed.concat()), flow.clone(), charge);
            assert_eq!(relay(tariff, &stream, &[step]), wanted, "{ending:?} in steps of {step}");
        }
    }
}

#[test]
fn whole_replies_are_billed_as_reported() {
    let reported =
        |input, cached, written, output| cost(Basis::Reported, input, cached, written, output);
    for (path, reply, charge) in [
        (
            CHAT,
            r#"{"choices":[{"index":0}],"usage":{"prompt_tokens":30,"completion_tokens":20,
            "prompt_tokens_details":{"cached_tokens":10},"completion_tokens_details":{"reasoning_tokens":15}}}"#,
            reported(20, 10, 0, 20),
        ),
        (
            "/v1/completions",
            r#"{"usage":{"prompt_tokens":3,"completion_tokens":0,"prompt_tokens_details":null}}"#,
            reported(3, 0, 0, 0),
        ),
        ("/v1/embeddings", r#"{"data":[],"usage":{"prompt_tokens":8}}"#, reported(8, 0, 0, 0)),
        (
            RESPONSES,
            r#"{"usage":{"input_tokens":30,"input_tokens_details":{"cached_tokens":30},"output_tokens":2}}"#,
            reported(0, 30, 0, 2),
        ),
        (
            MESSAGES,
            r#"{"usage":{"input_tokens":5,"cache_read_input_tokens":7,"cache_creation_input_tokens":9,"output_tokens":11},
            "content":[{"type":"tool_use","input":{"usage":{"input_tokens":0,"output_tokens":0}}}]}"#,
            reported(5, 7, 9, 11),
        ),
    ] {
        assert_eq!(tariff(path, PLAIN).whole(reply.as_bytes()), charge, "{reply}");
    }
}

#[test]
fn a_reply_without_usage_is_estimated_within_the_cap() {
    let estimated = |output| cost(Basis::Estimated, 0, 4, 0, output);
    let short = br#"{"instructions":"Be brief","output":[{"text":"ten bytes."}],"usage":null}"#;
    assert_eq!(tariff(RESPONSES, PLAIN).whole(short), estimated(2));
    let long = format!(r#"{{"choices":[{{"text":"{}"}}]}}"#, "x".repeat(9000));
    assert_eq!(tariff(CHAT, PLAIN).whole(long.as_bytes()), estimated(100));
    assert_eq!(tariff(CHAT, PLAIN).abandoned(), estimated(0));
    check(tariff(CHAT, PLAIN), &[DELTA, DELTA, DONE], &[DELTA, DELTA], Some(DONE), estimated(2));

    let strict = tariff_under("unreported = 'full-price'", CHAT, PLAIN);
    assert_eq!(strict.whole(short), cost(Basis::Estimated, 0, 0, PLAIN.len() as u64, 100));
}

#[test]
fn a_failure_costs_the_base_fee() {
    let base_fee = cost(Basis::Failed, 0, 0, 0, 0);
    assert_eq!([tariff(CHAT, PLAIN).failed(), tariff("/echo", "").failed()], [base_fee; 2]);
    let error = "data: {\"error\":{\"message\":\"no\"}}\n\n";
    check(tariff(CHAT, PLAIN), &[error, DONE], &[error], Some(DONE), base_fee);
    let error = "event: error\ndata: {\"type\":\"error\"}\n\n";
    check(
        tariff(MESSAGES, PLAIN),
        &[MESSAGE_START, error],
        &[MESSAGE_START, error],
        None,
        base_fee,
    );
}

#[test]
fn usage_reaches_only_a_caller_that_asked_for_it() {
    let marked = &DELTA.replace("}]}", "}],\"usage\":null}");
    let (events, charge) = ([marked, ": ping\n\n", USAGE, DONE], cost(Basis::Reported, 9, 0, 0, 5));
    check(tariff(CHAT, PLAIN), &events, &[DELTA, ": ping\n\n"], Some(DONE), charge);
    check(tariff(CHAT, WITH_USAGE), &events, &events[..3], Some(DONE), charge);
}

#[test]
fn usage_that_shares_a_chunk_with_content_is_kept() {
    let last = "data:{\"choices\":[{\"finish_reason\":\"stop\"}],\ndata: \"usage\" : \
        {\"prompt_tokens\":9,\"completion_tokens\":5}}\n\n";
    let charge = cost(Basis::Reported, 9, 0, 0, 5);
    check(tariff(CHAT, PLAIN), &[DELTA, last, DONE], &[DELTA, last], Some(DONE), charge);
}

#[test]
fn hanging_up_before_the_usage_chunk_is_not_free() {
    check(tariff(CHAT, PLAIN), &[DELTA; 3], &[DELTA; 3], None, cost(Basis::Estimated, 0, 4, 0, 3));
    let events = [MESSAGE_START, BLOCK_DELTA, BLOCK_DELTA];
    check(tariff(MESSAGES, PLAIN), &events, &events, None, cost(Basis::Estimated, 25, 40, 3, 2));
}

#[test]
fn anthropics_counts_are_not_added_up() {
    let events = [MESSAGE_START, BLOCK_DELTA, MESSAGE_DELTA, MESSAGE_DELTA, MESSAGE_STOP];
    let charge = cost(Basis::Reported, 25, 40, 3, 15);
    check(tariff(MESSAGES, PLAIN), &events, &events[..4], Some(MESSAGE_STOP), charge);
}

#[test]
fn running_counts_are_kept_for_each_choice() {
    for text in ["", r#","text":"a""#] {
        let running = |choice, tokens| {
            let usage =
                format!(r#"{{"prompt_tokens":9,"cached_tokens":0,"completion_tokens":{tokens}}}"#);
            format!("data: {{\"choices\":[{{\"index\":{choice}{text}}}],\"usage\":{usage}}}\n\n")
        };
        let (a, b, c) = (running(0, 1), running(1, 2), running(0, 2));
        let reported = |output| cost(Basis::Reported, 9, 0, 0, output);
        check(tariff(CHAT, WITH_USAGE), &[&a, &b, &c], &[&a, &b, &c], None, reported(4));
        let events = [&a, &b, &c, USAGE, DONE];
        check(tariff(CHAT, WITH_USAGE), &events, &events[..4], Some(DONE), reported(5));
    }
}

#[test]
fn the_responses_api_reports_in_whichever_event_ends_it() {
    let created = "event: response.created\ndata: {\"response\":{\"id\":\"r\",\"usage\":null}}\n\n";
    let delta = "data: {\"type\":\"response.output_text.delta\",\"delta\":\"Hi\"}\n\n";
    for ending in ["completed", "incomplete", "failed"] {
        for (usage, charge) in [
            (r#"{"input_tokens":6,"output_tokens":70}"#, cost(Basis::Reported, 6, 0, 0, 70)),
            ("null", cost(Basis::Estimated, 0, 4, 0, 1)),
        ] {
            let last = &format!(
                "event: response.{ending}\ndata: {{\"response\":{{\"usage\":{usage}}}}}\n\n"
            );
            check(
                tariff(RESPONSES, PLAIN),
                &[created, delta, last],
                &[created, delta],
                Some(last),
                charge,
            );
        }
    }
}

#[test]
fn a_backend_that_ignores_the_cap_is_cut_off() {
    for (text, events) in
        [("a word ", 100 + 12 + 16), ("語語語語", 4 * 129 - 1), ("--", 64 * 129 - 1)]
    {
        let event = chunk(json!({"content": text}), json!({}));
        let (sent, flow, charge) =
            relay(tariff(CHAT, PLAIN), event.repeat(9000).as_bytes(), &[4096]);
        assert_eq!((sent.len() / event.len(), flow), (events, Flow::Overrun));
        assert_eq!(charge, cost(Basis::Overrun, 0, 4, 0, 100));
    }
}

/// The stream of `text` on each API, with a letter in each event.
fn letter_by_letter(text: &str) -> [(&'static str, String); 3] {
    let each = |event: fn(char) -> String| text.chars().map(event).collect();
    [
        (CHAT, each(|it| chunk(json!({"content": it}), json!({})))),
        (RESPONSES, each(|it| named(json!({"type": "response.output_text.delta", "delta": it})))),
        (MESSAGES, each(|it| named(json!({"type": "content_block_delta", "delta": {"text": it}})))),
    ]
}

#[test]
fn a_stream_within_its_cap_is_whole_however_small_its_events() {
    for token in [" sleeps", " собака", "123", "天気", &" ".repeat(64), &"=".repeat(64)] {
        for (path, stream) in letter_by_letter(&token.repeat(100)) {
            let (sent, flow, _) = relay(tariff(path, PLAIN), stream.as_bytes(), &[4096]);
            assert_eq!((sent.len(), flow), (stream.len(), Flow::More), "{path} {token}");
        }
    }
}

#[test]
fn nor_is_each_letter_estimated_as_a_token() {
    for (path, stream) in letter_by_letter("The old dog спит beside the warm stove.") {
        let (_, _, charge) = relay(tariff(path, PLAIN), stream.as_bytes(), &[4096]);
        assert_eq!(charge, cost(Basis::Estimated, 0, 4, 0, 9), "{path}");
    }
}

#[test]
fn a_last_event_without_its_blank_line_still_counts() {
    let mut meter = StreamMeter::new(tariff(CHAT, WITH_USAGE)).unwrap();
    assert_eq!(meter.feed(USAGE.trim_end().as_bytes(), &mut Vec::new()), Flow::More);
    assert_eq!(meter.finish(), USAGE.trim_end().as_bytes());
    assert_eq!(meter.charge(), cost(Basis::Reported, 9, 0, 0, 5));
}

#[test]
fn an_endless_event_is_refused() {
    let (sent, flow, _) = relay(tariff(CHAT, PLAIN), &vec![b'x'; limits::EVENT_BYTES + 1], &[1000]);
    assert_eq!((sent.len(), flow), (0, Flow::Oversized));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4000, ..Default::default() })]

    #[test]
    fn no_split_of_any_stream_changes_its_charge_or_loses_a_byte(
        stream in r#"(data: |event: a\.delta|\n\n|\n|\r\n|:|x|\{"usage":\{"input_tokens":[0-9]{1,20},"output_tokens":[0-9]{1,20}\}\}|"usage"){0,30}"#,
        path in prop::sample::select(&[CHAT, MESSAGES, RESPONSES][..]),
        steps in vec(1..20usize, 1..5),
    ) {
        let (tariff, stream) = (tariff(path, WITH_USAGE), stream + "\n\n");
        let (sent, _, charge) = relay(tariff, stream.as_bytes(), &steps);
        prop_assert_eq!(charge, relay(tariff, stream.as_bytes(), &[usize::MAX]).2);
        let mut meter = StreamMeter::new(tariff).unwrap();
        meter.feed(stream.as_bytes(), &mut Vec::new());
        if meter.withholds() {
            meter.finish();
            prop_assert!(stream.as_bytes().starts_with(&sent));
            prop_assert!(meter.events() == 0 && meter.charge() == tariff.failed());
        } else {
            prop_assert_eq!(sent.trim_ascii_end(), stream.trim_ascii_end().as_bytes());
        }
    }
}
