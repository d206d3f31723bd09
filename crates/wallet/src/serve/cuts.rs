//! Paid answers that were lost, and the repeats that follow them.
//!
//! Once a head has left, the proxy can only drop the connection. Many clients take that for a network error and send
//! the request again, which would pay again. So the next request that is like it gets the error that
//! the first could not get. The vendors' SDKs number their tries, which tells a repeat from a new call.
//! Other clients also repeat after a 502, so theirs is expected after any lost answer.

use std::collections::VecDeque;

use http::HeaderMap;
use parking_lot::{Mutex, MutexGuard};
use quietmeter_protocol::Element;

use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::limits;

const TRY_HEADER: &str = "x-stainless-retry-count";

/// One of a client's tries at a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Try {
    /// See [`crate::request::Request::likeness`].
    pub likeness: Element,
    pub number: Option<u64>,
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
        let mut expected = self.expected();
        expected.truncate(limits::RECEIPTS - 1);
        let number = cut.number.map(|number| number.saturating_add(1));
        expected.push_front((now(), Try { number, ..cut }));
    }

    /// True once for each cut. `this` hashes a request, so it is called only if a repeat is expected.
    pub fn is_repeat(&self, this: impl FnOnce() -> Try) -> bool {
        if self.expected().is_empty() {
            return false;
        }
        let (this, mut expected) = (this(), self.expected());
        let found = expected.iter().position(|(_, next)| *next == this);
        found.and_then(|at| expected.remove(at)).is_some()
    }

    fn expected(&self) -> MutexGuard<'_, VecDeque<(Millis, Try)>> {
        let mut expected = self.0.lock();
        expected.retain(|(at, _)| elapsed(*at, now()) < limits::CUT_MEMORY);
        expected
    }
}
