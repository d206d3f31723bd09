//! Callers that speak HTTP/2, as wallets do.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures_util::future::BoxFuture;
use quietmeter_mux::{Fields, Room, Span, Stream, Sweep, serve_within};
use quietmeter_protocol::STALL_TIME;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::{Errand, Exchange, Header, Session};
use crate::gate::Pass;
use crate::limits;
use crate::link::Socket;
use crate::refusal::Refusal;
use crate::shares::Memory;
use crate::waybills::Consignment;

pub async fn serve(
    session: Arc<Session>,
    socket: Box<dyn Socket>,
    unread: Vec<u8>,
    stop: &CancellationToken,
) {
    let accept = |fields: Fields, stream: Stream| {
        let text = |name| fields.text(name).unwrap_or_default();
        let errand = session.route(text(":method"), text(":path"), text);
        match errand {
            Ok(Errand::Carry(_)) => stream.restore_uploads(),
            // A full line is full towards callers, and the word to go on would wait in it.
            Err(Refusal::NO_TIME) => stream.narrow_uploads(),
            _ => {}
        }
        let exchange = Multiplexed {
            stream,
            sweep: session.relay.strain.sweep.clone(),
            takes_body: text(":method") != "HEAD",
        };
        session.begin(errand, exchange);
    };
    let room = Backlog { session: &session, memory: None, turn: None, socket: Span::of(&*socket) };
    serve_within(socket, unread, limits::CALLERS, stop.cancelled(), accept, room).await
}

/// What a connection holds beyond the usual. It has a holder of its own, so that it can be taken back,
/// with the connection, even while one of its calls is getting on.
struct Backlog<'a> {
    session: &'a Session,
    memory: Option<(Memory, usize)>,
    turn: Option<BoxFuture<'static, Pass>>,
    socket: Span,
}

impl Room for Backlog<'_> {
    fn may_hold(&mut self, cx: &Context, bytes: usize) -> bool {
        let Some(bytes @ 1..) = bytes.checked_sub(limits::UNCOUNTED_BYTES) else {
            self.memory = None;
            return true;
        };
        let memory = self.memory.take().map(|(memory, _)| memory);
        let Some(mut memory) = memory.or_else(|| Some(self.session.holder.stream(0)?.memory()))
        else {
            return false;
        };
        memory.set(bytes);
        self.memory.insert((memory, bytes)).0.holder().poll_evicted(cx).is_pending()
    }

    fn poll_turn(&mut self, cx: &mut Context) -> Poll<()> {
        self.turn = self.turn.take().or_else(|| self.session.relay.strain.turn());
        if let Some(turn) = &mut self.turn {
            ready!(turn.as_mut().poll(cx));
            self.turn = None;
        }
        Poll::Ready(())
    }

    fn may_read_on(&mut self) -> bool {
        let fits =
            |(memory, bytes): &(Memory, usize)| memory.has_room_for(bytes + limits::READ_BYTES);
        self.session.caller.pause(&self.session.relay.strain).is_none()
            && self.memory.iter().all(fits)
    }

    fn socket(&self) -> Span {
        self.socket
    }

    fn patience(&self) -> Duration {
        STALL_TIME
    }
}

struct Multiplexed {
    stream: Stream,
    sweep: Arc<Sweep>,
    takes_body: bool,
}

impl Exchange for Multiplexed {
    async fn read(&mut self, body: &mut Vec<u8>) -> Option<bool> {
        poll_fn(|cx| self.stream.poll_read(cx, body)).await.ok()
    }

    fn widen(&mut self, bytes: u32) {
        self.stream.widen(bytes);
    }

    fn hint(&mut self, status: u16) {
        self.begin(status, &[]);
    }

    async fn hung_up(&mut self) {
        self.stream.closed().await;
    }

    fn begin(&mut self, status: u16, headers: &[Header]) {
        let status = status.to_string();
        let fields = [(":status", status.as_bytes())].into_iter().chain(headers.iter().copied());
        // An error shows again at the next send.
        let _ = self.stream.send_fields(fields, false);
    }

    fn splice(&self, reply: &mut Stream) {
        reply.splice_to(&self.stream, &self.sweep);
    }

    async fn send(
        &mut self,
        piece: impl AsRef<[u8]> + Send + 'static,
        is_last: bool,
    ) -> Option<()> {
        let mut rest = if self.takes_body { piece.as_ref() } else { &[] };
        while !self.stream.try_send(&mut rest, is_last, false).ok()? {
            timeout(STALL_TIME, self.stream.room(rest.len())).await.ok()?;
        }
        Some(())
    }

    fn confirm(&mut self, consignment: Consignment) {
        self.stream.once_handed_over(|| consignment.arrived());
    }
}
