//! Every limit and delay of this crate.

use std::time::Duration;

/// Messages read from links and not yet handled. Beyond this, reading waits.
pub const INBOX: usize = 4096;

/// A new link is pinged soon, then less and less often.
pub const FIRST_PING_GAP: Duration = Duration::from_millis(100);
pub const LAST_PING_GAP: Duration = Duration::from_secs(12);
/// A link in use is pinged after this much silence.
pub const SILENCE: Duration = Duration::from_millis(500);
/// A node that is hailed is pinged after this much.
pub const HAIL_GAP: Duration = Duration::from_millis(100);
/// A link that stays silent this long after a ping is dead.
pub const PONG_TIMEOUT: Duration = Duration::from_secs(2);
/// The same once its node has started again. A new dial must fit into the 3 s that the node waits (S28).
pub const DOUBTED_PONG_TIMEOUT: Duration = Duration::from_secs(1);
/// The round trip is the least of this many pings, since load only ever adds to it.
pub const PINGS_KEPT: usize = 6;
/// A ping that takes this much longer than the round trip is repeated after this gap, in case the
/// path has changed.
pub const LATE_PONG: Duration = Duration::from_millis(20);
pub const LATE_PING_GAP: Duration = Duration::from_millis(400);

/// How often links are checked while a ping is out, and otherwise.
pub const BUSY_CHECK: Duration = Duration::from_millis(100);
pub const IDLE_CHECK: Duration = Duration::from_secs(4);

/// For this long after a link is lost, an unanswered dial is joined by another after each gap. That
/// is as long as the leases of running calls can have left (S5).
pub const EAGER_TIME: Duration = Duration::from_secs(4);
pub const EAGER_GAP: Duration = Duration::from_millis(250);
