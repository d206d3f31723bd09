//! Anthropic's messages API.

use crate::plain::named_event;
use crate::script::{Part, Script};

pub(crate) fn whole(script: &Script) -> String {
    let content = block(script, &script.text(0), &script.escaped(0));
    message(script, &content, stop_reason(script), script.tokens)
}

pub(crate) fn events(script: &Script, part: Part) -> String {
    match part {
        Part::Opening => {
            let start = format!(r#","message":{}"#, message(script, "", "null", 1));
            let block = format!(r#","index":0,"content_block":{}"#, block(script, "{}", ""));
            named_event("message_start", &start)
                + &named_event("content_block_start", &block)
                + &named_event("ping", "")
        }
        Part::Token(index) => {
            let mut members = String::from(match script.tool {
                None => r#","index":0,"delta":{"type":"text_delta","text":""#,
                Some(_) => r#","index":0,"delta":{"type":"input_json_delta","partial_json":""#,
            });
            script.event_text(0, index, &mut members);
            named_event("content_block_delta", &(members + r#""}"#))
        }
        Part::Closing => {
            let usage = script.usage_member(format!(r#"{{"output_tokens":{}}}"#, script.tokens));
            let reason = stop_reason(script);
            let delta =
                format!(r#","delta":{{"stop_reason":{reason},"stop_sequence":null}}{usage}"#);
            named_event("content_block_stop", r#","index":0"#)
                + &named_event("message_delta", &delta)
                + &named_event("message_stop", "")
        }
    }
}

/// A call of the tool with this `input`, or else this `text`.
fn block(script: &Script, input: &str, text: &str) -> String {
    let seed = script.seed;
    match &script.tool {
        Some(tool) => {
            format!(
                r#"{{"type":"tool_use","id":"toolu_{seed:016x}","name":{tool},"input":{input}}}"#
            )
        }
        None => format!(r#"{{"type":"text","text":"{text}"}}"#),
    }
}

fn message(script: &Script, content: &str, stop_reason: &str, output: u64) -> String {
    let (input, cached) = (script.usage().input, script.usage().cached_input);
    let usage = script.usage_member(format!(
        r#"{{"input_tokens":{input},"cache_creation_input_tokens":0,"cache_read_input_tokens":{cached},"output_tokens":{output}}}"#
    ));
    let Script { seed, model, .. } = script;
    format!(
        r#"{{"id":"msg_{seed:016x}","type":"message","role":"assistant","model":{model},"content":[{content}],"stop_reason":{stop_reason},"stop_sequence":null{usage}}}"#
    )
}

fn stop_reason(script: &Script) -> &'static str {
    match script.tool {
        _ if script.hit_cap => r#""max_tokens""#,
        Some(_) => r#""tool_use""#,
        None => r#""end_turn""#,
    }
}
