//! Ends an app's [`Stay`] once its reply is sure to arrive whole, and before it does (U2).
//!
//! Any earlier, a kill would cut the reply, and its repeat would be paid for. Any later, an app that
//! has its reply could stop the proxy, and have its next call taken for a repeat. So the kernel is given
//! the reply's end to hold, and to send if the proxy dies. The stay ends meanwhile.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use http::Version;
use parking_lot::Mutex;
use quietmeter_wallet::hosting::Stay;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::unix;

/// What hyper and the kernel hold for one connection's app.
#[derive(Clone, Default)]
pub(super) struct Backlog(Arc<Mutex<Held>>);

#[derive(Default)]
struct Held {
    /// Hears when all that the reply's body has given has been sent.
    waiting: Option<oneshot::Sender<()>>,
    /// Once hyper has all that the app needs.
    stay: Option<Stay>,
    /// In HTTP/1.0, an orderly close makes any reply look whole.
    is_old: bool,
    /// The reply lacks only its end mark.
    is_at_its_end: bool,
    is_corked: bool,
    /// The reply has begun, so a kill or a failure must reset the connection.
    has_begun: bool,
    /// The proxy is stopping, and has left bytes to the kernel, which gives them up after some minutes.
    may_not_arrive: bool,
    turn: Turn,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Turn {
    #[default]
    BetweenRequests,
    Answering,
    /// Hyper has all of the reply.
    Answered,
    /// Hyper could not parse a request. Its own reply names no cause, and was not sent.
    Unparsed,
}

impl Backlog {
    /// For the connection's next request, which hyper reads only once the last reply has left.
    pub fn begin(&self, version: Version) {
        *self.0.lock() =
            Held { is_old: version == Version::HTTP_10, turn: Turn::Answering, ..Held::default() };
    }

    /// What a reply's body must hold for as long as it lives.
    pub fn while_answering(&self) -> impl Sized + use<> {
        struct Answering(Backlog);
        impl Drop for Answering {
            fn drop(&mut self) {
                self.0.0.lock().turn = Turn::Answered;
            }
        }
        Answering(self.clone())
    }

    /// Whether the app is owed the refusal of a request that is not HTTP.
    pub fn owes_a_refusal(&self) -> bool {
        self.0.lock().turn == Turn::Unparsed
    }

    /// Ends once all that the reply's body has given has left the proxy's socket. Call at its end.
    pub async fn has_left(self) {
        let (tell, told) = oneshot::channel();
        self.0.lock().waiting = Some(tell);
        // Hyper may have flushed already in this turn, and does so again in the next.
        tokio::task::yield_now().await;
        let _ = told.await;
        self.0.lock().is_at_its_end = true;
    }
}

/// Goes with a reply's body, which hyper drops in the turn in which it takes the last of it.
pub(super) struct Escort(pub Option<Stay>, pub Backlog);

impl Drop for Escort {
    fn drop(&mut self) {
        let Self(stay, Backlog(held)) = self;
        let mut held = held.lock();
        match stay.take() {
            Some(stay) if held.may_not_arrive => stay.outlive_the_proxy(),
            stay => held.stay = stay,
        }
    }
}

/// A socket that empties its [`Backlog`]. Hyper flushes it only once it holds nothing itself. A proxy that
/// is stopping does not wait for the kernel, which goes on sending after the orderly close that follows.
pub(super) struct Outlet<'a>(pub &'a mut TcpStream, pub Backlog, pub &'a CancellationToken);

impl Outlet<'_> {
    /// `None` if what is written answers no request.
    fn for_writing(&mut self) -> Option<Pin<&mut TcpStream>> {
        let Self(socket, Backlog(held), _) = self;
        let mut held = held.lock();
        if let Turn::BetweenRequests | Turn::Unparsed = held.turn {
            held.turn = Turn::Unparsed;
            return None;
        }
        // In HTTP/1.0, which nginx speaks by default, a close is how a whole reply ends. Some readers of streams take any so.
        if !std::mem::replace(&mut held.has_begun, true) {
            let _ = SockRef::from(&**socket).set_linger(Some(Duration::ZERO));
        }
        if held.stay.is_some() && !held.is_old && !std::mem::replace(&mut held.is_corked, true) {
            let _ = unix::cork(socket, true).and(SockRef::from(&**socket).set_linger(None));
        }
        Some(Pin::new(socket))
    }
}

impl AsyncRead for Outlet<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_read(cx, into)
    }
}

impl AsyncWrite for Outlet<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.for_writing().map_or(Poll::Ready(Ok(bytes.len())), |it| it.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let dropped = || Poll::Ready(Ok(pieces.iter().map(|piece| piece.len()).sum()));
        self.for_writing().map_or_else(dropped, |it| it.poll_write_vectored(cx, pieces))
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self(socket, Backlog(held), stopping) = &*self;
        let mut held = held.lock();
        if held.turn == Turn::Answered {
            held.turn = Turn::BetweenRequests;
            // At a reset, asyncio throws away a whole reply that its app has yet to read.
            if !held.is_old && !held.is_corked {
                let _ = SockRef::from(&**socket).set_linger(None);
            }
        }
        if !(held.is_old && held.is_at_its_end) {
            held.stay = None;
        }
        if held.is_corked {
            let _ = unix::cork(socket, false);
        }
        if held.is_corked || held.waiting.is_some() {
            // A system that cannot say must not cost the app its reply.
            if unix::poll_all_sent(socket, cx).is_pending() {
                if !stopping.is_cancelled() {
                    return Poll::Pending;
                }
                held.may_not_arrive = true;
                let _ = unix::hold_little_unsent(socket);
            }
            let _ = held.waiting.take().map(|tell| tell.send(()));
        }
        held.is_corked = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.1.owes_a_refusal() {
            return Poll::Ready(Ok(()));
        }
        let Self(socket, Backlog(held), _) = &mut *self;
        let _ = SockRef::from(&**socket).set_linger(None);
        held.lock().stay = None;
        Pin::new(socket).poll_shutdown(cx)
    }
}
