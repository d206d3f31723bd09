//! Opening and closing a connection to a gateway or a relay, plain or TLS.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use quietmeter_deploy::{Node, NodeRole};
use quietmeter_mux::Settings;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, DuplexStream};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

use super::doze::{Doze, Dozer};

const LONGEST_DOZE: Duration = Duration::from_secs(2);
/// How long a gateway gets to close first.
const CLOSE_WITHIN: Duration = Duration::from_secs(1);

const WALLET: Settings = Settings {
    streams: 16_000,
    window: 1 << 20,
    idle: Duration::from_secs(600),
    silence: Duration::from_secs(60),
    gather: Duration::ZERO,
};

type Socket = Either<TcpStream, DuplexStream>;
pub type Connection = SendRequest<Full<Bytes>>;

/// The end that closes first cannot use its port for that peer for a minute. A machine that stands
/// for many wallets has too few ports to be that end more than a few hundred times a second.
#[derive(Clone, Copy, PartialEq)]
pub enum ClosesFirst {
    Caller,
    Gateway,
}

/// How to reach one gateway or relay.
#[derive(Clone)]
pub struct Route {
    pub(super) address: String,
    /// Where the last connection went. Looking a name up would cost each call a hop to another thread.
    resolved: Arc<Mutex<Option<SocketAddr>>>,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    /// A relay on loopback, which limits each address. Every connection comes from another.
    near_relay: Option<SocketAddr>,
    /// A round trip that is added to the real one.
    distance: Duration,
    /// How long an HTTP/2 peer may take to accept a connection, or answer no ping.
    silence: Duration,
}

impl Route {
    pub fn to(gateway: &Node) -> Result<Self> {
        let address = gateway.address.to_string();
        let host = address.rsplit_once(':').expect("an address has a port").0;
        let tls = gateway.tls.as_ref().map(|tls| -> Result<_> {
            let name = host.trim_matches(['[', ']']).to_owned().try_into()?;
            let mut config = super::tls::config(&tls.chain)?;
            config.alpn_protocols.extend((gateway.role == NodeRole::Relay).then(|| b"h2".into()));
            Ok((Arc::new(config).into(), name))
        });
        let is_near_relay = |address: &SocketAddr| {
            let has_many =
                cfg!(target_os = "linux") && address.is_ipv4() && address.ip().is_loopback();
            has_many && gateway.role == NodeRole::Relay
        };
        let near_relay = address.parse().ok().filter(is_near_relay);
        Ok(Self {
            tls: tls.transpose()?,
            address,
            resolved: Arc::default(),
            near_relay,
            distance: Duration::ZERO,
            silence: WALLET.silence,
        })
    }

    pub fn at(&self, distance: Duration) -> Self {
        Self { distance, ..self.clone() }
    }

    /// Its connections in HTTP/2 are pinged after a second of silence, and given up two later.
    pub fn watched(self) -> Self {
        Self { silence: Duration::from_secs(3), ..self }
    }

    pub async fn connect(&self) -> Result<Connection> {
        self.open(ClosesFirst::Caller, ()).await
    }

    /// `held` is dropped with the socket.
    pub async fn open(&self, first: ClosesFirst, held: impl Send + 'static) -> Result<Connection> {
        let socket = self.dial().await?;
        match &self.tls {
            Some((connector, name)) => {
                let stream = connector.connect(name.clone(), socket).await?;
                speak_http(stream, |stream| stream.into_inner().0, first, held).await
            }
            None => speak_http(socket, |socket| socket, first, held).await,
        }
    }

    /// An HTTP/2 connection. `held` is dropped with the socket.
    pub async fn multiplex(&self, held: impl Send + 'static) -> Result<quietmeter_mux::Client> {
        self.multiplex_with(Doze::default(), held).await
    }

    /// One that can be made to `doze`. It still looks often enough not to take its peer for silent.
    pub async fn multiplex_with(
        &self,
        doze: Doze,
        held: impl Send + 'static,
    ) -> Result<quietmeter_mux::Client> {
        let gap = LONGEST_DOZE.min(self.silence / 6);
        let socket = match tokio::time::timeout(self.silence, self.dial()).await?? {
            Either::Left(socket) => Either::Left(Dozer::new(socket, doze, gap)),
            Either::Right(far) => Either::Right(far),
        };
        let socket = match (&self.tls, socket) {
            (Some((tls, name)), socket) => Either::Left(tls.connect(name.clone(), socket).await?),
            (None, socket) => Either::Right(socket),
        };
        let (client, driver) =
            quietmeter_mux::connect(socket, Settings { silence: self.silence, ..WALLET });
        tokio::spawn(async move {
            let _held = held;
            driver.await
        });
        Ok(client)
    }

    /// The first fields of a request over HTTP/2.
    pub(super) fn head<'a>(
        &'a self,
        method: &'a str,
        path: &'a str,
    ) -> impl Iterator<Item = (&'a str, &'a [u8])> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        let fields = [
            (":method", method),
            (":scheme", scheme),
            (":authority", &self.address),
            (":path", path),
        ];
        fields.into_iter().map(|(name, value)| (name, value.as_bytes()))
    }

    async fn dial(&self) -> Result<Socket> {
        if self.distance.is_zero() {
            return self.reach().await.map(Either::Left);
        }
        // What TCP's handshake would take.
        tokio::time::sleep(self.distance).await;
        Ok(Either::Right(super::far::lengthen(self.reach().await?, self.distance)))
    }

    async fn reach(&self) -> Result<TcpStream> {
        let resolved = *self.resolved.lock();
        let socket = match (self.near_relay, resolved) {
            (Some(address), _) => {
                let (socket, [b, c, d]) = (TcpSocket::new_v4()?, rand::random::<[u8; 3]>());
                socket.bind((Ipv4Addr::new(127, 1 + b % 254, c, d), 0).into())?;
                socket.connect(address).await
            }
            (None, Some(address)) => TcpStream::connect(address).await,
            (None, None) => TcpStream::connect(&self.address).await,
        };
        if resolved.is_none() || socket.is_err() {
            *self.resolved.lock() = socket.as_ref().ok().and_then(|it| it.peer_addr().ok());
        }
        let socket = socket?;
        socket.set_nodelay(true)?;
        Ok(socket)
    }
}

async fn speak_http<S: AsyncRead + AsyncWrite + Unpin + Send + 'static>(
    stream: S,
    into_socket: fn(S) -> Socket,
    first: ClosesFirst,
    held: impl Send + 'static,
) -> Result<Connection> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::spawn(async move {
        let _held = held;
        if first == ClosesFirst::Caller {
            let _ = driver.await;
        } else if let Ok(parts) = driver.without_shutdown().await {
            let (mut socket, mut rest) = (into_socket(parts.io.into_inner()), [0; 64]);
            let closed =
                async { while socket.read(&mut rest).await.is_ok_and(|bytes| bytes > 0) {} };
            let _ = tokio::time::timeout(CLOSE_WITHIN, closed).await;
        }
    });
    Ok(connection)
}
