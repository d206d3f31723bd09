//! The proofs that wait for their round to end, and how many are verified at once. No thread or clock is involved.
//!
//! A larger batch is cheaper. But all of it waits for its last proof, so several threads share a round
//! that would take one of them too long.

use std::collections::VecDeque;
use std::time::Instant;

use super::rounds::{Cost, Round, Rounds};
use crate::limits::{BATCH, VERIFIED_AT_THE_LATEST};
use crate::load::line::Line;

/// A backlog is shared among at most so many threads, until each has so many proofs. Smaller batches
/// would put a machine that is short of time further behind.
const BACKLOG_SHARES: usize = 4;
const LEAST_FROM_A_BACKLOG: usize = 32;
/// The verifier works on so many proofs side by side, or on twice as many, and pays for empty places.
const SIDE_BY_SIDE: usize = 4;

pub struct Batches<T> {
    jobs: VecDeque<(T, Round)>,
    capacity: usize,
    threads: usize,
    pub cost: Cost,
    line: Line,
}

impl<T> Batches<T> {
    pub fn new(threads: usize, capacity: usize, line: Line) -> Self {
        Self { jobs: VecDeque::new(), capacity, threads, cost: Cost::default(), line }
    }

    /// Whether a sleeping verifier should look again, or `None` if there is no room.
    pub fn push(&mut self, job: T, round: Round, now: Instant) -> Option<bool> {
        let is_shed = self.sheds(now);
        (self.jobs.len() < self.capacity && !is_shed).then(|| {
            self.jobs.push_back((job, round));
            self.jobs.len() == 1 || self.is_overfull()
        })
    }

    /// Whether to refuse a request before it is opened, as its proof most likely would be.
    pub fn sheds_unseen(&mut self, now: Instant) -> bool {
        self.line.is_besieged() && self.sheds(now)
    }

    fn sheds(&mut self, now: Instant) -> bool {
        let oldest = self.jobs.front().map_or(now, |(_, round)| round.began);
        self.line.sheds(self.jobs.len(), now.saturating_duration_since(oldest), now)
    }

    /// When the next batch should start.
    pub fn due(&self, rounds: &Rounds) -> Option<Instant> {
        let &(_, oldest) = self.jobs.front()?;
        Some(if self.is_overfull() { oldest.began } else { rounds.due(oldest) })
    }

    /// An even share of all that waits, and its oldest round.
    pub fn take(&mut self) -> Option<(Round, Vec<T>)> {
        let (oldest, waiting) = (self.jobs.front()?.1, self.jobs.len());
        let of_a_backlog = waiting.div_ceil(self.threads.min(BACKLOG_SHARES));
        let most = self.most(oldest).max(of_a_backlog.min(LEAST_FROM_A_BACKLOG));
        let proofs = waiting.div_ceil(waiting.div_ceil(most)).next_multiple_of(SIDE_BY_SIDE);
        Some((oldest, self.jobs.drain(..proofs.min(waiting)).map(|(job, _)| job).collect()))
    }

    /// The proofs that one thread verifies in the time that the round leaves.
    fn most(&self, round: Round) -> usize {
        let proofs = self.cost.proofs_in(VERIFIED_AT_THE_LATEST.saturating_sub(round.length()));
        (proofs - proofs % SIDE_BY_SIDE).clamp(SIDE_BY_SIDE, BATCH)
    }

    /// A burst does not wait for its round.
    fn is_overfull(&self) -> bool {
        self.jobs.front().is_some_and(|(_, oldest)| self.jobs.len() >= 2 * self.most(*oldest))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::limits::{CROWD_CALLS, STANDING_TIME};

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// A queue that has learnt this cost and holds so many jobs of one round, which leaves them 8 ms.
    fn queue(cost: Duration, jobs: usize) -> (Batches<()>, Round) {
        let (mut queue, began) = (Batches::new(8, 1000, Line::default()), Instant::now());
        let round = Round { began, ends: began + VERIFIED_AT_THE_LATEST - 8000 * MICROSECOND };
        (0..5000).for_each(|_| queue.cost.observe(11, cost * 16));
        (0..jobs).for_each(|_| _ = queue.push((), round, began));
        (queue, round)
    }

    fn batches(mut queue: Batches<()>) -> Vec<usize> {
        std::iter::from_fn(|| queue.take()).map(|(_, jobs)| jobs.len()).collect()
    }

    #[test]
    fn a_round_is_one_batch_unless_that_would_take_too_long_on_this_processor() {
        assert_eq!(batches(queue(MICROSECOND * 50, 70).0), [70]);
        assert_eq!(batches(queue(MICROSECOND * 50, 130).0), [68, 62]);
        assert_eq!(batches(queue(MICROSECOND * 310, 20).0), [20]);
        assert_eq!(batches(queue(MICROSECOND * 310, 21).0), [12, 9]);
        assert_eq!(batches(queue(MICROSECOND * 310, 70).0), [20, 20, 16, 14]);
    }

    #[test]
    fn a_lone_thread_gains_nothing_by_splitting_a_round() {
        assert_eq!(batches(Batches { threads: 1, ..queue(MICROSECOND * 900, 30).0 }), [30]);
    }

    #[test]
    fn a_burst_of_dear_proofs_wakes_a_verifier_before_its_round_ends() {
        let (mut queue, round) = queue(MICROSECOND * 1300, 1);
        let rounds = Rounds::new(round.began);
        assert_eq!(queue.due(&rounds), Some(round.ends));
        let woken_at = (2..).find(|_| queue.push((), round, round.began) == Some(true));
        assert_eq!(woken_at, Some(2 * queue.most(round)));
        assert_eq!(queue.due(&rounds), Some(round.began));
    }

    #[test]
    fn batches_shrink_at_once_when_some_turn_slow_and_grow_back_afterwards() {
        let (cost, (mut queue, round)) = (MICROSECOND * 260, queue(MICROSECOND * 260, 0));
        let mut run = |batches: u32, every_third: u32| {
            for batch in 0..batches {
                let (size, slowness) = (queue.most(round), [every_third, 1, 1][batch as usize % 3]);
                queue.cost.observe(size, cost * (size as u32 + 5) * slowness);
            }
            queue.most(round)
        };
        assert_eq!([run(40, 4), run(200, 1)], [4, 24]);
    }

    #[test]
    fn a_long_queue_that_has_fallen_behind_refuses_before_it_is_full() {
        let (mut queue, round) = queue(MICROSECOND, 1);
        let late = |jobs| round.began + STANDING_TIME * jobs;
        let taken = (0..2000)
            .filter_map(|jobs| queue.push((), round, late(jobs / 16) + STANDING_TIME))
            .count();
        assert_eq!(taken + 1, CROWD_CALLS);
        assert!(queue.sheds_unseen(late(2000 / 16)));
        while queue.take().is_some() {}
        assert!(!queue.sheds_unseen(late(2000 / 16)));
    }

    #[test]
    fn a_backlog_is_bounded_and_leaves_in_large_batches() {
        let (mut queue, round) = queue(Duration::from_millis(5), 1);
        assert_eq!((0..2000).filter_map(|_| queue.push((), round, round.began)).count(), 999);
        assert_eq!(queue.take().unwrap().1.len(), LEAST_FROM_A_BACKLOG);
    }
}
