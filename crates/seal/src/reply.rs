//! A reply: sealed piece by piece by a gateway, and opened as it arrives by a wallet.

use crate::binary::{Cursor, Field, check_padding, put_fields, put_number, put_string};
use crate::hpke::{Cipher, REPLY_NONCE_BYTES, ReplySecret};
use crate::padding::{Pieces, WIDEST_ONE, reply_size};
use crate::{Error, chunks};

const OPEN_LENGTH: u64 = 3;
/// The most that a reader holds without being able to pass any of it on.
const HELD_BYTES: usize = 64 << 10;

/// Seals one reply: [`ReplyWriter::head`], any number of [`ReplyWriter::piece`], and
/// [`ReplyWriter::end`]. The bytes that those return make up the message.
pub struct ReplyWriter {
    cipher: Cipher,
    /// Until the first bytes leave.
    nonce: Option<[u8; REPLY_NONCE_BYTES]>,
    /// The head, which leaves with the first piece.
    text: Vec<u8>,
    pieces: Pieces,
    has_ended_its_body: bool,
}

impl ReplyWriter {
    pub(crate) fn new(secret: &ReplySecret) -> Self {
        let nonce = rand::random();
        let (text, pieces) = Default::default();
        Self {
            cipher: secret.cipher(&nonce),
            nonce: Some(nonce),
            text,
            pieces,
            has_ended_its_body: false,
        }
    }

    pub fn head<'a>(
        &mut self,
        status: u16,
        headers: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) {
        self.text.reserve(reply_size(0));
        self.text.push(OPEN_LENGTH as u8);
        put_number(&mut self.text, status.into());
        put_fields(&mut self.text, headers);
    }

    /// The next part of the body, padded so that its size does not show the length of a token.
    pub fn piece(&mut self, piece: &[u8]) -> Vec<u8> {
        let mut sealed = Vec::new();
        self.piece_into(piece, &mut Vec::new(), &mut sealed);
        sealed
    }

    /// As [`Self::piece`], appended to `sealed`. `padded` is room to work in, and is left empty.
    pub fn piece_into(&mut self, piece: &[u8], padded: &mut Vec<u8>, sealed: &mut Vec<u8>) {
        assert!(piece.is_empty() || !self.has_ended_its_body, "it would be read as trailers");
        if let Some(nonce) = self.nonce.take() {
            sealed.extend_from_slice(&nonce);
            *padded = std::mem::take(&mut self.text);
        }
        self.pieces.put(piece, padded);
        chunks::put(&mut self.cipher, padded, sealed);
        padded.clear();
    }

    /// Says that the body is whole, while its trailers are still to come.
    pub fn end_body(&mut self) -> Vec<u8> {
        let mut sealed = self.piece(&[]);
        if !std::mem::replace(&mut self.has_ended_its_body, true) {
            chunks::put(&mut self.cipher, &[0], &mut sealed);
        }
        sealed
    }

    /// The last part of the body, which may be all of it, and the trailers.
    pub fn end<'a>(
        mut self,
        piece: &[u8],
        trailers: impl IntoIterator<Item = (&'a str, &'a [u8])>,
    ) -> Vec<u8> {
        let mut sealed = self.beginning();
        self.text.reserve(reply_size(piece.len()));
        if !piece.is_empty() {
            assert!(!self.has_ended_its_body, "it would be read as trailers");
            put_string(&mut self.text, piece);
        }
        self.text.extend((!self.has_ended_its_body).then_some(0));
        put_fields(&mut self.text, trailers);
        self.text.resize(reply_size(self.text.len()), 0);
        chunks::put_last(self.cipher, &self.text, &mut sealed);
        sealed
    }

    fn beginning(&mut self) -> Vec<u8> {
        self.nonce.take().map(Vec::from).unwrap_or_default()
    }
}

/// What a [`ReplyReader`] has found, in this order. All of it is authentic.
#[derive(Clone, PartialEq, Eq)]
pub enum Part {
    Head {
        status: u16,
        headers: Vec<Field>,
    },
    /// Some of the body. It is never empty.
    Body(Vec<u8>),
    /// The reply is whole. Only [`ReplyReader::finish`] gives this.
    End {
        trailers: Vec<Field>,
    },
}

/// Opens the reply to one request. After an error it is of no further use.
pub struct ReplyReader {
    secret: ReplySecret,
    /// Once the nonce has come.
    cipher: Option<Cipher>,
    sealed: Vec<u8>,
    text: Vec<u8>,
    next: Next,
}

/// Where the reader is in the opened text.
enum Next {
    Head,
    Length,
    Content(u64),
    Trailers,
    Padding(Vec<Field>),
}

impl ReplyReader {
    pub(crate) fn new(secret: ReplySecret) -> Self {
        Self { secret, cipher: None, sealed: Vec::new(), text: Vec::new(), next: Next::Head }
    }

    /// Takes the next bytes of the message, however they were split.
    pub fn feed(&mut self, bytes: &[u8]) -> Result<Vec<Part>, Error> {
        self.sealed.extend_from_slice(bytes);
        let mut at = 0;
        if self.cipher.is_none() {
            self.cipher = self.sealed.first_chunk().map(|nonce| self.secret.cipher(nonce));
            at = REPLY_NONCE_BYTES;
        }
        let Some(cipher) = &mut self.cipher else { return Ok(Vec::new()) };
        loop {
            let mut cursor = Cursor(&self.sealed[at..]);
            let Ok(length @ 1..) = cursor.number() else { break };
            let Ok(length) = cursor.bytes(length).map(<[u8]>::len) else { break };
            at = self.sealed.len() - cursor.0.len();
            let chunk = &mut self.sealed[at - length..at];
            let text = chunks::open(cipher, &[], chunk)?;
            self.text.extend_from_slice(&chunk[..text]);
        }
        self.sealed.drain(..at);
        let parts = self.parse()?;
        if self.sealed.len().max(self.text.len()) > HELD_BYTES {
            return Err(Error::Malformed("a chunk or a head is too long"));
        }
        Ok(parts)
    }

    /// Whether all of the body has been given, whatever becomes of the trailers.
    pub fn has_the_body(&self) -> bool {
        matches!(self.next, Next::Trailers | Next::Padding(_))
    }

    /// Call it when the message has ended. The last chunk, which for a short reply is all of it, can
    /// be opened only then.
    pub fn finish(mut self) -> Result<Vec<Part>, Error> {
        let mut cursor = Cursor(&self.sealed);
        let (Some(cipher), 0) = (&mut self.cipher, cursor.number()?) else {
            return Err(Error::Truncated);
        };
        let start = self.sealed.len() - cursor.0.len();
        let text = chunks::open(cipher, chunks::LAST, &mut self.sealed[start..])?;
        self.text.extend_from_slice(&self.sealed[start..start + text]);
        let mut parts = self.parse()?;
        let Next::Padding(trailers) = self.next else { return Err(Error::Truncated) };
        parts.push(Part::End { trailers });
        Ok(parts)
    }

    fn parse(&mut self) -> Result<Vec<Part>, Error> {
        let (mut parts, mut body, mut rest) = (Vec::new(), Vec::new(), &self.text[..]);
        while !rest.is_empty() {
            if let (Next::Length, Some([byte, more @ ..])) =
                (&self.next, rest.strip_prefix(&WIDEST_ONE))
            {
                body.reserve(rest.len());
                body.push(*byte);
                rest = more;
                continue;
            }
            let mut cursor = Cursor(rest);
            match self.next.read(&mut cursor, &mut parts, &mut body) {
                Ok(()) => rest = cursor.0,
                Err(Error::Truncated) => break,
                Err(error) => return Err(error),
            }
        }
        self.text.drain(..self.text.len() - rest.len());
        parts.extend((!body.is_empty()).then_some(Part::Body(body)));
        Ok(parts)
    }
}

impl Next {
    /// Takes one step, or none if it fails.
    fn read(
        &mut self,
        cursor: &mut Cursor,
        parts: &mut Vec<Part>,
        body: &mut Vec<u8>,
    ) -> Result<(), Error> {
        *self = match *self {
            Self::Head => {
                let (OPEN_LENGTH, status @ 200..600) = (cursor.number()?, cursor.number()?) else {
                    return Err(Error::Malformed("it does not begin as a gateway's reply does"));
                };
                parts.push(Part::Head { status: status as u16, headers: cursor.fields(false)? });
                Self::Length
            }
            Self::Length => match cursor.number()? {
                0 => Self::Trailers,
                length => Self::Content(length),
            },
            Self::Content(left) => {
                let taken = left.min(cursor.0.len() as u64);
                body.extend_from_slice(cursor.bytes(taken)?);
                if taken == left { Self::Length } else { Self::Content(left - taken) }
            }
            Self::Trailers => Self::Padding(cursor.fields(false)?),
            Self::Padding(_) => return check_padding(std::mem::take(&mut cursor.0)),
        };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hpke::{Schedule, TAG_BYTES};

    #[test]
    fn a_body_is_known_to_be_whole_before_its_trailers_and_not_before_its_end() {
        let secret = || Schedule::new(1).derive(&[3; 32].into(), &[4]).1;
        let (mut writer, mut reader) = (ReplyWriter::new(&secret()), ReplyReader::new(secret()));
        writer.head(200, []);
        let parts = reader.feed(&writer.piece(b"all")).unwrap();
        assert!(parts[1] == Part::Body(b"all".into()) && !reader.has_the_body());
        assert!(reader.feed(&writer.end_body()).unwrap().is_empty() && reader.has_the_body());
        reader.feed(&writer.end(&[], [("a", &b"b"[..])])).unwrap();
        assert!(
            reader.finish().unwrap() == [Part::End { trailers: vec![("a".into(), b"b".into())] }]
        );
    }

    #[test]
    fn an_empty_chunk_before_the_last_is_refused() {
        let secret = || Schedule::new(1).derive(&[3; 32].into(), &[4]).1;
        let mut writer = ReplyWriter::new(&secret());
        let mut sealed = writer.beginning();
        sealed.push(TAG_BYTES as u8);
        writer.cipher.seal(&[], &[], &mut sealed);
        assert!(matches!(ReplyReader::new(secret()).feed(&sealed), Err(Error::Malformed(_))));
    }
}
