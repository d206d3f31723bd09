//! Connections over sockets of the wallet's own.

mod kept;
mod proxy;
mod single;
mod tls;

use std::sync::Arc;

use bytes::Bytes;
use http::{Request, Response};
use quietmeter_client_core::address::Address;
use quietmeter_client_core::error::Result;
use quietmeter_client_core::options::Options;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Notify;

pub use self::kept::Pool;
use self::proxy::Proxies;
use self::tls::Tls;
use super::pulse::Peers;
use super::{Body, Piece, Pulse, describe};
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
    Single(single::Connection, Pulse),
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
        Ok(Self::Single(single::Connection::over(stream, to).await.map_err(describe)?, pulse))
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

    pub async fn send(self, request: Request<Bytes>) -> Result<Response<Body>, String> {
        match self {
            Self::Single(connection, _) => {
                let reply = connection.send(request).await.map_err(describe)?;
                Ok(reply.map(|body| Body::Incoming(Incoming::Single(body))))
            }
            Self::Kept(stream) => stream.send(request).await,
        }
    }
}

/// The body of a reply, as its connection brings it.
pub enum Incoming {
    Single(single::Body),
    Kept(kept::Body),
}

impl Incoming {
    pub async fn frame(&mut self) -> Piece {
        match self {
            Self::Single(body) => body.frame().await.map_err(describe),
            Self::Kept(body) => body.frame().await.map_err(describe),
        }
    }
}
