//! The deposit tree: 4-ary, of depth 14, filled from the left, and published as tiles.
//!
//! The ledger appends through a [`Frontier`] and stores what that emits in [`TILE_LEVELS`]
//! append-only logs. Every tile is a byte range of one log ([`TileId::byte_range`]). A wallet follows
//! the tree with a [`Tracker`], and gets a [`Path`] to any root that it has passed. Whoever serves tiles
//! to wallets keeps them in a [`Mirror`].

mod branch;
mod frontier;
mod memory;
mod mirror;
mod rows;
mod tile;
mod tracker;

use blstrs::Scalar;
use quietmeter_protocol::{Commitment, Money};
use serde::{Deserialize, Serialize};

pub use self::branch::Path;
pub use self::frontier::Frontier;
pub use self::memory::MemoryTree;
pub use self::mirror::{Checked, Errand, Mirror};
pub use self::tile::{TILE_LEVELS, TILE_WIDTH, TileId, Tiles};
pub use self::tracker::{Progress, Tracker, Update};
use crate::poseidon::Native;
use crate::{hash, to_scalar};

pub const ARITY: usize = 4;
pub const DEPTH: usize = 14;

/// The last place stays empty, so that a frontier always has a next leaf to stand on.
pub const CAPACITY: u64 = (ARITY as u64).pow(DEPTH as u32) - 1;

/// One deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leaf {
    pub commitment: Commitment,
    pub amount: Money,
}

impl Leaf {
    pub fn hash(&self) -> Scalar {
        hash::leaf(&mut Native, to_scalar(self.commitment.0), self.amount.nanos().into())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TreeError {
    #[error("the deposit tree holds at most {CAPACITY} deposits")]
    Full,
    #[error("a tile's name is LEVEL/INDEX, or LEVEL/INDEX.WIDTH for a partial one")]
    TileName,
    #[error("tile {0} is missing")]
    MissingTile(TileId),
    #[error("tile {0} has the wrong length or a value out of range")]
    MalformedTile(TileId),
    #[error("the tiles do not show that the signed root extends the tree seen before")]
    WrongRoot,
    #[error("a tree of {offered} deposits is older than the one of {known} already seen")]
    Shrunk { known: u64, offered: u64 },
}

/// The position, among the nodes at `height`, of the one above leaf `index`. With a tree's size as
/// `index`, it is the number of nodes at that height that will never change again.
fn ancestor(index: u64, height: usize) -> u64 {
    index >> (ARITY.ilog2() as usize * height)
}

fn parent(children: [Scalar; ARITY]) -> Scalar {
    hash::node(&mut Native, children)
}
