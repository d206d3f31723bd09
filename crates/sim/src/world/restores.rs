//! Loses the ledger and restores it from an old backup, and plays the operator meanwhile (S15).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quietmeter_protocol::Home;
use quietmeter_shardmap::{
    Command, Marks, NodeId, NodeSpec, Restoration, Shard, ShardId, ShardMap,
};

use super::World;
use super::process::Pid;
use crate::profile::{Profile, REGIONS, Weather};

const MAX_BACKUPS: usize = 3;
/// More versions than a run uses.
pub(super) const LEAP: u64 = 1 << 20;

pub(super) struct Restores {
    /// The first is from the founding, and stays.
    backups: Vec<Arc<ShardMap>>,
    /// Each shard's last view, which is where its records are whatever a restored ledger believes.
    seatings: BTreeMap<ShardId, Shard>,
    /// Their shards hold nothing any more.
    pub closed_homes: BTreeSet<Home>,
    /// Processes before this one began under a ledger that has been lost.
    pub first_since: Pid,
    /// Whether the disks have ever been made to look as if version 0.2.0 had written them.
    had_no_views: bool,
    /// A benched seat is no witness. So beside one, a single lost disk can keep a restored shard shut.
    pub met_benching: bool,
}

impl Restores {
    pub fn new(map: &Arc<ShardMap>) -> Self {
        let seatings = map.shards().map(|(id, shard)| (id, shard.clone())).collect();
        Self {
            backups: vec![map.clone()],
            seatings,
            closed_homes: BTreeSet::new(),
            first_since: 0,
            had_no_views: false,
            met_benching: false,
        }
    }

    pub fn seating(&self, shard: ShardId) -> &Shard {
        &self.seatings[&shard]
    }

    fn spread(&self) -> impl Iterator<Item = &Shard> {
        self.seatings.iter().filter(|(id, _)| id.home() == Home::NONE).map(|(_, shard)| shard)
    }

    pub fn shards_of(&self, node: NodeId) -> Vec<ShardId> {
        let shards = self.seatings.iter().filter(|(id, _)| !self.closed_homes.contains(&id.home()));
        shards.filter(|(_, shard)| shard.seat_of(node).is_some()).map(|(id, _)| *id).collect()
    }

    pub fn has_happened(&self) -> bool {
        self.first_since > 0
    }

    pub fn outlived_its_ledger(&self, pid: Pid) -> bool {
        pid < self.first_since
    }
}

pub(super) fn spec(profile: &Profile, number: usize) -> NodeSpec {
    let regions = if profile.has_homes() { REGIONS } else { profile.replicas };
    NodeSpec {
        name: format!("store-{number}"),
        region: format!("r{}", if profile.is_scattered { number } else { number % regions }),
        address: "simulated".into(),
    }
}

impl World {
    pub(super) fn restore_ledger(&mut self) -> bool {
        // A cluster that has never served is simply founded again. Seats need time to move in between.
        let is_due = self.dice.percent(if self.map.is_restoring() { 10 } else { 30 });
        if !is_due || !self.restores.spread().all(|shard| shard.open) {
            return false;
        }
        self.restore_now();
        true
    }

    pub(super) fn restore_now(&mut self) {
        self.note(format_args!("the ledger is restored"));
        // With several shards, a write-off that one needs could be a second fault in another.
        let may_lack_views = self.profile.shards == 1 && self.profile.weather == Weather::Storm;
        let has_benched = self.restores.spread().any(Shard::has_benched);
        self.restores.met_benching |= has_benched;
        if may_lack_views && !self.profile.benching && self.dice.percent(50) {
            self.restores.had_no_views = true;
            for node in self.nodes() {
                let outage = self.dice.between(0..=self.profile.outage);
                self.kill_store(node, outage);
                self.disk(node).forget_notes();
            }
        }
        let knows_topology = self.restores.had_no_views || self.dice.percent(40);
        let topology = (0..self.profile.nodes).map(|number| spec(&self.profile, number));
        let restoration = Restoration {
            version: self.ledger.as_ref().map_or(self.map.version(), |it| it.highest) + LEAP,
            topology: knows_topology.then(|| topology.collect()),
        };
        self.restores.first_since = self.processes.len();
        if self.ledger.is_some() {
            return self.restore_whole_ledger(&restoration);
        }
        let backup = self.restores.backups[self.dice.below(self.restores.backups.len())].clone();
        if self.dice.percent(50) {
            self.marks = Marks::default();
        }
        let restored = Arc::unwrap_or_clone(backup).restored(&restoration);
        self.install(restored.expect("the topology is valid"));
    }

    /// Follows the map's views, so that faults are counted against the seats that hold the records.
    pub(super) fn note_seatings(&mut self) {
        for (id, heir) in self.map.heirs() {
            let is_seated = |node| self.map.shard(*id).is_some_and(|it| it.seat_of(node).is_some());
            assert!(is_seated(heir.from) && !is_seated(heir.to), "an heir outlives its move");
        }
        let mut viewless = self.map.shards().filter(|(_, shard)| !shard.has_view());
        self.restores.met_benching |= viewless.any(|(_, shard)| shard.has_benched());
        for (id, shard) in self.map.all_shards().filter(|(_, shard)| shard.has_view()) {
            let before = self.restores.seatings.entry(id).or_insert_with(|| shard.clone());
            for seat in &shard.seats {
                // A restored ledger may never hear of a move that had hardly begun, and undo it.
                if before.seat_of(seat.member.node).is_none_or(|old| old.seated != seat.seated) {
                    self.machines[seat.member.node.0 as usize].damaged.insert(id);
                }
            }
            let horizon = before.horizon.max(shard.horizon);
            *before = shard.clone();
            before.horizon = horizon;
        }
    }

    /// Nodes join in the order of their numbers, and keep them through a restore.
    pub(super) fn add_node(&mut self) {
        let listed = self.map.nodes().count();
        if listed < self.profile.nodes {
            self.apply(&Command::Add(spec(&self.profile, listed)));
        }
    }

    pub(super) fn operate(&mut self) {
        if self.dice.percent(20) {
            let at = 1 + self.dice.below(MAX_BACKUPS);
            self.restores.backups.truncate(at);
            self.restores.backups.push(self.map.clone());
        }
        if self.healing || self.dice.percent(30) {
            self.add_node();
        }
        if !self.map.is_restoring() {
            return;
        }
        let node = NodeId(self.dice.below(self.profile.nodes) as u32);
        if self.restores.had_no_views && self.restores.shards_of(node).is_empty() {
            self.apply(&Command::WriteOff(node));
        } else if !self.healing && self.dice.percent(30) && self.may_damage(node) {
            self.note(format_args!("node {node} is written off"));
            self.mark_damaged(node);
            self.apply(&Command::WriteOff(node));
        }
    }
}
