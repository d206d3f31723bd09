//! Every limit and delay in the wallet, with those that its rules define.

use std::time::Duration;

pub use quietmeter_client::limits::*;
pub use quietmeter_wallet_core::limits::*;

/// How long a call waits for held money at all. The SDKs give up after ten minutes.
pub const QUEUE_TIME: Duration = Duration::from_secs(540);
/// How long a call waits for the cancel of its own spend, whatever holds that up.
pub const CANCEL_TIME: Duration = Duration::from_secs(90);
/// How often the owner is told that calls are waiting.
pub const QUEUE_NEWS: Duration = Duration::from_secs(10);
/// How often the owner is told how much has yet to move to a new refund key.
pub const CROSSING_NEWS: Duration = Duration::from_secs(1);
/// How long a call tries for its heads, its prices or a free answer while nothing can be reached, as when its only relay restarts.
pub const RESTART_TIME: Duration = Duration::from_secs(3);
/// How often a call may be told that its generation has ended before that time starts to count.
pub const SWITCHES_PER_CALL: usize = 4;
/// How often an accepted spend makes up for a proof that was too slow for its root or epoch, in one call.
pub const STALE_ROOTS_OVERCOME: usize = 8;
/// Jobs that must succeed in a row before earlier failures stop counting.
pub const RECOVERED_AFTER: usize = 8;
/// A proxy that has paid for nothing in this long saves which of its calls have ended.
pub const ROLL_PERIOD: Duration = Duration::from_secs(2);
/// How long a call waits for room for its tier under a caller's own cap, before it rounds less.
pub const CAP_PATIENCE: Duration = Duration::from_secs(2);
/// How often the package looks for the open calls of tabs and processes that have ended.
pub const ORPHAN_PERIOD: Duration = Duration::from_secs(2);
/// How long a process that is ending waits for gateways to hear of the calls that it has dropped.
pub const STOP_TIME: Duration = Duration::from_secs(3);
/// An answer that is not read for this long no longer keeps its lane from other calls.
pub const UNREAD_TIME: Duration = Duration::from_secs(5);
/// How often a process that imports old credit shows that it is not suspended.
pub const PULSE: Duration = Duration::from_secs(1);
/// One that has not for so long loses the import to another.
pub const SUSPENDED_TIME: Duration = Duration::from_secs(15);
/// The longest pause between two imports that leave work, unless a call lacks the money.
pub const IMPORT_REST: Duration = Duration::from_secs(600);

/// How long one process may hold the wallet's lock before the owner is told, and before others give up.
pub const LOCK_NEWS: Duration = Duration::from_secs(2);
/// The least time between two tries for that lock.
pub const LOCK_POLL: Duration = Duration::from_micros(250);
/// The largest file in which `repair` looks for one bad byte.
pub const MENDED_BYTES: usize = 64 << 10;

pub const SHORTAGE_TIME: Duration = Duration::from_secs(2);
/// How long an idle MCP stream keeps its only relay from stopping.
pub const LISTENERS_GRACE: Duration = Duration::from_secs(5);
/// How long a direct wallet waits for a newly named relay to show that it works.
pub const TRIAL_TIME: Duration = Duration::from_secs(3);
/// The period of the head schedule, unless epochs are very short.
pub const HEAD_PERIOD: Duration = Duration::from_secs(10);
/// Without that schedule, heads older than this are fetched again before a proof.
pub const HEAD_AGE: Duration = Duration::from_secs(1);
/// How often a running wallet looks for upkeep.
pub const UPKEEP_PERIOD: Duration = Duration::from_millis(500);
pub const PRICE_AGE: Duration = Duration::from_secs(60);
/// Gateways that are asked for their prices when the first two disagree.
pub const PRICE_VOTERS: usize = 5;

/// Epochs whose codes are kept worked out.
pub const CACHED_EPOCHS: usize = 64;
/// A search for deposits saves how far it has come after so many leaves, which are 650 kB.
pub const PORTION_LEAVES: u64 = 1 << 14;
/// Tiles fetched side by side.
pub const TILE_FETCHES: usize = 8;

/// Tree proofs that are kept in memory: the newest root's, the checkpoint's, the next one's and an ended generation's.
pub const TREE_PROOFS: usize = 4;
/// History entries kept in the state file before they move to the history file.
pub const RECENT_HISTORY: usize = 32;
/// The steps that are appended to the state before it is written anew. Each process begins by reading them.
pub const STEP_BYTES: usize = 1 << 20;

/// Connections that the proxy serves at once. Further ones wait in the listen queue.
pub const APP_CONNECTIONS: usize = 12_000;
/// Receipts that the proxy keeps for apps to fetch.
pub const RECEIPTS: usize = 1024;
/// How long the history and the balance wait for the refund tickets of answers that apps have had.
pub const RECEIPT_TIME: Duration = Duration::from_secs(2);
pub const TICKET_POLL: Duration = Duration::from_millis(5);
/// How long the proxy reads on after its last reply on a connection.
pub const LINGER_TIME: Duration = Duration::from_secs(10);
/// How long it holds one that is still arriving. Some apps give up after 5 s of silence.
pub const HELD_REPLY_TIME: Duration = Duration::from_secs(3);
/// A whole reply of less than this is held until it has all come, however late that is.
pub const SHORT_REPLY_BYTES: usize = 64 << 10;
/// Credit is low below this fraction of what the wallet held after its last deposit,
pub const LOW_SHARE: u64 = 10;
/// or below so many reserves of the last call.
pub const LOW_RESERVES: u64 = 3;
/// With fewer deposits than this in the whole tree, the owner is warned.
pub const FEW_DEPOSITS: u64 = 100;
/// The shortest token that apps may be asked for.
pub const TOKEN_BYTES: usize = 16;
/// How long the proxy keeps a connection on which no request comes.
pub const KEEP_ALIVE: Duration = Duration::from_secs(300);
/// How long a proxy that is told to stop waits for the calls that are under way.
pub const DRAIN_TIME: Duration = Duration::from_secs(60);
/// Notes that are given once each, such as the names of removed fields.
pub const MENTIONS: usize = 64;

/// Risen prices that one note names.
pub const NAMED_RISES: usize = 4;
/// Names of reply headers that are remembered. A further one is withheld from the app.
pub const HANDED_HEADERS: usize = 1024;

/// The new homes in one region that a list may bring before the owner is told.
pub const NEW_HOMES: usize = 2;
/// [`RETRY_TIME`] for a call that a home may have. A lost one is closed, and its tickets freed, within half a minute.
pub const HOME_RETRY_TIME: Duration = Duration::from_secs(45);
