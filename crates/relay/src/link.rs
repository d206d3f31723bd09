//! One HTTP/2 connection to a gateway, which carries the calls of many strangers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use h2::client::{ResponseFuture, SendRequest};
use h2::{Ping, PingPong, SendStream};
use http::header::CONTENT_TYPE;
use http::{HeaderName, HeaderValue, Request, StatusCode, Uri};
use quietmeter_protocol::{Sector, api};
use rustls::pki_types::ServerName;
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_util::sync::CancellationToken;

use crate::cork::{Corked, Socket};
use crate::limits;

/// Asks whatever is in between to pass a message on as it arrives.
pub const INCREMENTAL: (&str, HeaderValue) = ("incremental", HeaderValue::from_static("?1"));

/// For a balancer that stands in front of gateways.
const SECTOR_HEADER: HeaderName = HeaderName::from_static("quietmeter-sector");

/// A gateway's URL, checked.
#[derive(Clone)]
pub struct Origin {
    /// With no slash at the end.
    pub url: String,
    sealed: Uri,
    host: String,
    port: u16,
    is_tls: bool,
}

impl Origin {
    pub fn parse(url: &str) -> Result<Self> {
        let uri: Uri = url.trim().parse()?;
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
            bail!("it must start with https:// or http://");
        };
        let port = uri.port_u16().map_or(String::new(), |port| format!(":{port}"));
        let is_bare = uri.authority().is_some_and(|all| all.as_str() == format!("{host}{port}"));
        let has_path = !matches!(uri.path(), "/" | "/v1" | "/v1/") || uri.query().is_some();
        ensure!(is_bare && !has_path, "it must be a host and perhaps a port, with nothing more");
        let (url, is_tls) = (format!("{scheme}://{host}{port}"), scheme == "https");
        Ok(Self {
            sealed: format!("{url}{}", api::SEALED_PATH).parse()?,
            host: host.trim_matches(['[', ']']).to_owned(),
            port: uri.port_u16().unwrap_or(if is_tls { 443 } else { 80 }),
            url,
            is_tls,
        })
    }

    async fn dial(&self, tls: &TlsConnector) -> Result<Box<dyn Socket>> {
        let socket = TcpStream::connect((&*self.host, self.port)).await?;
        socket.set_nodelay(true)?;
        let socket = BufReader::with_capacity(limits::WRITE_BYTES, socket);
        if !self.is_tls {
            return Ok(Box::new(socket));
        }
        Ok(Box::new(tls.connect(ServerName::try_from(self.host.clone())?, socket).await?))
    }
}

/// Each running call holds a clone of its `Arc`. The connection closes when the last one goes.
pub struct Link {
    origin: Origin,
    sender: SendRequest<Bytes>,
    health: Arc<Health>,
}

#[derive(Default)]
struct Health {
    pings_sent: AtomicU64,
    pings_answered: AtomicU64,
    is_silent: AtomicBool,
    /// How many streams the gateway allows.
    room: AtomicUsize,
    /// It takes no more calls. Those that it has may still finish.
    retired: CancellationToken,
}

/// A place in what has been sent on a link.
#[derive(Clone, Copy)]
pub struct Mark(u64);

impl Link {
    pub async fn open(origin: &Origin, tls: &TlsConnector) -> Result<Arc<Self>> {
        let socket = timeout(limits::CONNECT_TIME, origin.dial(tls)).await;
        let socket = Corked::new(socket.context("it does not answer")??);
        let mut settings = h2::client::Builder::new();
        settings
            .initial_window_size(limits::REPLY_WINDOW)
            .initial_connection_window_size(limits::LINK_WINDOW)
            .max_send_buffer_size(limits::WRITE_BYTES)
            .max_header_list_size(limits::HEAD_BYTES as u32)
            .enable_push(false)
            // Callers that hang up cause these, and must not be able to close everyone's connection.
            .max_local_error_reset_streams(None);
        let (sender, mut connection) = settings.handshake(socket.clone()).await?;
        let pings = connection.ping_pong().expect("it is asked for once");
        let link = Arc::new(Self { origin: origin.clone(), sender, health: Arc::default() });
        let (health, users) = (link.health.clone(), Arc::downgrade(&link));
        tokio::spawn(async move {
            let _retire = health.retired.clone().drop_guard();
            // Its keeper holds it twice, and then there is the call that is writing.
            let is_shared = || users.strong_count() > 3;
            let room = || Some(users.upgrade()?.sender.current_max_send_streams());
            tokio::select! {
                _ = socket.drive(connection, is_shared) => {}
                _ = health.watch(pings, room) => {}
            }
        });
        Ok(link)
    }

    /// Whether it should get a call. One that is merely silent is better than none.
    pub fn is_fit(self: &Arc<Self>, may_be_silent: bool) -> bool {
        let Health { room, is_silent, retired, .. } = &*self.health;
        !retired.is_cancelled()
            && Arc::strong_count(self) < room.load(Relaxed)
            && (may_be_silent || !is_silent.load(Relaxed))
    }

    pub fn is_silent(&self) -> bool {
        self.health.is_silent.load(Relaxed)
    }

    pub fn mark(&self) -> Mark {
        Mark(self.health.pings_sent.load(Relaxed))
    }

    /// Whether the gateway has answered a ping that was sent after `mark`.
    pub fn has_lived_since(&self, mark: Mark) -> bool {
        self.health.pings_answered.load(Relaxed) > mark.0
    }

    pub async fn retirement(&self) {
        self.health.retired.cancelled().await
    }

    /// Begins a sealed call. Its head says nothing of the caller (R2). On an error nothing was sent.
    pub fn post(&self, sector: Sector) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        let request = Request::post(self.origin.sealed.clone())
            .header(CONTENT_TYPE, HeaderValue::from_static(api::SEALED_REQUEST_TYPE))
            .header(INCREMENTAL.0, INCREMENTAL.1)
            .header(SECTOR_HEADER, sector.number());
        self.send(request.body(()).expect("the head is well formed"), false)
    }

    /// The body at `path`, or `None` if the gateway has no such route.
    pub async fn get(&self, path: &str, limit: usize, patience: Duration) -> Result<Option<Bytes>> {
        let fetch = async {
            let request = Request::get(format!("{}{path}", self.origin.url)).body(())?;
            let (head, mut body) = self.send(request, true)?.0.await?.into_parts();
            if head.status == StatusCode::NOT_FOUND {
                return Ok(None);
            }
            ensure!(head.status == StatusCode::OK, "it answered {}", head.status);
            let mut bytes = Vec::new();
            while let Some(piece) = body.data().await.transpose()? {
                ensure!(bytes.len() + piece.len() <= limit, "it sent over {limit} bytes");
                bytes.extend_from_slice(&piece);
                body.flow_control().release_capacity(piece.len())?;
            }
            Ok(Some(bytes.into()))
        };
        let fetched = timeout(patience, fetch).await.context("it did not answer in time").flatten();
        fetched.with_context(|| format!("cannot get {}{path}", self.origin.url))
    }

    fn send(
        &self,
        request: Request<()>,
        is_whole: bool,
    ) -> Result<(ResponseFuture, SendStream<Bytes>), h2::Error> {
        // This is how a gateway's GOAWAY shows while the connection still has calls.
        let sent = self.sender.clone().send_request(request, is_whole);
        sent.inspect_err(|_| self.health.retired.cancel())
    }
}

impl Health {
    /// Returns once the gateway is taken for dead. A frozen one closes no connection.
    async fn watch(&self, mut pings: PingPong, room: impl Fn() -> Option<usize>) -> Option<()> {
        loop {
            let number = self.pings_sent.fetch_add(1, Relaxed) + 1;
            let mut pong = std::pin::pin!(pings.ping(Ping::opaque()));
            let answer = match timeout(limits::SILENT_AFTER, &mut pong).await {
                Ok(answer) => answer,
                Err(_) => {
                    self.is_silent.store(true, Relaxed);
                    timeout(limits::DEAD_AFTER, pong).await.ok()?
                }
            };
            answer.ok()?;
            self.pings_answered.store(number, Relaxed);
            self.is_silent.store(false, Relaxed);
            self.room.store(room().unwrap_or(0).min(limits::LINK_STREAMS), Relaxed);
            tokio::time::sleep(limits::PING_GAP).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_read_as_people_write_them() {
        let parts = |url| Origin::parse(url).map(|it| (it.url, it.host, it.port)).unwrap();
        let usual = ("https://pay.example".into(), "pay.example".into(), 443);
        assert_eq!(parts(" https://pay.example/v1 "), usual);
        assert_eq!(parts("http://[::1]:7401/"), ("http://[::1]:7401".into(), "::1".into(), 7401));
        for url in ["pay.example", "ftp://a", "https://me@a", "https://a/b", "http://a:70000", ""] {
            assert!(Origin::parse(url).is_err(), "{url}");
        }
    }
}
