//! OpenAI's responses API.

use super::{Cap, Dialect, End, Feature, Meaning, Tool, chat, event_name, unnamed};
use crate::events::Event;
use crate::guess::Span;
use crate::json::Object;
use crate::{QuoteError, scan};

pub(super) const DIALECT: Dialect = Dialect {
    // Its `prompt` names a stored template.
    stored: &["prompt"],
    cap: Some(Cap {
        field: "max_output_tokens",
        default: None,
        may_be_zero: false,
        is_required: false,
    }),
    has_stream_options: false,
    event,
    ..chat::DIALECT
};

pub(super) const FEATURES: &[Feature] =
    &[Feature::named("background"), Feature::named("multi_agent").adding_input()];

/// The tools that OpenAI defines and the client runs.
const CLIENT_TOOLS: [&str; 4] = ["apply_patch", "computer", "computer_use_preview", "local_shell"];

pub(super) fn tool(kind: &str, definition: &Object) -> Result<Option<Tool>, QuoteError> {
    Ok(match kind {
        "function" | "custom" | "namespace" => Some(Tool::Client),
        "tool_search" if definition.text("execution")?.as_deref() == Some("client") => {
            Some(Tool::Client)
        }
        "tool_search" => Some(Tool::Search),
        // Any other place is a container, which is rented by the minute.
        "shell" => match definition.get::<Object>("environment", "an object")? {
            Some(place) if place.text("type")?.as_deref() != Some("local") => None,
            _ => Some(Tool::Predefined),
        },
        _ => CLIENT_TOOLS.contains(&kind).then_some(Tool::Predefined),
    })
}

/// Only the last event has counts, and reasoning goes unseen until then.
fn event<'a>(event: &'a Event) -> Meaning<'a> {
    let ending = |end| Meaning { end: Some(end), has_counts: true, ..Meaning::default() };
    match event_name(event) {
        name if name.ends_with(b".delta") => {
            let text = scan::member(&event.data, "delta").and_then(scan::text).unwrap_or_default();
            let is_sound = name.ends_with(b"audio.delta");
            Meaning { output: Some(Span::ONE), text, is_sound, ..Meaning::default() }
        }
        b"response.completed" | b"response.incomplete" | b"response.done" => ending(End::Last),
        b"response.failed" | b"response.cancelled" => ending(End::LastAndError),
        b"error" | b"response.error" => ending(End::Error),
        b"" => unnamed(event),
        _ => Meaning::default(),
    }
}
