//! Whether a job has succeeded, by the sign that its route declares and by error events. No word of its result is weighed.

use crate::events::Line;
use crate::walk::TOKEN_BYTES;

/// A place in a reply and the value there, as in `event: job.done`, `data: [DONE]` or `/status: succeeded`.
/// It is a hash, since each call carries it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Success([u8; 16]);

/// The walker keeps more than this of any line or value.
const DECLARED_BYTES: usize = 64;

impl Success {
    pub fn parse(declared: &str) -> Option<Self> {
        let (place, value) = declared.split_once(':')?;
        let is_a_pointer =
            place.starts_with('/') && place.matches('/').count() <= crate::walk::DEPTH;
        let is_plain =
            declared.bytes().all(|it| matches!(it, b' '..=b'~') && !b"\"\\{".contains(&it));
        let is_text =
            !value.trim().is_empty() && (!value.contains('[') || value.trim() == "[DONE]");
        let is_sound = is_plain && is_text && declared.len() <= DECLARED_BYTES;
        (is_sound && (is_a_pointer || matches!(place, "event" | "data")))
            .then(|| Self::of(place.as_bytes(), value.as_bytes()))
    }

    fn of(place: &[u8], value: &[u8]) -> Self {
        let hash =
            blake3::Hasher::new().update(place).update(b":").update(value.trim_ascii()).finalize();
        Self(*hash.as_bytes().first_chunk().expect("it has 32"))
    }
}

/// Follows one reply.
#[derive(Default)]
pub(crate) struct Job {
    success: Option<Success>,
    /// The start of the latest line, as it was sent, and whether a CR ended the one before.
    line: Vec<u8>,
    is_after_cr: bool,
    /// The latest event is an error or a ping, so its data is no result.
    is_aside: bool,
    /// The number of the latest document that was an error.
    failed_document: Option<u64>,
    has_error: bool,
    /// No result has followed the latest error.
    is_after_error: bool,
    has_succeeded: bool,
}

/// An event's name or type, by the vendors' convention.
fn names_an_error(name: &[u8]) -> bool {
    matches!(name.rsplit(|byte| *byte == b'.').next(), Some(b"error" | b"failed"))
}

impl Job {
    pub fn new(success: Option<Success>) -> Self {
        Self { success, ..Self::default() }
    }

    /// Takes the bytes of one line, or of a part of one, after any values in them.
    pub fn take_bytes(&mut self, bytes: &[u8]) {
        let is_after_cr = std::mem::replace(&mut self.is_after_cr, bytes.ends_with(b"\r"));
        self.line.extend(bytes.iter().take(TOKEN_BYTES - self.line.len()));
        if is_after_cr && bytes == b"\n" {
            self.line.clear();
        } else if matches!(bytes, [.., b'\n' | b'\r']) {
            self.end_line();
        }
    }

    /// The last line needs no line end.
    pub fn end_line(&mut self) {
        let line = std::mem::take(&mut self.line);
        let is_success = |field: &[u8], value| {
            line.len() < TOKEN_BYTES
                && self.success.is_some_and(|it| it == Success::of(field, value))
        };
        let read = Line::read(line.trim_ascii());
        let is_success = match read {
            Line::Name(name) => is_success(b"event", name),
            Line::Data(data) => is_success(b"data", data),
            _ => false,
        };
        match read {
            // Servers close their failures with such a line too.
            _ if is_success => (self.has_succeeded, self.is_aside) = (!self.is_after_error, true),
            Line::Blank => self.is_aside = false,
            Line::Name(name) if names_an_error(name.trim_ascii()) => self.fail(),
            Line::Name(name) => self.is_aside |= name.trim_ascii() == b"ping",
            Line::Data([_, ..]) => self.is_after_error &= self.is_aside,
            _ => {}
        }
    }

    /// Takes the number or string `at` a pointer.
    pub fn take(&mut self, document: u64, at: &[u8], text: &[u8]) {
        let is_of_the_error = at == b"/error" || at.starts_with(b"/error/");
        let is_a_type = matches!(at, b"/type" | b"/object" | b"/event");
        if (is_of_the_error && !matches!(text, b"" | b"0" | b"false"))
            || (is_a_type && names_an_error(text))
        {
            self.failed_document = Some(document);
            self.fail();
        } else if self.failed_document != Some(document) {
            self.has_succeeded |= self.success.is_some_and(|it| it == Success::of(at, text));
        }
    }

    fn fail(&mut self) {
        (self.has_error, self.is_after_error, self.is_aside, self.has_succeeded) =
            (true, true, true, false);
    }

    pub fn has_succeeded(&self) -> bool {
        self.has_succeeded
    }

    /// Only a declared success can show that an error was about one part of the job.
    pub fn has_failed(&self) -> bool {
        self.has_error && !self.has_succeeded
    }
}
