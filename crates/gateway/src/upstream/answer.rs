//! A backend's reply as it arrives, unpacked if it is gzip or deflate.

use std::io::{self, Write};
use std::sync::Arc;

use flate2::write::{MultiGzDecoder, ZlibDecoder};
use tokio::time::Instant;

use super::link::Sent;
use super::mask::Mask;
use crate::http::{BackendHead, Body, Fault};
use crate::limits::{self, READ_BYTES};
use crate::load::holder::Memory;

const BAD_ENCODING: Fault = Fault::Malformed("its content encoding is broken");

/// A reply whose body is still to be read. Dropping it tells the backend to stop.
pub(crate) struct Answer {
    pub head: BackendHead,
    sent: Sent,
    /// Until the last byte has been unpacked.
    unpacker: Option<Box<Unpacker>>,
}

/// The gateway asks for no encoding, but some servers pack their replies all the same.
struct Unpacker {
    decoder: Decoder,
    packed: Vec<u8>,
}

enum Decoder {
    Gzip(MultiGzDecoder<Vec<u8>>),
    Deflate(ZlibDecoder<Vec<u8>>),
}

impl Decoder {
    fn of(coding: &[u8]) -> Option<Self> {
        match &coding.to_ascii_lowercase()[..] {
            b"gzip" | b"x-gzip" => Some(Self::Gzip(MultiGzDecoder::new(Vec::new()))),
            b"deflate" => Some(Self::Deflate(ZlibDecoder::new(Vec::new()))),
            _ => None,
        }
    }

    fn input(&mut self) -> &mut dyn Write {
        match self {
            Self::Gzip(decoder) => decoder,
            Self::Deflate(decoder) => decoder,
        }
    }

    fn output(&mut self) -> &mut Vec<u8> {
        match self {
            Self::Gzip(decoder) => decoder.get_mut(),
            Self::Deflate(decoder) => decoder.get_mut(),
        }
    }

    fn finish(&mut self) -> io::Result<()> {
        match self {
            Self::Gzip(decoder) => decoder.try_finish(),
            Self::Deflate(decoder) => decoder.try_finish(),
        }
    }
}

impl Answer {
    pub(super) fn new(mut head: BackendHead, sent: Sent) -> Self {
        let decoder = head.header("content-encoding").and_then(Decoder::of);
        let unpacker = decoder.filter(|_| !head.body.is_done()).map(|decoder| {
            head.headers.retain(|(name, _)| name != "content-encoding");
            Unpacker { decoder, packed: Vec::new() }.into()
        });
        let mask = &sent.server.0.backend.mask;
        head.headers.iter_mut().for_each(|(_, value)| _ = mask.answer(value.to_mut()));
        Self { head, sent, unpacker }
    }

    pub(super) fn into_parts(self) -> (BackendHead, Sent) {
        (self.head, self.sent)
    }

    /// Hides the key of the server that this came from.
    pub fn mask(&self) -> &Arc<Mask> {
        &self.sent.server.0.backend.mask
    }

    pub fn is_done(&self) -> bool {
        self.head.body.is_done() && self.unpacker.is_none()
    }

    /// The length of the body, if the backend has declared it.
    pub fn length(&self) -> Option<u64> {
        match self.head.body {
            Body::Length(bytes) if self.unpacker.is_none() => Some(bytes),
            _ => None,
        }
    }

    /// What unpacking takes of the gateway's memory.
    pub fn decoder_bytes(&self) -> usize {
        self.unpacker.as_ref().map_or(0, |_| limits::DECODER_BYTES)
    }

    /// How much can pile up in the gateway's memory while nobody reads it.
    pub fn unread_limit(&self) -> usize {
        self.sent.line.unread_limit()
    }

    /// The part of the body that has been read from the socket, without waiting.
    pub fn arrived(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        let packed = self.unpacker.as_mut().map_or(&mut data, |unpacker| &mut unpacker.packed);
        self.sent.line.take_body(&mut self.head.body, packed)?;
        self.unpack(&mut data)?;
        Ok(data)
    }

    /// The same, after one look at the socket.
    pub fn reached(&mut self) -> Result<Vec<u8>, Fault> {
        if !self.is_done() {
            self.sent.line.look();
        }
        self.arrived()
    }

    /// Waits for more of the body. It is empty only at the end.
    pub async fn next(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        self.append_to(&mut data).await?;
        Ok(data)
    }

    /// Reads on into `body` until the reply is whole, or `body` has `enough`.
    pub async fn collect(
        &mut self,
        body: &mut Vec<u8>,
        enough: usize,
        memory: &mut Memory,
    ) -> Result<(), Fault> {
        const LIMIT: usize = limits::REPLY_BYTES;
        while !self.is_done() && body.len() < enough {
            // All at once if the length is known, so that no two replies wait on each other's half.
            let left = self.length().map(|left| left.min(LIMIT as u64 + 1) as usize);
            let ahead = left.unwrap_or(body.len().min(2 * READ_BYTES)).min(enough - body.len());
            if body.len() + ahead.min(left.unwrap_or(0)) > LIMIT {
                return Err(Fault::TooLarge { what: "the reply, in bytes,", limit: LIMIT });
            }
            if !memory.reserve(body, ahead, LIMIT).await {
                return Err(Fault::NoRoom);
            }
            let before = body.len();
            self.append_to(body).await?;
            memory.set(body.capacity());
            if !self.is_done() && body.len() >= READ_BYTES {
                memory.holder().turn_to_move(body.len() - before).await;
            }
        }
        Ok(())
    }

    async fn append_to(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        let (before, deadline) = (data.len(), Instant::now() + limits::BACKEND_TIME);
        while data.len() == before && !self.is_done() {
            let (line, body) = (&mut self.sent.line, &mut self.head.body);
            match &mut self.unpacker {
                None => line.read_body(body, data, deadline).await?,
                Some(unpacker) if unpacker.packed.is_empty() => {
                    line.read_body(body, &mut unpacker.packed, deadline).await?;
                }
                // No socket is read, so nothing else would let the thread's other calls run.
                Some(_) => tokio::task::yield_now().await,
            }
            self.unpack(data)?;
        }
        Ok(())
    }

    /// Stops after about one read's worth, since a few bytes can stand for a great many.
    fn unpack(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        let Some(Unpacker { decoder, packed }) = self.unpacker.as_deref_mut() else {
            return Ok(());
        };
        let mut rest = &packed[..];
        while !rest.is_empty() && decoder.output().len() < READ_BYTES / 2 {
            let used = decoder.input().write(rest).ok().filter(|used| *used > 0);
            rest = &rest[used.ok_or(BAD_ENCODING)?..];
        }
        *packed = rest.to_vec();
        let is_over = packed.is_empty() && self.head.body.is_done();
        if is_over { decoder.finish() } else { decoder.input().flush() }
            .map_err(|_| BAD_ENCODING)?;
        data.extend(std::mem::take(decoder.output()));
        self.unpacker.take_if(|_| is_over);
        Ok(())
    }
}
