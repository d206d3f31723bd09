//! What a store node keeps on its disk, and shows to a restored ledger (S15).
//!
//! Nodes go by their names here. A backup lacks those that were added later, so a restored ledger may
//! number them differently.

use quietmeter_protocol::Epoch;
use serde::{Deserialize, Serialize};

use crate::{Bench, Duty, NodeId, NodeSpec, Shard, ShardId, ShardMap, Version, ViewNumber};

/// The store nodes of a map, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roster {
    /// Of a map that listed them so.
    pub version: Version,
    pub nodes: Vec<(NodeSpec, Duty)>,
}

/// A view, without the processes that it named.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedView {
    pub number: ViewNumber,
    /// In seat order.
    pub seats: Vec<NamedSeat>,
}

/// One seat of a [`NamedView`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NamedSeat {
    pub name: String,
    /// As [`Seat::seated`](crate::Seat::seated).
    pub seated: ViewNumber,
    pub bench: Bench,
}

/// What one disk holds of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holding {
    pub shard: ShardId,
    /// The last that named a process on this disk. Version 0.2.0 kept none.
    pub view: Option<NamedView>,
    /// The `seated` number of the seat in which the disk is whole (S9), if it is.
    pub whole_since: Option<ViewNumber>,
    pub horizon: Epoch,
}

/// All that a starting node can tell a restored ledger. An empty disk shows the default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Showing {
    /// The latest that the node has heard of.
    pub epoch: Epoch,
    pub roster: Roster,
    pub holdings: Vec<Holding>,
}

impl Showing {
    /// The highest version that some ledger is known to have used.
    pub fn version(&self) -> Version {
        self.views().fold(self.roster.version, Version::max)
    }

    /// The earliest version by which the disk is known to have been in use. An empty one has none.
    pub(crate) fn in_use_since(&self) -> Option<Version> {
        self.views().chain((!self.roster.nodes.is_empty()).then_some(self.roster.version)).min()
    }

    fn views(&self) -> impl Iterator<Item = ViewNumber> {
        self.holdings.iter().filter_map(|held| Some(held.view.as_ref()?.number))
    }
}

impl ShardMap {
    /// The nodes, as a store node keeps them.
    pub fn roster(&self) -> Roster {
        let nodes = self.nodes.iter().map(|node| (node.spec.clone(), node.duty)).collect();
        Roster { version: self.version, nodes }
    }
}

impl Roster {
    /// Whether these are the nodes of `map`, whatever its version.
    pub fn lists(&self, map: &ShardMap) -> bool {
        let own = self.nodes.iter().map(|(spec, duty)| (spec, *duty));
        own.eq(map.nodes.iter().map(|node| (&node.spec, node.duty)))
    }

    /// Whether it has a node with this number.
    pub fn has(&self, node: NodeId) -> bool {
        (node.0 as usize) < self.nodes.len()
    }

    /// `None` if the view has a node that is not listed.
    pub fn name(&self, view: &Shard) -> Option<NamedView> {
        let seats = view.seats.iter().map(|seat| {
            let (spec, _) = self.nodes.get(seat.member.node.0 as usize)?;
            Some(NamedSeat { name: spec.name.clone(), seated: seat.seated, bench: seat.bench })
        });
        Some(NamedView { number: view.view_number, seats: seats.collect::<Option<_>>()? })
    }
}
