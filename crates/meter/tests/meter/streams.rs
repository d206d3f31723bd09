//! Streams in every form that the standard allows, streams that fail, and what the caller is sent.

use crate::*;

const REQUEST: &str = r#"{"model":"sim","stream":true,"max_tokens":20}"#;
const DONE: &str = "data: [DONE]\n\n";

fn token() -> String {
    chunk(json!({"content": " hi"}), json!({}))
}

fn usage() -> String {
    data(json!({"choices": [], "usage": {"prompt_tokens": 10, "completion_tokens": 20}}))
}

/// 100 kB of text and a photo of 750 kB.
fn heavy_request() -> String {
    let photo = format!("data:image/jpeg;base64,{}", "A".repeat(1_000_000));
    let content = json!([{"type": "text", "text": "word ".repeat(20_000)}, {"type": "image_url", "image_url": {"url": photo}}]);
    json!({"model": "sim", "stream": true, "messages": [{"role": "user", "content": content}]})
        .to_string()
}

#[test]
fn an_answer_that_is_only_an_error_costs_the_base_fee() {
    let base_fee = cost(Basis::Failed, 0, 0, 0, 0);
    for path in [CHAT, MESSAGES, RESPONSES, EMBEDDINGS] {
        let tariff = tariff(path, &heavy_request());
        for body in [
            r#"{"error":{"message":"overloaded"}}"#,
            r#"{"error":"overloaded","usage":{"prompt_tokens":9,"completion_tokens":0}}"#,
            r#"{"object":"error","message":"overloaded"}"#,
            r#"{"status":"failed","error":{"code":"server_error"},"output":[]}"#,
            r#"{"choices":[{"message":{"content":""},"finish_reason":"error"}]}"#,
            r#"{"detail":"overloaded"}"#,
            "",
        ] {
            assert_eq!(tariff.whole(body.as_bytes()), base_fee, "{path} {body}");
            assert_eq!(played(tariff, body), (body.into(), base_fee), "{path} {body} as a stream");
        }
    }
}

#[test]
fn a_stream_that_fails_before_any_output_costs_the_base_fee() {
    let (tariff, base_fee) = (tariff(CHAT, &heavy_request()), cost(Basis::Failed, 0, 0, 0, 0));
    let role = chunk(json!({"role": "assistant", "content": ""}), json!({}));
    for ending in [
        String::new(),
        token()[..60].into(),
        data(r#"{"object":"error","message":"no"}"#),
        data(r#"{ "id": "c", "error": {"name": "Overloaded"} }"#) + DONE,
        "event: error\ndata: overloaded\n\n".into(),
        chunk(json!({"content": ""}), json!({"error": {"code": 502}})) + &usage() + DONE,
    ] {
        let stream = format!("{role}{ending}");
        assert_eq!(played(tariff, &stream).1, base_fee, "{ending}");
        let mut meter = StreamMeter::new(tariff).unwrap();
        meter.feed(stream.as_bytes(), &mut Vec::new());
        meter.broken();
        assert_eq!(meter.charge(), base_fee, "{ending}, and then the connection breaks");
    }
}

#[test]
fn a_stream_that_breaks_later_is_estimated_without_its_attachments() {
    let mut meter = StreamMeter::new(tariff(CHAT, &heavy_request())).unwrap();
    meter.feed(token().repeat(5).as_bytes(), &mut Vec::new());
    meter.broken();
    assert_eq!(meter.charge(), cost(Basis::Estimated, 0, 20_000, 0, 5));
    assert!(meter.charge().is_estimate());
}

#[test]
fn a_stream_is_known_whatever_it_is_labelled() {
    let tariff = tariff(CHAT, REQUEST);
    for label in ["Text/Event-Stream", "text/event-stream ; charset=utf-8", "text/plain", ""] {
        assert!(tariff.is_stream(label.as_bytes()), "{label}");
    }
    assert!(!tariff.is_stream(b"Application/JSON; charset=utf-8"));
    assert!(!crate::tariff(CHAT, &with(r#""stream":false"#)).is_stream(b"text/plain"));
    let stream = token().repeat(20) + &usage() + DONE;
    assert_eq!(tariff.whole(stream.as_bytes()).amount.nanos(), 91_000);
    let whole = r#"{"choices":[{}],"usage":{"prompt_tokens":10,"completion_tokens":20}}"#;
    assert_eq!(played(tariff, whole).1.amount.nanos(), 91_000);
}

#[test]
fn every_form_of_event_that_the_standard_allows_is_read() {
    let counts = r#""usage":{"input_tokens":10,"output_tokens":20}"#;
    for last in [
        format!("\u{feff}event:response.completed\ndata:{{\"response\":{{{counts}}}}}\n\n"),
        format!(
            "data: {{\"response\":\ndata\n: note\ndata: {{{counts}}}}}\nevent: response.completed\n\n"
        ),
        format!("id: 1\rretry: 5\r\nevent: a\nevent: response.completed\rdata: {{{counts}}}\r\r"),
        format!(
            "event: message\ndata: {{ \"response\": {{{counts}}}, \"type\": \"response.completed\" }}\n\n"
        ),
    ] {
        let stream = last + DONE;
        let charge = cost(Basis::Reported, 10, 0, 0, 20);
        assert_eq!(played(tariff(RESPONSES, REQUEST), &stream), (stream, charge));
    }
}

#[test]
fn events_without_a_token_neither_cost_nor_cut_a_stream() {
    let idle = chunk(json!({}), json!({})) + ": ping\n\ndata:\n\n" + &data(r#"{"choices":[]}"#);
    let stream = idle.repeat(500) + &token() + DONE;
    let charge = cost(Basis::Estimated, 0, 0, 0, 1);
    assert_eq!(played(tariff(CHAT, REQUEST), &stream), (stream, charge));
}

#[test]
fn an_error_inside_a_choice_is_not_the_streams() {
    let filtered = chunk(json!({"content": "hi", "filter": {"error": {"code": "off"}}}), json!({}));
    let charge = played(tariff(CHAT, REQUEST), &(filtered + &usage() + DONE)).1;
    assert_eq!(charge.amount.nanos(), 91_000);
}

#[test]
fn what_shares_the_usage_chunk_still_arrives() {
    let last = usage().replace("\"usage\"", "\"timings\":{\"predicted_ms\":7.5},\"usage\"");
    let (relayed, charge) = played(tariff(CHAT, REQUEST), &(token() + &last + DONE));
    let empty = r#""choices":[{"index":0,"delta":{},"finish_reason":null}]"#;
    let timings = data(format!(r#"{{{empty},"timings":{{"predicted_ms":7.5}}}}"#));
    assert_eq!((relayed, charge.amount.nanos()), (token() + &timings + DONE, 91_000));
}

#[test]
fn running_counts_are_asked_for_and_taken_out_again() {
    let counts = json!({"usage": {"prompt_tokens": 10, "completion_tokens": 1}});
    let timings = json!({"timings": {"prompt_n": 10, "predicted_n": 1}});
    for (how, added, more, own) in [
        (
            "continuous",
            json!({"stream_options": {"include_usage": true, "continuous_usage_stats": true}}),
            counts,
            r#""stream_options":{"include_usage":true,"continuous_usage_stats":true}"#,
        ),
        (
            "timings",
            json!({"stream_options": {"include_usage": true}, "timings_per_token": true}),
            timings,
            r#""timings_per_token":true"#,
        ),
        ("unasked", json!({}), json!({}), r#""seed":1"#),
    ] {
        let settings = format!("stream_usage = '{how}'");
        let quote = quote_under(&settings, CHAT, REQUEST).unwrap();
        let mut wanted: Value = serde_json::from_str(REQUEST).unwrap();
        wanted.as_object_mut().unwrap().extend(added.as_object().unwrap().clone());
        assert_eq!(sent(&quote, REQUEST), wanted);

        let counted = chunk(json!({"content": " hi"}), more);
        assert_eq!(played(quote.tariff, &counted).0, token(), "{how}");
        let asking = quote_under(&settings, CHAT, &with(&format!(r#""stream":true,{own}"#)));
        assert_eq!(played(asking.unwrap().tariff, &counted).0, counted, "{how}");
    }
}

#[test]
fn a_spoken_answer_is_known_by_its_first_sound_or_transcript() {
    for (path, event, is_spoken) in [
        (CHAT, chunk(json!({"audio": {"id": "a", "data": "AAAA"}}), json!({})), true),
        (CHAT, chunk(json!({"audio": {"transcript": "Hi"}}), json!({})), true),
        (CHAT, chunk(json!({"audio": null, "reasoning": "\"audio\":{\"a"}), json!({})), false),
        (RESPONSES, named(json!({"type": "response.audio.delta", "delta": "AAAA"})), true),
        (RESPONSES, named(json!({"type": "response.output_text.delta", "delta": "a"})), false),
    ] {
        let mut meter = StreamMeter::new(tariff(path, REQUEST)).unwrap();
        meter.feed(event.as_bytes(), &mut Vec::new());
        assert_eq!(meter.has_sound(), is_spoken, "{event}");
    }
}
