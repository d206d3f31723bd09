//! How many tokens a stream's text has been. An event is no token: some servers send each letter by itself.

use crate::guess::unescaped;

/// A word of up to this many letters, with the space before it, is taken for one token.
const WORD_LETTERS: u32 = 8;
/// No text averages so many characters a token, unless it has spaces and marks in runs.
const MOST_CHARACTERS: u32 = 16;
/// So many characters of such a run count as one.
const RUN: u32 = 8;

/// Follows the text across its events.
#[derive(Default)]
pub(crate) struct Pieces {
    /// The letters of the latest word, if each has come by itself.
    word: u32,
    last: u8,
    words: u64,
    /// In parts of a character, of which a whole one has [`RUN`].
    length: u64,
}

/// Whether it is one letter of an alphabet. Scripts whose letters take three bytes have about one to a token.
fn is_a_letter(text: &[u8]) -> bool {
    match text {
        [letter] => letter.is_ascii_alphabetic(),
        [0xc3..0xe0, _] | [b'\\', b'u', b'0', ..b'8', _, _] => true,
        _ => false,
    }
}

impl Pieces {
    /// Takes one event's text, still escaped. Returns whether it only goes on with the token before.
    pub fn take(&mut self, text: &[u8]) -> bool {
        for byte in unescaped(text) {
            let is_blank = byte.is_ascii_whitespace();
            self.words +=
                u64::from(byte.is_ascii_alphanumeric() && self.last.is_ascii_whitespace());
            self.length += match byte {
                0x80..0xc0 => 0,
                _ if is_blank || byte.is_ascii_punctuation() => 1,
                _ => u64::from(RUN),
            };
            self.last = byte;
        }
        let goes_on = (1..WORD_LETTERS).contains(&self.word) && is_a_letter(text);
        self.word =
            if goes_on { self.word + 1 } else { (text == b" " || is_a_letter(text)).into() };
        goes_on
    }

    /// No tokenizer makes fewer tokens of the text so far.
    pub fn fewest(&self) -> u64 {
        self.words.max(self.length / u64::from(MOST_CHARACTERS * RUN))
    }
}
