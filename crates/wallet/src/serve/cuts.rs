//! Paid answers that were lost, and the repeats that follow them.
//!
//! Many clients send a request again by themselves after a broken connection or a 502, which would
//! pay again. So the next request that is like it is refused. No header tells a repeat from a new call:
//! the vendors' SDKs number their tries, but a framework that retries around one sends each as the first.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use quietmeter_protocol::Element;

use super::under_way::UnderWay;
use crate::clock::now;
use crate::core::{Millis, elapsed};
use crate::limits;

/// A request's time of loss, its [likeness](crate::request::Request::likeness), and its file. That is
/// kept since the repeat may come to the next proxy.
type Cut = (Millis, Element, Arc<UnderWay>);

/// Each request that is expected again, newest first.
#[derive(Default)]
pub(super) struct Cuts(Mutex<VecDeque<Cut>>);

impl Cuts {
    pub fn note(&self, likeness: Element, file: &Arc<UnderWay>) {
        file.answered();
        let mut expected = self.expected();
        expected.truncate(limits::RECEIPTS - 1);
        expected.push_front((now(), likeness, file.clone()));
    }

    /// True once for each cut. `this` hashes a request, so it is called only if a repeat is expected.
    pub fn is_repeat(&self, this: impl FnOnce() -> Element) -> bool {
        if self.expected().is_empty() {
            return false;
        }
        let (this, mut expected) = (this(), self.expected());
        let found = expected.iter().position(|(_, next, _)| *next == this);
        found.and_then(|at| expected.remove(at)).inspect(|(.., file)| file.end()).is_some()
    }

    fn expected(&self) -> MutexGuard<'_, VecDeque<Cut>> {
        let mut expected = self.0.lock();
        expected.retain(|(at, ..)| elapsed(*at, now()) < limits::CUT_MEMORY);
        expected
    }
}
