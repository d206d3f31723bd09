//! Runs the ledger's own planner, as its controller does (S17).

use std::time::Duration;

use quietmeter_shardmap::{Command, Duty, Liveness, NodeId};

use super::{World, restores};

impl World {
    pub(super) fn drain_or_add(&mut self, node: NodeId) -> bool {
        let before = self.map.version();
        self.apply(&match self.map.node(node).map(|node| node.duty) {
            Some(Duty::Serving) => Command::Drain(node),
            _ => Command::Add(restores::spec(&self.profile, node.0 as usize)),
        });
        self.map.version() > before
    }

    /// The ledger is as slow as it can be to notice a death: it never does.
    pub(super) fn control(&mut self) {
        let (map, now) = (self.map.clone(), Duration::from_millis(self.now));
        let steps = self.mover.plan(&map, &Liveness::default(), now);
        steps.iter().for_each(|step| self.apply(step));
        let newcomers = self.map.shards().zip(map.shards());
        let moved = newcomers.filter(|((_, new), (_, old))| !new.nodes().eq(old.nodes()));
        self.counts.planned_moves += moved.count() as u64;
    }
}
