//! Shared limits, which keep no queue of their own.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// So many of something at a time, of which no source may hold more than is still free. One source
/// can thus take half, and however many are greedy, some is left for a newcomer.
pub struct Quota {
    used: AtomicUsize,
    limit: usize,
}

/// One of a quota, given back when dropped.
pub struct Share<'a>([&'a AtomicUsize; 2]);

impl Quota {
    pub fn new(limit: usize) -> Self {
        Self { used: AtomicUsize::new(0), limit }
    }

    /// `held` counts what the caller's source has of this quota.
    pub fn one<'a>(&'a self, held: &'a AtomicUsize) -> Option<Share<'a>> {
        let share = Share([&self.used, held]);
        let [used, held] = share.0.map(|count| count.fetch_add(1, Relaxed));
        (used + held < self.limit).then_some(share)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|count| _ = count.fetch_sub(1, Relaxed));
    }
}

/// So many events a second, with a burst of one second's worth, for threads to share.
pub struct Rate(Mutex<quietmeter_rate::Rate<Instant>>);

impl Rate {
    const BURST: Duration = Duration::from_secs(1);

    pub fn per_second(events: u32) -> Self {
        Self(Mutex::new(quietmeter_rate::Rate::per_second(events.into())))
    }

    /// Whether it allows as much as a new one would.
    pub fn is_rested(&self, now: Instant) -> bool {
        self.0.lock().backlog(now).is_zero()
    }

    pub fn allows(&self, now: Instant) -> bool {
        let mut rate = self.0.lock();
        let burst = Self::BURST - rate.cost(1);
        rate.admit(now, 1, burst)
    }

    /// How long an event must wait for its turn. One that would wait over `longest` takes no turn.
    pub fn queue(&self, now: Instant, longest: Duration) -> Duration {
        let mut rate = self.0.lock();
        let wait = (rate.backlog(now) + rate.cost(1)).saturating_sub(Self::BURST);
        if wait <= longest {
            rate.spend(now, 1);
        }
        wait.min(longest)
    }

    /// How long until it would allow one more. Several may be told so before any is [counted](Self::count).
    pub fn until_room(&self, now: Instant) -> Duration {
        let rate = self.0.lock();
        (rate.backlog(now) + rate.cost(1)).saturating_sub(Self::BURST)
    }

    /// Counts an event that has happened, even if that leaves a debt.
    pub fn count(&self, now: Instant) {
        self.count_many(now, 1);
    }

    /// The same for several, such as the bytes of a page.
    pub fn count_many(&self, now: Instant, events: usize) {
        self.0.lock().spend(now, events as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn greedy_sources_leave_room_for_another() {
        let (quota, sources) = (Quota::new(64), [(); 4].map(|()| AtomicUsize::new(0)));
        let all = |held| (0..100).filter_map(|_| quota.one(held)).collect::<Vec<_>>();
        let shares = sources.each_ref().map(all);
        assert_eq!(shares.each_ref().map(Vec::len), [32, 16, 8, 4]);
        drop(shares);
        assert_eq!(all(&sources[3]).len(), 32);
    }

    #[test]
    fn a_rate_allows_a_burst_and_then_its_pace() {
        let (rate, start) = (Rate::per_second(10), Instant::now());
        let allowed = |at: Instant| (0..100).filter(|_| rate.allows(at)).count();
        assert_eq!(allowed(start), 10);
        assert_eq!(allowed(start + Duration::from_millis(300)), 3);
    }

    #[test]
    fn what_was_let_in_together_is_paid_off_before_any_more() {
        let (rate, start) = (Rate::per_second(10), Instant::now());
        assert!((0..30).all(|_| rate.until_room(start).is_zero()));
        (0..30).for_each(|_| rate.count(start));
        let waits = [2000, 2100].map(|ms| rate.until_room(start + Duration::from_millis(ms)));
        assert_eq!(waits.map(|it| it.as_millis()), [100, 0]);
    }
}
