//! A connection with deadlines, whose only buffer is the bytes that nobody has consumed yet.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, Sleep};
use tokio_rustls::TlsStream;
use tokio_util::either::Either;

use super::{Body, Fault};
use crate::limits;
use crate::load::pace;

thread_local! {
    static LANDING: RefCell<Vec<u8>> = RefCell::new(vec![0; 64 << 10]);
}

pub type Socket = Either<TcpStream, Box<TlsStream<TcpStream>>>;

pub struct Wire {
    socket: Socket,
    unread: Vec<u8>,
    /// Fires at or before the current deadline. Setting a timer for every read would cost more.
    alarm: Pin<Box<Sleep>>,
}

impl Wire {
    pub fn new(socket: Socket) -> Self {
        Self { socket, unread: Vec::new(), alarm: Box::pin(tokio::time::sleep(limits::HEAD_TIME)) }
    }

    /// Has `runtime` watch the socket and keep its time from now on. An error changes nothing.
    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let _entered = runtime.enter();
        let socket = match &mut self.socket {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.get_mut().0,
        };
        // TLS lends its socket but does not give it up, so this takes a second descriptor.
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        self.alarm.set(tokio::time::sleep_until(self.alarm.deadline()));
        Ok(())
    }

    /// The socket, and what has been read from it and not consumed.
    pub fn into_parts(self) -> (Socket, Vec<u8>) {
        (self.socket, self.unread)
    }

    /// Reads just far enough to tell.
    pub async fn begins_with(&mut self, prefix: &[u8], deadline: Instant) -> bool {
        while self.unread.len() < prefix.len() && prefix.starts_with(&self.unread) {
            if self.fill(deadline).await.is_err() {
                break;
            }
        }
        self.unread.starts_with(prefix)
    }

    pub fn has_unread(&self) -> bool {
        !self.unread.is_empty()
    }

    /// Waits for more bytes. Dropping the future loses none.
    pub async fn fill(&mut self, deadline: Instant) -> Result<(), Fault> {
        poll_fn(|cx| match self.poll_fill(cx) {
            Poll::Pending => self.poll_deadline(cx, deadline),
            filled => filled,
        })
        .await
    }

    /// Reads until `parse` finds a whole head, and consumes the length that it gives.
    pub async fn read_head<T>(
        &mut self,
        deadline: Instant,
        parse: impl Fn(&[u8]) -> Result<Option<(T, usize)>, Fault>,
    ) -> Result<T, Fault> {
        loop {
            if let Some((head, length)) =
                parse(&self.unread[..self.unread.len().min(limits::HEAD_BYTES)])?
            {
                self.consume(length);
                return Ok(head);
            }
            if self.unread.len() >= limits::HEAD_BYTES {
                return Err(Fault::TooLarge {
                    what: "the head, in bytes,",
                    limit: limits::HEAD_BYTES,
                });
            }
            self.fill(deadline).await?;
        }
    }

    /// Appends the part of `body` that has already arrived to `data`.
    pub fn take_body(&mut self, body: &mut Body, data: &mut Vec<u8>) -> Result<(), Fault> {
        let used = body.decode(&self.unread, data)?;
        self.consume(used);
        Ok(())
    }

    /// Appends at least one more byte of `body` to `data`, unless the body ends first.
    pub async fn read_body(
        &mut self,
        body: &mut Body,
        data: &mut Vec<u8>,
        deadline: Instant,
    ) -> Result<(), Fault> {
        let before = data.len();
        loop {
            self.take_body(body, data)?;
            if data.len() > before || body.is_done() {
                return Ok(());
            }
            match self.fill(deadline).await {
                Err(Fault::Closed) => return body.closed(),
                filled => filled?,
            }
        }
    }

    pub async fn write(&mut self, mut bytes: &[u8]) -> Result<(), Fault> {
        let mut deadline = None;
        poll_fn(|cx| {
            while !bytes.is_empty() {
                match Pin::new(&mut self.socket).poll_write(cx, bytes) {
                    Poll::Ready(Ok(written @ 1..)) => (bytes, deadline) = (&bytes[written..], None),
                    Poll::Ready(_) => return Poll::Ready(Err(Fault::Closed)),
                    Poll::Pending => break,
                }
            }
            if bytes.is_empty()
                && let Poll::Ready(flushed) = Pin::new(&mut self.socket).poll_flush(cx)
            {
                return Poll::Ready(flushed.map_err(|_| Fault::Closed));
            }
            self.poll_deadline(
                cx,
                *deadline.get_or_insert_with(|| Instant::now() + limits::WRITE_TIME),
            )
        })
        .await
    }

    /// Resolves when the peer closes. What it sends meanwhile is kept for the next request. Behind
    /// more of that than a head's worth, a close shows only when a write fails.
    pub async fn closed(&mut self) {
        poll_fn(|cx| {
            while self.unread.len() < limits::HEAD_BYTES {
                if ready!(self.poll_fill(cx)).is_err() {
                    return Poll::Ready(());
                }
            }
            Poll::Pending
        })
        .await
    }

    /// Whether the peer is known to have sent nothing since its last message, not even a close.
    pub fn is_quiet(&mut self) -> bool {
        !self.has_unread() && self.poll_fill(&mut Context::from_waker(Waker::noop())).is_pending()
    }

    /// Holds back what is written until [`Self::close`], so that the end of a reply, the end of TLS
    /// and the end of TCP leave in one packet and not three.
    pub fn hold_until_close(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::net::sockopt::set_tcp_cork(
            match &self.socket {
                Either::Left(socket) => socket,
                Either::Right(tls) => tls.get_ref().0,
            },
            true,
        );
    }

    /// Closes our end. With `linger`, goes on reading for a moment: closing a socket that has
    /// unread bytes resets the connection, and the peer may lose our last reply.
    pub async fn close(&mut self, linger: bool) {
        let deadline = Instant::now() + limits::LINGER_TIME;
        let shut = poll_fn(|cx| match Pin::new(&mut self.socket).poll_shutdown(cx) {
            Poll::Pending => self.poll_deadline(cx, deadline),
            Poll::Ready(shut) => Poll::Ready(shut.map_err(|_| Fault::Closed)),
        });
        if shut.await.is_ok() && linger {
            while Instant::now() < deadline && self.fill(deadline).await.is_ok() {
                self.unread.clear();
            }
        }
    }

    fn consume(&mut self, length: usize) {
        self.unread = self.unread[length..].to_vec();
    }

    fn poll_fill(&mut self, cx: &mut Context) -> Poll<Result<(), Fault>> {
        LANDING.with_borrow_mut(|landing| {
            let mut landing = ReadBuf::new(landing);
            let read = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut landing));
            pace::count_read();
            self.unread.extend_from_slice(landing.filled());
            let got_bytes = read.is_ok() && !landing.filled().is_empty();
            Poll::Ready(if got_bytes { Ok(()) } else { Err(Fault::Closed) })
        })
    }

    fn poll_deadline(&mut self, cx: &mut Context, deadline: Instant) -> Poll<Result<(), Fault>> {
        if self.alarm.deadline() > deadline {
            self.alarm.as_mut().reset(deadline);
        }
        while self.alarm.as_mut().poll(cx).is_ready() {
            if self.alarm.deadline() >= deadline {
                return Poll::Ready(Err(Fault::TimedOut));
            }
            self.alarm.as_mut().reset(deadline);
        }
        Poll::Pending
    }
}
