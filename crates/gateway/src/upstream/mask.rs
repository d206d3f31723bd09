//! Keeps the backend's key out of what callers are sent.

use memchr::memmem::Finder;

/// A shorter key, such as `none`, also turns up in honest answers, which must arrive intact.
const UNMISTAKABLE_BYTES: usize = 12;

pub struct Mask(Option<Finder<'static>>);

impl Mask {
    pub fn new(key: Option<&str>) -> Self {
        Self(key.map(|key| Finder::new(key).into_owned()))
    }

    /// Overwrites each copy of the key in an error, whatever the key's length.
    pub fn error(&self, bytes: &mut [u8]) {
        let Some(key) = &self.0 else { return };
        let mut rest = bytes;
        while let Some(at) = key.find(rest) {
            let copy;
            (copy, rest) = rest[at..].split_at_mut(key.needle().len());
            copy.fill(b'*');
        }
    }

    /// Overwrites each copy of the key in an answer. Returns how many bytes at the end could be the
    /// start of another copy, which the gateway holds back until it has seen what follows.
    pub fn answer(&self, bytes: &mut [u8]) -> usize {
        let key = self.0.as_ref().map_or(&[][..], Finder::needle);
        if key.len() < UNMISTAKABLE_BYTES {
            return 0;
        }
        self.error(bytes);
        let tail = &bytes[bytes.len().saturating_sub(key.len() - 1)..];
        let start = memchr::memchr_iter(key[0], tail).find(|&at| key.starts_with(&tail[at..]));
        start.map_or(0, |at| tail.len() - at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_split_anywhere_is_hidden() {
        let (mask, text) = (Mask::new(Some("sk-sk-0123456789")), b"a sk-sk-sk-0123456789 z");
        for step in 1..text.len() {
            let (mut sent, mut held) = (Vec::new(), Vec::new());
            for piece in text.chunks(step) {
                held.extend_from_slice(piece);
                let safe = held.len() - mask.answer(&mut held);
                sent.extend(held.drain(..safe));
            }
            assert_eq!(sent, b"a sk-**************** z");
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
