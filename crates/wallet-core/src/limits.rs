//! The limits and delays that the wallet's rules depend on.

use std::time::Duration;

pub use quietmeter_client_core::limits::*;

/// The lanes for paid calls share this fraction of the balance, unless they need more to be of use.
pub const WORKING_SHARE: u64 = 3;
/// The most reserves that one of them is given.
pub const WORKING_RESERVES: u64 = 64;
/// Proofs of one ticket that are remembered in full.
pub const ATTEMPTS: usize = 16;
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

/// A call that has run for this long may well run for an hour, so nobody is held back for its end.
pub const LONG_CALL: Duration = Duration::from_secs(120);
/// How long a call's repeat is expected after a refusal that left its spend in doubt, or once its proxy
/// has been seen to be gone.
pub const DOUBT_MEMORY: Duration = Duration::from_secs(600);
/// Calls whose apps were told to try again, and whose spends are undecided. Any more are told that they are in doubt.
pub const REFUSED_CALLS: usize = CONNECTIONS;
/// Spends for one call that may be cut off, and paid again.
pub const SPENDS_PER_CALL: usize = 4;
/// For how long a repeat collects a lost answer, which is as long as a gateway parks it.
pub const COLLECTING_TIME: Duration = Duration::from_hours(24);
/// Lost answers that await their repeats. It is no less than a proxy's connections, so that one outage fits.
pub const LOST_CALLS: usize = 12_000;
/// For how long repeats may find a lost answer out of reach, before it is given up.
pub const VAIN_REPEATS_TIME: Duration = Duration::from_secs(600);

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

/// How long after a call a proof is kept ready for the next.
pub const CALL_MEMORY: Duration = Duration::from_secs(300);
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
