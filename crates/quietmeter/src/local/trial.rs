//! What the demo, the lab and the tests all do with a local cluster.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quietmeter_deploy::NodeRole;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{RefundTicket, Spend};
use serde_json::{Value, json};

use super::{LocalCluster, POLL};
use crate::fetch;

pub const CHAT: &str = "/v1/chat/completions";
const PATIENCE: Duration = Duration::from_secs(120);

/// The body of a chat request to the simulated model.
pub fn chat(prompt: &str, max_tokens: u32) -> String {
    let messages = [json!({ "role": "user", "content": prompt })];
    json!({ "model": "sim", "max_tokens": max_tokens, "messages": messages }).to_string()
}

/// Asks until `probe` has a value. It gives up at an error, or after two minutes.
pub async fn eventually<T>(
    what: &str,
    mut probe: impl AsyncFnMut() -> Result<Option<T>>,
) -> Result<T> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(value) = probe().await? {
            return Ok(value);
        }
        ensure!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(POLL).await;
    }
}

impl LocalCluster {
    /// Sends a chat spend to a gateway until it is past every retryable refusal, and returns the
    /// ticket that it is given, whether the call ran now or before.
    pub async fn settle(&self, gateway: &str, spend: &Spend, body: &str) -> Result<RefundTicket> {
        let url = format!("{gateway}{CHAT}");
        let reply = eventually("the spend is settled", async || {
            let reply = fetch::pay(&url, spend, body).await?;
            Ok((!fetch::refusal(&reply).is_some_and(Code::retryable)).then_some(reply))
        })
        .await?;
        fetch::ticket(&reply).with_context(|| String::from_utf8_lossy(reply.body()).into_owned())
    }

    /// How often the simulated backend has run requests whose prompt has `[sim mark=MARK]`.
    pub async fn runs(&self, mark: &str) -> Result<u64> {
        self.count(&format!("?mark={mark}")).await
    }

    /// How many requests the simulated backend has run in all.
    pub async fn all_runs(&self) -> Result<u64> {
        self.count("").await
    }

    /// One figure from a node's `/metrics`. `name` includes any labels.
    pub async fn metric(&self, node: &str, name: &str) -> Result<f64> {
        let mut nodes = self.operator.cluster.topology.nodes.iter();
        let admin = &nodes.find(|it| *it.name == *node).context("no such node")?.admin;
        let reply = fetch::get(&format!("http://{admin}/metrics")).await?;
        let mut lines = std::str::from_utf8(reply.body())?.lines();
        let figure = lines.find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        Ok(figure.with_context(|| format!("{node} shows no {name}"))?.parse()?)
    }

    async fn count(&self, query: &str) -> Result<u64> {
        let backend = &self.urls(NodeRole::Backend)[0];
        let reply = fetch::get(&format!("{backend}/sim/calls{query}")).await?;
        serde_json::from_slice::<Value>(reply.body())?["calls"].as_u64().context("no count")
    }
}
