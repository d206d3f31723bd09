//! The wallet's directory: its files, their formats, and the locks that processes share it by.

pub mod call_notes;
pub mod copies;
pub mod envelope;
pub mod files;
pub mod identity;
pub mod leases;
pub mod lock;
#[cfg(test)]
pub mod old_formats;
pub mod repair;
pub mod state;
pub mod state_file;
