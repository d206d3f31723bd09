//! Knowing when all of a reply but its end has left for the app.
//!
//! Until then a kill would cut the reply, and the app would repeat its request. Once the end has left,
//! the same request is a new call. So the note of a call must go between the two.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::unix;

/// What hyper and the kernel hold for one connection's app.
#[derive(Clone, Default)]
pub(super) struct Backlog(Arc<Mutex<Option<oneshot::Sender<()>>>>);

impl Backlog {
    /// Ends once all that the reply's body has given so far has left the proxy's socket.
    pub async fn has_left(self) {
        let (tell, told) = oneshot::channel();
        *self.0.lock() = Some(tell);
        // Hyper may have flushed already in this turn, and does so again in the next.
        tokio::task::yield_now().await;
        let _ = told.await;
    }
}

/// A socket that tells its [`Backlog`] when that is empty. Hyper flushes it only once it holds nothing itself.
/// A proxy that is stopping does not wait for the kernel, which goes on sending after an orderly close.
pub(super) struct Outlet<'a>(pub &'a mut TcpStream, pub Backlog, pub &'a CancellationToken);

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
        Pin::new(&mut *self.0).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0).poll_write_vectored(cx, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self(socket, Backlog(waiting), stopping) = &*self;
        let mut waiting = waiting.lock();
        if waiting.is_some() {
            // A system that cannot say must not cost the app its reply.
            let _ = match stopping.is_cancelled() {
                true => unix::hold_little_unsent(socket),
                false => ready!(unix::poll_all_sent(socket, cx)),
            };
            let _ = waiting.take().map(|tell| tell.send(()));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0).poll_shutdown(cx)
    }
}
