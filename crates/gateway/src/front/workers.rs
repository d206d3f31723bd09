//! The I/O threads, each with a runtime of its own, and the life of a connection on them.
//!
//! A call stays on one thread, and so does the backend connection that it uses. Between calls a
//! connection moves to the thread that [`Spread`] names.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::{pending, poll};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::door::{Door, LinkDoor};
use super::http1::Connection;
use super::{Context, http2, idle};
use crate::exchange::Refusal;
use crate::http::{Following, Socket, Wire, tcp_of};
use crate::load::holder::Holder;
use crate::load::io_thread::Lateness;
use crate::load::spread::Spread;
use crate::load::{io_thread, turns};
use crate::rows::KNOCK;
use crate::{Gateway, PublicTls, call, limits};

pub struct Workers {
    pub gateway: Arc<Gateway>,
    pub tls: Option<PublicTls>,
    pub draining: CancellationToken,
    pub tasks: TaskTracker,
    all: Vec<Worker>,
    spread: Spread,
    /// How many connections have spoken HTTP/2.
    multiplexed: AtomicUsize,
}

struct Worker {
    context: Arc<Context>,
    runtime: Handle,
    /// One of its own, which its connections can wait on without sharing a lock.
    draining: CancellationToken,
    /// Each running call holds a clone.
    calls: Arc<()>,
    lateness: Arc<Lateness>,
}

/// A connection's place among those that are open.
struct Place {
    workers: Arc<Workers>,
    holder: Holder,
    number: usize,
    thread: usize,
}

impl Workers {
    /// The threads end with `stop`.
    pub fn start(
        threads: usize,
        tls: Option<PublicTls>,
        gateway: &Arc<Gateway>,
        stop: &CancellationToken,
    ) -> io::Result<Self> {
        let (draining, door) =
            (CancellationToken::new(), Arc::new(Door::new(threads, &gateway.budget)));
        let signers = call::Signers::start(gateway, threads)?;
        let start_one = |lateness: &Arc<Lateness>| {
            let runtime = io_thread::runtime()?;
            let calls = call::Context::start(gateway, signers.clone(), runtime.handle());
            let worker = Worker {
                context: Context::start(calls, door.clone(), runtime.handle()).into(),
                runtime: runtime.handle().clone(),
                draining: draining.child_token(),
                calls: Arc::default(),
                lateness: lateness.clone(),
            };
            let (stopped, lateness) = (stop.clone().cancelled_owned(), lateness.clone());
            std::thread::Builder::new().name("io".into()).spawn(move || {
                lateness.follow_this_thread();
                runtime.block_on(stopped)
            })?;
            Ok(worker)
        };
        Ok(Self {
            all: door.threads.iter().map(start_one).collect::<io::Result<_>>()?,
            gateway: gateway.clone(),
            tls,
            draining,
            tasks: TaskTracker::new(),
            spread: Spread::new(threads),
            multiplexed: 0.into(),
        })
    }

    /// That of the thread which takes requests at any load.
    pub fn first_runtime(&self) -> &Handle {
        &self.all[0].runtime
    }

    pub async fn follow_load(&self) {
        let worked = |worker: &Worker| worker.runtime.metrics().worker_total_busy_duration(0);
        let worked = || self.all.iter().map(worked).sum::<Duration>();
        loop {
            let (before, since) = (worked(), Instant::now());
            sleep(limits::NARROWING_PERIOD).await;
            self.spread.review((worked() - before).div_duration_f64(since.elapsed()));
            self.gateway.stats.io_threads.set(self.spread.width() as f64);
            // A thread that takes no requests would keep them for good.
            self.all.iter().for_each(|worker| worker.context.calls.kept.close_expired());
        }
    }

    /// Where a connection's call with this number runs. That is the connection's own thread, on which
    /// this is called, unless another has clearly less to do: a relay has only a few connections.
    fn for_stream(&self, number: usize) -> &Worker {
        let here = Handle::current().id();
        let own = self.all.iter().find(|it| it.runtime.id() == here).expect("an I/O thread");
        self.notice_strain(own);
        let other = &self.all[self.spread.thread_of(number / limits::STREAMS_IN_A_ROW)];
        let [ours, theirs] = [own, other].map(|worker| Arc::strong_count(&worker.calls));
        match [own, other].map(|worker| worker.lateness.is_late()) {
            [true, false] => other,
            [false, true] => own,
            _ if ours > theirs + theirs / 4 + limits::STREAMS_IN_A_ROW => other,
            _ => own,
        }
    }

    /// Called on the thread of `worker`.
    fn notice_strain(&self, worker: &Worker) {
        if io_thread::time_without_pause() > limits::STRAINED_AFTER
            || self.all.iter().any(|worker| worker.lateness.is_late())
            || Arc::strong_count(&worker.calls) > limits::STRAINING_CALLS
        {
            self.spread.widen();
        }
    }

    /// Connections with the same number share a thread. An excess one is only told so.
    pub fn serve(
        self: &Arc<Self>,
        (socket, from): (std::net::TcpStream, IpAddr),
        number: usize,
        is_excess: bool,
    ) {
        self.gateway.stats.connections.increment(1);
        let bytes = limits::CONNECTION_BYTES + self.tls.as_ref().map_or(0, |_| limits::TLS_BYTES);
        let (holder, thread) =
            (self.gateway.budget.connection(from, bytes), self.spread.thread_of(number));
        Place { workers: self.clone(), holder, number, thread }
            .spawn(|it| it.begin(socket, is_excess));
    }
}

impl Place {
    fn worker(&self) -> &Worker {
        &self.workers.all[self.thread]
    }

    /// Runs the rest of the connection's life on its thread.
    fn spawn<F: Future<Output = ()> + Send + 'static>(self, life: impl FnOnce(Self) -> F) {
        let (workers, thread) = (self.workers.clone(), self.thread);
        let life = self.holder.clone().unless_evicted(life(self));
        workers.tasks.spawn_on(life, &workers.all[thread].runtime);
    }

    async fn begin(self, socket: std::net::TcpStream, is_excess: bool) {
        // Boxed, or a handshake's state would count in the size of every connection's task.
        let Some(socket) = Box::pin(self.open(socket)).await else { return };
        if self.workers.tls.is_some() && matches!(socket, Socket::Left(_)) {
            return Box::pin(self.link(Wire::new(socket))).await;
        }
        let mut caller = Connection::new(Wire::new(socket), self.holder.clone());
        if is_excess {
            // A client that reads a reply before it has asked reports a broken connection.
            let has_asked = caller.wire.fill(Instant::now() + limits::LINGER_TIME).await.is_ok();
            caller.turn_away();
            caller.keep_alive = false;
            if has_asked {
                Refusal::overloaded("connections").send(&self.workers.gateway, &mut caller).await;
            }
        }
        self.converse(caller).await
    }

    /// A handshake costs more than the rest of a call's I/O. If every caller got one, an overloaded
    /// thread would do nothing else, and refuse each call that followed. Another gateway gets none here.
    async fn open(&self, socket: std::net::TcpStream) -> Option<Socket> {
        let Some(tls) = &self.workers.tls else {
            return TcpStream::from_std(socket).ok().map(Socket::Left);
        };
        self.workers.notice_strain(self.worker());
        let mut memory = self.holder.memory();
        memory.set(limits::HANDSHAKE_BYTES);
        // Running calls go first.
        let turn = async {
            if turns::for_handshake(self.holder.source()).await {
                return Ok(());
            }
            self.workers.gateway.stats.dropped_connections.increment(1);
            Err(io::ErrorKind::TimedOut.into())
        };
        let socket = TcpStream::from_std(socket).ok()?;
        // The poll in between finds this caller's first bytes, which would otherwise wait out the
        // thread's next pause.
        tokio::task::yield_now().await;
        let (deadline, mut first) = (Instant::now() + limits::HEAD_TIME, [0]);
        timeout_at(deadline, socket.peek(&mut first)).await.ok()?.ok()?;
        if KNOCK.starts_with(&first) {
            return Some(Socket::Left(socket));
        }
        let mut tls = timeout_at(deadline, tls.accept(socket, turn)).await.ok()?.ok()?;
        tls.count_in(memory, 0);
        Some(Socket::Right(tls.into()))
    }

    /// Hands the connection over, if it is another gateway's. Until that is proved it counts as unpaid.
    async fn link(&self, mut wire: Wire) {
        let mut memory = self.holder.memory();
        if wire.begins_with(KNOCK, Instant::now() + limits::HEAD_TIME).await
            && turns::for_handshake(self.holder.source()).await
            && let (Socket::Left(socket), _) = wire.into_parts()
        {
            memory.set(limits::LINK_HANDSHAKE_BYTES);
            self.workers.gateway.rows.peers.accept(socket).await;
        }
    }

    async fn converse(self, mut caller: Connection) {
        let (workers, worker) = (&self.workers, self.worker());
        while caller.keep_alive && idle::wait(&mut caller.wire, &worker.draining).await {
            caller.report(&workers.gateway.rows);
            if http2::is_spoken(&mut caller.wire).await {
                return self.multiplex(caller.wire);
            } else if caller.wire.begins_with(KNOCK, Instant::now() + limits::HEAD_TIME).await {
                return Box::pin(self.link(caller.wire)).await;
            }
            workers.notice_strain(worker);
            let thread = workers.spread.thread_of(self.number);
            if thread != self.thread && caller.wire.move_to(&workers.all[thread].runtime).is_ok() {
                return self.go_on_at(thread, caller);
            }
            caller.keep_alive &= !worker.draining.is_cancelled();
            let _running = worker.calls.clone();
            caller.serve(&worker.context).await;
        }
        caller.report(&workers.gateway.rows);
        caller.close().await;
    }

    /// These are numbered among themselves, since a few of them may be all of the load.
    fn multiplex(mut self, wire: Wire) {
        self.number = self.workers.multiplexed.fetch_add(1, Relaxed);
        let (workers, holder) = (self.workers.clone(), self.holder.clone());
        let (stop, mut buffers) = (workers.draining.clone().cancelled_owned(), holder.memory());
        buffers.set(limits::MULTIPLEXED_BYTES);
        let (mut dealt, door) = (self.number * limits::STREAMS_IN_A_ROW, LinkDoor::new());
        let accept = move |fields, stream| {
            let Some(holder) = holder.stream(http2::stream_bytes(&fields)) else { return };
            dealt += 1;
            let worker = workers.for_stream(dealt);
            let (context, running) = (worker.context.clone(), worker.calls.clone());
            let door = door.clone();
            let call = holder.clone().unless_evicted(async move {
                let _running = running;
                http2::serve(&context, door, holder, fields, stream).await
            });
            workers.tasks.spawn_on(call, &worker.runtime);
        };
        let (mut socket, unread) = wire.into_parts();
        // It works without.
        _ = quietmeter_dial::prefer_latency(tcp_of(&mut socket));
        let socket = Following::new(socket);
        let room = http2::Buffers(buffers, socket.is_queued.clone());
        let life =
            quietmeter_mux::serve_within(socket, unread, limits::MULTIPLEXING, stop, accept, room);
        self.follow_spread(Box::pin(life));
    }

    /// Runs an HTTP/2 connection on the thread that is its turn. Its running calls stay where they are.
    fn follow_spread(mut self, mut life: BoxFuture<'static, ()>) {
        self.thread = self.workers.spread.thread_of(self.number);
        self.spawn(async |it| {
            while it.workers.spread.thread_of(it.number) == it.thread {
                if !it.holder.carries_paid_calls() {
                    it.holder.turn().await;
                }
                if poll!(&mut life).is_ready() {
                    return;
                }
                // Until it is woken. Each poll takes one read from the socket.
                pending!();
            }
            it.follow_spread(life);
        });
    }

    fn go_on_at(mut self, thread: usize, caller: Connection) {
        self.thread = thread;
        self.spawn(|it| it.converse(caller));
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.workers.gateway.stats.connections.decrement(1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The allocator rounds up by as much as a quarter, and a connection has a buffer beside its task.
    #[test]
    fn a_connection_is_counted_as_no_less_than_it_takes() {
        fn task_bytes<F>(_: impl Fn(Place, std::net::TcpStream, bool) -> F) -> usize {
            size_of::<F>()
        }
        let takes = task_bytes(Place::begin) * 5 / 4 + limits::UNCOUNTED_BYTES;
        assert!(takes <= limits::CONNECTION_BYTES, "{takes}");
    }
}
