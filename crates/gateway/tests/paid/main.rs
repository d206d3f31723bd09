//! Gateways with a real ledger and store in one process. Proofs come from a throwaway setup.

extern crate quietmeter_confine as parking_lot;

mod admission;
mod affinity;
mod breaks;
mod cheats;
mod client;
mod copies;
mod folded;
mod generations;
mod handshakes;
mod late;
mod links;
mod mcp;
mod metering;
mod multiplexed;
mod notes;
mod outcomes;
mod pages;
mod parked;
mod pools;
mod readiness;
mod replies;
mod resumed;
mod rig;
mod script;
mod sealed;
mod selling;
mod serving;
mod stopped;
mod threads;
mod turns;
