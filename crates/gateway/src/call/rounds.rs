//! How long a paid call waits for others. No thread or clock is involved.
//!
//! Calls go through the gateway in rounds. Those that arrive during one are opened, verified and
//! claimed together at its end, which shares the fixed cost of each step. Their claims then reach the
//! store in one burst, and meet no further pause there.
//!
//! A round lasts until gathering and verifying its calls together take [`VERIFIED_WITHIN`]. That follows
//! from the rate and from what proofs cost this processor. How late calls are does not count: a machine
//! that is short of time would then pick small batches, and fall further behind.

use std::time::{Duration, Instant};

use quietmeter_transport::Load;

use crate::limits::{CROWDED_RATE, LEAST_ROUND, OPENING_TIME, VERIFIED_WITHIN};

/// What a batch costs beside its proofs, in proofs. It is nearly the same on every engine.
const FIXED_COST: f64 = 5.0;

/// The time of one more proof in a batch, in seconds on the thread that has most of the work.
#[derive(Clone, Copy)]
pub struct Cost(f64);

impl Default for Cost {
    fn default() -> Self {
        Self(300e-6)
    }
}

impl Cost {
    /// It follows the slower batches, since those make the tail. A false proof makes its batch several
    /// times slower.
    pub fn observe(&mut self, proofs: usize, took: Duration) {
        let excess = took.as_secs_f64() / (proofs as f64 + FIXED_COST) - self.0;
        self.0 += excess / if excess > 0.0 { 4.0 } else { 32.0 };
    }

    /// How many proofs one thread verifies in that time.
    pub fn proofs_in(self, time: Duration) -> usize {
        (time.as_secs_f64() / self.0 - FIXED_COST) as usize
    }

    /// The round that leaves just the time to verify what arrives in it.
    fn round_at(self, rate: f64) -> Duration {
        let spare = (VERIFIED_WITHIN.as_secs_f64() - FIXED_COST * self.0).max(0.0);
        Duration::from_secs_f64(spare / (1.0 + rate * self.0)).max(LEAST_ROUND)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    pub began: Instant,
    pub ends: Instant,
}

impl Round {
    pub fn length(self) -> Duration {
        self.ends - self.began
    }
}

pub struct Rounds {
    newest: Round,
    arrivals: Load,
    /// One for each I/O thread that holds sealed requests for it, whose proofs are still to come.
    held: Vec<Round>,
}

impl Rounds {
    pub fn new(now: Instant) -> Self {
        let (newest, arrivals) = (Round { began: now, ends: now }, Load::new(CROWDED_RATE));
        Self { newest, arrivals, held: Vec::new() }
    }

    /// The round of a sealed request that arrives now. Its thread must [`Self::release`] it.
    pub fn hold(&mut self, now: Instant, cost: Cost) -> Round {
        let round = self.running(now, cost);
        self.held.push(round);
        round
    }

    pub fn release(&mut self, round: Round) {
        let at = self.held.iter().position(|held| *held == round);
        self.held.swap_remove(at.expect("a round is released once for each hold"));
    }

    /// The round of a proof that comes now. While one is being opened, the proof has most likely waited for it.
    pub fn join(&mut self, now: Instant, cost: Cost) -> Round {
        self.arrivals.count(now, 1);
        let opening = self.held.iter().filter(|held| held.ends <= now).max_by_key(|held| held.ends);
        opening.copied().unwrap_or_else(|| self.running(now, cost))
    }

    /// When a round's proofs should be verified. A thread that stalls holds up the others only briefly.
    pub fn due(&self, round: Round) -> Instant {
        round.ends + if self.held.contains(&round) { OPENING_TIME } else { Duration::ZERO }
    }

    /// A new round takes no time at all if calls are rare.
    fn running(&mut self, now: Instant, cost: Cost) -> Round {
        if now >= self.newest.ends {
            self.arrivals.count(now, 0);
            let length = self.arrivals.scale(cost.round_at(self.arrivals.rate()));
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
    const QUICK: Cost = Cost(110e-6);

    /// Rounds after five seconds at this rate, and the last one.
    fn steady(rate: u32, cost: Cost) -> (Rounds, Round) {
        let mut now = Instant::now();
        let mut rounds = Rounds::new(now);
        let arrive = |_| {
            now += Duration::from_secs(1) / rate;
            rounds.join(now, cost)
        };
        let last = Vec::from_iter((0..5 * rate).map(arrive)).pop().unwrap();
        (rounds, last)
    }

    #[test]
    fn a_lone_caller_never_waits_and_neither_does_the_first_after_a_busy_spell() {
        for rate in [1, 50] {
            assert_eq!(steady(rate, QUICK).1.length(), Duration::ZERO);
        }
        let (mut rounds, last) = steady(5000, QUICK);
        assert!(last.length() > 5 * MILLISECOND);
        assert_eq!(rounds.join(last.ends + Duration::from_secs(2), QUICK).length(), Duration::ZERO);
    }

    #[test]
    fn a_round_and_its_batch_fill_the_budget_at_any_rate_on_any_processor() {
        for (rate, micros) in [(500, 110), (5200, 110), (16_000, 110), (500, 500), (5200, 500)] {
            let cost = Cost(f64::from(micros) / 1e6);
            let round = steady(rate, cost).1.length();
            let proofs = round.as_secs_f64() * f64::from(rate) + FIXED_COST;
            let whole = round + Duration::from_secs_f64(proofs * cost.0);
            assert!(whole.abs_diff(VERIFIED_WITHIN) < MILLISECOND / 10, "{rate}, {micros}");
        }
    }

    #[test]
    fn rounds_keep_a_least_length_where_no_batch_would_be_in_time() {
        assert_eq!(steady(3000, Cost(0.005)).1.length(), LEAST_ROUND);
    }

    #[test]
    fn proofs_wait_for_every_thread_that_is_opening_their_round_but_not_for_long() {
        let (mut rounds, last) = steady(5000, QUICK);
        let round = rounds.hold(last.ends, QUICK);
        assert_eq!(rounds.hold(round.began + MILLISECOND, QUICK), round);
        let next = rounds.hold(round.ends, QUICK);
        assert_eq!(rounds.join(round.ends + MILLISECOND, QUICK), round);
        rounds.release(round);
        assert_eq!(rounds.due(round), round.ends + OPENING_TIME);
        rounds.release(round);
        assert_eq!(rounds.due(round), round.ends);
        assert_eq!(rounds.join(round.ends + MILLISECOND, QUICK), next);
    }
}
