//! A socket that can be left unread between looks.
//!
//! A piece of a stream finds all of its reader's state out of the cache, so reading it costs the load what
//! writing it costs a relay. Twenty pieces in one read cost little more than one. They are checked all the same,
//! but the times of their arrival are lost.

use std::io::{self, ErrorKind, Read};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep_until};

/// Until when its socket is to doze.
#[derive(Clone, Default)]
pub struct Doze(Arc<Mutex<Option<Instant>>>);

impl Doze {
    /// Any write ends it sooner, so no request waits for its reply.
    pub fn until(&self, end: Instant) {
        *self.0.lock() = Some(end);
    }
}

pub struct Dozer {
    state: State,
    doze: Doze,
    /// Between two looks.
    gap: Duration,
}

enum State {
    Awake(TcpStream),
    /// The runtime does not watch it, so its sender wakes nobody. With the next look.
    Dozing(std::net::TcpStream, Pin<Box<Sleep>>),
    /// It could not be moved from the one to the other.
    Lost,
}

impl Dozer {
    pub fn new(socket: TcpStream, doze: Doze, gap: Duration) -> Self {
        Self { state: State::Awake(socket), doze, gap }
    }

    fn awake(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.state = match std::mem::replace(&mut self.state, State::Lost) {
            State::Dozing(socket, _) => State::Awake(TcpStream::from_std(socket)?),
            state => state,
        };
        match &mut self.state {
            State::Awake(socket) => Ok(Pin::new(socket)),
            _ => Err(ErrorKind::NotConnected.into()),
        }
    }
}

impl AsyncRead for Dozer {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (this, now) = (self.get_mut(), Instant::now());
        let end = this.doze.0.lock().filter(|end| now < *end);
        let Some(next) = end.map(|end| end.min(now + this.gap).into()) else {
            return this.awake()?.poll_read(cx, into);
        };
        this.state = match std::mem::replace(&mut this.state, State::Lost) {
            State::Awake(socket) => State::Dozing(socket.into_std()?, Box::pin(sleep_until(next))),
            state => state,
        };
        let State::Dozing(socket, look) = &mut this.state else {
            return Poll::Ready(Err(ErrorKind::NotConnected.into()));
        };
        loop {
            ready!(look.as_mut().poll(cx));
            match socket.read(into.initialize_unfilled()) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => look.as_mut().reset(next),
                read => {
                    into.advance(read?);
                    (into.remaining() > 0).then(|| look.as_mut().reset(next));
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for Dozer {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        // Its task is waiting for the next look, and must wait for the socket instead.
        self.doze.0.lock().take().inspect(|_| cx.waker().wake_by_ref());
        self.get_mut().awake()?.poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.get_mut().awake()?.poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_socket_that_dozes_loses_no_byte_and_a_write_wakes_it() -> io::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (socket, doze) = (TcpStream::connect(listener.local_addr()?).await?, Doze::default());
        let (mut peer, hour) = (listener.accept().await?.0, Duration::from_hours(1));
        let mut dozer = Dozer::new(socket, doze.clone(), Duration::from_millis(5));
        let sent = Vec::from_iter((0..50_000u32).map(|it| (it % 251) as u8));
        let mut got = vec![0; sent.len()];
        doze.until(Instant::now() + hour);
        tokio::try_join!(peer.write_all(&sent), dozer.read_exact(&mut got))?;
        assert!(got == sent && matches!(dozer.state, State::Dozing(..)));

        dozer.write_u8(1).await?;
        dozer.gap = hour;
        doze.until(Instant::now() + hour);
        peer.write_u8(2).await?;
        assert!(dozer.read_u8().now_or_never().is_none());
        dozer.write_u8(3).await?;
        assert_eq!((dozer.read_u8().await?, peer.read_u16().await?), (2, 0x0103));
        Ok(())
    }
}
