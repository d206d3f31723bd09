//! Sealed calls: requests and replies that a relay can carry and cannot read.
//!
//! A message is binary HTTP (RFC 9292) inside chunked Oblivious HTTP (RFC 9458 and
//! draft-ietf-ohai-chunked-ohttp), under HPKE with X-Wing, HKDF-SHA256 and AES-128-GCM. No clock or
//! socket is involved here. `docs/spec/calls.md` has the formats.
//!
//! | Side | Sends with | Receives with |
//! |---|---|---|
//! | Wallet | [`SealingKey::seal`] | [`ReplyReader`] |
//! | Gateway | [`ReplyWriter`] | [`OpeningKey::open`] |

#[cfg(not(target_family = "wasm"))]
mod aws;
mod binary;
mod chunks;
mod differences;
mod form;
mod handover;
mod hpke;
mod key;
#[cfg(not(target_family = "wasm"))]
mod lattice;
mod padding;
#[cfg(any(target_family = "wasm", test))]
mod portable;
mod reply;
mod request;
mod ring;
mod xwing;

#[cfg(not(target_family = "wasm"))]
use aws as library;
#[cfg(target_family = "wasm")]
use portable as library;

pub use binary::Field;
pub use differences::{Decoder, Encoder, Folded};
pub use form::Form;
pub use handover::{RingReceiver, RingRequest, WrappedRing};
pub use key::{KeySecret, OpeningKey, SealingKey, key_period, last_epoch_of_key, verify_prices};
pub use reply::{Part, ReplyReader, ReplyWriter};
pub use request::{Opened, Request, key_id, sealed_limit};
pub use ring::KeyRing;

/// Why a sealed message cannot be read. It never quotes the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("it was sealed to another key, or altered on the way")]
    Altered,
    #[error("it ends too soon")]
    Truncated,
    #[error("{0}")]
    Malformed(&'static str),
}
