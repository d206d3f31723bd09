//! Why a request cannot be sent, or has no answer. The wallet adds its advice to each.

use std::io;
use std::path::PathBuf;

use quietmeter_meter::QuoteError;
use quietmeter_protocol::api::ErrorDetail;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Input(String),
    #[error("cannot read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("the body is too large")]
    TooLarge,
    #[error("too many calls are open")]
    QueueFull,
    #[error(transparent)]
    Unpriced(#[from] QuoteError),
    #[error("it has {0}")]
    UnknownFields(String),
    #[error("no gateway is trusted ({0})")]
    Distrusted(String),
    #[error("no gateway was reached ({0})")]
    Unreachable(String),
    #[error("the gateway refused: {}", .0.message)]
    Refused(ErrorDetail),
    #[error("the tiles are not those of the signed tree: {0}")]
    Tree(String),
    #[error("the answer broke off: {0}")]
    Interrupted(String),
    #[error("the spend is not settled yet")]
    Unsettled,
    /// One of the wallet's own, to be handed back to it.
    #[error(transparent)]
    Wallet(Box<dyn std::error::Error + Send + Sync>),
}
