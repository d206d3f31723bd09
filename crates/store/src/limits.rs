//! Every limit and delay of this crate.

use std::time::Duration;

/// How often a busy node reads its sockets and syncs its log. A sync costs as much CPU as dozens of
/// requests.
pub const CYCLE: Duration = Duration::from_millis(6);
/// Requests a second at which the cycle reaches that length. An idle node syncs at once.
pub const FULL_RATE: u32 = 1500;
/// It also has that length while this many calls are undecided. Long calls come at a low rate, yet
/// they are not one caller's, one after another.
pub const CROWD: usize = 32;
/// Once this many requests share a sync, more gain little, so the cycle shortens again, down to a limit.
pub const GROUP: f64 = 80.0;
pub const BUSIEST_CYCLE: Duration = Duration::from_millis(3);
/// After a sync that took longer, the serving thread leaves the next one to the disk's own thread.
pub const QUICK_SYNC: Duration = Duration::from_millis(4);

/// Peers' messages get at least this long in each cycle, and longer while more than so many wait.
pub const PEER_TURN: Duration = Duration::from_millis(1);
pub const WAITING_PEER_MESSAGES: usize = 64;

/// Reports that wait for the ledger. More are dropped, and the node makes them again.
pub const REPORTS: usize = 4;

/// New claims are refused once the inbox has been full for this long. A short stall fills it too, but
/// that backlog clears in milliseconds.
pub const BACKLOG: Duration = Duration::from_millis(100);
/// They are also refused while the oldest write has waited this long for its sync.
pub const SYNC_LAG: Duration = Duration::from_millis(1500);

/// A search of more epochs than this has its reads made by another thread.
pub const WIDE_SEARCH: u32 = 3;
/// How many such searches may wait. Look-ups cost their sender nothing, so they are refused first.
pub const WAITING_CLAIMS: usize = 1024;
pub const WAITING_LOOK_UPS: usize = 256;

/// How often the disk's gauges are brought up to date.
pub const USAGE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a stopping node waits for a sync that replies depend on.
pub const DRAIN: Duration = Duration::from_secs(2);
/// How often the node asks the ledger for the epoch, to know what it may seal.
pub const EPOCH_POLL: Duration = Duration::from_secs(5);
pub const LEDGER_RETRY: Duration = Duration::from_secs(1);

/// A node that has been ready for this long is not in a crash loop.
pub const STABLE: Duration = Duration::from_secs(3);
/// Unstable starts in a row that cost no pause. Each further one doubles it, up to a limit.
pub const FREE_STARTS: u32 = 3;
pub const FIRST_START_PAUSE: Duration = Duration::from_millis(500);
pub const LAST_START_PAUSE: Duration = Duration::from_secs(16);
