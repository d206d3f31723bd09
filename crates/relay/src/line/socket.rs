//! A caller's socket, which tells its address whether short writes lag.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use quietmeter_dial::{Flight, flight};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::{LOOK_GAP, Look};
use crate::shares::Address;

/// A write of this length is no chat's.
const BULK_BYTES: usize = 16 << 10;
/// A connection lags if bytes from before the last look have yet to leave.
/// It also does if it repeats over one segment in so many. A short queue in the network drops
/// packets, which holds only a few connections back at a time, but those for many seconds.
const LOST_SHARE: u32 = 12;

pub struct Watched<S> {
    socket: S,
    tcp: fn(&mut S) -> &TcpStream,
    address: Arc<Address>,
    looked: Instant,
    flight: Flight,
    /// Since then.
    written: usize,
    /// Since the kernel last held nothing back. A download lags on the best of lines, and says nothing.
    is_bulk: bool,
    /// Likewise. Writes are then long for having waited.
    was_full: bool,
}

impl<S> Watched<S> {
    pub fn new(socket: S, tcp: fn(&mut S) -> &TcpStream, address: Arc<Address>) -> Self {
        let (flight, written, is_bulk, was_full) = Default::default();
        Self { socket, tcp, address, looked: Instant::now(), flight, written, is_bulk, was_full }
    }

    fn look(&mut self, now: Instant) {
        let flight = flight((self.tcp)(&mut self.socket)).unwrap_or_default();
        let Flight { held_back, segments, repeats, acknowledged, .. } = flight;
        let last = std::mem::replace(&mut self.flight, flight);
        let loses_much =
            repeats.wrapping_sub(last.repeats) > segments.wrapping_sub(last.segments) / LOST_SHARE;
        if held_back == 0 {
            (self.is_bulk, self.was_full) = (false, false);
        }
        if !self.is_bulk {
            let carried = acknowledged.saturating_sub(last.acknowledged);
            self.address.note(Look { lags: held_back > self.written || loses_much, carried }, now);
        }
        (self.looked, self.written) = (now, 0);
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_read(cx, into)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// Without this, Hyper would copy each page that it sends, a proving key included.
    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let (this, now) = (self.get_mut(), Instant::now());
        let bytes: usize = pieces.iter().map(|it| it.len()).sum();
        if now >= this.looked + LOOK_GAP {
            this.look(now);
        }
        let outcome = match pieces {
            [one] => Pin::new(&mut this.socket).poll_write(cx, one),
            _ => Pin::new(&mut this.socket).poll_write_vectored(cx, pieces),
        };
        let taken = if let Poll::Ready(Ok(taken)) = outcome { taken } else { 0 };
        this.written += taken;
        this.is_bulk |= bytes >= BULK_BYTES && !this.was_full;
        this.was_full |= taken < bytes;
        outcome
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().socket).poll_shutdown(cx)
    }
}
