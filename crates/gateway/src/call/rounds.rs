//! How long a paid call waits for others. No thread or clock is involved.
//!
//! Calls go through the gateway in rounds. Those that arrive during one are opened, verified and
//! claimed together at its end, which shares the fixed cost of each step. Their claims then reach the
//! store in one burst, and meet no further pause there.
//!
//! A call has one budget, [`CLAIMED_WITHIN`], for the round and all that follows up to its claim.
//! Rounds grow while claims come in time and shrink when one is late, so a slow processor, false
//! proofs and a busy store need no setting of their own. But a claim that no round would have saved
//! shows a machine that is short of time, and smaller batches would take still more of it.

use std::time::{Duration, Instant};

use quietmeter_transport::Load;

use crate::limits::{
    CLAIMED_WITHIN, CROWDED_RATE, OPENING_TIME, ROUND, STRAINED_ROUND, VERIFYING_TIME,
};

/// What a batch that was claimed in time adds to the rounds' length.
const STEP: Duration = Duration::from_micros(20);
/// A late one takes away so many steps, so about one batch in so many is late. Only a batch's first
/// calls have waited for the whole round, so far fewer of the calls are.
const LATE_STEPS: u32 = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub began: Instant,
    pub ends: Instant,
}

pub struct Rounds {
    newest: Round,
    /// The longest that the budget allows.
    length: Duration,
    arrivals: Load,
    /// One for each I/O thread that holds sealed requests for it, whose proofs are still to come.
    held: Vec<Round>,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        let (newest, arrivals) = (Round { began: now, ends: now }, Load::new(CROWDED_RATE));
        Self { newest, length: ROUND.end / 2, arrivals, held: Vec::new() }
    }

    /// The round of a sealed request that arrives now. Its thread must [`Self::release`] it.
    pub fn hold(&mut self, now: Instant, batch: usize) -> Round {
        let round = self.running(now, batch);
        self.held.push(round);
        round
    }

    pub fn release(&mut self, round: Round) {
        let at = self.held.iter().position(|held| *held == round);
        self.held.swap_remove(at.expect("a round is released once for each hold"));
    }

    /// The round of a proof that comes now. While one is being opened, the proof has most likely waited for it.
    pub fn join(&mut self, now: Instant, batch: usize) -> Round {
        self.arrivals.count(now, 1);
        let opening = self.held.iter().filter(|held| held.ends <= now).max_by_key(|held| held.ends);
        opening.copied().unwrap_or_else(|| self.running(now, batch))
    }

    /// When a round's proofs should be verified. A thread that stalls holds up the others only briefly.
    pub fn due(&self, round: Round) -> Instant {
        round.ends + if self.held.contains(&round) { OPENING_TIME } else { Duration::ZERO }
    }

    /// A batch had its claims this long after its round began, not counting the way to the store and back.
    pub fn claimed(&mut self, waited: Duration) {
        let (length, leap) = (self.length, STEP * LATE_STEPS);
        self.length = match waited.checked_sub(CLAIMED_WITHIN) {
            None => ROUND.end.min(length + STEP),
            // A shorter round has a smaller batch too, so it saves up to twice what it gives up.
            Some(late) if late <= 2 * (length - ROUND.start) => ROUND.start.max(length - leap),
            Some(_) => STRAINED_ROUND.clamp(length - leap, length + leap),
        };
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    /// What a batch may take to verify. That comes out of the same budget, so it shrinks with the rounds.
    pub fn verifying_time(&self) -> Duration {
        VERIFYING_TIME.min(self.length * 3 / 2)
    }

    /// A new round is shorter if a `batch` of calls arrives sooner, and takes no time at all if calls are rare.
    fn running(&mut self, now: Instant, batch: usize) -> Round {
        if now >= self.newest.ends {
            self.arrivals.count(now, 0);
            let to_fill = Duration::from_secs_f64(batch as f64 / self.arrivals.rate().max(1.0));
            let length = self.arrivals.scale(self.length).min(to_fill.max(ROUND.start));
            let is_worth_a_timer = length >= Duration::from_millis(1);
            self.newest = Round { began: now, ends: now + length * u32::from(is_worth_a_timer) };
        }
        self.newest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const BATCH: usize = 128;

    /// Rounds after five seconds at this rate, if what follows a round takes `after`, and the last one.
    fn steady(rate: u32, after: impl Fn(Duration) -> Duration) -> (Rounds, Round) {
        let mut now = Instant::now();
        let mut rounds = Rounds::new(now);
        let mut last = rounds.join(now, BATCH);
        for _ in 0..5 * rate {
            now += Duration::from_secs(1) / rate;
            let round = rounds.join(now, BATCH);
            if std::mem::replace(&mut last, round) != round {
                rounds.claimed(length(round) + after(length(round)));
            }
        }
        (rounds, last)
    }

    fn length(round: Round) -> Duration {
        round.ends - round.began
    }

    #[test]
    fn a_lone_caller_never_waits_and_neither_does_the_first_after_a_busy_spell() {
        for rate in [1, 50] {
            assert_eq!(length(steady(rate, |_| MILLISECOND).1), Duration::ZERO);
        }
        let (mut rounds, last) = steady(5000, |_| MILLISECOND);
        assert_eq!(length(last), ROUND.end);
        assert_eq!(length(rounds.join(last.ends + Duration::from_secs(2), BATCH)), Duration::ZERO);
    }

    #[test]
    fn a_round_takes_what_a_slow_processor_or_a_slow_store_leaves_of_the_budget() {
        let slow_processor = |round: Duration| round.mul_f64(1.2) + MILLISECOND;
        let slow_store = |_| MILLISECOND * 9;
        for after in [&slow_processor as &dyn Fn(Duration) -> Duration, &slow_store] {
            let round = length(steady(3000, after).1);
            assert!(CLAIMED_WITHIN.abs_diff(round + after(round)) < MILLISECOND * 5 / 4);
        }
    }

    #[test]
    fn rounds_and_batches_do_not_shrink_at_a_gateway_that_is_late_in_any_case() {
        let (rounds, last) = steady(3000, |_| CLAIMED_WITHIN + MILLISECOND * 4);
        assert_eq!(length(last), STRAINED_ROUND);
        assert_eq!(rounds.verifying_time(), VERIFYING_TIME);
    }

    #[test]
    fn a_round_ends_once_a_batch_has_had_time_to_arrive() {
        let round = length(steady(16_000, |_| MILLISECOND).1);
        assert!(round.abs_diff(MILLISECOND * 8) < MILLISECOND / 10);
    }

    #[test]
    fn proofs_wait_for_every_thread_that_is_opening_their_round_but_not_for_long() {
        let (mut rounds, last) = steady(5000, |_| MILLISECOND);
        let round = rounds.hold(last.ends, BATCH);
        assert_eq!(rounds.hold(round.began + MILLISECOND, BATCH), round);
        let next = rounds.hold(round.ends, BATCH);
        assert_eq!(rounds.join(round.ends + MILLISECOND, BATCH), round);
        rounds.release(round);
        assert_eq!(rounds.due(round), round.ends + OPENING_TIME);
        rounds.release(round);
        assert_eq!(rounds.due(round), round.ends);
        assert_eq!(rounds.join(round.ends + MILLISECOND, BATCH), next);
    }
}
