//! When an event means what the one before did, but for its text. Nothing then needs to read it.

/// The members in which servers hide the length of a token behind random letters.
const NOISE: [&[u8]; 2] = [b"obfuscation", b"p"];
/// A longer text with a quote in it could pass for a member such as `usage`, until it is read.
const SHORT_TEXT_BYTES: usize = 6;

/// What the values of such an event must be, if all that lies between them is the same.
#[derive(Clone, Copy, Default)]
pub struct Likeness {
    /// Which of them is its text.
    pub(crate) text: u8,
    /// A bit for each that must be empty, such as a reason for finishing.
    empty: u16,
}

impl Likeness {
    /// From each value of an event that had text: its member's name and its bytes, if it is a string.
    pub(crate) fn of<'a>(
        values: impl Iterator<Item = Option<(&'a [u8], &'a [u8])>>,
    ) -> Option<Self> {
        let (mut text, mut empty) = (None, 0);
        for (number, string) in (0..).zip(values) {
            let bit = 1u16.checked_shl(number.into())?;
            match string.filter(|(name, _)| !NOISE.contains(name)) {
                Some((_, [])) => empty |= bit,
                Some((_, value)) if is_misleading(value) || text.replace(number).is_some() => {
                    return None;
                }
                _ => {}
            }
        }
        Some(Self { text: text?, empty })
    }

    /// Whether the value with this number may be so.
    #[inline]
    pub fn allows(self, number: usize, value: &[u8]) -> bool {
        match value {
            [] => number != usize::from(self.text),
            _ => self.empty >> number & 1 == 0 && !is_misleading(value),
        }
    }
}

#[inline]
fn is_misleading(value: &[u8]) -> bool {
    value.len() > SHORT_TEXT_BYTES && value.contains(&b'"')
}
