//! OpenAI's responses API.

use crate::plain::named_event;
use crate::script::{CREATED, Part, Script};

pub(crate) fn whole(script: &Script) -> String {
    let usage = script.usage();
    let (cached, output) = (usage.cached_input, usage.output);
    let (input, total) = (usage.input + cached, usage.input + cached + output);
    let usage = match script.behaviour.reports_usage {
        true => &format!(
            r#"{{"input_tokens":{input},"input_tokens_details":{{"cached_tokens":{cached}}},"output_tokens":{output},"output_tokens_details":{{"reasoning_tokens":0}},"total_tokens":{total}}}"#
        ),
        false => "null",
    };
    response(script, final_status(script), &item(script, Some(&script.escaped(0))), usage)
}

pub(crate) fn events(script: &Script, part: Part) -> String {
    let is_text = script.tool.is_none();
    let place = format!(r#""item_id":"{}","output_index":0"#, item_id(script));
    let (content, place, logprobs) = match is_text {
        true => ("output_text", place + r#","content_index":0"#, r#","logprobs":[]"#),
        false => ("function_call_arguments", place, ""),
    };
    let opening_events = 3 + u64::from(is_text);
    let (mut events, mut sequence) = match part {
        Part::Opening => (String::new(), 0),
        Part::Token(index) => (String::new(), opening_events + index),
        Part::Closing => (String::new(), opening_events + script.tokens),
    };
    let mut emit = |name: &str, members: String| {
        let members = format!(r#","sequence_number":{sequence},{members}"#);
        events += &named_event(&format!("response.{name}"), &members);
        sequence += 1;
    };
    match part {
        Part::Opening => {
            let started = format!(r#""response":{}"#, response(script, "in_progress", "", "null"));
            emit("created", started.clone());
            emit("in_progress", started);
            emit("output_item.added", format!(r#""output_index":0,"item":{}"#, item(script, None)));
            if is_text {
                emit("content_part.added", format!(r#"{place},"part":{}"#, text_part("")));
            }
        }
        Part::Token(index) => {
            let mut delta = String::new();
            script.event_text(0, index, &mut delta);
            emit(&format!("{content}.delta"), format!(r#"{place},"delta":"{delta}"{logprobs}"#));
        }
        Part::Closing => {
            let text = script.escaped(0);
            let field = if is_text { "text" } else { "arguments" };
            emit(&format!("{content}.done"), format!(r#"{place},"{field}":"{text}"{logprobs}"#));
            if is_text {
                emit("content_part.done", format!(r#"{place},"part":{}"#, text_part(&text)));
            }
            let item = item(script, Some(&text));
            emit("output_item.done", format!(r#""output_index":0,"item":{item}"#));
            emit(final_status(script), format!(r#""response":{}"#, whole(script)));
        }
    }
    events
}

fn final_status(script: &Script) -> &'static str {
    if script.hit_cap { "incomplete" } else { "completed" }
}

fn response(script: &Script, status: &str, output: &str, usage: &str) -> String {
    let details = if status == "incomplete" { r#"{"reason":"max_output_tokens"}"# } else { "null" };
    let Script { seed, model, .. } = script;
    format!(
        r#"{{"id":"resp_{seed:016x}","object":"response","created_at":{CREATED},"status":"{status}","error":null,"incomplete_details":{details},"model":{model},"output":[{output}],"parallel_tool_calls":true,"tool_choice":"auto","tools":[],"usage":{usage}}}"#
    )
}

fn item_id(script: &Script) -> String {
    format!("{}_{:016x}", if script.tool.is_some() { "fc" } else { "msg" }, script.seed)
}

/// The one item of output, which has no `text` while it is in progress.
fn item(script: &Script, text: Option<&str>) -> String {
    let (id, seed) = (item_id(script), script.seed);
    let status = text.map_or("in_progress", |_| final_status(script));
    let members = match &script.tool {
        Some(tool) => format!(
            r#""type":"function_call","call_id":"call_{seed:016x}","name":{tool},"arguments":"{}""#,
            text.unwrap_or_default()
        ),
        None => format!(
            r#""type":"message","role":"assistant","content":[{}]"#,
            text.map(text_part).unwrap_or_default()
        ),
    };
    format!(r#"{{"id":"{id}","status":"{status}",{members}}}"#)
}

fn text_part(text: &str) -> String {
    format!(r#"{{"type":"output_text","text":"{text}","annotations":[]}}"#)
}
