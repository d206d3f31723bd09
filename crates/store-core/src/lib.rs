//! The nullifier store's rules, as in `docs/spec/store.md`, with no clock, socket or disk.
//!
//! Two state machines make every decision. A [`Node`] is one store process with all its shards. A
//! [`Coordinator`] claims, settles and recovers on behalf of a gateway. Whoever drives them passes in
//! messages and the time, and carries out what they return, so the simulator and production run the
//! same code.

mod coordinator;
mod encoding;
mod epochs;
mod key;
pub mod limits;
mod message;
mod node;
mod poll;
mod record;
pub mod reopening;
pub mod rules;
mod state;
mod storage;
mod till;
mod totals;
pub mod wide;

pub use coordinator::{
    Coordinator, Crowds, Effect, Homed, Job, Outcome, Permit, Turn, Unavailable, Work,
};
pub use encoding::{pack_amount, unpack_amount};
pub use key::{HomeKey, Key, Locator, PageLocator, Slot};
pub use message::{
    BACKLOGS_SINCE, Fetch, Fetched, LeftOut, Noted, Notice, OLDEST_PROTOCOL_VERSION, Order,
    PROTOCOL_VERSION, PeerMessage, Question, ReplicaAnswer, Reply, Request, Retired, Scope,
    ShardAudit, Summary, Tag, Trust,
};
pub use node::{
    Barrier, Caller, Node, Output, Tenancy, last_rejoin, noted_mark, noted_milestone, subtotals_of,
};
pub use poll::{Poll, Vote};
pub use record::{Accepted, Attempt, Ballot, Hold, Payout, Record, Settlement, Terms};
pub use state::{Kind, State};
pub use storage::{
    Batches, Damaged, Filed, Notes, Portion, Progress, Pruned, Saved, Storage, Topic,
};
pub use till::{Line, Posting, Subtotal, Subtotals, Till};
pub use totals::Totals;

/// Milliseconds on a clock that never runs backwards. Safety depends on nothing else about it.
pub type Tick = u64;
