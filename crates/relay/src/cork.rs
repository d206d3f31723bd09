//! A socket that is written once for all the streams that have something to send.
//!
//! `h2` flushes after every frame that is not tiny, and a write costs more than all else that the
//! relay does with a frame. So its flushes are ignored, and [`Corked::drive`] makes the real one.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Sleep;

use crate::limits;

/// What is kept of the buffer between writes. Most connections are idle.
const KEPT_BYTES: usize = 4 << 10;

pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// One clone goes to the protocol's library, and another drives it. Both are used by one task.
#[derive(Clone)]
pub struct Corked(Arc<Mutex<Inner>>);

struct Inner {
    socket: Box<dyn Socket>,
    buffer: Vec<u8>,
    written: usize,
    is_flushed: bool,
    /// Runs while the peer takes no bytes.
    stall: Option<Pin<Box<Sleep>>>,
}

impl Corked {
    pub fn new(socket: Box<dyn Socket>) -> Self {
        let inner = Inner { socket, buffer: Vec::new(), written: 0, is_flushed: true, stall: None };
        Self(Arc::new(Mutex::new(inner)))
    }

    /// Runs `connection`, and sends what it has written whenever it can do no more. While
    /// `is_shared`, the tasks that are ready to run first get the chance to add to that.
    pub async fn drive<T>(
        self,
        connection: impl Future<Output = T>,
        is_shared: impl Fn() -> bool,
    ) -> io::Result<T> {
        let (mut connection, mut has_yielded) = (pin!(connection), false);
        let outcome = std::future::poll_fn(|cx| {
            if let Poll::Ready(outcome) = connection.as_mut().poll(cx) {
                return Poll::Ready(Ok(outcome));
            }
            let mut inner = self.0.lock();
            if inner.is_flushed {
                return Poll::Pending;
            }
            if !has_yielded && inner.stall.is_none() && is_shared() {
                has_yielded = true;
                cx.waker().wake_by_ref();
                return Poll::Pending;
            }
            has_yielded = false;
            let was_full = inner.buffer.len() >= limits::WRITE_BYTES;
            ready!(inner.poll_send(cx))?;
            // The connection may be waiting for room, which no socket will now tell it of.
            if was_full {
                cx.waker().wake_by_ref();
            }
            Poll::<io::Result<T>>::Pending
        });
        let outcome = outcome.await?;
        std::future::poll_fn(|cx| self.0.lock().poll_send(cx)).await.map(|()| outcome)
    }
}

impl Inner {
    fn poll_send(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if let Poll::Ready(outcome) = self.poll_empty(cx) {
            self.stall = None;
            return Poll::Ready(outcome);
        }
        let stall =
            self.stall.get_or_insert_with(|| Box::pin(tokio::time::sleep(limits::WRITE_TIME)));
        stall.as_mut().poll(cx).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    fn poll_empty(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        while self.written < self.buffer.len() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.buffer[self.written..]))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                count => (self.written, self.stall) = (self.written + count, None),
            }
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
        }
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BYTES);
        (self.written, self.is_flushed) = (0, true);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Corked {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(cx, to)
    }
}

impl AsyncWrite for Corked {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut inner = self.0.lock();
        if inner.buffer.len() >= limits::WRITE_BYTES {
            ready!(inner.poll_send(cx))?;
        }
        let taken = &bytes[..bytes.len().min(limits::WRITE_BYTES)];
        inner.buffer.extend_from_slice(taken);
        inner.is_flushed = false;
        Poll::Ready(Ok(taken.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut inner = self.0.lock();
        ready!(inner.poll_send(cx))?;
        Pin::new(&mut inner.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn flushes_are_put_off_and_a_reader_that_stops_is_dropped() {
        let (near, mut far) = tokio::io::duplex(1000);
        let mut corked = Corked::new(Box::new(near));
        let (driver, (wrote, written)) = (corked.clone(), tokio::sync::oneshot::channel());
        let connection = async move {
            corked.write_all(b"one").await?;
            corked.flush().await?;
            let is_held = corked.0.lock().buffer == b"one";
            corked.write_all(b"two").await?;
            written.await.ok();
            corked.write_all(&vec![0; 10 * limits::WRITE_BYTES]).await.map(|()| is_held)
        };
        let driving = tokio::spawn(driver.drive(connection, || true));
        let mut piece = vec![0; 10 * limits::WRITE_BYTES];
        assert_eq!(far.read(&mut piece).await.unwrap(), 6);
        wrote.send(()).unwrap();
        far.read_exact(&mut piece).await.unwrap();
        assert!(driving.await.unwrap().unwrap().unwrap());

        let (near, _far) = tokio::io::duplex(1000);
        let mut corked = Corked::new(Box::new(near));
        let driving = corked.clone().drive(corked.write_all(&[0; 1001]), || false);
        assert_eq!(driving.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
