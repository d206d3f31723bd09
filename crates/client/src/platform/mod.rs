//! The clock and the timers, which differ between Unix and WebAssembly.
//!
//! Those of `std` and Tokio compile for WebAssembly, and then fail when they run. `tests/wasm` checks for them.

#[cfg(unix)]
mod unix;
#[cfg(target_family = "wasm")]
mod web;

use quietmeter_client_core::{Millis, START};
#[cfg(unix)]
pub use unix::*;
#[cfg(target_family = "wasm")]
pub use web::*;

/// The steady clock: the time since the machine started, which runs on while it sleeps.
pub fn now() -> Millis {
    START + since_boot().as_millis() as Millis
}
