//! The HTTP/2 front: a relay's connection, which carries many requests at once.

use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use quietmeter_mux::{Fields, Room, Stream};
use quietmeter_protocol::api::REFUND_HEADER;
use tokio::time::{Instant, timeout, timeout_at};

use super::door::LinkDoor;
use super::{Context, Upload};
use crate::exchange::{Caller, Ending, Outlet, Refusal, ReplyHead, Trailers};
use crate::http::{Fault, RequestHead, Wire, as_headers, declared_length, takes_trailers};
use crate::load::holder::{Holder, Memory};
use crate::load::io_thread;
use crate::{Gateway, limits};

/// A stream's opening event and its first token never wait for other calls' bytes.
const PROMPT_PIECES: u8 = 2;

/// Whether the connection begins as HTTP/2 does. No method of HTTP/1.1 is called `PRI`.
pub async fn is_spoken(wire: &mut Wire) -> bool {
    wire.begins_with(b"PRI ", Instant::now() + limits::HEAD_TIME).await
}

/// Counts what a connection holds apart from its requests, and says whether its bytes are queued.
pub struct Buffers(pub Memory, pub Arc<AtomicBool>);

impl Room for Buffers {
    fn may_hold(&mut self, _: &std::task::Context, bytes: usize) -> bool {
        self.0.set(bytes.max(limits::MULTIPLEXED_BYTES));
        true
    }

    fn may_read_on(&mut self) -> bool {
        !self.0.holder().must_wait_for_room()
    }

    fn is_queued(&self) -> bool {
        self.1.load(Relaxed)
    }
}

/// What a request with this head is counted as.
pub fn stream_bytes(head: &Fields) -> usize {
    limits::STREAM_BYTES + head.bytes().saturating_sub(limits::UNCOUNTED_BYTES)
}

/// Reads one stream's request and answers it.
pub async fn serve(
    context: &Context,
    door: Arc<LinkDoor>,
    holder: Holder,
    fields: Fields,
    stream: Stream,
) {
    let text = |name| fields.text(name).unwrap_or_default();
    let (method, headers) = (text(":method"), as_headers(&fields));
    let length = declared_length(&headers);
    let head = length.and_then(|_| RequestHead::new(method, text(":path"), &headers)).map(Box::new);
    let mut caller = Exchange {
        declared_length: length.unwrap_or_default(),
        patience: limits::WRITE_TIME,
        takes_trailers: takes_trailers(&headers),
        takes_body: method != "HEAD",
        gateway: &context.calls.gateway,
        has_begun: false,
        pieces: 0,
        unsent: Vec::new(),
        on_its_way: holder.memory(),
        door,
        holder,
        stream,
    };
    drop(headers);
    drop(fields);
    match head {
        Ok(head) => super::serve(context, head, &mut caller).await,
        Err(fault) => Refusal::from(fault).send(&context.calls.gateway, &mut caller).await,
    }
}

/// One request and its reply. Dropping it before the reply has ended resets the stream.
struct Exchange<'a> {
    gateway: &'a Gateway,
    door: Arc<LinkDoor>,
    holder: Holder,
    /// What the caller may send before the next read, and later what is `unsent`.
    on_its_way: Memory,
    stream: Stream,
    declared_length: Option<u64>,
    takes_trailers: bool,
    takes_body: bool,
    has_begun: bool,
    pieces: u8,
    /// What its outlet has left over.
    unsent: Vec<u8>,
    /// For how long the caller may take nothing of the reply.
    patience: Duration,
}

impl Exchange<'_> {
    async fn write(&mut self, piece: &[u8], ends: bool) -> Result<(), Fault> {
        if !self.unsent.is_empty() {
            let unsent = std::mem::take(&mut self.unsent);
            Box::pin(self.write_slowly(&unsent, false)).await?;
            self.on_its_way.set(0);
        }
        let mut rest = if self.takes_body { piece } else { &[] };
        // An empty piece sends the head, which has left already.
        self.pieces = self.pieces.saturating_add((!rest.is_empty()).into());
        let may_wait = self.pieces > PROMPT_PIECES && io_thread::is_busy();
        if !self.stream.try_send(&mut rest, ends, may_wait)? {
            // Boxed, or a timer would count in the size of every stream's task.
            Box::pin(self.write_slowly(rest, ends)).await?;
        }
        Ok(())
    }

    async fn write_slowly(&mut self, mut rest: &[u8], ends: bool) -> Result<(), Fault> {
        let (stall, mut unsent, mut queue_moved) = (self.holder.stall(), rest.len(), None);
        loop {
            let room = poll_fn(|cx| {
                // Waiting behind other calls on a slow link is not the caller's doing.
                let moved = self.stream.queue_moved();
                if std::mem::replace(&mut queue_moved, moved) != moved {
                    stall.moved();
                }
                self.stream.poll_room(cx, rest.len())
            });
            timeout(self.patience, room).await.map_err(|_| Fault::TimedOut)?;
            if self.stream.try_send(&mut rest, ends, false)? {
                return Ok(());
            } else if unsent - rest.len() >= limits::PROGRESS_BYTES {
                unsent = rest.len();
                stall.moved();
            }
        }
    }
}

/// A relay would take a reset for a lost gateway, and its wallet would go looking for the spend.
impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        let cx = std::task::Context::from_waker(std::task::Waker::noop());
        if !self.has_begun && self.holder.poll_evicted(&cx).is_ready() {
            Refusal::overloaded("memory").send(self.gateway, self).now_or_never();
        }
    }
}

impl Upload for Exchange<'_> {
    fn declared_length(&self) -> Option<u64> {
        self.declared_length
    }

    fn is_read(&self) -> bool {
        self.stream.is_read()
    }

    fn is_reset(&self) -> Option<bool> {
        Some(self.stream.is_reset())
    }

    fn has_room_on_its_line(&self) -> bool {
        self.door.admits(self.holder.paying_beside(), || self.stream.lateness())
    }

    async fn read(&mut self, body: &mut Vec<u8>, deadline: Instant) -> Result<(), Fault> {
        timeout_at(deadline, self.stream.read(body)).await.map_err(|_| Fault::TimedOut)??;
        io_thread::count_read();
        drop(self.stream.trailers());
        // Half of a busy relay's requests take two reads. A window for each would fill the budget with
        // nothing as soon as they had to wait, and keep them waiting.
        let is_ahead = !self.is_read() && !self.holder.is_among_paid_calls();
        self.on_its_way.set(usize::from(is_ahead) * limits::MULTIPLEXING.window as usize);
        Ok(())
    }

    async fn count_unread(&mut self) -> Infallible {
        let mut unread = self.holder.memory();
        poll_fn(|cx| {
            if self.holder.is_among_paid_calls() {
                unread.set(self.stream.watch_unread(cx));
            }
            Poll::Pending
        })
        .await
    }
}

impl Caller for Exchange<'_> {
    fn holder(&self) -> &Holder {
        &self.holder
    }

    fn takes_trailers(&self) -> bool {
        self.takes_trailers
    }

    fn hung_up(&mut self) -> impl Future<Output = ()> + Send {
        self.stream.closed().map(drop)
    }

    fn has_closed(&mut self) -> bool {
        self.stream.is_reset()
    }

    async fn hear_out(&mut self, is_behind: bool) {
        if is_behind {
            // This gives a relay's connection, which is not pinged for that, a turn to be read.
            tokio::task::yield_now().await;
        }
        self.stream.hear_out(is_behind).await
    }

    fn bear_stalls(&mut self, patience: Duration) {
        self.patience = patience;
    }

    fn break_off(&mut self) {
        self.stream.reset();
    }

    fn lend(&mut self) -> Option<Outlet> {
        let is_steady = self.takes_body && self.pieces >= PROMPT_PIECES && self.unsent.is_empty();
        is_steady.then(|| Outlet { seal: None, spout: self.stream.spout(), unsent: Vec::new() })
    }

    fn take_back(&mut self, outlet: Outlet) {
        self.on_its_way.set(outlet.unsent.len());
        self.unsent = outlet.unsent;
    }

    async fn reply(&mut self, head: ReplyHead<'_>, body: &[u8]) {
        self.begin(head, Ending::Plain);
        self.end(body, Trailers::default()).await;
    }

    fn begin(&mut self, head: ReplyHead<'_>, _: Ending) {
        // A refused body may go on arriving for as long as the refusal is not taken.
        self.stream.discard();
        self.has_begun = true;
        self.on_its_way.set(0);
        let (status, ticket) = (head.status.to_string(), head.ticket.map(|it| it.to_string()));
        let headers = head.headers.iter().map(|(name, value)| (&**name, &**value));
        let ticket = ticket.as_ref().map(|ticket| (REFUND_HEADER, ticket.as_bytes()));
        let fields = [(":status", status.as_bytes())].into_iter().chain(headers).chain(ticket);
        // An error shows again at the next write.
        _ = self.stream.send_fields(fields, false);
    }

    async fn send(&mut self, piece: &[u8]) -> Result<(), Fault> {
        self.write(piece, false).await
    }

    async fn hand_over(&mut self) -> Result<(), Fault> {
        Ok(self.stream.handed_over().await?)
    }

    async fn end(&mut self, piece: &[u8], trailers: Trailers) {
        let fields = trailers.fields();
        if self.write(piece, fields.is_empty()).await.is_ok() && !fields.is_empty() {
            _ = self.stream.send_fields(fields.iter().map(|(name, it)| (&**name, &**it)), true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allocator rounds up by as much as a quarter. A stream's buffer, meter, seal, claim and
    /// places in tables take under 5 KiB more.
    #[test]
    fn a_stream_is_counted_as_no_less_than_it_takes() {
        fn task_bytes<'a, F>(
            _: impl Fn(&'a Context, Arc<LinkDoor>, Holder, Fields, Stream) -> F,
        ) -> usize {
            size_of::<F>()
        }
        let takes = task_bytes(serve) * 5 / 4 + (5 << 10);
        assert!(takes <= limits::STREAM_BYTES, "{takes}");
    }
}
