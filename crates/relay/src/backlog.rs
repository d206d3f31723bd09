//! Whether a link has more calls waiting than its gateway gets through. No clock or socket is involved.
//!
//! A gateway cannot refuse what it has no time to read, nor see how long that has waited, so the relay
//! refuses for it. Calls wait in the kernels' buffers, where only a late pong shows them, and before that
//! for room on the connection, where pings pass them. Neither a burst nor a long way counts as a backlog.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use crate::limits::{BACKLOG_CALLS, BACKLOG_TICKS, LEAST_CALLS, PING_TICKS};

pub struct Backlog {
    /// The calls that have been begun since the last ping.
    unheard: AtomicU32,
    /// How many there may be. It is limited only after a late pong, or a link that had just caught up
    /// would be sent the calls of all those that have not.
    allowance: AtomicU32,
    /// By how many ticks that ping has outlasted the link's shortest round trip.
    overdue_ticks: AtomicU32,
    /// The requests that the relay has whole, and the connection has yet to take.
    unsent: AtomicU32,
    /// At how many ticks those were too many, since there last were none.
    crowded_ticks: AtomicU32,
}

/// Counts one request until it is dropped.
pub struct Unsent<'a>(&'a Backlog);

impl Default for Backlog {
    fn default() -> Self {
        let (unheard, overdue_ticks, unsent, crowded_ticks) = Default::default();
        Self { unheard, allowance: u32::MAX.into(), overdue_ticks, unsent, crowded_ticks }
    }
}

impl Backlog {
    pub fn begun(&self) {
        self.unheard.fetch_add(1, Relaxed);
    }

    /// The pong before was so many ticks overdue when it was last missed.
    pub fn pinged(&self, overdue_ticks: u32) {
        let (calls, allowance) = (self.unheard.swap(0, Relaxed), self.allowance.load(Relaxed));
        // A few calls are not why it was late.
        let allowance = match overdue_ticks > BACKLOG_TICKS && calls >= allowance.min(BACKLOG_CALLS)
        {
            true => LEAST_CALLS.max(calls * PING_TICKS / (overdue_ticks + 1)),
            false => allowance.saturating_mul(2),
        };
        self.allowance.store(allowance, Relaxed);
    }

    pub fn unsent(&self) -> Unsent<'_> {
        self.unsent.fetch_add(1, Relaxed);
        Unsent(self)
    }

    pub fn tick(&self, overdue_ticks: u32) {
        self.overdue_ticks.store(overdue_ticks, Relaxed);
        match self.unsent.load(Relaxed) {
            0 => self.crowded_ticks.store(0, Relaxed),
            1..BACKLOG_CALLS => {}
            _ => _ = self.crowded_ticks.fetch_add(1, Relaxed),
        }
    }

    pub fn is_full(&self) -> bool {
        let is_standing = |calls: &AtomicU32, ticks: &AtomicU32| {
            ticks.load(Relaxed) > BACKLOG_TICKS && calls.load(Relaxed) >= BACKLOG_CALLS
        };
        is_standing(&self.unheard, &self.overdue_ticks)
            || is_standing(&self.unsent, &self.crowded_ticks)
            || self.unheard.load(Relaxed) >= self.allowance.load(Relaxed)
    }
}

impl Drop for Unsent<'_> {
    fn drop(&mut self) {
        self.0.unsent.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_late_pong_a_link_takes_what_its_gateway_got_through_and_then_ever_more() {
        let backlog = Backlog::default();
        let taken = |overdue_ticks| {
            backlog.pinged(overdue_ticks);
            (0..6000).take_while(|_| !backlog.is_full()).map(|_| backlog.begun()).count()
        };
        assert_eq!(
            [9, 1, 3, 0, 7, 99, 2, 0].map(taken),
            [6000, 6000, 3000, 6000, 1500, 64, 64, 128]
        );
    }

    #[test]
    fn a_burst_may_wait_for_the_connection_and_a_standing_queue_is_kept_short() {
        let backlog = Backlog::default();
        let burst = || Vec::from_iter((0..9 * BACKLOG_CALLS).map(|_| backlog.unsent()));
        let mut waiting = burst();
        (0..BACKLOG_TICKS).for_each(|_| backlog.tick(0));
        assert!(!backlog.is_full());
        backlog.tick(0);
        assert!(backlog.is_full());
        waiting.truncate(BACKLOG_CALLS as usize - 1);
        backlog.tick(0);
        assert!(!backlog.is_full());
        waiting.push(backlog.unsent());
        assert!(backlog.is_full());
        drop(waiting);
        backlog.tick(0);
        let _next = burst();
        assert!(!backlog.is_full());
    }
}
