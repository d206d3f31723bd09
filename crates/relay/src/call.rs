//! The life of a sealed call: gather it, wait for its turn, send it on, and pass the reply back.
//!
//! Dropping any stage resets the stream to the gateway, so a caller that stops stops the backend.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use h2::client::ResponseFuture;
use h2::{Reason, RecvStream, SendStream};
use http::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, Response};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

use crate::gateways::{Gateways, Wish};
use crate::limits;
use crate::link::{INCREMENTAL, Link};
use crate::refusal::{NO_STORE, Refusal};
use crate::shares::{Caller, Held, Resource, Turn};

/// Each connection to a draining gateway may turn a call away once.
const ATTEMPTS: usize = limits::LINKS + 2;

type Answer = Result<Response<RecvStream>, h2::Error>;

pub async fn carry(
    gateways: &Gateways,
    caller: &Caller,
    wish: Wish,
    body: Incoming,
) -> Result<Response<Passed>, Refusal> {
    let mut upload = Upload::new(body, caller)?;
    let start = upload.gather().await?;
    let mut request = Some(Request { start, upload });
    for _ in 0..ATTEMPTS {
        let turn = caller.turn().await?;
        let link = gateways.choose(wish).ok_or(Refusal::NO_GATEWAY)?;
        let Ok(stream) = link.post(wish.shown_sector()) else { continue };
        match exchange(&link, stream, turn, &mut request).await? {
            Ok(reply) => return Ok(pass_back(reply, link)),
            // Any other call may have run. A second gateway's refusal would hide that from the wallet.
            Err(error) if was_turned_away(&error) && request.is_some() => {}
            Err(_) => return Err(Refusal::LOST),
        }
    }
    Err(Refusal::NO_GATEWAY)
}

/// HTTP/2's two ways of promising that a request was not looked at (RFC 9113, section 8.7).
fn was_turned_away(error: &h2::Error) -> bool {
    let promise = if error.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
    error.is_remote() && error.reason() == Some(promise)
}

/// A request that can still be sent from its beginning.
struct Request {
    start: Bytes,
    upload: Upload,
}

/// Sends the request and waits for the head of the reply. It takes the request away once that could
/// not be sent again, or need not be.
async fn exchange(
    link: &Link,
    (reply, mut stream): (ResponseFuture, SendStream<Bytes>),
    turn: Turn,
    request: &mut Option<Request>,
) -> Result<Answer, Refusal> {
    let (mark, until) = (link.mark(), Instant::now() + limits::NEW_TIME);
    let Request { start, upload } = request.as_ref().expect("only a kept request is sent again");
    // A failure here is the stream's, and shows in the reply too.
    let _ = stream.send_data(start.clone(), upload.is_done);
    let mut failure = None;
    if let Some(Request { upload, .. }) = request.take_if(|request| !request.upload.is_done) {
        let (fail, failed) = oneshot::channel();
        tokio::spawn(upload.pump(stream, until, fail));
        failure = Some(failed);
    }

    let (mut answer, mut reply) = NewCall { parts: Some((reply, turn)), until }.wait().await;
    let mut ticks = 0;
    while answer.is_none() && !link.has_lived_since(mark) {
        if ticks >= limits::LOST_TICKS && link.is_silent() {
            return Err(Refusal::LOST);
        }
        (answer, ticks) = (timeout(limits::TICK, &mut reply).await.ok(), ticks + 1);
    }
    let answer = match answer {
        Some(answer) => answer,
        None => {
            *request = None;
            reply.await
        }
    };
    match failure.and_then(|mut failed| failed.try_recv().ok()) {
        Some(refusal) if answer.is_err() => Err(refusal),
        _ => Ok(answer),
    }
}

/// A call that holds its turn. If its caller hangs up, it is kept for as long as it would have been
/// new. Otherwise hanging up at once would get round the turns, and would shower a shared connection
/// with resets, for which gateways close it.
struct NewCall {
    parts: Option<(ResponseFuture, Turn)>,
    until: Instant,
}

impl NewCall {
    async fn wait(mut self) -> (Option<Answer>, ResponseFuture) {
        let (reply, _) = self.parts.as_mut().expect("it is waited for once");
        let answer = timeout_at(self.until, reply).await.ok();
        (answer, self.parts.take().expect("it is waited for once").0)
    }
}

impl Drop for NewCall {
    fn drop(&mut self) {
        if let Some((reply, turn)) = self.parts.take() {
            let waiting = timeout_at(self.until, reply);
            tokio::spawn(async move { drop((waiting.await, turn)) });
        }
    }
}

/// A caller's request as it arrives.
struct Upload {
    body: Incoming,
    length: usize,
    is_done: bool,
    deadline: Instant,
    /// Even what has been passed on counts, since a gateway holds it until the rest is there.
    held: Held,
}

impl Upload {
    fn new(body: Incoming, caller: &Caller) -> Result<Self, Refusal> {
        if body.size_hint().lower() > limits::REQUEST_BYTES as u64 {
            return Err(Refusal::TOO_LARGE);
        }
        let (held, deadline) =
            (caller.take(Resource::UploadBytes, 0)?, Instant::now() + limits::UPLOAD_TIME);
        Ok(Self { body, length: 0, is_done: false, deadline, held })
    }

    /// It may be empty.
    async fn next_piece(&mut self) -> Result<Bytes, Refusal> {
        let frame = timeout_at(self.deadline, self.body.frame()).await;
        let frame =
            frame.ok().and_then(|frame| frame.transpose().ok()).ok_or(Refusal::CUT_SHORT)?;
        self.is_done = frame.is_none() || self.body.is_end_stream();
        // Trailers are the caller's own, like headers, and go no further.
        let piece = frame.and_then(|frame| frame.into_data().ok()).unwrap_or_default();
        self.length += piece.len();
        if self.length > limits::REQUEST_BYTES {
            return Err(Refusal::TOO_LARGE);
        }
        self.held.grow(piece.len()).map(|()| piece)
    }

    /// The whole request, or the start of a large one.
    async fn gather(&mut self) -> Result<Bytes, Refusal> {
        let first = self.next_piece().await?;
        if self.is_done {
            return Ok(first);
        }
        let mut start = first.to_vec();
        while !self.is_done && start.len() <= limits::GATHERED_BYTES {
            start.extend_from_slice(&self.next_piece().await?);
        }
        if !self.is_done {
            self.held.grow(limits::UPLOAD_WINDOW as usize)?;
        }
        Ok(start.into())
    }

    /// Passes the rest on, no faster than the gateway takes it.
    async fn pump(
        mut self,
        mut stream: SendStream<Bytes>,
        new_until: Instant,
        fail: oneshot::Sender<Refusal>,
    ) {
        while !self.is_done {
            let piece = tokio::select! {
                piece = self.next_piece() => piece,
                _ = poll_fn(|cx| stream.poll_reset(cx)) => return,
            };
            let sent = match piece {
                Ok(piece) => {
                    timeout_at(self.deadline, send(&mut stream, piece, self.is_done)).await
                }
                Err(refusal) => {
                    let _ = fail.send(refusal);
                    tokio::time::sleep_until(new_until).await;
                    return stream.send_reset(Reason::CANCEL);
                }
            };
            match sent {
                Ok(Some(())) => {}
                Ok(None) => return,
                Err(_) => return stream.send_reset(Reason::CANCEL),
            }
        }
    }
}

/// `None` if the gateway wants no more.
async fn send(stream: &mut SendStream<Bytes>, piece: Bytes, is_last: bool) -> Option<()> {
    if piece.is_empty() {
        // A gateway closes a connection that sends it many empty frames.
        return if is_last { stream.send_data(piece, true).ok() } else { Some(()) };
    }
    stream.reserve_capacity(piece.len());
    while stream.capacity() == 0 {
        poll_fn(|cx| stream.poll_capacity(cx)).await?.ok()?;
    }
    stream.send_data(piece, is_last).ok()
}

/// Only what a wallet needs is passed back, so a gateway cannot give a client a cookie to return.
fn pass_back(reply: Response<RecvStream>, link: Arc<Link>) -> Response<Passed> {
    let (mut head, body) = reply.into_parts();
    let kept =
        [CONTENT_TYPE, RETRY_AFTER].map(|name| Some((name.clone(), head.headers.remove(name)?)));
    head.headers.clear();
    head.headers.extend(kept.into_iter().flatten());
    head.headers.insert(CACHE_CONTROL, HeaderValue::from_static(NO_STORE));
    head.headers.insert(INCREMENTAL.0, INCREMENTAL.1);
    head.version = Default::default();
    Response::from_parts(head, Passed { body, _link: link })
}

/// A gateway's reply. It is asked for a piece only when the caller has room for one, and only then
/// may the gateway send more (R7).
pub struct Passed {
    body: RecvStream,
    _link: Arc<Link>,
}

impl Body for Passed {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let piece = ready!(self.body.poll_data(cx));
        Poll::Ready(piece.map(|piece| {
            // The gateway's own reason could be one that tells a caller that nothing was done.
            let piece = piece.map_err(|_| h2::Error::from(Reason::INTERNAL_ERROR))?;
            self.body.flow_control().release_capacity(piece.len())?;
            Ok(Frame::data(piece))
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
