//! A node's `/metrics`, for what `status` cannot tell from its readiness.

use futures_util::future::join_all;
use quietmeter_deploy::{Node, Topology};

use super::status::PATIENCE;
use crate::fetch;

/// The text is empty if the node did not answer.
pub struct Page<'a> {
    pub node: &'a Node,
    pub text: String,
}

impl<'a> Page<'a> {
    /// One for each node.
    pub async fn of_all(topology: &'a Topology) -> Vec<Self> {
        Self::of(topology.nodes.iter()).await
    }

    pub async fn of(nodes: impl Iterator<Item = &'a Node>) -> Vec<Self> {
        let page = async |node| Self { node, text: fetch_text(node).await.unwrap_or_default() };
        join_all(nodes.map(page)).await
    }

    /// The value of a metric that has no labels.
    pub fn figure(&self, name: &str) -> Option<f64> {
        self.text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }
}

async fn fetch_text(node: &Node) -> Option<String> {
    let url = format!("http://{}/metrics", node.admin);
    let reply = tokio::time::timeout(PATIENCE, fetch::get(&url)).await.ok()?.ok()?;
    String::from_utf8(reply.into_body().into()).ok()
}
