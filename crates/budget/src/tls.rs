//! A TLS connection whose buffers are counted. They are small unless the peer stops reading, or stops in
//! the middle of a record, and then they take several times as much as all the rest of a connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::limits::{TLS_READ_BYTES, TLS_UNREAD_BYTES, TLS_UNSENT_BYTES};
use crate::{Memory, Source};

/// A record's header, which ends in two bytes of length.
const HEADER_BYTES: usize = 5;

/// Made from a handshake on [`Records`].
pub struct Tls<S: Source> {
    stream: TlsStream<Records>,
    /// What has been written since the library last had nothing left to send.
    unsent: usize,
    /// With what it counts while the buffers are empty.
    memory: Option<(Memory<S>, usize)>,
}

/// The socket under TLS. It follows the records, since the library does not say how much it holds of them.
pub struct Records {
    socket: TcpStream,
    /// What has been read since the library last held nothing.
    read: usize,
    /// How much has come of the present record's header, and how much is still to come of its body.
    header: usize,
    body: usize,
    /// Text has come out since the last read, so the records were no part of a long handshake message.
    has_opened: bool,
}

impl<S: Source> Tls<S> {
    /// Nothing is counted yet.
    pub fn new(stream: impl Into<TlsStream<Records>>) -> Self {
        Self { stream: stream.into(), unsent: 0, memory: None }
    }

    /// From now on `memory` counts the buffers, and `more`.
    pub fn count_in(&mut self, memory: Memory<S>, more: usize) {
        self.memory = Some((memory, more));
        self.count();
    }

    pub fn stop_counting(&mut self) {
        self.memory = None;
    }

    pub fn tcp(&self) -> &TcpStream {
        &self.stream.get_ref().0.socket
    }

    pub fn tcp_mut(&mut self) -> &mut TcpStream {
        &mut self.stream.get_mut().0.socket
    }

    fn count(&mut self) {
        let (records, session) = self.stream.get_ref();
        self.unsent = if session.wants_write() { self.unsent.min(TLS_UNSENT_BYTES) } else { 0 };
        // The allocator rounds a full record up by a quarter, and the buffer for reading grows by doubling.
        let unsent = self.unsent + self.unsent / 4;
        let unread = if records.read > TLS_READ_BYTES { 2 * records.read } else { 0 };
        if let Some((memory, more)) = &mut self.memory {
            memory.set(*more + unsent + unread.min(TLS_UNREAD_BYTES));
        }
    }

    fn wrote(&mut self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        if let Poll::Ready(Ok(bytes)) = written {
            self.unsent += bytes;
        }
        self.count();
        written
    }
}

impl Records {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, read: 0, header: 0, body: 0, has_opened: false }
    }

    fn follow(&mut self, mut bytes: &[u8]) {
        self.read = self.read.saturating_add(bytes.len()).min(TLS_UNREAD_BYTES);
        while let Some(&first) = bytes.first() {
            self.has_opened = false;
            let mut taken = 1;
            if self.header == HEADER_BYTES {
                taken = self.body.min(bytes.len());
                self.body -= taken;
            } else {
                self.header += 1;
                if self.header > HEADER_BYTES - 2 {
                    self.body = self.body << 8 | usize::from(first);
                }
            }
            bytes = &bytes[taken..];
            if (self.header, self.body) == (HEADER_BYTES, 0) {
                self.header = 0;
            }
        }
    }
}

impl<S: Source> AsyncRead for Tls<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.stream).poll_read(cx, into);
        let records = self.stream.get_mut().0;
        if read.is_ready() {
            records.has_opened = true;
        } else if records.has_opened && records.header == 0 {
            records.read = 0;
        }
        self.count();
        read
    }
}

impl<S: Source> AsyncWrite for Tls<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(cx, bytes);
        self.wrote(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(cx, pieces);
        self.wrote(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.stream).poll_flush(cx);
        self.count();
        flushed
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl AsyncRead for Records {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let read = Pin::new(&mut self.socket).poll_read(cx, into);
        self.follow(&into.filled()[before..]);
        read
    }
}

impl AsyncWrite for Records {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        match pieces {
            // `writev` goes through the kernel's layer for files, whose state is cold. `send` does not.
            [one] => self.poll_write(cx, one),
            _ => Pin::new(&mut self.socket).poll_write_vectored(cx, pieces),
        }
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
