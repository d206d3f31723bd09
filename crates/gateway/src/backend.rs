//! The backend: its address and key, the request that it is sent, and connections to it.

use std::collections::VecDeque;
use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use quietmeter_protocol::FORWARDED_HEADERS;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;

use crate::http::{BackendHead, Fault, RequestHead, Socket, Wire, push_header};
use crate::limits;
use crate::mask::Mask;
use crate::quota::Share;

/// Where paid calls go. It has no `Debug`, because it holds the key.
#[derive(Clone)]
pub struct Backend {
    /// `host:port`.
    address: String,
    /// The `Host` header.
    authority: String,
    /// Goes before every path.
    prefix: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    key: Option<String>,
    /// `None` sends the key as a bearer token.
    key_header: Option<http::HeaderName>,
    pub(crate) mask: Mask,
}

impl Backend {
    /// `url` may end in a path that goes before each route's. A final `/v1`, as SDKs are given, is
    /// left off, since routes begin with it. HTTPS trusts the system's certificates.
    pub fn new(url: &str, api_key: Option<String>) -> anyhow::Result<Self> {
        const FORM: &str = "the backend's URL is http:// or https://, a host, and perhaps a path";
        let url: http::Uri = url.trim().parse().context(FORM)?;
        let (scheme, host) = url.scheme_str().zip(url.host()).context(FORM)?;
        let authority = url.authority().context(FORM)?.to_string();
        let plain = !authority.contains('@') && url.query().is_none();
        ensure!(matches!(scheme, "http" | "https") && plain, FORM);
        let key = api_key.map(|key| key.trim().to_owned()).filter(|key| !key.is_empty());
        ensure!(
            key.iter().flat_map(|key| key.bytes()).all(|byte| byte.is_ascii_graphic()),
            "the backend's key has a space, a line break or a character outside ASCII"
        );
        let port = url.port_u16().unwrap_or(if scheme == "https" { 443 } else { 80 });
        let path = url.path().trim_end_matches('/');
        let mut backend = Self {
            address: format!("{host}:{port}"),
            authority,
            prefix: path.strip_suffix("/v1").unwrap_or(path).into(),
            tls: None,
            mask: Mask::new(key.as_deref()),
            key,
            key_header: None,
        };
        if scheme == "https" {
            let name =
                ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).context(FORM)?;
            backend.tls = Some((connector(rustls_native_certs::load_native_certs().certs)?, name));
        }
        Ok(backend)
    }

    /// Sends the bare key in this header, such as Anthropic's `x-api-key`.
    pub fn with_key_header(self, name: &str) -> anyhow::Result<Self> {
        let name = name.parse().context("the backend's key header is not a header name")?;
        Ok(Self { key_header: Some(name), ..self })
    }

    /// Trusts only the certificates in `pem`, for a backend with a private authority.
    pub fn trusting(self, pem: &str) -> anyhow::Result<Self> {
        let roots: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let roots = roots.ok().filter(|roots| !roots.is_empty());
        let roots = roots.context("the backend's authority is not a PEM certificate")?;
        let (_, name) = self.tls.context("only an https:// backend has a certificate to trust")?;
        Ok(Self { tls: Some((connector(roots)?, name)), ..self })
    }

    /// The whole request. Nothing of the caller's is in it that the digest does not cover.
    pub(crate) fn request(&self, head: &RequestHead, is_json: bool, body: &[u8]) -> Vec<u8> {
        let mut out = Vec::with_capacity(512 + body.len());
        _ = write!(out, "{} {}{} HTTP/1.1\r\n", head.method, self.prefix, head.target);
        push_header(&mut out, "host", &self.authority);
        // A compressed reply could be neither metered nor searched for the key.
        push_header(&mut out, "accept-encoding", "identity");
        match (&self.key, &self.key_header) {
            (Some(key), Some(name)) => push_header(&mut out, name.as_str(), key),
            (Some(key), None) => _ = write!(out, "authorization: Bearer {key}\r\n"),
            (None, _) => {}
        }
        for (name, value) in FORWARDED_HEADERS.into_iter().zip(&head.forwarded) {
            if is_json && name == "content-type" {
                // As a form or in another charset, the body would not be the one that was priced.
                push_header(&mut out, name, "application/json");
            } else if !value.is_empty() {
                push_header(&mut out, name, value);
            }
        }
        if !body.is_empty() || head.method != "GET" {
            _ = write!(out, "content-length: {}\r\n", body.len());
        }
        out.extend_from_slice(b"\r\n");
        out.extend_from_slice(body);
        out
    }

    async fn connect(&self) -> std::io::Result<Wire> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        Ok(Wire::new(match &self.tls {
            None => Socket::Left(socket),
            Some((tls, name)) => {
                Socket::Right(Box::new(tls.connect(name.clone(), socket).await?.into()))
            }
        }))
    }
}

fn connector(certificates: Vec<CertificateDer<'static>>) -> anyhow::Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates);
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
    Ok(Arc::new(config).into())
}

/// One I/O thread's idle connections to the backend, oldest first.
#[derive(Default)]
pub(crate) struct Pool(Mutex<VecDeque<(Wire, Instant)>>);

/// A reply whose body is still to be read. Dropping it closes the connection, which is how HTTP/1.1
/// tells a backend to stop.
pub(crate) struct Answer {
    pub head: BackendHead,
    wire: Wire,
}

impl Pool {
    pub async fn connection(&self, backend: &Backend) -> std::io::Result<Wire> {
        if let Some(wire) = self.take() {
            return Ok(wire);
        }
        // A handshake's state would otherwise count in the size of every call's task.
        Box::pin(tokio::time::timeout(limits::CONNECT_TIME, backend.connect())).await?
    }

    pub fn close_expired(&self) {
        let (mut idle, now) = (self.0.lock(), Instant::now());
        while idle.pop_front_if(|(_, expires)| *expires < now).is_some() {}
    }

    fn take(&self) -> Option<Wire> {
        self.close_expired();
        let mut idle = self.0.lock();
        std::iter::from_fn(|| idle.pop_back())
            .find_map(|(mut wire, _)| wire.is_quiet().then_some(wire))
    }

    /// Keeps the connection if its reply has arrived to the end.
    pub fn put(&self, answer: Answer) -> BackendHead {
        let mut idle = self.0.lock();
        if answer.head.keep_alive
            && answer.head.body.is_done()
            && idle.len() < limits::POOLED_CONNECTIONS
        {
            idle.push_back((answer.wire, Instant::now() + limits::POOLED_TIME));
        }
        answer.head
    }
}

impl Answer {
    /// Sends `request` once. It is never sent again, because the backend may have run it.
    pub async fn to(request: Vec<u8>, mut wire: Wire, memory: Share<'_>) -> Result<Self, Fault> {
        // A backend that refuses a long body early has still sent a reply that is worth reading.
        if let Err(Fault::TimedOut) = wire.write(&request).await {
            return Err(Fault::TimedOut);
        }
        drop((request, memory));
        let deadline = Instant::now() + limits::BACKEND_TIME;
        loop {
            let head = wire.read_head(deadline, BackendHead::parse).await?;
            if head.status >= 200 {
                return Ok(Self { head, wire });
            }
        }
    }

    pub fn is_done(&self) -> bool {
        self.head.body.is_done()
    }

    /// The part of the body that has arrived, without waiting.
    pub fn arrived(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        self.wire.take_body(&mut self.head.body, &mut data)?;
        Ok(data)
    }

    /// Discards what has reached the socket, without waiting.
    pub fn skip_arrived(&mut self) {
        if !self.is_done() && !self.wire.is_quiet() {
            self.head.keep_alive &= self.arrived().is_ok();
        }
    }

    /// Waits for more of the body. It is empty only at the end.
    pub async fn next(&mut self) -> Result<Vec<u8>, Fault> {
        let mut data = Vec::new();
        self.append_to(&mut data).await?;
        Ok(data)
    }

    pub async fn whole(&mut self) -> Result<Vec<u8>, Fault> {
        let mut body = Vec::new();
        while !self.is_done() {
            self.append_to(&mut body).await?;
            if body.len() > limits::REPLY_BYTES {
                return Err(Fault::TooLarge {
                    what: "the reply, in bytes,",
                    limit: limits::REPLY_BYTES,
                });
            }
        }
        Ok(body)
    }

    async fn append_to(&mut self, data: &mut Vec<u8>) -> Result<(), Fault> {
        self.wire.read_body(&mut self.head.body, data, Instant::now() + limits::BACKEND_TIME).await
    }
}
