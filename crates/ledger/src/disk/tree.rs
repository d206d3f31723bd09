//! The deposits: their tiles, their payments, and an index to positions from both commitments and payments.
//!
//! All only grow, and a position never changes its leaf. So they may run ahead of the state, as they
//! do while a snapshot is being fetched, and a snapshot need not contain them. Only a restore that takes the
//! keepers' deposits in place of its own begins them anew.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::io;
use std::ops::Range;

use quietmeter_credit::tree::{Frontier, Leaf, TILE_WIDTH, TileId};
use quietmeter_ledger_core::deposit::{Funded, Payment, PaymentsHash};
use quietmeter_ledger_core::state::{AppendLeaves, Leaves};
use quietmeter_protocol::{Commitment, Money, Root};
use redb::{ReadOnlyTable, ReadableTable, Table, TableDefinition};

use super::{Reading, Writing, decode, encode, fault, seal, unseal, wrong};

/// A level, and a tile's number in it.
type Place = (u8, u64);
type Bytes = &'static [u8];
type Key = &'static [u8; 32];

const TILES: TableDefinition<Place, Bytes> = TableDefinition::new("tiles");
/// By commitment, and by [`Payment::key`].
const POSITIONS: TableDefinition<Key, u32> = TableDefinition::new("positions");
const PAYMENTS: TableDefinition<u64, Bytes> = TableDefinition::new("payments");

pub struct Tree<Tiles, Positions, Payments> {
    tiles: Tiles,
    positions: Positions,
    payments: Payments,
    /// Tiles that have changed and are still to be written.
    changed: BTreeMap<Place, Vec<u8>>,
}

type ReadTree =
    Tree<ReadOnlyTable<Place, Bytes>, ReadOnlyTable<Key, u32>, ReadOnlyTable<u64, Bytes>>;
type WriteTree<'a> = Tree<Table<'a, Place, Bytes>, Table<'a, Key, u32>, Table<'a, u64, Bytes>>;

impl Reading {
    pub fn tree(&self) -> io::Result<ReadTree> {
        let tiles = self.0.open_table(TILES).map_err(fault)?;
        let positions = self.0.open_table(POSITIONS).map_err(fault)?;
        let payments = self.0.open_table(PAYMENTS).map_err(fault)?;
        Ok(Tree { tiles, positions, payments, changed: BTreeMap::new() })
    }
}

impl Writing {
    /// Call [`Tree::finish`] before the transaction ends.
    pub fn tree(&self) -> io::Result<WriteTree<'_>> {
        let tiles = self.0.open_table(TILES).map_err(fault)?;
        let positions = self.0.open_table(POSITIONS).map_err(fault)?;
        let payments = self.0.open_table(PAYMENTS).map_err(fault)?;
        Ok(Tree { tiles, positions, payments, changed: BTreeMap::new() })
    }
}

/// The tile that holds byte `offset` of a level's log, and the offset within it.
fn locate(level: usize, offset: u64) -> (Place, usize) {
    let tile_bytes = TileId::log_bytes(level, TILE_WIDTH.pow(level as u32 + 1));
    ((level as u8, offset / tile_bytes), (offset % tile_bytes) as usize)
}

fn stored(tiles: &impl ReadableTable<Place, Bytes>, place: Place) -> io::Result<Vec<u8>> {
    let tile = tiles.get(place).map_err(fault)?;
    tile.map_or(Ok(Vec::new()), |tile| unseal(tile.value()).map(<[u8]>::to_vec))
}

impl<Tiles: ReadableTable<Place, Bytes>, Positions, Payments> Tree<Tiles, Positions, Payments> {
    /// Part of one level's log. The caller has checked that the tree is large enough.
    pub fn bytes(&self, level: usize, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let (place, within) = locate(level, offset);
            let tile = self.changed.get(&place).cloned();
            let tile = tile.map_or_else(|| stored(&self.tiles, place), Ok)?;
            let rest = tile.get(within..).filter(|rest| !rest.is_empty());
            let rest = rest.ok_or_else(|| wrong("a tile of the tree is missing"))?;
            bytes.extend(&rest[..rest.len().min((range.end - offset) as usize)]);
            offset = range.start + bytes.len() as u64;
        }
        Ok(bytes)
    }

    /// The tree's right edge when it had `size` leaves, worked out from the tiles.
    pub fn frontier_at(&self, size: u64) -> io::Result<Frontier> {
        let read = |tile: TileId| Ok((tile, self.bytes(tile.level(), tile.byte_range())?));
        let tiles = Frontier::tiles(size).into_iter().map(read).collect::<io::Result<_>>()?;
        Frontier::from_tiles(size, &tiles).map_err(|cause| wrong(&cause.to_string()))
    }

    pub fn leaves(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        self.bytes(0, TileId::log_bytes(0, range.start)..TileId::log_bytes(0, range.end))
    }
}

impl<Tiles, Positions: ReadableTable<Key, u32>, Payments> Tree<Tiles, Positions, Payments> {
    /// It may be left from deposits that have since been replaced.
    fn position(&self, key: &[u8; 32], size: u64) -> io::Result<Option<u64>> {
        let position = self.positions.get(key).map_err(fault)?;
        Ok(position.map(|at| u64::from(at.value())).filter(|at| *at < size))
    }
}

impl<Tiles, Positions, Payments> Leaves for Tree<Tiles, Positions, Payments>
where
    Tiles: ReadableTable<Place, Bytes>,
    Positions: ReadableTable<Key, u32>,
    Payments: ReadableTable<u64, Bytes>,
{
    fn find(&self, commitment: &Commitment, size: u64) -> io::Result<Option<(u64, Money)>> {
        let Some(index) = self.position(commitment.0.as_bytes(), size)? else { return Ok(None) };
        let leaf = self.leaves(index..index + 1)?.first_chunk().and_then(Leaf::from_bytes);
        Ok(leaf.filter(|leaf| leaf.commitment == *commitment).map(|leaf| (index, leaf.amount)))
    }

    fn root_at(&self, size: u64) -> io::Result<Root> {
        Ok(self.frontier_at(size)?.root())
    }

    fn payment(&self, index: u64) -> io::Result<Option<Payment>> {
        self.payments.get(index).map_err(fault)?.map(|stored| decode(stored.value())).transpose()
    }

    fn funded_by(&self, payment: &Payment, size: u64) -> io::Result<Option<u64>> {
        let Some(index) = self.position(&payment.key(), size)? else { return Ok(None) };
        Ok((self.payment(index)? == Some(*payment)).then_some(index))
    }
}

impl ReadTree {
    /// The caller has checked that the state has that many.
    pub fn deposits(&self, range: Range<u64>) -> io::Result<Vec<Funded>> {
        let (leaves, payments) = (self.leaves(range.clone())?, self.payments(range.clone())?);
        let deposit = |(index, bytes)| {
            let leaf = Leaf::from_bytes(bytes).ok_or_else(|| wrong("a deposit is malformed"))?;
            Ok((leaf, payments.get(&index).copied()))
        };
        range.zip(leaves.as_chunks().0).map(deposit).collect()
    }

    /// The payments that the deposits in `range` named, by index.
    pub fn payments(&self, range: Range<u64>) -> io::Result<BTreeMap<u64, Payment>> {
        let rows = self.payments.range(range).map_err(fault)?;
        rows.map(|row| {
            row.map_err(fault).and_then(|(at, it)| Ok((at.value(), decode(it.value())?)))
        })
        .collect()
    }
}

impl AppendLeaves for WriteTree<'_> {
    fn append(
        &mut self,
        frontier: &mut Frontier,
        payments: &mut PaymentsHash,
        leaf: &Leaf,
        payment: Option<Payment>,
    ) -> io::Result<u64> {
        let (size, mut written) = (frontier.size(), Ok(()));
        let index = frontier.append(leaf, |level, bytes| {
            if written.is_ok() {
                written = self.write(level, TileId::log_bytes(level, size), bytes);
            }
        });
        written?;
        let index = index.map_err(io::Error::other)?;
        self.index(leaf.commitment.0.as_bytes(), index)?;
        // A copy that failed its check may have left one here.
        self.payments.remove(index).map_err(fault)?;
        payment.map_or(Ok(()), |payment| self.name_payment(payments, index, payment))?;
        Ok(index)
    }
}

impl WriteTree<'_> {
    /// Lets the deposit at `index` be found by `key`.
    pub fn index(&mut self, key: &[u8; 32], index: u64) -> io::Result<()> {
        let position = u32::try_from(index).expect("the tree has 2^28 places");
        self.positions.insert(key, position).map(drop).map_err(fault)
    }

    /// Records the payment of the deposit at `index`, which has none yet.
    fn name_payment(
        &mut self,
        payments: &mut PaymentsHash,
        index: u64,
        payment: Payment,
    ) -> io::Result<()> {
        payments.add(index, &payment);
        self.index(&payment.key(), index)?;
        self.payments.insert(index, &*encode(&payment)?).map(drop).map_err(fault)
    }

    /// Whatever lies beyond stays, since a snapshot on its way may already count on it.
    fn write(&mut self, level: usize, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (place, within) = locate(level, offset);
        let tile = match self.changed.entry(place) {
            Entry::Occupied(tile) => tile.into_mut(),
            Entry::Vacant(vacant) => vacant.insert(stored(&self.tiles, place)?),
        };
        let end = within + bytes.len();
        tile.resize(tile.len().max(end), 0);
        tile[within..end].copy_from_slice(bytes);
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<()> {
        for (place, tile) in self.changed {
            self.tiles.insert(place, &*seal(tile)).map_err(fault)?;
        }
        Ok(())
    }
}
