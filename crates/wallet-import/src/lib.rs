//! The one-way importer of credit from before notes. No clock, socket, file or thread is here.
//!
//! Such credit lies in [`Lanes`] of Groth16 tickets, which buy nothing any more. A *run* of the importer
//!
//! 1. follows each lane to its unspent ticket, which settles the spends and payouts that were left open,
//! 2. merges the lanes of the oldest generation into one, and
//! 3. sends that to gates, until all is at gates into notes, where purses take it over.
//!
//! Nothing records how far it has got. Each [`Job`] follows from the lanes alone, so a run may be killed at
//! any moment, and a later one takes in a code that is funded late or a payout that has come back.
//! `quietmeter-wallet` carries the jobs out one at a time, and so does the tests' `model`.

mod bridges;
mod crossing;
mod holds;
mod lanes;
mod meetings;
#[cfg(test)]
mod model;
mod payouts;
mod plan;
pub mod salts;
mod slips;
mod spend;
mod stored;
mod strays;
#[cfg(test)]
mod tests;
mod unmarked;

pub use bridges::Bridge;
pub use crossing::Remainder;
pub use holds::{Hold, Traced};
pub use lanes::{LaneId, Lanes, Loss, Totals, Transfer, lane_of};
pub use payouts::{EmptyClaim, PayoutNews, Use, Withdrawal};
pub use plan::{Job, Plan, Run, Scene};
pub use slips::{Place, SLIP_PLACES, Slip};
pub use spend::{Attempt, Draft, Mismatch, Purpose, Settled, Sought, Step};
