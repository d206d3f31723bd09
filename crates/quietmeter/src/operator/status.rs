//! What every node says of itself, beside what the ledger says of the shards.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures_util::future::join_all;
use quietmeter_deploy::{Name, Node, NodeRole};
use quietmeter_ledger_client::{Pause, Phase, Presences, Status as Reported, Wait};
use quietmeter_protocol::{Chain, DeploymentId, Epoch, Generation, Height, Root, Scheme};
use quietmeter_shardmap::{Concern, Duty, Severity};
use serde::Serialize;

use super::page::Page;
use super::revoke::Unaware;
use super::{HomeStatus, Operator, gateways, lag, members, payments, unmasked, upkeep};
use crate::fetch;

pub(super) const PATIENCE: Duration = Duration::from_secs(3);
/// A line names this many nodes and counts the rest.
const MOST_NAMES: usize = 8;
const LEAVING: &str = "quietmeter_store_shards_leaving";

/// The fields that come from the ledger are empty while it has no majority.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// Every node is up and caught up.
    pub healthy: bool,
    /// It is healthy, or only a backend, the chain or the facilitator is not.
    #[serde(skip)]
    pub is_healthy_itself: bool,
    pub deployment: DeploymentId,
    pub epoch: Option<Epoch>,
    /// Of the refund key.
    pub generation: Option<Generation>,
    /// The epoch with which the next generation begins, if one has been set.
    pub next_switch: Option<Epoch>,
    pub height: Option<Height>,
    pub root: Option<Root>,
    pub deposits: Option<u64>,
    pub shards: Option<Shards>,
    /// Those that have not closed.
    pub homes: Vec<HomeStatus>,
    /// Worst first.
    pub attention: Vec<Concern>,
    pub nodes: Vec<NodeStatus>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Shards {
    pub count: u32,
    pub replicas: usize,
    /// The lowest of any shard. Earlier epochs are pruned everywhere.
    pub horizon: Epoch,
}

#[derive(Clone, Debug, Serialize)]
pub struct NodeStatus {
    pub name: Name,
    pub role: NodeRole,
    pub region: Name,
    pub state: NodeState,
    /// How many shards a store node holds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shards: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Ready,
    /// Running, but catching up or stopping.
    NotReady,
    Down,
    /// A store node that holds no shard any more, or a ledger node that is no member. It may be off.
    Drained,
}

impl NodeState {
    pub async fn probe(node: &Node) -> Self {
        let url = format!("http://{}/readyz", node.admin);
        match tokio::time::timeout(PATIENCE, fetch::get(&url)).await {
            Ok(Ok(reply)) if reply.status().is_success() => Self::Ready,
            Ok(Ok(_)) => Self::NotReady,
            _ => Self::Down,
        }
    }
}

impl Operator {
    /// Works with any part of the cluster down.
    pub async fn status(&self) -> Status {
        let (topology, ledger) =
            (&self.cluster.topology, self.ledger.clone().with_patience(PATIENCE));
        let states = join_all(topology.nodes.iter().map(NodeState::probe));
        let nothing = Chain::default();
        let (states, phases, reported, pages, chain, wait, reissued) = tokio::join!(
            states,
            ledger.phases(),
            ledger.status(),
            Page::of_all(topology),
            ledger.offer_notices(&nothing),
            ledger.wait_for_keepers(),
            ledger.reissued()
        );
        // A ledger that serves may only be far away.
        let serves = phases.iter().any(|(_, phase)| phase.as_ref().is_ok_and(Phase::is_serving));
        let (reported, chain, wait) = match reported {
            Err(_) if serves => {
                tokio::join!(
                    self.ledger.status(),
                    self.ledger.offer_notices(&nothing),
                    self.ledger.wait_for_keepers()
                )
            }
            reported => (reported, chain, wait),
        };
        let mut attention = [
            gateways::concerns(&pages),
            payments::concerns(&pages),
            upkeep::concerns(&pages, self.has_seen_audit_fail()),
        ]
        .concat();
        attention.extend(self.certificate_concerns(&pages, &reissued).unwrap_or_else(|error| {
            vec![note(format!("{error:#}"), "Until that is mended, certificates go unchecked.")]
        }));
        let reported = reported.map_err(|error| attention.push(self.ledger_down(&error))).ok();
        attention.extend(wait.ok().flatten().map(|Wait { problem, advice }| Concern {
            severity: Severity::Refusing,
            problem,
            advice,
        }));
        let counts = |name: &str| reported.as_ref().is_none_or(|it| members::is_member(it, name));
        for (name, phase) in phases.into_iter().filter(|(name, _)| counts(name)) {
            if let Some(phase) = phase.ok().filter(|phase| !phase.is_serving()) {
                attention.push(degraded(format!("{name}: {phase}"), ledger_advice(&phase)));
            }
        }

        let map = reported.as_ref().map(|reported| &reported.map);
        let nodes = pages.iter().zip(states);
        let nodes: Vec<_> =
            nodes.map(|(page, state)| NodeStatus::new(page, state, reported.as_ref())).collect();
        attention.extend(former_shards(&pages));
        attention.extend(node_concerns(&nodes, map.is_some()));
        attention.extend(reported.iter().flat_map(|reported| reported.concerns()));
        attention.extend(reported.iter().flat_map(|it| members::concerns(topology, it)));
        if reported.is_some()
            && ledger.payouts().await.is_ok_and(|it| it.pause == Some(Pause::Restored))
        {
            attention.push(note(
                "payouts are paused since the keepers' lists were lost, and the newest deposits may be missing too".into(),
                "If the ledger was restored, follow \"If deposits are lost\" in docs/recover.md before you resume.",
            ));
        }
        let head = reported.as_ref().map(|reported| reported.head);
        let (unaware, processes, lagging) =
            tokio::join!(self.unaware_stores(map), ledger.gateway_processes(), async {
                lag::concern(&pages, head?).await
            });
        let unaware = unaware.problem(Unaware::ANY);
        attention.extend(unaware.map(|it| degraded(it, &format!("{}.", Unaware::ADVICE))));
        attention.extend(lagging);
        attention.extend(clones(&processes));
        let notices = chain.ok().and_then(|chain| chain.verify(&self.cluster.deployment).ok());
        attention.extend(
            notices.as_ref().and_then(|it| super::rotate::unfinished(it, self.stolen_key())),
        );
        let known = notices.as_ref().zip(head).map(|(it, head)| (it.schedule(), head.epoch));
        if let Some((schedule, epoch)) = known {
            // It fails only if the certificates cannot be read, which has been noted above.
            attention.extend(
                self.generation_concerns(&pages, &processes, &reissued, schedule, epoch)
                    .unwrap_or_default(),
            );
        }
        if let Some((reported, notices)) = reported.as_ref().zip(notices.as_ref()) {
            let scheme = notices
                .scheme(&self.cluster.deployment, notices.schedule().of(reported.head.epoch));
            attention.extend(self.home_concerns(reported, scheme == Some(Scheme::Notes)));
        }
        let horizon = map.and_then(|map| map.shards().map(|(_, shard)| shard.horizon).min());
        let deployment = &self.cluster.deployment;
        if let Some(since) = notices.as_ref().and_then(|it| unmasked::notes_since(deployment, it)) {
            let calendar = ledger.calendar().await.unwrap_or_default();
            attention.extend(unmasked::concern(
                since,
                deployment.lifetime(),
                horizon.unwrap_or(0),
                &calendar,
            ));
        }
        attention.sort_by_key(|concern| concern.severity);

        let is_whole = reported.as_ref().is_some_and(|reported| reported.store_is_healthy());
        let mut troubles = attention.iter().filter(|it| it.severity != Severity::Note).peekable();
        Status {
            healthy: is_whole && troubles.peek().is_none(),
            is_healthy_itself: is_whole
                && troubles.all(|it| gateways::is_of_a_backend(it) || payments::is_outside(it)),
            deployment: self.cluster.deployment.id(),
            epoch: head.map(|head| head.epoch),
            generation: known.map(|(schedule, epoch)| schedule.of(epoch)),
            next_switch: known.and_then(|(it, epoch)| it.first_epoch(it.of(epoch) + 1)),
            height: head.map(|head| head.height),
            root: head.map(|head| head.root),
            deposits: head.map(|head| head.size),
            shards: map.map(|map| Shards {
                count: map.shard_count(),
                replicas: map.replicas(),
                horizon: horizon.unwrap_or(0),
            }),
            homes: map.map(HomeStatus::all_in).unwrap_or_default(),
            attention,
            nodes,
        }
    }

    fn ledger_down(&self, error: &quietmeter_ledger_client::Error) -> Concern {
        let advice = if self.cluster.is_founded() {
            "Start any ledger node that is down, and follow LedgerHasNoLeader in docs/recover.md. \
             Until then no deposit is taken. Restart no other node, since it could not start."
        } else {
            "Start every ledger node, then run `quietmeter found`."
        };
        Concern { severity: Severity::Refusing, problem: error.to_string(), advice: advice.into() }
    }
}

impl NodeStatus {
    fn new(page: &Page, mut state: NodeState, reported: Option<&Reported>) -> Self {
        let (node, mut shards, map) = (page.node, None, reported.map(|it| &it.map));
        if node.role == NodeRole::Ledger
            && reported.is_some_and(|it| !members::is_member(it, &node.name))
        {
            state = NodeState::Drained;
        }
        if let Some((map, id)) = map.and_then(|map| Some((map, map.node_named(&node.name)?))) {
            shards = Some(map.shards_of(id).count());
            let is_empty =
                shards == Some(0) && page.figure(LEAVING).is_none_or(|count| count == 0.0);
            if is_empty && map.node(id).is_some_and(|node| node.duty == Duty::Draining) {
                state = NodeState::Drained;
            }
        }
        Self {
            name: node.name.clone(),
            role: node.role,
            region: node.region.clone(),
            state,
            shards,
        }
    }
}

/// The gateways that run as several processes.
fn clones(processes: &Presences) -> Option<Concern> {
    let mut counts = BTreeMap::<&str, usize>::new();
    processes.keys().for_each(|(name, _)| *counts.entry(name).or_default() += 1);
    let cloned = counts.iter().filter(|(_, count)| **count > 1);
    let cloned = Vec::from_iter(cloned.map(|(name, count)| format!("{name} ({count})")));
    let names = some_of(&Vec::from_iter(cloned.iter().map(String::as_str)));
    let advice = "Only their generations are checked here, so watch each one's metrics too.";
    (!cloned.is_empty()).then(|| note(format!("running as several processes: {names}"), advice))
}

/// M6: the store nodes that have files of shards in which they have no seat.
fn former_shards(pages: &[Page]) -> impl Iterator<Item = Concern> {
    let kinds = [
        (
            LEAVING,
            "keeping the files of seats that have moved",
            "Keep each running, on its disk. It deletes them once all nodes of those shards are up and caught up.",
        ),
        (
            "quietmeter_store_shards_aside",
            "keeping the files of seats that a restore gave to others",
            "They expire by themselves. See docs/recover.md before you empty such a disk.",
        ),
    ];
    kinds.into_iter().filter_map(|(metric, what, advice)| {
        let having = pages.iter().filter(|page| page.figure(metric) > Some(0.0));
        let names: Vec<&str> = having.map(|page| &*page.node.name).collect();
        (!names.is_empty()).then(|| note(format!("{what}: {}", some_of(&names)), advice))
    })
}

/// For a ledger node that does not serve. One that is halted or rejoining says itself what it needs.
fn ledger_advice(phase: &Phase) -> &'static str {
    match phase {
        Phase::Halted(_) => "Do as the node says. A restart alone mends nothing.",
        Phase::Rejoining(_) => "If this lasts, follow LedgerHasNoLeader in docs/recover.md.",
        Phase::Unfounded => "A new cluster needs `quietmeter found`, and an old one a restore.",
        _ => "Start the other ledger nodes, or check the network between them.",
    }
}

fn node_concerns(nodes: &[NodeStatus], has_map: bool) -> Vec<Concern> {
    let mut groups: BTreeMap<_, Vec<&str>> = BTreeMap::new();
    for node in nodes {
        let group = match node.state {
            _ if has_map && node.role == NodeRole::Store && node.shards.is_none() => {
                ("not in the shard map", "Run `quietmeter node add` for each.")
            }
            NodeState::Down => ("down", "Start each again, or read its log for why it stopped."),
            NodeState::NotReady => ("not ready", "Wait. If this lasts, read the node's log."),
            NodeState::Ready | NodeState::Drained => continue,
        };
        groups.entry(group).or_default().push(&node.name);
    }
    let describe = |((what, advice), names): ((&str, &str), Vec<&str>)| {
        degraded(format!("{what}: {}", some_of(&names)), advice)
    };
    groups.into_iter().map(describe).collect()
}

pub(super) fn some_of(names: &[&str]) -> String {
    let (named, rest) = names.split_at(names.len().min(MOST_NAMES));
    let rest = if rest.is_empty() { String::new() } else { format!(" and {} more", rest.len()) };
    named.join(", ") + &rest
}

pub(super) fn degraded(problem: String, advice: &str) -> Concern {
    Concern { severity: Severity::Degraded, problem, advice: advice.into() }
}

/// It leaves the cluster healthy, so it holds up no rolling restart.
pub(super) fn note(problem: String, advice: &str) -> Concern {
    Concern { severity: Severity::Note, ..degraded(problem, advice) }
}

/// A row for each region, so that hundreds of nodes fit on a screen.
impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}", if self.healthy { "healthy" } else { "needs attention" })?;
        writeln!(f, "deployment  {}", self.deployment)?;
        if let (Some(epoch), Some(height), Some(root), Some(deposits), Some(shards)) =
            (self.epoch, self.height, self.root, self.deposits, &self.shards)
        {
            writeln!(f, "epoch       {epoch} (horizon {})", shards.horizon)?;
            if let Some(generation) = self.generation {
                let next =
                    self.next_switch.map(|epoch| format!(" (the next begins with epoch {epoch})"));
                writeln!(f, "generation  {generation}{}", next.unwrap_or_default())?;
            }
            writeln!(f, "root        {} (height {height}, deposits: {deposits})", root.0)?;
            writeln!(f, "shards      {} with {} replicas each", shards.count, shards.replicas)?;
        }
        let mut regions: BTreeMap<&Name, Vec<&NodeStatus>> = BTreeMap::new();
        for node in self.nodes.iter().filter(|node| node.state != NodeState::Drained) {
            regions.entry(&node.region).or_default().push(node);
        }
        use NodeRole::{Gateway, Ledger, Relay, Store};
        let mut columns = vec![(Gateway, "gateways"), (Store, "stores"), (Ledger, "ledger")];
        columns
            .extend(self.nodes.iter().any(|node| node.role == Relay).then_some((Relay, "relays")));
        write!(f, "\n{:<16}", "ready in")?;
        columns.iter().try_for_each(|(_, title)| write!(f, "{title:>10}"))?;
        f.write_str(if self.homes.is_empty() { "" } else { "  homes" })?;
        for (region, nodes) in regions {
            write!(f, "\n{region:<16}")?;
            for &(role, _) in &columns {
                let all = nodes.iter().filter(|node| node.role == role);
                let ready = all.clone().filter(|node| node.state == NodeState::Ready);
                write!(f, "{:>10}", format!("{}/{}", ready.count(), all.count()))?;
            }
            for home in self.homes.iter().filter(|home| *home.region == **region) {
                write!(f, "  {} ({})", u64::from(home.name), home.stage)?;
            }
        }
        for concern in &self.attention {
            let mark = if concern.severity == Severity::Note { '-' } else { '!' };
            write!(f, "\n\n{mark} {}\n  {}", concern.problem, concern.advice)?;
        }
        Ok(())
    }
}
