//! What counts as a model's answer, in a reply that reports no usage.
//!
//! Short JSON in no known shape, short text or a web page could be either an answer or a failure. It costs what a failure does, and is withheld.

use crate::events::without_mark;
use crate::notice::{NOTICE_BYTES, is_of_an_error, is_only_a_notice};
use crate::scan::members;
use crate::tariff::is_one_object;
use crate::usage::{Carrier, Report, is_nothing};

/// Where the vendors' APIs, and the servers that imitate them, put an answer or a piece of one.
const PLACES: [&str; 14] = [
    "answer",
    "audio",
    "completion",
    "content",
    "data",
    "embedding",
    "generated_text",
    "generation",
    "output",
    "reply",
    "response",
    "result",
    "text",
    "token",
];
/// Of the objects that an answer may be wrapped in.
const DEPTH: u8 = 2;

/// What its caller is told.
pub const WITHHELD: &str =
    "the backend's reply is withheld, since it has no usage, and no answer in a known place";

/// Whether a reply, or the data of an event, is a notice or could be one.
pub(crate) fn may_be_a_notice(body: &[u8]) -> bool {
    let body = without_mark(body).trim_ascii();
    let is_short_object = body.len() <= NOTICE_BYTES && members(body).next().is_some();
    is_only_a_notice(body) || (is_short_object && !has_an_answer(body, DEPTH))
}

/// Whether a reply, or the data of an event, that costs what a failure does could be an answer all the same.
pub(crate) fn may_be_an_answer(body: &[u8]) -> bool {
    let json = without_mark(body).trim_ascii();
    if !matches!(json, [] | [b'{' | b'[', ..]) {
        return true;
    }
    let Carrier { has_error, has_failed_choice, .. } = Carrier::read(json, |_| Report::default());
    is_one_object(json) && !(has_error || has_failed_choice || is_only_a_notice(json))
}

fn has_an_answer(json: &[u8], depth: u8) -> bool {
    let is_inside = |value: &[u8]| depth > 0 && has_an_answer(value, depth - 1);
    members(json).filter(|(_, value)| !is_nothing(value)).any(|(key, value)| match value[0] {
        // Ollama's own API.
        b'{' if key == b"message" => true,
        _ if is_of_an_error(key) => false,
        b'{' => is_inside(value),
        b'[' => true,
        first => first == b'"' && PLACES.iter().any(|it| it.as_bytes() == key),
    })
}
