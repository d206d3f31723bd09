//! Finds a text whose punctuation a quoted string, a URL or HTML has escaped, or one of them after another.

/// How many times over a text may have been escaped.
const LAYERS: usize = 3;
/// The most that stands between the `&` and the `;` of an entity.
const ENTITY_BYTES: usize = 16;
/// What an entity's name stands for. HTML has one or more for every mark.
const ANY_MARK: u8 = 0;

/// The length of the longest spelling of `wanted` that `text` begins with.
pub fn spelled_length(text: &[u8], wanted: &[u8]) -> Option<usize> {
    if let (Some(first), Some(byte)) = (text.first(), wanted.first())
        && !stands_for(*first, *byte)
        && !b"\\%&".contains(first)
    {
        return None;
    }
    // What looks like an escape may be a part of `wanted`, so every reading is followed.
    let mut ends = vec![0];
    for &byte in wanted {
        let readings = |at: usize| {
            (0..=LAYERS).filter_map(move |layers| {
                let mut rest = &text[at..];
                stands_for(take(&mut rest, layers)?, byte).then_some(text.len() - rest.len())
            })
        };
        ends = ends.into_iter().flat_map(readings).collect();
        ends.sort_unstable();
        ends.dedup();
        ends.first()?;
    }
    ends.pop()
}

/// Whoever reads a text as a form turns its `+` into a space.
fn stands_for(read: u8, wanted: u8) -> bool {
    read == wanted
        || (read == ANY_MARK && wanted.is_ascii_punctuation())
        || (read, wanted) == (b' ', b'+')
}

/// Takes the first character, with up to so many `layers` of escapes undone.
fn take(text: &mut &[u8], layers: usize) -> Option<u8> {
    let Some(below) = layers.checked_sub(1) else { return text.split_off_first().copied() };
    let first = take(text, below)?;
    let mut rest = *text;
    let Some(byte) = unescape(first, std::iter::from_fn(|| take(&mut rest, below))) else {
        return Some(first);
    };
    *text = rest;
    Some(byte)
}

/// What an escape stands for, if one begins with `first` and goes on with `rest`.
fn unescape(first: u8, mut rest: impl Iterator<Item = u8>) -> Option<u8> {
    match first {
        b'%' => match rest.next()? {
            b'u' => hex(rest.next()?, rest, 4),
            digit => hex(digit, rest, 2),
        },
        b'\\' => match rest.next()? {
            b'x' => hex(rest.next()?, rest, 2),
            b'u' => hex(rest.next()?, rest, 4),
            b'U' => hex(rest.next()?, rest, 8),
            digit @ (b'0' | b'1') => number(&[digit, rest.next()?, rest.next()?], 8),
            mark => Some(mark).filter(u8::is_ascii_punctuation),
        },
        b'&' => {
            let mut name = Vec::new();
            loop {
                match rest.next().filter(|_| name.len() <= ENTITY_BYTES)? {
                    b';' => break,
                    byte if byte == b'#' || byte.is_ascii_alphanumeric() => name.push(byte),
                    _ => return None,
                }
            }
            match &name[..] {
                [b'#', b'x' | b'X', digits @ ..] => number(digits, 16),
                [b'#', digits @ ..] => number(digits, 10),
                b"amp" => Some(b'&'),
                _ => Some(ANY_MARK),
            }
        }
        _ => None,
    }
}

/// So many hexadecimal digits, or any few in braces.
fn hex(first: u8, mut rest: impl Iterator<Item = u8>, count: usize) -> Option<u8> {
    let (mut digits, is_braced) = (vec![first], first == b'{');
    while digits.len() < count && !is_braced {
        digits.push(rest.next()?);
    }
    while is_braced && digits.last() != Some(&b'}') {
        digits.push(rest.next().filter(|_| digits.len() <= ENTITY_BYTES)?);
    }
    number(if is_braced { &digits[1..digits.len() - 1] } else { &digits }, 16)
}

fn number(digits: &[u8], radix: u8) -> Option<u8> {
    digits.iter().try_fold(0_u8, |sum, &digit| {
        sum.checked_mul(radix)?.checked_add(char::from(digit).to_digit(radix.into())? as u8)
    })
}
