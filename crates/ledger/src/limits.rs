//! Every limit and pace of a ledger node.

use std::ops::Range;
use std::time::Duration;

pub const MEMBERS: usize = 7;

/// Raft's timers, in milliseconds. They allow for round trips between continents.
pub const HEARTBEAT_MS: u64 = 250;
pub const ELECTION_MS: Range<u64> = 750..1500;
/// A vote is lost if it takes longer than the shortest election timeout. With a majority nearly that far
/// away, these timers and the limits on waiting for other nodes are stretched.
pub const FAR_FROM: Duration = Duration::from_millis(600);
pub const NEAR_UP_TO: Duration = Duration::from_millis(400);
pub const FAR_STRETCH: u32 = 4;
/// Measurements in a row, a [`TOUCH_EVERY`] apart, after which a node changes its pace.
pub const ROUNDS_TO_FAR: u32 = 5;
pub const ROUNDS_TO_NEAR: Range<u32> = 25..100;
/// One call to another ledger node.
pub const PEER_CALL: Duration = Duration::from_secs(3);
/// A write is allowed the time of this many of the node's recent syncs besides, since it waits for those
/// of the entries before it too, at the leader and at a follower. It never gets more than the last.
pub const SYNCS_PER_WRITE: u32 = 14;
pub const LONGEST_WRITE: Duration = Duration::from_secs(15);
/// For questions whose answers can be done without.
pub const PEER_POLL: Duration = Duration::from_secs(1);
/// The receiver of a snapshot fetches the deposits that it lacks before it answers.
pub const SNAPSHOT_CALL: Duration = Duration::from_secs(3600);
/// One page of a copy, which is slow on a lossy link. Asking again would only queue it twice, and the
/// link itself notices a peer that has died.
pub const COPY_CALL: Duration = Duration::from_secs(60);
pub const RETRY: Duration = Duration::from_millis(100);

/// Log entries in one message. The largest is a report on every shard, about 300 KB.
pub const ENTRIES_PER_MESSAGE: u64 = 32;
/// Log entries in one transaction, which holds up appends while it runs.
pub const ENTRIES_PER_APPLY: usize = 4;
/// A snapshot costs next to nothing, so the log is kept short: at most twice this many entries.
pub const ENTRIES_PER_SNAPSHOT: u64 = 256;
pub const LEAVES_PER_MESSAGE: u64 = 16_384;
pub const CACHE_BYTES: usize = 64 << 20;
/// Tiles being read at once. Each takes a thread, and each thread some MiB.
pub const TILE_READS: usize = 4;
/// A read that fails may succeed the next time.
pub const READ_TRIES: usize = 3;

/// One step of a scrub, after which it rests this many times as long as the step took.
pub const SCRUB_BYTES: u64 = 1 << 20;
pub const SCRUB_LEAVES: u64 = 1024;
pub const SCRUB_REST: u32 = 3;
/// The first scrub leaves a node this long to catch up.
pub const FIRST_SCRUB: Duration = Duration::from_secs(300);
/// How often a node looks whether its open file is still the one in its directory.
pub const FILE_CHECK: Duration = Duration::from_secs(1);
/// Between a trouble with the disk and the next try.
pub const REOPEN_AFTER: Duration = Duration::from_secs(1);
pub const REOPEN_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// A node whose disk was full starts again once it can write this much.
pub const ROOM_BYTES: usize = 1 << 20;

/// How often a node compares its state with the others', while it changes.
pub const COMPARE_EVERY: Duration = Duration::from_millis(200);
/// How many entries back it can still say what its state was.
pub const MARKS: usize = 4096;

/// A write of more deposits than this is bulky. The leader lets this much applying of those wait in its log,
/// but at least two of them, and at most so many full batches. Others wait this long for their place.
pub const BRIEF_DEPOSITS: usize = 16;
pub const LOGGED_WORK: Duration = Duration::from_millis(600);
pub const BULK_IN_THE_LOG: Range<u32> = 2..8;
pub const BULK_WAIT: Duration = Duration::from_secs(10);
/// Billing's bulky requests offer the leader so many batches from each node. Others wait this long to begin.
pub const BULK_BATCHES: usize = 4;
pub const REQUEST_WAIT: Duration = Duration::from_secs(20);
/// Brief writes that the leader has taken and not yet applied. There is room for all of billing's requests.
pub const WAITING_DEPOSITS: usize = MEMBERS * BILLING_REQUESTS;
pub const WAITING_CHANGES: usize = 1024;

/// How often a node confirms with a majority that it is current, and how long that stays good. A
/// node that is cut off must send its watchers elsewhere before a new root is 3 s old.
pub const TOUCH_EVERY: Duration = Duration::from_millis(400);
pub const TOUCH_LASTS: Duration = Duration::from_millis(1500);
/// Readiness outlasts an election.
pub const READY_LASTS: Duration = Duration::from_secs(5);

/// After a start: time for each witness to dial again and show its newest milestone.
pub const HEARING: Duration = Duration::from_secs(2);
/// A node remembers so many milestones that it has checked.
pub const PASSED_MILESTONES: usize = 256;
/// An answer waits this long for the keepers, which is less than a client waits for the answer.
pub const KEPT_WITHIN: Duration = Duration::from_secs(3);
/// If nothing waits for the log to say what is kept, one entry serves for all facts of this long.
pub const KEPT_ENTRY_DELAY: Duration = Duration::from_millis(500);
/// Once a keeper has been silent for this long, the ledger makes a roll of the others.
pub const ROLL_AFTER: Duration = Duration::from_secs(3);
/// A gateway's process counts as running for this long after its last word, and only so many of one name do.
pub const PRESENCE_LASTS: Duration = Duration::from_secs(8);
pub const PROCESSES_PER_GATEWAY: usize = 1024;
/// A keeper that has not called for this long no longer counts as heard.
pub const KEEPER_SILENCE: Duration = Duration::from_secs(15);

/// A follower suspects the leader once it has not been current for this long, or once a tick or a root
/// is this late.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(5);
/// A leader that takes longer than this over an empty write, beside what the disks need, is too slow.
pub const TRIAL_WRITE: Duration = Duration::from_secs(2);
/// With syncs this slow, roots and ticks are late under any leader. A follower that has had one judges
/// no leader for a while.
pub const SLOW_SYNC: Duration = Duration::from_millis(500);
pub const SLOW_SYNC_LASTS: Duration = Duration::from_secs(10);
/// Followers ignore a failing leader for this long, which is time for an election.
pub const SHUN_FOR: Duration = Duration::from_secs(6);
/// Between two attempts to replace the leader. It doubles while they do not help.
pub const DEPOSE_PAUSE: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(160);

/// An epoch's date is noted if it is further than this from the expected one.
pub const DATE_SLACK_MS: u64 = 30_000;
/// A restore numbers views by its date in microseconds, which may have been wrong. A century is too
/// little to use up the numbers.
pub const VERSIONS_AHEAD: Duration = Duration::from_hours(100 * 365 * 24);
pub const CHECKPOINT_AGE: Duration = Duration::from_secs(30);
/// Wallets fetch heads every 10 s, so each has at least 10 s to prove the next checkpoint.
pub const ANNOUNCED_FOR: Duration = Duration::from_secs(20);
pub const CONTROL_EVERY: Duration = Duration::from_millis(500);

pub const BILLING_DEPOSITS: usize = 50_000;
pub const BILLING_BODY_BYTES: usize = 8 << 20;
pub const BILLING_HEADER_BYTES: usize = 16 << 10;
pub const BILLING_CONNECTIONS: usize = 256;
/// Requests being read or served at once.
pub const BILLING_REQUESTS: usize = 64;
/// For the handshake, for the headers and for the body, each.
pub const BILLING_READ: Duration = Duration::from_secs(20);

/// A member is removed only after this long, in which running nodes learn who the others are. Quick
/// replacements could otherwise remove every member that a node knows, between two of its questions.
pub const MEMBERS_NOTICE: Duration =
    quietmeter_ledger_client::limits::MEMBERS_POLL.saturating_mul(4);
