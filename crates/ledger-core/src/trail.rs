//! Tells the ledger's own past from a fork that has made as many changes. No clock, socket or disk.
//!
//! Heads and redemptions speak for themselves. The shard map, the settings of payouts and the notices
//! keep no past, so the entries that change them are hashed into a chain (M1).

use std::collections::VecDeque;
use std::io;

use serde::{Deserialize, Serialize};

use crate::limits::TRAIL_STEPS;

/// A number of changes, and the hash of them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub count: u64,
    pub hash: u128,
}

/// The hash of every step, which the ledger keeps beside its state.
pub trait Steps {
    /// The first change is at 0. The caller has checked that the state has that many.
    fn hash_at(&self, position: u64) -> io::Result<u128>;
}

impl Steps for Vec<u128> {
    fn hash_at(&self, position: u64) -> io::Result<u128> {
        Ok(self[position as usize])
    }
}

/// What the state has of its [`Steps`]. Stored as JSON, so a field must never be renamed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    pub last: Step,
    /// Of the steps' hashes, by which a copy of them is checked.
    digest: u128,
}

impl Trail {
    pub fn is_empty(&self) -> bool {
        self.last.count == 0
    }

    /// The caller must add the new step to its [`Steps`].
    pub fn add(&mut self, change: &impl Serialize) {
        self.push(hash(&(self.last, change)));
    }

    /// For a copy, which has only the hashes.
    pub fn push(&mut self, step: u128) {
        self.last = Step { count: self.last.count + 1, hash: step };
        self.digest = hash(&(self.digest, step));
    }

    /// Whether `step` is one of this trail's, however old.
    pub fn has_passed(&self, step: Step, steps: &impl Steps) -> io::Result<bool> {
        Ok(step == self.last
            || step.count == 0
            || step.count < self.last.count && steps.hash_at(step.count - 1)? == step.hash)
    }
}

fn hash(value: &impl Serialize) -> u128 {
    let bytes = postcard::to_stdvec(value).expect("it is plain data");
    u128::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is longer"))
}

/// A step as the milestones of format 3 have it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortStep {
    count: u64,
    hash: u32,
}

/// The trail of format 3, which ends at the upgrade. Stored as JSON, so a field must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortTrail {
    count: u64,
    /// Of the latest steps, oldest first.
    hashes: VecDeque<u32>,
}

impl ShortTrail {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn last(&self) -> Option<ShortStep> {
        self.hashes.back().map(|hash| ShortStep { count: self.count, hash: *hash })
    }

    pub fn add(&mut self, change: &impl Serialize) {
        self.hashes.push_back(hash(&(self.last(), change)) as u32);
        self.count += 1;
        if self.hashes.len() > TRAIL_STEPS {
            self.hashes.pop_front();
        }
    }

    /// Whether this trail has come as far as `step` by another way. It cannot say of one that is too old.
    pub fn contradicts(&self, step: ShortStep) -> bool {
        let age = self.count.checked_sub(step.count);
        let own = age.and_then(|age| self.hashes.iter().nth_back(age as usize));
        own.is_some_and(|own| *own != step.hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trail(changes: &[usize]) -> ShortTrail {
        let mut trail = ShortTrail::default();
        changes.iter().for_each(|change| trail.add(change));
        trail
    }

    #[test]
    fn a_trail_contradicts_every_fork_that_it_has_caught_up_with_and_none_of_its_own_past() {
        let of_length = |length: usize| {
            (0..1usize << length).map(move |bits| (0..length).map(|at| bits >> at & 1).collect())
        };
        let all: Vec<Vec<usize>> = (1..=6).flat_map(of_length).collect();
        for ours in &all {
            for theirs in &all {
                let is_fork = ours.len() >= theirs.len() && !ours.starts_with(theirs);
                assert_eq!(trail(ours).contradicts(trail(theirs).last().unwrap()), is_fork);
            }
        }
    }

    #[test]
    fn a_whole_trail_knows_its_own_steps_from_a_fork_s_at_any_age() {
        let [mut own, mut fork] = [Trail::default(); 2];
        own.add(&0);
        fork.add(&1);
        let (first, mut steps) = (own, vec![own.last.hash]);
        for _ in 0..2 * TRAIL_STEPS {
            let has_passed = |step| own.has_passed(step, &steps).unwrap();
            assert!(has_passed(first.last) && !has_passed(fork.last));
            own.add(&0);
            steps.push(own.last.hash);
            assert!(!first.has_passed(own.last, &steps).unwrap());
        }
    }

    #[test]
    fn a_step_that_has_left_the_trail_is_not_held_against_it() {
        let (own, fork) = (trail(&[0]).last().unwrap(), trail(&[1]).last().unwrap());
        let (full, longer) = (trail(&[0; TRAIL_STEPS]), trail(&[0; TRAIL_STEPS + 1]));
        assert!(full.contradicts(fork) && !full.contradicts(own));
        assert!(!longer.contradicts(own) && longer.hashes.len() == TRAIL_STEPS);
    }
}
