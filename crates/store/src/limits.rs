//! Every limit and delay of this crate.

use std::time::Duration;

/// How often a busy node reads its sockets and syncs its log. A sync costs as much CPU as dozens of
/// requests.
pub const CYCLE: Duration = Duration::from_millis(8);
/// Requests a second at which the cycle reaches that length. An idle node syncs at once.
pub const FULL_RATE: u32 = 2000;
/// While this many calls are undecided, a sync for claims starts a cycle of at least the shortest
/// length. Long calls come at a low rate, yet they are not one caller's, one after another.
pub const CROWD: usize = 32;
/// Once this many requests share a sync, more gain little, so the cycle shortens again, down to a limit.
pub const GROUP: f64 = 80.0;
pub const SHORTEST_CYCLE: Duration = Duration::from_millis(3);
/// After a sync that took longer, the serving thread leaves the next one to the disk's own thread.
pub const QUICK_SYNC: Duration = Duration::from_millis(4);

/// Peers' messages get at least this long in each cycle, and longer while more than so many wait.
pub const PEER_TURN: Duration = Duration::from_millis(1);
pub const WAITING_PEER_MESSAGES: usize = 64;

/// How often an idle link to a peer is pinged. Its silence is what gets a dead peer benched (S12).
pub const PEER_PING: Duration = Duration::from_secs(1);

/// Reports that wait for the ledger. More are dropped, and the node makes them again.
pub const REPORTS: usize = 4;

/// New claims are refused once the inbox has been full for this long. A short stall fills it too, but
/// that backlog clears in milliseconds.
pub const BACKLOG: Duration = Duration::from_millis(100);
/// They are also refused while the oldest write has waited this long for its sync.
pub const SYNC_LAG: Duration = Duration::from_millis(1500);

/// Of one queue of wide searches.
pub struct SearchLimits {
    pub threads: u32,
    /// The time that they may spend reading, in percent of one thread's.
    pub percent: u32,
    /// Searches that wait, and their sealed files.
    pub waiting: u64,
    pub files: u64,
}

/// A full queue of any kind is about a second of cold reads.
pub const CLAIM_SEARCHES: SearchLimits =
    SearchLimits { threads: 4, percent: 400, waiting: 2048, files: 32_768 };
/// Prepares and accepts search only at a replica that missed the claim, so there are few.
pub const BALLOT_SEARCHES: SearchLimits =
    SearchLimits { threads: 2, percent: 200, waiting: 1024, files: 16_384 };
/// Look-ups cost their sender nothing, so they leave most of even a single core to paid calls.
pub const LOOK_UP_SEARCHES: SearchLimits =
    SearchLimits { threads: 1, percent: 25, waiting: 512, files: 8192 };
/// Questions that may wait for another's search of the same key: a few rivals, and their resends.
pub const FOLLOWERS: usize = 15;
/// For how long a share of time can be saved up.
pub const SAVED_UP_READING: Duration = Duration::from_millis(500);
/// Finished searches that the serving thread answers before it turns to other requests.
pub const SEARCHES_IN_A_ROW: usize = 32;
/// A search that has not begun by then is refused, while its asker still waits for an answer.
pub const SEARCH_WAIT: Duration = Duration::from_secs(1);

/// How often the disk's gauges are brought up to date.
pub const USAGE_INTERVAL: Duration = Duration::from_secs(2);
/// How long a stopping node waits for a sync that replies depend on.
pub const DRAIN: Duration = Duration::from_secs(2);
/// The least time between rounds of sealing. Each starts a new log, and with short epochs the next
/// would begin before it had sealed anything.
pub const SEAL_INTERVAL: Duration = Duration::from_secs(5);
pub const LEDGER_RETRY: Duration = Duration::from_secs(1);

/// A node that has been ready for this long is not in a crash loop.
pub const STABLE: Duration = Duration::from_secs(3);
/// Unstable starts in a row that cost no pause. Each further one doubles it, up to a limit.
pub const FREE_STARTS: u32 = 3;
pub const FIRST_START_PAUSE: Duration = Duration::from_millis(500);
pub const LAST_START_PAUSE: Duration = Duration::from_secs(16);
