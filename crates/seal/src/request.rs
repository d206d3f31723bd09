//! A request: sealed whole by a wallet, and opened whole by a gateway.

use crate::binary::{Cursor, Field, check_padding, put_fields, put_string};
use crate::hpke::Cipher;
use crate::xwing::{self, CIPHERTEXT_BYTES};
use crate::{Error, OpeningKey, ReplyReader, ReplyWriter, SealingKey, chunks, padding};

const KNOWN_LENGTH: u64 = 0;
const OPEN_LENGTH: u64 = 2;
/// The same for every wallet, whichever address it knows its provider by (P2).
const AUTHORITY: &[u8] = b"quietmeter.invalid";
/// The trailer by which a request asks for an event stream as differences. A gateway that has none ignores it.
const DIFFERENCES: (&str, &[u8]) = ("quietmeter-differences", b"1");
/// Each chunk costs a decryption, so a request may have this many, and one more for so many bytes.
const FREE_CHUNKS: usize = 256;
const BYTES_FOR_A_CHUNK: usize = 256;

/// What a gateway finds inside. It has no `Debug`, because it must never reach a log (P1).
#[derive(Clone, PartialEq, Eq)]
pub struct Request {
    pub method: String,
    /// The path with its query.
    pub target: String,
    /// With names in lower case.
    pub headers: Vec<Field>,
    pub body: Vec<u8>,
}

/// The id of the key that a request was sealed to.
pub fn key_id(sealed: &[u8]) -> Result<u8, Error> {
    sealed.first().copied().ok_or(Error::Truncated)
}

/// The most that a wallet's request can come to, if its head and body have so many bytes.
pub const fn sealed_limit(bytes: usize) -> usize {
    let padded = bytes + padding::REQUEST_STEP;
    2 * CIPHERTEXT_BYTES + padded + (padded / chunks::TEXT_BYTES + 1) * chunks::OVERHEAD
}

impl SealingKey {
    /// Pads and seals a request under a fresh context. Seal it anew for each attempt: a relay could
    /// tell that two copies belong together.
    pub fn seal<'a>(
        &self,
        method: &str,
        target: &str,
        headers: impl IntoIterator<Item = (&'a str, &'a [u8])>,
        body: &[u8],
    ) -> (Vec<u8>, ReplyReader) {
        let mut text = Vec::with_capacity(padding::request_size(body.len()));
        text.push(OPEN_LENGTH as u8);
        for part in [method.as_bytes(), b"https", AUTHORITY, target.as_bytes()] {
            put_string(&mut text, part);
        }
        put_fields(&mut text, headers);
        if !body.is_empty() {
            put_string(&mut text, body);
        }
        text.push(0);
        put_fields(&mut text, [DIFFERENCES]);
        text.resize(padding::request_size(text.len()), 0);

        let (encapsulated, shared) =
            xwing::encapsulate(&self.public).expect("the key was tried when it was read");
        let (cipher, reply) = self.schedule.derive(&shared, &encapsulated);
        let mut sealed = [&self.schedule.header[..], &encapsulated].concat();
        chunks::put_last(cipher, &text, &mut sealed);
        (sealed, ReplyReader::new(reply))
    }
}

/// A request, and what seals its reply.
pub type Opened = Result<(Request, ReplyWriter), Error>;

impl OpeningKey {
    /// Opens a request where it lies. Nothing comes out unless its last chunk is authentic (R1).
    pub fn open(&self, sealed: Vec<u8>) -> Opened {
        self.open_all(vec![sealed]).pop().expect("each request has an outcome")
    }

    /// Opens several requests, for less than they would cost one by one.
    pub fn open_all(&self, requests: Vec<Vec<u8>>) -> Vec<Opened> {
        let found: Vec<_> =
            requests.iter().filter_map(|sealed| self.encapsulated(sealed).ok()).collect();
        let (schedule, mut secrets) =
            (&self.public().schedule, self.secret.decapsulate_all(&found).into_iter());
        let open = |mut sealed: Vec<u8>| {
            let encapsulated = self.encapsulated(&sealed)?;
            let shared = secrets.next().flatten().ok_or(Error::Altered)?;
            let (cipher, reply) = schedule.derive(&shared, encapsulated);
            open_chunks(cipher, &mut sealed, schedule.header.len() + CIPHERTEXT_BYTES)?;
            let (request, takes_differences) = parse(sealed)?;
            Ok((request, ReplyWriter::new(&reply, takes_differences)))
        };
        requests.into_iter().map(open).collect()
    }

    fn encapsulated<'a>(&self, sealed: &'a [u8]) -> Result<&'a [u8; CIPHERTEXT_BYTES], Error> {
        let (header, mut cursor) = (&self.public().schedule.header, Cursor(sealed));
        if cursor.bytes(header.len() as u64)? != header {
            return Err(Error::Malformed("it is not for X-Wing, HKDF-SHA256 and AES-128-GCM"));
        }
        cursor.0.first_chunk().ok_or(Error::Truncated)
    }
}

/// Leaves in `bytes` the text of the chunks that begin at `at`.
fn open_chunks(mut cipher: Cipher, bytes: &mut Vec<u8>, mut at: usize) -> Result<(), Error> {
    let mut opened = 0;
    for _ in 0..FREE_CHUNKS + bytes.len() / BYTES_FOR_A_CHUNK {
        let mut cursor = Cursor(&bytes[at..]);
        let length = cursor.number()?;
        let start = bytes.len() - cursor.0.len();
        let (label, end) = match length {
            0 => (chunks::LAST, bytes.len()),
            _ => (&[][..], start + cursor.bytes(length)?.len()),
        };
        let text = chunks::open(&mut cipher, label, &mut bytes[start..end])?;
        bytes.copy_within(start..start + text, opened);
        (opened, at) = (opened + text, end);
        if length == 0 {
            bytes.truncate(opened);
            return Ok(());
        }
    }
    Err(Error::Malformed("it has too many chunks for its size"))
}

/// Moves the content to the front of `text`, which then serves as the body. Says too whether it asks for differences.
fn parse(mut text: Vec<u8>) -> Result<(Request, bool), Error> {
    let mut cursor = Cursor(&text);
    let has_length = match cursor.number()? {
        KNOWN_LENGTH => true,
        OPEN_LENGTH => false,
        _ => return Err(Error::Malformed("it holds no request in binary HTTP")),
    };
    let (method, _scheme, _authority) = (cursor.text()?, cursor.string()?, cursor.string()?);
    let target = cursor.text()?;
    // Empty sections at the end of a message may be left off.
    let headers = if cursor.0.is_empty() { Vec::new() } else { cursor.fields(has_length)? };
    let (mut at, mut content) = (text.len() - cursor.0.len(), 0);
    while at < text.len() || content > 0 {
        let mut cursor = Cursor(&text[at..]);
        let length = cursor.number()?;
        let length = cursor.bytes(length)?.len();
        at = text.len() - cursor.0.len();
        text.copy_within(at - length..at, content);
        content += length;
        if length == 0 || has_length {
            break;
        }
    }
    let mut cursor = Cursor(&text[at..]);
    let trailers = if cursor.0.is_empty() { Vec::new() } else { cursor.fields(has_length)? };
    let takes_differences = trailers.iter().any(|(name, value)| (&**name, &**value) == DIFFERENCES);
    check_padding(cursor.0)?;
    text.truncate(content);
    Ok((Request { method, target, headers, body: text }, takes_differences))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_chunk_may_be_empty() {
        for (early, last) in [(&b"text"[..], &b""[..]), (b"", b"text")] {
            let (mut cipher, mut sealed) = (Cipher::new([1; 16], [2; 12]), Vec::new());
            sealed.push((early.len() + crate::hpke::TAG_BYTES) as u8);
            cipher.seal(&[], early, &mut sealed);
            chunks::put_last(cipher, last, &mut sealed);
            let opened = open_chunks(Cipher::new([1; 16], [2; 12]), &mut sealed, 0);
            assert_eq!(opened.is_ok(), last.is_empty());
        }
    }
}
