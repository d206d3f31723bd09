//! Following the provider from one refund key to the next: its notices, its proving keys, and the
//! work around a crossing. What to spend when is decided by the lanes.

pub mod crossing;
pub mod notices;
pub mod provers;
