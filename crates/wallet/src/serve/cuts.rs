//! Paid replies that broke off after their head had left.
//!
//! The proxy can then only drop the connection. The vendors' SDKs take that for a network error and
//! send the request again, which would pay again. They number their tries, so a repeat can be told
//! from a new request and given the error that its first try could not get.

use std::collections::VecDeque;

use http::HeaderMap;
use parking_lot::Mutex;
use quietmeter_protocol::Element;

use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::limits;

const TRY_HEADER: &str = "x-stainless-retry-count";

/// One of an SDK's tries at the request with this digest.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Try {
    pub digest: Element,
    pub number: u64,
}

impl Try {
    pub fn number_in(headers: &HeaderMap) -> Option<u64> {
        headers.get(TRY_HEADER)?.to_str().ok()?.parse().ok()
    }
}

/// The tries that are expected to follow a cut, newest first.
#[derive(Default)]
pub(super) struct Cuts(Mutex<VecDeque<(Millis, Try)>>);

impl Cuts {
    pub fn note(&self, cut: Try) {
        let mut expected = self.0.lock();
        expected.truncate(limits::RECEIPTS - 1);
        expected.push_front((now(), Try { number: cut.number.saturating_add(1), ..cut }));
    }

    /// True once for each cut.
    pub fn is_repeat(&self, this: Try) -> bool {
        let mut expected = self.0.lock();
        expected.retain(|(at, _)| elapsed(*at, now()) < limits::CUT_MEMORY);
        let found = expected.iter().position(|(_, next)| *next == this);
        found.and_then(|at| expected.remove(at)).is_some()
    }
}
