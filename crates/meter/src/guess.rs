//! How many tokens some text comes to, when nobody has counted them.

use crate::dialect::chat::is_output_key;
use crate::scan;

/// Prose and code come to about four bytes a token, so five errs in the caller's favour.
const BYTES_PER_TOKEN: u64 = 5;
/// A lower-case word of up to this many letters is nearly always one token.
const PLAIN_WORD: u64 = 6;
/// An event of one ASCII word and up to this many bytes is taken for one token.
const LONE_TOKEN: usize = 12;

/// Text is weighed in sixteenths of a byte of English.
const BYTE_WEIGHT: u64 = 16;
/// A run of up to this many spaces or marks is no padding: it takes a token of its own.
const SHORT_RUN: u64 = 8;

/// The tokens that text of this weight is billed as.
pub(crate) fn tokens(weight: u64) -> u64 {
    weight.div_ceil(BYTES_PER_TOKEN * BYTE_WEIGHT)
}

/// A tokenizer that knows a script fits as many of its letters in a token as it does of English,
/// however many bytes each takes. Padding and ruled lines come to hardly any tokens.
pub(crate) fn weight(text: impl IntoIterator<Item = u8>) -> u64 {
    let weigh = |(sum, before, run): (u64, u8, u64), byte: u8| {
        let run = if byte == before { run + 1 } else { 1 };
        let weight = match byte {
            0x80..0xc0 => 0,
            // Cyrillic, Greek, Arabic and the like.
            0xc0..0xe0 => BYTE_WEIGHT * 5 / 8,
            // Chinese, Japanese, Korean and emoji.
            0xe3.. => BYTE_WEIGHT * 2,
            ..0x80 if run > SHORT_RUN && !byte.is_ascii_alphanumeric() => 1,
            _ => BYTE_WEIGHT,
        };
        (sum + weight, byte, run)
    };
    text.into_iter().fold((0, 0, 0), weigh).0
}

/// The same as [`weight`], for a prompt. Most blocks of one are ASCII with no long run, which a few
/// vector instructions show.
pub(crate) fn text_weight(text: &[u8]) -> u64 {
    const BLOCK: usize = 64;
    /// A byte's weight depends on so many before it.
    const BEFORE: usize = SHORT_RUN as usize;
    let slowly = |bytes: &[u8]| weight(bytes.iter().copied());
    let mut at = text.len().min(BEFORE);
    let mut sum = slowly(&text[..at]);
    while at < text.len() {
        let window = &text[at - BEFORE..text.len().min(at + BLOCK)];
        let is_plain = |window: &[u8; BEFORE + BLOCK]| {
            let may_be_odd = |first: usize| {
                let last = window[first + BEFORE];
                let differs = |step| window[first + step] ^ last;
                !last.is_ascii() | (differs(0) | differs(3) | differs(5) | differs(7) == 0)
            };
            !(0..BLOCK).fold(false, |any, first| any | may_be_odd(first))
        };
        sum += match window.try_into().is_ok_and(is_plain) {
            true => BLOCK as u64 * BYTE_WEIGHT,
            false => slowly(window) - slowly(&window[..BEFORE]),
        };
        at += BLOCK;
    }
    sum
}

/// Of JSON, or of what stands between a string's quotes.
pub(crate) fn escaped_weight(json: &[u8]) -> u64 {
    weight(unescaped(json))
}

/// The tokens that a whole reply's text is billed as. The JSON around it counts for nothing, and
/// neither does the part of the request that the responses API repeats.
pub(crate) fn reply_tokens(json: &[u8]) -> u64 {
    let answers = scan::members(json)
        .filter(|(key, _)| matches!(*key, b"choices" | b"output" | b"content"))
        .flat_map(|(_, answer)| scan::mentions(answer));
    let texts = answers.filter(|member| is_output_key(member.key));
    tokens(texts.filter_map(|member| scan::text(member.onward)).map(escaped_weight).sum())
}

/// The bytes of a JSON string, where an escape is one byte: a line feed, a quote or one beyond ASCII.
pub(crate) fn unescaped(mut text: &[u8]) -> impl Iterator<Item = u8> {
    std::iter::from_fn(move || {
        let byte;
        (byte, text) = match text {
            [b'\\', b'u', _, _, _, _, rest @ ..] => (0xe0, rest),
            [b'\\', b'n' | b'r' | b't', rest @ ..] => (b'\n', rest),
            [b'\\', byte, rest @ ..] | [byte, rest @ ..] => (*byte, rest),
            [] => return None,
        };
        Some(byte)
    })
}

/// The fewest tokens that a stream's text can have been, and the most that it is likely to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Span {
    pub least: u64,
    pub most: u64,
}

impl Span {
    /// An event that is taken for one token.
    pub const ONE: Self = Self { least: 1, most: 1 };

    /// Of one event's text, still escaped. An event holds whole tokens, and no token holds two
    /// words, or a word and the comma after it.
    pub fn of(text: &[u8]) -> Self {
        let (mut span, mut run, mut is_plain, mut in_word) = (Self::default(), 0u64, true, false);
        for byte in unescaped(text).chain([b' ']) {
            if byte.is_ascii_alphanumeric() {
                (run, is_plain) = (run + 1, is_plain && byte.is_ascii_lowercase());
            } else {
                // Names, numbers and rare words break up, and any other character may stand alone.
                span.most +=
                    if is_plain && run <= PLAIN_WORD { run.min(1) } else { run.div_ceil(3) };
                span.most += u64::from(byte != b' ' && !(0x80..0xc0).contains(&byte));
                span.least += u64::from(run > 0 && b",.;:!?".contains(&byte));
                (run, is_plain) = (0, true);
            }
            span.least += u64::from(!in_word && !byte.is_ascii_whitespace());
            in_word = !byte.is_ascii_whitespace();
        }
        // Servers that run their own models send each token by itself.
        match span.least <= 1 && text.len() <= LONE_TOKEN && unescaped(text).all(|byte| byte < 0x80)
        {
            true => Self::ONE,
            false => Self { least: span.least.max(1), most: span.most.max(span.least).max(1) },
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn a_text_weighs_the_same_by_the_block(text in "([a-z ]{0,150}( {7,12}|-{9,80}|é|語)?){0,5}") {
            prop_assert_eq!(text_weight(text.as_bytes()), weight(text.bytes()));
        }
    }
}
