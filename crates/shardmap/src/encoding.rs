//! How a map is stored and sent.
//!
//! Whatever later formats have added shows in the upper bits of what was once the horizon alone. So
//! every earlier map reads as it did, and an earlier build refuses a map that it would misread.

use std::fmt;

use quietmeter_protocol::{Epoch, Sector};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ShardMap;
use crate::map::Header;

/// A muster follows the shards.
const HAS_MUSTER: u64 = 1 << 63;
const FIELDS: usize = 6;

impl Serialize for ShardMap {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { version, header, round_trips, nodes, shards, muster } = self;
        let packed = u64::from(header.cells.ilog2()) << Epoch::BITS | u64::from(header.announced);
        let mut fields = to.serialize_tuple(FIELDS - usize::from(muster.is_none()))?;
        fields.serialize_element(version)?;
        fields.serialize_element(&(packed | muster.as_ref().map_or(0, |_| HAS_MUSTER)))?;
        fields.serialize_element(round_trips)?;
        fields.serialize_element(nodes)?;
        fields.serialize_element(shards)?;
        muster.iter().try_for_each(|muster| fields.serialize_element(muster))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for ShardMap {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(FIELDS, Fields)
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = ShardMap;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a shard map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<ShardMap, A::Error> {
        let (version, packed): (_, u64) = (next(&mut fields)?, next(&mut fields)?);
        let cells = 1u32.checked_shl(((packed & !HAS_MUSTER) >> Epoch::BITS) as u32);
        let cells = cells.filter(|cells| *cells as usize <= Sector::COUNT).ok_or_else(|| {
            Error::custom("the shard map is in a newer format than this version reads")
        })?;
        Ok(ShardMap {
            version,
            header: Header { announced: packed as Epoch, cells },
            round_trips: next(&mut fields)?,
            nodes: next(&mut fields)?,
            shards: next(&mut fields)?,
            muster: (packed & HAS_MUSTER != 0).then(|| next(&mut fields)).transpose()?,
        })
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("the shard map is cut short"))
}
