//! A backend's reply as it arrives, unpacked if it is packed.

use std::sync::Arc;

use quietmeter_meter::Label;
use tokio::time::Instant;

use super::line::Line;
use super::link::Sent;
use super::mask::Mask;
use super::tagging::Tagged;
use super::unpack::{self, Unpacker};
use super::{Name, Pool, Tagging, Wanted};
use crate::http::{BackendHead, Body, Comments, Fault};
use crate::limits::{self, READ_BYTES};
use crate::load::holder::Memory;

/// A reply whose body is still to be read. Dropping it tells the backend to stop.
pub(crate) struct BackendReply {
    pub head: BackendHead,
    /// It has a `Content-Encoding` that the gateway does not know.
    pub is_unreadable: bool,
    /// Its body does not show its own end, so a dead TLS server must not pass for that.
    pub needs_its_close: bool,
    sent: Sent,
    /// Until the last byte has been unpacked.
    unpacker: Option<Box<Unpacker>>,
    tagged: Option<Box<Tagged>>,
    /// If its caller will read it as events.
    comments: Option<Comments>,
}

impl BackendReply {
    pub(super) fn new(mut head: BackendHead, sent: Sent) -> Self {
        let lines = head.headers.iter().filter(|(name, _)| name == "content-encoding");
        let codings = unpack::codings(lines.filter(|_| !head.body.is_done()).map(|(_, it)| &**it));
        let unpacker = Unpacker::of(&codings);
        let is_unreadable = unpacker.is_none() && !codings.is_empty();
        if unpacker.is_some() {
            head.headers.retain(|(name, _)| name != "content-encoding");
        }
        let mask = &sent.server.0.backend.mask;
        head.headers.iter_mut().for_each(|(_, value)| _ = mask.answer(value.to_mut()));
        let label = Label::of(head.header("content-type").unwrap_or_default());
        let comments = (label == Label::Stream && !is_unreadable).then(Comments::default);
        Self { head, is_unreadable, needs_its_close: false, sent, unpacker, tagged: None, comments }
    }

    /// Before any of it is read: its caller will read it as events, whatever its label says.
    pub fn take_for_events(&mut self) {
        self.comments.get_or_insert_default();
    }

    /// From now on its ids say which server made them.
    pub fn tag(&mut self, tagging: Tagging) {
        let tagged = tagging.begin(self.server(), &mut self.head.headers);
        let label = Label::of(self.head.header("content-type").unwrap_or_default());
        self.tagged = (tagged.reads_bodies() && label != Label::Media && !self.is_unreadable)
            .then(|| tagged.into());
    }

    /// Its caller has the whole answer, so the next turn does not overlap it, whenever the backend ends it.
    pub fn leave_crowd(&mut self) {
        self.sent.server.1 = None;
    }

    /// Whether tags may make the body longer than the backend has declared.
    pub fn may_grow(&self) -> bool {
        self.tagged.is_some()
    }

    pub fn server(&self) -> Name {
        self.sent.server.0.name
    }

    /// See [`Pool::turns_elsewhere`].
    pub fn turns_elsewhere(&self, pool: &Pool, wanted: Wanted) -> bool {
        pool.turns_elsewhere(wanted, (self.server(), self.head.status), |it| self.head.header(it))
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
        self.unpacker.as_ref().map_or(0, |unpacker| unpacker.bytes())
    }

    /// What has piled up in the gateway's memory while nobody reads it. The task is woken if it grows.
    pub fn watch_unread(&mut self, cx: &std::task::Context) -> usize {
        self.sent.line.watch_unread(cx)
    }

    /// Whether its end can be told from its other bytes without reading them: by a tap, or when it is hushed.
    pub fn signals_its_end(&self) -> bool {
        match &self.sent.line {
            Line::Own(wire) => !self.head.keep_alive && self.unpacker.is_none() && wire.is_plain(),
            _ => true,
        }
    }

    /// As [`crate::http::Wire::hush`], if its connection closes behind it. True if that was done.
    pub fn hush(&self, is_hushed: bool) -> bool {
        matches!(&self.sent.line, Line::Own(wire) if self.signals_its_end() && wire.hush(is_hushed))
    }

    /// While it is hushed: appends whatever has come, as [`Self::append_raw`] would.
    pub fn fetch(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        if let Line::Own(wire) = &mut self.sent.line {
            wire.fetch();
        }
        self.sent.line.take_body(&mut self.head.body, data)
    }

    /// Tells `tap` of its frames, if it comes in HTTP/2.
    pub fn tap(&mut self, tap: Arc<dyn quietmeter_mux::Tap>) {
        if let Line::Shared(shared) = &mut self.sent.line {
            shared.stream.tap(tap);
        }
    }

    /// The memory that reading a piece touches, beside its own.
    pub fn spans(&mut self) -> [quietmeter_mux::Span; 3] {
        self.sent.line.spans()
    }

    /// The part of the body that has been read from the socket, without waiting.
    pub fn arrived(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        let packed = self.unpacker.as_mut().map_or(&mut data, |unpacker| &mut unpacker.packed);
        self.sent.line.take_body(&mut self.head.body, packed)?;
        self.unpack(&mut data)?;
        self.dress(&mut data, 0);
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

    /// Whether the backend has yet to end a reply whose body is whole.
    pub fn has_trailers_to_come(&self) -> bool {
        self.sent.line.is_open()
    }

    /// Whether it has neither a length nor chunks nor frames, and so no trailers.
    pub fn ends_with_its_connection(&self) -> bool {
        matches!((&self.sent.line, &self.head.body), (Line::Own(_), Body::UntilClose))
    }

    /// After the body: the trailer in which the backend reports the units that the call used.
    pub async fn units_trailer(&mut self) -> Result<Option<Vec<u8>>, Fault> {
        self.sent.line.units_trailer().await
    }

    /// Reads on into `body` until the reply is whole, or `body` has `enough`.
    pub async fn collect(
        &mut self,
        body: &mut Vec<u8>,
        enough: usize,
        memory: &mut Memory,
    ) -> Result<(), Fault> {
        const LIMIT: usize = limits::REPLY_BYTES;
        let mut decoder = memory.holder().memory();
        while !self.is_done() && body.len() < enough {
            decoder.set(self.decoder_bytes());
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

    /// As [`Self::next`], into a buffer that is used again. Dropping the future loses nothing.
    pub async fn append_to(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        let before = data.len();
        self.append_raw(data, Instant::now() + limits::BACKEND_TIME).await?;
        self.dress(data, before);
        Ok(())
    }

    /// The same, for bytes that have yet to be [dressed](Self::dress).
    pub async fn append_raw(&mut self, data: &mut Vec<u8>, deadline: Instant) -> Result<(), Fault> {
        let before = data.len();
        while data.len() == before && !self.is_done() {
            let (line, body) = (&mut self.sent.line, &mut self.head.body);
            match &mut self.unpacker {
                None => line.read_body(body, data, deadline).await?,
                Some(unpacker) if unpacker.is_hungry() => {
                    line.read_body(body, &mut unpacker.packed, deadline).await?;
                }
                // No socket is read, so nothing else would let the thread's other calls run.
                Some(_) => tokio::task::yield_now().await,
            }
            self.unpack(data)?;
        }
        if self.needs_its_close
            && matches!(&self.sent.line, Line::Own(wire) if wire.has_closed_abruptly)
            && self.is_done()
        {
            return Err(Fault::Malformed("it has no length, and its TLS had no close_notify"));
        }
        Ok(())
    }

    /// Tags the ids and spoils the comments in its next bytes, which begin at `from`.
    pub fn dress(&mut self, data: &mut Vec<u8>, from: usize) {
        self.tagged.iter_mut().for_each(|it| it.feed(data, from));
        self.comments.iter_mut().for_each(|it| it.spoil(&mut data[from..]));
    }

    /// Whether its frames are its body as it stands, so that a tap may take them.
    pub fn comes_in_frames(&self) -> bool {
        let is_open_ended = !matches!(self.head.body, Body::Length(_));
        matches!(self.sent.line, Line::Shared(_)) && self.unpacker.is_none() && is_open_ended
    }

    fn unpack(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        if let Some(unpacker) = &mut self.unpacker
            && unpacker.unpack(data, self.head.body.is_done())?
        {
            self.unpacker = None;
        }
        Ok(())
    }
}
