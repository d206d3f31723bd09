//! Shared limits that refuse at once and never queue.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So many of something at a time.
pub struct Quota {
    used: AtomicUsize,
    limit: usize,
}

/// A part of a quota, given back when dropped.
pub struct Share<'a> {
    quota: &'a Quota,
    amount: usize,
}

impl Quota {
    pub fn new(limit: usize) -> Self {
        Self { used: AtomicUsize::new(0), limit }
    }

    pub fn nothing(&self) -> Share<'_> {
        Share { quota: self, amount: 0 }
    }

    pub fn one(&self) -> Option<Share<'_>> {
        let mut share = self.nothing();
        share.grow_to(1).then_some(share)
    }
}

impl Share<'_> {
    /// False if the quota is used up. The share should then be dropped.
    pub fn grow_to(&mut self, amount: usize) -> bool {
        let more = amount.saturating_sub(self.amount);
        self.amount += more;
        more == 0 || self.quota.used.fetch_add(more, Relaxed) + more <= self.quota.limit
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        if self.amount > 0 {
            self.quota.used.fetch_sub(self.amount, Relaxed);
        }
    }
}

/// So many events a second, with a burst of one second's worth.
pub struct Rate {
    gap: Duration,
    /// When the events so far would have ended, had each taken a whole gap.
    busy_until: Mutex<Instant>,
}

impl Rate {
    pub fn per_second(events: u32) -> Self {
        Self { gap: Duration::from_secs(1) / events, busy_until: Mutex::new(Instant::now()) }
    }

    pub fn allows(&self, now: Instant) -> bool {
        self.allows_many(now, 1)
    }

    /// Room for one is room for all, or a stream of small requests would keep out every large one.
    pub fn allows_many(&self, now: Instant, events: u32) -> bool {
        let mut busy_until = self.busy_until.lock();
        let from = now.max(*busy_until);
        let allowed = from + self.gap <= now + Duration::from_secs(1);
        if allowed {
            *busy_until = from + self.gap * events;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_share_gives_everything_back() {
        let quota = Quota::new(10);
        let (mut first, mut second) = (quota.nothing(), quota.nothing());
        assert!(first.grow_to(6) && second.grow_to(4) && !second.grow_to(5));
        drop(second);
        assert!(first.grow_to(10) && quota.one().is_none());
    }

    #[test]
    fn a_rate_allows_a_burst_and_then_its_pace() {
        let (rate, start) = (Rate::per_second(10), Instant::now());
        let allowed = |at: Instant| (0..100).filter(|_| rate.allows(at)).count();
        assert_eq!(allowed(start), 10);
        assert_eq!(allowed(start + Duration::from_millis(300)), 3);
    }

    #[test]
    fn a_rate_counts_each_request_by_its_size() {
        for (size, expected) in [(4, 250), (100, 10), (5000, 1)] {
            let (rate, now) = (Rate::per_second(1000), Instant::now());
            assert_eq!((0..1000).filter(|_| rate.allows_many(now, size)).count(), expected);
        }
    }
}
