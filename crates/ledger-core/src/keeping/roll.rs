//! D8: what lets a ledger restart beside a keeper that is down.
//!
//! A majority of the keepers cannot speak for a silent one, since that one may have kept a fact together
//! with a second process of another, which none of those that answer knows of. So the ledger promises
//! beforehand that certain processes will hear of everything. It is then enough to hear those.

use std::collections::BTreeMap;

use quietmeter_shardmap::majority;
use serde::{Deserialize, Serialize};

use crate::state::State;

/// Keepers by name, each with the number that one of its processes drew at its start.
pub type Processes = BTreeMap<String, u64>;

/// A majority of the keepers' processes. No fact is kept unless one of them has it, or has ended.
///
/// Stored as JSON, so a field must never be renamed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    pub(super) named: Processes,
    /// The fact that made it, which tells it from an earlier roll of the same processes.
    pub(super) since: u64,
    /// The fact that closed it. It binds until that is kept, and ends no wait meanwhile.
    pub(super) until: Option<u64>,
}

impl Roll {
    /// Whether it names this very process.
    pub(super) fn names(&self, name: &str, process: u64) -> bool {
        self.named.get(name) == Some(&process)
    }
}

impl State {
    /// The roll that can end a wait, if there is one.
    pub(super) fn open_roll(&self) -> Option<&Roll> {
        self.added.keeping.roll.as_ref().filter(|roll| roll.until.is_none())
    }

    /// There is one roll at a time, and it shares a keeper with every majority. Otherwise it could end the
    /// wait of a ledger that was put back to a fork, which the others had left unawares.
    pub(super) fn may_open_roll(&self, named: &Processes) -> bool {
        let (keeping, seats) = (&self.added.keeping, self.seats());
        let seated = seats.iter().filter(|(name, _)| named.contains_key(name)).count();
        keeping.roll.is_none() && !keeping.is_moving() && seated >= majority(seats.len())
    }
}
