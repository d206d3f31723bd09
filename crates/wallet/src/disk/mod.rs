//! The wallet's directory: its files, their formats, and the locks that processes share it by.

pub mod files;
pub mod history;
pub mod holding;
pub mod identity;
pub mod lock;
pub mod old_calls;
#[cfg(test)]
pub mod old_formats;
pub mod old_losses;
pub mod repair;
pub mod rolls;
pub mod state_file;
pub mod tickets_due;
