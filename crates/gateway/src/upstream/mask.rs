//! Keeps the backend's key out of what callers are sent.

use memchr::memmem::Finder;

/// A shorter key, such as `none`, also turns up in honest answers, which must arrive intact.
const UNMISTAKABLE_BYTES: usize = 12;
/// The most that is held back is a multiple of this, and so does not give away the key's length.
const HELD_BYTES: usize = 1024;
/// JSON that quotes JSON doubles each backslash.
const BACKSLASHES: usize = 4;
/// The longest way to write one character.
const SPELLING_BYTES: usize = BACKSLASHES + "u002b".len();

pub struct Mask(Option<Key>);

struct Key {
    whole: Finder<'static>,
    /// Its first letters and digits, which no writer escapes, and what follows them.
    start: Finder<'static>,
    rest: Vec<u8>,
    /// It has only a bearer token's characters, so a piece that ends in `}` need not wait.
    is_token: bool,
}

impl Mask {
    pub fn new(key: Option<&str>) -> Self {
        Self(key.map(|key| {
            let trimmed = key.trim_start_matches(|it: char| !it.is_ascii_alphanumeric());
            let rest = trimmed.trim_start_matches(|it: char| it.is_ascii_alphanumeric());
            Key {
                whole: Finder::new(key).into_owned(),
                start: Finder::new(&trimmed[..trimmed.len() - rest.len()]).into_owned(),
                rest: rest.into(),
                is_token: key.as_bytes().iter().all(is_in_tokens),
            }
        }))
    }

    /// Overwrites each copy of the key in an error, whatever the key's length, also where JSON, a URL
    /// or HTML has escaped its punctuation.
    pub fn error(&self, bytes: &mut [u8]) {
        let Some(Key { whole, start, rest, .. }) = &self.0 else { return };
        if whole.needle().len() > start.needle().len() + rest.len() {
            overwrite(bytes, whole, &[]);
        }
        if !start.needle().is_empty() {
            overwrite(bytes, start, rest);
        }
    }

    /// Overwrites each copy of the key in an answer. Returns how many bytes at the end could be the
    /// start of some key, which the gateway holds back until it has seen what follows.
    ///
    /// If that depended on a match with this key, a caller could read it a letter at a time.
    pub fn answer(&self, bytes: &mut [u8]) -> usize {
        let length = |key: &Key| key.whole.needle().len();
        let Some(key) = self.0.as_ref().filter(|it| length(it) >= UNMISTAKABLE_BYTES) else {
            return 0;
        };
        self.error(bytes);
        let could_be_in_a_key = |byte: &&u8| match key.is_token {
            true => is_in_tokens(byte) || b"\\%&#;".contains(byte),
            false => byte.is_ascii_graphic(),
        };
        let most = (SPELLING_BYTES * length(key)).next_multiple_of(HELD_BYTES);
        bytes.iter().rev().take(most).take_while(could_be_in_a_key).count()
    }
}

/// The characters of a bearer token (RFC 6750).
fn is_in_tokens(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-._~+/=".contains(byte)
}

/// Overwrites each `start` that some spelling of `rest` follows.
fn overwrite(mut bytes: &mut [u8], start: &Finder, rest: &[u8]) {
    while let Some(at) = start.find(bytes) {
        let left = after_spelling(&bytes[at + start.needle().len()..], rest).map(<[u8]>::len);
        let end = left.map_or(at + 1, |left| bytes.len() - left);
        if left.is_some() {
            bytes[at..end].fill(b'*');
        }
        bytes = &mut bytes[end..];
    }
}

/// What follows `wanted`, if `text` begins with it, either as it is or with escapes.
fn after_spelling<'a>(text: &'a [u8], wanted: &[u8]) -> Option<&'a [u8]> {
    let escaped = wanted.iter().try_fold(text, |text, &byte| {
        after_escape(text, byte).or_else(|| text.strip_prefix(&[byte]))
    });
    escaped.or_else(|| text.strip_prefix(wanted))
}

/// What follows an escape of `byte`, if `text` begins with one.
fn after_escape(text: &[u8], byte: u8) -> Option<&[u8]> {
    let after = |skipped: usize, escape: &str| {
        let (found, rest) = text[skipped..].split_at_checked(escape.len())?;
        found.eq_ignore_ascii_case(escape.as_bytes()).then_some(rest)
    };
    match text.first().filter(|_| !byte.is_ascii_alphanumeric())? {
        b'\\' => {
            let count = text.iter().take(BACKSLASHES).take_while(|it| **it == b'\\').count();
            let skipped = if byte == b'\\' { 1 } else { count };
            after(count, &format!("u{byte:04x}")).or_else(|| text[skipped..].strip_prefix(&[byte]))
        }
        b'%' => after(0, &format!("%{byte:02x}")),
        b'&' => after(0, &format!("&#{byte};")).or_else(|| after(0, &format!("&#x{byte:02x};"))),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a caller is sent of a text that arrives in pieces of `step` bytes.
    fn passed_on(key: &str, text: &str, step: usize) -> String {
        let (mask, mut sent, mut held) = (Mask::new(Some(key)), Vec::new(), Vec::new());
        for piece in text.as_bytes().chunks(step) {
            held.extend_from_slice(piece);
            let safe = held.len() - mask.answer(&mut held);
            sent.extend(held.drain(..safe));
        }
        String::from_utf8(sent).unwrap()
    }

    #[test]
    fn a_key_split_anywhere_is_hidden() {
        for key in ["sk-sk-0123456789", r"sk-sk-0{\\4}%25&", "-------!--------"] {
            for step in 1..24 {
                assert_eq!(
                    passed_on(key, &format!("a sk.{key} z\n"), step),
                    "a sk.**************** z\n"
                );
                assert_eq!(passed_on(key, &format!("sk-{key} z\n"), step).matches('*').count(), 16);
            }
        }
    }

    #[test]
    fn so_is_a_key_whose_punctuation_is_escaped() {
        for key in ["q8Zr/Tn4+Wm1xKd0=", "/8Zr/Tn4+Wm1xKd0="] {
            for (plain, escape) in [
                ("/", r"\/"),
                ("/", r"\\\/"),
                ("+", r"\u002B"),
                ("=", r"\u003d"),
                ("+", "%2b"),
                ("/", "&#x2F;"),
                ("=", "&#61;"),
            ] {
                let text = format!("a {} z\n", key.replace(plain, escape));
                for step in 1..text.len() {
                    let sent = passed_on(key, &text, step);
                    assert!(!sent.contains("Zr") && sent.ends_with("* z\n"), "{sent}");
                }
            }
        }
    }

    #[test]
    fn what_is_held_back_says_nothing_of_the_key() {
        let keys = ["sk-made-up-0123456789", "another-and-a-longer-key-9876543210"];
        for text in ["a sk-max", "a sk-mad", "anoth", "a line\n", &"sk-m".repeat(99)] {
            let held = keys.map(|key| Mask::new(Some(key)).answer(&mut Vec::from(text)));
            assert_eq!(held[0], held[1], "{text}");
        }
    }

    #[test]
    fn a_short_key_is_hidden_in_errors_alone() {
        let (mask, mut text) = (Mask::new(Some("none")), *b"none left");
        mask.answer(&mut text);
        assert_eq!(&text, b"none left");
        mask.error(&mut text);
        assert_eq!(&text, b"**** left");
    }
}
