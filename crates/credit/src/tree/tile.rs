//! Tiles: the pieces in which the tree is served. A name always means the same bytes.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use blstrs::Scalar;
use quietmeter_protocol::{Commitment, Element, Money};
use serde::{Deserialize, Serialize};

use super::{ARITY, CAPACITY, DEPTH, Leaf, TreeError, ancestor, rows};

/// How many heights of the tree one tile spans.
pub(super) const TILE_HEIGHT: usize = 4;
/// The entries in a full tile.
pub const TILE_WIDTH: u64 = (ARITY as u64).pow(TILE_HEIGHT as u32);
/// Level 0 lists deposits. Level `n` lists the finished nodes at height `4n`.
pub const TILE_LEVELS: usize = DEPTH.div_ceil(TILE_HEIGHT);

const NODE_BYTES: usize = 32;

/// Fetched tiles by name.
pub type Tiles = BTreeMap<TileId, Vec<u8>>;

/// The first `width` entries of one tile. As text it is `0/17` when full, and `0/17.40` when not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TileId {
    level: usize,
    index: u64,
    width: u64,
}

impl TileId {
    /// The largest tile, in bytes.
    pub const MAX_BYTES: usize = TILE_WIDTH as usize * Leaf::BYTES;

    /// Parses a name that a query may follow. A wallet adds one only to get past a cache.
    pub fn in_request(target: &str) -> Result<Self, <Self as FromStr>::Err> {
        target.split_once('?').map_or(target, |(name, _)| name).parse()
    }

    /// The tile of `level` above the leaf at `leaf`, as wide as it is in a tree of `size` leaves.
    pub(super) fn above(leaf: u64, level: usize, size: u64) -> Option<Self> {
        let index = ancestor(leaf, (level + 1) * TILE_HEIGHT);
        let entries = ancestor(size, level * TILE_HEIGHT).saturating_sub(index * TILE_WIDTH);
        (entries > 0).then_some(Self { level, index, width: entries.min(TILE_WIDTH) })
    }

    /// The tiles of every level above the leaf at `leaf`.
    pub(super) fn all_above(leaf: u64, size: u64) -> impl Iterator<Item = Self> {
        (0..TILE_LEVELS).filter_map(move |level| Self::above(leaf, level, size))
    }

    pub fn level(&self) -> usize {
        self.level
    }

    /// Its place among the tiles of its level.
    pub(super) fn index(&self) -> u64 {
        self.index
    }

    /// The tile at this place once it is full.
    pub(super) fn full(level: usize, index: u64) -> Self {
        Self { level, index, width: TILE_WIDTH }
    }

    /// The least number of leaves with which this tile exists.
    pub fn min_size(&self) -> u64 {
        self.entries().end * TILE_WIDTH.pow(self.level as u32)
    }

    /// Where the tile lies in its level's log.
    pub fn byte_range(&self) -> Range<u64> {
        let (entries, bytes) = (self.entries(), Self::entry_bytes(self.level));
        entries.start * bytes..entries.end * bytes
    }

    /// The length of the log of `level` in a tree of `size` leaves.
    pub fn log_bytes(level: usize, size: u64) -> u64 {
        ancestor(size, level * TILE_HEIGHT) * Self::entry_bytes(level)
    }

    pub(super) fn entries(&self) -> Range<u64> {
        self.index * TILE_WIDTH..self.index * TILE_WIDTH + self.width
    }

    fn entry_bytes(level: usize) -> u64 {
        (if level == 0 { Leaf::BYTES } else { NODE_BYTES }) as u64
    }

    fn decode<const N: usize, T>(
        self,
        tiles: &Tiles,
        entry: impl Fn(&[u8; N]) -> Option<T>,
    ) -> Result<Vec<T>, TreeError> {
        let bytes = tiles.get(&self).ok_or(TreeError::MissingTile(self))?;
        if bytes.len() != self.width as usize * N {
            return Err(TreeError::MalformedTile(self));
        }
        let entries: Option<_> = bytes.as_chunks().0.iter().map(entry).collect();
        entries.ok_or(TreeError::MalformedTile(self))
    }

    pub(super) fn leaves(self, tiles: &Tiles) -> Result<Vec<Leaf>, TreeError> {
        self.decode(tiles, Leaf::from_bytes)
    }

    /// Every finished node that the tile spans, in order of height and then of position.
    pub(super) fn nodes(self, tiles: &Tiles) -> Result<Vec<Node>, TreeError> {
        let mut row = match self.level {
            0 => rows::leaves(&self.leaves(tiles)?),
            _ => self.decode(tiles, |bytes| Scalar::from_bytes_le(bytes).into_option())?,
        };
        let mut nodes = Vec::new();
        for rise in 0..TILE_HEIGHT {
            let height = self.level * TILE_HEIGHT + rise;
            let positions = ancestor(self.entries().start, rise)..;
            nodes.extend(positions.zip(&row).map(|(position, &hash)| Node {
                height,
                position,
                hash,
            }));
            row = rows::parents(&row);
        }
        Ok(nodes)
    }
}

/// A node with no empty leaf under it, which therefore never changes.
#[derive(Clone, Copy)]
pub(super) struct Node {
    pub height: usize,
    pub position: u64,
    pub hash: Scalar,
}

impl fmt::Display for TileId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.width {
            TILE_WIDTH => write!(f, "{}/{}", self.level, self.index),
            width => write!(f, "{}/{}.{width}", self.level, self.index),
        }
    }
}

impl FromStr for TileId {
    type Err = TreeError;

    /// Takes one spelling of each name, so that a cache cannot be filled with aliases.
    fn from_str(name: &str) -> Result<Self, TreeError> {
        let parse = || {
            let (level, rest) = name.split_once('/')?;
            let (index, width) = match rest.split_once('.') {
                Some((index, width)) => (index, width.parse().ok()?),
                None => (rest, TILE_WIDTH),
            };
            Some(Self {
                level: level.parse().ok()?,
                index: index.parse::<u32>().ok()?.into(),
                width,
            })
        };
        parse()
            .filter(|id| id.level < TILE_LEVELS && (1..=TILE_WIDTH).contains(&id.width))
            .filter(|id| id.entries().end <= ancestor(CAPACITY, id.level * TILE_HEIGHT))
            .filter(|id| id.to_string() == name)
            .ok_or(TreeError::TileName)
    }
}

impl TryFrom<String> for TileId {
    type Error = TreeError;

    fn try_from(name: String) -> Result<Self, TreeError> {
        name.parse()
    }
}

impl From<TileId> for String {
    fn from(id: TileId) -> String {
        id.to_string()
    }
}

impl Leaf {
    /// The length of an entry at level 0: the commitment, then the amount.
    pub const BYTES: usize = 40;

    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..32].copy_from_slice(self.commitment.0.as_bytes());
        bytes[32..].copy_from_slice(&self.amount.nanos().to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        Some(Self {
            commitment: Commitment(Element::from_bytes(*bytes.first_chunk()?)?),
            amount: Money::from_nanos(u64::from_le_bytes(*bytes.last_chunk()?))?,
        })
    }
}
