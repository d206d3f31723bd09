//! How gateways, store nodes and the operator's tools talk to the ledger.
//!
//! Any ledger node takes any request, and every request can be repeated safely. So a
//! [`LedgerClient`] stays with one node until it fails, and then asks the next.

mod calendar;
mod client;
mod deposit;
mod distance;
pub mod limits;
mod marks;
mod members;
pub mod message;
mod notices;
mod payouts;
mod status;
mod watch;
mod witness;

pub use calendar::Calendar;
pub use client::{Error, LedgerClient, Peer};
pub use deposit::{CodeState, Deposit, DepositRefusal, Receipt};
pub use payouts::{
    Closure, Fate, IfExpired, Pause, PayoutAnswer, PayoutQuestion, PayoutSetting, PayoutStatus,
    Redemption, Redemptions, SignedFate, SignedRecap, Unpaid, Verdict, Voids, VoucherRefusal,
    verdict_as_json,
};
pub use status::{Phase, Routine, Status, Totals};
pub use watch::{HELD_HEADS_PATH, Window};
