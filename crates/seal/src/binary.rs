//! The pieces of binary HTTP (RFC 9292): numbers of variable length, strings and sections of fields.

use crate::Error;

/// A header or a trailer: its name and its value.
pub type Field = (String, Vec<u8>);

/// The most fields in one section, and the most bytes in one string.
const FIELDS: usize = quietmeter_protocol::limits::HEADERS;
const STRING_BYTES: u64 = quietmeter_protocol::limits::HEAD_BYTES as u64;

/// The fewest bytes that hold `number`.
pub fn width(number: usize) -> usize {
    match number {
        ..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Writes `number` in `bytes` bytes: 1, 2, 4 or 8, and at least its [`width`].
pub fn put_wide(out: &mut Vec<u8>, number: usize, bytes: usize) {
    assert!(bytes >= width(number), "the number fits");
    let marked = number as u64 | u64::from(bytes.ilog2()) << (8 * bytes - 2);
    out.extend_from_slice(&marked.to_be_bytes()[8 - bytes..]);
}

#[inline]
pub fn put_number(out: &mut Vec<u8>, number: usize) {
    match width(number) {
        1 => out.push(number as u8),
        bytes => put_wide(out, number, bytes),
    }
}

#[inline]
pub fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    put_number(out, string.len());
    out.extend_from_slice(string);
}

/// Writes a section whose end is marked, and not announced.
pub fn put_fields<'a>(out: &mut Vec<u8>, fields: impl IntoIterator<Item = (&'a str, &'a [u8])>) {
    for (name, value) in fields {
        put_string(out, name.as_bytes());
        put_string(out, value);
    }
    out.push(0);
}

/// Reads from the front of some bytes. [`Error::Truncated`] means that more of them might help.
pub struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn bytes(&mut self, length: u64) -> Result<&'a [u8], Error> {
        let length = usize::try_from(length).map_err(|_| Error::Truncated)?;
        self.0.split_off(..length).ok_or(Error::Truncated)
    }

    #[inline]
    pub fn number(&mut self) -> Result<u64, Error> {
        let first = *self.0.first().ok_or(Error::Truncated)?;
        let rest = self.bytes(1 << (first >> 6))?[1..].iter();
        Ok(rest.fold(u64::from(first & 0x3f), |number, byte| number << 8 | u64::from(*byte)))
    }

    #[inline]
    pub fn string(&mut self) -> Result<&'a [u8], Error> {
        match self.number()? {
            length @ ..=STRING_BYTES => self.bytes(length),
            _ => Err(Error::Malformed("a header or a path is too long")),
        }
    }

    pub fn text(&mut self) -> Result<String, Error> {
        let text = str::from_utf8(self.string()?);
        text.map(str::to_owned).map_err(|_| Error::Malformed("a name or a path is not text"))
    }

    /// A section that begins with its length, or else one that ends with a zero.
    pub fn fields(&mut self, has_length: bool) -> Result<Vec<Field>, Error> {
        let mut section = Cursor(self.0);
        if has_length {
            let length = self.number()?;
            section.0 = self.bytes(length)?;
        }
        let mut fields = Vec::new();
        while !(has_length && section.0.is_empty()) {
            let mut name = section.text()?;
            if name.is_empty() && !has_length {
                self.0 = section.0;
                break;
            }
            if name.is_empty() || fields.len() == FIELDS {
                return Err(Error::Malformed("a header has no name, or there are too many"));
            }
            name.make_ascii_lowercase();
            fields.push((name, section.string()?.into()));
        }
        Ok(fields)
    }
}

/// What may follow a message.
pub fn check_padding(rest: &[u8]) -> Result<(), Error> {
    match rest.iter().fold(0, |any, byte| any | byte) {
        0 => Ok(()),
        _ => Err(Error::Malformed("something follows the end of the message")),
    }
}
