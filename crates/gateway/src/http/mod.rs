//! HTTP/1.1 on `httparse`, for both of the gateway's sides.
//!
//! One task owns a call's two sockets and holds no buffer while it waits. A general server and
//! client would keep four buffers for each open stream and pass every event between two tasks.
//!
//! The backend never sees a caller's framing: its request is written afresh from parsed values.

mod alarm;
mod body;
mod comments;
mod head;
mod socket;
mod wire;

pub use alarm::Alarm;
pub use body::Body;
pub use comments::Comments;
pub use head::{BackendHead, Header, RequestHead, declared_length, header, takes_trailers};
pub use socket::{Following, Socket, tcp_of};
pub use wire::Wire;

/// Why a message could not be read or written. It never quotes the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    #[error("the connection closed")]
    Closed,
    /// By a reset or a damaged TLS record, which unlike a close never ends a body.
    #[error("the connection broke")]
    Broken,
    /// By an HTTP/2 server, which so promises that it has not run the request.
    #[error("the request was turned away unread")]
    TurnedAway,
    /// By one that says that it is overworked, which promises nothing.
    #[error("the request was shed")]
    Shed,
    #[error("it took too long")]
    TimedOut,
    #[error("the gateway is short of memory")]
    NoRoom,
    #[error("the gateway's disk has failed")]
    Disk,
    #[error("{0}")]
    Malformed(&'static str),
    #[error("{what} is over the limit of {limit}")]
    TooLarge { what: &'static str, limit: usize },
}

impl From<quietmeter_mux::Error> for Fault {
    fn from(_: quietmeter_mux::Error) -> Self {
        Self::Closed
    }
}

/// The fields of HTTP/2, as those of HTTP/1.1 are held.
pub fn as_headers(fields: &quietmeter_mux::Fields) -> Vec<httparse::Header<'_>> {
    fields.iter().map(|(name, value)| httparse::Header { name, value }).collect()
}

/// Appends one header line.
pub fn push_header(out: &mut Vec<u8>, name: &str, value: impl AsRef<[u8]>) {
    for part in [name.as_bytes(), b": ", value.as_ref(), b"\r\n"] {
        out.extend_from_slice(part);
    }
}
