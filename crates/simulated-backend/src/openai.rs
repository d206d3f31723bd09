//! OpenAI's chat completions, completions and embeddings.

use std::fmt::{self, Display, Write};
use std::time::UNIX_EPOCH;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::script::{CREATED, Dialect, Part, Script};

const DIMENSIONS: u64 = 8;
/// Room for the event of one token, so that writing it never grows a string.
const EVENT_BYTES: usize = 384;

pub(crate) fn whole(script: &Script) -> String {
    let choice = |index| {
        let text = script.escaped(index);
        let answer = match &script.tool {
            _ if script.dialect == Dialect::Completions => format!(r#""text":"{text}""#),
            None => format!(r#""message":{{"role":"assistant","content":"{text}"}}"#),
            Some(tool) => format!(r#""message":{}"#, tool_message(script, tool, "", &text)),
        };
        choice(index, answer, finish_reason(script)).to_string()
    };
    let choices: Vec<_> = (0..script.choices).map(choice).collect();
    envelope(script, choices.join(","), &script.usage_member(usage(script, script.usage().output)))
        .to_string()
}

pub(crate) fn events(script: &Script, part: Part) -> String {
    let is_chat = script.dialect == Dialect::Chat;
    let counts = script.include_usage && script.behaviour.reports_usage;
    let mut events = String::with_capacity(EVENT_BYTES);
    let mut chunk = |choices: &dyn Display, usage: &str| {
        _ = write!(events, "data: {}\n\n", envelope(script, choices, usage));
    };
    for index in 0..script.choices {
        let (answer, finish) = match (part, &script.tool) {
            (Part::Opening, _) if !is_chat => break,
            (Part::Opening, None) => {
                (r#""delta":{"role":"assistant","content":""}"#.into(), "null")
            }
            (Part::Opening, Some(tool)) => {
                (format!(r#""delta":{}"#, tool_message(script, tool, r#""index":0,"#, "")), "null")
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
                let mut answer = String::with_capacity(EVENT_BYTES) + before;
                script.event_text(index, position, &mut answer);
                (answer + after, "null")
            }
            (Part::Closing, _) if is_chat => (r#""delta":{}"#.into(), finish_reason(script)),
            (Part::Closing, _) => (r#""text":"""#.into(), finish_reason(script)),
        };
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
        chunk(&choice(index, answer, finish), usage);
    }
    if matches!(part, Part::Closing) {
        if counts {
            chunk(&"", &script.usage_member(usage(script, script.usage().output)));
        }
        events += "data: [DONE]\n\n";
    }
    events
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

fn envelope(script: &Script, choices: impl Display, usage: &str) -> impl Display {
    let (prefix, object) = match (script.dialect, script.streams) {
        (Dialect::Chat, false) => ("chatcmpl", "chat.completion"),
        (Dialect::Chat, true) => ("chatcmpl", "chat.completion.chunk"),
        _ => ("cmpl", "text_completion"),
    };
    let Script { seed, model, .. } = script;
    let now = || UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
    let created = if script.behaviour.stamps { now() } else { CREATED };
    fmt::from_fn(move |out| {
        write!(
            out,
            r#"{{"id":"{prefix}-{seed:016x}","object":"{object}","created":{created},"model":{model},"choices":[{choices}]{usage}}}"#
        )
    })
}

fn choice(index: u64, answer: String, finish: &str) -> impl Display {
    fmt::from_fn(move |out| {
        write!(out, r#"{{"index":{index},{answer},"logprobs":null,"finish_reason":{finish}}}"#)
    })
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
