//! The ledger's and the gateways' parts in telling a node's latest disk from an earlier copy (S18, S28).

use quietmeter_shardmap::{DiskMark, MarkReport, NodeId};
use quietmeter_store_core::{Tick, last_rejoin, noted_mark};

use super::World;
use super::process::{Core, Input, Pid};
use crate::disk::SimDisk;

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

    /// S28, as if some gateway that had the mark always lived to show it.
    pub(super) fn tell_gateways_mark(&mut self, pid: Pid) {
        let keeps_marks = self.profile.benching;
        if let Core::Store(node, store) = &self.process(pid).core {
            let (node, mark) = (*node, store.synced_mark().filter(|_| keeps_marks));
            let held = &mut self.machine(node).gateways_mark;
            *held = mark.max(*held);
        }
    }

    /// Whether the ledger has a mark that is sure to have been made after `copied_at`, or gateways
    /// have one that the copy lacks.
    pub(super) fn is_outdated(&mut self, node: NodeId, copied_at: Tick, copy: &SimDisk) -> bool {
        let machine = self.machine(node);
        // A process makes no mark until it has caught up in every seat, so its copy can lack one and be later.
        let is_later = |mark: &DiskMark| last_rejoin(copy) > Some(mark.incarnation);
        let held = machine.gateways_mark.filter(|mark| !is_later(mark));
        copied_at < machine.marked_at[1] || noted_mark(copy) < held
    }
}
