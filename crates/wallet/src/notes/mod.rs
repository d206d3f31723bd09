//! Paying by notes: carries out what the purses decide, with proofs, the disk and the network.
//!
//! Only [`crate::pay::money`], the wallet's commands and a crossing come here.

mod allowances;
pub mod calls;
mod chores;
pub mod device;
pub mod goals;
mod homes;
pub mod job;
mod keys;
pub mod payouts;
mod saving;
pub mod spends;
pub mod trees;
mod unanswered;
