//! Every limit and delay of this crate.

use std::time::Duration;

/// Claims and look-ups under way at once. More are refused as overload. Settling is never refused:
/// there is at most one for each running call.
pub const NEW_JOBS: usize = 16_384;
/// The client is behind while so many are, and its thread has left one untaken for this long.
pub const CROWDED_JOBS: usize = 256;
pub const BEHIND_AFTER: Duration = Duration::from_millis(100);
/// Shards audited at once.
pub const AUDITS: usize = 32;
/// Tries for one shard. A change of view or a node's start can spoil one.
pub const AUDIT_TRIES: usize = 4;

/// Claims a second at which the waits below reach their full length.
pub const FULL_RATE: u32 = 1000;
/// Those that hold up no reply's first byte also have it while this many calls are running, as with
/// long streams.
pub const CROWD: usize = 64;
/// How long a busy client leaves answers unread, to take them in together, while a first byte waits
/// for one of them, and while none does.
pub const URGENT_POLL_GAP: Duration = Duration::from_millis(1);
pub const POLL_GAP: Duration = Duration::from_millis(2);
/// How long a busy client's settlement waits to leave with a claim for the same node.
pub const SETTLE_SLACK: Duration = Duration::from_millis(25);

/// A start waits this long for nodes that neither answer nor refuse.
pub const FIRST_CONTACT: Duration = Duration::from_secs(3);
/// A gateway that stops waits this long for nodes to confirm its backlog (S29).
pub const LAST_CONFIRMATIONS: Duration = Duration::from_secs(1);
/// An operator's roll call is repeated this often, for gateways that have only just dialled again.
pub const ROLL_CALL_GAP: Duration = Duration::from_secs(1);
/// And waits this long for a gateway that does not answer.
pub const ROLL_CALL_TIME: Duration = Duration::from_secs(10);
/// How often the client looks which homes are silent.
pub const HOMES_GAP: Duration = Duration::from_millis(100);
/// Once one node's pong is so late, its shard's others are pinged too. A majority that is overdue names the home (H11).
pub const LATE: Duration = Duration::from_millis(30);
pub const OVERDUE: Duration = Duration::from_millis(200);
