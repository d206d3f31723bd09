//! The limits and delays that the wallet's rules depend on.

use std::time::Duration;

pub use quietmeter_client_core::limits::*;

/// Lanes that hold money. At this many, idle ones are merged before another is opened.
pub const LANES: usize = 512;
/// The lanes for paid calls share this fraction of the balance, unless they need more to be of use.
pub const WORKING_SHARE: u64 = 3;
/// The most reserves that one of them is given.
pub const WORKING_RESERVES: u64 = 64;
/// Proofs of one ticket that are remembered in full.
pub const ATTEMPTS: usize = 16;
/// Earlier proofs of one request that are kept in short. An older one that is settled looks like another copy's.
pub const EARLIER_SALTS: usize = 1024;
/// How long a lane is passed over for each such proof, so that refusals take days to use them up.
pub const REST_PER_SALT: Duration = Duration::from_secs(1);
/// A spend that has not arrived after this long is taken back.
pub const ABANDONED: Duration = Duration::from_secs(600);
/// The same for a call that the wallet has sent itself, and has given up.
pub const GIVEN_UP: Duration = Duration::from_secs(20);
/// A lane that has paid for no call in this long is merged.
pub const IDLE: Duration = Duration::from_secs(600);
/// How long a lane is passed over after its shard could not be reached.
pub const REST: Duration = Duration::from_secs(10);
/// How long a call waits for held money before it settles for a reserve that is not a tier.
pub const TIER_PATIENCE: Duration = Duration::from_secs(10);

/// The places for a reference's slips, and so how often a payout can be begun for it within a lifetime.
/// Every copy must read all that any other may use, so this can never change.
pub const SLIP_PLACES: usize = 8;
/// A payout is made at most this many epochs after its slip.
pub const SLIP_EPOCHS: u32 = 2;
/// How long a provider is taken to need at most, from its first gateway that files slips to its last.
pub const UPGRADE_EPOCHS: u32 = 30;

/// A call that has run for this long may well run for an hour, so nobody is held back for its end.
pub const LONG_CALL: Duration = Duration::from_secs(120);
/// Merges that a crossing has under way at once. A kill undoes each, for two base fees, so with all
/// lanes at once a process that never lives long would pay for ever and get nowhere.
pub const CROSSING_MERGES: usize = 4;
/// How long a call's repeat is expected after a refusal that left its spend in doubt, or once its proxy
/// has been seen to be gone.
pub const DOUBT_MEMORY: Duration = Duration::from_secs(600);
/// Calls whose apps were told to try again, and whose spends are undecided. Any more are told that they are in doubt.
pub const REFUSED_CALLS: usize = CONNECTIONS;
/// Spends for one call that may be cut off, and paid again.
pub const SPENDS_PER_CALL: usize = 4;
/// For how long a repeat collects it, which is as long as a gateway parks it.
pub const COLLECTING_TIME: Duration = Duration::from_hours(24);

/// A wallet can go back on the roots that it saw this long before its newest, and on none twice as old.
pub const FALLBACK_TIME: Duration = Duration::from_secs(15);
/// A spend by notes names no checkpoint that is more roots back than this (N16),
pub const NOTES_CHECKPOINT_ROOTS: u64 = 40;
/// or smaller than a tree that the wallet had so long ago.
pub const CHECKPOINT_AGE: Duration = Duration::from_secs(70);

/// A deposit code's number is drawn from this many, and from two more for each one funded in its
/// epoch. Two copies of a wallet hand out the same code once in so many times, and a search for
/// deposits works out that many codes for each epoch.
pub const CODE_WINDOW: u32 = 1024;
/// Unfunded deposit codes of one epoch.
pub const CODE_GAP: u32 = 256;
/// Leaves that a call may have to wait for. While at most this many deposits and epochs have gone by,
/// a wallet also looks for other copies' codes with no reason to think that there are any.
pub const ROUTINE_LEAVES: u64 = 1024;
pub const ROUTINE_EPOCHS: u32 = 32;

/// Spends that may be waiting for their proofs before no more lanes are opened.
pub const PROOF_BACKLOG: usize = 4;
/// Money is set aside for at most this many new lanes for each that is in use.
pub const LANE_GROWTH: usize = 4;
/// While calls end at least this often, the money is not spread over all that are waiting.
pub const TURNOVER: Duration = Duration::from_secs(1);
/// The most calls at once that proofs are kept ready for.
pub const READY_PROOFS: usize = 32;
/// A caller who comes this soon after a call's end is given one more lane, to alternate with.
pub const HURRY: Duration = Duration::from_millis(300);
/// How long calls that overlapped or hurried are expected to do so again.
pub const BURST_MEMORY: Duration = Duration::from_secs(120);
/// How long after a call a proof is kept ready for its reserve,
pub const CALL_MEMORY: Duration = Duration::from_secs(300);
/// unless this many calls with other reserves come first.
pub const PASSED_OVER: usize = 8;
/// Reserve tiers for which proofs are kept ready.
pub const PREPARED_TIERS: usize = 3;

/// How long the proxy expects a client to repeat a request whose reply was cut.
pub const CUT_MEMORY: Duration = Duration::from_secs(60);

/// Calls that may wait for money at once.
pub const QUEUE: usize = 1024;
pub const LOCK_TIME: Duration = Duration::from_secs(20);
/// A price may rise to this many times what the owner accepted before it is refused.
pub const PRICE_RISE: u64 = 2;
/// A renewal pays a base fee of up to this many nano-dollars whatever was accepted, or credit would expire.
pub const RENEWAL_FEE: u64 = 10_000_000;
/// Price tables kept besides the accepted one, each the first to price some call.
pub const LATER_TABLES: usize = 64;
/// Places that replies have sent an app to, before any place may be one.
pub const NAMED_PLACES: usize = 256;
