//! Runs with three regions, in which the ledger's own rule founds and closes homes (H1, H7).

mod faults;
mod healing;
mod spends;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_protocol::{Epoch, Home};
use quietmeter_shardmap::{Command, Founder, Liveness, NodeId, Patience, home_horizon};
use quietmeter_store_core::Tick;

pub(super) use self::spends::Offer;
use self::spends::Resident;
use super::process::{Input, Pid};
use super::{Event, World};
use crate::disk::SimDisk;
use crate::profile::{Profile, REGIONS};

/// How long the ledger holds a watch that has no news.
const WATCH_HOLD: Tick = 750;

#[derive(Default)]
pub(super) struct Homes {
    founder: Founder,
    /// When the ledger last heard each node.
    heard: BTreeMap<NodeId, Tick>,
    /// Every home that a map has had.
    names: BTreeSet<Home>,
    /// Those that may have been rolled back unseen. Their tickets can run twice, and still not mint.
    unsound: BTreeSet<Home>,
    /// By the tickets' numbers.
    residents: BTreeMap<usize, Resident>,
    /// The first epoch of each generation.
    switches: BTreeSet<Epoch>,
    /// What a region's disks are about to go back to.
    copies: Vec<(NodeId, SimDisk)>,
}

impl Homes {
    pub fn new(profile: &Profile) -> Self {
        // A hasty ledger closes homes that are only slow, which must be safe too.
        let close_after = Duration::from_millis(profile.outage.clamp(1_000, 10_000));
        let patience = Patience { close_after, refound_after: Duration::from_secs(1) };
        Self { founder: Founder::new(patience), ..Self::default() }
    }
}

impl World {
    pub(super) fn region_of(&self, pid: Pid) -> usize {
        let gateway = || self.gateways.iter().position(|it| *it == pid).unwrap_or(0);
        self.node_of(pid).map_or_else(gateway, |node| node.0 as usize) % REGIONS
    }

    pub(super) fn has_all_homes(&mut self) -> bool {
        self.map.homes().filter(|(_, site)| site.is_open()).count() == REGIONS && self.serves()
    }

    pub(super) fn tend_homes(&mut self) {
        let now = self.now;
        for node in self.nodes() {
            let pid = self.machine(node).running.as_ref().ok().copied();
            let is_heard = pid
                .is_some_and(|pid| self.hears_ledger(pid) && self.process(pid).paused_until <= now);
            if is_heard || !self.ledger_is_up() {
                self.homes.heard.insert(node, now);
            }
        }
        let silent = self.homes.heard.iter().map(|(id, at)| (*id, Duration::from_millis(now - at)));
        let liveness =
            Liveness { silent: silent.collect(), replace_after: Duration::from_secs(3_600) };
        for command in
            self.homes.founder.plan(&self.map, &liveness, true, Duration::from_millis(now))
        {
            self.apply(&command);
        }
        self.apply(&Command::AnnounceHomeHorizon(home_horizon(self.epoch)));
    }

    /// Follows each new map.
    pub(super) fn note_homes(&mut self) {
        let highest =
            self.map.shards().map(|(_, it)| it.horizon).chain([self.map.announced_horizon()]).max();
        assert!(highest <= Some(self.epoch - self.profile.lifetime), "credit expires early");
        let in_map = BTreeSet::from_iter(self.map.homes().map(|(name, _)| name));
        // Nodes that saw the closing have emptied their seats, which no count of damage shows.
        if self.profile.puts_old_disks_back() {
            self.homes.unsound.extend(in_map.intersection(&self.restores.closed_homes));
        }
        self.homes.names.extend(&in_map);
        self.restores.closed_homes = &self.homes.names - &in_map;
        self.counts.homes.closed = self.restores.closed_homes.len() as u64;
    }

    /// Answers each gateway's watch of the map (H4).
    pub(super) fn confirm_maps(&mut self) {
        if self.map_is_open() {
            let confirmed = Input::Confirmed(self.served_map().version(), self.now);
            self.gateways
                .clone()
                .into_iter()
                .for_each(|it| self.send_from_ledger(it, confirmed.clone()));
        }
        self.schedule(WATCH_HOLD, Event::ConfirmMaps);
    }

    pub(super) fn perhaps_rotate(&mut self) {
        if self.dice.percent(15) {
            self.homes.switches.insert(self.epoch);
        }
    }
}
