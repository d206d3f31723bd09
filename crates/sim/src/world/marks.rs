//! The ledger's part in telling a node's latest disk from an earlier copy (S18).

use quietmeter_shardmap::{MarkReport, NodeId};
use quietmeter_store_core::Tick;

use super::World;
use super::process::{Input, Pid};

impl World {
    pub(super) fn answer_mark(&mut self, pid: Pid, report: MarkReport) {
        if !self.map_is_open() {
            return;
        }
        let node = report.member.node;
        let before = self.marks.of(&self.map, node);
        if self.profile.benching {
            self.marks.record(&self.map, &report);
        }
        let latest = self.marks.of(&self.map, node);
        // A mark is made only after the one before it was recorded, if that ever is.
        if latest > before {
            let now = self.now;
            let [last, earlier] = &mut self.machine(node).marked_at;
            *earlier = std::mem::replace(last, now);
        }
        self.send_from_ledger(pid, Input::Mark(report.member, latest));
    }

    /// Whether the ledger has a mark that is sure to have been made after `copied_at`.
    pub(super) fn is_outdated(&mut self, node: NodeId, copied_at: Tick) -> bool {
        copied_at < self.machine(node).marked_at[1]
    }
}
