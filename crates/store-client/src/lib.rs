//! What gateways and audits use to reach the nullifier store.
//!
//! Every decision is made by [`quietmeter_register::Coordinator`]. This crate gives it links, a clock
//! and a thread, and decides only when bytes leave: each write to a socket costs far more than a
//! message does, so messages that can wait ride with those that cannot.

mod audit;
mod client;
mod clock;
mod driver;
mod health;
mod inbox;
mod inspect;
mod limits;
mod mesh;
pub mod wire;

pub use audit::{Audit, AuditError, Totals, audit};
pub use client::{ClaimOutcome, Claimed, Config, Haste, LookUp, Pending, StoreClient};
pub use clock::Clock;
pub use inbox::{Inbox, Post};
pub use inspect::inspect;
pub use mesh::{Mesh, MeshEvent};
pub use quietmeter_register::{Payout, Unavailable};
