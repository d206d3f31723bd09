//! What befalls a whole home or region.

use quietmeter_protocol::Home;
use quietmeter_shardmap::{Command, NodeId};
use quietmeter_store_core::Tick;
use quietmeter_store_core::limits::BORNE_CUT;

use crate::disk::SimDisk;
use crate::profile::{Fault, REGIONS};
use crate::world::process::Pid;
use crate::world::{Event, World};

impl World {
    /// Strikes the region of `node`, and says whether anything happened.
    pub(in crate::world) fn strike_region(
        &mut self,
        fault: Fault,
        node: NodeId,
        outage: Tick,
    ) -> bool {
        let (region, until) = (node.0 as usize % REGIONS, self.now + outage);
        let nodes = Vec::from_iter(self.nodes().skip(region).step_by(REGIONS));
        let (inside, outside): (Vec<Pid>, Vec<Pid>) =
            self.pids().into_iter().partition(|pid| self.region_of(*pid) == region);
        match fault {
            Fault::CloseHome => return self.close_home(region),
            Fault::DeafRegion => {
                self.network.ledger_cuts.extend(inside.into_iter().map(|pid| (pid, until)));
                self.close_home(region);
            }
            Fault::CutRegion => self.separate(&inside, &outside, until),
            Fault::CutFromRegion => {
                let gateway = self.dice.pick(&self.gateways);
                nodes
                    .into_iter()
                    .for_each(|node| self.cut_link(gateway, node, outage.min(BORNE_CUT)));
            }
            Fault::LostRegion => {
                let blanks =
                    nodes.into_iter().map(|it| (it, SimDisk::blank(self.dice.fork()))).collect();
                return self.swap_disks(blanks, outage);
            }
            _ if self.homes.copies.is_empty() => {
                self.homes.copies =
                    nodes.into_iter().map(|it| (it, self.disk(it).clone())).collect();
                // Soon, or the ledger's marks would show the copies up (S18).
                self.repeat(800, Event::RollRegionBack);
            }
            _ => return false,
        }
        true
    }

    fn close_home(&mut self, region: usize) -> bool {
        let home = self.map.home_of(&format!("r{region}"));
        self.apply(&Command::CloseHome(home));
        home != Home::NONE
    }

    pub(in crate::world) fn roll_region_back(&mut self) {
        let copies = std::mem::take(&mut self.homes.copies);
        self.swap_disks(copies, 10);
    }

    /// As many as the spread shards can bear, whatever becomes of the homes.
    fn swap_disks(&mut self, disks: Vec<(NodeId, SimDisk)>, outage: Tick) -> bool {
        let mut has_swapped = false;
        for (node, mut disk) in disks {
            if !self.may_damage_in(node, |shard| shard.home() == Home::NONE) {
                continue;
            }
            if self.profile.puts_old_disks_back() && !self.may_damage(node) {
                self.homes.unsound.extend(self.restores.shards_of(node).iter().map(|it| it.home()));
            }
            disk.kill();
            self.kill_store(node, outage);
            *self.disk(node) = disk;
            self.mark_damaged(node);
            has_swapped = true;
        }
        has_swapped
    }
}
