//! Clusters of real processes, as operators and callers meet them.

#[path = "../common/mod.rs"]
mod common;

mod clocks;
mod commands;
mod directory;
mod everyday;
mod floods;
mod frozen_gateway;
mod frozen_ledger;
mod gateway;
mod home_calls;
mod home_lives;
mod ledger;
mod ledger_disks;
mod ledger_members;
mod ledger_outage;
mod operator;
mod pools;
mod private_ports;
mod relay;
mod reopen;
mod restore;
mod revoke;
mod rollout;
mod rotation;
mod selling;
mod stalled_log;
mod stepping;
mod store_faults;
mod true_status;
mod watching;
