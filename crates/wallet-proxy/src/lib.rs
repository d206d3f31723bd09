//! `quietmeter wallet`: the commands, and the local proxy that pays for unmodified apps.
//!
//! Both stand on the library `quietmeter-wallet`. `docs/pay/wallet.md` and `docs/pay/apps.md` are the manual.

pub mod cli;
mod providers;
mod serve;
mod unix;

pub use serve::{Access, Proxy, Token};
pub use unix::exit;
