//! When to verify, and how many proofs at once. No thread or clock is involved.
//!
//! A batch has a fixed cost of about ten proofs, so a larger one is cheaper, but its first proof waits
//! both for it to fill and for it to be verified. The queue aims at the largest batch that does both
//! within [`VERIFIED_WITHIN`], from the rate of arrivals and the speed of this processor.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::limits::{BATCH, QUEUE_TIME, VERIFIED_WITHIN};

/// Unless the gateway is busy, waiting has to promise this many arrivals. One caller alone, calling
/// back to back, never does.
/// The cost is left out: it is highest for lone proofs, and would keep them alone.
const WORTH_WAITING_FOR: usize = 6;
/// Without this, a machine that is short of time would pick smaller batches and fall further behind.
const LEAST_FROM_A_BACKLOG: usize = 32;
/// The verifier works on so many proofs side by side, or on twice as many, and pays for empty lanes.
const LANES: usize = 4;
/// How many proofs the moving averages span.
const SPAN: u32 = 2 * BATCH as u32;

pub struct Batches<T> {
    jobs: VecDeque<(T, Instant)>,
    capacity: usize,
    last_arrival: Instant,
    /// The mean time between arrivals.
    gap: Duration,
    /// How many arrivals that mean spans so far.
    arrivals: u32,
    /// The mean time to verify one proof.
    cost: Duration,
    /// A gateway can be busy with streams while few proofs arrive, and then even two are worth a wait.
    is_busy: bool,
}

impl<T> Batches<T> {
    pub fn new(capacity: usize, now: Instant) -> Self {
        let (gap, cost) = (VERIFIED_WITHIN, Duration::from_micros(300));
        Self {
            jobs: VecDeque::new(),
            capacity,
            last_arrival: now,
            gap,
            arrivals: 1,
            cost,
            is_busy: false,
        }
    }

    /// Whether a sleeping verifier should look again, or `None` if there is no room.
    pub fn push(&mut self, job: T, now: Instant, is_busy: bool) -> Option<bool> {
        let gap = now.saturating_duration_since(self.last_arrival);
        (self.last_arrival, self.is_busy) = (now, is_busy);
        // One long pause is enough to count as quiet again.
        self.arrivals = if gap < VERIFIED_WITHIN { SPAN.min(self.arrivals + 1) } else { 1 };
        self.gap = (self.gap * (self.arrivals - 1) + gap.min(VERIFIED_WITHIN)) / self.arrivals;
        // A short queue is never refused, or one pause of the process would count as overload.
        let is_late = self.jobs.len() >= self.capacity / 4
            && self.jobs.front().is_some_and(|&(_, oldest)| now > oldest + QUEUE_TIME);
        (self.jobs.len() < self.capacity && !is_late).then(|| {
            self.jobs.push_back((job, now));
            // Each proof beyond those expected brings the start forward.
            self.jobs.len() == 1 || self.due() <= Some(now)
        })
    }

    /// When the next batch should start.
    pub fn due(&self) -> Option<Instant> {
        let &(_, oldest) = self.jobs.front()?;
        let verifying = self.cost * self.expected().max(self.jobs.len()) as u32;
        Some(if self.is_full() {
            oldest
        } else {
            oldest + VERIFIED_WITHIN.saturating_sub(verifying)
        })
    }

    pub fn take(&mut self) -> Vec<T> {
        let most = fitting(self.cost).max(LEAST_FROM_A_BACKLOG);
        let ready = self.jobs.len().min(most);
        let proofs = if ready < 2 * LANES { ready } else { ready - ready % LANES };
        self.jobs.drain(..proofs).map(|(job, _)| job).collect()
    }

    pub fn verified(&mut self, proofs: usize, time: Duration) {
        self.cost = (self.cost * (SPAN - proofs as u32) + time) / SPAN;
    }

    /// How many proofs can be expected to arrive and be verified in time.
    fn expected(&self) -> usize {
        fitting(self.gap + self.cost)
    }

    fn is_full(&self) -> bool {
        let is_worth_waiting =
            fitting(self.gap) >= WORTH_WAITING_FOR || (self.is_busy && self.arrivals > 1);
        !is_worth_waiting
            || self.jobs.len() >= self.expected().max(2 * LANES).next_multiple_of(LANES)
    }
}

/// How many proofs fit in the time allowed, if each takes this long.
fn fitting(each: Duration) -> usize {
    (VERIFIED_WITHIN.div_duration_f32(each) as usize).min(BATCH)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// A queue that has learnt this gap and cost, and holds the job that came last.
    fn steady(gap: Duration, cost: Duration) -> (Batches<()>, Instant) {
        let mut now = Instant::now();
        let mut queue = Batches::new(1000, now);
        for _ in 0..5000 {
            queue.take();
            queue.verified(1, cost);
            now += gap;
            queue.push((), now, false);
        }
        (queue, now)
    }

    #[test]
    fn a_lone_caller_never_waits() {
        for gap in [Duration::from_millis(2), Duration::from_secs(1)] {
            let (queue, now) = steady(gap, MICROSECOND * 600);
            assert_eq!(queue.due(), Some(now));
        }
    }

    #[test]
    fn a_batch_is_as_large_as_the_time_allows_on_a_fast_or_a_slow_processor() {
        let gap = MICROSECOND * 200;
        for cost in [MICROSECOND * 65, MICROSECOND * 330] {
            let (mut queue, first) = steady(gap, cost);
            let mut now = first;
            while queue.due() > Some(now) {
                now += gap;
                queue.push((), now, false);
            }
            let proofs = queue.take().len();
            let off = VERIFIED_WITHIN.abs_diff(now - first + cost * proofs as u32);
            assert!(proofs.is_multiple_of(LANES) && off < (gap + cost) * (LANES as u32 - 1));
        }
    }

    #[test]
    fn the_cost_of_lone_proofs_does_not_keep_a_busy_gateway_from_batching() {
        let (queue, now) = steady(MICROSECOND * 400, MICROSECOND * 1400);
        assert!(queue.due() > Some(now));
    }

    #[test]
    fn a_gateway_that_is_busy_with_streams_waits_for_a_few_proofs_unless_they_are_rare() {
        for (gap, waits) in [(Duration::from_millis(3), true), (Duration::from_millis(30), false)] {
            let (mut queue, mut now) = steady(gap, MICROSECOND * 600);
            queue.take();
            now += gap;
            queue.push((), now, true);
            assert_eq!(queue.due() > Some(now + VERIFIED_WITHIN / 2), waits);
        }
    }

    #[test]
    fn a_burst_of_dear_proofs_wakes_a_verifier_once_it_would_take_all_the_time() {
        let (mut queue, now) = steady(MICROSECOND * 700, MICROSECOND * 1300);
        let woken_at = (2..).find(|_| queue.push((), now, false) == Some(true));
        assert_eq!(woken_at, Some(6));
    }

    #[test]
    fn the_first_proof_after_a_busy_spell_goes_at_once() {
        let (mut queue, now) = steady(MICROSECOND * 10, MICROSECOND * 65);
        assert!(queue.due() > Some(now));
        queue.take();
        let later = now + VERIFIED_WITHIN;
        assert_eq!((queue.push((), later, false), queue.due()), (Some(true), Some(later)));
    }

    #[test]
    fn a_long_queue_that_has_fallen_behind_refuses_before_it_is_full() {
        let (mut queue, now) = steady(Duration::ZERO, MICROSECOND);
        let late = now + QUEUE_TIME * 2;
        assert_eq!((0..2000).filter_map(|_| queue.push((), late, false)).count(), 249);
    }

    #[test]
    fn a_backlog_is_bounded_and_leaves_in_large_batches() {
        let (mut queue, now) = steady(Duration::ZERO, Duration::from_millis(5));
        assert_eq!((0..2000).filter_map(|_| queue.push((), now, false)).count(), 999);
        assert_eq!(queue.take().len(), LEAST_FROM_A_BACKLOG);
    }
}
