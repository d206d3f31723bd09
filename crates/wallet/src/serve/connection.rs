//! One app's connection to the proxy, and above all how it ends.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use socket2::SockRef;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::{Handler, Peer};
use crate::{limits, unix};

/// Serves until the app leaves, or until its request under way has ended once `stop` is given.
pub(super) async fn serve(handler: &Handler, mut socket: TcpStream, stop: &CancellationToken) {
    let _ = socket.set_nodelay(true);
    // A steady reader would otherwise look like rare bursts to the relay, which cuts off a silent one.
    let _ = unix::hold_little_unsent(&socket);
    // In HTTP/1.0, which nginx speaks by default, a close is how a whole reply ends. So any other end
    // must be a reset, that of a killed proxy included.
    let _ = SockRef::from(&socket).set_linger(Some(Duration::ZERO));
    if converse(handler, &mut socket, stop).await.is_ok() {
        let _ = SockRef::from(&socket).set_linger(None);
        // An app that is still sending a request which was refused unread would get a broken pipe in
        // place of the refusal.
        let rest = async { tokio::io::copy(&mut socket, &mut tokio::io::sink()).await };
        stop.run_until_cancelled(timeout(limits::LINGER_TIME, rest)).await;
    }
}

async fn converse(
    handler: &Handler,
    socket: &mut TcpStream,
    stop: &CancellationToken,
) -> hyper::Result<()> {
    let peer = Peer::of(socket);
    let service =
        service_fn(|request| async { Ok::<_, Infallible>(handler.handle(request, &peer).await) });
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(limits::KEEP_ALIVE);
    let mut connection = pin!(server.serve_connection(TokioIo::new(socket), service));
    if let Some(ended) = stop.run_until_cancelled(connection.as_mut()).await {
        return ended;
    }
    connection.as_mut().graceful_shutdown();
    connection.await
}
