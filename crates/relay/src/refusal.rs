//! The relay's own answers. None of its refusals says anything about a spend (R7).

use bytes::Bytes;
use http::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER};
use http::{HeaderValue, Response, StatusCode};
use http_body_util::Full;
use quietmeter_protocol::api::{Code, ErrorBody, ErrorDetail};

pub const JSON: &str = "application/json";
pub const NO_STORE: &str = "no-store";

/// Its message is a constant, so that nothing of a request comes back or reaches a metric.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Refusal(pub Code, pub &'static str);

impl Refusal {
    pub const CROWDED: Self =
        Self(Code::RateLimited, "this address has used its share of the relay for the moment");
    pub const NO_GATEWAY: Self = Self(Code::Overloaded, "the relay has no gateway for this call");
    pub const LOST: Self =
        Self(Code::Overloaded, "the relay lost its gateway, which may or may not have the call");
    pub const UNKNOWN: Self = Self(
        Code::UnknownRoute,
        "this is a Quietmeter relay, which takes only sealed calls: give its URL to --relay",
    );
    pub const TOO_LARGE: Self = Self(Code::TooLarge, "the request is larger than gateways take");
    pub const CUT_SHORT: Self = Self(Code::InvalidRequest, "the request did not arrive whole");

    pub fn into_reply(self) -> Response<Full<Bytes>> {
        let Self(code, message) = self;
        let label = serde_json::to_value(code).expect("a code is a word");
        let label = label.as_str().unwrap_or_default().to_owned();
        metrics::counter!("quietmeter_relay_refusals_total", "code" => label).increment(1);
        let retryable = code.retryable();
        let error = ErrorDetail { code, message: message.into(), retryable, price: None };
        let body = serde_json::to_vec(&ErrorBody { error }).expect("an error is plain data");
        let mut reply = whole(body.into(), JSON, NO_STORE);
        *reply.status_mut() = StatusCode::from_u16(code.status()).expect("a code has a status");
        if retryable {
            reply.headers_mut().insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        reply
    }
}

pub fn whole(body: Bytes, kind: &'static str, caching: &'static str) -> Response<Full<Bytes>> {
    let mut reply = Response::new(Full::new(body));
    reply.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(kind));
    reply.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static(caching));
    reply
}
