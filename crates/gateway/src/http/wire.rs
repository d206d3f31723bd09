//! A connection with deadlines, whose only buffer is the bytes that nobody has consumed yet.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use quietmeter_protocol::api::UNITS_HEADER;
use rustix::io::Errno;
use rustix::net::{RecvFlags, Shutdown};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::either::Either;

use super::head::LONG_HEAD;
use super::{Alarm, Body, Fault, Socket, socket};
use crate::limits;
use crate::load::holder::Holder;
use crate::load::io_thread;

thread_local! {
    static LANDING: RefCell<Vec<u8>> = RefCell::new(vec![0; limits::READ_BYTES]);
}

pub struct Wire {
    socket: Socket,
    unread: Vec<u8>,
    /// What the present body has spent on framing, and not made up for with content.
    framing: usize,
    /// The present body's trailer [`UNITS_HEADER`].
    units: Option<Box<[u8]>>,
    /// A read has failed. The kernel says so once, and then reports an ordinary close.
    is_broken: bool,
    /// A read or a write has met the peer's close or reset.
    pub has_ended: bool,
    /// Without ending TLS first, so that only the message itself can show that it is whole.
    pub has_closed_abruptly: bool,
    alarm: Alarm,
}

impl Wire {
    pub fn new(socket: Socket) -> Self {
        let (unread, alarm) = (Vec::new(), Alarm::new());
        Self {
            socket,
            unread,
            framing: 0,
            units: None,
            is_broken: false,
            has_ended: false,
            has_closed_abruptly: false,
            alarm,
        }
    }

    /// Has `runtime` watch the socket and keep its time from now on. An error changes nothing.
    pub fn move_to(&mut self, runtime: &Handle) -> io::Result<()> {
        let _entered = runtime.enter();
        socket::move_here(&mut self.socket)?;
        self.alarm.move_here();
        Ok(())
    }

    /// For a backend's connection: TLS is counted against the call that uses it, if any.
    pub fn count_against(&mut self, call: Option<&Holder>) {
        match (&mut self.socket, call) {
            (Either::Right(tls), Some(call)) => {
                tls.count_in(call.memory(), limits::BACKEND_TLS_BYTES)
            }
            (Either::Right(tls), None) => tls.stop_counting(),
            (Either::Left(_), _) => {}
        }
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

    /// How many bytes have arrived and are not consumed.
    pub fn unread(&self) -> usize {
        self.unread.len()
    }

    pub fn unread_bytes(&self) -> &[u8] {
        &self.unread
    }

    /// Waits for more bytes, and takes no more than a head's worth. Dropping the future loses none.
    pub async fn fill(&mut self, deadline: Instant) -> Result<(), Fault> {
        self.fill_up_to(limits::HEAD_BYTES, deadline).await
    }

    async fn fill_up_to(&mut self, most: usize, deadline: Instant) -> Result<(), Fault> {
        poll_fn(|cx| match self.poll_fill(cx, most) {
            Poll::Pending => self.alarm.poll(cx, deadline),
            filled => filled,
        })
        .await
    }

    /// Consumes a head, if `parse` finds that a whole one has arrived. Returns it with its length.
    pub fn take_head<T>(
        &mut self,
        parse: impl Fn(&[u8]) -> Result<Option<(T, usize)>, Fault>,
    ) -> Result<Option<(T, usize)>, Fault> {
        let head = parse(&self.unread[..self.unread.len().min(limits::HEAD_BYTES)])?;
        match &head {
            Some((_, length)) => self.consume(*length),
            None if self.unread.len() < limits::HEAD_BYTES => {}
            None => return Err(LONG_HEAD),
        }
        (self.framing, self.units) = (0, None);
        Ok(head)
    }

    /// Appends the part of `body` that has already arrived to `data`.
    pub fn take_body(&mut self, body: &mut Body, data: &mut Vec<u8>) -> Result<(), Fault> {
        let before = data.len();
        let used = body.decode(&self.unread, data, |line| {
            let (name, value) = line.split_at(line.len().min(UNITS_HEADER.len()));
            if name.eq_ignore_ascii_case(UNITS_HEADER.as_bytes()) {
                self.units = value.strip_prefix(b":").map(Into::into).or(self.units.take());
            }
        })?;
        self.consume(used);
        self.framing = (self.framing + used).saturating_sub(9 * (data.len() - before));
        if self.framing > limits::FRAMING_BYTES {
            let what = "the length of the trailers and chunk extensions, in bytes,";
            return Err(Fault::TooLarge { what, limit: limits::FRAMING_BYTES });
        }
        Ok(())
    }

    /// What the last body's trailers said of the units that a call used.
    pub fn take_units(&mut self) -> Option<Vec<u8>> {
        self.units.take().map(Into::into)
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
            match self.fill_up_to(limits::READ_BYTES, deadline).await {
                Err(Fault::Closed) => return body.closed(),
                filled => filled?,
            }
        }
    }

    /// For a caller, who may take nothing for `patience`. `holder` learns for how long it has not.
    pub async fn write(
        &mut self,
        mut bytes: &[u8],
        patience: Duration,
        holder: &Holder,
    ) -> Result<(), Fault> {
        let (mut deadline, mut stall) = (None, None);
        poll_fn(|cx| {
            let (before, written) =
                (deadline, self.poll_write(cx, &mut bytes, &mut deadline, patience));
            if written.is_pending() && deadline != before {
                stall.get_or_insert_with(|| holder.stall()).moved();
            }
            written
        })
        .await
    }

    /// For a backend, which may answer before it has read all of a request, and read on only if that
    /// answer is taken. False if the writing stopped because what has arrived `is_refusal`, or fills `room`.
    pub async fn write_request(
        &mut self,
        bytes: &mut &[u8],
        room: usize,
        is_refusal: impl Fn(&[u8]) -> bool,
    ) -> Result<bool, Fault> {
        let mut deadline = None;
        poll_fn(|cx| {
            let written = self.poll_write(cx, bytes, &mut deadline, limits::BACKEND_TIME);
            if written.is_pending() {
                _ = self.poll_closed(cx, room);
                if self.unread.len() >= room || is_refusal(&self.unread) {
                    return Poll::Ready(Ok(false));
                }
            }
            written.map_ok(|()| true)
        })
        .await
    }

    /// It times out once the peer has taken nothing for `patience`.
    fn poll_write(
        &mut self,
        cx: &mut Context,
        bytes: &mut &[u8],
        deadline: &mut Option<Instant>,
        patience: Duration,
    ) -> Poll<Result<(), Fault>> {
        while !bytes.is_empty() {
            match Pin::new(&mut self.socket).poll_write(cx, bytes) {
                Poll::Ready(Ok(written @ 1..)) => (*bytes, *deadline) = (&bytes[written..], None),
                Poll::Ready(_) => {
                    self.has_ended = true;
                    return Poll::Ready(Err(Fault::Closed));
                }
                Poll::Pending => break,
            }
        }
        if bytes.is_empty()
            && let Poll::Ready(flushed) = Pin::new(&mut self.socket).poll_flush(cx)
        {
            self.has_ended |= flushed.is_err();
            return Poll::Ready(flushed.map_err(|_| Fault::Closed));
        }
        self.alarm.poll(cx, *deadline.get_or_insert_with(|| Instant::now() + patience))
    }

    /// Resolves when the peer closes. What it sends meanwhile is kept for the next request. Behind
    /// more of that than a head's worth, a close shows only when a write fails.
    pub async fn closed(&mut self) {
        poll_fn(|cx| self.poll_closed(cx, limits::HEAD_BYTES)).await
    }

    fn poll_closed(&mut self, cx: &mut Context, room: usize) -> Poll<()> {
        while self.unread.len() < room {
            if ready!(self.poll_fill(cx, limits::READ_BYTES.min(room - self.unread.len()))).is_err()
            {
                return Poll::Ready(());
            }
        }
        Poll::Pending
    }

    /// Reads once, if the runtime knows of something to read.
    pub fn look(&mut self) {
        if self.unread.is_empty() {
            _ = self.poll_fill(&mut Context::from_waker(Waker::noop()), limits::HEAD_BYTES);
        }
    }

    /// Whether it has no TLS.
    pub fn is_plain(&self) -> bool {
        matches!(self.socket, Either::Left(_))
    }

    /// While it is `hushed`, only a close or a long piece wakes a read, and the rest must be [fetched](Self::fetch).
    /// It must be plain. False if the kernel cannot do that.
    pub fn hush(&self, is_hushed: bool) -> bool {
        let least = if is_hushed { limits::GATHERED_BYTES as i32 } else { 1 };
        quietmeter_dial::wake_from(self.tcp(), least).is_ok()
    }

    /// Takes what the kernel has for a hushed socket. A close or a failure is left for the next read to find.
    pub fn fetch(&mut self) {
        LANDING.with_borrow_mut(|landing| {
            match rustix::net::recv(self.tcp(), &mut landing[..], RecvFlags::empty()) {
                Ok((bytes, _)) => self.unread.extend_from_slice(&landing[..bytes]),
                Err(error) => self.is_broken |= !matches!(error, Errno::AGAIN | Errno::INTR),
            }
            io_thread::count_read();
        })
    }

    /// Whether the peer has sent nothing since its last message, not even a close. It asks the kernel,
    /// since a busy thread's runtime hears of a close late, and a request that crosses one is lost.
    pub fn is_quiet(&mut self) -> bool {
        self.look();
        let peeked = rustix::net::recv(self.tcp(), &mut [0], RecvFlags::PEEK);
        self.unread.is_empty() && !self.is_broken && peeked == Err(Errno::AGAIN)
    }

    /// Reads what the kernel has by now, so that [`Self::closed`] can be believed. A runtime that was
    /// held up takes many turns to hear of all its sockets.
    pub async fn catch_up(&mut self) {
        while self.unread.len() < limits::HEAD_BYTES
            && rustix::net::recv(self.tcp(), &mut [0], RecvFlags::PEEK) != Err(Errno::AGAIN)
            && poll_fn(|cx| Poll::Ready(self.poll_closed(cx, limits::HEAD_BYTES)))
                .await
                .is_pending()
        {
            tokio::task::yield_now().await;
        }
    }

    /// Whether bytes are waiting for a peer that is still connected to acknowledge them.
    pub fn is_unacknowledged(&self) -> bool {
        !self.has_ended && socket::is_all_acknowledged(self.tcp()) == Some(false)
    }

    /// Resolves once none are, so that this machine holds no byte alone. It fails if the peer has gone first.
    pub async fn acknowledged(&mut self) -> Result<(), Fault> {
        let mut pause = limits::HANDOVER_POLLS.start;
        while socket::is_all_acknowledged(self.tcp()) == Some(false) {
            if self.has_ended {
                return Err(Fault::Closed);
            }
            _ = tokio::time::timeout(pause, self.closed()).await;
            pause = limits::HANDOVER_POLLS.end.min(2 * pause);
        }
        Ok(())
    }

    /// How many there are, also after a reset, if the kernel will say.
    pub fn unacknowledged(&self) -> Option<u32> {
        quietmeter_dial::unacknowledged(self.tcp())
    }

    /// Ends the connection without ending TLS, so that nothing which was cut short looks whole.
    pub fn break_off(&self) {
        _ = rustix::net::shutdown(self.tcp(), Shutdown::Write);
    }

    /// Closes it with a reset behind the close, which the peer reads as an ordinary end. Otherwise
    /// its port would be taken for a minute, and a few hundred calls a second would use up all.
    pub fn retire(self) {
        if socket::is_all_acknowledged(self.tcp()) == Some(true) {
            self.reset_on_close(true);
            _ = rustix::net::shutdown(self.tcp(), Shutdown::Write);
        }
    }

    /// Holds back what is written until [`Self::close`], so that the end of a reply, the end of TLS
    /// and the end of TCP leave in one packet and not three.
    pub fn hold_until_close(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::net::sockopt::set_tcp_cork(self.tcp(), true);
    }

    /// Sets whether dropping it resets the connection.
    pub fn reset_on_close(&self, resets: bool) {
        _ = rustix::net::sockopt::set_socket_linger(self.tcp(), resets.then_some(Duration::ZERO));
    }

    /// Closes our end.
    pub async fn close(&mut self, deadline: Instant) -> Result<(), Fault> {
        poll_fn(|cx| match Pin::new(&mut self.socket).poll_shutdown(cx) {
            Poll::Pending => self.alarm.poll(cx, deadline),
            Poll::Ready(shut) => Poll::Ready(shut.map_err(|_| Fault::Closed)),
        })
        .await
    }

    /// Waits for more bytes, and drops them with all that are unread.
    pub async fn discard(&mut self, deadline: Instant) -> Result<(), Fault> {
        self.unread = Vec::new();
        let filled = self.fill_up_to(limits::READ_BYTES, deadline).await;
        self.unread = Vec::new();
        filled
    }

    fn tcp(&self) -> &TcpStream {
        match &self.socket {
            Either::Left(socket) => socket,
            Either::Right(tls) => tls.tcp(),
        }
    }

    fn consume(&mut self, length: usize) {
        self.unread = self.unread[length..].to_vec();
    }

    fn poll_fill(&mut self, cx: &mut Context, most: usize) -> Poll<Result<(), Fault>> {
        LANDING.with_borrow_mut(|landing| {
            let mut landing = ReadBuf::new(&mut landing[..most]);
            let read = ready!(Pin::new(&mut self.socket).poll_read(cx, &mut landing));
            io_thread::count_read();
            self.unread.extend_from_slice(landing.filled());
            // Many servers close in good order without ending TLS first.
            let failure = read.err().map(|it| it.kind());
            self.has_closed_abruptly |= failure == Some(io::ErrorKind::UnexpectedEof);
            self.is_broken |= failure.is_some_and(|it| it != io::ErrorKind::UnexpectedEof);
            self.has_ended |= landing.filled().is_empty();
            let end = if self.is_broken { Fault::Broken } else { Fault::Closed };
            Poll::Ready(if landing.filled().is_empty() { Err(end) } else { Ok(()) })
        })
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_close_shows_after_catching_up_however_many_other_sockets_have_news() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let mut wire = Wire::new(Either::Left(listener.accept().await.unwrap().0));
        tokio::time::sleep(Duration::from_millis(1)).await;
        assert!(wire.closed().now_or_never().is_none());
        // Each is writable at once, and Tokio takes 1,024 events in a turn.
        crate::front::connection_limit();
        let _others = Vec::from_iter((0..600).map(|_| tokio::net::UnixStream::pair().unwrap()));
        drop(caller);
        while rustix::net::recv(wire.tcp(), &mut [0], RecvFlags::PEEK).is_err() {}
        wire.catch_up().await;
        assert!(wire.closed().now_or_never().is_some());
    }
}
