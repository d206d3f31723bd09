//! The form of a model's event: all of it but the values that change from one token to the next.
//!
//! A form has the JSON's punctuation, the names of its members, and the values of those in [`ENVELOPE`].
//! Every other string and number is a *hole*, whatever it holds. So no text of a model's is ever compared
//! with anything, and its code is as long as it is (R6).

use zeroize::Zeroize;

use crate::Error;
use crate::binary::{Cursor, width};

/// The most that a form has of bytes and holes together, and of holes.
pub(crate) const FORM_BYTES: usize = 636;
const HOLES: usize = 12;
/// A longer event has no form.
pub(crate) const EVENT_BYTES: usize = 4 << 10;

/// Each hole stands in its form as a byte that UTF-8 never has. This one is what lies between a string's quotes,
const STRING: u8 = 0xff;
const NUMBER: u8 = 0xfe;
/// and this the spaces before the last brace, with which Anthropic pads its events.
const SPACES: u8 = 0xfd;

/// The members whose values a server writes, and repeats in each event.
const ENVELOPE: [&[u8]; 18] = [
    b"cached_tokens",
    b"channel",
    b"content_index",
    b"format",
    b"id",
    b"index",
    b"item_id",
    b"model",
    b"object",
    b"output_index",
    b"prompt_tokens",
    b"provider",
    b"reasoning_tokens",
    b"role",
    b"service_tier",
    b"summary_index",
    b"system_fingerprint",
    b"type",
];
/// So many digits of `created` belong to the form. They stay for 100 s, in any unit.
const STEADY_DIGITS: usize = 8;

/// What all of a run of events have in common.
#[derive(Clone, PartialEq, Eq)]
#[repr(C)]
pub struct Form {
    length: u16,
    holes: u16,
    bytes: [u8; FORM_BYTES],
}

impl Form {
    /// A stream's first.
    pub const EMPTY: Self = Self { length: 0, holes: 0, bytes: [0; FORM_BYTES] };

    /// That of one whole event, if it has a `delta` or `choices`. There is none where a token could change
    /// the form: with log probabilities, or a list of numbers.
    pub fn of(event: &[u8]) -> Option<Self> {
        // In the middle of an event, text could pass for what lies between strings.
        let is_whole = matches!(event, [b'd' | b'e', .., b'\n' | b'\r', b'\n'])
            && (event.starts_with(b"data:") || event.starts_with(b"event:"));
        if !is_whole || event.len() > EVENT_BYTES || event.iter().any(|byte| *byte >= SPACES) {
            return None;
        }
        let brace = event.iter().rposition(|byte| *byte == b'}')?;
        let padding = event[..brace].iter().rev().take_while(|byte| **byte == b' ').count();
        let (mut form, mut name, mut is_a_models) = (Self::EMPTY, &b""[..], false);
        let mut rest = &event[..brace - padding];
        while let [first, ..] = rest {
            let length = match first {
                b'"' => 2 + string_length(&rest[1..])?,
                b'0'..=b'9' | b'-' => number_length(rest),
                _ => 1,
            };
            let part = rest.split_off(..length)?;
            match (part, rest.trim_ascii_start()) {
                ([b'"', inner @ .., _], [b':', ..]) => {
                    name = inner;
                    is_a_models |= matches!(name, b"delta" | b"choices");
                    form.push(part)?;
                }
                ([b'"' | b'0'..=b'9' | b'-', ..], _) if ENVELOPE.contains(&name) => {
                    form.push(part)?
                }
                ([b'"', ..], _) => form.push(&[b'"', STRING, b'"'])?,
                ([b'0'..=b'9' | b'-', ..], _) => {
                    let steady = part.get(..STEADY_DIGITS).filter(|_| name == b"created");
                    form.push(steady.unwrap_or_default())?;
                    form.push(&[NUMBER])?;
                }
                ([b'['], [b'0'..=b'9' | b'-' | b'"', ..]) => return None,
                ([b'[' | b'{'], [next, ..]) if name.ends_with(b"logprobs") && *next != b']' => {
                    return None;
                }
                _ => form.push(part)?,
            }
        }
        form.push(&[SPACES])?;
        form.push(&event[brace..])?;
        is_a_models.then_some(form)
    }

    /// `None` if there is no room.
    pub(crate) fn push(&mut self, part: &[u8]) -> Option<()> {
        self.bytes[self.length.into()..].get_mut(..part.len())?.copy_from_slice(part);
        self.length += part.len() as u16;
        self.holes += part.iter().filter(|byte| **byte >= SPACES).count() as u16;
        (usize::from(self.holes) <= HOLES).then_some(())
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }

    /// For each hole: the name of its member, which spaces do not have, and whether it is a string.
    pub fn holes(&self) -> impl Iterator<Item = (&[u8], bool)> {
        let parts = self.bytes().split_inclusive(|byte| *byte >= SPACES).take(self.holes.into());
        parts.map(|part| {
            let name = |quotes| part.rsplit(|byte| *byte == b'"').nth(quotes).unwrap_or(b"?");
            match part[part.len() - 1] {
                STRING => (name(2), true),
                NUMBER => (name(1), false),
                _ => (&b""[..], false),
            }
        })
    }

    /// Takes one event of this form from the front of `events`, and shows `each` of its values with its number
    /// among them. Returns how many more bytes its strings take than empty ones. If it has another form, nothing is taken, and what `each` has seen means nothing.
    #[inline]
    pub fn fit<'a>(
        &self,
        events: &mut &'a [u8],
        mut each: impl FnMut(usize, &'a [u8]),
    ) -> Option<usize> {
        let (mut form, mut rest, mut strings) = (self.bytes(), *events, 0);
        for hole in 0..self.holes.into() {
            let same = common_length(form, rest);
            rest = &rest[same..];
            let length = match *form.get(same)? {
                STRING => string_length(rest).inspect(|it| strings += it + width(*it) - 1)?,
                NUMBER => number_length(rest),
                SPACES => rest.iter().take_while(|byte| **byte == b' ').count(),
                _ => return None,
            };
            each(hole, &rest[..length]);
            (form, rest) = (&form[same + 1..], &rest[length..]);
        }
        let rest = rest.strip_prefix(form).filter(|it| events.len() - it.len() <= EVENT_BYTES)?;
        *events = rest;
        Some(strings)
    }

    /// Appends the event whose values are the next strings of `code`.
    pub(crate) fn fill(&self, code: &mut Cursor, event: &mut Vec<u8>) -> Result<(), Error> {
        let mut parts = self.bytes().split(|byte| *byte >= SPACES);
        event.extend_from_slice(parts.next().expect("a split has a first part"));
        for part in parts {
            event.extend_from_slice(code.string()?);
            event.extend_from_slice(part);
        }
        Ok(())
    }

    /// How many values each event has.
    pub(crate) fn values(&self) -> usize {
        self.holes.into()
    }

    /// How many bytes it has beside those.
    pub(crate) fn fixed_bytes(&self) -> usize {
        (self.length - self.holes).into()
    }
}

/// It has the id of an answer.
impl Drop for Form {
    fn drop(&mut self) {
        self.bytes[..self.length.into()].zeroize();
    }
}

/// How far it is to the quote that closes a string. No string has a line break.
#[inline]
fn string_length(bytes: &[u8]) -> Option<usize> {
    let (mut at, mut is_escaped) = (0, false);
    loop {
        match *bytes.get(at)? {
            ..b' ' => return None,
            b'"' if !is_escaped => return Some(at),
            byte => is_escaped = byte == b'\\' && !is_escaped,
        }
        at += 1;
    }
}

#[inline]
fn number_length(bytes: &[u8]) -> usize {
    bytes
        .iter()
        .take_while(|it| matches!(it, b'0'..=b'9' | b'.' | b'-' | b'+' | b'e' | b'E'))
        .count()
}

/// How many bytes the two begin with alike.
#[inline]
pub(crate) fn common_length(one: &[u8], other: &[u8]) -> usize {
    let (words, others) = (one.as_chunks::<16>().0, other.as_chunks::<16>().0);
    let mut at = 0;
    for (one, other) in words.iter().zip(others) {
        let unlike = u128::from_le_bytes(*one) ^ u128::from_le_bytes(*other);
        if unlike != 0 {
            return at + unlike.trailing_zeros() as usize / 8;
        }
        at += 16;
    }
    at + one[at..].iter().zip(&other[at..]).take_while(|(one, other)| one == other).count()
}
