//! How a map is stored and sent.
//!
//! Whatever later formats have added shows in the upper bits of what was once the horizon alone. So
//! every earlier map reads as it did, and an earlier build refuses a map that it would misread.
//!
//! Benching is likewise in the upper bits of a number in each seat, and of one in each node.

use std::fmt;

use quietmeter_protocol::{Epoch, Sector};
use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::limits::VERSION_BITS;
use crate::map::Header;
use crate::{Bench, Duty, Lineage, Member, Node, NodeSpec, Seat, ShardMap, Standing};

/// A muster follows the shards.
const HAS_MUSTER: u64 = 1 << 63;
/// The ages of disks follow the muster.
const HAS_AGES: u64 = 1 << 62;
/// The lineage and the announcements come next.
const HAS_LINEAGE: u64 = 1 << 61;
/// What the planner goes by follows those.
const HAS_MOVES: u64 = 1 << 60;
/// The homes come last.
const HAS_HOMES: u64 = 1 << 59;
const FLAGS: u64 = HAS_MUSTER | HAS_AGES | HAS_LINEAGE | HAS_MOVES | HAS_HOMES;
const FIELDS: usize = 10;

impl Serialize for ShardMap {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { version, header, round_trips, nodes, shards, muster, lineage, .. } = self;
        let lineage = (*lineage != Lineage::default()).then_some((lineage, &self.announcements));
        let moves = Some(&self.moves).filter(|moves| **moves != Default::default());
        let homes = Some(&self.homes).filter(|homes| **homes != Default::default());
        let packed = u64::from(header.cells.ilog2()) << Epoch::BITS | u64::from(header.announced);
        let ages = muster.as_ref().and_then(|muster| muster.ages.as_ref());
        let flags = muster.as_ref().map_or(0, |_| HAS_MUSTER)
            | ages.map_or(0, |_| HAS_AGES)
            | lineage.map_or(0, |_| HAS_LINEAGE)
            | moves.map_or(0, |_| HAS_MOVES)
            | homes.map_or(0, |_| HAS_HOMES);
        let absent = (FLAGS & !flags).count_ones() as usize;
        let mut fields = to.serialize_tuple(FIELDS - absent)?;
        fields.serialize_element(version)?;
        fields.serialize_element(&(packed | flags))?;
        fields.serialize_element(round_trips)?;
        fields.serialize_element(nodes)?;
        fields.serialize_element(shards)?;
        muster.iter().try_for_each(|muster| fields.serialize_element(muster))?;
        ages.iter().try_for_each(|ages| fields.serialize_element(ages))?;
        lineage.iter().try_for_each(|lineage| fields.serialize_element(lineage))?;
        moves.iter().try_for_each(|moves| fields.serialize_element(moves))?;
        homes.iter().try_for_each(|homes| fields.serialize_element(homes))?;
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
        let cells = 1u32.checked_shl(((packed & !FLAGS) >> Epoch::BITS) as u32);
        let cells = cells.filter(|cells| *cells as usize <= Sector::COUNT).ok_or_else(|| {
            Error::custom("the shard map is in a newer format than this version reads")
        })?;
        let mut map = ShardMap {
            version,
            header: Header { announced: packed as Epoch, cells },
            round_trips: next(&mut fields)?,
            nodes: next(&mut fields)?,
            shards: next(&mut fields)?,
            muster: (packed & HAS_MUSTER != 0).then(|| next(&mut fields)).transpose()?,
            lineage: Lineage::default(),
            announcements: Default::default(),
            moves: Default::default(),
            homes: Default::default(),
            milestone: None,
        };
        if let Some(muster) = map.muster.as_mut().filter(|_| packed & HAS_AGES != 0) {
            muster.ages = Some(next(&mut fields)?);
        }
        if packed & HAS_LINEAGE != 0 {
            (map.lineage, map.announcements) = next(&mut fields)?;
        }
        if packed & HAS_MOVES != 0 {
            map.moves = next(&mut fields)?;
        }
        if packed & HAS_HOMES != 0 {
            map.homes = next(&mut fields)?;
        }
        Ok(map)
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("the shard map is cut short"))
}

fn pack(version: u64, flags: u8) -> u64 {
    u64::from(flags) << VERSION_BITS | version
}

fn unpack(packed: u64) -> (u64, u8) {
    (packed & !(u64::MAX << VERSION_BITS), (packed >> VERSION_BITS) as u8)
}

/// The second field holds `joined`, below two bits of `bench`, one of `has_copied` and five of `misses`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedSeat(Member, u64, u64, Standing, Epoch);

impl From<Seat> for PackedSeat {
    fn from(seat: Seat) -> Self {
        let flags = (seat.bench as u8) << 6 | u8::from(seat.has_copied) << 5 | seat.misses;
        Self(seat.member, pack(seat.joined, flags), seat.seated, seat.standing, seat.closed)
    }
}

impl From<PackedSeat> for Seat {
    fn from(PackedSeat(member, packed, seated, standing, closed): PackedSeat) -> Self {
        let (joined, flags) = unpack(packed);
        let bench = match flags >> 6 {
            0 => Bench::Active,
            2 => Bench::Covered,
            _ => Bench::Benched,
        };
        let (has_copied, misses) = (flags >> 5 & 1 == 1, flags & 0b11111);
        Self { member, joined, seated, standing, closed, bench, misses, has_copied }
    }
}

/// The last field holds `changed`, below `heeds_benching`.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedNode(NodeSpec, Duty, u64, u64, u64);

impl From<Node> for PackedNode {
    fn from(Node { spec, duty, incarnation, nonce, heeds_benching, changed }: Node) -> Self {
        Self(spec, duty, incarnation, nonce, pack(changed, heeds_benching.into()))
    }
}

impl From<PackedNode> for Node {
    fn from(PackedNode(spec, duty, incarnation, nonce, packed): PackedNode) -> Self {
        let (changed, flags) = unpack(packed);
        Self { spec, duty, incarnation, nonce, heeds_benching: flags != 0, changed }
    }
}
