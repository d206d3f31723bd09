//! The redemptions, in order, and an index from a voucher's id to its position.
//!
//! Like the deposits, they only grow and may run ahead of the state.

use std::io;
use std::ops::Range;

use quietmeter_ledger_core::payouts::{AppendStubs, Stub, Stubs, Tally};
use quietmeter_protocol::VoucherId;
use redb::{ReadableTable, TableDefinition};

use super::{Reading, Writing, decode, encode, fault, wrong};

type Bytes = &'static [u8];
type Id = &'static [u8; 32];

const STUBS: TableDefinition<u64, Bytes> = TableDefinition::new("redemptions");
const POSITIONS: TableDefinition<Id, u64> = TableDefinition::new("redeemed");

fn at(stubs: &impl ReadableTable<u64, Bytes>, position: u64) -> io::Result<Stub> {
    let stored = stubs.get(position).map_err(fault)?;
    decode(stored.ok_or_else(|| wrong("a redemption is missing"))?.value())
}

/// A copy that failed its check may have left a position that now holds another.
fn find(
    positions: &impl ReadableTable<Id, u64>,
    stubs: &impl ReadableTable<u64, Bytes>,
    id: &VoucherId,
    count: u64,
) -> io::Result<Option<Stub>> {
    let position = positions.get(&id.0).map_err(fault)?.map(|it| it.value());
    let stub = position.filter(|it| *it < count).map(|it| at(stubs, it)).transpose()?;
    Ok(stub.filter(|stub| stub.id == *id))
}

impl Reading {
    /// The caller has checked that the state has that many.
    pub fn stubs(&self, positions: Range<u64>) -> io::Result<Vec<Stub>> {
        let stubs = self.0.open_table(STUBS).map_err(fault)?;
        positions.map(|position| at(&stubs, position)).collect()
    }
}

impl Stubs for Reading {
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>> {
        let positions = self.0.open_table(POSITIONS).map_err(fault)?;
        find(&positions, &self.0.open_table(STUBS).map_err(fault)?, id, count)
    }

    fn stub_at(&self, position: u64) -> io::Result<Stub> {
        at(&self.0.open_table(STUBS).map_err(fault)?, position)
    }
}

impl Writing {
    /// Readers can open only tables that exist.
    pub(super) fn make_stubs(&self) -> io::Result<()> {
        self.stub(&VoucherId([0; 32]), 0).map(drop)
    }
}

impl Stubs for &Writing {
    fn stub(&self, id: &VoucherId, count: u64) -> io::Result<Option<Stub>> {
        let positions = self.0.open_table(POSITIONS).map_err(fault)?;
        find(&positions, &self.0.open_table(STUBS).map_err(fault)?, id, count)
    }

    fn stub_at(&self, position: u64) -> io::Result<Stub> {
        at(&self.0.open_table(STUBS).map_err(fault)?, position)
    }
}

impl AppendStubs for &Writing {
    fn append_stub(&mut self, tally: &mut Tally, stub: &Stub) -> io::Result<()> {
        let mut stubs = self.0.open_table(STUBS).map_err(fault)?;
        stubs.insert(tally.count, &*encode(stub)?).map_err(fault)?;
        let mut positions = self.0.open_table(POSITIONS).map_err(fault)?;
        positions.insert(&stub.id.0, tally.count).map_err(fault)?;
        tally.add(stub);
        Ok(())
    }
}
