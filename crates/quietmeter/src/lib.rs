//! The `quietmeter` command: every role, the operator's tools and the wallet.
//!
//! It is a library too, so that the lab and the tests start clusters exactly as `dev` does.

mod cli;
mod demo;
mod dev;
pub mod fetch;
pub mod local;
mod log;
mod node;
pub mod operator;
mod output;
pub mod process;

pub use cli::{Cli, exit};
