//! Runs the ledger's own planner, as its controller does (S17).

use std::time::Duration;

use quietmeter_shardmap::{Command, Duty, Liveness, Move, NodeId, Room, ShardId, Step};

use super::{World, restores};

impl World {
    pub(super) fn drain_or_add(&mut self, node: NodeId) -> bool {
        let before = self.map.version();
        // Large seats are copied before they are benched (S25), and others after.
        if self.profile.shards > 1 {
            let room = Room { used: 1 << 30, free: 1 << 40 };
            self.nodes().for_each(|node| self.apply(&Command::Measured { node, room }));
        }
        self.apply(&match self.map.node(node).map(|node| node.duty) {
            Some(Duty::Serving) => Command::Drain(node),
            _ => Command::Add(restores::spec(&self.profile, node.0 as usize)),
        });
        self.map.version() > before
    }

    /// S25. Any node may be an heir, whatever else goes on, and need never get the seat.
    pub(super) fn invite(&mut self, shard: ShardId, from: NodeId, to: NodeId) {
        let (step, to) = match self.map.heirs().get(&shard) {
            Some(heir) => (Step::Dismiss, heir.to),
            None => (Step::Invite, to),
        };
        self.apply(&Move { step, shard, from, to }.command());
    }

    /// The ledger is as slow as it can be to notice a death: it never does.
    pub(super) fn control(&mut self) {
        let (map, now) = (self.map.clone(), Duration::from_millis(self.now));
        let steps = self.mover.plan(&map, &Liveness::default(), now);
        self.apply(&Command::Move { moves: steps, date: now.as_secs() });
        let newcomers = self.map.shards().zip(map.shards());
        let moved = newcomers.filter(|((_, new), (_, old))| !new.nodes().eq(old.nodes()));
        self.counts.planned_moves += moved.count() as u64;
    }
}
