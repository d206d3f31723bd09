//! Every limit and delay of this crate.

use std::time::Duration;

/// How often a busy node reads its sockets and syncs its log. A sync costs as much CPU as dozens of
/// requests.
pub const CYCLE: Duration = Duration::from_millis(6);
/// It has that length only for this long after claims have come from two gateways.
pub const SHARED_TIME: Duration = Duration::from_secs(1);
/// Requests a second at which the cycle reaches that length. An idle node syncs at once.
pub const FULL_RATE: u32 = 2000;
/// While this many calls are undecided, a sync for claims starts a cycle of at least the shortest
/// length. Long calls come at a low rate, yet they are not one caller's, one after another.
pub const CROWD: usize = 32;
/// Once this many requests share a sync, more gain little, so the cycle shortens again, down to a limit.
pub const GROUP: f64 = 80.0;
pub const SHORTEST_CYCLE: Duration = Duration::from_millis(3);
/// That for a lone gateway, whose claims come a round at a time.
pub const LONE_CYCLE: Duration = Duration::from_micros(1500);
/// After a sync that took longer, the serving thread leaves the next one to the disk's own thread.
pub const QUICK_SYNC: Duration = Duration::from_millis(4);

/// Peers' messages get at least this long in each cycle, and half as long as callers' took. They get longer
/// while more than so many wait, or so many portions of more than a few records.
pub const PEER_TURN: Duration = Duration::from_millis(1);
pub const WAITING_PEER_MESSAGES: usize = 4096;
pub const WAITING_PORTIONS: usize = 64;
pub const FEW_RECORDS: usize = 32;

/// How often an idle link to a peer is pinged. Its silence is what gets a dead peer benched (S12).
pub const PEER_PING: Duration = Duration::from_secs(1);

/// A portion that is on its way over a link is not sent there again for this long.
pub const PORTION_UNDER_WAY: Duration = Duration::from_secs(120);

/// Reports that wait for the ledger. More are dropped, and the node makes them again.
pub const REPORTS: usize = 4;

/// New claims are refused while the oldest write has waited this long for its sync.
pub const SYNC_LAG: Duration = Duration::from_millis(1500);
/// After this long the node falls silent, and only looks at its disk every so often.
pub const HUNG: Duration = Duration::from_secs(5);
pub const HUNG_POLL: Duration = Duration::from_millis(20);

/// Finished searches that the serving thread answers before it turns to other requests.
pub const SEARCHES_IN_A_ROW: usize = 32;

/// How often the disk's gauges are brought up to date.
pub const USAGE_INTERVAL: Duration = Duration::from_secs(2);
/// The ledger is told when the used or the free bytes change by one part in so many, and by no less than this.
pub const ROOM_STEP: u64 = 8;
pub const LEAST_ROOM_STEP: u64 = 1 << 20;
/// How long a stopping node waits for a sync that replies depend on.
pub const DRAIN: Duration = Duration::from_secs(2);
/// A stop that takes this long is stuck in the disk, and ends as a crash would.
pub const STOP: Duration = Duration::from_secs(60);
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

// How the limits depend on each other, and on those of the rules.
const _: () = {
    use quietmeter_store_core::limits::{BENCH_UNREACHABLE, DEADLINE, MIN_HEDGE};
    let cycle = CYCLE.as_millis() as u64;
    assert!(SHORTEST_CYCLE.as_millis() as u64 <= cycle);
    assert!(2 * cycle < MIN_HEDGE, "a node that only rests is not taken for slow");
    assert!(
        (SYNC_LAG.as_millis() as u64) < DEADLINE,
        "a slow disk refuses before gateways give up"
    );
    assert!((PEER_PING.as_millis() as u64) < BENCH_UNREACHABLE);
};

/// By this long after a start, each running gateway has dialled the node and shown its mark (S28).
pub const GATEWAYS_REDIAL: Duration = Duration::from_secs(3);
