//! Anthropic's messages API.

use serde_json::value::RawValue;

use super::{Cap, Dialect, End, Feature, Meaning, Tool, counts, event_name, is_one_of, unnamed};
use crate::events::Event;
use crate::guess::Span;
use crate::json::Object;
use crate::scan::{self, items, member};
use crate::usage::Report;

pub(super) const DIALECT: Dialect = Dialect {
    batch: None,
    stored: &[],
    // A cap of zero fills the prompt cache and generates nothing.
    cap: Some(Cap { field: "max_tokens", default: None, may_be_zero: true, is_required: true }),
    has_stream_options: false,
    asks_for_hidden_work: thinks,
    shows_hidden_output: true,
    usage,
    tokens: Span::of,
    event,
};

pub(super) const FEATURES: &[Feature] = &[
    Feature::named("compaction").adding_input(),
    Feature::named("container").adding_input(),
    Feature::unless("context_management", only_clears).adding_input(),
    Feature::named("fallbacks"),
    Feature::unless("inference_geo", |place| is_one_of(place, &["global"])),
    Feature::named("mcp_servers").adding_input(),
    Feature::unless("speed", |speed| is_one_of(speed, &["standard"])),
];

/// The tools that Anthropic defines and the client runs. A date follows each name.
const CLIENT_TOOLS: [&str; 7] =
    ["bash", "browser_toolset", "computer", "computer_toolset", "memory", "text_editor", "wait"];

pub(super) fn tool(kind: &str) -> Option<Tool> {
    let is_date = |text: &str| text.len() == 8 && text.bytes().all(|byte| byte.is_ascii_digit());
    let family = kind.rsplit_once('_').filter(|(_, date)| is_date(date)).map(|(family, _)| family);
    match family.unwrap_or(kind) {
        "tool_search_tool_bm25" | "tool_search_tool_regex" => Some(Tool::Search),
        _ => CLIENT_TOOLS.contains(&family?).then_some(Tool::Predefined),
    }
}

/// Clearing old turns shortens the prompt. Compacting them runs the model once more.
fn only_clears(management: &RawValue) -> bool {
    let clears = |edit: &Object| {
        edit.text("type").is_ok_and(|kind| kind.is_some_and(|kind| kind.starts_with("clear_")))
    };
    let all_clear = |edits: &RawValue| {
        edits.get().starts_with('[')
            && items(edits.get().as_bytes())
                .all(|edit| Object::parse(edit).is_ok_and(|e| clears(&e)))
    };
    Object::parse(management.get().as_bytes()).is_ok_and(|management| {
        management.members().all(|(key, value)| key == "edits" && all_clear(value))
    })
}

/// Thinking is billed in full, and shown in summary or not at all.
fn thinks(request: &Object) -> bool {
    let thinking = request.raw("thinking").ok().flatten();
    thinking.is_some_and(|how| member(how.get().as_bytes(), "type") != Some(b"\"disabled\""))
}

/// The counts at the top leave out the passes that compact the prompt or ask an advisor.
fn usage(json: &[u8]) -> Report {
    let top = one_pass(json);
    let (mut answers, mut others) = (Report::default(), Report::default());
    for pass in member(json, "iterations").into_iter().flat_map(items) {
        match member(pass, "type").and_then(scan::text) {
            None | Some(b"message" | b"fallback_message") => answers = add(answers, one_pass(pass)),
            Some(_) => others = add(others, one_pass(pass)),
        }
    }
    add(answers.then(top), others)
}

fn one_pass(json: &[u8]) -> Report {
    // Some proxies pass on the usage of the chat API behind them.
    match member(json, "input_tokens").or(member(json, "output_tokens")) {
        Some(_) => counts::with_cache_apart(json),
        None => counts::usage(json),
    }
}

fn add(one: Report, other: Report) -> Report {
    let sum = |one: Option<u64>, other: Option<u64>| {
        one.into_iter().chain(other).reduce(u64::saturating_add)
    };
    Report {
        input: sum(one.input, other.input),
        cache_is_apart: one.cache_is_apart || other.cache_is_apart,
        cached: sum(one.cached, other.cached),
        written: one.written.saturating_add(other.written),
        written_for_long: one.written_for_long.saturating_add(other.written_for_long),
        output: sum(one.output, other.output),
        ..one
    }
}

/// One delta may hold many tokens.
fn event<'a>(event: &'a Event) -> Meaning<'a> {
    let nothing = Meaning::default();
    match event_name(event) {
        b"content_block_delta" => {
            let text = scan::mentions(&event.data)
                .find(|member| matches!(member.key, b"text" | b"partial_json" | b"thinking"))
                .filter(scan::Mention::has_text);
            let hides_work = text.is_some_and(|text| text.key != b"text");
            let text = text.and_then(|text| scan::text(text.onward));
            Meaning {
                output: text.map(Span::of),
                text: text.unwrap_or_default(),
                hides_work,
                ..nothing
            }
        }
        b"content_block_start" => {
            // A tool's arguments are held back until each is whole.
            let kind = member(&event.data, "content_block").and_then(|block| member(block, "type"));
            Meaning { hides_work: kind != Some(b"\"text\""), ..nothing }
        }
        b"message_start" => Meaning { has_counts: true, is_opening: true, ..nothing },
        b"message_delta" => {
            let reason = member(&event.data, "delta").and_then(|it| member(it, "stop_reason"));
            Meaning { has_counts: true, is_finish: reason.is_some(), ..nothing }
        }
        b"message_stop" => Meaning { has_counts: true, end: Some(End::Last), ..nothing },
        b"error" => Meaning { end: Some(End::Error), ..nothing },
        b"" => unnamed(event),
        _ => nothing,
    }
}
