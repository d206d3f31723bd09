//! The right edge of the tree: all that is needed to append to it and to know its root.

use blstrs::Scalar;
use ff::Field;
use quietmeter_protocol::Root;
use serde::{Deserialize, Serialize};

use super::branch::{Branch, Edge};
use super::tile::{Node, TILE_HEIGHT};
use super::{ARITY, CAPACITY, DEPTH, Leaf, TileId, Tiles, TreeError, ancestor, parent};
use crate::to_element;

/// At most 42 nodes, whatever the size. The default is the empty tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frontier(pub(super) Branch);

impl Frontier {
    /// The tiles that [`Self::from_tiles`] reads: at most four, and the same for everyone.
    pub fn tiles(size: u64) -> Vec<TileId> {
        TileId::all_above(size, size).collect()
    }

    /// The frontier that the tiles describe. Compare its root with a signed one before trusting it.
    pub fn from_tiles(size: u64, tiles: &Tiles) -> Result<Self, TreeError> {
        if size > CAPACITY {
            return Err(TreeError::Full);
        }
        let mut branch = Branch { index: size, ..Branch::default() };
        for tile in Self::tiles(size) {
            tile.nodes(tiles)?.iter().for_each(|node| branch.learn(node));
        }
        Ok(Self(branch))
    }

    /// The number of leaves.
    pub fn size(&self) -> u64 {
        self.0.index
    }

    /// Costs 14 hashes.
    pub fn root(&self) -> Root {
        Root(to_element(self.edge()[DEPTH]))
    }

    /// Adds a leaf and returns its index. `write(level, bytes)` must append to that level's log.
    pub fn append(
        &mut self,
        leaf: &Leaf,
        mut write: impl FnMut(usize, &[u8]),
    ) -> Result<u64, TreeError> {
        self.push(leaf, &[], |node| match node.height {
            0 => write(0, &leaf.to_bytes()),
            height if height.is_multiple_of(TILE_HEIGHT) => {
                write(height / TILE_HEIGHT, &node.hash.to_bytes_le());
            }
            _ => {}
        })
    }

    /// Adds a leaf, and reports each node that this finishes. Those among `hashed`, which is in
    /// order of height and position, are not hashed again.
    pub(super) fn push(
        &mut self,
        leaf: &Leaf,
        hashed: &[Node],
        mut finished: impl FnMut(&Node),
    ) -> Result<u64, TreeError> {
        let index = self.size();
        if index >= CAPACITY {
            return Err(TreeError::Full);
        }
        let known = |height| {
            let place = (height, ancestor(index, height));
            let at = hashed.binary_search_by_key(&place, |node| (node.height, node.position));
            at.ok().map(|at| hashed[at].hash)
        };
        let mut hash = known(0).unwrap_or_else(|| leaf.hash());
        for height in 0..DEPTH {
            let position = ancestor(index, height);
            finished(&Node { height, position, hash });
            if position as usize % ARITY < ARITY - 1 {
                self.0.finished[height].push(to_element(hash));
                break;
            }
            hash = known(height + 1).unwrap_or_else(|| parent(self.0.family(height, index, hash)));
            self.0.finished[height].clear();
        }
        self.0.index += 1;
        Ok(index)
    }

    pub(super) fn edge(&self) -> Edge {
        let mut edge = [Scalar::ZERO; DEPTH + 1];
        for height in 0..DEPTH {
            edge[height + 1] = parent(self.0.family(height, self.size(), edge[height]));
        }
        edge
    }
}
