//! Every limit and default of this crate.

use std::time::Duration;

pub const MAX_NODES: usize = 4096;
pub const MAX_REGIONS: usize = 32;
pub const MAX_SHARDS: u32 = 16_384;
/// The most that a version takes. That of a restore, which is a date in microseconds, has 51.
pub const VERSION_BITS: u32 = 56;
/// More changes than a map ever has beyond those that are kept. It refuses commands from half as many
/// on. A restarted ledger skips twice as many versions, which must stay fewer than the microseconds
/// that a restart takes, since a restore goes on from the date.
pub const UNKEPT_CHANGES: u64 = 1 << 15;
/// The restarts of the whole ledger whose skipped versions a map lists.
pub const GAPS: usize = 32;
/// For a node's name, region and address.
pub const MAX_NAME_BYTES: usize = 255;

/// Seats on each node when the topology gives no shard count. A restart changes this many views and
/// reads from up to twice as many peers, and one moved seat shifts this fraction of a node's load.
pub const SEATS_PER_NODE: u32 = 12;
/// A cluster is founded with so many shards, unless a node that held them all would have more sealed files
/// than this, or less than this long to seal each.
pub const SHARDS_TO_GROW: u32 = 1024;
pub const SEALED_FILES_PER_NODE: u32 = 400_000;
pub const EPOCH_PER_SHARD: Duration = Duration::from_secs(10);
/// The fewest shards that a caller can aim at by choosing nullifiers, in a cluster that has as many.
pub const SHARDS_PER_CELL: u32 = 12;

/// A node that the ledger has not heard from for this long is down.
pub const SILENCE: Duration = Duration::from_secs(4);
/// A node copies two seats at once, or one in so many of its share if that is more. More would slow the
/// calls that it and its sources serve.
pub const COPIES_PER_NODE: usize = 2;
pub const SHARE_PER_COPY: usize = 6;
/// Steps in one plan.
pub const MOVES_PER_PLAN: usize = 1024;
/// Seats of this mean size or more are copied before they are benched (S25). Smaller ones take less time
/// to copy than to ask for.
pub const HEIR_FROM_BYTES: u64 = 1 << 20;
/// A node takes a seat only if that leaves it a fifth of its room. It gives seats up once a tenth is left.
pub const USED_PER_FREE_TO_TAKE: u64 = 4;
pub const USED_PER_FREE_TO_SHED: u64 = 9;
/// After a rest of this length, the rate of moves is counted anew.
pub const MOVES_END_AFTER: Duration = Duration::from_secs(120);
/// With more than one node down, and more than one in this many of a region or of the cluster, the
/// cause is more likely the network than the nodes, and nothing is moved.
pub const OUTAGE_OF_REGION: usize = 2;
pub const OUTAGE_OF_CLUSTER: usize = 10;
/// A shard whose seat has been benched so often without moving is left alone for this long.
pub const BENCHINGS_PER_MOVE: u32 = 6;
pub const MOVE_PAUSE: Duration = Duration::from_secs(300);

/// A home's horizon lies so many epochs back.
pub const HOME_EPOCHS: u32 = 3;
/// The most shards of one home. Their numbers within it take a byte.
pub const HOME_SHARDS: usize = 256;
/// The seats of a home that a node copies at once. Each has a few epochs of blank records.
pub const HOME_COPIES_PER_NODE: usize = 12;
/// With fewer regions, no home is founded unasked.
pub const HOME_REGIONS: usize = 3;
/// The most that are in the map at once, counting those that are being retired.
pub const HOMES_PER_REGION: usize = 3;
/// The defaults of [`Patience`](crate::Patience), and how often its second wait doubles at most.
pub const HOME_CLOSES_AFTER: Duration = Duration::from_secs(10);
pub const HOME_RETURNS_AFTER: Duration = Duration::from_secs(600);
pub const HOME_DOUBLINGS: u32 = 7;
/// A home closes this soon if its whole region is silent, and most gateways miss it too.
pub const REGION_LOST_AFTER: Duration = Duration::from_millis(2500);
/// A home is reshaped once a new one would have so many times its shards.
pub const HOME_OUTGROWN: usize = 4;
/// The epochs for which a home stays open beside its successor.
pub const HOME_RETIRES_AFTER: u32 = 2;
