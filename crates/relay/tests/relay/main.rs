//! The relay over real sockets, between stand-in wallets and gateways.

mod cache;
mod calls;
mod faults;
mod links;
mod memory;
mod rig;
