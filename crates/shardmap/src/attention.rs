//! What an operator should know about the store, and what to do about it.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::limits::USED_PER_FREE_TO_TAKE;
use crate::moves::Moves;
use crate::muster::Wait;
use crate::plan::{plan, seats_to_move};
use crate::{Bench, Duty, Liveness, NodeId, Seat, Shard, ShardMap, Standing};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    /// Some calls are refused.
    Refusing,
    /// Calls are served, but one more fault could stop some.
    Degraded,
    /// Every seat is up and caught up.
    Note,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Concern {
    pub severity: Severity,
    pub problem: String,
    pub advice: String,
}

/// Whether every shard is open, and every seat is up and caught up.
pub fn is_healthy(map: &ShardMap, liveness: &Liveness) -> bool {
    map.shards().all(|(id, shard)| kinds(shard, liveness).is_empty() && !map.is_announced(id))
}

/// Worst first, and at most one line for each kind of problem however many nodes have it.
pub fn concerns(map: &ShardMap, liveness: &Liveness) -> Vec<Concern> {
    let mut found: BTreeMap<Kind, (usize, BTreeSet<NodeId>)> = BTreeMap::new();
    let mut waits = map.waits();
    let keepers_down = Vec::from_iter(map.shards[0].nodes().filter(|node| !liveness.is_up(*node)));
    for (id, shard) in map.shards() {
        let troubles = match waits.remove(&id) {
            Some(Wait::Nodes(nodes)) => vec![(Kind::Awaited, nodes)],
            Some(Wait::Witnesses(nodes)) => vec![(Kind::Unwitnessed, nodes)],
            Some(Wait::Topology(nodes)) => vec![(Kind::NeedsTopology, nodes)],
            Some(Wait::Rivals(nodes)) => vec![(Kind::Rivals, nodes)],
            None => kinds(shard, liveness),
        };
        let crowded = crowded(map, shard).map(|nodes| (Kind::Crowded, nodes));
        let draining = |id: &NodeId| map.nodes[id.0 as usize].duty == Duty::Draining;
        let leaving: Vec<NodeId> = shard.nodes().filter(draining).collect();
        let leaving = (!leaving.is_empty()).then_some((Kind::Draining, leaving));
        let awaits_start = |seat: &Seat| !seat.votes() && !map.is_kept(seat.member.incarnation);
        let is_held_up = keepers_down.len() >= shard.majority()
            && (map.is_announced(id) || shard.seats.iter().any(awaits_start));
        let unkept = is_held_up.then(|| (Kind::Unkept, keepers_down.clone()));
        for (kind, nodes) in troubles.into_iter().chain(unkept).chain(crowded).chain(leaving) {
            let (shards, named) = found.entry(kind).or_default();
            *shards += 1;
            named.extend(nodes);
        }
    }
    let outage = liveness.is_outage(map);
    let describe = |(kind, (shards, nodes)): (Kind, (usize, BTreeSet<NodeId>))| {
        let shards = format!("{shards} of {} shards", map.shard_count());
        kind.describe(&shards, &list(map, nodes), outage, liveness)
    };
    found.into_iter().map(describe).chain(holds(map)).collect()
}

/// What the operator holds back, and the disks that are too full for another seat.
fn holds(map: &ShardMap) -> Vec<Concern> {
    let note = |problem: String, advice: &str| Concern {
        severity: Severity::Note,
        problem,
        advice: advice.into(),
    };
    let Moves { is_paused, in_maintenance, rooms, .. } = &map.moves;
    let full = rooms.iter().filter(|(node, room)| {
        room.free <= room.used / USED_PER_FREE_TO_TAKE
            && map.nodes[node.0 as usize].duty == Duty::Serving
    });
    let full = BTreeSet::from_iter(full.map(|(node, _)| *node));
    let notes = [
        is_paused
            .then(|| note("moves of seats are paused".into(), "run `quietmeter moves resume`")),
        (!in_maintenance.is_empty()).then(|| {
            note(
                format!(
                    "in maintenance, and not replaced however long they are down: {}",
                    list(map, in_maintenance.clone())
                ),
                "run `quietmeter node maintain NAME --off` afterwards",
            )
        }),
        (!full.is_empty()).then(|| {
            note(
                format!("too full to take a seat: {}", list(map, full)),
                "add nodes in their regions, or give them more disk",
            )
        }),
    ];
    notes.into_iter().flatten().collect()
}

/// How far the present moves have come, if there are any.
pub fn progress(map: &ShardMap, liveness: &Liveness) -> Option<Concern> {
    let next = plan(map, liveness).len().max(map.heirs().len());
    let (left, run) = (seats_to_move(map, liveness).max(next), map.moves.run);
    let mut problem = format!("seats about to move: {left}");
    if let gigabytes @ 1.. = map.seat_bytes().saturating_mul(left as u64) / 1_000_000_000 {
        problem += &format!(", with about {gigabytes} GB");
    }
    if let Some(time) = run.time_for(left) {
        let time = match time.as_secs() {
            seconds @ ..120 => format!("{seconds} s"),
            seconds @ ..7200 => format!("{} min", seconds / 60),
            seconds => format!("{} h", seconds / 3600),
        };
        problem += &format!("; {} have moved, and at that rate it takes {time} more", run.moved);
    }
    let mut advice =
        "wait before emptying a disk or restarting a node, or run `quietmeter moves pause`"
            .to_owned();
    let copying =
        BTreeSet::from_iter(map.heirs().values().filter(|it| !it.is_ready).map(|it| it.to));
    if !copying.is_empty() {
        let copying = list(map, copying);
        advice += &format!(
            "; if none moves, check that {copying} can reach the other store nodes, or drain them"
        );
    }
    let is_copying =
        |(_, shard): (_, &Shard)| shard.seats.iter().any(|it| it.standing == Standing::Copying);
    (next > 0 || left > 0 && map.all_shards().any(is_copying)).then_some(Concern {
        severity: Severity::Degraded,
        problem,
        advice,
    })
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Awaited,
    NeedsTopology,
    Rivals,
    Unwitnessed,
    Unopened,
    MajorityDown,
    SourceDown,
    MajorityBehind,
    Unkept,
    Down,
    Behind,
    Benched,
    Covered,
    Draining,
    Crowded,
}

/// What keeps a shard from full health, each with the nodes to name.
fn kinds(shard: &Shard, liveness: &Liveness) -> Vec<(Kind, Vec<NodeId>)> {
    let nodes = |has: &dyn Fn(&Seat, bool) -> bool| -> Vec<NodeId> {
        let seats = shard.seats.iter().filter(|seat| has(seat, liveness.is_up(seat.member.node)));
        seats.map(|seat| seat.member.node).collect()
    };
    let down = nodes(&|_, is_up| !is_up);
    let behind = nodes(&|seat, is_up| is_up && !seat.votes());
    // Only these hold up a rejoin (S13).
    let needed = nodes(&|seat, is_up| !is_up && seat.bench != Bench::Covered);
    let is_source = |seat: &Seat, is_up: bool| {
        seat.bench == Bench::Covered || is_up && seat.standing == Standing::CaughtUp
    };
    let up = shard.seats.len() - down.len();
    if !shard.open {
        vec![(Kind::Unopened, [down, behind].concat())]
    } else if up < shard.majority() {
        vec![(Kind::MajorityDown, down)]
    } else if up - behind.len() >= shard.majority() {
        let is_behind =
            |seat: &Seat| seat.bench == Bench::Active && seat.standing != Standing::CaughtUp;
        let all = [
            (Kind::Down, needed),
            (Kind::Behind, nodes(&|seat, is_up| is_up && is_behind(seat))),
            (Kind::Benched, nodes(&|seat, _| seat.bench == Bench::Benched)),
            (Kind::Covered, nodes(&|seat, _| seat.bench == Bench::Covered)),
        ];
        all.into_iter().filter(|(_, nodes)| !nodes.is_empty()).collect()
    } else if needed.is_empty() {
        vec![(Kind::MajorityBehind, behind)]
    } else if nodes(&is_source).len() >= shard.majority() {
        vec![(Kind::MajorityBehind, behind), (Kind::Down, needed)]
    } else {
        // Short of a majority of such sources, a rejoin needs every seat to answer (S9).
        let waiting = nodes(&|seat, is_up| is_up && seat.standing != Standing::CaughtUp);
        vec![(Kind::SourceDown, waiting), (Kind::Down, needed)]
    }
}

/// The nodes of a region whose loss would leave `shard` without a majority.
fn crowded(map: &ShardMap, shard: &Shard) -> Option<Vec<NodeId>> {
    let region = |id: NodeId| &map.nodes[id.0 as usize].spec.region;
    shard
        .nodes()
        .map(|one| shard.nodes().filter(|other| region(*other) == region(one)).collect::<Vec<_>>())
        .find(|together| together.len() >= shard.majority())
}

pub(crate) fn list(map: &ShardMap, nodes: BTreeSet<NodeId>) -> String {
    const SHOWN: usize = 6;
    let name = |id: &NodeId| map.nodes[id.0 as usize].spec.name.as_str();
    let names = nodes.iter().take(SHOWN).map(name).collect::<Vec<_>>().join(", ");
    match nodes.len().saturating_sub(SHOWN) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}

impl Kind {
    fn describe(self, shards: &str, nodes: &str, outage: bool, liveness: &Liveness) -> Concern {
        let (severity, problem, advice) = match self {
            Self::Awaited => (
                Severity::Refusing,
                format!("{shards} are shut until {nodes} have shown the restored ledger their views"),
                "restart each of those nodes on its own disk; for one that cannot start, run \
                 `quietmeter node write-off`"
                    .into(),
            ),
            Self::NeedsTopology => (
                Severity::Refusing,
                format!("{shards} are shut: {nodes} hold them on disks that have kept no views"),
                "restore the ledger again with `--topology`, so that it knows every node to ask"
                    .into(),
            ),
            Self::Rivals => (
                Severity::Refusing,
                format!(
                    "{shards} are shut: {nodes} hold them on disks that have kept no views, and \
                     some of those nodes had lost their seats"
                ),
                "run `quietmeter node write-off` for each node that was down while its seats moved, \
                 and for no other"
                    .into(),
            ),
            Self::Unwitnessed => (
                Severity::Refusing,
                format!("{shards} are shut: {nodes} have shown the restored ledger no view of them"),
                "start those nodes on the disks that they last ran on; if there are nodes that the \
                 ledger does not list, run `quietmeter node add` for each; if those disks are lost, \
                 see `quietmeter reopen`"
                    .into(),
            ),
            Self::Unopened => (
                Severity::Refusing,
                format!("{shards} have not opened yet, waiting for {nodes}"),
                "start those nodes, or drain them".to_owned(),
            ),
            Self::MajorityDown => (
                Severity::Refusing,
                format!("{shards} have no majority, with {nodes} down"),
                "bring those nodes back with their disks; never restore them from backups".into(),
            ),
            Self::SourceDown => (
                Severity::Refusing,
                format!("{shards} have no majority: {nodes} cannot rejoin while a peer is down"),
                "bring the peer back; or vouch for the waiting node, but only if its disk was \
                 never emptied, restored or copied"
                    .into(),
            ),
            Self::MajorityBehind => (
                Severity::Refusing,
                format!("{shards} have no majority until {nodes} have rejoined"),
                "wait; if this lasts, see those nodes' logs: a shard with several empty or \
                 outdated disks stays shut until one of them comes back with its data, or else see what \
                 `quietmeter reopen` would give up"
                    .into(),
            ),
            Self::Unkept => (
                Severity::Degraded,
                format!("{shards} wait for shard 0's nodes to keep a change, with {nodes} down"),
                "start those nodes, on empty disks if theirs are lost; until then no seat moves or \
                 returns from the bench, and no node rejoins beside a dead one unless you vouch for it"
                    .into(),
            ),
            Self::Down if outage => (
                Severity::Degraded,
                format!("{shards} lack a replica, with {nodes} down"),
                "too many are down to replace automatically: bring them back, or drain those that \
                 are gone for good; restart nothing meanwhile"
                    .into(),
            ),
            Self::Down => (
                Severity::Degraded,
                format!("{shards} lack a replica, with {nodes} down"),
                format!(
                    "bring them back, and restart nothing meanwhile; after {} s of silence their \
                     seats move to other nodes, if there are any",
                    liveness.replace_after.as_secs()
                ),
            ),
            Self::Behind => (
                Severity::Degraded,
                format!("{shards} wait for {nodes} to catch up"),
                "wait before restarting another node".into(),
            ),
            Self::Benched => (
                Severity::Degraded,
                format!("{shards} have benched {nodes}, and their other replicas are copying each other"),
                "restart nothing until they are covered, which takes seconds".into(),
            ),
            Self::Covered => (
                Severity::Degraded,
                format!("{shards} lack a replica, with {nodes} benched and covered"),
                format!(
                    "bring them back, or wait while they catch up; meanwhile another node of those \
                     shards can restart, which stops them until it is back; {}",
                    match outage {
                        true => "too many are down to replace automatically, so drain those that \
                                 are gone for good"
                            .into(),
                        false => format!(
                            "after {} s of silence their seats move to other nodes, if there are any",
                            liveness.replace_after.as_secs()
                        ),
                    }
                ),
            ),
            Self::Draining => (
                Severity::Note,
                format!("{shards} have yet to move off {nodes}"),
                "keep those nodes running until they hold no seats".into(),
            ),
            Self::Crowded => (
                Severity::Note,
                format!("{shards} have a majority in one region, on {nodes}"),
                "to survive the loss of a region, run store nodes in at least three".into(),
            ),
        };
        Concern { severity, problem, advice }
    }
}
