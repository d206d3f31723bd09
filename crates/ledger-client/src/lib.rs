//! How gateways, store nodes and the operator's tools talk to the ledger.
//!
//! Any ledger node takes any request, and every request can be repeated safely. So a
//! [`LedgerClient`] stays with one node until it fails, and then asks the next.

mod client;
mod distance;
mod homes;
mod keeper;
pub mod limits;
mod members;
pub mod message;
mod notices;
mod payouts;
mod presence;
mod status;
mod watch;
mod witness;

pub use client::{Error, LedgerClient, Peer};
pub use homes::SignedHomes;
pub use keeper::{KeeperAnswer, KeeperConfig, KeeperQuestion, News, Shown};
pub use payouts::{
    Closure, IfExpired, PayoutAnswer, PayoutQuestion, PayoutStatus, Redemptions, verdict_as_json,
};
pub use presence::{Presence, Presences, Reissued};
pub use quietmeter_ledger_core::deposit::{CodeState, Deposit, DepositRefusal, Receipt, Totals};
pub use quietmeter_ledger_core::keeping::{Vouch, Vouching, Wait};
pub use quietmeter_ledger_core::payouts::{
    Fate, IfOpen, Pause, PayoutSetting, Redemption, Tellings, Unpaid, Verdict, Voids,
    VoucherRefusal,
};
pub use quietmeter_ledger_core::state::Routine;
pub use quietmeter_ledger_core::{Calendar, NOTES_SINCE};
pub use status::{Phase, Status};
pub use watch::{HELD_HEADS_PATH, Window};
