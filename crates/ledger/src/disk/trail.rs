//! The hash of every step of the trail (M1). Like the deposits, they only grow and may run ahead of the state.

use std::io;
use std::ops::Range;

use quietmeter_ledger_core::trail::{Step, Steps};
use redb::{ReadableTable, TableDefinition};

use super::{Reading, Writing, decode, encode, fault, wrong};

const STEPS: TableDefinition<u64, &[u8]> = TableDefinition::new("trail");

impl Reading {
    /// The caller has checked that the state has that many.
    pub fn steps(&self, positions: Range<u64>) -> io::Result<Vec<u128>> {
        let steps = self.0.open_table(STEPS).map_err(fault)?;
        let at = |position| {
            let stored = steps.get(position).map_err(fault)?;
            decode(stored.ok_or_else(|| wrong("a step of the trail is missing"))?.value())
        };
        positions.map(|position| at(position).map(u128::from_le_bytes)).collect()
    }
}

impl Steps for Reading {
    fn hash_at(&self, position: u64) -> io::Result<u128> {
        Ok(self.steps(position..position + 1)?[0])
    }
}

impl Writing {
    /// Stores `step`, unless it is still the one from `before`.
    pub fn note_step(&self, before: Step, step: Step) -> io::Result<()> {
        if step == before {
            return Ok(());
        }
        assert_eq!(step.count, before.count + 1, "the trail has no gap");
        let mut steps = self.0.open_table(STEPS).map_err(fault)?;
        steps.insert(before.count, &*encode(&step.hash.to_le_bytes())?).map(drop).map_err(fault)
    }
}
