//! H7: the homes at which a claim could only fail just now.

use std::collections::BTreeSet;
use std::time::Duration;

use quietmeter_protocol::Home;
use quietmeter_shardmap::{HomeState, NodeId, Shard, ShardId, ShardMap};
use quietmeter_store_core::{Coordinator, HomeKey, Tick};

use crate::limits::{LATE, OVERDUE};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SilentHomes {
    /// Home shards to which most links are down.
    shards: BTreeSet<ShardId>,
    /// Closed, but not yet heeded.
    pub(crate) closing: BTreeSet<Home>,
    /// Those whose first shard has only just stopped answering, if not for longer. That is too soon to refuse a spend.
    hushed: BTreeSet<Home>,
    /// Most homes are hushed, so the fault is likely the gateway's own.
    hears_few: bool,
    /// Most spread shards are out of reach too, so the fault is no home's.
    is_cut_off: bool,
}

impl SilentHomes {
    pub fn is_empty(&self) -> bool {
        self.shards.is_empty() && self.closing.is_empty()
    }

    /// Whether that is so for a ticket with this `key`.
    pub fn hold_up(&self, map: &ShardMap, home: Home, key: HomeKey) -> bool {
        match map.home(home) {
            HomeState::Open(site) => self.shards.contains(&key.slot_at(site).shard),
            _ => self.closing.contains(&home) || self.shards.iter().any(|it| it.home() == home),
        }
    }

    /// Those that the ledger should hear of.
    pub fn to_report(&self) -> BTreeSet<Home> {
        let hushed = self.hushed.iter().copied().filter(|_| !self.hears_few);
        self.out_of_reach().into_iter().chain(hushed).filter(|_| !self.is_cut_off).collect()
    }

    fn out_of_reach(&self) -> BTreeSet<Home> {
        self.shards.iter().map(|shard| shard.home()).collect()
    }

    /// H11: the text for relays, if wallets should keep away from any.
    pub fn word(&self) -> Option<String> {
        let homes = quietmeter_protocol::SilentHomes(
            &(&self.hushed | &self.closing) | &self.out_of_reach(),
        );
        (!homes.0.is_empty()).then(|| homes.to_string())
    }

    /// It will `hail` one node of each home to learn how late that is, and the rest of its shard only if it is.
    pub(crate) fn of(
        coordinator: &mut Coordinator,
        map: &ShardMap,
        now: Tick,
        mut hail: impl FnMut(NodeId) -> Duration,
    ) -> Self {
        let open = Vec::from_iter(map.homes().filter(|(_, site)| site.is_open()));
        let mut is_hushed = |(_, shard): (_, &Shard)| {
            shard.nodes().next().is_some_and(|first| hail(first) > LATE)
                && shard.nodes().filter(|node| hail(*node) < OVERDUE).count() < shard.majority()
        };
        let hushed = open.iter().filter(|(_, site)| site.shards().take(1).any(&mut is_hushed));
        let mut hushed = BTreeSet::from_iter(hushed.map(|(name, _)| *name));
        // The gateway's own region is then cut off, and its home is of no more use than the others.
        let hears_few = hushed.len() > 1 && 2 * hushed.len() > open.len();
        if hears_few {
            hushed.extend(open.iter().map(|(name, _)| *name));
        }
        let closing = coordinator.closing_homes(now);
        let at_homes = map.homes().flat_map(|(_, site)| site.shards()).map(|(id, _)| id);
        let shards = BTreeSet::from_iter(at_homes.filter(|id| !coordinator.reaches(*id)));
        let reached = || map.shards().filter(|(id, _)| coordinator.reaches(*id)).count();
        let is_cut_off = !shards.is_empty() && reached() * 2 < map.shard_count() as usize;
        Self { shards, closing, hushed, hears_few, is_cut_off }
    }
}
