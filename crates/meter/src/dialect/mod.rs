//! One module for each API: its fields, caps, usage and events. Gateways and wallets both use them.

mod anthropic;
pub(crate) mod chat;
mod completions;
pub(crate) mod counts;
mod embeddings;
pub mod fields;
pub mod headers;
pub mod mcp;
pub(crate) mod media;
mod responses;
pub(crate) mod rpc;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::QuoteError;
use crate::events::Event;
use crate::guess::Span;
use crate::json::Object;
use crate::scan::{self, Mention};
use crate::usage::Reader;

/// Every field in which some backend reads an output cap. The gateway folds them into one.
pub const CAPS: [&str; 8] = [
    "max_tokens",
    "max_completion_tokens",
    "max_output_tokens",
    "max_new_tokens",
    "n_predict",
    "num_predict",
    "max_gen_len",
    "max_tokens_to_sample",
];

/// Every field that multiplies the output.
pub(crate) const CHOICES: [&str; 3] = ["n", "best_of", "n_cmpl"];

/// How a route's requests are read and its replies metered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Api {
    OpenaiChat,
    OpenaiCompletions,
    OpenaiEmbeddings,
    OpenaiResponses,
    AnthropicMessages,
    OpenaiImages,
    OpenaiSpeech,
    OpenaiTranscription,
    /// Only a route has this, which sells [sessions](crate::socket) and no calls.
    OpenaiRealtime,
    JsonRpc,
    /// Only a route has this. Its requests are quoted as [`Self::JsonRpc`].
    Mcp,
    PerUnit,
    PerCall,
    Free,
}

impl Api {
    /// Whether it is a model's API, billed by the token.
    pub fn counts_tokens(self) -> bool {
        self.dialect().is_some()
    }

    pub(crate) fn dialect(self) -> Option<&'static Dialect> {
        match self {
            Self::OpenaiChat => Some(&chat::DIALECT),
            Self::OpenaiCompletions => Some(&completions::DIALECT),
            Self::OpenaiEmbeddings => Some(&embeddings::DIALECT),
            Self::OpenaiResponses => Some(&responses::DIALECT),
            Self::AnthropicMessages => Some(&anthropic::DIALECT),
            _ => None,
        }
    }

    /// Whether it is a vendor's API for models, billed by the token or by the unit.
    pub fn is_for_models(self) -> bool {
        self.counts_tokens() || (self.media().is_some() && self != Self::PerUnit)
    }

    pub(crate) fn media(self) -> Option<&'static media::Media> {
        match self {
            Self::OpenaiImages => Some(&media::IMAGES),
            Self::OpenaiSpeech => Some(&media::SPEECH),
            Self::OpenaiTranscription => Some(&media::TRANSCRIPTION),
            Self::PerUnit => Some(&media::ANY),
            _ => None,
        }
    }
}

/// What the meter knows of one model API.
pub(crate) struct Dialect {
    /// The field whose list is a list of separate prompts, to which no chat template is applied.
    pub batch: Option<&'static str>,
    /// Fields that bring in content which the backend has stored.
    pub stored: &'static [&'static str],
    /// `None` if the API generates nothing.
    pub cap: Option<Cap>,
    /// A stream has usage only if `stream_options` asks for it.
    pub has_stream_options: bool,
    /// Whether the request asks for output that its stream will not show.
    pub asks_for_hidden_work: fn(&Object) -> bool,
    /// A stream says when it hides output, so the text of one that does not is all the output.
    pub shows_hidden_output: bool,
    pub usage: Reader,
    /// The tokens in the text of one event.
    pub tokens: fn(&[u8]) -> Span,
    pub event: for<'a> fn(&'a Event) -> Meaning<'a>,
}

/// How an API's output is capped.
pub(crate) struct Cap {
    /// Where the backend reads it, unless the route names a `cap_field`.
    pub field: &'static str,
    /// The API's own default, which a caller may be counting on.
    pub default: Option<u32>,
    /// The API gives zero a meaning. Elsewhere, some backends read it as no limit.
    pub may_be_zero: bool,
    pub is_required: bool,
}

/// A field that can make a backend do work which the token counts or the cap do not cover.
pub(crate) struct Feature {
    pub name: &'static str,
    /// Whether this value costs nothing more. Null, `false` and an empty list never do.
    pub is_free: fn(&RawValue) -> bool,
    /// The backend may read far more than the request holds.
    pub adds_input: bool,
}

impl Feature {
    /// One that is free only with the values that `is_free` knows.
    const fn unless(name: &'static str, is_free: fn(&RawValue) -> bool) -> Self {
        Self { name, is_free, adds_input: false }
    }

    const fn named(name: &'static str) -> Self {
        Self::unless(name, |_| false)
    }

    const fn adding_input(self) -> Self {
        Self { adds_input: true, ..self }
    }
}

/// Proxies translate between the APIs, so every one's features are looked for in every request.
pub(crate) fn features() -> impl Iterator<Item = &'static Feature> {
    [chat::FEATURES, responses::FEATURES, anthropic::FEATURES].into_iter().flatten()
}

/// What a tool can cost.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Tool {
    /// The client runs it, so it costs only the tokens of its definition.
    Client,
    /// The client runs it, and the backend adds a definition of its own to the prompt.
    Predefined,
    /// The backend searches the request's own tools, for no fee, and then reads the prompt again.
    Search,
    /// The backend runs it, or we do not know who does.
    Server,
}

/// What a tool whose `type` is `kind` can cost.
pub(crate) fn tool(kind: &str, definition: &Object) -> Result<Tool, QuoteError> {
    Ok(responses::tool(kind, definition)?.or(anthropic::tool(kind)).unwrap_or(Tool::Server))
}

/// Whether `value` is a string, and one of `names`.
fn is_one_of(value: &RawValue, names: &[&str]) -> bool {
    scan::text(value.get().as_bytes())
        .is_some_and(|text| names.iter().any(|name| name.as_bytes() == text))
}

/// What one event of a stream says.
#[derive(Default)]
pub(crate) struct Meaning<'a> {
    /// The tokens that it carries, if any.
    pub output: Option<Span>,
    /// Their text, still escaped.
    pub text: &'a [u8],
    /// It is a part of a spoken answer.
    pub is_sound: bool,
    /// It is worth reading for its counts.
    pub has_counts: bool,
    /// Its count of output is a placeholder, for an answer that has not begun.
    pub is_opening: bool,
    /// It begins work that the stream's text does not show, or shows late.
    pub hides_work: bool,
    pub end: Option<End>,
    /// A chunk's `usage` and `timings`, which the gateway may have to take out.
    pub usage: Option<Mention<'a>>,
    pub timings: Option<Mention<'a>>,
    /// It gives a choice's reason for finishing.
    pub is_finish: bool,
    /// It is not in its API's shape, so nothing says what it holds or how its stream ends.
    pub is_foreign: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Last,
    /// More may follow, such as the usage.
    Error,
    LastAndError,
}

/// The name of an event in the APIs that name them: its `event` field, or else its data's `type`.
fn event_name<'a>(event: &'a Event) -> &'a [u8] {
    match event.name {
        b"" | b"message" => scan::member(&event.data, "type").and_then(scan::text).unwrap_or(b""),
        name => name,
    }
}

/// A proxy in front of an API that names its events may fail or end in the manner of chat.
fn unnamed<'a>(event: &'a Event) -> Meaning<'a> {
    let Meaning { end, has_counts, .. } = chat::event(event);
    Meaning { end, has_counts, is_foreign: true, ..Meaning::default() }
}
