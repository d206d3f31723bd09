//! The servers' and relays' CPU time during a run, read from their metrics.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use quietmeter::fetch;
use quietmeter_deploy::{Node, NodeRole, Topology};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

const SCRAPE_WITHIN: Duration = Duration::from_secs(8);

#[derive(Default, Serialize, Deserialize)]
pub struct Cpu {
    pub seconds: BTreeMap<NodeRole, f64>,
    /// Nodes that were down or restarted.
    pub unread_nodes: usize,
    /// What the gateways charged for meanwhile, whoever sent it.
    #[serde(default)]
    pub calls: f64,
    /// The most of those at one gateway.
    #[serde(default)]
    pub most_calls: f64,
}

impl Cpu {
    pub async fn between(topology: &Topology, start: Instant, end: Instant) -> Self {
        let is_server = |node: &&Node| node.role != NodeRole::Backend;
        let servers = topology.nodes.iter().filter(is_server);
        let used = join_all(servers.map(async |node| {
            sleep_until(start).await;
            let (before, first_read) = (read(node).await?, Instant::now());
            sleep_until(end).await;
            let after = read(node).await?;
            // Far nodes answer late, and not equally late both times.
            let scale = (end - start).div_duration_f64(first_read.elapsed());
            let [seconds, calls] = [0, 1].map(|at| (after[at] - before[at]) * scale);
            (seconds >= 0.0 && calls >= 0.0).then_some((node.role, seconds, calls))
        }));
        let mut cpu = Self::default();
        for node in used.await {
            match node {
                Some((role, seconds, calls)) => {
                    *cpu.seconds.entry(role).or_default() += seconds;
                    cpu.calls += calls;
                    cpu.most_calls = cpu.most_calls.max(calls);
                }
                None => cpu.unread_nodes += 1,
            }
        }
        cpu
    }
}

/// CPU seconds and charged calls since the node started.
async fn read(node: &Node) -> Option<[f64; 2]> {
    let url = format!("http://{}/metrics", node.admin);
    let reply = tokio::time::timeout(SCRAPE_WITHIN, fetch::get(&url)).await.ok()?.ok()?;
    let text = std::str::from_utf8(reply.body()).ok()?;
    let figures = |name| {
        let lines = text.lines().filter(move |line| line.starts_with(name));
        lines.filter_map(|line| line.rsplit_once(' ')?.1.parse::<f64>().ok())
    };
    let seconds = figures("process_cpu_seconds_total ").next()?;
    Some([seconds, figures("quietmeter_gateway_calls_total{").sum()])
}
