//! Follows what the reply to a job that is sold by the unit says of how the job went.

use crate::last_words::LastWords;
use crate::notice::{NOTICE_BYTES, is_bad_state, is_of_an_error, sounds_bad};
use crate::walk::TOKEN_BYTES;

/// The types of event that end a whole job. Any other, such as `upload.completed`, may end a step.
const LAST_TYPES: [&[u8]; 5] =
    [b"job.completed", b"job.done", b"task.completed", b"task.done", b"transcript.text.done"];
/// So many brief events may close a stream after its error. More are work, whatever they hold.
const CLOSING_EVENTS: u8 = 2;

#[derive(Default)]
pub(crate) struct Outcome {
    /// The latest document's number.
    document: u64,
    event: Event,
    /// Before that event: how many have followed an error, if no work has.
    since_error: Option<u8>,
    /// Before that event: the bytes of text and lists, which unlike figures of progress are work.
    work: usize,
    /// Something, anywhere, may mean a failure. That is too little to give a fixed job away.
    pub is_in_doubt: bool,
    /// The last that a stream has said is that it is over.
    has_ended: bool,
    last_words: LastWords,
    /// It has lines that only an event stream has.
    pub has_events: bool,
}

/// One event, or one document outside an event stream.
#[derive(Default)]
struct Event {
    has_data: bool,
    has_document: bool,
    is_ping: bool,
    /// By its name or type.
    is_error: bool,
    has_error_member: bool,
    /// It has a member that an error has no need of.
    has_more: bool,
    /// Its message or plain text is too long for a closing word.
    is_long: bool,
    work: usize,
}

fn names_an_error(name: &[u8]) -> bool {
    matches!(name.rsplit(|byte| *byte == b'.').next(), Some(b"error" | b"failed"))
}

impl Outcome {
    /// Takes the start of a line that holds no JSON.
    pub fn take_line(&mut self, line: &[u8]) {
        if line.is_empty() {
            return self.end_event();
        }
        let name = line.strip_prefix(b"event:");
        let Some(text) = name.or(line.strip_prefix(b"data:")).map(<[u8]>::trim_ascii) else {
            return;
        };
        self.has_events = true;
        self.is_in_doubt |= sounds_bad(text);
        if name.is_some() {
            self.event.is_error |= names_an_error(text);
            self.event.is_ping = text == b"ping";
            return;
        }
        self.event.has_data = true;
        self.event.work += text.len();
        self.event.is_long |= line.len() >= TOKEN_BYTES || self.event.work >= TOKEN_BYTES;
        // Amid documents, plain text is a remark and no answer.
        if self.has_documents() {
            self.last_words.next_event();
            self.last_words.take(b"message", b"message", text);
        }
    }

    /// Takes the value `at` a pointer. `text` is `None` for an object or a list.
    pub fn take(&mut self, document: u64, at: &[u8], text: Option<&[u8]>) {
        let steps = || at.split(|byte| *byte == b'/').skip(1);
        let (Some(first), Some(last)) = (steps().next(), steps().last()) else { return };
        if at == b"/0" && text == Some(b"DONE") {
            self.has_ended = true;
            return;
        }
        if self.document != document {
            if self.event.has_document {
                self.end_event();
            }
            (self.document, self.has_ended) = (document, false);
            self.last_words.next_event();
        }
        let event = &mut self.event;
        (event.has_data, event.has_document) = (true, true);
        let is_item = last.first().is_some_and(u8::is_ascii_digit);
        // Ollama's own API has its answer in `message`.
        let is_more = at.starts_with(b"/message/") || !is_of_an_error(first);
        event.has_more |= is_more;
        let Some(text) = text else { return };
        let is_figure = text.first().is_some_and(u8::is_ascii_digit) && !is_item;
        if (is_more || first == b"message") && !is_figure {
            event.work += text.len();
        }
        event.is_long |= at == b"/message" && text.len() >= TOKEN_BYTES;
        let says_something = !matches!(text, b"" | b"0" | b"false");
        event.has_error_member |= first == b"error" && says_something;
        event.is_error |= matches!(at, b"/type" | b"/object" | b"/event") && names_an_error(text);
        self.last_words.take(first, last, text);
        self.has_ended |= at == b"/type" && LAST_TYPES.contains(&text);
        let is_trouble = matches!(first, b"detail" | b"error" | b"errors");
        self.is_in_doubt |= says_something && is_trouble;
        // The items of long lists are too many to search for words.
        if !is_item {
            self.is_in_doubt |= is_bad_state(last, text) || (says_something && sounds_bad(last));
        }
    }

    fn end_event(&mut self) {
        self.since_error = self.events_since_error();
        self.work += std::mem::take(&mut self.event).work;
    }

    /// After real work, an event with more than an error is about one part of the job, which the
    /// caller can arrange to fail.
    fn events_since_error(&self) -> Option<u8> {
        let Event { is_error, has_error_member, has_more, is_long, .. } = self.event;
        let is_of_the_job = (is_error || self.document == 1) && self.work <= NOTICE_BYTES;
        if (is_error || has_error_member) && (!has_more || is_of_the_job) {
            return Some(0);
        }
        if !self.event.has_data || self.event.is_ping {
            return self.since_error;
        }
        let since = self.since_error.filter(|it| *it < CLOSING_EVENTS && !has_more && !is_long);
        since.map(|it| it + 1)
    }

    pub fn ends_in_error(&self) -> bool {
        self.events_since_error().is_some()
    }

    /// Whether a stream has said that it is over, and its last words leave no doubt.
    pub fn has_ended_well(&self) -> bool {
        self.has_ended && !self.last_words.leave_doubt()
    }

    pub fn has_documents(&self) -> bool {
        self.document > 0
    }
}
