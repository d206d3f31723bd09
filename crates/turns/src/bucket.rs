//! One address's turns. No clock or socket is involved: a time is a span from any origin.

use std::time::Duration;

use rand::{Rng, RngExt};

/// The turns that an idle address has in hand.
const BURST: u8 = 2;

/// Counts the turns that an address is due on average, under a pace that keeps changing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// Turns a second.
    pace: f64,
    since: Duration,
    due_then: f64,
}

impl Clock {
    pub fn set(&mut self, now: Duration, pace: f64) {
        assert!(pace > 0.0 && pace.is_finite(), "a pace is checked when it is read");
        *self = Self { pace, since: now, due_then: self.due(now) };
    }

    pub fn pace(&self) -> f64 {
        self.pace
    }

    fn due(&self, now: Duration) -> f64 {
        self.due_then + self.pace * now.saturating_sub(self.since).as_secs_f64()
    }
}

/// The gaps between its turns have no memory, so the last turn says nothing of when the next comes.
#[derive(Clone, Copy, Debug)]
pub struct Bucket {
    turns: u8,
    /// By the [`Clock`], if it is not full.
    next: f64,
}

impl Default for Bucket {
    fn default() -> Self {
        Self { turns: BURST, next: 0.0 }
    }
}

fn gap(rng: &mut impl Rng) -> f64 {
    -(1.0 - rng.random::<f64>()).ln()
}

impl Bucket {
    /// A full one is as good as new, and can be forgotten.
    pub fn is_full(&mut self, clock: &Clock, now: Duration, rng: &mut impl Rng) -> bool {
        while self.turns < BURST && self.next <= clock.due(now) {
            self.turns += 1;
            self.next += gap(rng);
        }
        self.turns == BURST
    }

    /// Takes a turn, or says in how many seconds there is one if the pace stays.
    pub fn take(&mut self, clock: &Clock, now: Duration, rng: &mut impl Rng) -> Result<(), f64> {
        if self.is_full(clock, now, rng) {
            self.next = clock.due(now) + gap(rng);
        }
        self.turns = self.turns.checked_sub(1).ok_or((self.next - clock.due(now)) / clock.pace)?;
        Ok(())
    }
}
