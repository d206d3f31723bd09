//! One connection for each request, with nothing about it that another one shares (P2, P4).

mod address;
mod proxy;
mod tls;

use bytes::Bytes;
use http::HeaderValue;
use http::header::HOST;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

pub(crate) use self::address::Address;
use self::proxy::Proxies;
use self::tls::Tls;
use crate::error::Result;
use crate::round::Miss;
use crate::route::Route;
use crate::wallet::Options;

trait Io: AsyncRead + AsyncWrite + Unpin + Send {}
impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

pub(crate) struct Connector {
    proxies: Proxies,
    tls: Tls,
}

/// Good for one request.
pub(crate) struct Connection(SendRequest<Full<Bytes>>, HeaderValue);

/// Why a connection or a request failed, for a person to read.
pub(crate) fn describe(error: impl std::error::Error + Send + Sync + 'static) -> String {
    format!("{:#}", anyhow::Error::new(error))
}

impl Connector {
    pub fn new(route: &Route, options: &Options) -> Result<Self> {
        let variable = |name: &str| std::env::var(name).ok();
        let proxies = Proxies::new(route.socks5.clone(), variable, options);
        Ok(Self { proxies, tls: Tls::new(route.ca_pem.as_deref())? })
    }

    pub async fn connect(&self, to: &Address) -> Result<Connection, Miss> {
        let mut stream = self.proxies.reach(to).await?;
        if to.tls {
            stream = self.tls.secure(stream, to).await?;
        }
        let (sender, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(describe)?;
        // It ends, and hangs up, when the reply is finished or dropped.
        tokio::spawn(driver);
        Ok(Connection(sender, to.authority.clone()))
    }
}

impl Connection {
    pub async fn send(
        mut self,
        mut request: http::Request<Full<Bytes>>,
    ) -> Result<http::Response<Incoming>, String> {
        request.headers_mut().insert(HOST, self.1);
        self.0.send_request(request).await.map_err(describe)
    }
}
