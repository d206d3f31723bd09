//! The proofs that wait for their round to end, and how many are verified at once. No thread or clock is involved.
//!
//! A batch has a fixed cost of about ten proofs, so a larger one is cheaper. But all of it waits for
//! its last proof, so several threads share a round that would take one of them too long.
//! What is too long shows only in the doing: a false proof makes its batch several times slower.

use std::collections::VecDeque;
use std::time::Instant;

use super::rounds::{Round, Rounds};
use crate::limits::BATCH;
use crate::load::line::Line;

/// Without this, a machine that is short of time would pick smaller batches and fall further behind.
const LEAST_FROM_A_BACKLOG: usize = 32;
/// The verifier works on so many proofs side by side, or on twice as many, and pays for empty places.
const SIDE_BY_SIDE: usize = 4;
/// What the size is multiplied by after a batch that took too long, and after a full one that did
/// not. They balance when one in 17 takes too long.
const SHRINK: f32 = 0.85;
const GROW: f32 = 1.01;

pub struct Batches<T> {
    jobs: VecDeque<(T, Round)>,
    capacity: usize,
    size: f32,
    line: Line,
}

impl<T> Batches<T> {
    pub fn new(capacity: usize, line: Line) -> Self {
        Self { jobs: VecDeque::new(), capacity, size: LEAST_FROM_A_BACKLOG as f32, line }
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

    /// An even share of all that waits, as near to [`Self::size`] as can be, and its oldest round.
    pub fn take(&mut self) -> Option<(Round, Vec<T>)> {
        let (oldest, waiting) = (self.jobs.front()?.1, self.jobs.len());
        let size = self.size().max((waiting / 4).min(LEAST_FROM_A_BACKLOG));
        let batches = ((waiting + size / 2) / size).max(waiting.div_ceil(BATCH)).max(1);
        let proofs = (waiting / batches).next_multiple_of(SIDE_BY_SIDE).min(waiting);
        Some((oldest, self.jobs.drain(..proofs).map(|(job, _)| job).collect()))
    }

    /// A batch of so many proofs took longer than it should, or did not.
    pub fn verified(&mut self, proofs: usize, was_slow: bool) {
        let fullness = proofs as f32 / self.size;
        // A backlog's batch is larger than it should be, and a light load's shows nothing either.
        let change = match was_slow {
            true if fullness < 2.0 => SHRINK,
            false if fullness >= 0.75 => GROW,
            _ => 1.0,
        };
        self.size = (self.size * change).clamp(SIDE_BY_SIDE as f32, BATCH as f32);
    }

    /// The proofs that one thread verifies in time.
    pub fn size(&self) -> usize {
        self.size as usize
    }

    /// A burst does not wait for its round.
    fn is_overfull(&self) -> bool {
        self.jobs.len() >= 2 * self.size()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::limits::{CROWD_CALLS, STANDING_TIME, VERIFYING_TIME};

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// A queue that has learnt this cost and holds so many jobs of one round.
    fn queue(cost: Duration, jobs: usize) -> (Batches<()>, Round) {
        let (mut queue, began) = (Batches::new(1000, Line::default()), Instant::now());
        let round = Round { began, ends: began + Duration::from_millis(8) };
        (0..5000).for_each(|_| {
            queue.verified(queue.size(), cost * queue.size() as u32 > VERIFYING_TIME)
        });
        (0..jobs).for_each(|_| _ = queue.push((), round, began));
        (queue, round)
    }

    fn batches(cost: Duration, jobs: usize) -> Vec<usize> {
        let mut queue = queue(cost, jobs).0;
        std::iter::from_fn(|| queue.take()).map(|(_, jobs)| jobs.len()).collect()
    }

    #[test]
    fn a_round_is_one_batch_unless_that_would_take_too_long_on_this_processor() {
        assert_eq!(batches(MICROSECOND * 50, 70), [70]);
        assert_eq!(batches(MICROSECOND * 50, 130), [68, 62]);
        assert_eq!(batches(MICROSECOND * 330, 30), [30]);
        assert_eq!(batches(MICROSECOND * 330, 70), [24, 24, 22]);
    }

    #[test]
    fn a_burst_of_dear_proofs_wakes_a_verifier_before_its_round_ends() {
        let (mut queue, round) = queue(MICROSECOND * 1300, 1);
        let rounds = Rounds::new(round.began);
        assert_eq!(queue.due(&rounds), Some(round.ends));
        let woken_at = (2..).find(|_| queue.push((), round, round.began) == Some(true));
        assert_eq!(woken_at, Some(2 * queue.size()));
        assert_eq!(queue.due(&rounds), Some(round.began));
    }

    #[test]
    fn batches_shrink_at_once_when_some_turn_slow_and_grow_back_afterwards() {
        let (cost, mut queue) = (MICROSECOND * 300, queue(MICROSECOND * 300, 0).0);
        let mut run = |batches: u32, every_third: u32| {
            for batch in 0..batches {
                let slowness = if batch % 3 == 0 { every_third } else { 1 };
                queue
                    .verified(queue.size(), cost * queue.size() as u32 * slowness > VERIFYING_TIME);
            }
            queue.size()
        };
        assert!(run(40, 4) <= 7);
        assert!((22..=27).contains(&run(200, 1)));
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
