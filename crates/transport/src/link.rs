//! Messages in both directions over one connection.
//!
//! Senders append to a shared buffer, and one task writes out all that has gathered. Messages sent
//! close together therefore share a TLS record and a system call.
//!
//! A node with hundreds of links finds each one cold in its caches. So a message touches one lock, and
//! timers live in a task of their own that only heartbeats wake.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};

use bytes::BytesMut;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio_rustls::TlsStream;
use tokio_util::sync::CancellationToken;

use crate::frame::Frame;
use crate::limits::{BUFFER_BYTES, SILENT_HEARTBEATS};
use crate::{Certificate, Error, Identity, Protocol, Revocation, Revoked, frame};

pub(crate) type Stream = TlsStream<TcpStream>;

/// A connection whose peer and version have been checked. It lives as long as its `receiver`.
pub struct Link {
    pub peer: Identity,
    /// When its certificate was [issued](Certificate::issued).
    pub issued: u64,
    /// The highest version of the protocol that both ends speak.
    pub version: u16,
    /// What the peer has done with the revocations that this end knew when the link began.
    pub enforcement: Enforcement,
    pub sender: Sender,
    pub receiver: Receiver,
}

/// How far a peer has taken in a list of revocations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Enforcement {
    InMemory,
    /// Only the operator is told this, by a node that it has dialled.
    OnDisk,
}

impl Link {
    pub(crate) fn start(
        stream: Stream,
        certificate: &Certificate,
        version: u16,
        protocol: Protocol,
        revoked: Arc<Revoked>,
        enforcement: Enforcement,
    ) -> Self {
        let (read, write) = tokio::io::split(stream);
        let (state, drained, closed, is_refused) = Default::default();
        let shared = Arc::new(Shared { state, protocol, drained, closed, is_refused });
        let writing = tokio::spawn(shared.clone().write(write));
        tokio::spawn(shared.clone().watch(writing));
        let receiver =
            Receiver { stream: read, input: BytesMut::new(), shared: shared.clone(), revoked };
        let (peer, issued) = (certificate.identity.clone(), certificate.issued);
        Self { peer, issued, version, enforcement, sender: Sender(shared), receiver }
    }

    pub(crate) fn handle(&self) -> Handle {
        Handle { shared: Arc::downgrade(&self.sender.0) }
    }
}

/// How a list of revocations reaches a link, without keeping it alive.
pub(crate) struct Handle {
    shared: Weak<Shared>,
}

impl Handle {
    pub fn is_alive(&self) -> bool {
        self.shared.strong_count() > 0
    }

    /// Sends `news` however full the queue is. To a peer that `is_refused`, it is the last word.
    pub fn tell(&self, news: &[Revocation], is_refused: bool) {
        let Some(shared) = self.shared.upgrade() else { return };
        shared.is_refused.fetch_or(is_refused, Ordering::Relaxed);
        let mut state = shared.state.lock();
        if !state.closed {
            frame::encode_revocations(news, &mut state.queue);
            state.flush();
        }
        drop(state);
        if is_refused {
            shared.close();
        }
    }
}

struct Shared {
    state: Mutex<State>,
    protocol: Protocol,
    drained: Notify,
    closed: CancellationToken,
    /// A link that is merely closed goes on yielding whatever has arrived.
    is_refused: AtomicBool,
}

#[derive(Default)]
struct State {
    queue: Vec<u8>,
    flush: bool,
    closed: bool,
    /// Set while each waits.
    writer: Option<Waker>,
    reader: Option<Waker>,
    has_written: bool,
    /// Heartbeat intervals for which the reader has waited in vain.
    silence: u32,
    has_read: bool,
}

impl State {
    fn flush(&mut self) {
        self.flush = true;
        self.writer.take().into_iter().for_each(Waker::wake);
    }
}

impl Shared {
    fn close(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.flush();
        state.reader.take().into_iter().for_each(Waker::wake);
        drop(state);
        self.closed.cancel();
    }

    async fn write(self: Arc<Self>, mut stream: WriteHalf<Stream>) {
        let mut batch = Vec::new();
        loop {
            let is_last = self.take_batch(&mut batch).await;
            if stream.write_all(&batch).await.is_err() || stream.flush().await.is_err() || is_last {
                break;
            }
            batch.clear();
            batch.shrink_to(BUFFER_BYTES);
        }
        self.close();
        let _ = stream.shutdown().await;
    }

    /// Waits for a flush, swaps the queue with `batch`, and says whether the link has closed.
    fn take_batch(&self, batch: &mut Vec<u8>) -> impl Future<Output = bool> {
        poll_fn(move |context| {
            let mut state = self.state.lock();
            if !std::mem::take(&mut state.flush) {
                state.writer = Some(context.waker().clone());
                return Poll::Pending;
            }
            std::mem::swap(batch, &mut state.queue);
            state.has_written |= !batch.is_empty();
            if batch.len() >= self.protocol.max_queued {
                self.drained.notify_waiters();
            }
            Poll::Ready(state.closed)
        })
    }

    /// Sleeping anew each time means that a paused process does not blame its peers for the pause.
    async fn watch(self: Arc<Self>, mut writing: JoinHandle<()>) {
        let heartbeat = self.protocol.heartbeat;
        while self.closed.run_until_cancelled(tokio::time::sleep(heartbeat)).await.is_some() {
            if !self.beat() {
                self.close();
            }
        }
        // Last words, such as the reason for a refusal, get a bounded time to leave.
        let _ = tokio::time::timeout(heartbeat, &mut writing).await;
        writing.abort();
    }

    /// Shows that this end is alive, and returns whether the other seems to be.
    fn beat(&self) -> bool {
        let mut state = self.state.lock();
        if !std::mem::take(&mut state.has_written) && state.queue.is_empty() {
            state.queue.extend_from_slice(&frame::HEARTBEAT);
        }
        state.flush();
        state.silence += u32::from(state.reader.is_some());
        state.silence <= SILENT_HEARTBEATS
    }
}

/// Usable from any thread. `Ok` means queued, not delivered.
#[derive(Clone)]
pub struct Sender(Arc<Shared>);

impl Sender {
    pub fn send<T: Serialize>(&self, message: &T) -> Result<(), Error> {
        let queued = self.queue(message);
        self.flush();
        queued
    }

    /// Like [`Sender::send`], but the message waits for the next flush, send or heartbeat.
    pub fn queue<T: Serialize>(&self, message: &T) -> Result<(), Error> {
        let mut state = self.0.state.lock();
        if state.closed {
            Err(Error::Closed)
        } else if state.queue.len() >= self.0.protocol.max_queued {
            Err(Error::Full)
        } else {
            frame::encode(message, self.0.protocol.max_message, &mut state.queue)
        }
    }

    /// Whether the link has ended because nothing came, and not because either end closed it.
    pub fn has_fallen_silent(&self) -> bool {
        self.0.state.lock().silence > SILENT_HEARTBEATS
    }

    pub fn flush(&self) {
        self.0.state.lock().flush();
    }

    /// Like [`Sender::send`], but waits for room in place of failing with [`Error::Full`].
    pub async fn send_when_ready<T: Serialize>(&self, message: &T) -> Result<(), Error> {
        loop {
            let drained = self.0.drained.notified();
            match self.send(message) {
                Err(Error::Full) => self.0.closed.run_until_cancelled(drained).await,
                other => return other,
            };
        }
    }

    /// Ends the link. The receiver's next wait fails.
    pub fn close(&self) {
        self.0.close();
    }

    /// Whether anything has arrived since the last call, if only part of a message.
    pub fn take_progress(&self) -> bool {
        std::mem::take(&mut self.0.state.lock().has_read)
    }

    pub fn is_closed(&self) -> bool {
        self.0.state.lock().closed
    }

    pub async fn closed(&self) {
        self.0.closed.cancelled().await;
    }
}

pub struct Receiver {
    stream: ReadHalf<Stream>,
    input: BytesMut,
    shared: Arc<Shared>,
    revoked: Arc<Revoked>,
}

impl Receiver {
    /// Waits for the next message. Any error ends the link. Cancelling the wait loses nothing, but
    /// until the next one the peer counts as silent.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        self.read_message().await.inspect_err(|_| self.shared.close())
    }

    async fn read_message<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        loop {
            if self.shared.is_refused.load(Ordering::Relaxed) {
                return Err(Error::Closed);
            }
            match frame::decode(&mut self.input, self.shared.protocol.max_message)? {
                Some(Frame::Message(message)) => return Ok(message),
                Some(Frame::Revocations(news)) => self.revoked.adopt(news)?,
                None => self.fill().await?,
            }
        }
    }

    async fn fill(&mut self) -> Result<(), Error> {
        if self.input.is_empty() && self.input.try_reclaim(4 * BUFFER_BYTES) {
            self.input = BytesMut::new();
        }
        // Reading into the same bytes each time keeps them in the cache.
        self.input.reserve(BUFFER_BYTES / 4);
        let mut reading = pin!(self.stream.read_buf(&mut self.input));
        poll_fn(|context| {
            let read = reading.as_mut().poll(context);
            let mut state = self.shared.state.lock();
            Poll::Ready(match read {
                Poll::Ready(Ok(0)) => Err(Error::Closed),
                Poll::Ready(Ok(_)) => {
                    (state.reader, state.silence, state.has_read) = (None, 0, true);
                    Ok(())
                }
                Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => {
                    Err(Error::Closed)
                }
                Poll::Ready(Err(error)) => Err(error.into()),
                Poll::Pending if state.silence > SILENT_HEARTBEATS => Err(Error::Timeout),
                Poll::Pending if state.closed => Err(Error::Closed),
                Poll::Pending => {
                    state.reader = Some(context.waker().clone());
                    return Poll::Pending;
                }
            })
        })
        .await
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.shared.close();
    }
}
