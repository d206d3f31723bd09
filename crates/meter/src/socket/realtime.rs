//! OpenAI's Realtime API: which of an app's events may pass, which responses are running, and what they used.

use std::collections::VecDeque;

use serde_json::json;

use crate::json::Object;
use crate::scan::{count, member, text};
use crate::{QuoteError, Usage};

/// The events that a client may send. Any other could begin work that nothing reports.
const EVENTS: [&str; 11] = [
    "conversation.item.create",
    "conversation.item.delete",
    "conversation.item.retrieve",
    "conversation.item.truncate",
    "input_audio_buffer.append",
    "input_audio_buffer.clear",
    "input_audio_buffer.commit",
    "output_audio_buffer.clear",
    "response.cancel",
    "response.create",
    "session.update",
];
/// For a transcription that reports only its length.
const AUDIO_TOKENS_IN_A_SECOND: u64 = 10;

#[derive(Default)]
pub(super) struct Realtime {
    /// Responses that the server has yet to begin or refuse: our id for each one's event, and the app's as JSON.
    asked: VecDeque<(String, String)>,
    /// The ids of those that it has begun, as JSON, and whether each has been told to stop.
    begun: Vec<(String, bool)>,
}

/// An event's type, once it is known to cost no more than its responses' tokens.
fn checked(event: &Object, model: &str) -> Result<&'static str, QuoteError> {
    let kind = event.text("type")?;
    let kind = EVENTS.into_iter().find(|it| Some(*it) == kind.as_deref());
    let kind =
        kind.ok_or(QuoteError::Field { name: "type", expected: "that of a client's event" })?;
    for name in ["session", "response"] {
        let settings = event.get::<Object>(name, "an object")?.unwrap_or_default();
        if settings.text("model")?.is_some_and(|it| it != model) {
            return Err(QuoteError::Field {
                name: "model",
                expected: "the one in the session's URL",
            });
        }
        // A stored prompt can bring tools of its own.
        if settings.raw("prompt")?.is_some() {
            return Err(QuoteError::Field { name: "prompt", expected: "left out" });
        }
        for tool in settings.get::<Vec<Object>>("tools", "a list of objects")?.unwrap_or_default() {
            if tool.text("type")?.is_some_and(|it| it != "function") {
                return Err(QuoteError::Field {
                    name: "tools",
                    expected: "functions, which the client runs",
                });
            }
        }
    }
    Ok(kind)
}

impl Realtime {
    pub fn running(&self) -> u64 {
        (self.asked.len() + self.begun.len()) as u64
    }

    pub fn of_the_app(
        &mut self,
        model: &str,
        message: &[u8],
        random: u64,
    ) -> Result<String, String> {
        let refusal = |cause: QuoteError| {
            let id = member(message, "event_id")
                .and_then(|it| serde_json::from_slice::<String>(it).ok());
            let error = json!({"type": "invalid_request_error", "code": "not_sold", "message": cause.to_string(), "event_id": id});
            json!({"type": "error", "event_id": format!("event_{random:016x}"), "error": error})
                .to_string()
        };
        let event = Object::parse(message).map_err(refusal)?;
        if checked(&event, model).map_err(refusal)? != "response.create" {
            return Ok(event.edited(&[], &[]));
        }
        // With an id of the app's choice, another event's error could pass for this one's.
        let (ours, theirs) =
            (format!("\"event_{random:016x}\""), event.raw("event_id").map_err(refusal)?);
        self.asked.push_back((ours.clone(), theirs.map_or("null", |it| it.get()).into()));
        Ok(event.edited(&[], &[("event_id", ours)]))
    }

    /// What the work used that this event reports the end of, if it does.
    pub fn of_the_server(&mut self, message: &mut Vec<u8>) -> Option<Usage> {
        let response = || member(message, "response");
        let id = || Some(String::from_utf8_lossy(member(response()?, "id")?).into_owned());
        match text(member(message, "type")?)? {
            b"response.created" => {
                self.begun.push((id()?, false));
                self.asked.pop_front();
                None
            }
            b"response.done" => {
                let id = id();
                self.begun.retain(|(it, _)| Some(it) != id.as_ref());
                member(response()?, "usage").map(usage)
            }
            b"conversation.item.input_audio_transcription.completed" => {
                member(message, "usage").map(usage)
            }
            b"error" => {
                let named = member(member(message, "error")?, "event_id")?;
                let (ours, theirs) = self
                    .asked
                    .remove(self.asked.iter().position(|(it, _)| it.as_bytes() == named)?)?;
                *message = String::from_utf8_lossy(message).replace(&ours, &theirs).into();
                None
            }
            _ => None,
        }
    }

    pub fn cancellations(&mut self) -> Vec<String> {
        let untold = self
            .begun
            .iter_mut()
            .filter_map(|(id, is_told)| (!std::mem::replace(is_told, true)).then_some(id));
        untold.map(|id| format!(r#"{{"type":"response.cancel","response_id":{id}}}"#)).collect()
    }
}

/// Cached audio is counted both as cached and as audio, and is billed as cached.
fn usage(report: &[u8]) -> Usage {
    let at = |path: &[&str]| {
        path.iter().try_fold(report, |json, name| member(json, name)).and_then(count).unwrap_or(0)
    };
    let (input, output) = (at(&["input_tokens"]), at(&["output_tokens"]));
    let cached_input = at(&["input_token_details", "cached_tokens"]).min(input);
    let cached_audio = at(&["input_token_details", "cached_tokens_details", "audio_tokens"]);
    let audio = at(&["input_token_details", "audio_tokens"])
        .saturating_sub(cached_audio)
        .min(input - cached_input);
    let audio_output = at(&["output_token_details", "audio_tokens"]).min(output);
    Usage {
        input: input - cached_input - audio,
        cached_input,
        audio_input: audio
            .saturating_add(at(&["seconds"]).saturating_mul(AUDIO_TOKENS_IN_A_SECOND)),
        output: output - audio_output,
        audio_output,
        ..Usage::default()
    }
}
