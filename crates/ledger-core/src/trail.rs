//! Tells the ledger's own past from a fork that has made as many changes. No clock, socket or disk.
//!
//! Heads and redemptions speak for themselves. The shard map, the settings of payouts and the notices
//! keep no past, so the entries that change them are hashed into a chain.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::limits::TRAIL_STEPS;

/// A number of changes, and the hash of them all. Only a signed one is believed, so the hash need tell
/// accidents apart and no more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    count: u64,
    hash: u32,
}

/// Stored as JSON, so a field must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trail {
    count: u64,
    /// Of the latest steps, oldest first.
    hashes: VecDeque<u32>,
}

impl Trail {
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn last(&self) -> Option<Step> {
        self.hashes.back().map(|hash| Step { count: self.count, hash: *hash })
    }

    pub fn add(&mut self, change: &impl Serialize) {
        let bytes = postcard::to_stdvec(&(self.last(), change)).expect("it is plain data");
        let hash = *blake3::hash(&bytes).as_bytes().first_chunk().expect("a hash is longer");
        self.count += 1;
        self.hashes.push_back(u32::from_le_bytes(hash));
        if self.hashes.len() > TRAIL_STEPS {
            self.hashes.pop_front();
        }
    }

    /// Whether this trail has come as far as `step` by another way. It cannot say of one that is too old.
    pub fn contradicts(&self, step: Step) -> bool {
        let age = self.count.checked_sub(step.count);
        let own = age.and_then(|age| self.hashes.iter().nth_back(age as usize));
        own.is_some_and(|own| *own != step.hash)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn trail(changes: &[usize]) -> Trail {
        let mut trail = Trail::default();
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
    fn a_step_that_has_left_the_trail_is_not_held_against_it() {
        let (own, fork) = (trail(&[0]).last().unwrap(), trail(&[1]).last().unwrap());
        let (full, longer) = (trail(&[0; TRAIL_STEPS]), trail(&[0; TRAIL_STEPS + 1]));
        assert!(full.contradicts(fork) && !full.contradicts(own));
        assert!(!longer.contradicts(own) && longer.hashes.len() == TRAIL_STEPS);
    }
}
