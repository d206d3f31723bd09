//! HPACK (RFC 7541). All of it is read. Fields are written out in full, so that nothing of one request
//! shows in the size of another.

use std::cell::Cell;
use std::collections::VecDeque;

use httlib_huffman::DecoderSpeed;

use crate::Fields;
use crate::frame::Code;
use crate::limits::{FIELDS_BYTES, TABLE_BYTES};

/// What a field counts as, beside its name and value.
const OVERHEAD: usize = 32;
#[rustfmt::skip]
const STATIC_NAMES: [&str; 61] = [
    ":authority", ":method", ":method", ":path", ":path", ":scheme", ":scheme", ":status", ":status",
    ":status", ":status", ":status", ":status", ":status", "accept-charset", "accept-encoding",
    "accept-language", "accept-ranges", "accept", "access-control-allow-origin", "age", "allow",
    "authorization", "cache-control", "content-disposition", "content-encoding", "content-language",
    "content-length", "content-location", "content-range", "content-type", "cookie", "date", "etag",
    "expect", "expires", "from", "host", "if-match", "if-modified-since", "if-none-match", "if-range",
    "if-unmodified-since", "last-modified", "link", "location", "max-forwards", "proxy-authenticate",
    "proxy-authorization", "range", "referer", "refresh", "retry-after", "server", "set-cookie",
    "strict-transport-security", "transfer-encoding", "user-agent", "vary", "via", "www-authenticate",
];
/// The rest are empty.
#[rustfmt::skip]
const STATIC_VALUES: [&str; 16] = [
    "", "GET", "POST", "/", "/index.html", "http", "https", "200", "204", "206", "304", "400", "404",
    "500", "", "gzip, deflate",
];

pub fn encode<'a>(fields: impl IntoIterator<Item = (&'a str, &'a [u8])>) -> Vec<u8> {
    let mut block = Vec::with_capacity(256);
    // An empty table suits a peer whatever size it has asked for.
    block.push(0x20);
    for (name, value) in fields {
        block.push(0);
        for string in [name.as_bytes(), value] {
            block.push(string.len().min(0x7f) as u8);
            if let Some(mut rest) = string.len().checked_sub(0x7f) {
                while rest >= 0x80 {
                    block.push(rest as u8 | 0x80);
                    rest >>= 7;
                }
                block.push(rest as u8);
            }
            block.extend_from_slice(string);
        }
    }
    block
}

pub struct Decoder {
    /// Newest first.
    table: VecDeque<(Vec<u8>, Vec<u8>)>,
    bytes: usize,
    room: usize,
    /// How many more bytes may be read from the table.
    recallable: Cell<usize>,
}

impl Decoder {
    pub fn new(recallable: usize) -> Self {
        Self { table: VecDeque::new(), bytes: 0, room: TABLE_BYTES, recallable: recallable.into() }
    }

    /// `None` if the fields are too long or not allowed. The table is kept in step all the same.
    pub fn decode(&mut self, mut block: &[u8]) -> Result<Option<Fields>, Code> {
        let (mut fields, mut bytes, mut is_valid) = (Fields::with_room(), 0, true);
        let mut keep = |name: &[u8], value: &[u8]| {
            bytes += name.len() + value.len() + OVERHEAD;
            is_valid = is_valid && bytes <= FIELDS_BYTES && fields.push(name, value);
        };
        let (mut name, mut value) = (Vec::new(), Vec::new());
        while let Some(&first) = block.first() {
            match first {
                0x80.. => {
                    let (name, value) = self.entry(number(&mut block, 7)?)?;
                    keep(name, value);
                }
                0x20..0x40 => match number(&mut block, 5)? {
                    room @ ..=TABLE_BYTES => self.shrink_to(room),
                    _ => return Err(Code::Compression),
                },
                _ => {
                    let is_kept = first >= 0x40;
                    let name = match number(&mut block, if is_kept { 6 } else { 4 })? {
                        0 => string(&mut block, &mut name)?,
                        index => self.entry(index)?.0,
                    };
                    let value = string(&mut block, &mut value)?;
                    keep(name, value);
                    if is_kept {
                        self.insert((name.into(), value.into()));
                    }
                }
            }
        }
        Ok(is_valid.then_some(fields))
    }

    fn entry(&self, index: usize) -> Result<(&[u8], &[u8]), Code> {
        let at = index.checked_sub(1).ok_or(Code::Compression)?;
        if let Some(name) = STATIC_NAMES.get(at) {
            return Ok((name.as_bytes(), STATIC_VALUES.get(at).unwrap_or(&"").as_bytes()));
        }
        let (name, value) = self.table.get(at - STATIC_NAMES.len()).ok_or(Code::Compression)?;
        let left = self.recallable.get().checked_sub(name.len() + value.len());
        self.recallable.set(left.ok_or(Code::Excess)?);
        Ok((name, value))
    }

    fn insert(&mut self, field: (Vec<u8>, Vec<u8>)) {
        self.bytes += field.0.len() + field.1.len() + OVERHEAD;
        self.table.push_front(field);
        self.shrink_to(self.room);
    }

    fn shrink_to(&mut self, room: usize) {
        self.room = room;
        while let Some((name, value)) = self.table.pop_back_if(|_| self.bytes > room) {
            self.bytes -= name.len() + value.len() + OVERHEAD;
        }
    }
}

/// A number that begins in the low `bits` of the first byte.
fn number(block: &mut &[u8], bits: u32) -> Result<usize, Code> {
    let mut next =
        || block.split_off_first().map(|byte| usize::from(*byte)).ok_or(Code::Compression);
    let most = (1 << bits) - 1;
    let mut number = next()? & most;
    if number < most {
        return Ok(number);
    }
    for shift in [0, 7, 14, 21] {
        let byte = next()?;
        number += (byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(number);
        }
    }
    Err(Code::Compression)
}

fn string<'a, 'b: 'a>(block: &mut &'b [u8], spare: &'a mut Vec<u8>) -> Result<&'a [u8], Code> {
    let is_coded = block.first().is_some_and(|first| *first >= 0x80);
    let length = number(block, 7)?;
    let bytes = block.split_off(..length).ok_or(Code::Compression)?;
    if !is_coded {
        return Ok(bytes);
    }
    spare.clear();
    httlib_huffman::decode(bytes, spare, DecoderSpeed::FourBits).map_err(|_| Code::Compression)?;
    Ok(spare)
}
