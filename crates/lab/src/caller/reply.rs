//! What a caller has read of a reply, with the time of each piece.

use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use http::{HeaderValue, StatusCode};
use quietmeter_protocol::GatewayName;
use quietmeter_protocol::api::{GATEWAY_HEADER, REFUND_HEADER};
use quietmeter_simulated_backend::TIMING_HEADER;

/// How a caller takes the body of a successful reply.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    Promptly,
    /// At this many bytes a second.
    Slowly(NonZeroU32),
    /// It leaves after the first piece.
    HangUp,
}

/// Takes each piece of a successful reply's body, with the time when it came.
pub type Listener<'a> = Option<&'a (dyn Fn(&[u8], Instant) + Sync)>;

pub struct Reply {
    pub status: StatusCode,
    /// Less what a listener has taken away.
    pub body: Vec<u8>,
    /// With that.
    pub length: usize,
    /// From the header or the trailer.
    pub ticket: Option<HeaderValue>,
    /// The one that keeps the answer, if it can be resumed.
    pub gateway: Option<GatewayName>,
    pub first_byte: Instant,
    pub last_byte: Instant,
    /// What the backend says that it took before its own first byte.
    pub backend_time: Duration,
    /// It came outside the seal, so it says nothing about the spend (R7).
    pub is_outer: bool,
    /// It was read to its end.
    pub is_whole: bool,
}

impl Reply {
    /// One whose head has just come. `header` finds a value by its name.
    pub fn begun<'a>(status: StatusCode, header: impl Fn(&str) -> Option<&'a [u8]>) -> Self {
        let timing = header(TIMING_HEADER).and_then(|value| std::str::from_utf8(value).ok());
        let millis = timing.and_then(|value| value.rsplit_once("dur=")?.1.parse().ok());
        let now = Instant::now();
        Self {
            status,
            body: Vec::new(),
            gateway: header(GATEWAY_HEADER).and_then(GatewayName::parse),
            ticket: ticket_in(header),
            first_byte: now,
            last_byte: now,
            backend_time: Duration::from_secs_f64(millis.unwrap_or(0.0) / 1000.0),
            is_outer: false,
            is_whole: false,
            length: 0,
        }
    }

    /// The body keeps `piece`, unless `listener` takes it.
    pub fn push(&mut self, piece: &[u8], listener: Listener) {
        self.last_byte = Instant::now();
        if self.length == 0 {
            self.first_byte = self.last_byte;
        }
        match listener.filter(|_| self.status.is_success()) {
            Some(listener) => listener(piece, self.last_byte),
            None => self.body.extend_from_slice(piece),
        }
        self.length += piece.len();
    }

    /// Adds what a resume has brought.
    pub fn append(&mut self, rest: Self) {
        if self.length == 0 {
            self.first_byte = rest.first_byte;
        }
        self.body.extend(rest.body);
        self.length += rest.length;
        self.ticket = self.ticket.take().or(rest.ticket);
        (self.last_byte, self.is_whole) = (rest.last_byte, rest.is_whole);
    }

    pub(super) fn take_trailers<'a>(&mut self, trailer: impl Fn(&str) -> Option<&'a [u8]>) {
        self.ticket = self.ticket.take().or_else(|| ticket_in(trailer));
        self.last_byte = Instant::now();
    }

    /// Returns whether to read on, once it is time to.
    pub(super) async fn wants_more(&self, reading: Reading) -> bool {
        if let Reading::Slowly(rate) = reading {
            let so_far = Duration::from_secs(self.length as u64) / rate.get();
            tokio::time::sleep_until((self.first_byte + so_far).into()).await;
        }
        reading != Reading::HangUp || !self.status.is_success() || self.length == 0
    }
}

/// Copied, since a share of the connection's buffer would make it take a new one.
fn ticket_in<'a>(field: impl Fn(&str) -> Option<&'a [u8]>) -> Option<HeaderValue> {
    HeaderValue::from_bytes(field(REFUND_HEADER)?).ok()
}
