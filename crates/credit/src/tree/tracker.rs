//! A wallet's view of the tree, kept current by fetches that do not depend on where its leaves are.
//!
//! Whatever a path lacked at the old size lies in the tiles that were unfinished then. So moving to
//! a new size takes those tiles and the new frontier's: at most eight, chosen by the two sizes alone.
//! Only a wallet that awaits a deposit reads the leaves in between.

use std::collections::BTreeSet;

use quietmeter_protocol::{Commitment, Root};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::branch::Branch;
use super::{CAPACITY, Frontier, Leaf, Path, TILE_WIDTH, TileId, Tiles, TreeError};

/// A scan ends only at a multiple of this, or at the tree's end. Stopping at the wallet's own leaf
/// would point it out.
const SCAN_BLOCK: u64 = TILE_WIDTH * TILE_WIDTH;

/// The default has seen only the empty tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tracker {
    frontier: Frontier,
    deposits: Vec<Tracked>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Tracked {
    leaf: Leaf,
    branch: Branch,
}

impl Tracker {
    /// A tracker that can find the deposits made after `frontier`. The first update checks it.
    pub fn starting_at(frontier: Frontier) -> Self {
        Self { frontier, deposits: Vec::new() }
    }

    /// The newest tree seen.
    pub fn frontier(&self) -> &Frontier {
        &self.frontier
    }

    /// The deposits found so far, oldest first, each with its index in the tree.
    pub fn deposits(&self) -> impl Iterator<Item = (u64, Leaf)> {
        self.deposits.iter().map(|tracked| (tracked.branch.index, tracked.leaf))
    }

    /// The same view with no other deposit than the one to `commitment`.
    pub fn only(&self, commitment: Commitment) -> Self {
        let kept = self.deposits.iter().filter(|tracked| tracked.leaf.commitment == commitment);
        Self { frontier: self.frontier.clone(), deposits: kept.cloned().collect() }
    }

    /// Takes over the deposits that `other` found, as when a restored wallet scans again from an
    /// older frontier. Both must have reached the same tree.
    pub fn absorb(&mut self, other: Tracker) -> Result<(), TreeError> {
        if other.frontier != self.frontier {
            return Err(TreeError::WrongRoot);
        }
        self.deposits.extend(other.deposits);
        self.deposits.sort_by_key(|tracked| tracked.branch.index);
        self.deposits.dedup_by_key(|tracked| tracked.branch.index);
        Ok(())
    }

    /// A deposit's path in the tree of `at`: this tracker's own frontier or an earlier one, such as
    /// the checkpoint's. `None` if the deposit is not in that tree, or the tree is not one of those.
    pub fn path(&self, commitment: Commitment, at: &Frontier) -> Option<Path> {
        let tracked = self.deposits.iter().find(|tracked| tracked.leaf.commitment == commitment)?;
        tracked.branch.path(tracked.leaf, at.size(), &at.edge())
    }

    /// Starts moving to the signed `size` and `root`, looking on the way for deposits to `awaited`.
    /// This tracker stays as it is, so a failed update can be tried again with other tiles.
    pub fn update(
        &self,
        size: u64,
        root: Root,
        awaited: impl IntoIterator<Item = Commitment>,
    ) -> Result<Update, TreeError> {
        if size > CAPACITY {
            return Err(TreeError::Full);
        }
        if size < self.frontier.size() {
            return Err(TreeError::Shrunk { known: self.frontier.size(), offered: size });
        }
        let mut awaited: BTreeSet<_> = awaited.into_iter().collect();
        for tracked in &self.deposits {
            awaited.remove(&tracked.leaf.commitment);
        }
        Ok(Update { unchecked: self.clone(), size, root, awaited, check_is_due: false })
    }
}

/// An update under way: fetch [`Self::tiles`], hand them to [`Self::step`], and repeat until done.
#[derive(Clone, Debug)]
pub struct Update {
    unchecked: Tracker,
    size: u64,
    root: Root,
    awaited: BTreeSet<Commitment>,
    /// A block has been scanned, and must fit the root before the scan is seen to stop or go on.
    /// Otherwise a server could plant a commitment in a tile to learn whether it is this wallet's.
    check_is_due: bool,
}

#[derive(Debug)]
pub enum Progress {
    More(Update),
    /// Everything read has been checked against the root, and so has the tree seen before.
    Done(Tracker),
}

impl Update {
    /// The leaves dealt with so far, for a progress display.
    pub fn position(&self) -> u64 {
        self.unchecked.frontier.size()
    }

    fn has_more_to_scan(&self) -> bool {
        !self.awaited.is_empty() && self.position() < self.size
    }

    fn scanning(&self) -> bool {
        self.has_more_to_scan() && !self.check_is_due
    }

    /// What the next step reads: at most 256 tiles, and possibly none.
    pub fn tiles(&self) -> Vec<TileId> {
        let (from, size) = (self.position(), self.size);
        if self.scanning() {
            let end = (from + 1).next_multiple_of(SCAN_BLOCK).min(size);
            let starts = (from - from % TILE_WIDTH..end).step_by(TILE_WIDTH as usize);
            starts.filter_map(|leaf| TileId::above(leaf, 0, size)).collect()
        } else if from < size {
            let both = TileId::all_above(from, size).chain(Frontier::tiles(size));
            both.collect::<BTreeSet<_>>().into_iter().collect()
        } else {
            Vec::new()
        }
    }

    pub fn step(mut self, tiles: &Tiles) -> Result<Progress, TreeError> {
        if self.scanning() {
            self.scan(tiles)?;
            if self.position() < self.size {
                return Ok(Progress::More(Self { check_is_due: true, ..self }));
            }
        }
        let tracker = self.finish(tiles)?;
        Ok(match self.has_more_to_scan() {
            true => Progress::More(Self { check_is_due: false, ..self }),
            false => Progress::Done(tracker),
        })
    }

    /// Hashes every leaf, or a damaged tile could hide a deposit from its owner for good.
    fn scan(&mut self, tiles: &Tiles) -> Result<(), TreeError> {
        let (ids, start) = (self.tiles(), self.position());
        // The nodes of a tile that was seen in part must come from the frontier. Taken from the tile,
        // they would let it rewrite the leaves seen before.
        let hash = |tile: &TileId| match tile.entries().start < start {
            true => Ok(Vec::new()),
            false => tile.nodes(tiles),
        };
        let hashed: Vec<_> = ids.par_iter().map(hash).collect::<Result<_, _>>()?;
        for (tile, hashed) in ids.into_iter().zip(hashed) {
            let seen = (self.position() - tile.entries().start) as usize;
            let Tracker { frontier, deposits } = &mut self.unchecked;
            for leaf in &tile.leaves(tiles)?[seen..] {
                if self.awaited.remove(&leaf.commitment) {
                    deposits.push(Tracked { leaf: *leaf, branch: frontier.0.clone() });
                }
                frontier.push(leaf, &hashed, |node| {
                    deposits.iter_mut().for_each(|tracked| tracked.branch.learn(node));
                })?;
            }
        }
        Ok(())
    }

    /// Skips to the new size, and checks all that is known against the root.
    fn finish(&self, tiles: &Tiles) -> Result<Tracker, TreeError> {
        let ids = self.tiles();
        let Tracker { mut frontier, mut deposits } = self.unchecked.clone();
        // The old frontier, filled in, is a path in the new tree only if that tree extends the old.
        let mut old = frontier.0.clone();
        if frontier.size() < self.size {
            frontier = Frontier(Branch { index: self.size, ..Branch::default() });
            for tile in ids {
                for node in tile.nodes(tiles)? {
                    old.learn(&node);
                    frontier.0.learn(&node);
                    deposits.iter_mut().for_each(|tracked| tracked.branch.learn(&node));
                }
            }
        }
        let edge = frontier.edge();
        let fits = |branch: &Branch| branch.families(self.size, &edge).is_some();
        let all_fit = fits(&old) && deposits.iter().all(|tracked| fits(&tracked.branch));
        if !all_fit || frontier.root() != self.root {
            return Err(TreeError::WrongRoot);
        }
        Ok(Tracker { frontier, deposits })
    }
}
