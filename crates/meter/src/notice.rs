//! Tells a backend's way of saying no inside a 200 from an answer. Doubt goes to the caller.

use crate::events::without_mark;
use crate::scan::{count, items, members};
use crate::usage::{Carrier, Report, is_nothing};

/// Text of up to this length, in no shape that is known, may well say only what went wrong.
pub(crate) const NOTICE_BYTES: usize = 1024;

pub(crate) fn is_among(names: &str, name: &[u8]) -> bool {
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
pub(crate) fn sounds_bad(text: &[u8]) -> bool {
    const WORDS: &str = "abort busy cancel crash error exception fail overload reject timeout";
    has_any(WORDS, text)
}

fn has_any(words: &str, text: &[u8]) -> bool {
    let has =
        |word: &str| text.windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    words.split(' ').any(has)
}

/// Whether a member with this value, less its quotes, gives a failure as the state of the work.
pub(crate) fn is_bad_state(key: &[u8], value: &[u8]) -> bool {
    let is_state = is_among("code event object state status status_code statusCode type", key);
    (is_state && (sounds_bad(value) || matches!(count(value), Some(400..600))))
        || (is_among("ok success", key) && value == b"false")
}

fn is_text(bytes: &[u8]) -> bool {
    str::from_utf8(bytes).is_ok() && bytes.iter().all(|it| *it >= b' ' || it.is_ascii_whitespace())
}

/// Whether it begins a web page, which is how a proxy or a login portal says no.
pub(crate) fn is_page(bytes: &[u8]) -> bool {
    let text = without_mark(bytes).trim_ascii_start();
    matches!(text, [b'<', b'!' | b'?' | b'a'..=b'z' | b'A'..=b'Z', ..])
        && text.iter().take(16).all(|it| it.is_ascii_graphic() || it.is_ascii_whitespace())
}

/// Whether a model's reply or event has no room for an answer, as `{"detail":"busy"}` has not.
pub(crate) fn is_only_a_notice(body: &[u8]) -> bool {
    let body = without_mark(body).trim_ascii();
    let is_short = body.len() <= NOTICE_BYTES;
    match body {
        [b'{', rest @ ..] if matches!(rest.trim_ascii_start(), [b'"' | b'}', ..]) => {
            let is_bad = |(key, value)| is_bad_state(key, value);
            has_no_answer(body, 2) || (is_short && members(body).any(is_bad))
        }
        [b'[', ..] => {
            is_short && items(body).all(|it| Carrier::read(it, |_| Report::default()).has_error)
        }
        _ => is_page(body) || (is_short && is_text(body)),
    }
}

/// The same for a reply in no API's shape. Errors have more names than answers do, so a short one is
/// a notice unless it has a list, or something under an answer's name.
pub(crate) fn may_be_a_notice(body: &[u8]) -> bool {
    let body = without_mark(body).trim_ascii();
    let is_short_object = body.len() <= NOTICE_BYTES && members(body).next().is_some();
    is_only_a_notice(body) || (is_short_object && !shows_an_answer(body, 2))
}

fn shows_an_answer(json: &[u8], depth: u8) -> bool {
    const NAMES: &str = "answer audio completion content data embedding generation output \
        reply response result text token";
    members(json).filter(|(_, value)| !is_nothing(value)).any(|(key, value)| match value[0] {
        b'{' if key == b"message" => true,
        _ if is_of_an_error(key) => false,
        b'[' => true,
        b'{' => depth == 0 || shows_an_answer(value, depth - 1),
        first => first == b'"' && has_any(NAMES, key),
    })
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
