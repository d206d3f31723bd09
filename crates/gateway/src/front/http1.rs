//! The HTTP/1.1 front: a connection that carries one request at a time.

use std::io::Write;
use std::time::Duration;

use quietmeter_protocol::api::REFUND_HEADER;
use tokio::time::Instant;

use super::{Context, Upload};
use crate::exchange::{Caller, Ending, Refusal, ReplyHead, Trailers};
use crate::http::{Body, Fault, RequestHead, Wire, push_header};
use crate::limits;
use crate::load::holder::{Holder, Memory};
use crate::rows::{Leg, Rows, Word};

/// A longer body is written from where it lies, and not copied behind its head.
const COPIED_BYTES: usize = 64 << 10;
/// So much of it is written in one turn.
const WRITTEN_BYTES: usize = 256 << 10;

pub struct Connection {
    pub wire: Wire,
    holder: Holder,
    /// For what has been read and not consumed, the request's head, and what is being written.
    memory: Memory,
    head_bytes: usize,
    /// Written by the next flush, so that a head and a body share one packet.
    queued: Vec<u8>,
    /// What remains of the request's body.
    body: Body,
    /// Whether another request may follow the current one.
    pub keep_alive: bool,
    /// A reply has begun and not ended.
    is_replying: bool,
    expects_continue: bool,
    takes_trailers: bool,
    takes_chunks: bool,
    /// The connection is the caller's own, and no proxy's.
    is_first_hand: bool,
    takes_body: bool,
    /// The present reply's head has given its length.
    has_length: bool,
    /// For how long the caller may take nothing of it.
    patience: Duration,
    /// The present reply is a paid answer that can be resumed.
    has_a_row: bool,
    /// The last reply, if that was a paid answer.
    leg: Option<Leg>,
}

impl Connection {
    pub fn new(wire: Wire, holder: Holder) -> Self {
        Self {
            wire,
            memory: holder.memory(),
            holder,
            head_bytes: 0,
            queued: Vec::new(),
            body: Body::Length(0),
            keep_alive: true,
            is_replying: false,
            expects_continue: false,
            takes_trailers: false,
            takes_chunks: false,
            is_first_hand: false,
            takes_body: true,
            has_length: false,
            patience: limits::WRITE_TIME,
            has_a_row: false,
            leg: None,
        }
    }

    /// Reads one request and answers it.
    pub async fn serve(&mut self, context: &Context) {
        match self.read_head().await {
            Ok(head) => super::serve(context, head.into(), self).await,
            Err(fault) => Refusal::from(fault).send(&context.calls.gateway, self).await,
        }
        // A close without the last chunk, or a reset, tells the caller that a reply is not whole.
        self.keep_alive &= !self.is_replying;
        self.head_bytes = 0;
        self.count_memory(0);
    }

    /// Once the wait for another request is over: tells the last answer's row what the connection has shown (A9).
    pub fn report(&mut self, rows: &Rows) {
        let Some(leg) = self.leg.take() else { return };
        // Only another request shows that. A tunnel closes in good order too, whatever it has passed on.
        let word = if self.keep_alive && self.wire.unread() > 0 {
            // A proxy moves on as soon as it has the answer itself.
            if !self.is_first_hand {
                return;
            }
            Word::Arrived
        } else if self.wire.is_unacknowledged() {
            return;
        } else {
            Word::Left
        };
        rows.peers.tell(leg.owner, &[(leg, word)]);
    }

    async fn read_head(&mut self) -> Result<RequestHead, Fault> {
        // Until a head has parsed, there is no telling where the next one would start.
        self.turn_away();
        (self.takes_body, self.patience, self.has_a_row) = (true, limits::WRITE_TIME, false);
        let (deadline, mut reads) = (Instant::now() + limits::HEAD_TIME, 1);
        let ((head, framing), bytes) = loop {
            if let Some(head) = self.wire.take_head(RequestHead::parse)? {
                break head;
            }
            self.count_memory(0);
            reads += 1;
            if reads > limits::PROMPT_READS {
                self.holder.turn().await;
            }
            self.wire.fill(deadline).await?;
        };
        self.head_bytes = bytes;
        self.count_memory(0);
        self.body = framing.body;
        self.keep_alive &= framing.keep_alive;
        self.expects_continue = framing.expects_continue;
        self.takes_trailers = framing.takes_trailers;
        self.takes_chunks = framing.takes_chunks;
        self.is_first_hand = framing.is_first_hand;
        self.takes_body = head.method != "HEAD";
        Ok(head)
    }

    /// The next reply goes out without a request having been read, and is the last.
    pub fn turn_away(&mut self) {
        self.body = Body::UntilClose;
    }

    fn is_chunked(&self) -> bool {
        self.takes_chunks && !self.has_length
    }

    /// A close would end such a reply as if it were whole, even the close of a crash.
    fn ends_by_closing(&self) -> bool {
        !self.takes_chunks && !self.has_length
    }

    pub async fn close(&mut self) {
        if self.is_replying && self.ends_by_closing() {
            return;
        }
        let deadline = Instant::now() + limits::LINGER_TIME;
        // Closing a socket that has unread bytes resets it, and the caller may lose our last reply.
        let mut lingers = self.wire.close(deadline).await.is_ok() && !self.body.is_done();
        while lingers {
            self.holder.turn().await;
            lingers = self.wire.discard(deadline).await.is_ok() && Instant::now() < deadline;
        }
    }

    fn count_memory(&mut self, writing: usize) {
        let buffers = [self.wire.unread(), self.head_bytes, writing];
        self.memory.set(buffers.iter().map(|it| it.saturating_sub(limits::UNCOUNTED_BYTES)).sum());
    }

    fn queue_head(&mut self, head: ReplyHead, ending: Ending) {
        self.has_length = matches!(ending, Ending::After(_));
        self.keep_alive &= self.body.is_done();
        // Whatever followed such a head would be read as the next reply.
        let is_bodiless = matches!(head.status, 204 | 304);
        self.takes_body &= !is_bodiless;
        let reason =
            http::StatusCode::from_u16(head.status).ok().and_then(|s| s.canonical_reason());
        let out = &mut self.queued;
        out.reserve(2048);
        _ = write!(out, "HTTP/1.1 {} {}\r\n", head.status, reason.unwrap_or_default());
        head.headers.iter().for_each(|(name, value)| push_header(out, name, value));
        if let Some(ticket) = head.ticket {
            push_header(out, REFUND_HEADER, ticket.to_string());
        }
        match ending {
            _ if is_bodiless => {}
            Ending::After(bytes) => _ = write!(out, "content-length: {bytes}\r\n"),
            _ if self.takes_chunks => push_header(out, "transfer-encoding", "chunked"),
            _ => {}
        }
        if ending == Ending::Ticket {
            push_header(out, "trailer", REFUND_HEADER);
        }
        if !self.keep_alive {
            push_header(out, "connection", "close");
        }
        out.extend_from_slice(b"\r\n");
    }

    async fn finish(&mut self) -> Result<(), Fault> {
        if !self.keep_alive {
            self.wire.hold_until_close();
        }
        self.flush().await
    }

    async fn queue_piece(&mut self, data: &[u8]) -> Result<(), Fault> {
        if !self.takes_body {
            return Ok(());
        }
        // An empty chunk would end the reply.
        if data.is_empty() || !self.is_chunked() {
            return self.queue(data).await;
        }
        self.queued.reserve(data.len().min(COPIED_BYTES) + 16);
        _ = write!(self.queued, "{:x}\r\n", data.len());
        self.queue(data).await?;
        self.queued.extend_from_slice(b"\r\n");
        Ok(())
    }

    async fn queue(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        if bytes.len() <= COPIED_BYTES {
            self.queued.extend_from_slice(bytes);
            return Ok(());
        }
        self.flush().await?;
        for piece in bytes.chunks(WRITTEN_BYTES) {
            self.holder.turn_to_move(piece.len()).await;
            self.write(piece).await?;
        }
        Ok(())
    }

    async fn flush(&mut self) -> Result<(), Fault> {
        let queued = std::mem::take(&mut self.queued);
        self.count_memory(queued.len());
        let written = self.write(&queued).await;
        self.count_memory(0);
        written
    }

    async fn write(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        let written = self.wire.write(bytes, self.patience, &self.holder).await;
        written.inspect_err(|_| self.keep_alive = false)
    }
}

impl Upload for Connection {
    fn declared_length(&self) -> Option<u64> {
        if let Body::Length(length) = self.body { Some(length) } else { None }
    }

    fn is_read(&self) -> bool {
        self.body.is_done()
    }

    async fn read(&mut self, body: &mut Vec<u8>, deadline: Instant) -> Result<(), Fault> {
        if std::mem::take(&mut self.expects_continue) {
            self.write(b"HTTP/1.1 100 Continue\r\n\r\n").await?;
        }
        let read = self.wire.read_body(&mut self.body, body, deadline).await;
        self.count_memory(0);
        read
    }
}

impl Caller for Connection {
    fn holder(&self) -> &Holder {
        &self.holder
    }

    fn takes_trailers(&self) -> bool {
        self.takes_trailers
    }

    async fn hung_up(&mut self) {
        self.wire.closed().await;
        self.keep_alive = false;
    }

    fn has_closed(&mut self) -> bool {
        self.wire.has_ended
    }

    fn track(&mut self, leg: Leg) {
        self.leg = Some(leg);
    }

    fn hear_out(&mut self, _: bool) -> impl Future<Output = ()> + Send {
        self.wire.catch_up()
    }

    fn bear_stalls(&mut self, patience: Duration) {
        (self.patience, self.has_a_row) = (patience, true);
    }

    fn break_off(&mut self) {
        (self.keep_alive, self.queued) = (false, Vec::new());
        self.count_memory(0);
        if !(self.is_replying && self.ends_by_closing()) {
            self.wire.break_off();
        }
    }

    async fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) {
        self.queue_head(head, Ending::After(body.len() as u64));
        if self.takes_body && self.queue(body).await.is_err() {
            return;
        }
        _ = self.finish().await;
    }

    fn begin(&mut self, head: ReplyHead<'_>, ending: Ending) {
        self.is_replying = true;
        self.queue_head(head, ending);
        if self.ends_by_closing() {
            self.wire.reset_on_close(true);
        }
    }

    async fn send(&mut self, piece: &[u8]) -> Result<(), Fault> {
        self.queue_piece(piece).await?;
        self.flush().await
    }

    /// A caller without a token could not resume, and would only get its ticket later.
    async fn hand_over(&mut self) -> Result<(), Fault> {
        if self.has_a_row { self.wire.acknowledged().await } else { Ok(()) }
    }

    async fn end(&mut self, piece: &[u8], trailers: Trailers) {
        if self.queue_piece(piece).await.is_err() {
            return;
        }
        if self.is_chunked() && self.takes_body {
            self.queued.extend_from_slice(b"0\r\n");
            for (name, value) in trailers.fields() {
                push_header(&mut self.queued, &name, value);
            }
            self.queued.extend_from_slice(b"\r\n");
        }
        self.is_replying = self.finish().await.is_err();
        if self.ends_by_closing() {
            self.wire.reset_on_close(self.is_replying);
        }
    }
}
