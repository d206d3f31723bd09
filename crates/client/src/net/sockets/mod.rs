//! Connections over sockets of the wallet's own.

mod kept;
mod proxy;
mod tls;

use std::sync::Arc;

use bytes::Bytes;
use http::header::{CONNECTION, CONTENT_TYPE, HOST};
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Body as _;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::Result;
use quietmeter_client_core::options::Options;
use quietmeter_protocol::api::{DEPLOYMENT_PATH, GATEWAY_HEADER, SEALED_REPLY_TYPE};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;

pub use self::kept::Pool;
use self::proxy::Proxies;
use self::tls::Tls;
use super::pulse::Peers;
use super::{Body, Piece, Pulse, describe};
use crate::limits::READ_TIME;
use crate::net::round::Miss;
use crate::net::route::Route;

trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

pub struct Connector {
    proxies: Proxies,
    tls: Tls,
    pub peers: Peers,
}

/// A connection on which nothing has been said yet.
struct Reached {
    stream: Box<dyn Io>,
    /// TLS has agreed on HTTP/2 for it.
    has_agreed: bool,
    pulse: Pulse,
}

/// Good for one request.
pub enum Connection {
    Single(SendRequest<Full<Bytes>>, HeaderValue, Pulse),
    Kept(kept::Stream),
}

impl Connector {
    pub fn new(route: &Route, options: &Options) -> Result<Self> {
        let variable = |name: &str| std::env::var(name).ok();
        let proxies = Proxies::new(route.socks5.clone(), variable, options);
        Ok(Self {
            proxies,
            tls: Tls::new(route.ca_pem.as_deref(), route.is_relayed())?,
            peers: Peers::default(),
        })
    }

    /// The variable that names the proxy for `to`, if the environment's is used.
    pub fn proxy_variable(&self, to: &Address) -> Result<Option<&'static str>, String> {
        Ok(self.proxies.named_for(to)?.map(|(variable, _)| variable))
    }

    pub fn has_a_proxy_for(&self, to: &Address) -> bool {
        self.proxies.has_one_for(to)
    }

    async fn reach(&self, to: &Address) -> Result<Reached, Miss> {
        let get_ready = async {
            if to.tls {
                self.tls.get_ready();
            }
        };
        let pulse = self.peers.new_pulse(to);
        let socket = tokio::join!(biased; self.proxies.reach(to), get_ready).0?;
        let stream: Box<dyn Io> = Box::new(pulse.taken_of(socket));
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

    /// Told if the relay says that the request's gateway has fallen silent.
    pub fn hint(&self) -> Option<Arc<Notify>> {
        match self {
            Self::Single(..) => None,
            Self::Kept(stream) => Some(stream.hint.clone()),
        }
    }

    pub async fn send(self, mut request: Request<Bytes>) -> Result<Response<Body>, String> {
        match self {
            Self::Single(mut sender, authority, _) => {
                request.headers_mut().insert(HOST, authority.clone());
                let reply = sender.send_request(request.map(Full::new)).await.map_err(describe)?;
                let may_be_kept = reply.headers().contains_key(GATEWAY_HEADER)
                    || reply.headers().get(CONTENT_TYPE).is_some_and(|it| it == SEALED_REPLY_TYPE);
                let last = may_be_kept.then(|| LastRequest(sender, authority).into());
                Ok(reply.map(|body| Body::Incoming(Incoming::Single(body, last))))
            }
            Self::Kept(stream) => stream.send(request).await,
        }
    }
}

/// Tells a gateway or a relay that all of a reply has arrived, so that it need not be parked (A9). A close would not,
/// since a tunnel closes too. Every wallet sends the same.
pub struct LastRequest(SendRequest<Full<Bytes>>, HeaderValue);

impl LastRequest {
    fn send(self) {
        let Self(mut sender, authority) = self;
        let request =
            Request::head(DEPLOYMENT_PATH).header(HOST, authority).header(CONNECTION, "close");
        let request = request.body(Full::default()).expect("it is well formed");
        tokio::spawn(tokio::time::timeout(READ_TIME, async move {
            sender.ready().await?;
            sender.send_request(request).await.map(drop)
        }));
    }
}

/// The body of a reply, as its connection brings it.
pub enum Incoming {
    Single(hyper::body::Incoming, Option<Box<LastRequest>>),
    Kept(kept::Body),
}

impl Incoming {
    pub async fn frame(&mut self) -> Piece {
        match self {
            Self::Single(body, last) => {
                let frame = body.frame().await.transpose().map_err(describe)?;
                let has_ended =
                    frame.as_ref().is_none_or(|it| it.is_trailers()) || body.is_end_stream();
                last.take_if(|_| has_ended).into_iter().for_each(|it| it.send());
                Ok(frame)
            }
            Self::Kept(body) => body.frame().await.map_err(describe),
        }
    }
}
