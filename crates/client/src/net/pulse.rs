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
use quietmeter_client_core::trips::Trips;
use quietmeter_client_core::{Millis, elapsed};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::limits;
use crate::platform::{Instant, now, sleep};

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
    /// When it last lived.
    lived_at: AtomicU64,
    sign: Notify,
    /// The pings that have left, and been answered.
    pings: Count,
    pongs: Count,
    peer: Arc<Peer>,
    /// A write has had to wait since anything last arrived, so a ping may be behind an upload.
    has_backlog: AtomicBool,
    has_pings: AtomicBool,
    /// When its handshake ended.
    opened_at: AtomicU64,
    is_retired: AtomicBool,
    ping: Notify,
}

/// What all the connections to one address have shown.
#[derive(Default)]
pub struct Peer {
    /// When a download last moved.
    busy_at: AtomicU64,
    trips: Mutex<Trips>,
}

impl Peer {
    /// Whether a download is arriving. That shows it to be up, and may starve other connections.
    pub fn is_busy(&self) -> bool {
        elapsed(self.busy_at.load(Relaxed), now()) < limits::RESUME_TICK
    }

    pub fn trips(&self) -> Trips {
        *self.trips.lock()
    }

    /// It has said that an offer's gateway is silent.
    pub fn let_down(&self) {
        self.trips.lock().let_down(now());
    }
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

/// One for each URL of a route.
#[derive(Default)]
pub struct Peers(Mutex<HashMap<String, Arc<Peer>>>);

impl Peers {
    pub fn at(&self, address: &Address) -> Arc<Peer> {
        self.0.lock().entry(address.url.clone()).or_default().clone()
    }

    pub(super) fn new_pulse(&self, to: &Address) -> Pulse {
        Pulse(Arc::new(Signs { peer: self.at(to), ..Signs::default() }))
    }
}

impl Pulse {
    /// `socket` must lie below TLS, which holds back a record until it is whole.
    pub(super) fn taken_of<S>(&self, socket: S) -> Watched<S> {
        Watched { socket, pulse: self.clone(), is_blocked: false }
    }

    /// So many bytes have arrived together.
    pub(super) fn heard(&self, bytes: usize) {
        if bytes > 0 {
            self.0.peer.trips.lock().heard(now());
            self.lived();
        }
        if bytes >= limits::PACKET_BYTES {
            self.0.moved.add();
        }
        if bytes >= limits::BULK_BYTES {
            self.0.peer.busy_at.store(now(), Relaxed);
        }
    }

    fn lived(&self) {
        self.0.lived.add();
        self.0.lived_at.store(now(), Relaxed);
        self.0.sign.notify_waiters();
    }

    /// Makes this the pulse of an HTTP/2 connection, which must send a ping for each [`Self::asked`].
    pub(super) fn offer_pings(&self) {
        self.0.has_pings.store(true, Relaxed);
        self.0.opened_at.store(now(), Relaxed);
    }

    pub(super) async fn asked(&self) {
        self.0.ping.notified().await;
        self.0.pings.add();
        self.0.peer.trips.lock().asked(now());
    }

    /// The last of those has been answered.
    pub(super) fn ponged(&self, trip: Duration) {
        self.0.pongs.add();
        self.0.sign.notify_waiters();
        self.timed(trip);
    }

    pub(super) fn timed(&self, trip: Duration) {
        self.0.peer.trips.lock().timed(trip);
    }

    /// Sends a ping. The result says whether one has been answered that left after this.
    pub fn ping(&self) -> impl Fn() -> bool {
        let before = self.0.pings.get();
        self.0.ping.notify_one();
        move || self.0.pongs.get() > before
    }

    /// Ends when anything arrives, and sends a ping unless one is out.
    pub async fn next_sign(&self) {
        let sign = self.0.sign.notified();
        (self.0.pings.get() == self.0.pongs.get()).then(|| self.0.ping.notify_one());
        sign.await
    }

    /// Ends when anything arrives that has left the other end `since` a moment ago, or at once if a handshake has.
    pub async fn lives_on(&self, since: Millis) {
        if !self.has_pings() || self.0.opened_at.load(Relaxed) > since {
            return;
        }
        let way_back = self.0.peer.trips().usual().map_or(Duration::MAX, |it| it / 2);
        let (is_answered, began) = (self.ping(), Instant::now());
        loop {
            let sign = self.0.sign.notified();
            if is_answered() {
                return;
            }
            sign.await;
            if began.elapsed() >= way_back {
                return;
            }
        }
    }

    /// Ends once the connection has not lived for `time`, counted from now at the earliest.
    pub async fn is_silent_for(&self, time: Duration) {
        let mut left = time;
        while !left.is_zero() {
            sleep(left).await;
            left = time.saturating_sub(elapsed(self.0.lived_at.load(Relaxed), now()));
        }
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

    /// The same with one sleep, and so only once the `time` is over.
    pub async fn has_moved_after(&self, time: Duration) -> bool {
        let before = self.0.moved.get();
        sleep(time).await;
        self.0.moved.get() != before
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
            // Every open call waits here, so it takes no steps. After a suspension the ping decides.
            self.is_silent_for(limits::PING_HEDGES * hedge).await;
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
            [&signs.moved, &signs.uploaded].into_iter().for_each(Count::add);
            self.pulse.lived();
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
