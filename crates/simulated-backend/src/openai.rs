//! OpenAI's chat completions, completions and embeddings.

use std::fmt::Write;
use std::time::UNIX_EPOCH;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::prose;
use crate::script::{CREATED, Dialect, Part, Script};

const DIMENSIONS: u64 = 8;
/// Room for the event of one token, so that writing it never grows a string.
const EVENT_BYTES: usize = 384;

pub(crate) fn whole(script: &Script) -> String {
    let mut json = String::with_capacity(EVENT_BYTES);
    open(script, &mut json);
    for index in 0..script.choices {
        json += if index > 0 { "," } else { "" };
        let text = script.escaped(index);
        choice(index, &mut json, |json| {
            _ = match &script.tool {
                _ if script.dialect == Dialect::Completions => write!(json, r#""text":"{text}""#),
                None => write!(json, r#""message":{{"role":"assistant","content":"{text}"}}"#),
                Some(tool) => {
                    write!(json, r#""message":{}"#, tool_message(script, tool, "", &text))
                }
            };
            finish_reason(script)
        });
    }
    json + "]" + &script.usage_member(usage(script, script.usage().output)) + "}"
}

pub(crate) fn events(script: &Script, part: Part, events: &mut String) {
    let is_chat = script.dialect == Dialect::Chat;
    let counts = script.include_usage && script.behaviour.reports_usage;
    events.reserve(EVENT_BYTES);
    for index in 0..script.choices {
        if matches!(part, Part::Opening) && !is_chat {
            break;
        }
        let mut text_bytes = 0;
        *events += "data: ";
        open(script, events);
        choice(index, events, |json| match (part, &script.tool) {
            (Part::Opening, None) => {
                *json += r#""delta":{"role":"assistant","content":""}"#;
                "null"
            }
            (Part::Opening, Some(tool)) => {
                _ = write!(json, r#""delta":{}"#, tool_message(script, tool, r#""index":0,"#, ""));
                "null"
            }
            (Part::Token(position), tool) => {
                let (before, after) = match tool {
                    _ if !is_chat => (r#""text":""#, r#"""#),
                    None => (r#""delta":{"content":""#, r#""}"#),
                    Some(_) => (
                        r#""delta":{"tool_calls":[{"index":0,"function":{"arguments":""#,
                        r#""}}]}"#,
                    ),
                };
                *json += before;
                let start = json.len();
                script.event_text(index, position, json);
                text_bytes = json.len() - start;
                *json += after;
                "null"
            }
            (Part::Closing, _) => {
                *json += if is_chat { r#""delta":{}"# } else { r#""text":"""# };
                finish_reason(script)
            }
        });
        let so_far = match part {
            Part::Opening => 0,
            Part::Token(position) => script.event_end(position),
            Part::Closing => script.tokens,
        };
        let usage = match (counts, script.continuous_usage) {
            (false, _) => "",
            (true, false) => r#","usage":null"#,
            (true, true) => &script.usage_member(usage(script, so_far)),
        };
        close_chunk(script, usage, text_bytes, so_far + index, events);
    }
    if matches!(part, Part::Closing) {
        if counts {
            *events += "data: ";
            open(script, events);
            let usage = script.usage_member(usage(script, script.usage().output));
            close_chunk(script, &usage, 0, 0, events);
        }
        *events += "data: [DONE]\n\n";
    }
}

pub(crate) fn embeddings(script: &Script) -> String {
    let item = |index| {
        let vector = (0..DIMENSIONS).map(|at| f32::from(script.random(index, at) as i8) / 128.0);
        let vector = if script.wants_base64 {
            let bytes: Vec<u8> = vector.flat_map(f32::to_le_bytes).collect();
            format!("\"{}\"", STANDARD.encode(bytes))
        } else {
            format!("{:?}", vector.collect::<Vec<_>>())
        };
        format!(r#"{{"object":"embedding","index":{index},"embedding":{vector}}}"#)
    };
    let data = (0..script.choices).map(item).collect::<Vec<_>>().join(",");
    let tokens = script.usage().input + script.usage().cached_input;
    let usage = format!(r#"{{"prompt_tokens":{tokens},"total_tokens":{tokens}}}"#);
    let (model, usage) = (&script.model, script.usage_member(usage));
    format!(r#"{{"object":"list","data":[{data}],"model":{model}{usage}}}"#)
}

/// Appends a reply or a chunk up to its first choice.
fn open(script: &Script, json: &mut String) {
    if script.behaviour.stamps && !script.behaviour.is_prose {
        return open_at(script, now(), json);
    }
    *json += script.chunk_start.get_or_init(|| {
        let mut start = String::new();
        open_at(script, CREATED, &mut start);
        start
    });
}

fn open_at(script: &Script, created: u64, json: &mut String) {
    let (prefix, object) = match (script.dialect, script.streams) {
        (Dialect::Chat, false) => (r#"{"id":"chatcmpl-"#, "chat.completion"),
        (Dialect::Chat, true) => (r#"{"id":"chatcmpl-"#, "chat.completion.chunk"),
        _ => (r#"{"id":"cmpl-"#, "text_completion"),
    };
    let Script { seed, model, .. } = script;
    _ = write!(
        json,
        r#"{prefix}{seed:016x}","object":"{object}","created":{created},"model":{model},"choices":["#
    );
}

/// Appends all that follows a chunk's choices. `number` sets it apart from its neighbours.
fn close_chunk(script: &Script, usage: &str, text_bytes: usize, number: u64, json: &mut String) {
    *json += "]";
    *json += usage;
    if script.behaviour.is_prose {
        let noise = script.random(u64::MAX, number);
        *json += r#","obfuscation":""#;
        let stamp = if script.behaviour.stamps { now() } else { noise >> 32 };
        prose::obfuscate(text_bytes, stamp, noise, json);
        *json += "\"";
    }
    *json += "}\n\n";
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// `answer` appends its member, and returns the reason for finishing.
fn choice(index: u64, json: &mut String, answer: impl FnOnce(&mut String) -> &'static str) {
    match index {
        0 => *json += r#"{"index":0,"#,
        _ => _ = write!(json, r#"{{"index":{index},"#),
    }
    let finish = answer(json);
    json.extend([r#","logprobs":null,"finish_reason":"#, finish, "}"]);
}

fn tool_message(script: &Script, tool: &str, position: &str, arguments: &str) -> String {
    let function = format!(r#"{{"name":{tool},"arguments":"{arguments}"}}"#);
    let call = format!(
        r#"{{{position}"id":"call_{:016x}","type":"function","function":{function}}}"#,
        script.seed
    );
    format!(r#"{{"role":"assistant","content":null,"tool_calls":[{call}]}}"#)
}

fn finish_reason(script: &Script) -> &'static str {
    match script.tool {
        _ if script.hit_cap => r#""length""#,
        Some(_) => r#""tool_calls""#,
        None => r#""stop""#,
    }
}

fn usage(script: &Script, output: u64) -> String {
    let usage = script.usage();
    let cached = usage.cached_input;
    let (input, total) = (usage.input + cached, usage.input + cached + output);
    format!(
        r#"{{"prompt_tokens":{input},"completion_tokens":{output},"total_tokens":{total},"prompt_tokens_details":{{"cached_tokens":{cached}}}}}"#
    )
}
