//! The topology against the ledger's own record of who serves. Where they differ, the ledger's counts.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use quietmeter_deploy::{NodeRole, Topology};
use quietmeter_ledger_client::Status as Reported;
use quietmeter_shardmap::{Concern, Duty, Severity};

use super::status::{degraded, some_of};

/// How a name can differ, and what to do.
type Difference = (&'static str, Severity, &'static str);

const UNLISTED: Difference = (
    "in service, and not in the topology",
    Severity::Degraded,
    "List each again, or run `quietmeter node drain` for it. Restart no other node before that.",
);
const UNDRAINED: Difference = (
    "never drained, and not in the topology",
    Severity::Note,
    "Run `quietmeter node drain` for each, or a restored ledger will wait for it.",
);
const NO_MEMBER: Difference = (
    "not a member of the ledger",
    Severity::Note,
    "If it was drained, stop it and delete it from the topology. If it is new, run `quietmeter node add`.",
);
const MOVED: Difference = (
    "at another address in the shard map",
    Severity::Degraded,
    "Gateways dial the old one. Once the node listens at the new, run `quietmeter node add` for it.",
);
const OTHER_REGION: Difference = (
    "in another region in the shard map",
    Severity::Degraded,
    "Seats are placed by the old one. Put that back, and replace the node by one with a new name.",
);

pub fn is_member(reported: &Reported, name: &str) -> bool {
    reported.members.iter().any(|member| member.name == name)
}

pub fn concerns(topology: &Topology, reported: &Reported) -> Vec<Concern> {
    let listed = |name: &str, role| topology.node(name).ok().filter(|node| node.role == role);
    let mut groups = BTreeMap::<Difference, Vec<&str>>::new();
    let mut add = |difference, name| groups.entry(difference).or_default().push(name);
    for member in reported.members.iter().filter(|it| listed(&it.name, NodeRole::Ledger).is_none())
    {
        add(UNLISTED, &*member.name);
    }
    for node in topology.with_role(NodeRole::Ledger).filter(|it| !is_member(reported, &it.name)) {
        add(NO_MEMBER, &node.name);
    }
    for ((_, known), seats) in reported.map.nodes().zip(reported.map.loads()) {
        let difference = match listed(&known.spec.name, NodeRole::Store).map(|node| node.spec()) {
            _ if seats == 0 && known.duty == Duty::Draining => continue,
            None if seats == 0 => UNDRAINED,
            None => UNLISTED,
            Some(typed) if typed.region != known.spec.region => OTHER_REGION,
            Some(typed) if typed.address != known.spec.address => MOVED,
            Some(_) => continue,
        };
        add(difference, &known.spec.name);
    }
    let describe = |((what, severity, advice), names): (Difference, Vec<&str>)| Concern {
        severity,
        problem: format!("{what}: {}", some_of(&names)),
        advice: advice.into(),
    };
    let mut concerns: Vec<_> = groups.into_iter().map(describe).collect();
    if let few @ ..3 = reported.members.len() {
        let problem = format!("the ledger has too few members to lose one: {few}");
        concerns
            .push(degraded(problem, "Start a ledger node, and run `quietmeter node add` for it."));
    }
    concerns
}

/// The role of a node that the topology no longer lists.
pub fn role_of(reported: &Reported, name: &str) -> Result<NodeRole> {
    if is_member(reported, name) {
        return Ok(NodeRole::Ledger);
    }
    let known = reported.map.node_named(name).map(|_| NodeRole::Store);
    known.with_context(|| format!("neither the topology nor the ledger has a node named {name:?}"))
}
