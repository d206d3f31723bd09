//! Cuts a server-sent event stream into whole events, however its bytes arrive, and reads them.

use std::borrow::Cow;
use std::ops::{ControlFlow, Range};

use memchr::memchr2;

/// Finds where each event ends.
#[derive(Default)]
pub struct Splitter {
    /// The start of an event whose end has not arrived. Without one, a stream holds no buffer.
    partial: Vec<u8>,
    /// How much of `partial` is known to hold no blank line, so that it is searched only once.
    searched: usize,
}

impl Splitter {
    /// Hands each whole event, with its blank line, to `each` until that breaks. What follows
    /// that event is then left for [`Self::finish`].
    pub fn feed<B>(
        &mut self,
        bytes: &[u8],
        mut each: impl FnMut(&[u8]) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let mut joined = std::mem::take(&mut self.partial);
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        while let Some(end) = event_end(rest, std::mem::take(&mut self.searched)) {
            let event;
            (event, rest) = rest.split_at(end);
            if let ControlFlow::Break(reason) = each(event) {
                self.partial = rest.to_vec();
                return ControlFlow::Break(reason);
            }
        }
        // The longest end of an event is CR LF CR LF, and its last byte may still be missing.
        self.searched = rest.len().saturating_sub(3);
        self.partial = if rest.len() == joined.len() { joined } else { rest.to_vec() };
        ControlFlow::Continue(())
    }

    /// An event that [`Self::feed`] holds only because an LF may follow its last CR, for a reader that cannot wait.
    pub fn take_whole(&mut self) -> Option<Vec<u8>> {
        self.partial.ends_with(b"\r\n\r").then(|| self.finish())
    }

    /// The bytes that are held.
    pub fn pending(&self) -> usize {
        self.partial.len()
    }

    /// What is left when the stream ends without a blank line.
    pub fn finish(&mut self) -> Vec<u8> {
        std::mem::take(self).partial
    }
}

/// Where the first blank line at or after `from` ends. A line ends in LF, CR LF or CR.
pub fn event_end(bytes: &[u8], mut from: usize) -> Option<usize> {
    // A keep-alive between events must not wait for the next one, so such a line stands alone.
    if matches!(bytes.first()?, b':' | b'\n' | b'\r') {
        return Some(from + memchr2(b'\n', b'\r', &bytes[from..])? + 1);
    }
    loop {
        from += memchr2(b'\n', b'\r', &bytes[from..])?;
        match bytes[from..] {
            [b'\r', b'\n', b'\r'] => return None,
            [b'\r', b'\n', b'\r', b'\n', ..] => return Some(from + 4),
            [b'\r', b'\n', b'\n' | b'\r', ..] => return Some(from + 3),
            [b'\n', b'\n' | b'\r', ..] | [b'\r', b'\r', ..] => return Some(from + 2),
            [b'\r', b'\n', ..] => from += 2,
            _ => from += 1,
        }
    }
}

/// One line of an event stream. A value keeps its white space.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line<'a> {
    Data(&'a [u8]),
    Name(&'a [u8]),
    Id(&'a [u8]),
    /// It ends an event.
    Blank,
    /// A comment, or a field that says nothing of the event.
    Aside,
    /// No event stream has such a line.
    Stray,
}

impl<'a> Line<'a> {
    pub fn read(line: &'a [u8]) -> Self {
        let line = without_mark(line);
        let (field, value) =
            line.split_at(line.iter().position(|it| *it == b':').unwrap_or(line.len()));
        match (field, value) {
            (b"data", [_, value @ ..]) => Self::Data(value),
            (b"event", [_, value @ ..]) => Self::Name(value),
            (b"id", [_, value @ ..]) => Self::Id(value),
            _ if line.trim_ascii().is_empty() => Self::Blank,
            _ if matches!(field.trim_ascii(), b"" | b"data" | b"id" | b"retry") => Self::Aside,
            _ => Self::Stray,
        }
    }
}

/// One event, read by the rules of the HTML standard.
pub struct Event<'a> {
    pub bytes: &'a [u8],
    /// The last `event` field. Empty without one.
    pub name: &'a [u8],
    /// The `data` fields, joined by line feeds.
    pub data: Cow<'a, [u8]>,
    /// Where `data` starts in `bytes`, if it is on one line.
    data_at: Option<usize>,
    /// It has a line that no event stream has.
    pub is_stray: bool,
}

impl<'a> Event<'a> {
    /// One line of a stream of JSON lines.
    pub fn of_json(bytes: &'a [u8]) -> Self {
        Self { bytes, name: b"", data: bytes.into(), data_at: None, is_stray: false }
    }

    pub fn read(bytes: &'a [u8]) -> Self {
        let mut event = Self { data: Cow::default(), ..Self::of_json(bytes) };
        let (mut rest, mut has_data) = (without_mark(bytes), false);
        while !rest.is_empty() {
            let (line, after) = rest.split_at(memchr2(b'\n', b'\r', rest).unwrap_or(rest.len()));
            match Line::read(line) {
                Line::Data(value) => {
                    let value = value.trim_ascii_start();
                    event.data_at = (!has_data).then_some(bytes.len() - after.len() - value.len());
                    match std::mem::replace(&mut has_data, true) {
                        false => event.data = value.trim_ascii_end().into(),
                        true => event.data.to_mut().extend(b"\n".iter().chain(value)),
                    }
                }
                Line::Name(name) => event.name = name.trim_ascii(),
                line => event.is_stray |= line == Line::Stray,
            }
            rest = after.get(1..).unwrap_or_default();
        }
        event
    }

    /// Appends the event to `relay`, less the bytes of its data in `cut`.
    pub fn write_without(&self, cut: Option<Range<usize>>, relay: &mut Vec<u8>) {
        match (cut, self.data_at) {
            (None, _) => relay.extend_from_slice(self.bytes),
            (Some(cut), Some(at)) => {
                relay.extend_from_slice(&self.bytes[..at + cut.start]);
                relay.extend_from_slice(&self.bytes[at + cut.end..]);
            }
            (Some(cut), None) => {
                self.write_with(&[&self.data[..cut.start], &self.data[cut.end..]].concat(), relay);
            }
        }
    }

    /// Appends the event to `relay`, with other JSON for its data.
    pub fn write_with(&self, json: &[u8], relay: &mut Vec<u8>) {
        for line in without_mark(self.bytes).split(|byte| matches!(byte, b'\n' | b'\r')) {
            if !line.is_empty() && !matches!(Line::read(line), Line::Data(_)) {
                relay.extend(line.iter().chain(b"\n"));
            }
        }
        relay.extend(b"data: ".iter().chain(json.iter().filter(|byte| **byte != b'\n')));
        relay.extend_from_slice(b"\n\n");
    }
}

/// A stream or a whole reply may begin with a byte order mark.
pub(crate) fn without_mark(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes)
}
