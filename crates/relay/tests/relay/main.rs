//! The relay over real sockets, between stand-in wallets and gateways.

extern crate quietmeter_confine as parking_lot;

mod cache;
mod calls;
mod faults;
mod links;
mod memory;
mod rig;
mod turns;
