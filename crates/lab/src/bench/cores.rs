//! Which cores each role of the bench's own cluster has.
//!
//! Roles that share a full machine wait for each other's threads. A gateway takes that for overload,
//! and the load falls behind its schedule.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use quietmeter::local::LocalCluster;
use quietmeter_deploy::NodeRole;

/// A large run on at least so many cores is pinned, unless it is told otherwise.
const LEAST_CORES: usize = 24;

/// So many cores for each. The load and the backend have the rest.
#[derive(Clone, Copy, Debug)]
pub struct Pinning {
    /// Gateways, store nodes and ledger nodes.
    pub provider: usize,
    pub relays: usize,
}

/// What `--pin` says.
#[derive(Clone, Copy)]
pub struct Choice(pub Option<Pinning>);

impl FromStr for Choice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let counts = text.split_once(',').and_then(|(provider, relays)| {
            Some(Pinning { provider: provider.parse().ok()?, relays: relays.parse().ok()? })
        });
        match counts.filter(|it| it.provider > 0) {
            None if text != "off" => {
                Err("write the provider's and the relays' cores, as in 12,8, or off")
            }
            counts => Ok(Self(counts)),
        }
    }
}

impl Pinning {
    /// For paced chat on a machine of so many cores. On loopback, relays also run their callers' side of TCP.
    pub fn usual(cores: usize, has_relays: bool) -> Option<Self> {
        let relays = if has_relays { cores * 5 / 16 } else { 0 };
        let is_possible = cfg!(target_os = "linux") && cores >= LEAST_CORES;
        is_possible.then_some(Self { provider: cores * 3 / 8, relays })
    }

    /// How many of all `cores` are left for the load and the backend.
    pub fn rest(self, cores: usize) -> Result<usize> {
        let rest = cores.checked_sub(self.provider.saturating_add(self.relays));
        rest.filter(|rest| *rest > 0).with_context(|| format!("--pin needs over {cores} cores"))
    }

    /// Pins the nodes, and this process with all that it starts later. Relays that have none share the load's.
    #[cfg(target_os = "linux")]
    pub fn apply(self, cluster: &mut LocalCluster) -> Result<()> {
        use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
        let allowed = sched_getaffinity(None)?;
        let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)));
        let (provider, others) = all.split_at(self.provider);
        let (relays, rest) = others.split_at(self.relays);
        let nodes = cluster.processes.iter_mut().map(|process| match process.node.role {
            NodeRole::Relay if !relays.is_empty() => (process.pid(), relays),
            NodeRole::Relay | NodeRole::Backend => (process.pid(), rest),
            _ => (process.pid(), provider),
        });
        for (process, cores) in nodes.chain([(Some(std::process::id()), rest)]) {
            let mut set = CpuSet::new();
            cores.iter().for_each(|core| set.set(*core));
            let process = process.context("a node has ended")?;
            for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
                let id = Pid::from_raw(thread?.file_name().to_string_lossy().parse()?);
                let outcome = sched_setaffinity(id, &set);
                ensure!(matches!(outcome, Ok(()) | Err(rustix::io::Errno::SRCH)), "{outcome:?}");
            }
        }
        Ok(())
    }

    #[cfg(not(target_os = "linux"))]
    pub fn apply(self, _: &mut LocalCluster) -> Result<()> {
        anyhow::bail!("--pin needs Linux")
    }
}
