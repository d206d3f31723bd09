//! One call's way to a backend: a connection of its own in HTTP/1.1, or a stream of a shared one in HTTP/2.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};

use quietmeter_mux::{Client, Error, Fields, Span, Stream};
use quietmeter_protocol::api::UNITS_HEADER;
use tokio::time::{Instant, timeout};

use super::early::{EarlyRoom, refuses_the_rest};
use super::server::Server;
use super::unsent;
use crate::http::{Alarm, BackendHead, Body, Fault, Wire, as_headers};
use crate::limits;
use crate::load::io_thread;

/// Dropping it tells the backend to stop.
pub(super) enum Line {
    Own(Wire),
    Shared(Shared),
    /// A reply that had ended before its request had all been sent.
    Ended(Box<Ended>),
}

pub(super) struct Ended {
    head: Box<Fields>,
    body: Vec<u8>,
    units: Option<Vec<u8>>,
}

pub(super) struct Shared {
    pub stream: Stream,
    head: Option<Box<Fields>>,
    /// What came of the body while the request was being sent.
    early: Vec<u8>,
    alarm: Alarm,
}

impl Shared {
    /// Sends a request and waits for its reply to begin. `None` means that the backend did not look at it,
    /// or cannot have had all of it. `is_sent` is set for that wait.
    pub async fn ask(
        client: &Client,
        head: &Fields,
        mut body: &[u8],
        early: &mut EarlyRoom,
        is_sent: &mut bool,
        Server { uploads, habit, .. }: &Server,
    ) -> Result<Option<Line>, Fault> {
        let Ok(stream) = client.request(head.iter(), body.is_empty()) else { return Ok(None) };
        let is_short = body.len() <= limits::KEPT_BODY_BYTES;
        let mut shared = Self { stream, head: None, early: Vec::new(), alarm: Alarm::new() };
        if !body.is_empty() && habit.sheds.load(Relaxed) {
            let read = timeout(limits::BACKEND_TIME, shared.stream.handed_over()).await;
            if read != Ok(Ok(())) {
                return Ok(None);
            }
        }
        // A backend that refuses a long body early has still sent a reply that is worth reading.
        while !body.is_empty() && shared.stream.try_send(&mut body, true, false) == Ok(false) {
            if shared.early.len() >= early.bytes() {
                early.grow_past(shared.early.len()).await?;
            }
            let since = Instant::now();
            if !poll_fn(|cx| shared.poll_stalled(cx, body.len(), since)).await? {
                let head = shared.head.take_if(|it| !it.status().is_some_and(refuses_the_rest));
                let Some((head, memory)) = head.zip(early.beside()) else { break };
                let Self { mut stream, early: reply, .. } = shared;
                let ended = Ended { head, body: reply, units: units_in(stream.trailers()) };
                unsent::offer(stream, body, memory, uploads);
                *is_sent = true;
                return Ok(Some(Line::Ended(ended.into())));
            }
        }
        *is_sent = true;
        if shared.head.is_none() {
            // A refusal comes within a round trip, unless the backend is too busy to read.
            let kept_for = if is_short { limits::BACKEND_TIME } else { limits::CROSSING_TIME };
            match timeout(kept_for, shared.stream.head()).await {
                Ok(Err(error)) if error == Error::Refused || !body.is_empty() => return Ok(None),
                Ok(Err(_)) if shared.stream.is_shed() => {
                    habit.sheds.store(true, Relaxed);
                    return Err(Fault::Shed);
                }
                Ok(head) => shared.head = Some(head?.into()),
                Err(_) if is_short => return Err(Fault::TimedOut),
                Err(_) => {}
            }
        }
        Ok(Some(Line::Shared(shared)))
    }

    /// Waits for room to send `unsent` bytes, or for more of an early reply. False if the backend has
    /// refused the request, or has answered it and takes no more for now.
    fn poll_stalled(
        &mut self,
        cx: &mut Context,
        unsent: usize,
        since: Instant,
    ) -> Poll<Result<bool, Fault>> {
        if self.head.is_none()
            && let Poll::Ready(Ok(head)) = pin!(self.stream.head()).poll(cx)
        {
            self.head = Some(head.into());
        }
        let before = self.early.len();
        if self.head.is_some() {
            _ = self.stream.poll_read(cx, &mut self.early);
        }
        if self.early.len() > before || pin!(self.stream.room(unsent)).poll(cx).is_ready() {
            return Poll::Ready(Ok(true));
        }
        if !self.head.as_ref().and_then(|head| head.status()).is_some_and(refuses_the_rest) {
            if self.head.is_some() && self.stream.is_read() {
                let waited = self.alarm.poll::<()>(cx, since + limits::ANSWERED_UPLOAD_TIME);
                return waited.map(|_| Ok(false));
            }
            return self.alarm.poll(cx, since + limits::BACKEND_TIME);
        }
        if self.stream.is_read() {
            return Poll::Ready(Ok(false));
        }
        self.alarm.poll::<()>(cx, since + limits::REFUSED_UPLOAD_TIME).map(|_| Ok(false))
    }

    fn poll_body(
        &mut self,
        cx: &mut Context,
        body: &mut Body,
        data: &mut Vec<u8>,
    ) -> Poll<Result<(), Fault>> {
        let before = data.len();
        let is_last = match self.early.is_empty() {
            true => ready!(self.stream.poll_read(cx, data))?,
            false => (data.extend(std::mem::take(&mut self.early)), self.stream.is_read()).1,
        };
        io_thread::count_read();
        Poll::Ready(count(body, data.len() - before, is_last))
    }
}

/// Takes so many bytes of an HTTP/2 stream off what is left of `body`.
fn count(body: &mut Body, bytes: usize, is_last: bool) -> Result<(), Fault> {
    if let Body::Length(left) = body {
        let too_long = Fault::Malformed("its body is longer than it said");
        *left = left.checked_sub(bytes as u64).ok_or(too_long)?;
    }
    if is_last && !body.is_done() { body.closed() } else { Ok(()) }
}

fn units_in(trailers: Option<Fields>) -> Option<Vec<u8>> {
    trailers?.text(UNITS_HEADER).map(|value| value.as_bytes().to_vec())
}

impl Line {
    /// Waits for the head of the reply to what has been sent, and keeps its `wanted` headers too.
    /// `invited` hears of a `100 Continue`.
    pub async fn head(
        &mut self,
        wanted: &[String],
        mut invited: impl FnMut(),
    ) -> Result<BackendHead, Fault> {
        let deadline = Instant::now() + limits::BACKEND_TIME;
        match self {
            Self::Own(wire) => loop {
                match wire.take_head(|bytes| BackendHead::parse(bytes, wanted))? {
                    Some((head, _)) if head.status >= 200 => return Ok(head),
                    Some((head, _)) if head.status == 100 => invited(),
                    Some(_) => {}
                    None => wire.fill(deadline).await?,
                }
            },
            Self::Shared(Shared { stream, head, .. }) => {
                let head = match head.take() {
                    Some(head) => *head,
                    None => match timeout(limits::BACKEND_TIME, stream.head()).await {
                        Ok(Err(Error::Refused)) => return Err(Fault::TurnedAway),
                        head => head.map_err(|_| Fault::TimedOut)??,
                    },
                };
                BackendHead::new(head.status(), &as_headers(&head), true, wanted)
            }
            Self::Ended(it) => {
                BackendHead::new(it.head.status(), &as_headers(&it.head), true, wanted)
            }
        }
    }

    /// Appends the part of `body` that has been read from the socket to `data`.
    pub fn take_body(&mut self, body: &mut Body, data: &mut Vec<u8>) -> Result<(), Fault> {
        match self {
            Self::Own(wire) => wire.take_body(body, data),
            _ if body.is_done() => Ok(()),
            Self::Ended(ended) => {
                let bytes = ended.body.len();
                data.extend(std::mem::take(&mut ended.body));
                count(body, bytes, true)
            }
            Self::Shared(shared) => {
                match shared.poll_body(&mut Context::from_waker(Waker::noop()), body, data) {
                    Poll::Ready(taken) => taken,
                    Poll::Pending => Ok(()),
                }
            }
        }
    }

    /// Looks at the socket once.
    pub fn look(&mut self) {
        if let Self::Own(wire) = self {
            wire.look();
        }
    }

    /// Appends at least one more byte of `body` to `data`, unless the body ends first.
    pub async fn read_body(
        &mut self,
        body: &mut Body,
        data: &mut Vec<u8>,
        deadline: Instant,
    ) -> Result<(), Fault> {
        match self {
            Self::Own(wire) => wire.read_body(body, data, deadline).await,
            Self::Ended(_) => self.take_body(body, data),
            Self::Shared(_) if body.is_done() => Ok(()),
            Self::Shared(shared) => {
                poll_fn(|cx| match shared.poll_body(cx, body, data) {
                    Poll::Pending => shared.alarm.poll(cx, deadline),
                    read => read,
                })
                .await
            }
        }
    }

    /// Whether this is a stream that the backend has not ended.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Shared(shared) if !shared.stream.is_read() || !shared.early.is_empty())
            || matches!(self, Self::Ended(ended) if !ended.body.is_empty())
    }

    /// After the body: its trailer [`UNITS_HEADER`], which in HTTP/2 may follow a declared length.
    pub async fn units_trailer(&mut self) -> Result<Option<Vec<u8>>, Fault> {
        let stream = match self {
            Self::Own(wire) => return Ok(wire.take_units()),
            Self::Ended(ended) => return Ok(ended.units.take()),
            Self::Shared(shared) => &mut shared.stream,
        };
        let mut extra = Vec::new();
        let end = timeout(limits::BACKEND_TIME, stream.read(&mut extra));
        end.await.map_err(|_| Fault::TimedOut)??;
        Ok(units_in(stream.trailers()))
    }

    /// The memory that reading a piece touches, if it is known.
    pub fn spans(&mut self) -> [Span; 3] {
        let Self::Shared(Shared { stream, alarm, .. }) = self else { return Default::default() };
        let [state, data] = stream.settle_in();
        [state, data, alarm.span()]
    }

    /// The memory of what has come and is unread. In HTTP/1.1 that stays in the kernel.
    pub fn watch_unread(&mut self, cx: &Context) -> usize {
        match self {
            Self::Own(_) | Self::Ended(_) => 0,
            Self::Shared(shared) => shared.stream.watch_unread(cx),
        }
    }
}
