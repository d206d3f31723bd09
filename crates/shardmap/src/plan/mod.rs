//! The controller's decisions: which seats to move next.

mod homes;

use std::collections::BTreeSet;

use crate::limits::{
    COPIES_PER_NODE, HEIR_FROM_BYTES, MOVES_PER_PLAN, SHARE_PER_COPY, USED_PER_FREE_TO_SHED,
    USED_PER_FREE_TO_TAKE,
};
use crate::placement::{Regions, scatter};
use crate::{
    Bench, Duty, Heir, Liveness, Move, NodeId, Room, Seat, Shard, ShardId, ShardMap, Standing, Step,
};

/// The next steps, at most one a shard: off dead and draining nodes first, then off full disks and across
/// regions, then towards even loads. Seats go to nodes that have room, and hold neighbouring shards where
/// they can. Call it again as they finish. [`ShardMap::apply`] checks the fault budget again, so a plan
/// made from a stale map is harmless.
pub fn plan(map: &ShardMap, liveness: &Liveness) -> Vec<Move> {
    plan_without(map, liveness, &|_| false)
}

/// About how many seats have yet to move, those that have an heir included.
pub(crate) fn seats_to_move(map: &ShardMap, liveness: &Liveness) -> usize {
    let planner = Planner::new(map, liveness, &|_| false);
    let short =
        planner.targets.iter().map(|node| planner.fair_load.saturating_sub(planner.load(*node)));
    let leaving =
        map.nodes().filter(|(id, _)| planner.is_leaving(*id)).map(|(id, _)| planner.load(id));
    map.heirs().len() + short.sum::<usize>().max(leaving.sum())
}

/// Benches no seat of a shard that `is_paused`.
pub(crate) fn plan_without(
    map: &ShardMap,
    liveness: &Liveness,
    is_paused: &dyn Fn(ShardId) -> bool,
) -> Vec<Move> {
    let mut planner = Planner::new(map, liveness, is_paused);
    let mut is_calm = true;
    for (id, shard) in map.shards() {
        let mut nodes: Vec<NodeId> = shard.nodes().collect();
        // A seat that is on its way to another node holds up no other shard.
        let is_sound = |seat: &Seat| {
            matches!(seat.standing, Standing::CaughtUp | Standing::Copying)
                && liveness.is_up(seat.member.node)
                && !planner.is_leaving(seat.member.node)
        };
        is_calm &= shard.open && shard.seats.iter().all(is_sound);
        // A node that is down goes first, since a move of any other would stop the shard.
        nodes.sort_by_key(|node| liveness.is_up(*node));
        let must_go = |node: &NodeId| planner.is_leaving(*node) && planner.may_move(shard, *node);
        match (nodes.into_iter().find(must_go), map.heirs().get(&id)) {
            (Some(from), heir)
                if !liveness.is_up(from) && heir.is_none_or(|it| it.from != from) =>
            {
                planner.evacuate(id, shard, from)
            }
            (_, Some(heir)) => planner.follow_heir(id, shard, *heir),
            (Some(from), None) if planner.may_begin(shard) => planner.evacuate(id, shard, from),
            _ => {}
        }
    }
    // Tidying uses up fault budget too, so it waits until nothing is wrong.
    if is_calm {
        planner.improve();
    }
    map.homes().for_each(|(_, site)| planner.tend_home(site, is_calm));
    planner.moves
}

struct Planner<'a> {
    map: &'a ShardMap,
    liveness: &'a Liveness,
    is_paused: &'a dyn Fn(ShardId) -> bool,
    regions: Regions,
    /// Nodes that can take seats.
    targets: Vec<NodeId>,
    /// As they will be once every heir has its seat.
    loads: Vec<usize>,
    /// The load that every target would have, rounded down, if all were even.
    fair_load: usize,
    /// The middle one of each node's shards.
    centres: Vec<Option<ShardId>>,
    copies: Vec<usize>,
    is_outage: bool,
    seat_bytes: u64,
    /// The seats that each node is to gain, less those that it is to lose, beyond what its disk shows.
    gains: Vec<i64>,
    moves: Vec<Move>,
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
            .filter(|id| !map.moves.in_maintenance.contains(id))
            .collect();
        let (regions, mut loads) = (Regions::new(map), map.loads());
        let mut gains = Vec::from_iter(copies.iter().map(|copies| *copies as i64));
        for heir in map.heirs().values() {
            let [from, to] = [heir.from, heir.to].map(|node| node.0 as usize);
            (loads[from], loads[to], copies[to]) = (loads[from] - 1, loads[to] + 1, copies[to] + 1);
            (gains[from], gains[to]) = (gains[from] - 1, gains[to] + 1);
        }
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
            is_outage: liveness.is_outage(map),
            seat_bytes: map.seat_bytes(),
            gains,
            moves,
        }
    }

    fn is_leaving(&self, node: NodeId) -> bool {
        let is_awaited = self.is_outage || self.map.moves.in_maintenance.contains(&node);
        self.map.node(node).is_some_and(|node| node.duty == Duty::Draining)
            || self.liveness.is_dead(node) && !is_awaited
    }

    /// Whether a living node's seat may begin to move. A node in maintenance is about to go down.
    fn may_begin(&self, shard: &Shard) -> bool {
        let is_held =
            |node| self.map.moves.in_maintenance.contains(&node) && !self.is_leaving(node);
        shard.has_benched() || !self.map.moves.is_paused && !shard.nodes().any(is_held)
    }

    /// Whether, with so many `more` seats, the node would use at most `ratio` times what it has free.
    fn fits(&self, node: NodeId, more: i64, ratio: u64) -> bool {
        self.map.room(node).is_none_or(|Room { used, free }| {
            let gain = i128::from(self.gains[node.0 as usize] + more) * i128::from(self.seat_bytes);
            (i128::from(free) - gain) * i128::from(ratio) > i128::from(used) + gain
        })
    }

    fn is_full(&self, node: NodeId) -> bool {
        !self.fits(node, 0, USED_PER_FREE_TO_SHED)
    }

    fn is_busy(&self, node: NodeId) -> bool {
        self.copies[node.0 as usize] >= COPIES_PER_NODE.max(self.fair_load / SHARE_PER_COPY)
    }

    /// An heir that has only restarted keeps what it has copied.
    fn follow_heir(&mut self, id: ShardId, shard: &Shard, Heir { from, to, is_ready }: Heir) {
        let is_spent = self.map.room(to).is_some_and(|room| room.free == 0);
        let is_gone = !self.liveness.is_up(from) && self.is_leaving(from);
        let step = if is_spent || self.is_leaving(to) || self.liveness.is_dead(to) {
            Some(Step::Dismiss)
        } else {
            let is_due = is_gone || is_ready && self.liveness.is_up(from);
            let can_go = is_due && self.targets.contains(&to) && self.may_move(shard, from);
            self.step(id, from, to).filter(|_| can_go)
        };
        self.moves.extend(step.map(|step| Move { step, shard: id, from, to }));
    }

    /// The farther a seat is from its node's others, the more gateways must write to that node.
    fn distance(&self, shard: ShardId, node: NodeId) -> i64 {
        self.centres[node.0 as usize].map_or(0, |centre| centre.0.abs_diff(shard.0) as i64)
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
        let has_room = |node: &NodeId| self.fits(*node, 1, USED_PER_FREE_TO_TAKE);
        // A shard that is a replica short takes the last of a node's room, if no node has more.
        let is_pressed = !self.liveness.is_up(from)
            && !self.targets.iter().any(|node| shard.seat_of(*node).is_none() && has_room(node));
        let has_room =
            |node: &NodeId| has_room(node) || is_pressed && self.fits(*node, 1, u32::MAX.into());
        let free = || {
            self.targets
                .iter()
                .copied()
                .filter(|node| shard.seat_of(*node).is_none())
                .filter(has_room)
        };
        // All nodes that are short of their share count as equally light.
        let need = |node| (crowd(node), self.fair_load.max(self.load(node) + 1));
        let least = free().map(need).min()?;
        let rank = |node: &NodeId| {
            let wait = self.regions.wait(&[&others[..], &[*node]].concat());
            let distance = self.distance(id, *node);
            (
                self.is_busy(*node),
                wait,
                distance,
                self.copies[node.0 as usize],
                scatter(id.0 as usize, *node),
            )
        };
        let to = free().filter(|node| need(*node) == least).min_by_key(rank)?;
        Some((least.0, to))
    }

    fn evacuate(&mut self, id: ShardId, shard: &Shard, from: NodeId) {
        if let Some((_, to)) = self.best_target(id, shard, from) {
            self.propose(id, from, to);
        }
    }

    /// Each such move relieves a full disk, or lowers crowding, or else the spread of loads, so they come to
    /// an end. Those that bring a seat nearest to its neighbours go first.
    fn improve(&mut self) {
        let Some(lightest) = self.targets.iter().map(|node| self.load(*node)).min() else { return };
        let mut candidates = Vec::new();
        for (id, shard) in self.map.shards() {
            if !shard.is_caught_up() || !self.may_begin(shard) || self.map.heirs().contains_key(&id)
            {
                continue;
            }
            // While a seat is benched, no other moves. It goes first, since it is halfway there.
            let is_begun = shard.has_benched();
            for from in shard.nodes().filter(|node| !(is_begun && shard.is_active(*node))) {
                let is_content = self.crowd(shard, from) == 0 && self.load(from) <= lightest + 1;
                if (!is_content || self.is_full(from))
                    && let Some((is_urgent, to)) = self.improvement(id, shard, from)
                {
                    let is_spare = self.load(from) > self.fair_load;
                    let nearer = self.distance(id, from) - self.distance(id, to);
                    candidates.push((is_begun, is_urgent, is_spare, nearer, id, from));
                }
            }
        }
        candidates.sort_unstable();
        let mut moved = BTreeSet::new();
        for (.., id, from) in candidates.into_iter().rev() {
            let shard = self.map.shard(id).expect("it was just listed");
            // The moves before it have changed the loads.
            if !moved.contains(&id)
                && let Some((_, to)) = self.improvement(id, shard, from)
            {
                moved.insert(id);
                self.propose(id, from, to);
            }
        }
    }

    /// How many other seats of the shard are in the region of `node`.
    fn crowd(&self, shard: &Shard, node: NodeId) -> usize {
        shard.nodes().filter(|other| self.regions.of(*other) == self.regions.of(node)).count() - 1
    }

    /// Where the seat would be better off, and whether for more than the evenness of loads.
    fn improvement(&self, id: ShardId, shard: &Shard, from: NodeId) -> Option<(bool, NodeId)> {
        let ((crowd, to), before) = (self.best_target(id, shard, from)?, self.crowd(shard, from));
        let is_urgent = crowd < before || self.is_full(from);
        (crowd <= before && (is_urgent || self.load(to) + 1 < self.load(from)))
            .then_some((is_urgent, to))
    }

    /// How a seat gets to `to`, if it can just now.
    fn step(&self, id: ShardId, from: NodeId, to: NodeId) -> Option<Step> {
        let shard = self.map.shard(id)?;
        let is_up = |node| self.liveness.is_up(node);
        // Only a seat that could vote is worth keeping until it is covered. One that is not covered may
        // have caught up unreported (S21).
        let seat = shard.seat_of(from)?;
        let could_vote =
            is_up(from) && (seat.standing != Standing::Copying || seat.bench != Bench::Covered);
        if !could_vote || !self.map.may_vacate(shard, to) {
            return Some(Step::Replace);
        }
        let must_wait = shard.is_active(from) && (self.is_paused)(id);
        (shard.can_spare(from, is_up) && !must_wait).then_some(Step::Vacate)
    }

    fn propose(&mut self, shard: ShardId, from: NodeId, to: NodeId) {
        let Some(mut step) = self.step(shard, from, to) else { return };
        let is_active = self.map.shard(shard).is_some_and(|it| it.is_active(from));
        // Only a node that reports its disk can be an heir.
        if step == Step::Vacate
            && is_active
            && self.seat_bytes >= HEIR_FROM_BYTES
            && self.map.room(to).is_some()
        {
            step = Step::Invite;
        }
        if self.moves.len() < MOVES_PER_PLAN && !self.is_busy(to) {
            let [loser, gainer] = [from, to].map(|node| node.0 as usize);
            (self.loads[loser], self.gains[loser]) =
                (self.loads[loser].saturating_sub(1), self.gains[loser] - 1);
            (self.loads[gainer], self.gains[gainer]) =
                (self.loads[gainer] + 1, self.gains[gainer] + 1);
            self.copies[gainer] += 1;
            self.centres[gainer].get_or_insert(shard);
            self.moves.push(Move { step, shard, from, to });
        }
    }
}
