//! Every limit and pace of the conversation with the ledger.

use std::time::Duration;

/// Deposits in one message, which is also one entry of the ledger's log.
pub const BATCH: usize = 1024;
/// Large enough for the largest shard map.
pub const MESSAGE_BYTES: usize = 16 << 20;

/// How long a client keeps trying, unless told otherwise. It covers an election.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// How long it waits for one node before it asks the next.
pub const ATTEMPT: Duration = Duration::from_secs(4);
/// A new ledger node copies every deposit before it becomes a member.
pub const MEMBERSHIP_ATTEMPT: Duration = Duration::from_secs(30);

/// How often a client that allows for the distance measures it.
pub const DISTANCE_POLL: Duration = Duration::from_secs(1);
/// An agreed answer takes round trips to a follower, on to the leader, to confirm that, and to compare.
pub const TRIPS_PER_ANSWER: u32 = 4;
/// The most that it adds to its patience for those. A wallet waits 10 s for a gateway.
pub const MOST_LEEWAY: Duration = Duration::from_secs(6);

/// How long a node holds a watch that has no news. Watches double as store nodes' heartbeats.
pub const WATCH_HOLD: Duration = Duration::from_millis(750);
/// For a watch at one node, unless the ledger has been found to be too far away for it.
pub const WATCH_ATTEMPT: Duration = Duration::from_millis(1500);
/// For a call that only finds out whether a link has fallen silent.
pub const PROBE: Duration = Duration::from_millis(100);

/// How often a gateway or a store node asks who the ledger's members are.
pub const MEMBERS_POLL: Duration = Duration::from_millis(500);

/// How often a gateway or a store node shows each ledger node its newest milestone.
pub const WITNESS_POLL: Duration = Duration::from_millis(500);

/// How often a gateway tells each ledger node that it runs.
pub const PRESENCE_EVERY: Duration = Duration::from_secs(1);

/// A keeper asks every ledger node at once, so a silent one holds nothing up and a distant one has time.
pub const KEEPER_ATTEMPT: Duration = Duration::from_secs(20);
/// Between a keeper's tries at a ledger node that fails it.
pub const KEEPER_RETRY: Duration = Duration::from_millis(200);
/// Of a list that a keeper copies.
pub const STUBS_PER_MESSAGE: u64 = 16_384;
pub const ROWS_PER_MESSAGE: u64 = 16_384;
/// Of the deposits that come with a record, which must not wait long for them, or that a keeper hands back.
pub const ROWS_PER_PAGE: u64 = 4096;

/// How long a leader with no sealing keys waits for a gateway to hand them back.
pub const KEYS_RETURNED_WITHIN: Duration = Duration::from_secs(5);

pub const FIRST_RETRY: Duration = Duration::from_millis(20);
pub const LAST_RETRY: Duration = Duration::from_millis(400);

/// At each switch, a gateway copies the newest so many redemptions. They take 45 MB.
pub const COPIED_REDEMPTIONS: usize = 400_000;
pub const BETWEEN_COPIES: Duration = Duration::from_secs(1);
