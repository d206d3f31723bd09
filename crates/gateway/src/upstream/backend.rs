//! One backend: its address and key, the head of the request that it is sent, and connecting to it.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Context, ensure};
use quietmeter_budget::{Records, Tls};
use quietmeter_meter::dialect::headers::is_a_location;
use quietmeter_mux::{Client, Fields};
use quietmeter_protocol::FORWARDED_HEADERS;
use quietmeter_trust::Trust;
use rustls::ClientConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;

use super::mask::Mask;
use crate::http::{Header, RequestHead, Socket, Wire, push_header};
use crate::limits;

/// A server that paid calls go to. It has no `Debug`, because it holds the key.
#[derive(Clone)]
pub struct Backend {
    /// `host:port`.
    address: String,
    /// The `Host` header.
    authority: String,
    /// Goes before every path.
    prefix: String,
    tls: Option<(TlsConnector, ServerName<'static>)>,
    /// It speaks HTTP/2 without TLS, and so without being asked.
    pub(super) is_h2c: bool,
    key: Option<String>,
    /// `None` sends the key as a bearer token.
    key_header: Option<http::HeaderName>,
    pub(super) mask: Arc<Mask>,
}

impl Backend {
    /// `url` may end in a path that goes before each route's. A final `/v1`, as SDKs are given, is
    /// left off, since routes begin with it. HTTPS trusts the system's certificates, and
    /// uses HTTP/2 if the server offers it. `h2c` is HTTP/2 without TLS.
    pub fn new(url: &str, api_key: Option<String>) -> anyhow::Result<Self> {
        const FORM: &str =
            "the backend's URL is http://, https:// or h2c://, a host, and perhaps a path";
        let url: http::Uri = url.trim().parse().context(FORM)?;
        let (scheme, host) = url.scheme_str().zip(url.host()).context(FORM)?;
        let authority = url.authority().context(FORM)?.to_string();
        let plain = !authority.contains('@') && url.query().is_none();
        ensure!(matches!(scheme, "http" | "https" | "h2c") && plain, FORM);
        let key = api_key.map(|key| key.trim().to_owned()).filter(|key| !key.is_empty());
        ensure!(
            key.iter().flat_map(|key| key.bytes()).all(|byte| byte.is_ascii_graphic()),
            "the backend's key has a space, a line break or a character outside ASCII"
        );
        let port =
            quietmeter_protocol::port_in(&authority).context("the backend's URL is wrong")?;
        let port = port.unwrap_or(if scheme == "https" { 443 } else { 80 });
        let path = url.path().trim_end_matches('/');
        let mut backend = Self {
            address: format!("{host}:{port}"),
            authority,
            prefix: path.strip_suffix("/v1").unwrap_or(path).into(),
            tls: None,
            is_h2c: scheme == "h2c",
            mask: Mask::new(key.as_deref()).into(),
            key,
            key_header: None,
        };
        if scheme == "https" {
            let name =
                ServerName::try_from(host.trim_matches(['[', ']']).to_owned()).context(FORM)?;
            let system = rustls_native_certs::load_native_certs().certs;
            backend.tls = Some((connector(Trust::new(Vec::new(), system))?, name));
        }
        Ok(backend)
    }

    /// Sends the bare key in this header, such as Anthropic's `x-api-key`.
    pub fn with_key_header(self, name: &str) -> anyhow::Result<Self> {
        let name = name.parse().context("the backend's key header is not a header name")?;
        Ok(Self { key_header: Some(name), ..self })
    }

    pub(super) fn without_key(&self) -> Self {
        Self { key: None, ..self.clone() }
    }

    /// Trusts only the certificates in `pem`, for a backend with a private authority.
    pub fn trusting(self, pem: &str) -> anyhow::Result<Self> {
        let roots: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
        let roots = roots.ok().filter(|roots| !roots.is_empty());
        let roots = roots.context("the backend's authority is not a PEM certificate")?;
        let (_, name) = self.tls.context("only an https:// backend has a certificate to trust")?;
        Ok(Self { tls: Some((connector(Trust::new(roots, Vec::new()))?, name)), ..self })
    }

    pub(super) fn address(&self) -> &str {
        &self.address
    }

    /// What tells it from the other servers of a pool.
    pub(super) fn place(&self) -> (&str, &str) {
        (&self.address, &self.prefix)
    }

    /// Cuts each URL of this server's down to the path that a caller would ask for. The rest is of
    /// no use to a caller, and is the provider's own business.
    pub(super) fn shorten_own_urls(&self, headers: &mut [Header]) {
        for (name, value) in headers {
            if is_a_location(name) {
                *value = self.as_callers_path(value).to_vec().into();
            } else if name == "link" {
                let links = value.split_inclusive(|&byte| byte == b'<');
                *value = links.flat_map(|it| self.as_callers_path(it)).copied().collect();
            }
        }
    }

    fn as_callers_path<'a>(&self, url: &'a [u8]) -> &'a [u8] {
        let after = |text: &'a [u8], start: &str| {
            let (first, rest) = text.split_at_checked(start.len())?;
            first.eq_ignore_ascii_case(start.as_bytes()).then_some(rest)
        };
        let host = after(url, "http://").or_else(|| after(url, "https://"));
        let path = host.and_then(|host| after(host, &self.authority)).unwrap_or(url);
        let path = path.strip_prefix(self.prefix.as_bytes()).unwrap_or(path);
        if path.starts_with(b"/") { path } else { url }
    }

    fn key_field(&self) -> Option<(&str, String)> {
        let key = self.key.as_ref()?;
        Some(self.key_header.as_ref().map_or_else(
            || ("authorization", format!("Bearer {key}")),
            |name| (name.as_str(), key.clone()),
        ))
    }

    /// Gives each header of a request with a body of `length`. Nothing of the caller's is among them
    /// that the digest does not cover.
    fn headers(
        &self,
        head: &RequestHead,
        is_json: bool,
        length: usize,
        mut put: impl FnMut(&str, &[u8]),
    ) {
        // A packed reply has to be unpacked to be metered and searched for the key.
        put("accept-encoding", b"identity");
        self.key_field().inspect(|(name, value)| put(name, value.as_bytes()));
        for (name, value) in FORWARDED_HEADERS.into_iter().zip(&head.forwarded) {
            if is_json && name == "content-type" {
                // As a form or in another charset, the body would not be the one that was priced.
                put(name, b"application/json");
            } else if !value.is_empty() {
                put(name, value);
            }
        }
        let is_free = |name: &str| self.key_header.as_ref().is_none_or(|taken| taken != name);
        head.listed.iter().filter(|(name, _)| is_free(name)).for_each(|(name, it)| put(name, it));
        if length > 0 || !matches!(&*head.method, "GET" | "HEAD") {
            put("content-length", length.to_string().as_bytes());
        }
    }

    /// What goes before a body of `length` in HTTP/1.1. Nothing is to follow one that `is_last`.
    pub(super) fn head(
        &self,
        head: &RequestHead,
        is_json: bool,
        length: usize,
        is_last: bool,
        awaits_invitation: bool,
    ) -> Vec<u8> {
        let mut out = Vec::with_capacity(512 + length.min(limits::SMALL_BODY_BYTES));
        _ = write!(out, "{} {}{} HTTP/1.1\r\n", head.method, self.prefix, head.target);
        push_header(&mut out, "host", &self.authority);
        self.headers(head, is_json, length, |name, value| push_header(&mut out, name, value));
        if awaits_invitation {
            push_header(&mut out, "expect", "100-continue");
        }
        // On a line of its own and first, which is all that some servers look at.
        if is_last {
            push_header(&mut out, "connection", "close");
        }
        if head.listed.iter().any(|(name, _)| name == "te") {
            push_header(&mut out, "connection", "te");
        }
        out.extend_from_slice(b"\r\n");
        out
    }

    /// The same in HTTP/2.
    pub(super) fn fields(&self, head: &RequestHead, is_json: bool, length: usize) -> Fields {
        let mut fields = Fields::with_room();
        let mut put = |name: &str, value: &[u8]| {
            assert!(
                fields.push(name.as_bytes(), value.trim_ascii()),
                "a head was checked when it was read"
            );
        };
        put(":method", head.method.as_bytes());
        put(":scheme", if self.is_h2c { b"http" } else { b"https" });
        put(":authority", self.authority.as_bytes());
        put(":path", [&*self.prefix, &head.target].concat().as_bytes());
        self.headers(head, is_json, length, put);
        fields
    }

    /// The request that opens a WebSocket at `target`. It has nothing of the caller's but that.
    pub(super) fn handshake(&self, target: &str) -> anyhow::Result<http::Request<()>> {
        let mut request =
            format!("ws://{}{}{target}", self.authority, self.prefix).into_client_request()?;
        if let Some((name, value)) = self.key_field() {
            request.headers_mut().insert(http::HeaderName::try_from(name)?, value.try_into()?);
        }
        Ok(request)
    }

    /// A new connection in HTTP/1.1, whatever else the server speaks.
    pub(super) async fn connect_to_upgrade(&self) -> std::io::Result<Socket> {
        self.dial(&[b"http/1.1"]).await.map(|(socket, _)| socket)
    }

    /// Also says whether the server has chosen HTTP/2 from the `protocols` that TLS offers it.
    async fn dial(&self, protocols: &[&[u8]]) -> std::io::Result<(Socket, bool)> {
        let socket = quietmeter_dial::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        // A balancer forgets a connection on which a slow call is silent.
        let period = limits::KEEPALIVE_PERIOD;
        let probes = socket2::TcpKeepalive::new().with_time(period).with_interval(period);
        let probes =
            probes.with_retries((limits::BACKEND_TIME.as_secs() / period.as_secs()) as u32);
        socket2::SockRef::from(&socket).set_tcp_keepalive(&probes)?;
        let Some((tls, name)) = &self.tls else { return Ok((Socket::Left(socket), self.is_h2c)) };
        let tls = tls.with_alpn(protocols.iter().map(|it| it.to_vec()).collect());
        let tls = tls.connect(name.clone(), Records::new(socket)).await?;
        let is_shared = tls.get_ref().1.alpn_protocol() == Some(b"h2");
        Ok((Socket::Right(Tls::new(tls).into()), is_shared))
    }

    /// A new connection. One that speaks HTTP/2 runs on the current thread, and is known to be answered.
    pub(super) async fn connect(&self) -> std::io::Result<Connection> {
        let (socket, is_shared) = self.dial(&[b"h2", b"http/1.1"]).await?;
        if !is_shared {
            return Ok(Connection::Own(Wire::new(socket)));
        }
        let (client, driver) =
            quietmeter_mux::connect_narrowly(socket, limits::MULTIPLEXING, limits::OPENING_WINDOW);
        // A server that is busy with a call may answer no ping until that is done.
        client.keep_streams_through(limits::BACKEND_TIME);
        tokio::spawn(quietmeter_confine::confined_task(driver));
        client
            .greeted()
            .await
            .map_err(|_| std::io::Error::other("it does not answer in HTTP/2"))?;
        Ok(Connection::Shared(client))
    }
}

pub(super) enum Connection {
    /// HTTP/1.1, for one call at a time.
    Own(Wire),
    /// HTTP/2.
    Shared(Client),
}

fn connector(trust: Trust) -> anyhow::Result<TlsConnector> {
    let config =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(trust))
            .with_no_client_auth();
    Ok(Arc::new(config).into())
}
