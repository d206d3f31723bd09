//! One connection for each request, with nothing about it that another one shares (P2, P4).

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use http::header::HOST;
use http::{HeaderValue, Uri};
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use quietmeter_protocol::Sector;
use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_socks::tcp::Socks5Stream;

use crate::error::{Error, Result};
use crate::identity::Route;

const SECTOR: &str = "{sector}";

/// A gateway's URL, checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Address {
    pub url: String,
    tls: bool,
    host: String,
    port: u16,
    authority: HeaderValue,
}

impl Address {
    /// One address, or for a URL that holds `{sector}`, that of each sector in order.
    pub fn all_of(url: &str) -> Result<Vec<Self>> {
        let names = if url.contains(SECTOR) { Sector::COUNT } else { 1 };
        let name = |sector| Self::parse(&url.replace(SECTOR, &format!("{sector:02}")));
        (0..names).map(name).collect::<Result<_, _>>().map_err(|cause| {
            Error::Input(format!("`{url}` is not a gateway's URL, such as https://host: {cause}"))
        })
    }

    fn parse(url: &str) -> Result<Self, &'static str> {
        if url.contains(['{', '}']) {
            return Err("the only placeholder is {sector}");
        }
        let uri: Uri = url.trim().parse().map_err(|_| "it cannot be parsed")?;
        let (scheme, tls) = match uri.scheme_str() {
            Some(scheme @ ("http" | "https")) => (scheme, scheme == "https"),
            _ => return Err("it must start with https:// or http://"),
        };
        let authority = uri.authority().ok_or("it has no host")?;
        if authority.as_str().contains('@') {
            return Err("a user name would single out this wallet");
        }
        if !matches!(uri.path(), "/" | "/v1" | "/v1/") || uri.query().is_some() {
            return Err("it must have no path, which could single out this wallet");
        }
        if authority.port().is_none() && authority.as_str() != authority.host() {
            return Err("its port is not a number below 65536");
        }
        // The gateway sees its name in TLS and in `Host`, so every way to type it must give one form.
        let (host, usual) = (authority.host().to_ascii_lowercase(), if tls { 443 } else { 80 });
        let port = authority.port_u16().unwrap_or(usual);
        let authority = if port == usual { host.clone() } else { format!("{host}:{port}") };
        Ok(Self {
            url: format!("{scheme}://{authority}"),
            tls,
            host: host.trim_matches(['[', ']']).to_owned(),
            port,
            authority: authority.parse().map_err(|_| "its host is malformed")?,
        })
    }
}

pub(crate) struct Connector {
    socks5: Option<String>,
    private_roots: Option<RootCertStore>,
    tls: OnceLock<TlsConnector>,
}

/// Good for one request.
pub(crate) struct Connection(SendRequest<Full<Bytes>>, HeaderValue);

/// Why a connection or a request failed, for a person to read.
pub(crate) fn describe(error: impl std::error::Error + Send + Sync + 'static) -> String {
    format!("{:#}", anyhow::Error::new(error))
}

impl Connector {
    pub fn new(route: &Route) -> Result<Self> {
        let private_roots = route.ca_pem.as_deref().map(|pem| {
            let mut roots = RootCertStore::empty();
            let pem = pem.trim_start_matches('\u{feff}').as_bytes();
            roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
            let none = || Error::Input("the CA file holds no certificate in PEM form".into());
            Some(roots).filter(|roots| !roots.is_empty()).ok_or_else(none)
        });
        let private_roots = private_roots.transpose()?;
        Ok(Self { socks5: route.socks5.clone(), private_roots, tls: OnceLock::new() })
    }

    fn tls(&self) -> &TlsConnector {
        self.tls.get_or_init(|| {
            let roots = self.private_roots.clone().unwrap_or_else(|| {
                let mut roots = RootCertStore::empty();
                roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
                roots
            });
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let mut config = ClientConfig::builder_with_provider(provider)
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider has TLS 1.3")
                .with_root_certificates(roots)
                .with_no_client_auth();
            // A session ticket would tie each connection to the one before.
            config.resumption = Resumption::disabled();
            config.alpn_protocols = vec![b"http/1.1".to_vec()];
            Arc::new(config).into()
        })
    }

    pub async fn connect(&self, to: &Address) -> Result<Connection, String> {
        let stream = self.tcp(to).await?;
        stream.set_nodelay(true).map_err(describe)?;
        if !to.tls {
            return handshake(stream, to).await;
        }
        let name = ServerName::try_from(to.host.clone()).map_err(describe)?;
        handshake(self.tls().connect(name, stream).await.map_err(describe)?, to).await
    }

    async fn tcp(&self, to: &Address) -> Result<TcpStream, String> {
        let target = (to.host.as_str(), to.port);
        let Some(proxy) = self.socks5.as_deref() else {
            return TcpStream::connect(target).await.map_err(describe);
        };
        // Tor gives each pair of credentials its own circuit. The proxy resolves the name.
        let [user, password] = [(); 2].map(|()| hex::encode(rand::random::<[u8; 16]>()));
        let stream = Socks5Stream::connect_with_password(proxy, target, &user, &password).await;
        stream
            .map(Socks5Stream::into_inner)
            .map_err(|cause| format!("SOCKS5 proxy {proxy}: {cause}"))
    }
}

async fn handshake(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    to: &Address,
) -> Result<Connection, String> {
    let (sender, driver) = http1::handshake(TokioIo::new(stream)).await.map_err(describe)?;
    // It ends, and hangs up, when the reply is finished or dropped.
    tokio::spawn(driver);
    Ok(Connection(sender, to.authority.clone()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urls_are_read_as_people_write_them() {
        let parts = |url| Address::parse(url).map(|to| (to.tls, to.host, to.port)).unwrap();
        assert_eq!(parts(" https://pay.example/v1 "), (true, "pay.example".into(), 443));
        assert_eq!(parts("http://[::1]:7401/"), (false, "::1".into(), 7401));
        assert_eq!(
            Address::parse("https://Pay.Example:443").ok(),
            Address::parse("https://pay.example").ok()
        );
        for url in
            ["pay.example", "ftp://a", "https://me@a", "https://a/u/17", "http://a:70000", ""]
        {
            assert!(matches!(Address::all_of(url), Err(Error::Input(_))), "{url}");
        }
    }

    #[test]
    fn a_sector_is_two_digits_of_the_host_or_port() {
        let names = Address::all_of("https://G{sector}.example/").unwrap();
        assert_eq!((names.len(), &*names[7].url), (64, "https://g07.example"));
        assert_eq!(Address::all_of("http://a:74{sector}").unwrap()[63].port, 7463);
        for url in ["https://a/{sector}", "https://g{Sector}.a", "http://a:655{sector}"] {
            assert!(Address::all_of(url).unwrap_err().to_string().contains(url));
        }
    }
}
