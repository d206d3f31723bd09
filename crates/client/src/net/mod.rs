//! Connections. One to a gateway carries a single request and shares nothing with any other, and
//! those to a relay are kept (P2, P4).

mod body;
#[cfg(target_family = "wasm")]
mod fetch;
pub mod gateways;
mod known;
mod lookout;
pub mod near;
mod pacer;
mod pulse;
pub mod round;
pub mod route;
pub mod sealed;
pub mod silence;
#[cfg(unix)]
mod sockets;
pub mod turns;
pub mod way;

pub use self::body::{Body, Piece};
#[cfg(target_family = "wasm")]
pub use self::fetch::{Connection, Connector, Incoming, Pool};
pub use self::pulse::Pulse;
#[cfg(unix)]
pub use self::sockets::{Connection, Connector, Incoming, Pool};

/// Why a connection or a request failed, for a person to read.
pub fn describe(error: impl std::error::Error + Send + Sync + 'static) -> String {
    format!("{:#}", anyhow::Error::new(error))
}
