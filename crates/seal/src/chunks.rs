//! The chunks of an Oblivious HTTP message. Each is its length and then its sealed text. The last has
//! length zero, runs to the end of the message, and is sealed under a label of its own, so that
//! nobody can cut a message short unnoticed.

use crate::Error;
use crate::binary::put_number;
use crate::hpke::{Cipher, TAG_BYTES};

/// The longest text of a chunk that every receiver has to take.
pub const TEXT_BYTES: usize = 16 << 10;
/// The most that sealing adds to a chunk's text.
pub const OVERHEAD: usize = 4 + TAG_BYTES;
pub const LAST: &[u8] = b"final";

/// Appends `text` as chunks, of which none is the last.
pub fn put(cipher: &mut Cipher, text: &[u8], out: &mut Vec<u8>) {
    out.reserve(text.len() + OVERHEAD * (text.len() / TEXT_BYTES + 2));
    for text in text.chunks(TEXT_BYTES) {
        put_number(out, text.len() + TAG_BYTES);
        cipher.seal(&[], text, out);
    }
}

/// Appends `text` as the chunks that end a message.
pub fn put_last(mut cipher: Cipher, text: &[u8], out: &mut Vec<u8>) {
    let (early, last) = text.split_at(text.len().saturating_sub(1) / TEXT_BYTES * TEXT_BYTES);
    out.reserve(text.len() + OVERHEAD * (text.len() / TEXT_BYTES + 2));
    put(&mut cipher, early, out);
    out.push(0);
    cipher.seal(LAST, last, out);
}

/// Opens one chunk where it lies, and returns the length of its text. Only the last may be empty, or a
/// sender could keep a reader busy without ever giving it a byte.
pub fn open(cipher: &mut Cipher, label: &[u8], chunk: &mut [u8]) -> Result<usize, Error> {
    match cipher.open(label, chunk)? {
        0 if label != LAST => Err(Error::Malformed("a chunk before the last is empty")),
        length => Ok(length),
    }
}
