//! The ledger: deposits, the epoch and the shard map, replicated by Raft. It never sees a spend.
//!
//! `state` holds the rules and `disk` their data. A starting node first goes through `rejoin`, and
//! only then runs `raft`. `serve` and `billing` answer requests, and the leader's own work is in `timers`
//! and `controller`. `depose` replaces a leader that does not do it.
//! `agree` and `scrub` find a node that has gone wrong, and `recover` mends it. `witness` finds that all
//! of them have gone back.
//! `docs/ledger.md` describes it all for operators.

mod agree;
mod backup;
mod billing;
mod calendar;
mod clock;
mod config;
mod controller;
mod copy;
mod depose;
mod disk;
mod limits;
mod marks;
mod members;
mod milestone;
mod node;
mod pace;
mod payment;
mod payouts;
mod peers;
mod raft;
mod recover;
mod rejoin;
mod replica;
mod restore;
mod run;
mod scrub;
mod sealing;
mod serve;
mod state;
mod timers;
mod trail;
mod upgrade;
mod witness;

pub use backup::backup;
pub use config::Config;
pub use restore::{Restored, SinceBackup, restore};
pub use run::run;
