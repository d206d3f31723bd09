//! A reply on its way from a connection to the wallet.

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{HeaderMap, Response};

use crate::net::Body;
use crate::pursuit::Pursuit;

/// A reply of which `start` has been read already.
pub struct Reply {
    pub head: http::response::Parts,
    pub start: Bytes,
    pub rest: Option<Body>,
    /// Once `rest` is one that resumes.
    pub pursuit: Option<Pursuit>,
}

impl Reply {
    pub fn begun(reply: Response<Body>) -> Self {
        let (head, body) = reply.into_parts();
        Self { head, start: Bytes::new(), rest: Some(body), pursuit: None }
    }

    pub fn whole(head: http::response::Parts, body: Bytes) -> Self {
        Self { head, start: body, rest: None, pursuit: None }
    }
}

pub fn media_type(headers: &HeaderMap) -> Vec<u8> {
    let value = headers.get(CONTENT_TYPE).map_or(&[][..], |value| value.as_bytes());
    value.split(|&byte| byte == b';').next().unwrap_or_default().trim_ascii().to_ascii_lowercase()
}

pub fn has_media_type(headers: &HeaderMap, wanted: &str) -> bool {
    media_type(headers) == wanted.as_bytes()
}

pub fn is_event_stream(headers: &HeaderMap) -> bool {
    has_media_type(headers, "text/event-stream")
}
