//! What gateways and audits use to reach the nullifier store.
//!
//! Every decision is made by [`quietmeter_store_core::Coordinator`]. This crate gives it links, a clock
//! and a thread, and decides only when bytes leave: each write to a socket costs far more than a
//! message does, so messages that can wait ride with those that cannot.

mod audit;
mod client;
mod driver;
mod homes;
mod inspect;
mod limits;
mod mask;

pub use audit::{Audit, AuditError, Totals, audit};
pub use client::{
    AtHome, ClaimOutcome, Claimed, Config, LookUp, Named, PageClient, Pending, Spent, StoreClient,
    Urgency,
};
pub use homes::SilentHomes;
pub use inspect::{call_roll, inspect};
pub use quietmeter_store_core::{Payout, Unavailable, Work, wide};
