//! Work that fails inside a 200 costs the base fee, and a report counts in the framing that its label names.

use quietmeter_meter::{Head, Label, ReplyMeter};

use crate::*;

const DONE: &str = "data: [DONE]\n\n";
const STEP: &str = "data: {\"progress\":1}\n\n";
const EVENTS: &str = "text/event-stream";
const UNIT: u64 = 1_000_000;
const WORK: &str = "[[routes]]\npath = '/work'\napi = 'per-unit'\nunit_price = '$0.001'\n\
                    max_units = 100\nunits = '/used'\nrequest_units = '/n'\n";

/// The units that a reply costs if it is passed on byte by byte, and ends in good order.
fn units(request: &str, label: &str, reply: &str) -> u64 {
    units_under("unreported_stream = 'reserve'", request, label, reply)
}

fn units_under(setting: &str, request: &str, label: &str, reply: &str) -> u64 {
    let tariff = quote_under(&format!("{WORK}{setting}"), "/work", request).unwrap().tariff;
    let head = Head { label: Label::of(label.as_bytes()), is_open_ended: true, units: None };
    let mut meter = ReplyMeter::new(tariff, None, Some("/used"), head);
    reply.as_bytes().chunks(1).for_each(|byte| meter.feed(byte));
    (meter.ended(None).amount.nanos() - BASE_FEE) / UNIT
}

#[test]
fn a_job_that_fails_in_its_stream_costs_no_units() {
    for failure in [
        "event: error\ndata: {\"message\":\"oom\"}\n\n".to_owned(),
        "event: job.failed\r\ndata: oom\r\n\r\n".to_owned(),
        data(json!({"object": "error", "message": "oom", "code": 500})),
        data(json!({"error": "oom", "job_id": "7"})),
        data(json!({"error": "oom"})) + &data(json!({"type": "job.done"})),
        format!("event: error\n{}\n", "data: a line of a long trace\n".repeat(9)),
        "event: error\n".to_owned() + &data(json!({"message": "oom", "retryable": true})),
        "event: job.failed\n".to_owned() + &data(json!({"job": {"id": 7, "error": "oom"}})),
        data(json!({"type": "error", "event_id": "e1", "error": "oom"})) + &data("bye"),
        data(json!({"error": "oom"}))
            + &data(json!({"status": "failed", "message": "why ".repeat(999)})),
        data(json!({"error": "oom"})) + &data(json!({"type": "ping"})).repeat(999),
    ] {
        for (request, label) in [("{}", EVENTS), ("{}", "text/plain"), (r#"{"n":5}"#, EVENTS)] {
            let reply = format!("{STEP}{failure}{DONE}");
            assert_eq!(units(request, label, &reply), 0, "{request} {label} {reply}");
        }
    }
}

#[test]
fn an_error_frees_a_job_whatever_came_before_unless_its_declared_success_follows() {
    let declared = "unreported_stream = 'reserve'\nsuccess = 'data: [DONE]'";
    let (text, error) = ("The text of one page.", "event: error\r\ndata: unreadable\r\n\r\n");
    let failed = data(json!({"type": "job.failed", "model": "v1", "status": "failed"}));
    for page in
        [data(text), data(json!({"message": text})), data(json!({"input": {"prompt": text}}))]
    {
        let pages = page.repeat(99);
        for (reply, if_declared, otherwise) in [
            (format!("{pages}{failed}"), 0, 0),
            (format!("{pages}{failed}event: ping\ndata: {{}}\n\n{DONE}"), 0, 0),
            (format!("{error}{pages}{DONE}"), 5, 0),
            (format!("{pages}{DONE}"), 5, 5),
            (pages, 0, 5),
        ] {
            let due =
                [declared, ""].map(|setting| units_under(setting, r#"{"n":5}"#, EVENTS, &reply));
            assert_eq!(due, [if_declared, otherwise], "{reply}");
        }
    }
}

#[test]
fn a_notice_in_place_of_images_or_speech_costs_the_base_fee() {
    for (path, request) in
        [("/v1/images/generations", r#"{"n":2}"#), ("/v1/audio/speech", r#"{"input":"a"}"#)]
    {
        let tariff = tariff(path, request);
        for notice in [r#"{"detail":"busy"}"#, r#"{"data":null}"#, "<html>Bad gateway</html>"] {
            assert_eq!(tariff.whole(notice.as_bytes()), tariff.failed(), "{path} {notice}");
        }
        assert!(tariff.whole(br#"{"files":["https://a.example/1"]}"#).amount.nanos() > BASE_FEE);
    }
    assert_eq!(units(r#"{"n":5}"#, "application/json", r#"{"id":7,"status":"queued"}"#), 5);
}

#[test]
fn no_reply_costs_its_reserve_unless_its_route_declares_that() {
    let long = "words\n".repeat(900);
    let declared =
        "unreported_stream = 'reserve'\nsuccess = 'event: done'\nunreported_file = 'reserve'";
    for (label, reply, due) in [
        (EVENTS, String::new(), 0),
        (EVENTS, format!("{STEP}{}{DONE}", data(json!({"status": "FAILED"}))), 0),
        (EVENTS, format!("{STEP}event: done\n"), 100),
        ("text/html", format!("<html>{long}</html>"), 0),
        ("text/plain", long.clone(), 0),
        ("video/mp4", String::new(), 0),
        ("video/mp4", long.clone(), 100),
        ("application/zip", long.clone(), 100),
        ("application/json", json!({"film": long}).to_string(), 100),
        ("application/json", json!({"error": "oom", "used": -1}).to_string(), 0),
    ] {
        assert_eq!(units_under(declared, "{}", label, &reply), due, "{label} {reply}");
        assert_eq!(units("{}", label, &reply), 0, "{label} {reply}");
    }
    let asks = |setting| sample_with(&format!("{WORK}{setting}")).open_questions().len();
    let half = "unreported_stream = 'reserve'\nunreported_file = 'base-fee'";
    assert_eq!([declared, half, "unreported_stream = 'base-fee'"].map(asks), [0, 1, 1]);
}

#[test]
fn a_stream_with_no_report_costs_what_its_route_declares() {
    let reserve = "unreported_stream = 'reserve'\nsuccess = 'data: [DONE]'";
    for (setting, due) in [(reserve, 100), ("unreported_stream = 'base-fee'", 0), ("", 0)] {
        for label in [EVENTS, "text/plain"] {
            let reply = format!("{STEP}{DONE}");
            assert_eq!(units_under(setting, "{}", label, &reply), due, "{setting}");
            assert_eq!(units_under(setting, r#"{"n":5}"#, label, &reply), 5);
        }
        let table = sample_with(&format!("{WORK}{setting}"));
        assert_eq!(table.check_declarations().is_err(), setting.is_empty());
        // A wallet's guard reads the first, and a gateway holds the second against what it names.
        let quote = table.quote("POST", "/work", b"{}").unwrap();
        let (name, line) = table.rates_for(&quote, "POST", "/work", b"{}").pop().unwrap();
        assert_eq!((&*name, line.unwrap().amount.nanos()), ("unreported_stream", due * UNIT));
        assert_eq!(quote.rates().pop().unwrap(), (&*name, (due * UNIT).try_into().unwrap()));
    }
}

#[test]
fn a_report_counts_only_in_the_framing_that_its_label_names() {
    let after = |first: &str| format!("{first}{STEP}{}{DONE}", data(json!({"used": 3})));
    for first in [
        ": ping\n\n",
        "event: step\n",
        "id: 1\r\n",
        "retry: 9\n\n",
        "data: hello\n\n",
        "Starting\n",
    ] {
        for (request, otherwise) in [("{}", 0), (r#"{"n":5}"#, 5)] {
            let due =
                [EVENTS, "text/plain", "audio/wav", ""].map(|it| units(request, it, &after(first)));
            assert_eq!(due, [3, otherwise, otherwise, otherwise], "{request} {first}");
        }
    }
}

#[test]
fn a_models_notice_costs_the_base_fee_in_any_shape() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    let limited = json!({"status_code": 1002, "status_msg": "rate limit"});
    for notice in [
        json!({"detail": "busy"}).to_string(),
        json!({"code": 503, "message": "busy", "timestamp": 1}).to_string(),
        json!({"code": 503, "message": "busy", "region": "north"}).to_string(),
        json!({"id": "", "choices": null, "created": 0, "model": "sim", "base_resp": limited})
            .to_string(),
        json!([{"error": {"code": 429}}]).to_string(),
        json!({"error_code": 18, "error_msg": "limit reached"}).to_string(),
        json!({"errcode": 45009, "errmsg": "quota"}).to_string(),
        json!({"fault": {"faultstring": "Spike arrest"}, "ret": 1}).to_string(),
        "Too many requests".to_owned(),
        "<!-- x --><html>busy</html>".to_owned(),
    ] {
        assert_eq!(tariff.whole(notice.as_bytes()), tariff.failed(), "{notice}");
        for stream in [data(&notice), data(&notice) + DONE] {
            assert_eq!(played(tariff, &stream).1, tariff.failed(), "{stream}");
        }
    }
    let late = chunk(json!({"role": "assistant"}), json!({})) + &data(json!({"detail": "busy"}));
    assert_eq!(played(tariff, &(late + DONE)).1, tariff.failed());
    assert_eq!(tariff.whole(br#"{"generated_text":"Yes"}"#).basis, Basis::Estimated);
    let pieces = data(json!({"piece": "a"})).repeat(9);
    assert_eq!(played(tariff, &(pieces + DONE)).1.basis, Basis::Estimated);
    let answer = data(json!({"words": ["a"]})) + &data(json!({"status": "done"}));
    assert_eq!(played(tariff, &(answer + DONE)).1.basis, Basis::Estimated);
}

#[test]
fn a_reply_in_no_known_shape_is_either_charged_or_withheld() {
    let tariff = tariff(CHAT, &with(r#""input":"a long prompt""#));
    let usage = json!({"prompt_tokens": 5, "completion_tokens": 1});
    for (reply, is_sold) in [
        (json!({"capital": "Paris"}), false),
        (json!({"capital": "Paris", "error": null}), false),
        (json!({"context": "Paris"}), false),
        (json!({"capital": "Paris", "usage": usage}), true),
        (json!({"response": "Paris: error, failed"}), true),
        (json!([{"generated_text": "Paris"}]), true),
    ] {
        let head = Head { label: Label::Json, is_open_ended: false, units: None };
        let whole =
            ReplyMeter::new(tariff, None, None, head).whole(reply.to_string().as_bytes(), None);
        assert_eq!(whole.map(|it| it != tariff.failed()).ok(), is_sold.then_some(true), "{reply}");
        let (relayed, charge) = played(tariff, &reply.to_string());
        assert_eq!([relayed.contains("Paris"), charge != tariff.failed()], [is_sold; 2], "{reply}");
    }
}

#[test]
fn nor_is_a_stream_of_one_event_in_no_known_shape_given_away() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    let (answer, pad) = (data(json!({"capital": "Paris"})), data(json!({"state": "x", "by": "y"})));
    let usage = data(json!({"usage": {"prompt_tokens": 5, "completion_tokens": 1}}));
    for events in [answer.clone(), answer.repeat(2), pad + &answer + ": ping\n\n", data("Paris")] {
        for end in ["", DONE, &usage] {
            let (relayed, charge) = played(tariff, &(events.clone() + end));
            let outcome = [relayed.contains("Paris"), charge != tariff.failed()];
            assert_eq!(outcome, [end == usage; 2], "{events}{end}");
        }
    }
    let head = Head { label: Label::Other, is_open_ended: false, units: None };
    assert!(ReplyMeter::new(tariff, None, None, head).whole(b"Paris", None).is_err());
}

/// Whether a model's text reaches its caller, and whether it is charged: whole, and then as a stream.
fn fate_of(path: &str, text: &str) -> [(bool, bool); 2] {
    let tariff = tariff(path, &with(r#""input":"a long prompt""#));
    let head = Head { label: Label::Other, is_open_ended: false, units: None };
    let whole = ReplyMeter::new(tariff, None, None, head).whole(text.as_bytes(), None);
    let (relayed, charge) = played(tariff, text);
    [
        (whole.is_ok(), whole.unwrap_or_else(|it| it.charge) != tariff.failed()),
        (!relayed.trim().is_empty(), charge != tariff.failed()),
    ]
}

#[test]
fn an_answer_that_begins_with_a_tag_is_sold_as_any_other_text() {
    let long = "Paris it is. ".repeat(99);
    for start in ["", "<think>", "<thinking>\n", "\n<answer>", "<tool_call>"] {
        assert_eq!(fate_of(CHAT, &format!("{start}{long}")), [(true, true); 2], "{start}");
        assert_eq!(fate_of(CHAT, &format!("{start}So\n\n{long}")), [(true, true); 2], "{start}");
        assert_eq!(fate_of(CHAT, &format!("{start}Paris")), [(false, false); 2], "{start}");
    }
}

#[test]
fn a_web_page_in_place_of_a_models_answer_costs_the_base_fee_and_is_withheld() {
    for path in [CHAT, MESSAGES, RESPONSES, EMBEDDINGS] {
        for start in ["<html>", "<!DOCTYPE html>", "<?xml ?>", "\n<H1>", "<br />", "<s:Envelope>"] {
            for rest in ["Sign in".into(), "Sign in".repeat(999), "Sign in\n\n".repeat(999)] {
                let page = format!("{start}{rest}");
                assert_eq!(units("{}", "text/html", &page), 0, "{page}");
                assert_eq!(fate_of(path, &page), [(false, false); 2], "{path} {page}");
            }
        }
    }
    assert_eq!(fate_of(CHAT, &(data("<html>Paris</html>") + DONE)), [(false, false); 2]);
}

#[test]
fn a_stream_that_a_tag_only_pads_is_sold() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    let usage = data(json!({"usage": {"prompt_tokens": 5, "completion_tokens": 1}}));
    let word = chunk(json!({"content": "a"}), json!({}));
    for pad in ["<!-- pad -->\n\n", "<!-- a -->\n\n<!-- b -->\n\n"] {
        for stream in [[&*word, &usage, DONE], [&word, DONE, &usage], [&usage, DONE, ""]] {
            let (stream, (relayed, charge)) = (stream.concat(), played(tariff, &stream.concat()));
            let padded = played(tariff, &format!("{pad}{stream}"));
            assert_eq!(padded, (format!("{pad}{relayed}"), charge));
        }
        let mut meter = StreamMeter::new(tariff).unwrap();
        meter.feed(format!("{pad}{word}").as_bytes(), &mut Vec::new());
        meter.finish();
        assert!(meter.was_cut());
    }
}

#[test]
fn text_that_begins_as_a_page_is_sold_whole_or_withheld() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    let long = "Paris it is. ".repeat(200);
    for event in ["data: x", r#"data: {"response":"x"}"#, ": ping"] {
        let text = format!("<p>{long}\n\nMIDDLE\n\n{event}\n\n{long}\n\n{long}");
        let (relayed, charge) = played(tariff, &text);
        let outcome = [relayed.contains("Paris"), relayed.contains("MIDDLE")];
        assert_eq!(outcome, [charge != tariff.failed(); 2], "{event}");
    }
}

#[test]
fn a_log_with_a_byte_that_is_no_text_is_judged_by_its_declared_success() {
    let setting =
        "unreported_stream = 'reserve'\nsuccess = 'data: all done'\nunreported_file = 'reserve'";
    let log = "\x1b[m\x0fframe\n".repeat(400);
    assert_eq!(units_under(setting, "{}", "text/plain", &log), 0, "a failed job is charged");
}

#[test]
fn a_text_log_is_judged_by_its_declared_success_whatever_moves_its_cursor() {
    let setting = "unreported_stream = 'reserve'\nsuccess = 'data: all done'";
    for bar in ["50%\r", "50%\x08\x08\x08", "\x1b[2K\x07"] {
        let log = bar.repeat(400) + "\n{\"step\":1}\n";
        assert_eq!(units_under(setting, "{}", "text/plain", &log), 0, "{bar:?}");
        assert_eq!(units_under(setting, "{}", "text/plain", &(log + "data: all done\n")), 100);
    }
}

#[test]
fn a_declared_success_needs_no_line_end_and_no_earlier_event() {
    for success in ["data: all done", "event: done", "data: [DONE]"] {
        let setting = format!("unreported_stream = 'reserve'\nsuccess = '{success}'");
        for (label, end) in [EVENTS, "text/plain"].into_iter().flat_map(|it| [(it, "\n"), (it, "")])
        {
            let log = format!("<info> frame 1\n{success}{end}");
            assert_eq!(units_under(&setting, "{}", label, &log), 100, "{label} {log:?}");
        }
    }
}

#[test]
fn a_log_with_no_report_costs_what_its_route_declares() {
    let log = "frame\n".repeat(900) + "error: no memory\n";
    for label in ["text/plain", "application/octet-stream"] {
        assert_eq!(units_under("unreported_stream = 'base-fee'", "{}", label, &log), 0);
    }
}

#[test]
fn where_success_is_declared_no_other_word_counts() {
    let results = data("A busy day of trial and error") + &data(json!({"error_rate": 0.5}));
    for (success, last) in [
        ("data: [DONE]", DONE),
        ("event:job.done", "event: job.done\r\ndata: {}\r\n\r\n"),
        ("data: all done", "data:all done\n\n"),
        ("/job/status: succeeded", "data: {\"job\":{\"status\":\"succeeded\"}}\n\n"),
        ("/done: true", "{\"done\":true}"),
    ] {
        let setting = format!("unreported_stream = 'reserve'\nsuccess = '{success}'");
        for label in
            [EVENTS, if success.starts_with('/') { "application/jsonl" } else { "text/plain" }]
        {
            assert_eq!(
                units_under(&setting, "{}", label, &(results.clone() + last)),
                100,
                "{success}"
            );
            assert_eq!(units_under(&setting, "{}", label, &(STEP.to_owned() + &data("kaputt"))), 0);
        }
    }
}

fn units_if(success: &str, reply: &str) -> u64 {
    units_under(
        &format!("unreported_stream = 'reserve'\nsuccess = '{success}'"),
        "{}",
        EVENTS,
        reply,
    )
}

#[test]
fn only_the_whole_line_is_a_declared_success() {
    for line in [
        "[DONE] loading weights",
        r#"["DONE","FAILED"]"#,
        r#"["DONE"]"#,
        &format!("[DONE]{:200}x", ""),
    ] {
        assert_eq!(units_if("data: [DONE]", &(data(line) + &data("error: oom"))), 0, "{line}");
    }
    for last in ["data:[DONE]", "data: [DONE] \r\n\r\n", "data: [DONE]\r\r"] {
        assert_eq!(units_if("data: [DONE]", &format!("{STEP}{last}")), 100, "{last}");
    }
}

#[test]
fn neither_an_open_bracket_nor_a_past_error_hides_a_declared_success() {
    let (error, result) = ("event: error\ndata: retrying\n\n", data("result"));
    for (success, last) in [
        ("data: [DONE]", DONE),
        ("event: done", "event: done\ndata: {}\n\n"),
        ("/status: good", "data: {\"status\":\"good\"}\n\n"),
    ] {
        for first in ["data: [0, 1)\n\n", "data: {\r\n\r\n", error] {
            assert_eq!(units_if(success, &format!("{first}{result}{last}")), 100, "{first}{last}");
        }
        assert_eq!(units_if(success, &format!("{last}{error}data: bye\n\n")), 0, "{last}");
    }
    assert_eq!(units_if("data: [DONE]", &format!("{result}{error}{DONE}")), 0);
}

const OPEN_BRACKETS: [&str; 6] =
    ["[\x1b[32mINFO\x1b[0m] loading", "[====>", "\r[\x1b[32m=>", "[", "{", "{\"a\":["];

#[test]
fn an_open_bracket_in_one_event_hides_no_later_report_or_error() {
    for setting in ["unreported_stream = 'reserve'", "unreported_stream = 'base-fee'"] {
        for (log, end) in
            OPEN_BRACKETS.iter().flat_map(|it| ["\n", "\r\n", "\r"].map(|end| (it, end)))
        {
            for (last, due) in [(json!({"used": 5}), 5), (json!({"error": "oom"}), 0)] {
                let reply = (data(log) + &data("step 1") + &data(last)).replace('\n', end);
                assert_eq!(units_under(setting, "{}", EVENTS, &reply), due, "{setting} {reply:?}");
            }
        }
    }
}

#[test]
fn nor_does_one_in_a_line_among_json_lines() {
    let units_after =
        |log| units("{}", "application/x-ndjson", &format!("{log}\nstep 1\n{{\"used\":5}}\n"));
    assert_eq!(OPEN_BRACKETS.map(units_after), [5; 6], "the report is missed");
}

#[test]
fn an_error_in_brackets_is_heeded_as_any_other() {
    for last in ["ERROR out of memory", "[ERROR] out of memory"] {
        let log = data("step 1") + &data(last);
        assert_eq!([units("{}", EVENTS, &log), units_if("event: done", &log)], [0; 2]);
    }
}

#[test]
fn a_closing_event_frees_no_withheld_answer() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    for stream in [
        "data: {\"capital\":\"Paris\"}\n\nevent: done\ndata: {}\n\n",
        "data: Paris\n\ndata: {\"done\":true}\n\ndata: [DONE]\n\n",
        "{\"capital\":\"Paris\"}\n{\"done\":true}\n",
        &(data("Paris") + &STEP.repeat(999)),
    ] {
        let (relayed, charge) = played(tariff, stream);
        assert_eq!((relayed.contains("Paris"), charge), (false, tariff.failed()), "{stream}");
    }
    let failure = data(json!({"queue": "gpu"})) + &data(json!({"error": {"message": "oom"}}));
    assert!(played(tariff, &failure).0.contains("oom"));
}

#[test]
fn a_heartbeat_is_heard_while_the_first_event_waits() {
    let tariff = tariff(CHAT, &with(r#""stream":true,"input":"a long prompt""#));
    let (first, answer) =
        (data(json!({"queue": "gpu"})), chunk(json!({"content": "a"}), json!({})));
    for beat in [": ping\n\n", "\n", "event: ping\ndata: {}\n\n", STEP] {
        let (mut meter, mut sent) = (StreamMeter::new(tariff).unwrap(), Vec::new());
        meter.feed(first.as_bytes(), &mut sent);
        for _ in 0..3 {
            assert_eq!(meter.heartbeat(), b"");
            meter.feed(beat.as_bytes(), &mut sent);
            assert!(meter.heartbeat().starts_with(b":"), "silence for {beat:?}");
        }
        meter.feed(answer.as_bytes(), &mut sent);
        assert_eq!(sent, format!("{first}{}{answer}", beat.repeat(3)).as_bytes());
    }
}

#[test]
fn no_word_in_a_result_makes_a_job_free() {
    for result in
        [data("A busy day of trial and error"), data(json!({"error_rate": 0.5, "timeout": 9}))]
    {
        assert_eq!(units_if("data: [DONE]", &(result.clone() + DONE)), 100, "{result}");
        assert_eq!(units(r#"{"n":5}"#, EVENTS, &result), 5, "{result}");
    }
}
