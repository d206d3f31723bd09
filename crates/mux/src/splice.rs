//! Passing one stream's data on to a stream of another connection, with no task in between.
//!
//! A piece of a stream is small, and its two tasks have left the cache since the last one. So the
//! task that reads it also queues it at the other socket, where the sweep writes it. Whatever is unusual
//! still goes by the tasks.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::unconstrained;

use crate::frame::{self, Frame};
use crate::limits::{PROMPT_PIECES, QUEUE_BYTES, SWEPT_BYTES};
use crate::state::Connection;
use crate::sweep::Booking;
use crate::{Span, Sweep};

/// A socket as others than its driver may write to it.
pub type Outlet = Arc<Mutex<dyn AsyncWrite + Send + Unpin>>;

/// Where a stream's data goes.
pub struct Splice {
    connection: Arc<Mutex<Connection>>,
    id: u32,
    /// Where that stream's state was.
    stream: Span,
    /// So many more pieces pass the sweep by. The first token is not always in the first piece.
    prompt_pieces: u8,
    /// What the pieces so far take on an ordinary network.
    pub packets: u32,
}

/// How many packets a piece of so many bytes takes on an ordinary network.
pub fn packets(bytes: usize) -> u32 {
    bytes.div_ceil(1400) as u32
}

/// The connections that one read has queued pieces at.
#[derive(Default)]
pub struct Spliced {
    prompt: Vec<Arc<Mutex<Connection>>>,
    steady: Vec<Booking>,
    has_any: bool,
    sweep: Option<Arc<Sweep>>,
}

impl Splice {
    pub fn new(connection: Arc<Mutex<Connection>>, id: u32) -> Self {
        let stream = Span::of(connection.lock().stream(id));
        Self { connection, id, stream, prompt_pieces: PROMPT_PIECES, packets: 0 }
    }

    pub fn prefetch(&self) {
        Span::of(&*self.connection).prefetch();
        self.stream.prefetch();
    }

    /// Queues `payload` there if all of it fits.
    pub fn offer(&mut self, payload: &[u8], spliced: &mut Spliced) -> bool {
        let Connection { streams, window, out, is_in_line, socket, .. } =
            &mut *self.connection.lock();
        let bytes = payload.len() as i64;
        let Some(stream) = streams.get_mut(&self.id) else { return false };
        let is_open = stream.error.is_none() && !stream.has_sent_end;
        if !is_open || bytes > stream.window.min(*window) || out.len() >= QUEUE_BYTES {
            return false;
        }
        (stream.window, *window) = (stream.window - bytes, *window - bytes);
        Frame { kind: frame::DATA, flags: 0, stream: self.id, payload }.put(out);
        spliced.has_any = true;
        self.packets = self.packets.saturating_add(packets(payload.len()));
        if self.prompt_pieces > 0 || out.len() > SWEPT_BYTES {
            self.prompt_pieces = self.prompt_pieces.saturating_sub(1);
            spliced.prompt.push(self.connection.clone());
        } else if !std::mem::replace(is_in_line, true) {
            spliced.steady.push(Booking { connection: self.connection.clone(), socket: *socket });
        }
        true
    }
}

impl Spliced {
    pub fn sweep_with(&mut self, sweep: &Arc<Sweep>) {
        self.sweep.get_or_insert_with(|| sweep.clone());
    }

    /// What has been queued so far.
    pub fn take(&mut self) -> Self {
        let (prompt, steady) = (std::mem::take(&mut self.prompt), std::mem::take(&mut self.steady));
        Self {
            sweep: self.sweep.as_ref().filter(|_| !steady.is_empty()).cloned(),
            prompt,
            steady,
            has_any: std::mem::take(&mut self.has_any),
        }
    }

    /// Has it all written, now or by the sweep. False if nothing was spliced.
    pub fn pass_on(self) -> bool {
        write_each(self.prompt, |_| {});
        if let Some(sweep) = self.sweep {
            sweep.join(self.steady);
        }
        self.has_any
    }
}

/// Has each connection write what was spliced to it, after `prepare`.
pub fn write_each(
    connections: impl IntoIterator<Item = Arc<Mutex<Connection>>>,
    prepare: impl Fn(&mut Connection),
) {
    // Tokio would make the sockets look full after a hundred or so. One read bounds this work.
    let writing = unconstrained(async {
        for connection in connections {
            let mut connection = connection.lock();
            prepare(&mut connection);
            connection.write_now();
        }
    });
    _ = pin!(writing).poll(&mut Context::from_waker(Waker::noop()));
}

impl Connection {
    /// Writes what is queued, and leaves to the driver whatever the socket does not take at once.
    fn write_now(&mut self) {
        if self.out.is_empty() {
            return;
        }
        let is_idle = !self.is_writing && !self.is_urgent;
        let Some(outlet) = self.outlet.as_ref().filter(|_| is_idle) else { return self.hurry() };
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
