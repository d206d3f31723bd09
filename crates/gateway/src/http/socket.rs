//! A socket, plain or with TLS, and its move from one I/O thread to another.

use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Instant;

use quietmeter_budget::Tls;
use quietmeter_dial::{flight, unacknowledged};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};
use tokio_util::either::Either;

use crate::load::path::Path;
use crate::load::source::Source;

pub type Socket = Either<TcpStream, Box<Tls<Source>>>;

pub fn tcp_of(socket: &mut Socket) -> &mut TcpStream {
    match socket {
        Either::Left(socket) => socket,
        Either::Right(tls) => tls.tcp_mut(),
    }
}

/// Has the current runtime watch `socket` from now on. An error changes nothing.
pub(super) fn move_here(socket: &mut Socket) -> io::Result<()> {
    let socket = tcp_of(socket);
    // TLS lends its socket but does not give it up, so this takes a second descriptor.
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Whether the peer has acknowledged every byte that was written, if the kernel will say.
pub(super) fn is_all_acknowledged(socket: &TcpStream) -> Option<bool> {
    unacknowledged(socket).map(|bytes| bytes == 0)
}

/// A socket that follows the task which reads it, so that its packets wake no other thread.
pub struct Following {
    socket: Socket,
    runtime: Id,
    path: Path,
    /// Whether its last writes met a queue in the network.
    pub is_queued: Arc<AtomicBool>,
}

impl Following {
    pub fn new(socket: Socket) -> Self {
        let (path, is_queued) = (Path::new(Instant::now()), Arc::default());
        Self { socket, runtime: Handle::current().id(), path, is_queued }
    }
}

impl AsyncRead for Following {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let here = Handle::current().id();
        if std::mem::replace(&mut self.runtime, here) != here {
            // It still works where it was.
            _ = move_here(&mut self.socket);
        }
        Pin::new(&mut self.socket).poll_read(cx, into)
    }
}

impl AsyncWrite for Following {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let Self { socket, path, is_queued, .. } = &mut *self;
        is_queued.store(path.is_queued(Instant::now(), || flight(tcp_of(socket))), Relaxed);
        Pin::new(socket).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
