//! One request and the way back to its caller: what a front hands to a call.

mod refusal;
mod ticketed;

use std::time::Duration;

use futures_util::FutureExt;
use quietmeter_protocol::RefundTicket;
use quietmeter_protocol::api::{CHARGE_HEADER, ESTIMATED, REFUND_HEADER};
use quietmeter_seal::{Folded, ReplyWriter};
use serde::{Deserialize, Serialize};
use tokio::task::unconstrained;

pub use refusal::{JSON, NO_STORE, Refusal, WHOLE_ANSWER};
pub use ticketed::ticketed;

use crate::http::{Fault, Header, RequestHead, header};
use crate::load::holder::{Holder, Memory};
use crate::load::unjudged::InLine;
use crate::load::uploads::Place;
use crate::rows::Leg;

/// A request that has arrived whole.
pub struct Request {
    pub head: RequestHead,
    pub body: Vec<u8>,
    /// What the body takes of the gateway's memory.
    pub memory: Memory,
    /// Its relay may be waiting to hear that it has been judged.
    pub in_line: Option<InLine>,
    /// That of a long one, until it has been priced.
    pub place: Option<Box<Place>>,
    /// The line in which its relay says that it has had its turn.
    pub stamp: Option<u16>,
    /// When its last byte came, which is before any seal is opened.
    pub whole_at: tokio::time::Instant,
}

/// What a reply says before its body.
pub struct ReplyHead<'a> {
    pub status: u16,
    pub headers: &'a [Header],
    pub ticket: Option<RefundTicket>,
}

/// What follows the body of a reply that is sent in pieces.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Plain,
    /// Nothing, and the body is known to have so many bytes.
    After(u64),
    /// The refund ticket, as a trailer.
    Ticket,
}

/// What a reply says after its body.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Trailers {
    pub ticket: Option<RefundTicket>,
    /// The charge is an estimate, which the head was too early to say.
    pub is_estimate: bool,
}

impl Trailers {
    pub fn fields(self) -> Vec<Header> {
        let mark = self.is_estimate.then_some(header(CHARGE_HEADER, ESTIMATED));
        let ticket =
            self.ticket.map(|it| (REFUND_HEADER.into(), it.to_string().into_bytes().into()));
        mark.into_iter().chain(ticket).collect()
    }
}

/// The means to send the pieces of a reply without its task.
pub struct Outlet {
    pub seal: Option<ReplyWriter>,
    pub spout: quietmeter_mux::Spout,
    /// What the spout had no room for.
    pub unsent: Vec<u8>,
}

/// A piece on its way through a seal. Many outlets can share one.
#[derive(Default)]
pub struct Sealing {
    padded: Vec<u8>,
    sealed: Vec<u8>,
}

impl Outlet {
    /// False if some of the piece is left `unsent`. The outlet must then be taken back.
    pub fn send(&mut self, piece: &[u8], sealing: &mut Sealing, may_wait: bool) -> bool {
        let Sealing { padded, sealed } = sealing;
        sealed.clear();
        let bytes = match &mut self.seal {
            Some(seal) => (seal.piece_into(piece, padded, sealed), &sealed[..]).1,
            None => piece,
        };
        self.write(bytes, may_wait)
    }

    /// The same for events that are folded.
    pub fn send_folded(&mut self, events: Folded, sealing: &mut Sealing, may_wait: bool) -> bool {
        let (Some(seal), Sealing { padded, sealed }) = (&mut self.seal, sealing) else {
            return self.write(&events.unfold(), may_wait);
        };
        sealed.clear();
        seal.folded_into(events, padded, sealed);
        self.write(sealed, may_wait)
    }

    fn write(&mut self, mut rest: &[u8], may_wait: bool) -> bool {
        assert!(self.unsent.is_empty(), "this piece would overtake the last");
        let is_sent = self.spout.try_send(&mut rest, may_wait) == Ok(true);
        self.unsent.extend_from_slice(rest);
        is_sent
    }
}

/// Where one request's reply goes: either [`Caller::reply`], or [`Caller::begin`], any number of
/// [`Caller::send`] and then [`Caller::end`]. A reply that is begun and not ended reaches the caller
/// as a broken one.
pub trait Caller: Send {
    /// What everything that is held for this request is counted against.
    fn holder(&self) -> &Holder;

    /// Whether a refund ticket may follow the body.
    fn takes_trailers(&self) -> bool;

    /// Resolves when the caller has left.
    fn hung_up(&mut self) -> impl Future<Output = ()> + Send;

    /// Whether it has left by now, for a call that has yet to run. It is not waited for.
    fn has_left(&mut self) -> bool {
        unconstrained(self.hung_up()).now_or_never().is_some()
    }

    /// Whether it has itself closed or reset the request. A line that is silent, or a relay that dies, has not.
    fn has_closed(&mut self) -> bool {
        false
    }

    /// Comes before the head of a paid answer. Its row is then told if it is seen to arrive (A9).
    fn track(&mut self, _: Leg) {}

    /// Follows [`Self::track`], where the head may take long. It lets a relay report a hang-up meanwhile.
    fn send_waybill(&mut self) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Resolves when no hang-up can be waiting unread. `is_behind` says that this thread has not
    /// caught up with its sockets for a while.
    fn hear_out(&mut self, is_behind: bool) -> impl Future<Output = ()> + Send;

    /// For a paid answer that has a row: from now on it may take no bytes for this long before a write fails.
    fn bear_stalls(&mut self, patience: Duration);

    /// Breaks the reply off now, and not only when its request has been served. Nothing may follow.
    fn break_off(&mut self);

    /// Between two pieces, if this caller can be sent more in that way. [`Self::take_back`] must come
    /// before anything else is sent.
    fn lend(&mut self) -> Option<Outlet> {
        None
    }

    /// What is unsent leaves with the next piece, which may be empty.
    fn take_back(&mut self, _: Outlet) {}

    /// Sends a whole reply.
    fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) -> impl Future<Output = ()> + Send;

    /// The head leaves with the first piece.
    fn begin(&mut self, head: ReplyHead<'_>, ending: Ending);

    /// Waits while the caller is behind, and fails once it has left or stopped reading.
    fn send(&mut self, piece: &[u8]) -> impl Future<Output = Result<(), Fault>> + Send;

    /// Says that only trailers are to follow, if this caller can be told so. An error shows again at the next write.
    fn end_body(&mut self) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    /// Resolves once all that has been sent would arrive even if this machine died. It fails if that is not known.
    fn hand_over(&mut self) -> impl Future<Output = Result<(), Fault>> + Send {
        std::future::ready(Ok(()))
    }

    /// Sends the last piece.
    fn end(&mut self, piece: &[u8], trailers: Trailers) -> impl Future<Output = ()> + Send;
}
