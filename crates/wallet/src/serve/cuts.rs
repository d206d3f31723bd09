//! Paid answers that were lost, and the repeats that follow them.
//!
//! Many clients send a request again by themselves after a broken connection or a 502, which would
//! pay again. So the next request that is like it is refused. No header tells a repeat from a new call:
//! the vendors' SDKs number their tries, but a framework that retries around one sends each as the first.

use std::collections::VecDeque;

use parking_lot::{Mutex, MutexGuard};
use quietmeter_protocol::Element;

use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::limits;

/// The [likeness](crate::request::Request::likeness) of each request that is expected again, newest first.
#[derive(Default)]
pub(super) struct Cuts(Mutex<VecDeque<(Millis, Element)>>);

impl Cuts {
    pub fn note(&self, likeness: Element) {
        let mut expected = self.expected();
        expected.truncate(limits::RECEIPTS - 1);
        expected.push_front((now(), likeness));
    }

    /// True once for each cut. `this` hashes a request, so it is called only if a repeat is expected.
    pub fn is_repeat(&self, this: impl FnOnce() -> Element) -> bool {
        if self.expected().is_empty() {
            return false;
        }
        let (this, mut expected) = (this(), self.expected());
        let found = expected.iter().position(|(_, next)| *next == this);
        found.and_then(|at| expected.remove(at)).is_some()
    }

    fn expected(&self) -> MutexGuard<'_, VecDeque<(Millis, Element)>> {
        let mut expected = self.0.lock();
        expected.retain(|(at, _)| elapsed(*at, now()) < limits::CUT_MEMORY);
        expected
    }
}
