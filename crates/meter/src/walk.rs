//! Follows JSON as it passes, in pieces of any size, and keeps none of it.
//!
//! It takes one document, one on each line, or one in each event of a stream. Like [`crate::scan`],
//! it judges nothing: what it cannot follow it leaves out.

use memchr::{memchr2, memchr3};

/// A longer key, number or string is cut, and then equals nothing that is looked for.
pub(crate) const TOKEN_BYTES: usize = 128;
/// Values that lie deeper are not reported.
pub(crate) const DEPTH: usize = 16;
/// In place of a pointer, for the start of a line that holds no JSON.
pub(crate) const LINE: &[u8] = b"line";
/// How the lines of an event stream begin.
const FIELDS: [&[u8]; 5] = [b":", b"data:", b"event:", b"id:", b"retry:"];

/// A value, as far as metering cares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Value<'a> {
    /// The start of an object or a list.
    Compound,
    /// A number, `true` or `false`, or what stands between a string's quotes. Null is left out.
    Scalar(&'a [u8]),
}

#[derive(Default)]
pub(crate) struct Walker {
    /// The JSON pointer of the current value.
    pointer: Vec<u8>,
    open: Vec<Open>,
    /// Objects and lists that are open beyond [`DEPTH`].
    too_deep: usize,
    token: Vec<u8>,
    place: Place,
    /// How many documents have begun.
    documents: u64,
    /// A document ends with its event if it is in one, and otherwise with its line.
    is_framed: bool,
    is_in_an_event: bool,
    /// A line has ended, and nothing has come since.
    is_after_line: bool,
    /// The last byte was a CR, which ends a line by itself or with an LF.
    is_after_cr: bool,
}

struct Open {
    /// The length of its own pointer.
    base: usize,
    /// `None` in an object.
    index: Option<u64>,
    awaits_key: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Place {
    #[default]
    Between,
    Text,
    Escape,
    /// In a line that holds no JSON.
    Skipping,
}

impl Walker {
    /// For events or JSON lines, of which one may be any text and need not close its brackets.
    pub fn framed() -> Self {
        Self { is_framed: true, ..Self::default() }
    }

    fn abandon_document(&mut self) {
        let Self { documents, is_framed, is_after_cr, .. } = *self;
        *self = Self { documents, is_framed, is_after_cr, ..Self::default() };
    }

    /// Calls `found` with each value's pointer, and the number of its document, from 1.
    pub fn feed(&mut self, mut bytes: &[u8], mut found: impl FnMut(u64, &[u8], Value)) {
        while let [byte, rest @ ..] = bytes {
            let is_cr = *byte == b'\r' && !matches!(self.place, Place::Text | Place::Escape);
            let is_after_cr = std::mem::replace(&mut self.is_after_cr, is_cr);
            match (self.place, if is_cr { b'\n' } else { *byte }) {
                _ if is_after_cr && *byte == b'\n' => {}
                // No string holds a line break, so this document is broken and the next may not be.
                (Place::Text, b'\n') => self.abandon_document(),
                (Place::Skipping, b'\n') => {
                    found(self.documents, LINE, Value::Scalar(&self.token));
                    self.token.clear();
                    (self.place, self.is_after_line) = (Place::Between, true);
                }
                (Place::Skipping, _) => {
                    let line = memchr2(b'\n', b'\r', bytes).unwrap_or(bytes.len());
                    self.keep(&bytes[..line]);
                    bytes = &bytes[line..];
                    continue;
                }
                (Place::Text, b'"') => self.end_token(&mut found),
                (Place::Text, b'\\') => self.place = Place::Escape,
                (Place::Text, _) => {
                    let plain = memchr3(b'"', b'\\', b'\n', bytes).unwrap_or(bytes.len());
                    self.keep(&bytes[..plain]);
                    bytes = &bytes[plain..];
                    continue;
                }
                (Place::Escape, byte) => {
                    self.keep(&[if byte == b'/' { byte } else { b'\\' }]);
                    self.place = Place::Text;
                }
                (Place::Between, byte) if self.open.is_empty() => self.outside(byte, &mut found),
                (Place::Between, byte) => self.inside(byte, &mut found),
            }
            bytes = rest;
        }
    }

    /// Whether a document has begun and not ended.
    pub fn is_inside(&self) -> bool {
        !self.open.is_empty()
    }

    /// The pointer and the start of a value that is no string, and has begun and not ended.
    pub fn unended(&self) -> Option<(&[u8], &[u8])> {
        let has_begun = self.place == Place::Between && self.is_inside() && !self.token.is_empty();
        (has_begun && self.too_deep == 0).then_some((&self.pointer, &self.token))
    }

    /// Before a document there may be white space, a byte order mark and an event's `data:`.
    fn outside(&mut self, byte: u8, found: &mut impl FnMut(u64, &[u8], Value)) {
        self.is_after_line = byte == b'\n';
        match byte {
            b'{' | b'[' if matches!(&*self.token, b"" | b"data:") => {
                self.is_in_an_event = !self.token.is_empty();
                self.token.clear();
                self.documents += 1;
                self.inside(byte, found);
            }
            b'\n' => self.token.clear(),
            b' ' | b'\t' | 0xef | 0xbb | 0xbf => {}
            _ => {
                self.token.push(byte);
                if !FIELDS.iter().any(|field| field.starts_with(&self.token)) {
                    self.place = Place::Skipping;
                }
            }
        }
    }

    fn inside(&mut self, byte: u8, found: &mut impl FnMut(u64, &[u8], Value)) {
        let was_after_line = std::mem::replace(&mut self.is_after_line, byte == b'\n');
        if self.is_framed && byte == b'\n' && (was_after_line || !self.is_in_an_event) {
            return self.abandon_document();
        }
        if !b"{}[],:\"".contains(&byte) && !byte.is_ascii_whitespace() {
            return self.keep(&[byte]);
        }
        // An event's data may go on in further lines, each of which begins with `data:`.
        if matches!(&*self.token, b"null" | b"data") {
            self.token.clear();
        } else if !self.token.is_empty() {
            self.end_token(found);
        }
        match byte {
            b'"' => self.place = Place::Text,
            b'{' | b'[' if self.open.len() == DEPTH => self.too_deep += 1,
            b'{' | b'[' => {
                found(self.documents, &self.pointer, Value::Compound);
                let (base, index) = (self.pointer.len(), (byte == b'[').then_some(0));
                self.open.push(Open { base, index, awaits_key: false });
                self.next_member();
            }
            b'}' | b']' if self.too_deep > 0 => self.too_deep -= 1,
            b'}' | b']' => self.pointer.truncate(self.open.pop().map_or(0, |open| open.base)),
            b',' if self.too_deep == 0 => self.next_member(),
            _ => {}
        }
    }

    fn next_member(&mut self) {
        let open = self.open.last_mut().expect("this is inside a document");
        self.pointer.truncate(open.base);
        self.pointer.push(b'/');
        open.awaits_key = open.index.is_none();
        if let Some(index) = &mut open.index {
            self.pointer.extend(index.to_string().bytes());
            *index += 1;
        }
    }

    fn keep(&mut self, bytes: &[u8]) {
        let room = TOKEN_BYTES - self.token.len();
        self.token.extend_from_slice(&bytes[..bytes.len().min(room)]);
    }

    fn end_token(&mut self, found: &mut impl FnMut(u64, &[u8], Value)) {
        let open = self.open.last_mut().expect("this is inside a document");
        if self.too_deep == 0 && std::mem::take(&mut open.awaits_key) {
            for byte in &self.token {
                match byte {
                    b'~' => self.pointer.extend(b"~0"),
                    b'/' => self.pointer.extend(b"~1"),
                    _ => self.pointer.push(*byte),
                }
            }
        } else if self.too_deep == 0 {
            found(self.documents, &self.pointer, Value::Scalar(&self.token));
        }
        self.token.clear();
        self.place = Place::Between;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use serde_json::Value as Json;

    use super::*;

    fn scalars(text: &[u8], step: usize) -> Vec<(String, String)> {
        let (mut walker, mut seen) = (Walker::default(), Vec::new());
        let string = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        for piece in text.chunks(step) {
            walker.feed(piece, |_, pointer, value| {
                if let Value::Scalar(scalar) = value {
                    seen.push((string(pointer), string(scalar)));
                }
            });
        }
        seen
    }

    fn documents() -> impl Strategy<Value = Json> {
        let leaf = prop_oneof![
            Just(Json::Null),
            (1000..9999u64).prop_map(Json::from),
            "[a\"\\\\\n{}:,\\[]{0,6}".prop_map(Json::from),
        ];
        leaf.prop_recursive(5, 40, 4, |inner| {
            prop_oneof![
                prop::collection::vec(inner.clone(), 0..4).prop_map(Json::from),
                prop::collection::btree_map("[a~/ ]{0,2}|data", inner, 0..4)
                    .prop_map(Json::from_iter),
            ]
        })
    }

    fn count_numbers(json: &Json) -> usize {
        match json {
            Json::Array(items) => items.iter().map(count_numbers).sum(),
            Json::Object(members) => members.values().map(count_numbers).sum(),
            other => other.is_number().into(),
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn every_number_is_found_at_its_pointer(json in documents(), step in 1..30usize) {
            let json = serde_json::json!({"top": json});
            let lines = format!("{json:#}").replace('\n', "\r\ndata: ");
            let event = format!(": \"{{\nevent: [\ndata: {lines}\n\ndata: [DONE]\n\n");
            for text in [json.to_string(), format!("\u{feff}{json:#}"), event.replace('\n', "\r"), event] {
                let mut seen = scalars(text.as_bytes(), step);
                seen.retain(|(_, scalar)| scalar.parse::<u64>().is_ok());
                prop_assert_eq!(seen.len(), count_numbers(&json));
                for (pointer, number) in seen {
                    prop_assert_eq!(json.pointer(&pointer).map(Json::to_string), Some(number));
                }
            }
        }

        #[test]
        fn any_bytes_get_one_reading(text in "([\\[\\]{}\",:\\\\\n\r1]|data:|\\[{9}){0,60}") {
            prop_assert_eq!(scalars(text.as_bytes(), 1), scalars(text.as_bytes(), 999));
        }
    }
}
