//! A socket, plain or with TLS, and its move from one I/O thread to another.

use std::io;
use std::os::fd::AsFd;
#[cfg(target_os = "linux")]
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Instant;

use quietmeter_budget::Tls;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::{Handle, Id};
use tokio_util::either::Either;

use crate::load::path::{Flight, Path};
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

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library asks this")]
fn unacknowledged(socket: &TcpStream) -> Option<u32> {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the descriptor is borrowed, and this request writes one `int` and nothing else (tcp(7)).
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) };
    (result == 0).then_some(bytes.unsigned_abs())
}

#[cfg(not(target_os = "linux"))]
fn unacknowledged(_: &TcpStream) -> Option<u32> {
    None
}

/// What the kernel knows of the bytes that are on their way.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no safe library asks this")]
fn flight(socket: &TcpStream) -> Option<Flight> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: its fields are all integers, the descriptor is borrowed, and the call writes at most
    // `length` bytes (tcp(7)).
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (socket, into) = (socket.as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut length), info)
    };
    // The count of segments alone would not tell a few short ones from a full line.
    let is_busy = info.tcpi_unacked > 2 && unacknowledged(socket)? > 2 * info.tcpi_snd_mss;
    let round_trip = std::time::Duration::from_micros(info.tcpi_rtt.into());
    (result == 0).then_some(Flight { round_trip, is_busy })
}

#[cfg(not(target_os = "linux"))]
fn flight(_: &TcpStream) -> Option<Flight> {
    None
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
