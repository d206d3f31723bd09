//! `prose=on`: tokens and chunks as a real model's are, for measurements that four plain bytes would flatter.
//!
//! Tokens differ in length, and some need escapes or are not ASCII. Each OpenAI chunk ends in an
//! `obfuscation` member of changing length, as OpenAI's do.

const DIGITS: &[u8; 62] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
/// A time takes so many, and comes round again after 71 minutes.
const STAMP_DIGITS: usize = 6;
/// Multiplying by these undoes each other. Neighbouring times so share no digits, as random ones would not.
const SCRAMBLE: [u32; 2] = [0x9e37_79b9, 0x144c_bc89];
/// A shorter token and its obfuscation come to this many bytes together.
const PADDED_BYTES: usize = 14;

/// As they stand inside a JSON string. The mean is 4.3 bytes of text.
#[rustfmt::skip]
pub(crate) const TOKENS: [&str; 128] = [
    ",", ",", ",", ",", ",", ".", ".", ".", " the", " the", " the", " the", " the", " of", " of",
    " and", " and", " and", " to", " to", " to", " a", " a", " in", " in", " is", " is", " that",
    " that", " for", " it", " with", " as", " you", " can", " be", " on", " this", " are", " or",
    " by", " not", " your", " from", " which", " will", " more", " when", " each", " only", " use",
    " The", " If", " This", " It", "'s", "'t", "ing", "ed", "s", "ly", "ation", "-", ":", ";", " (",
    ")", ").", " **", "**", " `", "`", "###", " =", "_", "()", " {", "}", "   ", " ", "1", "20",
    "404", " value", " data", " system", " function", " example", " request", " number", " return",
    " model", " between", " because", " different", " important", " information", " following",
    " performance", " understanding", " implementation", " responsibilities", " light", " water",
    " people", " should", " first", " time", " error", " result", r"\n", r"\n", r".\n\n", r".\n\n",
    r":\n\n", r"\n\n", r#" \""#, r#"\""#, r#"\","#, r"\\", r"\t", "’s", " —", " café", " über",
    "的", "时间", " 🙂",
];

/// Appends what pads a token of so many bytes. It begins with `stamp`.
pub(crate) fn obfuscate(token_bytes: usize, stamp: u64, mut noise: u64, json: &mut String) {
    let mut stamp = u64::from((stamp as u32).wrapping_mul(SCRAMBLE[0]));
    for place in 0..PADDED_BYTES.saturating_sub(token_bytes).max(STAMP_DIGITS) {
        let number = if place < STAMP_DIGITS { &mut stamp } else { &mut noise };
        json.push(DIGITS[(*number % 62) as usize].into());
        *number /= 62;
    }
}

/// The time in a chunk's `obfuscation`, if it was made with `stamp=on` within half an hour of `near`.
/// Both are Unix microseconds.
pub fn stamp_in(obfuscation: &[u8], near: i64) -> Option<i64> {
    let mut digits = obfuscation.get(..STAMP_DIGITS)?.iter().rev();
    let number = digits.try_fold(0, |number, digit| {
        let value = match digit {
            b'0'..=b'9' => digit - b'0',
            b'A'..=b'Z' => digit - b'A' + 10,
            b'a'..=b'z' => digit - b'a' + 36,
            _ => return None,
        };
        Some(number * 62 + u64::from(value))
    })?;
    let stamp = u32::try_from(number).ok()?.wrapping_mul(SCRAMBLE[1]);
    Some(near + i64::from(stamp.wrapping_sub(near as u32) as i32))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_is_read_back_from_before_and_after() {
        let now = 1_799_000_000_123_456;
        for (token_bytes, apart) in [(1, 0), (5, -1_500_000_000), (30, 1_500_000_000)] {
            let mut json = String::new();
            obfuscate(token_bytes, now as u64, 77, &mut json);
            assert_eq!(stamp_in(json.as_bytes(), now + apart), Some(now));
        }
    }
}
