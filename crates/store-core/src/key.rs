//! The name under which the store knows a nullifier.

use std::fmt;

use quietmeter_protocol::Nullifier;
use quietmeter_shardmap::{Layout, ShardId, StoreKey};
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

/// Turns nullifiers into slots. Only gateways need one, so a store node never sees a nullifier.
#[derive(Clone)]
pub struct Locator {
    shards: StoreKey,
    keys: [u8; 32],
}

impl Locator {
    pub fn new(store_key: &[u8; 32]) -> Self {
        let keys = blake3::derive_key("quietmeter record key v1", store_key);
        Self { shards: StoreKey::new(store_key), keys }
    }

    pub fn slot(&self, nullifier: &Nullifier, layout: Layout) -> Slot {
        let hash = blake3::keyed_hash(&self.keys, nullifier.0.as_bytes());
        let key: [u8; Key::BYTES] = *hash.as_bytes().first_chunk().expect("a hash is longer");
        Slot { shard: self.shards.shard_of(nullifier, layout), key: key.into() }
    }
}
