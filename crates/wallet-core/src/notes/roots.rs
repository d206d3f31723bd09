//! Which root a spend by notes names (N16).
//!
//! It depends on the heads alone, and never on the proofs at hand. Otherwise a slow wallet would name older
//! roots than a fast one, which would sort their calls.

use quietmeter_credit::tree::Frontier;
use quietmeter_protocol::Height;

use crate::deposits::Deposits;
use crate::heads::Fallback;
use crate::{Millis, elapsed, limits};

/// What a process has seen of the tree's growth.
#[derive(Default)]
pub struct Roots {
    /// When it first had a tree of each size, back to the last that no checkpoint may be smaller than.
    sizes: Vec<(u64, Millis)>,
}

impl Roots {
    /// Call at each new head, and for each spend. Only a wallet that fetches heads on the common schedule
    /// `takes_the_checkpoint`, and only for a note.
    pub fn named<'a>(
        &mut self,
        deposits: &'a Deposits,
        fallback: Option<&'a Fallback>,
        takes_the_checkpoint: bool,
        now: Millis,
    ) -> Option<(Height, &'a Frontier)> {
        let newest = (deposits.head?.height, deposits.tracker.frontier());
        if self.sizes.last().is_none_or(|(size, _)| *size < newest.1.size()) {
            self.sizes.push((newest.1.size(), now));
        }
        let is_old = |(_, at): &(u64, Millis)| elapsed(*at, now) > limits::CHECKPOINT_AGE;
        let old = self.sizes.partition_point(is_old);
        self.sizes.drain(..old.saturating_sub(1));
        // A provider that held the checkpoint back would see whose deposits are old.
        let least = self.sizes.first().filter(|it| is_old(it)).map_or(0, |(size, _)| *size);
        let is_fit = |tree: &Frontier| tree.size() >= least && deposits.has_a_leaf_in(tree);
        Some(match (fallback, &deposits.checkpoint) {
            (Some(fallback), _) => (fallback.head.height, &fallback.tree),
            (_, Some((height, tree))) if takes_the_checkpoint && is_fit(tree) => (*height, tree),
            _ => newest,
        })
    }
}
