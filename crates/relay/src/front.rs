//! Callers' connections, over HTTP/2 or HTTP/1.1, and which answer each request gets.
//!
//! Nothing here is logged, not even a failed handshake: its time alone would say who was here (R2).

use std::convert::Infallible;
use std::io::ErrorKind;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Method, Request, Response};
use http_body_util::{BodyExt, Either, Full};
use hyper::body::{Body, Incoming};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::{self, Code};
use quietmeter_transport::Backoff;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::call::{self, Passed};
use crate::cork::{Corked, Socket};
use crate::gateways::Wish;
use crate::refusal::{self, NO_STORE, Refusal};
use crate::shares::{Caller, Resource};
use crate::{Certificate, Relay, limits};

/// Accepts until `shutdown`, and then waits for running calls.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Certificate>,
    relay: &Arc<Relay>,
    shutdown: &CancellationToken,
) {
    let (protocols, tasks, mut backoff) =
        (Arc::new(protocols()), TaskTracker::new(), Backoff::default());
    let dropped = metrics::counter!("quietmeter_relay_dropped_connections_total");
    while let Some(accepted) = shutdown.run_until_cancelled(listener.accept()).await {
        let (socket, from) = match accepted {
            Ok(accepted) => accepted,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
            Err(error) => {
                tracing::warn!(%error, "cannot accept connections");
                backoff.wait().await;
                continue;
            }
        };
        backoff.reset();
        let Ok(caller) = relay.shares.admit(from.ip()) else {
            dropped.increment(1);
            continue;
        };
        let session = Arc::new(Session { relay: relay.clone(), caller, requests: 0.into() });
        let (tls, protocols, shutdown) = (tls.clone(), protocols.clone(), shutdown.child_token());
        tasks.spawn(async move {
            if let Ok(Ok(socket)) = timeout(limits::HANDSHAKE_TIME, secure(socket, tls)).await {
                session.run(socket, &protocols, &shutdown).await;
            }
        });
    }
    drop(listener);
    tasks.close();
    if timeout(limits::DRAIN_TIME, tasks.wait()).await.is_err() {
        tracing::warn!("stopping with calls still running");
    }
}

fn protocols() -> Builder<TokioExecutor> {
    let mut protocols = Builder::new(TokioExecutor::new());
    protocols.http1().max_buf_size(limits::WRITE_BYTES).auto_date_header(false);
    protocols
        .http2()
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .max_header_list_size(limits::HEAD_BYTES as u32)
        .max_concurrent_streams(limits::STREAMS)
        // An app may cancel all its calls at once.
        .max_pending_accept_reset_streams(limits::STREAMS as usize)
        .initial_stream_window_size(limits::UPLOAD_WINDOW)
        // Room for all streams, so that uploads which wait for a gateway hold up no other call.
        .initial_connection_window_size(limits::UPLOAD_WINDOW * limits::STREAMS)
        .max_send_buf_size(limits::WRITE_BYTES)
        .keep_alive_interval(limits::WRITE_TIME)
        .keep_alive_timeout(limits::WRITE_TIME);
    protocols
}

async fn secure(socket: TcpStream, tls: Option<Certificate>) -> std::io::Result<Box<dyn Socket>> {
    socket.set_nodelay(true)?;
    Ok(match tls {
        Some(certificate) => Box::new(TlsAcceptor::from(certificate()).accept(socket).await?),
        None => Box::new(socket),
    })
}

/// One caller's connection. Its task holds the `Arc` once, and so does each open request.
struct Session {
    relay: Arc<Relay>,
    caller: Caller,
    requests: AtomicU64,
}

impl Session {
    async fn run(
        self: Arc<Self>,
        socket: Box<dyn Socket>,
        protocols: &Builder<TokioExecutor>,
        shutdown: &CancellationToken,
    ) {
        let (socket, open_requests) = (Corked::new(socket), || Arc::strong_count(&self) - 1);
        let service = hyper::service::service_fn(|request| self.clone().answer(request));
        let mut connection =
            pin!(protocols.serve_connection(TokioIo::new(socket.clone()), service));
        let requests = || self.requests.load(Relaxed);
        let idleness = async {
            let mut seen = None;
            while seen.replace(requests()) != Some(requests()) {
                sleep(limits::IDLE_TIME).await;
            }
        };
        // The last bytes of a reply may still be on their way when its request ends.
        let quiet = async {
            sleep(limits::LINGER_TIME).await;
            while open_requests() > 0 {
                sleep(limits::TICK).await;
            }
            if requests() > 0 {
                sleep(limits::WRITE_TIME).await;
            }
        };
        let life = async {
            tokio::select! {
                biased;
                _ = connection.as_mut() => return,
                _ = shutdown.run_until_cancelled(idleness) => {}
            }
            connection.as_mut().graceful_shutdown();
            tokio::select! { _ = connection => {}, () = quiet => {} }
        };
        let _ = socket.drive(life, || open_requests() > 1).await;
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<impl Body<Data = Bytes, Error: Into<BoxError>> + use<>>, Infallible> {
        self.requests.fetch_add(1, Relaxed);
        let place = self.caller.take(Resource::Requests, 1);
        let reply = match &place {
            Ok(_) => self.route(request).await,
            Err(refusal) => Err(*refusal),
        };
        let reply = reply.unwrap_or_else(|refusal| refusal.into_reply().map(Either::Left));
        // The request stays open for as long as the body of its reply lives.
        let open = (self, place);
        Ok(reply.map(|body| {
            body.map_err(move |error| {
                let _ = &open;
                error
            })
        }))
    }

    async fn route(
        &self,
        request: Request<Incoming>,
    ) -> Result<Response<Either<Full<Bytes>, Passed>>, Refusal> {
        let (head, body) = request.into_parts();
        let path = head.uri.path();
        if matches!(head.method, Method::GET | Method::HEAD) {
            let text = |text| refusal::whole(Bytes::from_static(text), "text/plain", NO_STORE);
            let reply = match path {
                "/healthz" => text(b"running\n"),
                "/readyz" if *self.relay.ready.borrow() => text(b"ready\n"),
                "/readyz" => return Err(Refusal(Code::Overloaded, "the relay is not ready")),
                path => self.relay.cache.answer(path)?,
            };
            return Ok(reply.map(Either::Left));
        }
        let sector =
            sector_in(path).filter(|_| head.method == Method::POST).ok_or(Refusal::UNKNOWN)?;
        let kind = head.headers.get(CONTENT_TYPE).map_or(&[][..], |kind| kind.as_bytes());
        if !kind.eq_ignore_ascii_case(api::SEALED_REQUEST_TYPE.as_bytes()) {
            let form = "a sealed call has the content type message/ohttp-chunked-req";
            return Err(Refusal(Code::InvalidRequest, form));
        }
        let is_detour = head.headers.get(api::DETOUR_HEADER).is_some_and(|value| value == "1");
        drop(head);
        self.relay.calls.increment(1);
        let reply =
            call::carry(&self.relay.gateways, &self.caller, Wish { sector, is_detour }, body);
        Ok(reply.await?.map(Either::Right))
    }
}

type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// `None` if `path` is not that of sealed calls.
fn sector_in(path: &str) -> Option<Option<Sector>> {
    match path.strip_prefix(api::SEALED_PATH)? {
        "" | "/" => Some(None),
        rest => Sector::all().nth(rest.strip_prefix('/')?.parse().ok()?).map(Some),
    }
}
