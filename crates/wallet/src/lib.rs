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
//! Any future here may be dropped, and the process killed, at any moment without losing money.
//! `docs/wallet.md` is the manual.

mod answer;
mod background;
mod call;
mod canonical;
pub mod cli;
mod clock;
mod codes;
mod consent;
mod cut_off;
mod deliver;
mod deposits;
mod desk;
mod envelope;
mod error;
mod events;
mod fallback;
mod files;
mod follow;
mod gateways;
mod heads;
mod history;
mod identity;
mod introduce;
mod jobs;
mod keyring;
mod lanes;
pub mod limits;
mod lock;
mod net;
#[cfg(test)]
mod old_formats;
mod pacing;
mod prices;
mod proofs;
mod relays;
mod repair;
mod request;
mod round;
mod route;
mod rpc;
mod sealed;
mod serve;
mod setup;
mod state;
mod state_file;
mod wallet;
mod way;

pub use answer::{Answer, Receipt};
pub use consent::Price;
pub use error::{Error, Shortfall};
pub use history::{Entry, Event};
pub use lanes::Purpose;
pub use relays::{RelayInUse, Status};
pub use request::Request;
pub use route::Setup;
pub use serve::Proxy;
pub use wallet::{Balance, Options, Wallet};

#[cfg(test)]
fn seeded() -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config { rng_seed, failure_persistence: None, ..Default::default() }
}
