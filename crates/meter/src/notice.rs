//! The usual forms in which a model's server says that it has failed, inside a 200.

use crate::events::without_mark;
use crate::scan::{count, items, members, text};
use crate::usage::{Carrier, Report, is_nothing};

/// A notice of what went wrong is no longer than this.
pub(crate) const NOTICE_BYTES: usize = 1024;

fn is_among(names: &str, name: &[u8]) -> bool {
    names.split(' ').any(|it| it.as_bytes().eq_ignore_ascii_case(name))
}

/// Whether a member of this name can stand in a reply that says only what went wrong.
pub(crate) fn is_of_an_error(key: &[u8]) -> bool {
    const KEYS: &str = "code created created_at detail details \
        event id job_id jobId message msg object param reason request_id \
        requestId retry_after sequence_number state status status_code status_msg statusCode \
        success task_id taskId time timestamp title trace_id traceback type";
    is_among(KEYS, key) || key.get(..3).is_some_and(|it| it.eq_ignore_ascii_case(b"err"))
}

/// Whether a name, a state or a line of a log speaks of a failure.
fn sounds_bad(text: &[u8]) -> bool {
    const WORDS: &str = "abort busy cancel crash error exception fail overload reject timeout";
    let has =
        |word: &str| text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    WORDS.split(' ').any(has)
}

/// Whether a member with this value, less its quotes, gives a failure as the state of the work.
fn is_bad_state(key: &[u8], value: &[u8]) -> bool {
    let is_state = is_among("code event object state status status_code statusCode type", key);
    (is_state && (sounds_bad(value) || matches!(count(value), Some(400..600))))
        || (is_among("ok success", key) && value == b"false")
}

/// Whether it begins a web page, which is how a proxy or a login portal says no. Models begin their
/// answers with tags of their own, such as `<think>`.
pub(crate) fn is_page(bytes: &[u8]) -> bool {
    const MODELS_TAGS: &str = "answer reasoning think thinking thought tool_call";
    let tag = without_mark(bytes).trim_ascii_start().get(1..).unwrap_or_default();
    let name = tag.split(|it| *it == b'>').next().unwrap_or_default();
    is_markup(bytes) && !is_among(MODELS_TAGS, name)
}

/// Whether it begins with any tag.
pub(crate) fn is_markup(bytes: &[u8]) -> bool {
    let text = without_mark(bytes).trim_ascii_start();
    matches!(text, [b'<', b'!' | b'?' | b'a'..=b'z' | b'A'..=b'Z', ..])
        && text.iter().take(16).all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace())
}

/// Whether the start of a reply has no byte that only a binary file would. A log may have any that
/// a terminal heeds, from the bell to the carriage return, and escapes.
fn is_text(start: &[u8]) -> bool {
    str::from_utf8(start).err().is_none_or(|it| it.error_len().is_none())
        && start.iter().all(|it| matches!(it, 0x07..=b'\r' | 0x1b | b' '..))
}

/// Whether a model's reply or event has no room for an answer, as `{"detail":"busy"}` has not.
pub(crate) fn is_only_a_notice(body: &[u8]) -> bool {
    let body = without_mark(body).trim_ascii();
    let is_short = body.len() <= NOTICE_BYTES;
    match body {
        [b'{', rest @ ..] if matches!(rest.trim_ascii_start(), [b'"' | b'}', ..]) => {
            let is_bad = |(key, value)| is_bad_state(key, text(value).unwrap_or(value));
            has_no_answer(body, 2) || (is_short && members(body).any(is_bad))
        }
        [b'[', ..] => {
            is_short && items(body).all(|it| Carrier::read(it, |_| Report::default()).has_error)
        }
        _ => is_page(body) || (is_short && is_text(body)),
    }
}

/// Looks into objects of unknown names, to this `depth`.
fn has_no_answer(json: &[u8], depth: u8) -> bool {
    members(json).all(|(key, value)| match value[0] {
        // Ollama's own API has its answer in `message`.
        b'{' if key == b"message" => false,
        _ if is_of_an_error(key) || is_among("model path system_fingerprint", key) => true,
        b'{' => depth > 0 && has_no_answer(value, depth - 1),
        _ => is_nothing(value) || value == b"true" || value.iter().all(u8::is_ascii_digit),
    })
}
