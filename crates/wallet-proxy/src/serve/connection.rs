//! One app's connection to the proxy, and above all how it ends.

use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures_util::FutureExt;
use http::{Request, Response};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use quietmeter_wallet::limits;
use serde_json::json;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::outlet::{Backlog, Outlet};
use super::socket::Upgrade;
use super::{Body, Peer};
use crate::unix;

/// Serves until the app leaves, or until its request under way has ended once `stop` is given.
pub(super) async fn serve<F: Future<Output = Response<Body>>>(
    handle: impl Fn(Request<Incoming>, Peer, Backlog) -> F,
    mut socket: TcpStream,
    stop: &CancellationToken,
) {
    let _ = socket.set_nodelay(true);
    // A steady reader would otherwise look like rare bursts to the relay, which cuts off a silent one.
    let _ = unix::hold_little_unsent(&socket);
    let (peer, backlog) = (Peer::of(&socket), Backlog::default());
    let upgrade = parking_lot::Mutex::new(None::<Upgrade>);
    let outlet = Outlet(&mut socket, backlog.clone(), stop);
    let handle = |request: Request<_>| {
        backlog.begin(request.version());
        let answering = backlog.while_answering();
        let keep = move |cause| (&answering, cause).1;
        handle(request, peer, backlog.clone()).map(|mut reply| {
            *upgrade.lock() = reply.extensions_mut().remove();
            reply.map(|body| Body::new(body.map_err(keep)))
        })
    };
    let ended = converse(handle, outlet, stop).await;
    if let Some(upgrade) = upgrade.into_inner().filter(|_| ended.is_ok()) {
        let _ = SockRef::from(&socket).set_linger(None);
        return upgrade.run(socket, stop).await;
    }
    let unparsed = ended.as_ref().err().filter(|_| backlog.owes_a_refusal());
    if let Some(cause) = unparsed {
        let _ = timeout(limits::LINGER_TIME, socket.write_all(refusal(cause).as_bytes())).await;
    }
    // Only the wait for the next request times out, so the last reply was whole.
    if unparsed.is_some() || ended.err().is_none_or(|cause| cause.is_timeout()) {
        let closing = close(socket, peer);
        drop(backlog);
        stop.run_until_cancelled(closing).await;
    } else {
        let _ = SockRef::from(&socket).set_linger(Some(Duration::ZERO));
    }
}

/// The whole reply to a request that hyper could not parse.
fn refusal(cause: &hyper::Error) -> String {
    let (status, advice) = match cause.is_parse_too_large() {
        true => (431, ""),
        false => (400, ". A URL must percent-encode any space, `\"`, `<`, `>` or backtick"),
    };
    let message = format!("quietmeter wallet: the request is not valid HTTP: {cause}{advice}");
    let body = json!({"error": {"code": "invalid_request", "message": message}}).to_string();
    format!(
        "HTTP/1.1 {status} {message}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\
         connection: close\r\n\r\n{body}",
        body.len()
    )
}

async fn converse<F: Future<Output = Response<Body>>>(
    handle: impl Fn(Request<Incoming>) -> F,
    socket: Outlet<'_>,
    stop: &CancellationToken,
) -> hyper::Result<()> {
    let service = service_fn(|request| handle(request).map(Ok::<_, Infallible>));
    let mut server = http1::Builder::new();
    server.timer(TokioTimer::new()).header_read_timeout(limits::KEEP_ALIVE);
    let mut connection = pin!(server.serve_connection(TokioIo::new(socket), service));
    if let Some(ended) = stop.run_until_cancelled(connection.as_mut()).await {
        return ended;
    }
    connection.as_mut().graceful_shutdown();
    connection.await
}

/// The close is an orderly one from this call on, even if the future is never polled.
fn close(mut socket: TcpStream, peer: Peer) -> impl Future<Output = ()> {
    let _ = SockRef::from(&socket).set_linger(None);
    async move {
        let _ = socket.shutdown().await;
        // An app that is still sending a request which was refused unread would get a broken pipe in
        // place of the refusal.
        let mut nowhere = tokio::io::sink();
        let _ = timeout(limits::LINGER_TIME, tokio::io::copy(&mut socket, &mut nowhere)).await;
        // The kernel soon gives up what a closed socket holds, and an app may pause for hours.
        while peer.is_behind() {
            sleep(limits::LINGER_TIME).await;
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use futures_util::{StreamExt, stream};
    use http_body_util::StreamBody;
    use hyper::body::Frame;
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;
    use crate::serve::whole;

    #[tokio::test]
    async fn a_request_that_cannot_be_parsed_is_told_why() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut app = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(async move {
            let handle = |_, _, _| async { Response::new(whole("fine".into())) };
            serve(handle, listener.accept().await.unwrap().0, &CancellationToken::new()).await
        });
        app.write_all(b"GET /a HTTP/1.1\r\n\r\nGET /a?b<c HTTP/1.1\r\n\r\n").await.unwrap();
        let mut replies = String::new();
        app.read_to_string(&mut replies).await.unwrap();
        let (_, second) = replies.split_once("fine").unwrap();
        assert!(
            second.starts_with("HTTP/1.1 400") && second.contains("percent-encode"),
            "{second}"
        );
    }

    #[tokio::test]
    async fn a_proxy_that_dies_resets_a_connection_only_in_mid_reply() {
        for is_whole in [true, false] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let mut app = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            let served = tokio::spawn(async move {
                let handle = |_, _, _| async move {
                    let start = stream::iter([Ok(Frame::data("fine".into()))]);
                    let body = start.chain(stream::pending().take(usize::from(!is_whole)));
                    Response::new(Body::new(StreamBody::new(body)))
                };
                serve(handle, listener.accept().await.unwrap().0, &CancellationToken::new()).await
            });
            app.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
            app.peek(&mut [0]).await.unwrap();
            served.abort();
            assert_eq!(app.read_to_end(&mut Vec::new()).await.is_ok(), is_whole);
        }
    }

    #[tokio::test]
    async fn an_app_that_pauses_for_long_still_gets_the_end_of_its_reply() {
        // More than the app's socket takes, and so little that the proxy's takes the rest at once.
        static REPLY: [u8; 24_000] = [7; _];
        for wish in ["keep-alive", "close"] {
            let (listener, app) = (TcpListener::bind("127.0.0.1:0").await, TcpSocket::new_v4());
            let (listener, app) = (listener.unwrap(), app.unwrap());
            app.set_recv_buffer_size(4096).unwrap();
            let mut app = app.connect(listener.local_addr().unwrap()).await.unwrap();
            let socket = listener.accept().await.unwrap().0;
            let served = tokio::spawn(async {
                let handle = |_, _, _| async { Response::new(whole(REPLY[..].into())) };
                serve(handle, socket, &CancellationToken::new()).await
            });
            let request = format!("GET / HTTP/1.1\r\nConnection: {wish}\r\n\r\n");
            app.write_all(request.as_bytes()).await.unwrap();
            app.peek(&mut [0]).await.unwrap();

            tokio::time::pause();
            sleep(10 * limits::KEEP_ALIVE).await;
            assert!(!served.is_finished(), "{wish}");
            let mut reply = Vec::new();
            app.read_to_end(&mut reply).await.unwrap();
            assert!(reply.ends_with(&REPLY), "{wish}");
            served.await.unwrap();
            tokio::time::resume();
        }
    }
}
