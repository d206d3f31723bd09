//! One POST of JSON, on a connection of its own.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use http::{Request, Uri, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::rt::TokioIo;
use quietmeter_trust::Trust;
use rustls::ClientConfig;
use serde_json::Value;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::either::Either;
use tokio_util::task::AbortOnDropHandle;

use crate::limits;

pub fn trusting_the_system() -> Arc<ClientConfig> {
    let trust = Trust::new(Vec::new(), rustls_native_certs::load_native_certs().certs);
    ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has them")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(trust))
        .with_no_client_auth()
        .into()
}

async fn connect(
    url: &Uri,
    tls: Arc<ClientConfig>,
) -> Result<Either<TlsStream<TcpStream>, TcpStream>> {
    let (authority, is_secure) =
        (url.authority().context("no host")?, url.scheme_str() == Some("https"));
    let host = authority.host().trim_matches(['[', ']']);
    let port = authority.port_u16().unwrap_or(if is_secure { 443 } else { 80 });
    let socket = quietmeter_dial::connect((host, port)).await?;
    socket.set_nodelay(true)?;
    Ok(match is_secure {
        true => Either::Left(
            TlsConnector::from(tls).connect(host.to_owned().try_into()?, socket).await?,
        ),
        false => Either::Right(socket),
    })
}

async fn in_time<T>(exchange: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::time::timeout(limits::ANSWER_TIME, exchange)
        .await
        .context("it gave no answer in time")?
}

/// Only connects.
pub async fn reach(url: &str, tls: Arc<ClientConfig>) -> Result<()> {
    in_time(connect(&url.parse()?, tls)).await.map(drop)
}

/// The answer's JSON, whatever its status. No error quotes `url`, whose path may hold a key.
pub async fn post(url: &str, tls: Arc<ClientConfig>, body: &Value) -> Result<Value> {
    let exchange = async {
        let url: Uri = url.parse()?;
        let (stream, authority) = (connect(&url, tls).await?, url.authority().context("no host")?);
        let (mut sender, driver) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let _driver = AbortOnDropHandle::new(tokio::spawn(driver));
        let query = url.query().map_or(String::new(), |query| format!("?{query}"));
        let request = Request::post(format!("{}{query}", url.path()))
            .header(header::HOST, authority.as_str())
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, "quietmeter")
            .body(Full::new(Bytes::from(body.to_string())))?;
        let (head, body) = sender.send_request(request).await?.into_parts();
        let body =
            Limited::new(body, limits::ANSWER_BYTES).collect().await.map_err(|it| anyhow!(it))?;
        serde_json::from_slice(&body.to_bytes())
            .map_err(|_| anyhow!("it answered {}, with no JSON", head.status))
    };
    in_time(exchange).await
}
