//! The limits on which wallets, relays and gateways must agree.

use std::time::Duration;

/// A request's body.
pub const BODY_BYTES: usize = 32 << 20;
/// The request line and headers of a request, or the head of a backend's reply.
pub const HEAD_BYTES: usize = 16 << 10;
/// The headers in such a head.
pub const HEADERS: usize = 96;
/// One reply of JSON-RPC, which a wallet holds until it is whole.
pub const RPC_REPLY_BYTES: usize = 256 << 20;
/// How long relays and gateways give a request to arrive.
pub const ARRIVAL_TIME: Duration = Duration::from_secs(120);
/// A backend's longest silence, which is also how long the official SDKs wait.
pub const BACKEND_TIME: Duration = Duration::from_secs(600);
