//! Reads a JSON object only if every backend would read it the same way.
//!
//! Parsers disagree on which of two equal keys wins, and some match keys loosely: Go ignores case,
//! and protobuf takes `maxTokens` for `max_tokens`. Any of these could make the backend run another
//! request than the one that was priced.

use std::borrow::Cow;
use std::fmt;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use crate::events::without_mark;
use crate::{QuoteError, limits};

/// A string that borrows from the input unless it has escapes.
#[derive(Deserialize)]
pub(crate) struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// An object's members in order. No two keys are alike, and the values are still text.
#[derive(Default)]
pub(crate) struct Object<'a>(Vec<Member<'a>>);

struct Member<'a> {
    key: Cow<'a, str>,
    folded: Folded,
    value: &'a RawValue,
}

/// A key's letters, padded with zeros. Comparing every pair of keys is cheap in this form.
type Folded = [u8; limits::KEY_BYTES];

fn letters(key: &str) -> impl Iterator<Item = u8> {
    key.bytes()
        .filter(|byte| !matches!(byte, b'_' | b'-' | b' '))
        .map(|byte| byte.to_ascii_lowercase())
}

fn fold(key: &str) -> Folded {
    let mut folded = [0; _];
    folded.iter_mut().zip(letters(key)).for_each(|(slot, letter)| *slot = letter);
    folded
}

/// Whether a loose parser could take one key for the other.
pub(crate) fn alike(one: &str, other: &str) -> bool {
    // Nearly all keys differ in their first letter.
    let [first, other_first] = [one, other].map(|key| key.bytes().next().unwrap_or(b'_') | 0x20);
    let differ =
        first != other_first && first.is_ascii_lowercase() && other_first.is_ascii_lowercase();
    !differ && letters(one).eq(letters(other))
}

/// Beyond printable ASCII lie the Kelvin sign, which folds to `k`, and NUL, which ends a C string.
pub(crate) fn is_plain(key: &str) -> bool {
    key.bytes().all(|byte| byte.is_ascii_graphic())
}

/// Whether no parser's folding or trimming could make it a plain key that it is not [`alike`].
pub(crate) fn is_unmistakable(key: &str) -> bool {
    let stays_apart = |it: char| {
        let is_wide = matches!(it, '\u{ff00}'..='\u{ff5e}');
        it.is_alphanumeric()
            && !is_wide
            && !it.to_lowercase().chain(it.to_uppercase()).any(|it| it.is_ascii())
    };
    is_plain(key) || key.chars().all(|it| matches!(it, ' '..='~') || stays_apart(it))
}

/// `json` as a lenient backend reads it, if that differs: without the mark that Windows saves at its
/// start, and with U+FFFD for half of a surrogate pair, which is left where JavaScript cuts a text.
pub(crate) fn mended(json: &[u8]) -> Result<Option<Vec<u8>>, QuoteError> {
    str::from_utf8(json).map_err(|cause| QuoteError::Encoding(cause.valid_up_to()))?;
    let (mut text, mut at) = (without_mark(json).to_vec(), 0);
    let unit_at = |text: &[u8], at: usize| {
        let digits = text.get(at..at + 6)?.strip_prefix(b"\\u")?;
        u16::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
    };
    while let Some(skipped) = text.get(at..).and_then(|rest| memchr::memchr(b'\\', rest)) {
        at += skipped;
        match (unit_at(&text, at), unit_at(&text, at + 6)) {
            (Some(0xd800..0xdc00), Some(0xdc00..0xe000)) => at += 6,
            (Some(0xd800..0xe000), _) => text[at + 2..at + 6].copy_from_slice(b"fffd"),
            _ => {}
        }
        at += 2;
    }
    Ok((text != json).then_some(text))
}

impl<'a> Object<'a> {
    pub fn parse(json: &'a [u8]) -> Result<Self, QuoteError> {
        Ok(serde_json::from_slice(json)?)
    }

    /// The value of `name`, unless it is absent or null.
    pub fn raw(&self, name: &'static str) -> Result<Option<&'a RawValue>, QuoteError> {
        match self.0.iter().find(|member| alike(&member.key, name)) {
            Some(member) if member.key != name => Err(QuoteError::Spelling(name)),
            found => Ok(found.map(|member| member.value).filter(|value| value.get() != "null")),
        }
    }

    /// The value of `name` as a `T`, which `expected` describes to the caller.
    pub fn get<T: Deserialize<'a>>(
        &self,
        name: &'static str,
        expected: &'static str,
    ) -> Result<Option<T>, QuoteError> {
        let read = |value: &'a RawValue| {
            // The parser's error would quote the whole string, at up to seven times its size.
            let is_long = value.get().starts_with('"') && value.get().len() > limits::NAME_BYTES;
            let value = (!is_long).then(|| serde_json::from_str(value.get()).ok()).flatten();
            value.ok_or(QuoteError::Field { name, expected })
        };
        self.raw(name)?.map(read).transpose()
    }

    pub fn text(&self, name: &'static str) -> Result<Option<Cow<'a, str>>, QuoteError> {
        Ok(self.get::<Text>(name, "a string of at most 1 KiB")?.map(|text| text.0))
    }

    pub fn members(&self) -> impl Iterator<Item = (&str, &'a RawValue)> {
        self.0.iter().map(|member| (&*member.key, member.value))
    }

    /// This object without the keys in `remove`, and with `set` in place of members of its names.
    pub fn edited(&self, remove: &[&str], set: &[(&str, String)]) -> String {
        let replaced = |key| remove.contains(&key) || set.iter().any(|(name, _)| *name == key);
        let kept = self.members().filter(|(key, _)| !replaced(key)).map(|(k, v)| (k, v.get()));
        let all = Vec::from_iter(kept.chain(set.iter().map(|(key, value)| (*key, value.as_str()))));
        // Growing would copy the prompt again, and leave it in twice the room.
        let length = all.iter().map(|(key, value)| key.len() + value.len() + r#","":"#.len());
        let mut json = String::with_capacity(length.sum::<usize>() + "{}".len());
        json.push('{');
        for (key, value) in all {
            if json.len() > 1 {
                json.push(',');
            }
            let key = serde_json::to_string(key).expect("a string is valid JSON");
            json.extend([&key, ":", value]);
        }
        json + "}"
    }
}

impl<'de> Deserialize<'de> for Object<'de> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_any(ObjectVisitor)
    }
}

struct ObjectVisitor;

impl<'de> Visitor<'de> for ObjectVisitor {
    type Value = Object<'de>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a JSON object")
    }

    /// The usual error would quote the string, however long it is.
    fn visit_str<E: de::Error>(self, _: &str) -> Result<Object<'de>, E> {
        Err(E::invalid_type(de::Unexpected::Other("a string"), &self))
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Object<'de>, M::Error> {
        let mut members: Vec<Member> = Vec::with_capacity(8);
        while let Some(Text(key)) = map.next_key()? {
            let folded = fold(&key);
            let problem = if members.len() == limits::MEMBERS {
                "an object has more than 128 members".into()
            } else if key.len() > limits::KEY_BYTES {
                "a key is longer than 64 bytes".into()
            } else if !is_unmistakable(&key) {
                format!("the key {key:?} has a character that some parsers drop or read as another")
            } else if let Some(earlier) = members.iter().find(|it| it.folded == folded) {
                match earlier.key == key {
                    true => format!("the key {key:?} appears twice"),
                    false => format!("some parsers take {:?} and {key:?} for one key", earlier.key),
                }
            } else {
                members.push(Member { key, folded, value: map.next_value()? });
                continue;
            };
            return Err(de::Error::custom(problem));
        }
        Ok(Object(members))
    }
}
