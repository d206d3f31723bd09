//! The map itself, and the deltas that keep copies of it current.

use std::fmt;
use std::sync::Arc;

use quietmeter_protocol::{Epoch, Home};
use serde::{Deserialize, Serialize};

use crate::encoding::PackedNode;
use crate::homes::{Homes, HomesDelta};
use crate::keeping::{Announcements, Lineage};
use crate::moves::Moves;
use crate::muster::Muster;
use crate::placement::Regions;
use crate::{
    Bench, Command, Incarnation, Layout, Member, NodeSpec, Refusal, RoundTrip, Seat, Shard,
    ShardId, Standing, Topology, Version, placement,
};

/// A position in [`ShardMap::nodes`]. Never given to a second name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Duty {
    Serving,
    /// Its seats are being moved away. Once it has none it can be switched off.
    Draining,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "PackedNode", into = "PackedNode")]
pub struct Node {
    pub spec: NodeSpec,
    pub duty: Duty,
    pub incarnation: Incarnation,
    /// The number that the process drew for its [`Command::Show`].
    pub nonce: u64,
    /// Set by the node's first [`Command::Show`] or [`Command::Observe`]. A stored log can have commands
    /// that were refused for the lack of it, and they must be refused again when it is replayed.
    pub heeds_benching: bool,
    pub(crate) changed: Version,
}

/// Every store node, and who has each seat of each shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ShardMap {
    pub(crate) version: Version,
    pub(crate) header: Header,
    pub(crate) round_trips: Vec<RoundTrip>,
    pub(crate) nodes: Vec<Node>,
    pub(crate) shards: Vec<Shard>,
    /// From a restore until every shard has a view again.
    pub(crate) muster: Option<Box<Muster>>,
    pub(crate) lineage: Lineage,
    /// Only the ledger's own map has these.
    pub(crate) announcements: Announcements,
    /// A watcher's copy has only the heirs.
    pub(crate) moves: Moves,
    pub(crate) homes: Homes,
    /// Only a watcher's copy has this, and it is not encoded.
    pub(crate) milestone: Option<Arc<[u8]>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Header {
    pub announced: Epoch,
    pub cells: u32,
}

/// The entries that changed after some version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    spread: SpreadDelta,
    homes: HomesDelta,
}

/// A [`Delta`] without the homes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct SpreadDelta {
    since: Version,
    version: Version,
    announced: Epoch,
    nodes: Vec<(NodeId, Node)>,
    shards: Vec<(ShardId, Shard)>,
}

impl ShardMap {
    /// Places every shard. None is open until all its members have started and founded it.
    pub fn found(topology: &Topology) -> Result<Self, Refusal> {
        let shards = topology.shard_count()?;
        let mut map = Self {
            version: 1,
            header: Header { announced: 0, cells: Layout::of(shards).cells },
            round_trips: topology.round_trips.clone(),
            nodes: Vec::new(),
            shards: Vec::new(),
            muster: None,
            lineage: Lineage::default(),
            announcements: Announcements::new(),
            moves: Moves::default(),
            homes: Homes::default(),
            milestone: None,
        };
        for spec in &topology.nodes {
            if map.node_named(&spec.name).is_some() {
                return Err(Refusal::Invalid(format!("two store nodes are named {}", spec.name)));
            }
            map.apply(&Command::Add(spec.clone()))?;
        }
        let version = map.version;
        let seat = |node| {
            Seat::new(Member { node, incarnation: 0 }, version, Standing::Founding, Bench::Active)
        };
        let (regions, hosts) = (Regions::new(&map), Vec::from_iter(map.nodes().map(|(id, _)| id)));
        map.shards =
            placement::initial(&regions, &hosts, shards as usize, topology.replicas.into())
                .into_iter()
                .map(|nodes| Shard {
                    view_number: version,
                    seats: nodes.into_iter().map(seat).collect(),
                    open: false,
                    horizon: 0,
                    changed: version,
                })
                .collect();
        Ok(map)
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// The horizon that the members of this shard should work towards closing for (S10).
    pub fn announced_horizon_of(&self, shard: ShardId) -> Epoch {
        if shard.home() == Home::NONE { self.header.announced } else { self.homes.announced }
    }

    /// That of every spread shard.
    pub fn announced_horizon(&self) -> Epoch {
        self.header.announced
    }

    pub fn round_trips(&self) -> &[RoundTrip] {
        &self.round_trips
    }

    pub fn layout(&self) -> Layout {
        Layout { shards: self.shard_count(), cells: self.header.cells }
    }

    pub fn shard_count(&self) -> u32 {
        self.shards.len() as u32
    }

    pub fn replicas(&self) -> usize {
        self.shards[0].seats.len()
    }

    /// A spread shard, or one of a home that is in the map.
    pub fn shard(&self, id: ShardId) -> Option<&Shard> {
        if id.home() == Home::NONE { self.shards.get(id.index()) } else { self.homes.shard(id) }
    }

    pub(crate) fn shard_mut(&mut self, id: ShardId) -> Option<&mut Shard> {
        if id.home() == Home::NONE {
            self.shards.get_mut(id.index())
        } else {
            self.homes.shard_mut(id)
        }
    }

    /// The spread shards, and then those of the homes.
    pub fn all_shards(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        self.shards().chain(self.homes().flat_map(|(_, site)| site.shards()))
    }

    /// The spread shards, which hold the money.
    pub fn shards(&self) -> impl Iterator<Item = (ShardId, &Shard)> {
        (0..).map(ShardId).zip(&self.shards)
    }

    /// The shards in which `node` has a seat, those of homes included.
    pub fn shards_of(&self, node: NodeId) -> impl Iterator<Item = (ShardId, &Shard)> {
        self.all_shards().filter(move |(_, shard)| shard.seat_of(node).is_some())
    }

    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(id.0 as usize)
    }

    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        (0..).map(NodeId).zip(&self.nodes)
    }

    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.nodes().find(|(_, node)| node.spec.name == name).map(|(id, _)| id)
    }

    /// How many seats of spread shards each node holds, in the order of [`nodes`](Self::nodes).
    pub fn loads(&self) -> Vec<usize> {
        let mut loads = vec![0; self.nodes.len()];
        self.shards.iter().flat_map(Shard::nodes).for_each(|node| loads[node.0 as usize] += 1);
        loads
    }

    /// The process that drew `nonce`, if it is the newest of its node.
    pub fn started(&self, node: NodeId, nonce: u64) -> Option<Member> {
        let entry =
            self.node(node).filter(|entry| entry.incarnation > 0 && entry.nonce == nonce)?;
        Some(Member { node, incarnation: entry.incarnation })
    }

    /// Each entry remembers when it last changed, so no history is needed to serve any watcher.
    pub fn delta_since(&self, since: Version) -> Delta {
        let nodes = self.nodes().filter(|(_, node)| node.changed > since);
        let shards = self.shards().filter(|(_, shard)| shard.changed > since);
        let spread = SpreadDelta {
            since,
            version: self.version,
            announced: self.header.announced,
            nodes: nodes.map(|(id, node)| (id, node.clone())).collect(),
            shards: shards.map(|(id, shard)| (id, shard.clone())).collect(),
        };
        Delta { spread, homes: self.homes.delta_since(since) }
    }

    /// The newer map, or `None` if `delta` is no news or does not fit this one.
    pub fn patched(&self, delta: Delta) -> Option<Self> {
        let Delta { spread: delta, homes } = delta;
        if !(delta.since..delta.version).contains(&self.version) {
            return None;
        }
        let header = Header { announced: delta.announced, ..self.header };
        let mut map = Self { version: delta.version, header, ..self.clone() };
        for (id, node) in delta.nodes {
            if id.0 as usize == map.nodes.len() {
                map.nodes.push(node);
            } else {
                *map.nodes.get_mut(id.0 as usize)? = node;
            }
        }
        for (id, shard) in delta.shards {
            *map.shards.get_mut(id.0 as usize)? = shard;
        }
        map.homes.patch(homes)?;
        Some(map)
    }
}
