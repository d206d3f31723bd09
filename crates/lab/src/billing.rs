//! A billing system's side of the ledger's HTTPS interface.

use anyhow::{Context, Result};
use bytes::Bytes;
use http::{Request, StatusCode, header};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use quietmeter_deploy::Cluster;
use quietmeter_ledger_client::Deposit;
use quietmeter_transport::{Credentials, Role};
use serde_json::{Value, json};
use tokio::net::TcpStream;

pub struct Billing {
    pub credentials: Credentials,
    address: String,
}

impl Billing {
    /// For the ledger node with this name.
    pub fn at(cluster: &Cluster, node: &str) -> Result<Self> {
        let address = cluster.topology.node(node)?.billing.as_ref().context("no billing port")?;
        Ok(Self { credentials: cluster.credentials(Role::Billing)?, address: address.to_string() })
    }

    /// The body of a request for these deposits.
    pub fn body(deposits: &[Deposit]) -> String {
        let item = |it: &Deposit| json!({ "code": it.code.to_string(), "nano_dollars": it.amount });
        json!({ "deposits": deposits.iter().map(item).collect::<Vec<_>>() }).to_string()
    }

    /// One request on a connection of its own.
    pub async fn post(&self, path: &str, body: String) -> Result<(StatusCode, Value)> {
        let socket = TcpStream::connect(&self.address).await?;
        let connector = tokio_rustls::TlsConnector::from(self.credentials.client());
        let host = self.address.rsplit_once(':').context("no port")?.0.trim_matches(['[', ']']);
        let stream = connector.connect(host.to_owned().try_into()?, socket).await?;
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let request = Request::post(path).header(header::HOST, &self.address);
        let reply = sender.send_request(request.body(Full::new(Bytes::from(body)))?).await?;
        Ok((reply.status(), serde_json::from_slice(&reply.collect().await?.to_bytes())?))
    }
}
