//! What happens to each piece of a steady stream: it is metered, masked, kept, padded and sealed.
//!
//! That is under a microsecond of work, and waking the stream's task for it costs many times more. So
//! the task lends a [`Pump`] to its thread's [clock](super::gather), which runs many in a row with one
//! set of buffers. Anything unusual halts the pump and goes back to the task, so settling has one path.

use std::pin::pin;
use std::task::{Context, Poll, ready};

use quietmeter_confine::confined;
use quietmeter_meter::{Flow, StreamMeter};
use quietmeter_mux::Span;

use crate::exchange::{Outlet, Sealing};
use crate::http::Fault;
use crate::limits::{FOOTPRINT_PIECES, GATHERED_BYTES, UNCOUNTED_BYTES};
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
    /// Where the rest of that lay so many pieces ago.
    footprint: ([Span; 8], u8),
}

/// A piece at each of its steps.
#[derive(Default)]
pub struct Buffers {
    data: Vec<u8>,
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
        Self { stream, row, outlet, footprint: Default::default() }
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
            spans[..3].copy_from_slice(&self.stream.answer.spans());
            spans[3..7]
                .copy_from_slice(&self.row.as_ref().map(FirstLink::spans).unwrap_or_default());
            spans[7] = self.outlet.as_ref().map(|it| it.spout.span()).unwrap_or_default();
        }
        *pieces = (*pieces + 1) % FOOTPRINT_PIECES;
    }

    /// Passes on what has arrived, if anything has. An error is what the task has to go on with.
    pub fn poll(
        &mut self,
        cx: &mut Context,
        buffers: &mut Buffers,
        may_wait: bool,
    ) -> Poll<Result<(), Piece>> {
        let step = || {
            let read = ready!(pin!(self.stream.answer.append_to(&mut buffers.data)).poll(cx));
            let read = read.map_err(|it| Piece::Read(Err(it)));
            Poll::Ready(read.and_then(|()| self.pass_on(buffers, may_wait)))
        };
        let passed = ready!(confined(step).unwrap_or(Poll::Ready(Err(Piece::Panicked))));
        [&mut buffers.data, &mut buffers.events].into_iter().for_each(Vec::clear);
        Poll::Ready(passed)
    }

    fn pass_on(&mut self, buffers: &mut Buffers, may_wait: bool) -> Result<(), Piece> {
        let (Self { stream, row, outlet, .. }, Buffers { data, events, sealing }) = (self, buffers);
        if data.len() >= GATHERED_BYTES || stream.answer.is_done() {
            return Err(Piece::Read(Ok(data.clone())));
        }
        let flow = stream.take(data, events);
        // Only the task counts memory.
        let is_usual = flow == Flow::More && stream.meter.held_bytes() <= UNCOUNTED_BYTES;
        let keep = if outlet.is_some() { FirstLink::keep } else { FirstLink::try_keep_for_another };
        if !(is_usual && row.as_ref().is_none_or(|row| keep(row, events))) {
            return Err(Piece::Metered(events.clone(), flow));
        }
        let is_sent = outlet.as_mut().is_none_or(|it| it.send(events, sealing, may_wait));
        is_sent.then_some(()).ok_or(Piece::NONE)
    }
}
