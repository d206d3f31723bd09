//! H7: the homes at which a claim could only fail just now.

use std::collections::BTreeSet;

use quietmeter_protocol::Home;
use quietmeter_shardmap::{HomeState, ShardId, ShardMap};
use quietmeter_store_core::{Coordinator, HomeKey, Tick};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SilentHomes {
    /// Home shards to which most links are down.
    shards: BTreeSet<ShardId>,
    /// Closed, but not yet heeded.
    pub(crate) closing: BTreeSet<Home>,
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
        self.shards.iter().filter(|_| !self.is_cut_off).map(|shard| shard.home()).collect()
    }

    pub(crate) fn of(coordinator: &mut Coordinator, map: &ShardMap, now: Tick) -> Self {
        let closing = coordinator.closing_homes(now);
        let at_homes = map.homes().flat_map(|(_, site)| site.shards()).map(|(id, _)| id);
        let shards = BTreeSet::from_iter(at_homes.filter(|id| !coordinator.reaches(*id)));
        let reached = || map.shards().filter(|(id, _)| coordinator.reaches(*id)).count();
        let is_cut_off = !shards.is_empty() && reached() * 2 < map.shard_count() as usize;
        Self { shards, closing, is_cut_off }
    }
}
