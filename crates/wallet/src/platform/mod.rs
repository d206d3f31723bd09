//! All that differs between Unix and WebAssembly, apart from connections: clocks, timers, files and threads.
//!
//! The rest of the crate takes these from here, and never from `std` or Tokio, whose versions compile for
//! WebAssembly and then fail when they run. `tests/wasm` checks that.

#[cfg(unix)]
mod unix;
#[cfg(target_family = "wasm")]
pub mod web;

pub(crate) use quietmeter_client::platform::{Instant, sleep, sleep_until, timeout};
#[cfg(unix)]
pub(crate) use unix::*;
#[cfg(target_family = "wasm")]
pub(crate) use web::*;
