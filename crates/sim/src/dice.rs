//! The simulator's only source of chance.

use std::ops::RangeInclusive;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

#[derive(Clone)]
pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn fork(&mut self) -> Self {
        Self::new(self.0.random())
    }

    pub fn seed(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn between(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.between(0..=bound as u64 - 1) as usize
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.between(0..=99) < chance
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    /// Up to `longest`, with every order of magnitude about as likely as any other.
    pub fn span(&mut self, longest: u64) -> u64 {
        let bits = self.between(0..=longest.ilog2().into());
        self.between(0..=longest.min(2 << bits))
    }
}
