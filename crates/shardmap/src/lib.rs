//! Which store node holds which shard, and the rules for changing that (S7, S9, S10, S12, S13, S15 to S18).
//!
//! Nothing here has a clock, a socket or a disk. The ledger replicates a [`ShardMap`] and applies
//! [`Command`]s to it; the simulator does the same in one process.

mod attention;
mod bench;
mod command;
mod encoding;
mod hash;
mod homes;
mod keeping;
pub mod limits;
mod liveness;
mod map;
mod marks;
mod moves;
mod muster;
mod placement;
mod plan;
mod shard;
mod showing;
mod topology;
mod vacate;

pub use attention::{Concern, Severity, concerns, is_healthy, progress};
pub use bench::{Bench, Outlook};
pub use command::{Command, Refusal};
pub use hash::{Layout, StoreKey};
pub use homes::{
    Founder, HomePolicy, HomeState, Patience, Silences, Site, home_concerns, home_horizon,
};
pub use keeping::Lineage;
pub use liveness::Liveness;
pub use map::{Delta, Duty, Node, NodeId, ShardMap};
pub use marks::{DiskMark, MarkReport, Marks};
pub use moves::{Heir, Heirs, Holds, Move, Room, Step};
pub use muster::Restoration;
pub use plan::plan;
pub use shard::{Member, Seat, Shard, ShardId, Standing, View};
pub use showing::{Holding, NamedSeat, NamedView, Roster, Showing};
pub use topology::{NodeSpec, RoundTrip, Topology, least_shards, shards_to_grow};
pub use vacate::Mover;

/// Counts the changes to a map. It never repeats or falls, even when a ledger is restored.
pub type Version = u64;

/// Numbers a shard's memberships: the map's version when the membership came about. So view numbers
/// rise, with gaps.
pub type ViewNumber = Version;

/// Numbers the processes of one node: the map's version when the process started, or 0 if none has.
pub type Incarnation = Version;

/// How many of `replicas` seats make a majority.
pub const fn majority(replicas: usize) -> usize {
    replicas / 2 + 1
}
