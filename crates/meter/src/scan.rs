//! Finds values in a backend's JSON without building or judging it.
//!
//! Real servers write `NaN`, repeat keys, cut a character in half, and put members of any type
//! beside their counts. A strict parser would lose the usage of such a reply, and with it the bill.

use std::ops::Range;

use memchr::{memchr_iter, memchr2};

/// The length of the value that `json` starts with. `None` if it is cut short.
pub fn value_len(json: &[u8]) -> Option<usize> {
    if !matches!(json.first()?, b'"' | b'{' | b'[') {
        let ends = |byte: &u8| b",]}".contains(byte) || byte.is_ascii_whitespace();
        return Some(json.iter().position(ends).unwrap_or(json.len()));
    }
    let (mut at, mut depth) = (0, 0usize);
    loop {
        match json.get(at)? {
            b'"' => at = closing_quote(json, at)?,
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
        at += 1;
        if depth == 0 {
            return Some(at);
        }
    }
}

/// Where the string ends that opens at `at`.
fn closing_quote(json: &[u8], mut at: usize) -> Option<usize> {
    // Most strings are keys, which end before a vector search would have begun.
    const SHORT: usize = 24;
    loop {
        let rest = json.get(at + 1..)?;
        let near = rest.iter().take(SHORT).position(|byte| matches!(byte, b'"' | b'\\'));
        at += 1 + near.or_else(|| memchr2(b'"', b'\\', rest))?;
        if json[at] == b'"' {
            return Some(at);
        }
        at += 1;
    }
}

/// Takes the value that `rest` starts with, and the comma or colon after it.
fn take<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let json = rest.trim_ascii_start();
    let (value, after) = json.split_at(value_len(json).filter(|length| *length > 0)?);
    *rest = match after.trim_ascii_start() {
        [b',' | b':', next @ ..] => next,
        _ => &[],
    };
    Some(value)
}

/// The items of a list. Anything else has none.
pub fn items(json: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = json.trim_ascii_start().strip_prefix(b"[").unwrap_or_default();
    std::iter::from_fn(move || take(&mut rest))
}

/// The keys of an object, still escaped, and its values. Anything else has none.
pub fn entries(json: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    let mut rest = json.trim_ascii_start().strip_prefix(b"{").unwrap_or_default();
    std::iter::from_fn(move || {
        let key = take(&mut rest)?.strip_prefix(b"\"")?.strip_suffix(b"\"")?;
        Some((key, take(&mut rest)?))
    })
}

/// The same, less the null ones.
pub(crate) fn members(json: &[u8]) -> impl Iterator<Item = (&[u8], &[u8])> {
    entries(json).filter(|(_, value)| *value != b"null")
}

/// The value of an object's member, unless it is absent or null.
pub(crate) fn member<'a>(json: &'a [u8], name: &str) -> Option<&'a [u8]> {
    members(json).find(|(key, _)| *key == name.as_bytes()).map(|(_, value)| value)
}

/// What stands between the quotes of the string that `json` starts with, still escaped.
pub(crate) fn text(json: &[u8]) -> Option<&[u8]> {
    json.starts_with(b"\"").then(|| Some(&json[1..value_len(json)? - 1]))?
}

/// A count, whether it is written as `7`, `7.0` or `"7"`.
pub(crate) fn count(value: &[u8]) -> Option<u64> {
    let digits = str::from_utf8(text(value).unwrap_or(value)).ok()?;
    let fraction = || digits.parse().ok().filter(|n: &f64| n.is_finite() && *n >= 0.0);
    digits.parse().ok().or_else(|| Some(fraction()? as u64))
}

/// A member at any depth of some JSON.
#[derive(Clone, Copy)]
pub(crate) struct Mention<'a> {
    pub key: &'a [u8],
    /// The value, and all that follows it.
    pub onward: &'a [u8],
    json: &'a [u8],
    /// Where the key's opening quote stands.
    start: usize,
}

/// Every member at any depth. Text cannot pass for one, since its quotes are escaped.
pub(crate) fn mentions(json: &[u8]) -> impl Iterator<Item = Mention<'_>> {
    mentions_from(json, 0)
}

/// Those whose colon stands at `from` or later.
pub(crate) fn mentions_from(json: &[u8], from: usize) -> impl Iterator<Item = Mention<'_>> {
    memchr_iter(b':', &json[from..]).map(move |colon| from + colon).filter_map(move |colon| {
        let before = json[..colon].trim_ascii_end().strip_suffix(b"\"")?;
        let start = before.iter().rposition(|&byte| byte == b'"')?;
        let (key, onward) = (&before[start + 1..], json[colon + 1..].trim_ascii_start());
        Some(Mention { key, onward, json, start })
    })
}

impl Mention<'_> {
    /// Whether the value is a string with something in it.
    pub fn has_text(&self) -> bool {
        matches!(self.onward, [b'"', next, ..] if *next != b'"')
    }

    /// The bytes to cut to be rid of this member: itself, and one comma beside it.
    pub fn extent(&self) -> Option<Range<usize>> {
        let after = &self.onward[value_len(self.onward)?..];
        let (start, after) = match self.json[..self.start].trim_ascii_end().strip_suffix(b",") {
            Some(before) => (before.len(), after),
            None => (self.start, after.trim_ascii_start().strip_prefix(b",").unwrap_or(after)),
        };
        Some(start..self.json.len() - after.len())
    }
}
