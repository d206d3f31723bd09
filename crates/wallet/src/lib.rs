//! Quietmeter's wallet. It keeps one secret, turns deposits into lanes, and pays for calls that the
//! provider cannot link to each other or to a deposit.
//!
//! ```no_run
//! # async fn pay() -> Result<(), quietmeter_wallet::Error> {
//! use quietmeter_wallet::{Request, Wallet};
//!
//! let wallet = Wallet::open("my-wallet".as_ref())?;
//! let body = r#"{"model": "sim", "messages": [{"role": "user", "content": "Hello"}]}"#;
//! let mut answer = wallet.call(&Request::post("/v1/chat/completions", body)?).await?;
//! println!("{}", String::from_utf8_lossy(&answer.bytes().await?));
//! println!("charged {}", answer.receipt().await?.charge);
//! # Ok(()) }
//! ```
//!
//! This crate is the only dependency that a program needs besides Tokio: it re-exports every type
//! in its own signatures.
//!
//! Any future here may be dropped, and the process killed, at any moment without losing money.
//! `docs/pay/apps.md` is the manual.

// Whether a session's task is `Send` takes nearly 128 steps to work out, and more in some orders.
#![recursion_limit = "256"]
// WebAssembly has no use for what serves sockets and threads. The build for Unix finds code that nothing uses.
#![cfg_attr(target_family = "wasm", allow(dead_code))]

// A panic under any of these locks must end the process.
extern crate quietmeter_confine as parking_lot;

mod clock;
mod consent;
mod desk;
mod disk;
mod generations;
mod home;
#[doc(hidden)]
pub mod hosting;
mod import;
mod ledger;
pub mod limits;
mod net;
mod notes;
mod pay;
mod paying_in;
mod platform;
mod prices;
mod session;
mod setup;
mod signals;
mod turns;
mod wallet;
mod warnings;

pub use bytes::Bytes;
pub use http;
pub use quietmeter_meter::{QuoteError, Tokens};
pub use quietmeter_protocol::api::{Code, ErrorDetail};
pub use quietmeter_protocol::{
    Checkout, DeploymentId, DepositCode, Dollars, Epoch, Money, Payee, Provider, RefundTicket,
    Relay, Spend, Voucher,
};
pub use quietmeter_wallet_core::consent::Price;
pub use quietmeter_wallet_core::error::{Error, Shortfall};
pub use quietmeter_wallet_core::money::Purpose;
pub use quietmeter_wallet_core::options::Options;
pub use quietmeter_wallet_core::purses::{AllowanceStatus, NotAllowed};
pub use quietmeter_wallet_core::stored::history::{Entry, Event};
pub use quietmeter_wallet_core::words::{BadWords, Mistyped, Words};

pub use disk::holding::Allowance;
pub use net::relays::{RelayInUse, Status};
pub use net::route::Setup;
pub use pay::answer::{Answer, Receipt};
pub use pay::withdraw::WhichPayout;
pub use session::{Heard, Session};
pub use wallet::{Balance, Quote, Reclaim, Request, Wallet};
