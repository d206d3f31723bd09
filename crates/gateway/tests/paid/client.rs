//! A caller built on hyper, which shares no code with the gateway's HTTP.

use std::sync::Arc;

use bytes::Bytes;
use http::HeaderMap;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::rt::TokioIo;
use quietmeter_protocol::api::{REFUND_COMMENT, REFUND_HEADER};
use quietmeter_protocol::{RefundTicket, Spend};
use serde_json::{Value, json};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::rig::{Node, soon};

pub const CHAT: &str = "/v1/chat/completions";

#[derive(Clone)]
pub struct Call {
    pub method: &'static str,
    pub target: String,
    pub headers: Vec<(&'static str, String)>,
    pub body: String,
}

#[derive(Debug)]
pub struct Reply {
    pub status: u16,
    pub headers: HeaderMap,
    pub trailers: HeaderMap,
    pub body: String,
}

impl Call {
    pub fn get(target: &str) -> Self {
        Self { method: "GET", ..Self::post(target, "") }
    }

    pub fn post(target: &str, body: impl ToString) -> Self {
        Self { method: "POST", target: target.into(), headers: Vec::new(), body: body.to_string() }
    }

    /// A request that every model API of the simulated backend understands.
    pub fn model(target: &str, prompt: &str, stream: bool) -> Self {
        Self::post(
            target,
            json!({"model": "sim", "input": prompt, "max_tokens": 100, "stream": stream}),
        )
    }

    pub fn chat(prompt: &str) -> Self {
        Self::model(CHAT, prompt, false)
    }

    pub fn with(mut self, name: &'static str, value: &str) -> Self {
        self.headers.retain(|(other, _)| *other != name);
        self.headers.push((name, value.into()));
        self
    }

    pub fn spending(self, spend: &Spend) -> Self {
        self.with("authorization", &spend.to_authorization())
    }

    pub fn value(&self, name: &str) -> &str {
        self.headers.iter().find(|(other, _)| *other == name).map_or("", |(_, value)| value)
    }

    pub fn spend(&self) -> Spend {
        Spend::from_authorization(self.value("authorization").as_bytes()).unwrap().unwrap()
    }

    pub async fn to(&self, node: &Node) -> Reply {
        Reply::read(self.begin(node).await).await
    }

    /// Dropping the result hangs up.
    pub async fn begin(&self, node: &Node) -> http::Response<Incoming> {
        self.over(TcpStream::connect(&node.address).await.unwrap()).await
    }

    pub async fn over(
        &self,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> http::Response<Incoming> {
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(socket)).await.unwrap();
        tokio::spawn(connection);
        let request = http::Request::builder().method(self.method).uri(&self.target);
        let request = self
            .headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, value));
        let request = request.body(Full::new(Bytes::from(self.body.clone()))).unwrap();
        soon(sender.send_request(request)).await.unwrap()
    }

    /// The request line and the headers, with no framing and no blank line.
    pub fn head(&self) -> String {
        let headers: String =
            self.headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        format!("{} {} HTTP/1.1\r\n{headers}", self.method, self.target)
    }

    pub fn bytes(&self) -> String {
        format!("{}content-length: {}\r\n\r\n{}", self.head(), self.body.len(), self.body)
    }
}

impl Reply {
    pub async fn read(response: http::Response<Incoming>) -> Self {
        let (head, body) = response.into_parts();
        let body = soon(body.collect()).await.unwrap();
        let trailers = body.trailers().cloned().unwrap_or_default();
        let body = String::from_utf8_lossy(&body.to_bytes()).into();
        Self { status: head.status.as_u16(), headers: head.headers, trailers, body }
    }

    pub fn json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }

    /// The status and the code of a refusal, such as `400 invalid_spend`.
    pub fn refusal(&self) -> String {
        let error = &self.json()["error"];
        assert_eq!(
            error["retryable"] == true,
            self.headers.contains_key("retry-after"),
            "{self:?}"
        );
        format!("{} {}", self.status, error["code"].as_str().unwrap_or("-"))
    }

    pub fn ticket(&self) -> Option<RefundTicket> {
        let field = self.headers.get(REFUND_HEADER).or(self.trailers.get(REFUND_HEADER));
        let comment = || self.body.lines().find_map(|line| line.strip_prefix(REFUND_COMMENT));
        Some(field.map(|value| value.to_str().unwrap()).or_else(comment)?.parse().unwrap())
    }

    pub fn body_without_ticket(&self) -> String {
        self.body.split_inclusive('\n').filter(|line| !line.starts_with(": quietmeter-")).collect()
    }
}

/// Trusts only this certificate, which is for `localhost`.
pub async fn connect_with_tls(node: &Node, trusted: &rcgen::Certificate) -> TlsStream<TcpStream> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(trusted.der().clone()).unwrap();
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let config = rustls::ClientConfig::builder_with_provider(provider.into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();
    let socket = TcpStream::connect(&node.address).await.unwrap();
    let connector = TlsConnector::from(Arc::new(config));
    connector.connect("localhost".try_into().unwrap(), socket).await.unwrap()
}

pub async fn send_raw(node: &Node, bytes: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&node.address).await.unwrap();
    socket.write_all(bytes.as_bytes()).await.unwrap();
    socket
}

/// Everything that `node` sends in answer to these bytes, up to its closing the connection.
pub async fn raw(node: &Node, bytes: &str) -> String {
    let mut answer = String::new();
    soon(send_raw(node, bytes).await.read_to_string(&mut answer)).await.unwrap();
    answer
}

pub async fn read_until(socket: &mut (impl AsyncRead + Unpin), wanted: &str) -> String {
    let mut seen = Vec::new();
    while !seen.ends_with(wanted.as_bytes()) {
        seen.push(soon(socket.read_u8()).await.unwrap());
    }
    String::from_utf8(seen).unwrap()
}
