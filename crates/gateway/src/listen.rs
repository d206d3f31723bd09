//! Accepts connections and deals them out to I/O threads, each with a runtime of its own.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::{io, iter};

use anyhow::Context;
use quietmeter_transport::Backoff;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;

use crate::backend::Pool;
use crate::http::{Caller, Socket, Wire};
use crate::idle::Idle;
use crate::refusal::Refusal;
use crate::signer::Signer;
use crate::{Gateway, PublicTls, call, limits, pace};

/// A gateway spends about a third of its time outside verification and the store client, or two thirds
/// with a handshake for each call. More threads than it needs only sleep and wake more often.
fn io_threads(cores: usize, has_tls: bool) -> usize {
    if has_tls { (2 * cores).div_ceil(3) } else { cores.div_ceil(2) }
}

/// Takes the address early, so that a clash shows at once. Callers are refused until it listens.
pub async fn bind(address: &str) -> anyhow::Result<TcpSocket> {
    let bind = async {
        let resolved = tokio::net::lookup_host(address).await?.next();
        let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        // Accepted sockets inherit this, so each event leaves as it is written.
        socket.set_nodelay(true)?;
        socket.bind(resolved)?;
        io::Result::Ok(socket)
    };
    bind.await.with_context(|| format!("cannot listen on {address}"))
}

pub struct Listener {
    draining: CancellationToken,
    tasks: TaskTracker,
    _stop_threads: DropGuard,
}

/// One I/O thread. A connection stays on its thread, and so does the backend connection it uses.
struct Worker {
    context: call::Context,
    tls: Option<PublicTls>,
    /// Turns to begin a handshake.
    handshakes: Semaphore,
    runtime: Handle,
    idle: Idle,
    /// Of all threads.
    connections: Arc<AtomicUsize>,
}

impl Listener {
    pub fn start(
        socket: TcpSocket,
        tls: Option<PublicTls>,
        cores: usize,
        gateway: &Arc<Gateway>,
    ) -> anyhow::Result<Self> {
        let (draining, stop) = (CancellationToken::new(), CancellationToken::new());
        let (tasks, connections) = (TaskTracker::new(), Arc::<AtomicUsize>::default());
        let start_worker = |_| {
            let runtime = pace::runtime()?;
            let signer = Signer::start(gateway.clone(), runtime.handle());
            let worker = Worker {
                context: call::Context { gateway: gateway.clone(), pool: Pool::default(), signer },
                tls: tls.clone(),
                handshakes: Semaphore::new(limits::HANDSHAKES_IN_A_ROW),
                runtime: runtime.handle().clone(),
                idle: Idle::new(draining.child_token()),
                connections: connections.clone(),
            };
            let stopped = stop.clone().cancelled_owned();
            std::thread::Builder::new()
                .name("io".into())
                .spawn(move || runtime.block_on(stopped))?;
            Ok(Arc::new(worker))
        };
        let threads = io_threads(cores, tls.is_some());
        let workers: io::Result<Vec<_>> = (0..threads).map(start_worker).collect();
        let (workers, stop_threads) = (workers?, stop.drop_guard());

        let first = workers[0].runtime.clone();
        let _on_first_thread = first.enter();
        let listener = socket.listen(i32::MAX as u32).context("cannot listen")?;
        // The answer to a caller's hello also acknowledges it, which saves a packet.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_quickack(&listener, tls.is_none())?;
        let accepting = accept(listener, workers, tasks.clone());
        tasks.spawn(draining.clone().run_until_cancelled_owned(accepting));
        Ok(Self { draining, tasks, _stop_threads: stop_threads })
    }

    /// Stops accepting, and waits for every running call.
    pub async fn drain(self) {
        self.draining.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

/// Raises the limit on open files as far as allowed, and works out how many callers fit in it.
fn connection_limit() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    ((files - limits::SPARE_DESCRIPTORS.min(files / 2)) / 2).min(limits::CONNECTIONS)
}

async fn accept(listener: TcpListener, workers: Vec<Arc<Worker>>, tasks: TaskTracker) {
    let (limit, mut backoff) = (connection_limit(), Backoff::default());
    workers[0].context.gateway.stats.connection_limit.set(limit as f64);
    // Handshakes in a row on one thread find their tables in its cache, and wake no other thread.
    let in_a_row = if workers[0].tls.is_some() { limits::HANDSHAKES_IN_A_ROW } else { 1 };
    for worker in workers.iter().flat_map(|worker| iter::repeat_n(worker, in_a_row)).cycle() {
        let socket = match listener.accept().await {
            Ok((socket, _)) => socket,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                backoff.wait().await;
                continue;
            }
        };
        backoff.reset();
        let open = worker.connections.load(Relaxed);
        if open >= limit - limit / limits::CROWDED_SHARE {
            worker.idle.make_room();
        }
        if open >= limit + limits::SHED_CONNECTIONS {
            worker.context.gateway.stats.dropped_connections.increment(1);
            continue;
        }
        // A socket is polled by the runtime that registered it, which so far is the first thread's.
        if let Ok(socket) = socket.into_std() {
            worker.connections.fetch_add(1, Relaxed);
            tasks.spawn_on(worker.clone().serve(socket, open >= limit), &worker.runtime);
        }
    }
}

impl Worker {
    async fn serve(self: Arc<Self>, socket: std::net::TcpStream, is_excess: bool) {
        self.context.gateway.stats.connections.increment(1);
        // Boxed, or a handshake's state would count in the size of every connection's task.
        if let Some(socket) = Box::pin(self.open(socket)).await {
            let mut caller = Caller::new(Wire::new(socket));
            if is_excess {
                // A client that reads a reply before it has asked reports a broken connection.
                let has_asked =
                    caller.wire.fill(Instant::now() + limits::LINGER_TIME).await.is_ok();
                caller.turn_away();
                caller.keep_alive = false;
                if has_asked {
                    Refusal::overloaded().send(&self.context.gateway, &mut caller).await;
                }
            }
            while caller.keep_alive && self.idle.wait(&mut caller.wire).await {
                caller.keep_alive &= !self.idle.draining.is_cancelled();
                call::serve(&self.context, &mut caller).await;
            }
            caller.close().await;
        }
        self.context.gateway.stats.connections.decrement(1);
        self.connections.fetch_sub(1, Relaxed);
    }

    /// A handshake costs more than the rest of a call's I/O. If every caller got one, an overloaded
    /// thread would do nothing else, and refuse each call that followed.
    async fn open(&self, socket: std::net::TcpStream) -> Option<Socket> {
        let Some(tls) = &self.tls else {
            return TcpStream::from_std(socket).ok().map(Socket::Left);
        };
        let Ok(turn) = timeout(limits::HANDSHAKE_QUEUE_TIME, self.handshakes.acquire()).await
        else {
            self.context.gateway.stats.dropped_connections.increment(1);
            return None;
        };
        let socket = TcpStream::from_std(socket).ok()?;
        // Running calls go first. The poll in between also finds this caller's first bytes, which
        // would otherwise wait out the thread's next pause.
        tokio::task::yield_now().await;
        drop(turn);
        timeout(limits::HEAD_TIME, tls.accept(socket)).await.ok()?.ok()
    }
}
