//! Paying by notes: carries out what the purses decide, with proofs, the disk and the network.
//!
//! Only [`crate::pay::money`] and the wallet's commands come here.

pub mod calls;
mod chores;
pub mod device;
pub mod goals;
pub mod job;
mod keys;
mod saving;
pub mod spends;
pub mod trees;
