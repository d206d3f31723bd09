//! What a connection's socket shows of its progress, which tells a slow line from a dead one.
//!
//! A connection *moves* while a backlog crosses it in either direction. It *lives* while it moves, or
//! anything at all arrives on it.

use std::collections::HashMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_client_core::address::Address;
use quietmeter_client_core::elapsed;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::limits;
use crate::platform::{now, sleep};

/// Every wait is made of so many sleeps. A wallet that is suspended loses one of them, and so does
/// not wake up to take its own silence for the other end's.
const STEPS: u32 = 8;

/// The signs of life of one connection.
#[derive(Clone)]
pub struct Pulse(Arc<Signs>);

#[derive(Default)]
struct Signs {
    lived: Count,
    moved: Count,
    uploaded: Count,
    /// When a download last moved on any connection to the same address.
    busy_at: Arc<AtomicU64>,
    /// A write has had to wait since anything last arrived, so a ping may be behind an upload.
    has_backlog: AtomicBool,
    has_pings: AtomicBool,
    is_retired: AtomicBool,
    ping: Notify,
}

#[derive(Default)]
struct Count(AtomicU64);

impl Count {
    fn add(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    async fn rises_within(&self, time: Duration) -> bool {
        let before = self.get();
        for _ in 0..STEPS {
            sleep(time / STEPS).await;
            if self.get() != before {
                return true;
            }
        }
        false
    }

    async fn stands_for(&self, time: Duration) {
        while self.rises_within(time).await {}
    }
}

/// For each URL of a route, when a download from it last moved.
#[derive(Default)]
pub struct Downloads(Mutex<HashMap<String, Arc<AtomicU64>>>);

impl Downloads {
    fn moved_at(&self, from: &Address) -> Arc<AtomicU64> {
        self.0.lock().entry(from.url.clone()).or_default().clone()
    }

    pub(super) fn new_pulse(&self, to: &Address) -> Pulse {
        Pulse::new(self.moved_at(to))
    }

    /// Whether a download is arriving from `to`. That shows it to be up, and may starve other connections.
    pub fn is_busy(&self, to: &Address) -> bool {
        elapsed(self.moved_at(to).load(Relaxed), now()) < limits::RESUME_TICK
    }
}

impl Pulse {
    pub(super) fn new(busy_at: Arc<AtomicU64>) -> Self {
        Self(Arc::new(Signs { busy_at, ..Signs::default() }))
    }

    /// `socket` must lie below TLS, which holds back a record until it is whole.
    pub(super) fn taken_of<S>(&self, socket: S) -> Watched<S> {
        Watched { socket, pulse: self.clone(), is_blocked: false }
    }

    /// So many bytes have arrived together.
    pub(super) fn heard(&self, bytes: usize) {
        if bytes > 0 {
            self.0.lived.add();
        }
        if bytes >= limits::PACKET_BYTES {
            self.0.moved.add();
        }
        if bytes >= limits::BULK_BYTES {
            self.0.busy_at.store(now(), Relaxed);
        }
    }

    /// Makes this the pulse of an HTTP/2 connection, which must send a ping for each [`Self::asked`].
    pub(super) fn offer_pings(&self) {
        self.0.has_pings.store(true, Relaxed);
    }

    pub(super) async fn asked(&self) {
        self.0.ping.notified().await
    }

    pub fn has_pings(&self) -> bool {
        self.0.has_pings.load(Relaxed)
    }

    /// The connection gets no new streams. Those on it go on, since it may yet recover.
    pub fn retire(&self) {
        self.0.is_retired.store(true, Relaxed);
    }

    pub(super) fn is_retired(&self) -> bool {
        self.0.is_retired.load(Relaxed)
    }

    /// Ends once no upload has made progress for `time`.
    pub async fn has_uploaded(&self, time: Duration) {
        self.0.uploaded.stands_for(time).await
    }

    pub async fn moves_within(&self, time: Duration) -> bool {
        self.0.moved.rises_within(time).await
    }

    /// Sends a ping. The result says whether the connection may have been up since, which one that has
    /// no pings cannot show.
    pub fn test(&self) -> impl Fn() -> bool {
        let before = self.0.lived.get();
        self.0.ping.notify_one();
        move || !self.has_pings() || self.0.lived.get() != before
    }

    /// Sends a ping, and says whether anything arrives in time.
    pub async fn answers(&self, within: Duration) -> bool {
        let (answered, ()) = tokio::join!(biased; self.0.lived.rises_within(within), async {
            self.0.ping.notify_one()
        });
        answered
    }

    /// Ends once nothing has arrived for `time`, nor for as long after a ping.
    pub async fn is_mute(&self, time: Duration) {
        loop {
            self.0.lived.stands_for(time).await;
            if !self.answers(time).await {
                return;
            }
        }
    }

    /// Ends once a relay has sent nothing for a moment, not even the answer to a ping, and retires the
    /// connection. It never ends on a connection that has no pings.
    pub async fn lost(&self, hedge: Duration) {
        if !self.has_pings() {
            return std::future::pending().await;
        }
        loop {
            self.0.lived.stands_for(limits::PING_HEDGES * hedge).await;
            let has_backlog = self.0.has_backlog.load(Relaxed);
            let patience = if has_backlog { limits::SILENCE } else { Duration::ZERO };
            if !self.answers(patience.max(limits::PONG_HEDGES * hedge)).await {
                return self.retire();
            }
        }
    }

    /// Ends once the connection has not lived for [`limits::DEAD_TIME`], and retires it. Where there
    /// are no pings, the end of a `probe` stands for the answer to one.
    pub async fn dead<F: Future<Output = ()>>(&self, probe: impl Fn() -> F) {
        loop {
            self.0.lived.stands_for(limits::SILENCE).await;
            let lives = tokio::select! {
                biased;
                answered = self.answers(limits::DEAD_TIME - limits::SILENCE) => answered,
                () = async { probe().await }, if !self.has_pings() => true,
            };
            if !lives {
                return self.retire();
            }
        }
    }
}

pub(super) struct Watched<S> {
    socket: S,
    pulse: Pulse,
    is_blocked: bool,
}

impl<S> Watched<S> {
    /// A write that the kernel takes at once proves nothing. One that had to wait goes through only
    /// when the other end has acknowledged earlier bytes.
    fn wrote(&mut self, outcome: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        let (signs, was_blocked) =
            (&self.pulse.0, std::mem::replace(&mut self.is_blocked, outcome.is_pending()));
        if was_blocked || self.is_blocked {
            signs.has_backlog.store(true, Relaxed);
        }
        if was_blocked && matches!(outcome, Poll::Ready(Ok(_))) {
            [&signs.lived, &signs.moved, &signs.uploaded].into_iter().for_each(Count::add);
        }
        outcome
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        let outcome = Pin::new(&mut self.socket).poll_read(context, buffer);
        let bytes = buffer.filled().len() - before;
        self.pulse.heard(bytes);
        if bytes > 0 {
            self.pulse.0.has_backlog.store(self.is_blocked, Relaxed);
        }
        outcome
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.wrote(outcome)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        pieces: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let outcome = Pin::new(&mut self.socket).poll_write_vectored(context, pieces);
        self.wrote(outcome)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
