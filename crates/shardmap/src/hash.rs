//! Which shard a nullifier belongs to: its public sector picks a cell, and a keyed hash picks within it.

use quietmeter_protocol::{Nullifier, Sector};

use crate::ShardId;
use crate::limits::SHARDS_PER_CELL;

/// Fixed at founding. Under any other, spent nullifiers would be looked for in the wrong shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub shards: u32,
    /// Equal runs of sectors, each with a run of shards. A power of two, up to [`Sector::COUNT`].
    pub cells: u32,
}

impl Layout {
    /// For a new cluster: as many cells as leave each with enough shards.
    pub fn of(shards: u32) -> Self {
        let most = (shards / SHARDS_PER_CELL).clamp(1, Sector::COUNT as u32);
        Self { shards, cells: 1 << most.ilog2() }
    }

    /// The position of the shard that `draw` picks in the cell of `sector`.
    pub(crate) fn place(self, sector: Sector, draw: u64) -> u64 {
        let cell = sector.run_among(self.cells as usize) as u128;
        let place = (cell << 64 | u128::from(draw)) / u128::from(self.cells);
        ((place * u128::from(self.shards)) >> 64) as u64
    }
}

/// Held by gateways. Users choose their nullifiers, so with a public hash they could aim all their
/// calls at one shard. With this they can aim only at a cell.
#[derive(Clone)]
pub struct StoreKey([u8; 32]);

impl StoreKey {
    pub fn new(store_key: &[u8; 32]) -> Self {
        Self(blake3::derive_key("quietmeter shard choice v1", store_key))
    }

    pub fn shard_of(&self, nullifier: &Nullifier, layout: Layout) -> ShardId {
        let hash = blake3::keyed_hash(&self.0, nullifier.0.as_bytes());
        let draw = u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i]));
        ShardId(layout.place(nullifier.sector(), draw))
    }
}
