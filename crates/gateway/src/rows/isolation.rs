//! Whether a gateway is cut off from all callers and all other gateways (A10).
//!
//! It may still reach the store, and would then charge for answers that nobody can fetch. No caller can
//! bring that state about, so giving those calls up for nothing lets nobody work for free.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use quietmeter_protocol::RESUME_TIME;

#[derive(Default)]
pub struct Isolation {
    is_suspected: AtomicBool,
    since: Mutex<Option<Instant>>,
}

impl Isolation {
    /// The last link to another gateway has fallen silent.
    pub fn suspect(&self, now: Instant) {
        *self.since.lock() = Some(now);
        self.is_suspected.store(true, Relaxed);
    }

    /// A request or a link has come. This is on every call's path, so it seldom writes.
    pub fn end(&self) {
        if self.is_suspected() {
            self.is_suspected.store(false, Relaxed);
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.is_suspected.load(Relaxed)
    }

    /// Relays ask for heads many times a second, and wallets about each open call every 15 s.
    pub fn is_certain(&self, now: Instant) -> bool {
        self.is_suspected() && self.since.lock().is_some_and(|since| now >= since + RESUME_TIME)
    }
}
