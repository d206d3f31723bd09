//! A reply: sealed piece by piece by a gateway, and opened as it arrives by a wallet.

use crate::binary::{Cursor, Field, check_padding, put_fields, put_number, put_string};
use crate::differences::{Decoder, Folded, put_bytes};
use crate::hpke::{Cipher, REPLY_NONCE_BYTES, ReplySecret};
use crate::padding::{Pieces, SHRINKING, SHRUNK_PIECE_BYTES, Shrunk, WIDEST_ONE, reply_size};
use crate::{Error, chunks};

const OPEN_LENGTH: u64 = 3;
/// In place of that, for a reply whose content is [differences](crate::differences). Binary HTTP has no such kind.
const DIFFERENCES: u64 = 35;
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
    /// If its request has asked for differences, and from its head on only for an event stream.
    shrunk: Option<Shrunk>,
    has_ended_its_body: bool,
}

impl ReplyWriter {
    pub(crate) fn new(secret: &ReplySecret, takes_differences: bool) -> Self {
        let nonce = rand::random();
        let (text, pieces) = Default::default();
        Self {
            cipher: secret.cipher(&nonce),
            nonce: Some(nonce),
            text,
            pieces,
            shrunk: takes_differences.then(Shrunk::default),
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
        let mut is_events = false;
        let headers = headers.into_iter().inspect(|(name, value)| {
            is_events |= *name == "content-type" && value.starts_with(b"text/event-stream");
        });
        put_fields(&mut self.text, headers);
        self.shrunk.take_if(|_| !is_events);
        self.shrunk.is_some().then(|| self.text[0] = DIFFERENCES as u8);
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
        match &mut self.shrunk {
            Some(shrunk) => shrunk.put(piece, &mut self.pieces, padded),
            None => self.pieces.put(piece, padded),
        }
        chunks::put(&mut self.cipher, padded, sealed);
        padded.clear();
    }

    /// As [`Self::piece_into`] for the same events.
    pub fn folded_into(&mut self, events: Folded, padded: &mut Vec<u8>, sealed: &mut Vec<u8>) {
        if let Some(shrunk) = &mut self.shrunk
            && shrunk.encoder.is_at(events.form)
            && (1..=SHRUNK_PIECE_BYTES).contains(&events.length)
            && events.code.len() <= events.length
            && !self.has_ended_its_body
        {
            shrunk.put_folded(events, &mut self.pieces, padded);
            chunks::put(&mut self.cipher, padded, sealed);
            return padded.clear();
        }
        self.piece_into(&events.unfold(), padded, sealed);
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
            if self.shrunk.is_some() {
                let mut code = Vec::new();
                put_bytes(piece, &mut code);
                put_string(&mut self.text, &code);
            } else {
                put_string(&mut self.text, piece);
            }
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
    /// If its content is differences.
    decoder: Option<Box<Decoder>>,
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
        let (cipher, sealed, text, decoder) = Default::default();
        Self { secret, cipher, sealed, text, next: Next::Head, decoder }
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
            match self.next.read(&mut cursor, &mut parts, &mut body, &mut self.decoder) {
                Ok(()) => rest = cursor.0,
                Err(Error::Truncated) => break,
                Err(error) => return Err(error),
            }
        }
        self.text.drain(..self.text.len() - rest.len());
        if let Some(decoder) = &mut self.decoder {
            // A piece's padding, which follows its code, may have yet to come.
            let (code, most) =
                (std::mem::take(&mut body), |it| SHRINKING * it + SHRUNK_PIECE_BYTES);
            body.reserve(SHRINKING * code.len().min(HELD_BYTES));
            decoder.feed(&code, &mut body, most(code.len()))?;
            if !decoder.is_between_records() && self.has_the_body() {
                return Err(Error::Malformed("its differences end too soon"));
            }
        }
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
        decoder: &mut Option<Box<Decoder>>,
    ) -> Result<(), Error> {
        *self = match *self {
            Self::Head => {
                let (kind @ (OPEN_LENGTH | DIFFERENCES), status @ 200..600) =
                    (cursor.number()?, cursor.number()?)
                else {
                    return Err(Error::Malformed("it does not begin as a gateway's reply does"));
                };
                parts.push(Part::Head { status: status as u16, headers: cursor.fields(false)? });
                *decoder = (kind == DIFFERENCES).then(Box::default);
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
        let (mut writer, mut reader) =
            (ReplyWriter::new(&secret(), true), ReplyReader::new(secret()));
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
        let mut writer = ReplyWriter::new(&secret(), true);
        let mut sealed = writer.beginning();
        sealed.push(TAG_BYTES as u8);
        writer.cipher.seal(&[], &[], &mut sealed);
        assert!(matches!(ReplyReader::new(secret()).feed(&sealed), Err(Error::Malformed(_))));
    }
}
