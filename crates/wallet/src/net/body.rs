//! The body of a reply, however it travels.

use std::time::Duration;

use bytes::Bytes;
use http::response::Parts;
use http_body_util::BodyExt;
use hyper::body::{Frame, Incoming};
use quietmeter_protocol::api::REFUND_HEADER;
use tokio::time::timeout;

use super::{describe, kept};
use crate::net::sealed::Opener;

/// Dropping it tells the other end to stop.
pub(crate) enum Body {
    Single(Incoming),
    Kept(kept::Body),
    Sealed(Box<Opener>),
}

impl Body {
    /// The next piece or the trailers. Nothing is lost if this future is dropped.
    pub async fn frame(&mut self) -> Result<Option<Frame<Bytes>>, String> {
        match self {
            Self::Single(body) => body.frame().await.transpose().map_err(describe),
            Self::Kept(body) => body.frame().await.map_err(describe),
            Self::Sealed(body) => Box::pin(body.frame()).await,
        }
    }

    /// All of it, unless it stalls for `patience`. A refund ticket in the trailers moves to `head`.
    pub async fn whole(
        mut self,
        head: &mut Parts,
        limit: usize,
        patience: Duration,
    ) -> Result<Bytes, String> {
        let mut bytes = Vec::new();
        let stalled = |_| "the reply stalled".to_owned();
        while let Some(frame) = timeout(patience, self.frame()).await.map_err(stalled)?? {
            bytes.extend(frame.data_ref().map_or(&[][..], |data| data));
            if bytes.len() > limit {
                return Err(format!("the reply is over {limit} bytes"));
            }
            if let Some(ticket) = frame.trailers_ref().and_then(|all| all.get(REFUND_HEADER)) {
                head.headers.insert(REFUND_HEADER, ticket.clone());
            }
        }
        Ok(bytes.into())
    }
}
