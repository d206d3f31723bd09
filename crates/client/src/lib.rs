//! Carries a wallet's requests to gateways, direct or through relays, and their answers back.
//!
//! It knows no more of money than a [`courier::Spender`] and a [`pursuit::Payment`] tell it. `quietmeter-wallet` is the crate that
//! programs use, and this one may change in any release.

// WebAssembly has no use for what serves sockets. The build for Unix finds code that nothing uses.
#![cfg_attr(target_family = "wasm", allow(dead_code))]

// A panic under any of these locks must end the process.
extern crate quietmeter_confine as parking_lot;

pub mod courier;
pub mod limits;
pub mod net;
pub mod platform;
pub mod pursuit;
pub mod read_ahead;
pub mod reply;
pub mod trail;

pub use quietmeter_client_core::error::{Error, Result};
pub use quietmeter_client_core::{address, resume};
