//! H7: when the ledger founds and closes homes by itself. Either is safe at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_protocol::Home;

use super::{Site, shards_for};
use crate::limits::{
    HOME_CLOSES_AFTER, HOME_DOUBLINGS, HOME_OUTGROWN, HOME_REGIONS, HOME_RETIRES_AFTER,
    HOME_RETURNS_AFTER, REGION_LOST_AFTER,
};
use crate::{Command, Duty, HomeState, Liveness, NodeId, Seat, Shard, ShardId, ShardMap, majority};

/// How long the ledger waits before it acts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Patience {
    /// A home is closed once one of its shards has had no majority for this long.
    pub close_after: Duration,
    /// A region that has lost its home must be healthy for this long, and twice that each further time.
    pub refound_after: Duration,
}

impl Default for Patience {
    fn default() -> Self {
        Self { close_after: HOME_CLOSES_AFTER, refound_after: HOME_RETURNS_AFTER }
    }
}

impl Patience {
    /// How long `region` must be healthy, if it has lately lost a home.
    pub(super) fn after_setbacks(self, map: &ShardMap, region: &str) -> Option<Duration> {
        let times = map.homes.setbacks.get(region)?;
        Some(self.refound_after * (1 << (times - 1).min(HOME_DOUBLINGS)))
    }
}

/// Plans round after round. A new one begins all its waits again.
#[derive(Default)]
pub struct Founder {
    patience: Patience,
    /// Since when each home shard has had no majority.
    shut: BTreeMap<ShardId, Duration>,
    /// When most spread shards last had none.
    outage: Option<Duration>,
    /// Since when each region that needs a new home has had enough nodes up.
    healthy: BTreeMap<String, Duration>,
}

impl Founder {
    /// It has seen nothing yet.
    pub fn new(patience: Patience) -> Self {
        Self { patience, ..Self::default() }
    }

    /// The homes to close and to found now. Unless they `are_wanted`, all close. `now` counts from any
    /// fixed moment. [`Mover`](crate::Mover) moves their seats, with the others.
    pub fn plan(
        &mut self,
        map: &ShardMap,
        liveness: &Liveness,
        are_wanted: bool,
        now: Duration,
    ) -> Vec<Command> {
        // Then the fault is not one region's, or it is the ledger that hears nothing. Closing would free no
        // lane, since a barred ticket needs its spread shard.
        let serving = map.shards().filter(|(_, shard)| has_majority(shard, liveness)).count();
        if serving * 2 < map.shard_count() as usize {
            self.outage = Some(now);
        }
        let shards = map.homes().flat_map(|(_, site)| site.shards());
        let has_room = |shard: &Shard| {
            has_majority_of(shard, |node| liveness.is_up(node) && !is_full(map, node))
        };
        // Likewise, full disks count only while most spread shards have room.
        let roomy = map.shards().filter(|(_, shard)| has_room(shard)).count();
        let shut = shards.filter(|(_, shard)| match roomy * 2 < map.shard_count() as usize {
            true => !has_majority(shard, liveness),
            false => !has_room(shard),
        });
        self.shut = shut.map(|(id, _)| (id, *self.shut.get(&id).unwrap_or(&now))).collect();
        let over =
            map.homes().filter(|(_, it)| !are_wanted || self.is_over(map, liveness, it, now));
        let mut commands = Vec::from_iter(over.map(|(name, _)| Command::CloseHome(name)));

        let regions = regions(map);
        let may_found = are_wanted
            && regions.len() >= HOME_REGIONS
            && map.shards().all(|(_, shard)| shard.open && shard.has_view());
        let needy = regions.into_iter().filter(|it| may_found && needs_home(map, liveness, it));
        self.healthy =
            needy.map(|it| (it.clone(), *self.healthy.get(it).unwrap_or(&now))).collect();
        for (region, since) in &self.healthy {
            if now >= *since + self.wait_of(map, liveness, region) {
                let (region, after) = (region.clone(), map.home_of(region));
                commands.push(Command::FoundHome { region, after });
            }
        }
        commands
    }

    /// Whether a `home` that most gateways miss just now should close without the usual wait. Calls are stuck until it
    /// does. The ledger alone cannot tell so soon, since nodes that watched through the lost region are silent too.
    pub fn has_lost_its_region(
        &self,
        map: &ShardMap,
        liveness: &Liveness,
        home: Home,
        now: Duration,
    ) -> bool {
        let HomeState::Open(site) = map.home(home) else { return false };
        let is_silent =
            |node| liveness.silent.get(&node).is_some_and(|it| *it >= REGION_LOST_AFTER);
        let is_lost = |region: &str| map.hosts(region).into_iter().all(is_silent);
        // A stall of the ledger, or of the network, silences more than one.
        let lost = Vec::from_iter(regions(map).into_iter().filter(|it| is_lost(it)));
        self.outage.is_none_or(|at| now >= at + self.patience.close_after) && lost == [&site.region]
    }

    fn is_over(&self, map: &ShardMap, liveness: &Liveness, site: &Site, now: Duration) -> bool {
        let wait = self.patience.close_after;
        let is_lost = |(id, shard): (ShardId, &Shard)| {
            // The first seconds of a silence count too, though the node was then taken to be up.
            let is_heard = |node: &_| liveness.silent.get(node).is_none_or(|it| *it < wait);
            // A new shard is seated on dead nodes too, and the planner must have time to replace them.
            let is_unheard =
                shard.open && shard.nodes().filter(is_heard).count() < shard.majority();
            self.shut.get(&id).is_some_and(|since| now >= *since + wait || is_unheard)
        };
        let succeeds = |other: &Site| {
            other.name > site.name
                && other.is_open()
                && map.homes.announced >= other.founded + HOME_RETIRES_AFTER
        };
        self.outage.is_none_or(|at| now >= at + wait) && site.shards().any(is_lost)
            || map.homes_in(&site.region).any(succeeds)
            // Its seats could not leave the nodes that are being drained.
            || serving_in(map, &site.region) < map.replicas()
    }

    /// A first home waits only a moment, for nodes that are still starting.
    fn wait_of(&self, map: &ShardMap, liveness: &Liveness, region: &str) -> Duration {
        match self.patience.after_setbacks(map, region) {
            Some(wait) => wait,
            None if map.homes_in(region).next().is_some() => self.patience.refound_after,
            None if up_in(map, liveness, region) == serving_in(map, region) => Duration::ZERO,
            None => self.patience.close_after,
        }
    }
}

pub(super) fn has_majority(shard: &Shard, liveness: &Liveness) -> bool {
    has_majority_of(shard, |node| liveness.is_up(node))
}

/// A shard that has yet to open needs only its nodes, since the planner replaces any that are down.
fn has_majority_of(shard: &Shard, serves: impl Fn(NodeId) -> bool) -> bool {
    if !shard.open {
        return shard.nodes().all(serves);
    }
    let is_voter = |seat: &Seat| seat.votes() && serves(seat.member.node);
    let voters = || (0..shard.seats.len()).filter(|at| is_voter(&shard.seats[*at]));
    let misses = |one: usize, other: usize| shard.seats[one].misses >> other & 1 == 1;
    // The ledger may hear a node that serves nobody. Such a node is missed, and reports nothing itself.
    let is_believed =
        |one: &usize| voters().all(|other| !misses(other, *one) || misses(*one, other));
    let reached_by = |one| voters().filter(|other| !misses(one, *other)).count();
    voters().filter(is_believed).any(|one| reached_by(one) >= shard.majority())
}

/// Whether the region could hold a home, and has none, or only one that it has outgrown.
fn needs_home(map: &ShardMap, liveness: &Liveness, region: &str) -> bool {
    let due = shards_for(map.hosts(region).len(), map.replicas());
    up_in(map, liveness, region) >= map.replicas()
        && !lacks_room(map, region)
        && map.homes_in(region).all(|site| site.shards.len() * HOME_OUTGROWN <= due)
}

/// Such a node refuses new claims, or is about to.
fn is_full(map: &ShardMap, node: NodeId) -> bool {
    map.room(node).is_some_and(|room| room.free == 0)
}

/// Whether a new home could have a shard whose majority is full.
pub(super) fn lacks_room(map: &ShardMap, region: &str) -> bool {
    let full = map.hosts(region).into_iter().filter(|node| is_full(map, *node));
    full.count() >= majority(map.replicas())
}

pub(super) fn up_in(map: &ShardMap, liveness: &Liveness, region: &str) -> usize {
    map.hosts(region).into_iter().filter(|node| liveness.is_up(*node)).count()
}

/// Those with a serving node.
pub(super) fn regions(map: &ShardMap) -> BTreeSet<&String> {
    let serving = map.nodes().filter(|(_, node)| node.duty == Duty::Serving);
    serving.map(|(_, node)| &node.spec.region).collect()
}

pub(super) fn serving_in(map: &ShardMap, region: &str) -> usize {
    map.nodes().filter(|(_, it)| it.duty == Duty::Serving && it.spec.region == region).count()
}
