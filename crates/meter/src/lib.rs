//! What a call may cost before it runs, and what it did cost afterwards. No I/O happens here.
//!
//! A wallet and a gateway both call [`PriceTable::quote`], so they agree on the least reserve.
//! The gateway then meters the reply with the quote's [`Tariff`]. `docs/spec/metering.md` has the rules.

mod answer;
mod cache;
mod calls;
mod cap;
mod choices;
mod content;
pub mod dialect;
pub mod events;
mod features;
pub mod form;
mod guess;
pub mod ids;
mod json;
mod likeness;
pub mod limits;
mod notice;
mod parts;
mod pieces;
mod places;
mod quote;
mod rates;
mod reply;
mod request;
pub mod scan;
mod scarcity;
mod sending;
mod settings;
pub mod socket;
mod stream;
mod success;
mod table;
mod tariff;
mod units;
mod usage;
mod walk;

pub use answer::WITHHELD;
pub use cache::{Isolation, SessionLine, salted};
pub use calls::{Calls, State};
pub use cap::Raise;
pub use dialect::Api;
pub use dialect::rpc::UnlistedCalls;
pub use likeness::{Likeness, Variable};
pub use parts::{Parts, Unanswered};
pub use places::Places;
pub use quote::{BodyType, Kind, Quote, QuoteError};
pub use reply::{Head, Label, ReplyMeter, Withheld};
pub use scarcity::{Scarcity, Scope};
pub use stream::{Flow, StreamMeter};
pub use table::{Line, PriceTable, TableError, matches};
pub use tariff::{Basis, Charge, HangUp, Tariff, Tokens};
pub use units::UnitMeter;
pub use usage::Usage;

/// A price file for the simulated backend: every API, and the model `sim`.
pub const SAMPLE_PRICES: &str = include_str!("../sample-prices.toml");
