//! A wallet's side of the network, for `bench` and `chaos`: connections, and one exchange on each.

pub mod direct;
mod doze;
pub mod far;
mod health;
mod relays;
mod reply;
mod route;
pub mod sealed;
mod tls;

pub use doze::Doze;
pub use health::Health;
pub use relays::{Relays, Sealed};
pub use reply::{Listener, Reading, Reply};
pub use route::{ClosesFirst, Connection, Route};
