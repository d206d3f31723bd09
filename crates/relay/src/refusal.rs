//! The relay's own answers. None of its refusals says anything about a spend (R7).

use std::cell::RefCell;
use std::time::Instant;

use bytes::Bytes;
use futures_util::FutureExt;
use metrics::Counter;
use quietmeter_budget::Rush;
use quietmeter_protocol::api::{Code, ErrorBody, ErrorDetail, IN_A_RUSH, asks_for_relief};
use quietmeter_protocol::news;
use tokio::task::unconstrained;

use crate::front::{Exchange, browsers};
use crate::limits;
use crate::shares::Holder;

pub const JSON: &str = "application/json";
pub const NO_STORE: &str = "no-store";

/// Its message is a constant, so that nothing of a request comes back or reaches a metric.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Refusal(pub Code, pub &'static str);

impl Refusal {
    pub const CROWDED: Self =
        Self(Code::RateLimited, "this address has used its share of the relay for the moment");
    pub const NO_TIME: Self = Self(Code::Overloaded, "the relay has no time for another call");
    pub const NO_MEMORY: Self = Self(Code::Overloaded, "the relay has no memory for this call");
    pub const NO_GATEWAY: Self = Self(Code::Overloaded, quietmeter_protocol::api::NO_GATEWAY);
    pub const GATEWAYS_FULL: Self =
        Self(Code::Overloaded, "the relay's gateways have no room for another call");
    pub const NO_BANDWIDTH: Self =
        Self(Code::Overloaded, "the relay's line has no room for another call");
    pub const LOST: Self = Self(Code::Overloaded, quietmeter_protocol::api::GATEWAY_LOST);
    pub const UNKNOWN: Self = Self(
        Code::UnknownRoute,
        "this is a Quietmeter relay, which takes only sealed calls: give its URL to --relay",
    );
    pub const TOO_LARGE: Self = Self(Code::TooLarge, "the request is larger than gateways take");
    pub const CUT_SHORT: Self = Self(Code::InvalidRequest, "the request did not arrive whole");

    /// Counts it if it is for want of room. In a `rush`, the caller is told of that instead.
    pub fn amid(self, rush: &Rush) -> Self {
        let is_rushed = asks_for_relief(self.0, self.1) && rush.refused(Instant::now());
        if is_rushed { Self(Code::Overloaded, IN_A_RUSH) } else { self }
    }
}

/// A whole reply of the relay's own.
pub struct Page {
    refused: Option<Code>,
    is_news: bool,
    body: Bytes,
    kind: &'static str,
    caching: &'static str,
}

thread_local! {
    /// An overloaded relay refuses far more calls than it serves, so it writes each text only once.
    static WRITTEN: RefCell<Vec<(Refusal, Bytes, Counter)>> = const { RefCell::new(Vec::new()) };
}

impl From<Refusal> for Page {
    fn from(refusal: Refusal) -> Self {
        WRITTEN.with_borrow_mut(|written| {
            let at = written.iter().position(|it| it.0 == refusal).unwrap_or_else(|| {
                written.push((refusal, refusal.body(), refusal.counter()));
                written.len() - 1
            });
            let (_, body, counter) = &written[at];
            counter.increment(1);
            Self { refused: Some(refusal.0), ..Self::new(body.clone(), JSON, NO_STORE) }
        })
    }
}

impl Refusal {
    fn counter(self) -> Counter {
        let label = serde_json::to_value(self.0).expect("a code is a word");
        let label = label.as_str().unwrap_or_default().to_owned();
        metrics::counter!("quietmeter_relay_refusals_total", "code" => label)
    }

    fn body(self) -> Bytes {
        let Self(code, message) = self;
        let retryable = code.retryable();
        let error = ErrorDetail {
            code,
            message: message.into(),
            retryable,
            price: None,
            rates: None,
            payout: None,
        };
        serde_json::to_vec(&ErrorBody { error }).expect("an error is plain data").into()
    }
}

impl Page {
    pub fn new(body: Bytes, kind: &'static str, caching: &'static str) -> Self {
        Self { refused: None, is_news: false, body, kind, caching }
    }

    /// Only what follows the caller's `mark`, if that is in it.
    pub fn since(self, mark: &str) -> Self {
        match news::parse_mark(mark).and_then(|mark| news::since(&mark, &self.body)) {
            Some(news) if news.len() <= limits::PAGE_BYTES => {
                Self { is_news: true, body: news.into(), caching: NO_STORE, ..self }
            }
            _ => self,
        }
    }

    pub async fn send(self, holder: &Holder, exchange: &mut impl Exchange) {
        let mut memory = holder.memory();
        memory.set(self.body.len().min(limits::PAGE_BYTES));
        self.write(exchange).await
    }

    /// For a short one that is to cost no task. A caller with no room for it sees it cut.
    pub fn send_at_once(self, mut exchange: impl Exchange) {
        unconstrained(self.write(&mut exchange)).now_or_never();
    }

    async fn write(self, exchange: &mut impl Exchange) {
        let length = self.body.len().to_string();
        let date = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().to_string();
        let mut headers = vec![
            ("content-type", self.kind.as_bytes()),
            ("content-length", length.as_bytes()),
            ("cache-control", self.caching.as_bytes()),
            browsers::ANY_ORIGIN,
            (browsers::DATE, date.as_bytes()),
            browsers::SHOW_THE_DATE,
        ];
        if self.refused.is_some_and(Code::retryable) {
            headers.push(("retry-after", b"1"));
        }
        let status = if self.is_news { news::STATUS } else { 200 };
        exchange.begin(self.refused.map_or(status, Code::status), &headers);
        exchange.send(self.body, true).await;
    }
}
