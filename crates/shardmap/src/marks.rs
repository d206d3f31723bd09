//! S18: the marks by which the ledger tells a node's latest disk from an earlier copy of it.
//!
//! They are kept beside the map and not in it, since they change often and only their own node reads them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Incarnation, Member, NodeId, Shard, ShardMap, Standing};

/// It only rises, even across an empty disk, because incarnations do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskMark {
    pub incarnation: Incarnation,
    /// Of the marks that this process has made.
    pub count: u64,
}

/// From a store process, which is answered with its node's latest mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkReport {
    pub member: Member,
    /// Of a mark that it has synced. `None` only asks.
    pub count: Option<u64>,
}

impl MarkReport {
    pub fn mark(&self) -> Option<DiskMark> {
        Some(DiskMark { incarnation: self.member.incarnation, count: self.count? })
    }
}

/// By the nodes' names, which outlast a restore as their numbers may not.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks(BTreeMap<String, DiskMark>);

impl Marks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn of(&self, map: &ShardMap, node: NodeId) -> Option<DiskMark> {
        self.0.get(&map.node(node)?.spec.name).copied()
    }

    /// A process that has been replaced is ignored, or it could condemn its successor's disk.
    pub fn record(&mut self, map: &ShardMap, report: &MarkReport) {
        let Member { node, incarnation } = report.member;
        let current = map.node(node).filter(|node| node.incarnation == incarnation);
        if let Some((node, mark)) = current.zip(report.mark()) {
            let kept = self.0.entry(node.spec.name.clone()).or_insert(mark);
            *kept = mark.max(*kept);
        }
    }
}

impl Shard {
    /// Whether the operator has reopened the shard from the disk of this very process (S16). Nothing
    /// else gives a majority of the seats away at once.
    pub fn is_reopened_from(&self, member: Member) -> bool {
        let given_up = self
            .seats
            .iter()
            .filter(|seat| seat.standing == Standing::Copying && seat.seated > member.incarnation);
        given_up.count() >= self.majority()
    }
}
