//! Keeps the backend's key out of what callers are sent.

use memchr::memmem::Finder;

use super::spelling::spelled_length;

/// A shorter key, such as `none`, also turns up in honest answers, which must arrive intact.
const UNMISTAKABLE_BYTES: usize = 12;
/// The most that is held back is a multiple of this, and so does not give away the key's length.
const HELD_BYTES: usize = 1024;
/// The most that a character of an escaped key takes, on average. Letters and digits take one.
const SPELLING_BYTES: usize = 9;

pub struct Mask(Option<Key>);

struct Key {
    whole: Finder<'static>,
    /// Its first letters and digits, which no writer escapes, and what follows them.
    start: Finder<'static>,
    rest: Vec<u8>,
    /// It has only a bearer token's characters, so a piece that ends in `}` need not wait.
    is_token: bool,
    /// How many of its characters are a `+`, which whoever reads it as a form turns into a space.
    pluses: usize,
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
                pluses: key.matches('+').count(),
            }
        }))
    }

    pub fn has_key(&self) -> bool {
        self.0.is_some()
    }

    /// Overwrites each copy of the key in an error, whatever the key's length, also where a quoted
    /// string, a URL or HTML has escaped its punctuation.
    pub fn error(&self, bytes: &mut [u8]) {
        let Some(Key { whole, start, rest, .. }) = &self.0 else { return };
        if whole.needle().len() > start.needle().len() + rest.len() {
            overwrite(bytes, whole, &[]);
        }
        if !start.needle().is_empty() {
            overwrite(bytes, start, rest);
        }
    }

    /// False only if [`Self::answer`] would change nothing.
    pub fn may_be_in(&self, bytes: &[u8]) -> bool {
        let Some(Key { start, rest, .. }) = &self.0 else { return false };
        let (mut from, length) = (0, start.needle().len());
        while let Some(at) = start.find(&bytes[from..]).map(|at| from + at) {
            if length == 0 || spelled_length(&bytes[at + length..], rest).is_some() {
                return true;
            }
            from = at + 1;
        }
        false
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
        let mut spaces = 0..key.pluses;
        let could_be_in_a_key = |at: &usize| match &bytes[..=*at] {
            [.., b' '] => spaces.next().is_some(),
            [.., byte] if !key.is_token => byte.is_ascii_graphic(),
            [.., b'u' | b'x', b'{'] => true,
            [before @ .., b'}'] => {
                let digits = before.iter().rev().take_while(|it| it.is_ascii_hexdigit()).count();
                matches!(before[..before.len() - digits], [.., b'u' | b'x', b'{'])
            }
            [.., byte] => is_in_tokens(byte) || b"\\%&#;".contains(byte),
            [] => false,
        };
        let most = (SPELLING_BYTES * length(key)).next_multiple_of(HELD_BYTES);
        (0..bytes.len()).rev().take(most).take_while(could_be_in_a_key).count()
    }
}

/// The characters of a bearer token (RFC 6750).
fn is_in_tokens(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-._~+/=".contains(byte)
}

/// Overwrites each `start` that some spelling of `rest` follows.
fn overwrite(mut bytes: &mut [u8], start: &Finder, rest: &[u8]) {
    while let Some(at) = start.find(bytes) {
        let middle = at + start.needle().len();
        let end = spelled_length(&bytes[middle..], rest).map(|length| middle + length);
        if let Some(end) = end {
            bytes[at..end].fill(b'*');
        }
        bytes = &mut bytes[end.unwrap_or(at + 1)..];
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
        for key in ["q8Zr/Tn4+Wm1xKd0=", "/8Zr/Tn4+Wm1xKd0=", r"q8Zr/&lt;+%25\\'&="] {
            for (plain, escape) in [
                ("/", r"\/"),
                ("/", r"\\\/"),
                ("+", r"\u002B"),
                ("=", r"\u003d"),
                ("+", "%2b"),
                ("/", "&#x2F;"),
                ("=", "&#61;"),
                ("&", "&amp;"),
                ("&", r"\u0026amp;"),
                ("'", "&#039;"),
                ("'", r"\x27"),
                ("+", "&plus;"),
                ("+", r"\\\\u002b"),
                ("/", "%252F"),
                ("/", "%5C%2F"),
                ("=", "&amp;#x003D;"),
                ("/", r"\u{2f}"),
                ("=", r"\\u{003D}"),
                ("+", r"\x{2b}"),
                ("/", r"\U0000002f"),
                ("/", r"\057"),
                ("+", "%u002B"),
                ("+", " "),
                ("+", "%20"),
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
    fn the_end_of_a_line_or_of_a_document_never_waits() {
        let mask = Mask::new(Some("q8Zr/Tn4+Wm1xKd0="));
        for text in ["a b c\n", r#"{"a": 2}"#, r#"{"u":{}}"#, "{2f}"] {
            assert_eq!(mask.answer(&mut Vec::from(text)), 0, "{text}");
        }
        assert_eq!(mask.answer(&mut Vec::from("a b c")), "b c".len());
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
