//! Every limit of the replicated rules.

/// The steps that the trail of format 3 remembers.
pub const TRAIL_STEPS: usize = 1024;

/// The ledger's time is written down this often, so a restart sets it back by no more than this.
pub const TICK_MS: u64 = 60_000;
/// So many epochs' dates are kept.
pub const DATES: usize = 1024;
/// A restore allows for dates that are wrong by this much, and by one epoch more.
pub const DATE_ERROR_MS: u64 = 3_600_000;
/// For this long after it has finished, a restore still gives way to one of a later date.
pub const YOUNG_RESTORE_MS: u64 = 3_600_000;
/// Versions of the map that wait to be kept, each for its own fact. Any more wait for the newest.
pub const UNKEPT_MAPS: usize = 16;
/// More than a ledger makes between two restarts of all its nodes: a thousand a second for 30 years.
pub const FACTS_PER_RESUMPTION: u64 = 1 << 40;
