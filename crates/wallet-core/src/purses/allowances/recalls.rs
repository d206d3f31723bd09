//! Recalling an allowance in parts (L7).
//!
//! A recall takes what is free, so that it can cross and be granted again. What holders' calls still have is *lagging*,
//! and a later visit collects it.

use quietmeter_protocol::{Epoch, Generation};

use super::{Allowance, AllowanceId, Allowances, Report};
use crate::purses::{Note, Purses};

/// Each allowance's [`Allowance::lagging`].
pub type Lagging = Vec<(AllowanceId, Epoch, u64)>;

impl Allowances {
    pub fn lagging(&self) -> Lagging {
        let each = self
            .open
            .iter()
            .flat_map(|(number, it)| it.lagging.iter().map(move |it| (*number, *it.0, *it.1)));
        each.collect()
    }

    pub fn set_lagging(&mut self, lagging: Lagging) {
        for (number, born, counted) in lagging {
            self.open.entry(number).and_modify(|it| _ = it.lagging.insert(born, counted));
        }
    }
}

impl Purses {
    /// A `report` has all that any visit has taken of that `generation`, so what an earlier one counted comes off.
    pub(super) fn count_a_recall(
        &self,
        allowance: &mut Allowance,
        generation: Generation,
        report: &Report,
    ) {
        let is_of_it = |born: &Epoch| self.scene.schedule.of(*born) == generation;
        let counts = |it: &&Note| is_of_it(&it.born) || planted!(self, OwesEarlierRecalls);
        let taken: u64 = report.taken.iter().filter(counts).map(|it| it.amount.nanos()).sum();
        let counted: u64 =
            allowance.lagging.extract_if(.., |it, _| is_of_it(it)).map(|it| it.1).sum();
        allowance.owed +=
            taken.saturating_sub(if planted!(self, OwesAPartTwice) { 0 } else { counted });
        if let Some(born) = allowance.born.take_if(|it| is_of_it(it)) {
            allowance.generation = generation + 1;
            allowance.undelivered.clear();
            allowance.lagging.extend(report.is_partial.then_some((born, taken)));
        }
        if allowance.born.is_none() && allowance.lagging.is_empty() {
            allowance.left = 0;
        }
    }
}
