//! Opening and closing a connection to a gateway, plain or TLS.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use quietmeter_deploy::{Node, files};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// How long a gateway gets to close first.
const CLOSE_WITHIN: Duration = Duration::from_secs(1);

pub type Connection = SendRequest<Full<Bytes>>;

/// The end that closes first cannot use its port for that peer for a minute. A machine that stands
/// for many wallets has too few ports to be that end more than a few hundred times a second.
#[derive(Clone, Copy, PartialEq)]
pub enum ClosesFirst {
    Caller,
    Gateway,
}

/// How to reach one gateway.
#[derive(Clone)]
pub struct Route {
    pub(super) address: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Route {
    /// Trusts the very certificates that the topology gives the gateway.
    pub fn to(gateway: &Node) -> Result<Self> {
        let address = gateway.address.to_string();
        let Some(tls) = &gateway.tls else { return Ok(Self { address, tls: None }) };
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(&files::read(&tls.chain)?) {
            roots.add(certificate?)?;
        }
        // The group that a wallet ends up with. The default list also makes a P-384 key, never used.
        let kx_groups = vec![kx_group::X25519MLKEM768, kx_group::X25519];
        let provider = Arc::new(CryptoProvider { kx_groups, ..aws_lc_rs::default_provider() });
        let builder = rustls::ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let mut config = builder.with_no_client_auth();
        config.resumption = rustls::client::Resumption::disabled();
        let host = address.rsplit_once(':').expect("an address has a port").0;
        let name = host.trim_matches(['[', ']']).to_owned().try_into()?;
        Ok(Self { address, tls: Some((Arc::new(config).into(), name)) })
    }

    pub async fn connect(&self) -> Result<Connection> {
        self.open(ClosesFirst::Caller, ()).await
    }

    /// `held` is dropped with the socket.
    pub(super) async fn open(
        &self,
        first: ClosesFirst,
        held: impl Sized + 'static,
    ) -> Result<Connection> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        match &self.tls {
            Some((connector, name)) => {
                let stream = connector.connect(name.clone(), socket).await?;
                speak_http(stream, |stream| stream.into_inner().0, first, held).await
            }
            None => speak_http(socket, |socket| socket, first, held).await,
        }
    }
}

async fn speak_http<S: AsyncRead + AsyncWrite + Unpin + 'static>(
    stream: S,
    into_socket: fn(S) -> TcpStream,
    first: ClosesFirst,
    held: impl Sized + 'static,
) -> Result<Connection> {
    let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
    tokio::task::spawn_local(async move {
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
