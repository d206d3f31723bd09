//! Accepts connections, up to a limit, and hands them to the I/O threads.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use quietmeter_transport::Backoff;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::workers::Workers;
use crate::{Gateway, PublicTls, limits};

/// Linux queues 4,096 connections for each listener, so these take all that one address has ports for.
const LISTENERS: usize = 8;

/// With chat, three quarters of a gateway's time are outside verification and the store client. Threads that a load does not
/// need take no calls. Handshakes need a second thread soonest.
fn io_threads(cores: usize, has_tls: bool) -> usize {
    (cores - cores.div_ceil(8)).max(cores.min(1 + usize::from(has_tls)))
}

/// Takes the address early, so that a clash shows at once. Callers are refused until it listens.
pub async fn bind(address: &str) -> anyhow::Result<TcpSocket> {
    let bind = async {
        let resolved = tokio::net::lookup_host(address).await?.next();
        bound(resolved.ok_or(io::ErrorKind::AddrNotAvailable)?, false)
    };
    bind.await.with_context(|| format!("cannot listen on {address}"))
}

fn bound(address: SocketAddr, is_shared: bool) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(is_shared)?;
    // Accepted sockets inherit this, so each event leaves as it is written.
    socket.set_nodelay(true)?;
    // Otherwise a write waits until megabytes have left, and a slow reader looks like one that has stopped.
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(&socket).set_tcp_notsent_lowat(limits::UNSENT_BYTES)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Several listeners on one port, each with its own queue in the kernel. The port is shared only once
/// the first is listening, so a second gateway still clashes with this one.
fn listen(first: TcpSocket, has_tls: bool) -> io::Result<Vec<TcpListener>> {
    let address = first.local_addr()?;
    let mut listeners = vec![first.listen(i32::MAX as u32)?];
    rustix::net::sockopt::set_socket_reuseport(&listeners[0], true)?;
    for _ in 1..LISTENERS {
        listeners.push(bound(address, true)?.listen(i32::MAX as u32)?);
    }
    // The answer to a caller's hello also acknowledges it, which saves a packet.
    #[cfg(target_os = "linux")]
    listeners.iter().try_for_each(|it| rustix::net::sockopt::set_tcp_quickack(it, !has_tls))?;
    Ok(listeners)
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
        let listeners = listen(socket, workers.tls.is_some()).context("cannot listen")?;
        let (accepting, draining) = (accept(listeners, workers.clone()), workers.draining.clone());
        workers.tasks.spawn(draining.run_until_cancelled_owned(accepting));
        Ok(Self { workers: workers.clone(), _stop_threads: stop_threads })
    }

    /// Keeps the number of threads in use fitted to the load. It never returns.
    pub async fn follow_load(&self) {
        self.workers.follow_load().await
    }

    /// Stops accepting, and waits for every running call.
    pub async fn drain(&self) {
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

async fn accept(listeners: Vec<TcpListener>, workers: Arc<Workers>) {
    let (mut backoff, Gateway { budget, stats, .. }) = (Backoff::default(), &*workers.gateway);
    // Handshakes in a row on one thread find their tables in its cache, and wake no other thread.
    let in_a_row = if workers.tls.is_some() { limits::HANDSHAKES_IN_A_ROW } else { 1 };
    for count in (0..usize::MAX).cycle() {
        let (socket, from) = match budget.accept(&listeners).await {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn more_connections_can_wait_than_one_listener_queues() {
        let first = bound(([127, 0, 0, 1], 0).into(), false).unwrap();
        let address = first.local_addr().unwrap();
        let _listeners = listen(first, false).unwrap();
        let most = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
        for _ in 0..2 * most.trim().parse::<usize>().unwrap().min(4096) {
            let connecting = tokio::net::TcpStream::connect(address);
            let socket = tokio::time::timeout(quietmeter_testkit::PATIENCE, connecting).await;
            // One that is reset keeps its place in the queue, and frees its port.
            socket.unwrap().unwrap().set_zero_linger().unwrap();
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn little_of_a_reply_waits_in_the_kernel_for_a_caller_that_does_not_read() {
        let socket = bound(([127, 0, 0, 1], 0).into(), false).unwrap();
        let (address, listener) = (socket.local_addr().unwrap(), socket.listen(1).unwrap());
        let _caller = std::net::TcpStream::connect(address).unwrap();
        let mut reply = listener.accept().await.unwrap().0.into_std().unwrap();
        let writes = std::iter::from_fn(|| io::Write::write(&mut reply, &[0; 4096]).ok());
        assert!(writes.sum::<usize>() < 512 << 10);
    }

    #[tokio::test]
    async fn a_second_gateway_cannot_share_the_port() {
        let first = bound(([127, 0, 0, 1], 0).into(), false).unwrap();
        let address = first.local_addr().unwrap();
        let early = bound(address, false).unwrap();
        let _listeners = listen(first, false).unwrap();
        assert!(listen(early, false).is_err() && bind(&address.to_string()).await.is_err());
    }
}
