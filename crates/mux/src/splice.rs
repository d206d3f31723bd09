//! Passing one stream's data on to a stream of another connection, with no task in between.
//!
//! A piece of a stream is small, and its two tasks have left the cache since the last one. So the
//! task that reads it also writes it to the other socket. Whatever is unusual still goes by the tasks.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::unconstrained;

use crate::frame::{self, Frame};
use crate::limits::QUEUE_BYTES;
use crate::state::Connection;

/// A socket as others than its driver may write to it.
pub type Outlet = Arc<Mutex<dyn AsyncWrite + Send + Unpin>>;

/// Where a stream's data goes.
pub struct Splice {
    pub connection: Arc<Mutex<Connection>>,
    pub id: u32,
}

impl Splice {
    /// Queues `payload` there if all of it fits. [`write_all`] must follow.
    pub fn offer(&self, payload: &[u8]) -> bool {
        let Connection { streams, window, out, .. } = &mut *self.connection.lock();
        let bytes = payload.len() as i64;
        let Some(stream) = streams.get_mut(&self.id) else { return false };
        let is_open = stream.error.is_none() && !stream.has_sent_end;
        let fits = is_open && bytes <= stream.window.min(*window) && out.len() < QUEUE_BYTES;
        if fits {
            (stream.window, *window) = (stream.window - bytes, *window - bytes);
            Frame { kind: frame::DATA, flags: 0, stream: self.id, payload }.put(out);
        }
        fits
    }
}

/// Has each connection write what was spliced to it.
pub fn write_all(connections: Vec<Arc<Mutex<Connection>>>) {
    // Tokio would make the sockets look full after a hundred or so. One read bounds this work.
    let writing = unconstrained(async { connections.iter().for_each(|it| it.lock().write_now()) });
    _ = pin!(writing).poll(&mut Context::from_waker(Waker::noop()));
}

impl Connection {
    /// Writes what is queued, and leaves to the driver whatever the socket does not take at once.
    fn write_now(&mut self) {
        let is_idle = !self.is_writing && !self.is_urgent;
        let Some(outlet) = self.outlet.as_ref().filter(|_| is_idle) else { return self.hurry() };
        if self.out.is_empty() {
            return;
        }
        // The driver is not waiting to write, so no waker of its own is displaced.
        let (mut socket, cx) = (outlet.lock(), &mut Context::from_waker(Waker::noop()));
        let written = match Pin::new(&mut *socket).poll_write(cx, &self.out) {
            Poll::Ready(Ok(written)) => written,
            _ => 0,
        };
        let is_flushed = matches!(Pin::new(&mut *socket).poll_flush(cx), Poll::Ready(Ok(())));
        drop(socket);
        self.out = self.out[written..].into();
        if !is_flushed || !self.out.is_empty() {
            self.needs_flush = true;
            self.hurry();
        } else {
            self.unblock();
            self.can_unblock().then(|| self.wake_driver());
        }
    }
}

/// The driver's hold on a socket that is also an [`Outlet`].
pub struct Shared<S>(pub Arc<Mutex<S>>);

impl<S: AsyncRead + Unpin> AsyncRead for Shared<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Shared<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(cx)
    }
}
