//! A backend's reply as it arrives, unpacked if it is packed.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::{OptionFuture, join};
use quietmeter_meter::Label;
use tokio::task::unconstrained;
use tokio::time::Instant;

use super::line::Line;
use super::link::Sent;
use super::mask::Mask;
use super::spill::Spill;
use super::tagging::Tagged;
use super::unpack::{self, Unpacker};
use super::{Ahead, Name, Pool, Tagging, Wanted};
use crate::cause::Cause;
use crate::http::{BackendHead, Body, Comments, Fault};
use crate::limits::{self, READ_BYTES};
use crate::load::budget::Jam;
use crate::load::holder::{Holder, Memory};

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
    /// Once its call has had to [wait](Self::bide).
    spill: Option<Box<Spill>>,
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
        let (needs_its_close, tagged, spill) = Default::default();
        Self { head, is_unreadable, needs_its_close, sent, unpacker, tagged, comments, spill }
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

    /// Whether all of it has been given out.
    pub fn is_done(&self) -> bool {
        self.has_all_come() && !self.is_behind()
    }

    fn has_all_come(&self) -> bool {
        self.head.body.is_done() && self.unpacker.is_none()
    }

    /// Whether its next bytes come from its spill.
    pub fn is_behind(&self) -> bool {
        self.spill.as_ref().is_some_and(|it| !it.is_empty())
    }

    pub(super) fn spilled_bytes(&self) -> usize {
        self.spill.as_ref().map_or(0, |it| it.bytes())
    }

    /// Whose fault it is that it has ended in this `fault`.
    pub fn blame(&self, fault: Fault) -> Cause {
        match fault {
            Fault::NoRoom | Fault::Disk => Cause::Gateway,
            _ => self.spill.as_ref().and_then(|it| it.suspect()).unwrap_or(Cause::Backend),
        }
    }

    /// Whether its caller has at some time stood still beyond its spill.
    pub fn was_held_up(&self) -> bool {
        self.spill.as_ref().is_some_and(|it| it.was_outlasted)
    }

    /// Cancels it for a caller that has left. Had it been bound to break off, this says by whose fault.
    pub async fn cancel(self) -> Option<Cause> {
        let (fault, blame) =
            (self.spill.as_ref().and_then(|it| it.fault), self.blame(Fault::Broken));
        match fault {
            Some(fault) => Some(self.blame(fault)),
            None => (!self.has_all_come() && self.sent.cancel_its_reply().await).then_some(blame),
        }
    }

    /// Reads on into its spill until it has ended. The error says whose fault it is that the backend must wait.
    pub(super) async fn read_ahead(&mut self, holder: &Holder, to: Ahead<'_>) -> Result<(), Cause> {
        let is_over = |it: &mut Self| it.has_all_come() || it.spill(holder).fault.is_some();
        let space = match to {
            Ahead::Disk(space) => space,
            Ahead::Nowhere(cause) => return is_over(self).then_some(()).ok_or(cause),
        };
        loop {
            let turn = space.short_turn().await;
            let was_over = is_over(self);
            match self.spill(holder).make_room(space, was_over).await {
                _ if was_over => return Ok(()),
                room => room?,
            }
            if unconstrained(self.read_into_its_spill(holder)).now_or_never().is_some() {
                _ = self.spill(holder).make_room(space, false).await;
            } else {
                drop(turn);
                self.read_into_its_spill(holder).await;
            }
        }
    }

    async fn read_into_its_spill(&mut self, holder: &Holder) {
        let mut data = Vec::new();
        match self.read(&mut data, Instant::now() + limits::BACKEND_TIME).await {
            Ok(()) => self.spill(holder).push(&data),
            Err(fault) => self.spill(holder).fault = Some(fault),
        }
    }

    pub(super) fn held_up_by(&mut self, cause: Cause, holder: &Holder) {
        self.spill(holder).held_up_by(cause);
    }

    /// Lets go of what has piled up unread, and so breaks off behind what has been read.
    pub(super) fn abandon(&mut self, holder: &Holder) {
        if let Line::Shared(shared) = &mut self.sent.line {
            shared.stream.discard();
            self.spill(holder).fault = Some(Fault::NoRoom);
        }
        holder.has_let_go();
    }

    fn spill(&mut self, holder: &Holder) -> &mut Spill {
        self.spill.get_or_insert_with(|| Spill::new(holder.memory()).into())
    }

    /// How much of the body has yet to be given out, if the backend has declared its length.
    pub fn length(&self) -> Option<u64> {
        match self.head.body {
            Body::Length(bytes) if self.unpacker.is_none() => {
                Some(bytes + self.spilled_bytes() as u64)
            }
            _ => None,
        }
    }

    /// What unpacking takes of the gateway's memory.
    pub fn decoder_bytes(&self) -> usize {
        self.unpacker.as_ref().map_or(0, |unpacker| unpacker.bytes())
    }

    /// What has piled up in the gateway's memory while nobody reads it. The task is woken if it grows.
    pub(super) fn watch_unread(&mut self, cx: &std::task::Context) -> usize {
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
        if self.is_behind() {
            return Ok(data);
        }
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

    /// Reads on into `body` until the reply is whole, or `body` has `enough`. It may wait for memory `on` a disk,
    /// and `jam` is told if that takes long.
    pub async fn collect(
        &mut self,
        body: &mut Vec<u8>,
        enough: usize,
        (memory, on, jam): (&mut Memory, Ahead<'_>, Option<&Jam>),
    ) -> Result<(), Fault> {
        const LIMIT: usize = limits::REPLY_BYTES;
        let (holder, mut decoder) = (memory.holder().clone(), memory.holder().memory());
        while !self.is_done() && body.len() < enough {
            decoder.set(self.decoder_bytes());
            // All at once if the length is known, so that no two replies wait on each other's half.
            let left = self.length().map(|left| left.min(LIMIT as u64 + 1) as usize);
            let ahead =
                left.unwrap_or_else(|| self.likely_next(body.len())).min(enough - body.len());
            if body.len() + ahead.min(left.unwrap_or(0)) > LIMIT {
                return Err(Fault::TooLarge { what: "the reply, in bytes,", limit: LIMIT });
            }
            let waiting = async {
                // The wait is the gateway's own, whoever its caller is.
                let on = on.space().map_or(Ahead::Nowhere(Cause::Gateway), Ahead::Disk);
                Box::pin(join(self.bide(&holder, on), OptionFuture::from(jam.map(Jam::wait))))
                    .await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                fits = memory.reserve(body, ahead, LIMIT) => fits.then_some(()).ok_or(Fault::NoRoom)?,
                () = waiting => {}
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

    /// The room that is needed to read on, after so many bytes of a body of unknown length.
    fn likely_next(&self, bytes: usize) -> usize {
        let Line::Shared(shared) = &self.sent.line else { return bytes.min(2 * READ_BYTES) };
        match bytes + shared.stream.unread() {
            // Reading this opens its whole window.
            come if come >= limits::OPENING_WINDOW as usize / 2 => {
                limits::MULTIPLEXING.window as usize
            }
            _ => bytes,
        }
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
        match self.spill.as_mut().filter(|it| !it.is_empty()) {
            Some(spill) => Box::pin(spill.pop(data)).await,
            None => self.read(data, deadline).await,
        }
    }

    async fn read(&mut self, data: &mut Vec<u8>, deadline: Instant) -> Result<(), Fault> {
        let before = data.len();
        while data.len() == before && !self.has_all_come() {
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
        self.spill.iter_mut().for_each(|it| it.has_sent(data.len() - before));
        if self.needs_its_close
            && matches!(&self.sent.line, Line::Own(wire) if wire.has_closed_abruptly)
            && self.has_all_come()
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
