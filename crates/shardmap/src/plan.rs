//! The controller's decisions: which seats to move next.

use std::collections::BTreeSet;

use crate::limits::{COPIES_PER_NODE, MOVES_PER_PLAN};
use crate::placement::{Regions, scatter};
use crate::{Bench, Command, Duty, Liveness, NodeId, Shard, ShardId, ShardMap, Standing};

/// The next moves, at most one a shard: off dead and draining nodes first, then across regions, then
/// towards even loads. Seats go to nodes that hold neighbouring shards where they can. Call it again
/// as they finish. [`ShardMap::apply`] checks the fault budget again, so a plan made from a stale map
/// is harmless.
pub fn plan(map: &ShardMap, liveness: &Liveness) -> Vec<Command> {
    plan_without(map, liveness, &|_| false)
}

/// Benches no seat of a shard that `is_paused`.
pub(crate) fn plan_without(
    map: &ShardMap,
    liveness: &Liveness,
    is_paused: &dyn Fn(ShardId) -> bool,
) -> Vec<Command> {
    let mut planner = Planner::new(map, liveness, is_paused);
    let outage = liveness.is_outage(map);
    let draining = |node| map.node(node).is_some_and(|node| node.duty == Duty::Draining);
    let leaving = |node| draining(node) || (liveness.is_dead(node) && !outage);

    let mut at_rest = true;
    for (id, shard) in map.shards() {
        let mut nodes: Vec<NodeId> = shard.nodes().collect();
        // A seat that is benched on its way to another node must not stop its own move.
        let is_sound = |node: &NodeId| liveness.is_up(*node) && !leaving(*node);
        at_rest &= shard.open && shard.is_caught_up() && nodes.iter().all(is_sound);
        // A node that is down goes first, since a move of any other would stop the shard.
        nodes.sort_by_key(|node| liveness.is_up(*node));
        let from = nodes.into_iter().find(|node| leaving(*node) && planner.may_move(shard, *node));
        if let Some(from) = from {
            planner.evacuate(id, shard, from);
        }
    }
    // Tidying uses up fault budget too, so it waits until nothing else is wrong or under way.
    if at_rest {
        planner.improve();
    }
    planner.moves
}

struct Planner<'a> {
    map: &'a ShardMap,
    liveness: &'a Liveness,
    is_paused: &'a dyn Fn(ShardId) -> bool,
    regions: Regions,
    /// Nodes that can take seats.
    targets: Vec<NodeId>,
    loads: Vec<usize>,
    /// The load that every target would have, rounded down, if all were even.
    fair_load: usize,
    /// The middle one of each node's shards.
    centres: Vec<Option<ShardId>>,
    copies: Vec<usize>,
    moves: Vec<Command>,
}

impl<'a> Planner<'a> {
    fn new(
        map: &'a ShardMap,
        liveness: &'a Liveness,
        is_paused: &'a dyn Fn(ShardId) -> bool,
    ) -> Self {
        let mut copies = vec![0; map.nodes.len()];
        for seat in map.shards.iter().flat_map(|shard| &shard.seats) {
            copies[seat.member.node.0 as usize] += usize::from(seat.standing == Standing::Copying);
        }
        let targets: Vec<NodeId> = map
            .nodes()
            .filter(|(id, n)| n.duty == Duty::Serving && n.incarnation > 0 && liveness.is_up(*id))
            .map(|(id, _)| id)
            .collect();
        let (regions, loads) = (Regions::new(map), map.loads());
        let fair_load = loads.iter().sum::<usize>() / targets.len().max(1);
        let mut held = vec![Vec::new(); map.nodes.len()];
        for (id, shard) in map.shards() {
            shard.nodes().for_each(|node| held[node.0 as usize].push(id));
        }
        let centres = held.iter().map(|shards| shards.get(shards.len() / 2).copied()).collect();
        let moves = Vec::new();
        Self {
            map,
            liveness,
            is_paused,
            regions,
            targets,
            loads,
            fair_load,
            centres,
            copies,
            moves,
        }
    }

    /// The farther a seat is from its node's others, the more gateways must write to that node.
    fn distance(&self, shard: ShardId, node: NodeId) -> i64 {
        self.centres[node.0 as usize].map_or(0, |centre| centre.0.abs_diff(shard.0).into())
    }

    fn load(&self, node: NodeId) -> usize {
        self.loads[node.0 as usize]
    }

    fn votes(&self, shard: &Shard, node: NodeId) -> bool {
        shard.seat_of(node).is_some_and(|seat| seat.votes()) && self.liveness.is_up(node)
    }

    /// The map counts a dead member as caught up, but a newcomer could not copy from it.
    fn may_move(&self, shard: &Shard, from: NodeId) -> bool {
        let sources = shard.nodes().filter(|node| *node != from && self.votes(shard, *node));
        let covered = shard.seats.iter().filter(|seat| seat.bench == Bench::Covered).count();
        shard.can_lose(from) && (!shard.open || sources.count() + covered >= shard.majority())
    }

    /// The best node for `from`'s seat, with how many of the other seats its region holds.
    fn best_target(&self, id: ShardId, shard: &Shard, from: NodeId) -> Option<(usize, NodeId)> {
        let others: Vec<NodeId> = shard.nodes().filter(|node| *node != from).collect();
        let crowd = |node: NodeId| self.regions.held(&others, self.regions.of(node));
        let free = || self.targets.iter().copied().filter(|node| shard.seat_of(*node).is_none());
        // All nodes that are short of their share count as equally light.
        let need = |node| (crowd(node), self.fair_load.max(self.load(node) + 1));
        let least = free().map(need).min()?;
        let rank = |node: &NodeId| {
            let wait = self.regions.wait(&[&others[..], &[*node]].concat());
            let distance = self.distance(id, *node);
            (self.copies[node.0 as usize], wait, distance, scatter(id.0 as usize, *node))
        };
        let to = free().filter(|node| need(*node) == least).min_by_key(rank)?;
        Some((least.0, to))
    }

    fn evacuate(&mut self, id: ShardId, shard: &Shard, from: NodeId) {
        if let Some((_, to)) = self.best_target(id, shard, from) {
            self.propose(id, from, to);
        }
    }

    /// Each such move lowers crowding, or else the spread of loads, so they come to an end. Those that
    /// bring a seat nearest to its neighbours go first.
    fn improve(&mut self) {
        let mut candidates = Vec::new();
        for (id, shard) in self.map.shards() {
            let nodes: Vec<NodeId> = shard.nodes().collect();
            // While a seat is benched, no other moves. It goes first, since it is halfway there.
            let is_begun = shard.has_benched();
            for &from in nodes.iter().filter(|node| !(is_begun && shard.is_active(**node))) {
                let Some((crowd, to)) = self.best_target(id, shard, from) else { continue };
                let before = self.regions.held(&nodes, self.regions.of(from)) - 1;
                let is_spare = self.load(from) > self.fair_load;
                let nearer = self.distance(id, from) - self.distance(id, to);
                if crowd <= before {
                    candidates.push((is_begun, crowd < before, is_spare, nearer, id, from, to));
                }
            }
        }
        candidates.sort_unstable();
        let mut moved = BTreeSet::new();
        for (_, uncrowds, _, _, id, from, to) in candidates.into_iter().rev() {
            if (uncrowds || self.load(to) + 1 < self.load(from)) && moved.insert(id) {
                self.propose(id, from, to);
            }
        }
    }

    /// How a seat gets to `to`, if it can just now.
    fn step(&self, id: ShardId, from: NodeId, to: NodeId) -> Option<Command> {
        let shard = self.map.shard(id)?;
        let is_up = |node| self.liveness.is_up(node);
        // Only a seat that could vote is worth keeping until it is covered. One that is not covered may
        // have caught up unreported (S21).
        let seat = shard.seat_of(from)?;
        let could_vote =
            is_up(from) && (seat.standing != Standing::Copying || seat.bench != Bench::Covered);
        if !could_vote || !self.map.may_vacate(shard, to) {
            return Some(Command::Replace { shard: id, from, to });
        }
        let must_wait = shard.is_active(from) && (self.is_paused)(id);
        (shard.can_spare(from, is_up) && !must_wait).then_some(Command::Vacate {
            shard: id,
            from,
            to,
        })
    }

    fn propose(&mut self, shard: ShardId, from: NodeId, to: NodeId) {
        let Some(step) = self.step(shard, from, to) else { return };
        if self.moves.len() < MOVES_PER_PLAN && self.copies[to.0 as usize] < COPIES_PER_NODE {
            self.loads[from.0 as usize] -= 1;
            self.loads[to.0 as usize] += 1;
            self.copies[to.0 as usize] += 1;
            self.moves.push(step);
        }
    }
}
