//! What can go wrong with a certificate or a link.

use std::io;
use std::ops::RangeInclusive;

use crate::Identity;

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("a node's name is 1 to 63 lower-case letters, digits and inner hyphens, not {0:?}")]
    Name(String),
    #[error("the {what} is not usable PEM: {cause}")]
    Pem { what: &'static str, cause: String },
    #[error("the certificate does not state a Quietmeter name and role")]
    NoIdentity,
    #[error("the private key does not belong to the certificate")]
    WrongKey,
    #[error("the certificate is expired, or is not from this deployment's authority: {0}")]
    Untrusted(rustls::Error),
    #[error("the new certificate is for {new}, but this node is {old}")]
    OtherIdentity { old: Identity, new: Identity },
    #[error("the revocation was not signed by this deployment's operator with a valid certificate")]
    Revocation,
    #[error(
        "the certificate of {0} has been revoked: run `quietmeter provision`, and copy the new one"
    )]
    Revoked(Identity),
    #[error("at most {} names can be revoked", crate::limits::REVOKED_NAMES)]
    TooManyRevoked,
    #[error("TLS cannot use the certificate: {0}")]
    Tls(#[from] rustls::Error),
    #[error("cannot make the certificate: {0}")]
    Issue(#[from] rcgen::Error),
}

/// After any error but [`Error::Connect`], [`Error::Full`] and [`Error::TooLarge`], the peer may
/// or may not have acted on what was sent.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot reach {node}: {cause}")]
    Connect { node: String, cause: String },
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the peer does not speak the {0} protocol: check its address")]
    OtherProtocol(&'static str),
    #[error(
        "this node speaks versions {ours:?} of the {protocol} protocol and its peer {theirs:?}: \
         upgrade the older one, one release at a time"
    )]
    Version { protocol: &'static str, ours: RangeInclusive<u16>, theirs: RangeInclusive<u16> },
    #[error("a message of {bytes} bytes is over the limit of {limit}")]
    TooLarge { bytes: usize, limit: usize },
    #[error("a message is malformed: {0}")]
    Malformed(#[from] postcard::Error),
    #[error("too much is already waiting for this peer")]
    Full,
    #[error("the connection is closed")]
    Closed,
    #[error("the peer did not answer in time")]
    Timeout,
}
