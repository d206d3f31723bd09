//! Accepts connections, up to a limit, and hands them to the I/O threads.

use std::io;
use std::sync::Arc;

use anyhow::Context;
use quietmeter_transport::Backoff;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::workers::Workers;
use crate::{Gateway, PublicTls, limits};

/// A gateway spends about a third of its time outside verification and the store client, or two thirds
/// with a handshake for each call.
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
    workers: Arc<Workers>,
    _stop_threads: DropGuard,
}

impl Listener {
    pub fn start(
        socket: TcpSocket,
        tls: Option<PublicTls>,
        cores: usize,
        gateway: &Arc<Gateway>,
    ) -> anyhow::Result<Self> {
        let (stop, threads) = (CancellationToken::new(), io_threads(cores, tls.is_some()));
        let stop_threads = stop.clone().drop_guard();
        let workers = Arc::new(Workers::start(threads, tls, gateway, &stop)?);

        let _on_first_thread = workers.first_runtime().enter();
        let listener = socket.listen(i32::MAX as u32).context("cannot listen")?;
        // The answer to a caller's hello also acknowledges it, which saves a packet.
        #[cfg(target_os = "linux")]
        rustix::net::sockopt::set_tcp_quickack(&listener, workers.tls.is_none())?;
        let (accepting, draining) = (accept(listener, workers.clone()), workers.draining.clone());
        workers.tasks.spawn(draining.run_until_cancelled_owned(accepting));
        Ok(Self { workers: workers.clone(), _stop_threads: stop_threads })
    }

    /// Keeps the number of threads in use fitted to the load. It never returns.
    pub async fn follow_load(&self) {
        self.workers.follow_load().await
    }

    /// Stops accepting, and waits for every running call.
    pub async fn drain(self) {
        self.workers.draining.cancel();
        self.workers.tasks.close();
        self.workers.tasks.wait().await;
    }
}

/// Raises the limit on open files as far as allowed, and works out how many callers fit in it.
pub fn connection_limit() -> usize {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    ((files - limits::SPARE_DESCRIPTORS.min(files / 2)) / 2).min(limits::CONNECTIONS)
}

async fn accept(listener: TcpListener, workers: Arc<Workers>) {
    let (mut backoff, Gateway { budget, stats, .. }) = (Backoff::default(), &*workers.gateway);
    // Handshakes in a row on one thread find their tables in its cache, and wake no other thread.
    let in_a_row = if workers.tls.is_some() { limits::HANDSHAKES_IN_A_ROW } else { 1 };
    for count in (0..usize::MAX).cycle() {
        let (socket, from) = match budget.accept(&listener).await {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                backoff.wait().await;
                continue;
            }
        };
        backoff.reset();
        // Those who come meanwhile wait in the kernel's queue.
        let is_excess = !budget.room_to_connect().await;
        if is_excess && budget.connections_over() >= Some(limits::SHED_CONNECTIONS) {
            stats.dropped_connections.increment(1);
            continue;
        }
        // A socket is polled by the runtime that registered it, which so far is the first thread's.
        if let Ok(socket) = socket.into_std() {
            workers.serve((socket, from.ip()), count / in_a_row, is_excess);
        }
    }
}
