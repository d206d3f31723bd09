//! Tools that put a Quietmeter cluster under load and faults, and check what it answers.
//!
//! Nothing here is in the shipped binary: [`Mint`] can forge proofs for the clusters that it set up.

pub mod bench;
mod billing;
mod caller;
pub mod chaos;
pub mod deposits;
mod homes;
mod lane;
pub mod micro;
mod mint;
pub mod roots;
pub mod soak;
mod step;
pub mod streams;
mod testbed;
pub mod wallet;

pub use billing::Billing;
pub use homes::Homes;
pub use lane::{Lane, Redeemed, Terms};
pub use mint::Mint;
pub use quietmeter::local::{CHAT, eventually};
pub use step::step_to;
pub use testbed::{Testbed, chat};
