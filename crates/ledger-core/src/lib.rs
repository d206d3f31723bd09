//! The ledger's rules. Nothing here has a clock, a socket or a disk, so the simulator runs the same code
//! as a ledger node.
//!
//! [`state`] is what Raft replicates, with [`deposit`] and [`payouts`] for the money in it. [`rejoin`] says
//! when a node that starts may vote. A [`milestone`] and its [`trail`] show when every disk has gone back,
//! and [`keeping`] sees to it that somebody holds one.

mod calendar;
mod checkpoints;
pub mod deposit;
pub mod keeping;
pub mod limits;
pub mod map;
pub mod memory;
pub mod milestone;
pub mod payouts;
pub mod rejoin;
pub mod state;
pub mod trail;

pub use calendar::Calendar;

/// One number for all that a build of the ledger can read: messages, log entries, state and files.
/// A link agrees on the lower of its two ends' formats, and nothing newer is sent on it.
pub type Format = u16;

/// The oldest whose files and log entries this build reads.
pub const FIRST_FORMAT: Format = 1;
/// The oldest that it writes and speaks, which is that of the release before. A ledger that starts on older
/// files comes to this one with its first entry.
pub const OLDEST_SPOKEN: Format = 5;
/// The newest that it reads. It rises once in each release that adds anything.
pub const FORMAT: Format = 6;
/// The first in which a generation can be one of notes.
pub const NOTES_SINCE: Format = 4;
/// The first that bounds what lost lists put in doubt, and holds doubtful replays (W7, W12).
pub const GAPS_SINCE: Format = 5;
/// The first in which every member refuses a payment that has funded another code.
pub const ONCE_SINCE: Format = 6;
