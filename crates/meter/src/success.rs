//! How a route's operator says that a job has succeeded, so that no word of its result need be weighed.

use crate::events::without_mark;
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

    pub fn of(place: &[u8], value: &[u8]) -> Self {
        let hash =
            blake3::Hasher::new().update(place).update(b":").update(value.trim_ascii()).finalize();
        Self(*hash.as_bytes().first_chunk().expect("it has 32"))
    }
}

/// The start of a reply's latest line, as it was sent, whether or not it looks like JSON.
#[derive(Default)]
pub(crate) struct Line(Vec<u8>);

impl Line {
    pub fn extend(&mut self, bytes: &[u8]) {
        self.0.extend(bytes.iter().take(TOKEN_BYTES - self.0.len()));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn is(&self, success: Success) -> bool {
        let mut parts = without_mark(&self.0).trim_ascii().splitn(2, |byte| *byte == b':');
        let (Some(place @ (b"event" | b"data")), Some(value)) = (parts.next(), parts.next()) else {
            return false;
        };
        self.0.len() < TOKEN_BYTES && Success::of(place, value) == success
    }
}
