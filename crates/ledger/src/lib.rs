//! The ledger: deposits, the epoch and the shard map, replicated by Raft. It never sees a spend.
//!
//! Its rules are in [`quietmeter_ledger_core`], and `disk` holds their data. `raft` replicates them, `serve`
//! answers requests, and `duties` is the work that a node does unasked. `recover` mends one node's file, and
//! `restore` begins again from a backup. `docs/spec/ledger.md` describes it all.

mod config;
mod disk;
mod duties;
mod limits;
mod migrate;
mod node;
mod raft;
mod recover;
mod restore;
mod run;
mod serve;

pub use config::Config;
pub use restore::{backup, restore};
pub use run::run;
