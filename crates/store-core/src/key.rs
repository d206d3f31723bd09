//! The name under which the store knows a nullifier or a page.

use std::fmt;

use quietmeter_protocol::{Nullifier, PageName, Sector};
use quietmeter_shardmap::{Layout, ShardId, Site, StoreKey};
use serde::{Deserialize, Serialize};

/// A secretly keyed hash of a nullifier, cut to 112 bits. It is uniform within a shard.
///
/// Users choose their nullifiers. If they could compute keys, they could search for two that collide
/// and have an unspent ticket signed with a spent one's record.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "[u8; Key::BYTES]", into = "[u8; Key::BYTES]")]
pub struct Key(u64, u64);

impl Key {
    pub const BYTES: usize = 14;

    /// The key as an integer below 2^112. Keys, their bytes and these integers sort alike.
    pub fn number(self) -> u128 {
        u128::from(self.0) << 64 | u128::from(self.1)
    }
}

impl From<[u8; Key::BYTES]> for Key {
    fn from(bytes: [u8; Key::BYTES]) -> Self {
        let mut wide = [0; 16];
        wide[16 - Key::BYTES..].copy_from_slice(&bytes);
        let number = u128::from_be_bytes(wide);
        Self((number >> 64) as u64, number as u64)
    }
}

impl From<Key> for [u8; Key::BYTES] {
    fn from(key: Key) -> Self {
        *key.number().to_be_bytes().last_chunk().expect("a key is shorter than a u128")
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}", self.number())
    }
}

/// Where a nullifier's record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot {
    pub shard: ShardId,
    pub key: Key,
}

/// What places a nullifier's record at whichever home it has (H2).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HomeKey {
    /// It matches no record of a spread shard.
    pub key: Key,
    pub sector: Sector,
    /// Picks the shard within the sector's cell.
    pub draw: u64,
}

impl HomeKey {
    pub fn slot_at(self, home: &Site) -> Slot {
        Slot { shard: home.shard_for(self.sector, self.draw), key: self.key }
    }
}

/// Turns nullifiers into slots. Only gateways need one, so a store node never sees a nullifier.
#[derive(Clone)]
pub struct Locator {
    shards: StoreKey,
    keys: [u8; 32],
    home_keys: [u8; 32],
}

impl Locator {
    pub fn new(store_key: &[u8; 32]) -> Self {
        let keys = blake3::derive_key("quietmeter record key v1", store_key);
        let home_keys = blake3::derive_key("quietmeter home key v1", store_key);
        Self { shards: StoreKey::new(store_key), keys, home_keys }
    }

    pub fn at_home(&self, nullifier: &Nullifier) -> HomeKey {
        let hash = *blake3::keyed_hash(&self.home_keys, nullifier.0.as_bytes()).as_bytes();
        let key: [u8; Key::BYTES] = *hash.first_chunk().expect("a hash is longer");
        let draw = u64::from_le_bytes(*hash.last_chunk().expect("a hash is longer"));
        HomeKey { key: key.into(), sector: nullifier.sector(), draw }
    }

    pub fn slot(&self, nullifier: &Nullifier, layout: Layout) -> Slot {
        let hash = blake3::keyed_hash(&self.keys, nullifier.0.as_bytes());
        let key: [u8; Key::BYTES] = *hash.as_bytes().first_chunk().expect("a hash is longer");
        Slot { shard: self.shards.shard_of(nullifier, layout), key: key.into() }
    }

    /// Bits that go with a nullifier, and that its key does not show. No server keeps a nullifier, so
    /// nothing stored gives them.
    pub fn pad(&self, nullifier: &Nullifier) -> u64 {
        let hash = blake3::keyed_hash(&self.keys, nullifier.0.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().last_chunk().expect("a hash is longer"))
    }
}

/// Turns pages' names into slots, by a hash that no nullifier goes through. A page has no sector, so
/// it may be in any shard.
#[derive(Clone)]
pub struct PageLocator([u8; 32]);

impl PageLocator {
    pub fn new(page_key: &[u8; 32]) -> Self {
        Self(blake3::derive_key("quietmeter page slot v1", page_key))
    }

    pub fn slot(&self, name: &PageName, layout: Layout) -> Slot {
        let hash = *blake3::keyed_hash(&self.0, &name.0).as_bytes();
        let key: [u8; Key::BYTES] = *hash.first_chunk().expect("a hash is longer");
        let draw = u64::from_le_bytes(*hash.last_chunk().expect("a hash is longer"));
        let shard = (u128::from(draw) * u128::from(layout.shards)) >> u64::BITS;
        Slot { shard: ShardId(shard as u64), key: key.into() }
    }
}
