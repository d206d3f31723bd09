//! How nodes talk to each other: mutual TLS, a version check, and size-limited messages.
//!
//! An [`Authority`] issues each node a certificate that states its name and [`Role`]. With those
//! [`Credentials`], [`connect`] and [`serve`] yield a [`Link`]: a pipelined stream of messages in
//! each direction. [`Client`] and [`answer_calls`] put requests and responses on top of a link.
//! Links also carry each [`Revocation`] to every process, which ends those that it refuses.

mod authority;
mod backoff;
mod call;
mod credentials;
mod door;
mod error;
mod frame;
mod handshake;
mod identity;
mod limits;
mod link;
mod listen;
mod rest;
mod revocation;
mod revoked;

pub use authority::{Authority, Issued};
pub use backoff::Backoff;
pub use call::{Client, answer_calls};
pub use credentials::Credentials;
pub use door::Door;
pub use error::{CertificateError, Error};
pub use handshake::{Endpoint, Protocol, accept, connect, connect_over};
pub use identity::{Certificate, Identity, Role, expiry_of, names_host};
pub use link::{Enforcement, Link, Receiver, Sender};
pub use listen::serve;
pub use rest::{Load, Rest};
pub use revocation::Revocation;
pub use revoked::Revoked;
