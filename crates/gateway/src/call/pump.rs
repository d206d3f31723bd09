//! What happens to each piece of a steady stream: it is metered, masked, kept, padded and sealed.
//!
//! That is under a microsecond of work, and waking the stream's task for it costs many times more. So
//! the task lends a [`Pump`] to its thread's [clock](super::gather), which runs many in a row with one
//! set of buffers. Anything unusual halts the pump and goes back to the task, so settling has one path.

use std::pin::pin;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use quietmeter_confine::confined;
use quietmeter_meter::{Flow, StreamMeter};
use quietmeter_mux::Span;
use tokio::time::Instant;

use super::fold::{Fold, Shown, last_event};
use crate::exchange::{Outlet, Sealing};
use crate::http::Fault;
use crate::limits::{
    BACKEND_TIME, FOOTPRINT_PIECES, GATHERED_BYTES, UNCOUNTED_BYTES, UNFOLDED_PIECES,
};
use crate::rows::FirstLink;
use crate::upstream::BackendReply;

/// A model's stream, and what it has cost so far.
pub struct Metered {
    pub answer: BackendReply,
    pub meter: StreamMeter,
}

impl Metered {
    /// Appends to `events` what the caller may see of `data`. No socket or clock is involved.
    pub fn take(&mut self, data: &[u8], events: &mut Vec<u8>) -> Flow {
        let flow = self.meter.feed(data, events);
        events.extend_from_slice(self.meter.heartbeat());
        self.answer.mask().answer(events);
        flow
    }
}

/// All that a piece touches.
pub struct Pump {
    pub stream: Box<Metered>,
    pub row: Option<FirstLink>,
    /// `None` once the call has lost its first link, and writes to its row alone.
    pub outlet: Option<Outlet>,
    /// While its events are folded.
    shown: Option<Shown>,
    /// So many more pieces pass before folding is tried again.
    unfolded: u8,
    is_hushed: bool,
    /// When its backend last sent something.
    heard: Instant,
    /// Where the rest of that lay so many pieces ago.
    footprint: ([Span; 8], u8),
}

/// A piece at each of its steps.
#[derive(Default)]
pub struct Buffers {
    code: Vec<u8>,
    data: Vec<u8>,
    /// The last event of `data`, as the backend wrote it.
    last: Vec<u8>,
    events: Vec<u8>,
    sealing: Sealing,
}

/// How far a piece has come.
pub enum Piece {
    Read(Result<Vec<u8>, Fault>),
    Metered(Vec<u8>, Flow),
    /// Nothing of the pump can be used any more.
    Panicked,
}

impl Piece {
    /// All that there was has been passed on.
    pub const NONE: Self = Self::Metered(Vec::new(), Flow::More);
}

impl Pump {
    pub fn new(stream: Box<Metered>, row: Option<FirstLink>, outlet: Option<Outlet>) -> Self {
        let (shown, unfolded, is_hushed, footprint) = Default::default();
        Self { stream, row, outlet, shown, unfolded, is_hushed, heard: Instant::now(), footprint }
    }

    /// A backend in HTTP/1.1 has a socket for each stream, and hearing of an event there costs as much as reading
    /// it. While a pump is *hushed*, it hears only of the end, and each [`Self::poll`] fetches what has come.
    pub fn hush(&mut self, is_wanted: bool) {
        if is_wanted != self.is_hushed {
            self.is_hushed = self.stream.answer.hush(is_wanted) && is_wanted;
        }
    }

    pub fn heard(&self) -> Instant {
        self.heard
    }

    pub fn is_hushed(&self) -> bool {
        self.is_hushed
    }

    /// Has the processor fetch what the next piece will touch.
    pub fn prefetch(&self) {
        Span::of(&*self.stream).prefetch();
        self.footprint.0.iter().for_each(|span| span.prefetch());
    }

    /// Call it after a piece, while all is at hand.
    pub fn note_footprint(&mut self) {
        let (spans, pieces) = &mut self.footprint;
        if *pieces == 0 {
            spans[..3].copy_from_slice(&match &self.shown {
                Some(shown) => [Span::at(&*shown.form, 1), Span::default(), Span::default()],
                // That gives it a buffer, which one that is about to be folded would never use.
                None if self.unfolded > 0 => self.stream.answer.spans(),
                None => Default::default(),
            });
            spans[3..7]
                .copy_from_slice(&self.row.as_ref().map(FirstLink::spans).unwrap_or_default());
            spans[7] = self.outlet.as_ref().map(|it| it.spout.span()).unwrap_or_default();
        }
        *pieces = (*pieces + 1) % FOOTPRINT_PIECES;
    }

    /// Passes on what has been folded, and with a `cx` what else has arrived. An error is what the task has to go on with.
    pub fn poll(
        &mut self,
        cx: Option<&mut Context>,
        fold: &Mutex<Fold>,
        buffers: &mut Buffers,
        now: Instant,
        may_wait: bool,
    ) -> Poll<Result<(), Piece>> {
        let step = || {
            let Buffers { code, data, .. } = buffers;
            fold.lock().drain(code);
            (!code.is_empty()).then(|| self.heard = now);
            let answer = &mut self.stream.answer;
            let read = match cx {
                _ if self.is_hushed => Some(answer.fetch(data))
                    .filter(|it| it.is_err() || !data.is_empty() || answer.is_done())
                    .map(Poll::Ready),
                cx => {
                    cx.map(|cx| pin!(answer.append_raw(data, self.heard + BACKEND_TIME)).poll(cx))
                }
            };
            match read.unwrap_or(Poll::Pending) {
                Poll::Pending if code.is_empty() => return Poll::Pending,
                Poll::Ready(Err(fault)) if code.is_empty() => {
                    return Poll::Ready(Err(Piece::Read(Err(fault))));
                }
                // Only HTTP/2 folds ahead of a read, and there the next read fails alike.
                Poll::Ready(Err(_)) => {
                    return Poll::Ready(Err(Piece::Read(Ok(self.unfolded(code, fold)))));
                }
                _ => self.heard = now,
            }
            Poll::Ready(self.pass_on(fold, buffers, may_wait))
        };
        let passed = confined(step).unwrap_or(Poll::Ready(Err(Piece::Panicked)));
        let Buffers { code, data, last, events, .. } = buffers;
        [code, data, last, events].into_iter().for_each(Vec::clear);
        passed
    }

    /// Ends the folding, and gives what has been folded or hushed up as if it had just been read.
    pub fn unread(&mut self, fold: &Mutex<Fold>) -> Result<Vec<u8>, Fault> {
        let (mut code, mut data) = (Vec::new(), Vec::new());
        fold.lock().drain(&mut code);
        self.stop_folding(&code, fold, &mut data);
        if self.is_hushed {
            self.stream.answer.fetch(&mut data)?;
        }
        self.stream.answer.dress(&mut data, 0);
        Ok(data)
    }

    fn unfolded(&mut self, code: &[u8], fold: &Mutex<Fold>) -> Vec<u8> {
        let mut data = Vec::new();
        self.stop_folding(code, fold, &mut data);
        self.stream.answer.dress(&mut data, 0);
        data
    }

    /// Puts the backend's own bytes for `code` in front of `data`.
    fn stop_folding(&mut self, code: &[u8], fold: &Mutex<Fold>, data: &mut Vec<u8>) {
        if self.shown.take().is_some() {
            let (mut fold, later) = (fold.lock(), data.len());
            fold.stop();
            fold.unfold(code, data);
            data.rotate_left(later);
        }
    }

    fn pass_on(
        &mut self,
        fold: &Mutex<Fold>,
        buffers: &mut Buffers,
        may_wait: bool,
    ) -> Result<(), Piece> {
        let (Buffers { code, data, last, events, sealing }, Metered { answer, meter }) =
            (buffers, &mut *self.stream);
        let is_bulky_or_last = data.len() >= GATHERED_BYTES || answer.is_done();
        if let Some(shown) = &self.shown
            && !is_bulky_or_last
            && (data.is_empty() || fold.lock().fold(data, code, GATHERED_BYTES / 2))
            && (data.clear(), !answer.mask().may_be_in(code)).1
        {
            let events = shown.meter(code, events, meter);
            let is_kept = self.row.as_ref().is_none_or(|row| match self.outlet {
                Some(_) => row.keep_folded(events),
                None => row.try_keep_for_another(&events.unfold()),
            });
            if !is_kept {
                return Err(Piece::Metered(events.unfold(), Flow::More));
            }
            let is_sent =
                self.outlet.as_mut().is_none_or(|it| it.send_folded(events, sealing, may_wait));
            return is_sent.then_some(()).ok_or(Piece::NONE);
        }
        self.stop_folding(code, fold, data);
        let Self { stream, row, outlet, unfolded, .. } = self;
        *unfolded = unfolded.saturating_sub(1);
        if *unfolded == 0 && stream.meter.ends_in_text() {
            last.extend_from_slice(last_event(data).unwrap_or_default());
        }
        stream.answer.dress(data, 0);
        if is_bulky_or_last {
            return Err(Piece::Read(Ok(data.clone())));
        }
        let flow = stream.take(data, events);
        // Only the task counts memory.
        let is_usual = flow == Flow::More && stream.meter.held_bytes() <= UNCOUNTED_BYTES;
        let keep = if outlet.is_some() { FirstLink::keep } else { FirstLink::try_keep_for_another };
        if !(is_usual && row.as_ref().is_none_or(|row| keep(row, events))) {
            return Err(Piece::Metered(events.clone(), flow));
        }
        if *unfolded == 0 {
            let shown =
                last_event(events).filter(|_| !last.is_empty() && stream.meter.ends_in_text());
            match shown.and_then(|shown| Fold::like(last, shown, &stream.meter)) {
                Some((like, shown)) => {
                    *fold.lock() = like.with_tap(stream.answer.comes_in_frames());
                    (self.shown, self.footprint.1) = (Some(shown), 0);
                }
                None => *unfolded = UNFOLDED_PIECES,
            }
        }
        let is_sent = outlet.as_mut().is_none_or(|it| it.send(events, sealing, may_wait));
        is_sent.then_some(()).ok_or(Piece::NONE)
    }
}
