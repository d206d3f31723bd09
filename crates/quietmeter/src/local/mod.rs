//! A whole cluster on loopback, one process for each node.

mod child;
mod ports;
mod prices;
mod shape;
mod signals;
mod trial;
pub(crate) mod web_wallet;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use quietmeter_deploy::{Cluster, NodeRole, Trapdoor, files};
pub use rustix::process::Signal;
use serde_json::json;

use crate::operator::{Operator, Status};
pub use child::{NodeProcess, Program};
pub use ports::reserve as reserve_ports;
pub use prices::{Server, reprice};
pub use shape::Shape;
pub(crate) use shape::grow;
pub use signals::signal;
pub use trial::{CHAT, chat, eventually};

const POLL: Duration = Duration::from_millis(50);
/// Generous, for hundreds of nodes on a small, busy machine.
const HEALTHY_WITHIN: Duration = Duration::from_secs(180);
/// How long each role gets to drain before it is killed.
const STOP_WITHIN: Duration = Duration::from_secs(3);

/// Dropping it kills every node.
pub struct LocalCluster {
    pub operator: Operator,
    pub processes: Vec<NodeProcess>,
    program: Program,
}

impl LocalCluster {
    /// Provisions the topology in `directory` and starts its nodes.
    pub fn launch(directory: &Path, program: Program) -> Result<Self> {
        Cluster::provision(directory, Trapdoor::of_test_run().as_ref())?;
        let mut cluster = Self { operator: Operator::open(directory)?, processes: vec![], program };
        cluster.start_new_nodes()?;
        Ok(cluster)
    }

    /// Founds the cluster if it is new, and returns once calls can be paid.
    pub async fn until_serving(&mut self) -> Result<()> {
        let operator = self.operator.clone();
        let serving = async {
            let ledger = operator.ledger.clone().with_patience(HEALTHY_WITHIN);
            Operator { ledger, ..operator.clone() }.found().await?;
            // Somebody else's backend may be started later.
            let has_own_backend =
                operator.cluster.topology.with_role(NodeRole::Backend).count() > 0;
            until(&operator, |it| if has_own_backend { it.healthy } else { it.is_healthy_itself })
                .await
        };
        let failure = async {
            loop {
                for process in &mut self.processes {
                    if process.has_exited() {
                        let (name, line) = (&process.node.name, process.last_log_line());
                        bail!("{name} did not start ({}): {line}", process.log.display());
                    }
                }
                tokio::time::sleep(POLL).await;
            }
        };
        tokio::select! { outcome = serving => outcome, outcome = failure => outcome }
    }

    pub async fn until_healthy(&self) -> Result<()> {
        until(&self.operator, |status| status.healthy).await.with_context(|| {
            let last = |it: &NodeProcess| format!("{}: {}", it.node.name, it.last_log_line());
            let lines: Vec<_> = self.processes.iter().map(last).collect();
            format!("the nodes last logged:\n{}", lines.join("\n"))
        })
    }

    pub fn process(&mut self, name: &str) -> &mut NodeProcess {
        let process = self.processes.iter_mut().find(|process| *process.node.name == *name);
        process.unwrap_or_else(|| panic!("no node is named {name}"))
    }

    pub fn urls(&self, role: NodeRole) -> Vec<String> {
        self.operator.cluster.topology.with_role(role).map(|node| node.url()).collect()
    }

    /// Puts one more node into the topology and starts it. Returns its name, for `node add`.
    pub fn grow(&mut self, role: NodeRole) -> Result<String> {
        self.grow_in(role, None)
    }

    /// Likewise, in the region of this number and not the next in turn.
    pub fn grow_in(&mut self, role: NodeRole, region: Option<usize>) -> Result<String> {
        let Cluster { directory, mut topology, .. } = self.operator.cluster.clone();
        let name = shape::grow(&mut topology, &directory, role, region)?;
        topology.write(&Cluster::topology_path(&directory))?;
        Cluster::provision(&directory, None)?;
        self.operator = Operator::open(&directory)?;
        self.start_new_nodes()?;
        Ok(name)
    }

    /// Stops gateways and relays first, while the store can still settle their calls.
    pub async fn stop(mut self) {
        use NodeRole::{Backend, Billing, Gateway, Ledger, Relay, Store};
        for roles in [&[Gateway, Relay, Billing][..], &[Backend, Store, Ledger]] {
            let stopping = self.processes.iter_mut().filter(|it| roles.contains(&it.node.role));
            let mut stopping: Vec<_> = stopping.collect();
            for process in &mut stopping {
                process.signal(Signal::TERM);
                process.signal(Signal::CONT);
            }
            let deadline = Instant::now() + STOP_WITHIN;
            while Instant::now() < deadline && stopping.iter_mut().any(|it| it.pid().is_some()) {
                tokio::time::sleep(POLL).await;
            }
        }
    }

    fn start_new_nodes(&mut self) -> Result<()> {
        let cluster = &self.operator.cluster;
        for node in &cluster.topology.nodes[self.processes.len()..] {
            let mut process = NodeProcess::new(cluster, node, &self.program)?;
            process.start()?;
            self.processes.push(process);
        }
        let describe = |process: &mut NodeProcess| {
            let pid = process.pid();
            let NodeProcess { node, data_dir, log, argv, .. } = process;
            json!({
                "name": node.name, "role": node.role, "region": node.region, "pid": pid,
                "url": node.url(), "admin_url": format!("http://{}", node.admin),
                "data_dir": data_dir, "log": log, "argv": argv,
            })
        };
        let nodes: Vec<_> = self.processes.iter_mut().map(describe).collect();
        let listing = json!({ "deployment": cluster.deployment.id(), "nodes": nodes });
        files::write(&cluster.directory.join("cluster.json"), format!("{listing:#}\n"))
    }
}

async fn until(operator: &Operator, is_healthy: impl Fn(&Status) -> bool) -> Result<()> {
    let deadline = Instant::now() + HEALTHY_WITHIN;
    loop {
        let status = operator.status().await;
        if is_healthy(&status) {
            return Ok(());
        }
        if Instant::now() > deadline {
            bail!("the cluster did not become healthy: {status}");
        }
        tokio::time::sleep(POLL).await;
    }
}
