//! Follows what the reply to a job that is sold by the unit says of how the job went.

use crate::echo::{Echo, Shown, is_of_the_request};
use crate::notice::{NOTICE_BYTES, is_bad_state, is_of_an_error, sounds_bad};
use crate::success::{Line, Success};

/// A number, a date or an id that begins with a digit is no longer than this.
const FIGURE_BYTES: usize = 40;

#[derive(Default)]
pub(crate) struct Outcome {
    /// The latest document's number.
    document: u64,
    event: Event,
    /// Before that event: the bytes of words that have followed an error, if no work has.
    since_error: Option<usize>,
    /// Before that event: the bytes of text and lists, which unlike figures of progress are work.
    work: usize,
    request: Shown,
    /// Something, anywhere, may mean a failure. That is too little to give a fixed job away.
    is_in_doubt: bool,
    /// What its route declares, and whether that has come.
    success: Option<Success>,
    has_succeeded: bool,
    /// No failure has followed it.
    success_stands: bool,
    line: Line,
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
    /// It gives a failure as the job's state.
    is_bad: bool,
    /// The bytes of all its values but for its type and its figures, and those of them that are work.
    words: usize,
    work: usize,
    /// Whether the latest value counts as each.
    latest: (bool, bool),
    /// The part of that work which may only repeat the request, and whether the latest value does.
    echo: Echo,
    is_echo: bool,
}

impl Event {
    fn count(&mut self, bytes: usize) {
        self.words += bytes * usize::from(self.latest.0);
        self.work += bytes * usize::from(self.latest.1);
        if self.is_echo {
            self.echo.count(bytes);
        }
    }
}

fn names_an_error(name: &[u8]) -> bool {
    matches!(name.rsplit(|byte| *byte == b'.').next(), Some(b"error" | b"failed"))
}

impl Outcome {
    pub fn new(success: Option<Success>) -> Self {
        Self { success, ..Self::default() }
    }

    /// Whether a stream with no report is let off. Words count only if its route declares no success.
    pub fn may_have_failed(&self, is_stream: bool) -> bool {
        if self.success.is_some() && is_stream { !self.has_succeeded() } else { self.is_in_doubt }
    }

    /// Whether the success that its route declares has come, even in a line that has not ended.
    pub fn has_succeeded(&self) -> bool {
        self.has_succeeded || self.is_at_success()
    }

    fn is_at_success(&self) -> bool {
        self.success.is_some_and(|it| self.line.is(it))
    }

    fn succeed_if(&mut self, is_success: bool) {
        self.has_succeeded |= is_success;
        self.success_stands |= is_success;
    }

    /// Takes the bytes of one line, or of a part of one, after any values in them.
    pub fn take_bytes(&mut self, bytes: &[u8]) {
        self.line.extend(bytes);
        if matches!(bytes, [.., b'\n' | b'\r']) {
            self.succeed_if(self.is_at_success());
            self.line.clear();
        }
    }

    /// Takes the start of a line that holds no JSON.
    pub fn take_line(&mut self, line: &[u8]) {
        (self.event.latest, self.event.is_echo) = ((false, false), false);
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
        self.event.latest = (true, true);
        self.event.count(text.len());
    }

    /// Takes the value `at` a pointer. `text` is `None` for an object or a list.
    pub fn take(&mut self, document: u64, at: &[u8], text: Option<&[u8]>) {
        let steps = || at.split(|byte| *byte == b'/').skip(1);
        let (Some(first), Some(last)) = (steps().next(), steps().last()) else { return };
        if at == b"/0" && text == Some(b"DONE") {
            return;
        }
        if self.document != document {
            if self.event.has_document {
                self.end_event();
            }
            self.document = document;
        }
        let event = &mut self.event;
        (event.has_data, event.has_document) = (true, true);
        let is_item = last.first().is_some_and(u8::is_ascii_digit);
        // Ollama's own API has its answer in `message`.
        let is_more = at.starts_with(b"/message/") || !is_of_an_error(first);
        event.has_more |= is_more;
        let Some(text) = text else { return };
        self.succeed_if(self.success.is_some_and(|it| it == Success::of(at, text)));
        let event = &mut self.event;
        let is_figure =
            text.first().is_some_and(u8::is_ascii_digit) && text.len() <= FIGURE_BYTES && !is_item;
        let is_type = matches!(at, b"/type" | b"/object" | b"/event");
        event.latest = (!is_figure && !is_type, !is_figure && (is_more || first == b"message"));
        event.is_echo = event.latest.1 && is_of_the_request(steps());
        if event.is_echo {
            event.echo.begin(steps(), text);
        }
        event.count(text.len());
        event.is_bad |= first == last && is_bad_state(last, text);
        let says_something = !matches!(text, b"" | b"0" | b"false");
        event.has_error_member |= first == b"error" && says_something;
        event.is_error |= is_type && names_an_error(text);
        let is_trouble = matches!(first, b"detail" | b"error" | b"errors");
        self.is_in_doubt |= says_something && is_trouble;
        // The items of long lists are too many to search for words.
        if !is_item {
            self.is_in_doubt |= is_bad_state(last, text) || (says_something && sounds_bad(last));
        }
    }

    /// Takes the length of what was cut off the latest line or value.
    pub fn take_rest(&mut self, bytes: usize) {
        self.event.count(bytes);
    }

    fn end_event(&mut self) {
        self.since_error = self.words_since_error();
        let is_failure = self.is_failure();
        let Event { work, echo, .. } = std::mem::take(&mut self.event);
        self.success_stands &= !is_failure;
        if !is_failure {
            self.work += work - self.request.discount(echo);
        }
    }

    /// After real work, an event with more than an error is about one part of the job, which the
    /// caller can arrange to fail.
    fn is_failure(&self) -> bool {
        let Event { is_error, has_error_member, has_more, .. } = self.event;
        let is_of_the_job = (is_error || self.document == 1) && self.work <= NOTICE_BYTES;
        (is_error || has_error_member) && (!has_more || is_of_the_job)
    }

    fn words_since_error(&self) -> Option<usize> {
        let Event { has_more, is_bad, words, .. } = self.event;
        if self.is_failure() {
            return Some(0);
        }
        if !self.event.has_data || self.event.is_ping || (is_bad && !has_more) {
            return self.since_error;
        }
        self.since_error.map(|it| it + words).filter(|it| *it <= NOTICE_BYTES && !has_more)
    }

    /// A declared success undoes an error only if some words followed that, since servers close failures with `[DONE]` too.
    pub fn ends_in_error(&self) -> bool {
        let has_recovered = self.success_stands || self.is_at_success();
        self.words_since_error().is_some_and(|words| words == 0 || !has_recovered)
    }

    pub fn has_documents(&self) -> bool {
        self.document > 0
    }
}
