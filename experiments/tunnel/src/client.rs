//! One kept connection, and the ways of making a call over it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Request;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use quietmeter_lab::CHAT;
use quietmeter_protocol::{RefundTicket, api};
use quietmeter_seal::{Part, SealingKey};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

/// The time to the first byte, and the refund ticket if the call was paid.
pub type Outcome = (Duration, Option<RefundTicket>);

#[derive(Clone)]
pub enum Design {
    /// No Quietmeter, or an app in front of `wallet serve`.
    Plain,
    Sealed(SealingKey),
    Tunnel(TlsConnector),
}

pub enum Client {
    Plain(http1::SendRequest<Full<Bytes>>, String),
    Shared(h2::client::SendRequest<Bytes>, Design),
}

pub fn connector(trusted: &CertificateDer<'static>, protocol: &str) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    roots.add(trusted.clone())?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
    let mut config = config.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![protocol.into()];
    Ok(Arc::new(config).into())
}

impl Client {
    pub async fn connect(url: &str, design: Design, outer: &TlsConnector) -> Result<Self> {
        let address = url.split_once("//").context("no URL")?.1;
        let socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        if let Design::Plain = design {
            return Ok(Self::Plain(http1_over(socket).await?, address.into()));
        }
        let socket = outer.connect("localhost".try_into()?, socket).await?;
        let (sender, connection) = h2::client::handshake(socket).await?;
        tokio::spawn(connection);
        Ok(Self::Shared(sender, design))
    }

    pub async fn call(&mut self, authorization: &str, body: &str) -> Result<Outcome> {
        let headers = [
            ("authorization", authorization),
            ("content-type", "application/json"),
            ("te", "trailers"),
        ];
        let began = Instant::now();
        match self {
            Self::Plain(sender, host) => post(sender, host, &headers, body, began).await,
            Self::Shared(sender, Design::Tunnel(inner)) => {
                let connect = Request::connect("gateway:443").body(())?;
                let (reply, upload) = sender.send_request(connect, false)?;
                let (near, far) = tokio::io::duplex(64 << 10);
                // The hello leaves with the CONNECT, which saves this design a round trip.
                let from = async { Ok(reply.await?.into_body()) };
                tokio::spawn(crate::proxy::splice(from, upload, far));
                let socket = inner.connect("localhost".try_into()?, near).await?;
                post(&mut http1_over(socket).await?, "gateway", &headers, body, began).await
            }
            Self::Shared(sender, Design::Sealed(key)) => {
                let headers = headers.map(|(name, value)| (name, value.as_bytes()));
                let (sealed, mut reader) = key.seal("POST", CHAT, headers, body.as_bytes());
                let request = Request::post(format!("https://relay{}", api::SEALED_PATH));
                let request = request.header("content-type", api::SEALED_REQUEST_TYPE).body(())?;
                let (reply, mut upload) = sender.send_request(request, false)?;
                upload.send_data(sealed.into(), true)?;
                let (head, mut reply) = reply.await?.into_parts();
                ensure!(head.status == 200, "the relay answered {}", head.status);
                let (mut parts, mut first) = (Vec::new(), None);
                while let Some(piece) = reply.data().await.transpose()? {
                    reply.flow_control().release_capacity(piece.len())?;
                    parts.extend(reader.feed(&piece)?);
                    first = first.or((!parts.is_empty()).then(|| began.elapsed()));
                }
                parts.extend(reader.finish()?);
                ensure!(matches!(parts[0], Part::Head { status: 200, .. }), "the call was refused");
                let fields = parts.into_iter().flat_map(|part| match part {
                    Part::Head { headers: fields, .. } | Part::End { trailers: fields } => fields,
                    Part::Body(_) => Vec::new(),
                });
                let mut tickets = fields.filter(|(name, _)| name == api::REFUND_HEADER);
                let ticket = String::from_utf8(tickets.next().context("no ticket")?.1)?.parse()?;
                Ok((first.unwrap_or(began.elapsed()), Some(ticket)))
            }
            Self::Shared(_, Design::Plain) => unreachable!("it has a connection of its own kind"),
        }
    }
}

async fn http1_over(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<http1::SendRequest<Full<Bytes>>> {
    let (sender, connection) = http1::handshake(TokioIo::new(socket)).await?;
    tokio::spawn(connection);
    Ok(sender)
}

async fn post(
    sender: &mut http1::SendRequest<Full<Bytes>>,
    host: &str,
    headers: &[(&str, &str)],
    body: &str,
    began: Instant,
) -> Result<Outcome> {
    let mut request = Request::post(CHAT).header("host", host);
    for (name, value) in headers {
        request = request.header(*name, *value);
    }
    sender.ready().await?;
    let (head, reply) =
        sender.send_request(request.body(body.to_owned().into())?).await?.into_parts();
    let first = began.elapsed();
    ensure!(head.status == 200, "the call got {}", head.status);
    let reply = reply.collect().await?;
    let ticket = reply.trailers().unwrap_or(&head.headers).get(api::REFUND_HEADER);
    Ok((first, ticket.map(|ticket| anyhow::Ok(ticket.to_str()?.parse()?)).transpose()?))
}
