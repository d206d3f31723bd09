//! Follows what the reply to a job that is sold by the unit says of how the job went.

use crate::notice::{is_bad_state, is_of_an_error, sounds_bad};

/// The types of event that end a whole job. Any other, such as `upload.completed`, may end a step.
const LAST_TYPES: [&[u8]; 5] =
    [b"job.completed", b"job.done", b"task.completed", b"task.done", b"transcript.text.done"];

#[derive(Default)]
pub(crate) struct Outcome {
    /// The latest document's number, and what it holds or has been left by an error before it.
    document: u64,
    has_error: bool,
    has_more_than_error: bool,
    /// Something, anywhere, may mean a failure. That is too little to give a fixed job away.
    pub is_in_doubt: bool,
    /// The last that a stream has said is that it is over.
    pub has_ended: bool,
    /// It has lines that only an event stream has.
    pub has_events: bool,
}

fn names_an_error(name: &[u8]) -> bool {
    matches!(name.rsplit(|byte| *byte == b'.').next(), Some(b"error" | b"failed"))
}

impl Outcome {
    /// Takes the start of a line that holds no JSON.
    pub fn take_line(&mut self, line: &[u8]) {
        let name = line.strip_prefix(b"event:");
        let Some(text) = name.or(line.strip_prefix(b"data:")) else { return };
        self.has_events = true;
        self.is_in_doubt |= sounds_bad(text);
        if name.is_some_and(|name| names_an_error(name.trim_ascii())) {
            (self.has_error, self.has_more_than_error) = (true, false);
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
            (self.has_error, self.has_more_than_error) = (self.ends_in_error(), false);
            (self.document, self.has_ended) = (document, false);
        }
        self.has_more_than_error = self.has_more_than_error || !is_of_an_error(first);
        let Some(text) = text else { return };
        let says_something = !matches!(text, b"" | b"0" | b"false");
        self.has_error |= (first == b"error" && says_something)
            || (matches!(at, b"/type" | b"/object" | b"/event") && names_an_error(text));
        self.has_ended |= at == b"/type" && LAST_TYPES.contains(&text);
        let is_trouble = matches!(first, b"detail" | b"error" | b"errors");
        self.is_in_doubt |= says_something && is_trouble;
        // The items of long lists are too many to search for words.
        if !last.first().is_some_and(u8::is_ascii_digit) {
            self.is_in_doubt |= is_bad_state(last, text) || (says_something && sounds_bad(last));
        }
    }

    /// A later document with more than an error is about one part of the work, which the caller
    /// can arrange to fail.
    pub fn ends_in_error(&self) -> bool {
        self.has_error && (self.document == 1 || !self.has_more_than_error)
    }

    pub fn has_documents(&self) -> bool {
        self.document > 0
    }
}
