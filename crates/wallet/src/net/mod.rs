//! Connections. One to a gateway carries a single request and shares nothing with any other, and
//! those to a relay are kept (P2, P4).

mod body;
pub mod gateways;
pub mod introduce;
mod kept;
mod known;
pub mod near;
mod proxy;
mod pulse;
pub mod relays;
pub mod round;
pub mod route;
pub mod sealed;
mod tls;
pub mod way;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use http::header::HOST;
use http::{HeaderValue, Request, Response};
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use quietmeter_wallet_core::address::Address;
use quietmeter_wallet_core::elapsed;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::options::Options;
use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use self::body::{Body, Piece};
pub(crate) use self::kept::Pool;
use self::proxy::Proxies;
pub(crate) use self::pulse::Pulse;
use self::tls::Tls;
use crate::net::round::Miss;
use crate::net::route::Route;
use crate::{clock, limits};

trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

pub(crate) struct Connector {
    proxies: Proxies,
    tls: Tls,
    /// For each URL of the route, when a download from it last moved.
    busy_at: Mutex<HashMap<String, Arc<AtomicU64>>>,
}

/// A connection on which nothing has been said yet.
struct Reached {
    stream: Box<dyn Io>,
    /// TLS has agreed on HTTP/2 for it.
    has_agreed: bool,
    pulse: Pulse,
}

/// Good for one request.
pub(crate) enum Connection {
    Single(SendRequest<Full<Bytes>>, HeaderValue, Pulse),
    Kept(kept::Stream),
}

/// Why a connection or a request failed, for a person to read.
pub(crate) fn describe(error: impl std::error::Error + Send + Sync + 'static) -> String {
    format!("{:#}", anyhow::Error::new(error))
}

impl Connector {
    pub fn new(route: &Route, options: &Options) -> Result<Self> {
        let variable = |name: &str| std::env::var(name).ok();
        let proxies = Proxies::new(route.socks5.clone(), variable, options);
        Ok(Self {
            proxies,
            tls: Tls::new(route.ca_pem.as_deref(), route.is_relayed())?,
            busy_at: Mutex::default(),
        })
    }

    /// The variable that names the proxy for `to`, if the environment's is used.
    pub fn proxy_variable(&self, to: &Address) -> Result<Option<&'static str>, String> {
        Ok(self.proxies.named_for(to)?.map(|(variable, _)| variable))
    }

    pub fn has_a_proxy_for(&self, to: &Address) -> bool {
        self.proxies.has_one_for(to)
    }

    fn busy_at(&self, to: &Address) -> Arc<AtomicU64> {
        self.busy_at.lock().entry(to.url.clone()).or_default().clone()
    }

    /// Whether a download is arriving from `to`. That shows it to be up, and may starve other connections.
    pub fn is_busy(&self, to: &Address) -> bool {
        elapsed(self.busy_at(to).load(Relaxed), clock::now()) < limits::RESUME_TICK
    }

    async fn reach(&self, to: &Address) -> Result<Reached, Miss> {
        let get_ready = async {
            if to.tls {
                self.tls.get_ready();
            }
        };
        let pulse = Pulse::new(self.busy_at(to));
        let stream = pulse.taken_of(tokio::join!(biased; self.proxies.reach(to), get_ready).0?);
        let (stream, has_agreed) =
            if to.tls { self.tls.secure(stream, to).await? } else { (stream, false) };
        Ok(Reached { stream, has_agreed, pulse })
    }

    pub async fn connect(&self, to: &Address) -> Result<Connection, Miss> {
        Connection::single(self.reach(to).await?, to).await
    }
}

impl Connection {
    async fn single(Reached { stream, pulse, .. }: Reached, to: &Address) -> Result<Self, Miss> {
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(describe)?;
        // It ends, and hangs up, when the reply is finished or dropped.
        tokio::spawn(driver);
        Ok(Self::Single(sender, to.authority.clone(), pulse))
    }

    pub fn pulse(&self) -> Pulse {
        match self {
            Self::Single(.., pulse) => pulse.clone(),
            Self::Kept(stream) => stream.pulse(),
        }
    }

    pub async fn send(self, mut request: Request<Bytes>) -> Result<Response<Body>, String> {
        match self {
            Self::Single(mut sender, authority, _) => {
                request.headers_mut().insert(HOST, authority);
                let reply = sender.send_request(request.map(Full::new)).await;
                Ok(reply.map_err(describe)?.map(Body::Single))
            }
            Self::Kept(stream) => stream.send(request).await,
        }
    }
}
