//! One process with its disk: the driver's side of the interface, and an app that calls.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Epoch};

use super::Mistake;
use crate::Millis;
use crate::purses::*;

pub type Records = BTreeMap<Key, Vec<u8>>;

/// One request of the app.
#[derive(Clone, Debug)]
pub struct Call {
    pub demand: Demand,
    pub charge: u64,
    /// The ticket of its spends that are in doubt (C13).
    pub bound: Option<TicketId>,
    pub tries: usize,
}

pub struct Device {
    pub purses: Purses,
    /// Which run of which process this is. Answers for an earlier one are lost.
    pub run: u64,
    /// Which history its disk has. A snapshot that is restored begins another.
    pub history: u64,
    pub synced: Records,
    pub unsynced: Vec<Vec<(Key, Option<Vec<u8>>)>>,
    pub calls: BTreeMap<CallId, Call>,
    pub goals: BTreeMap<CallId, Option<bool>>,
    pub unpaid: Vec<Unpaid>,
    pub withdrawn: Vec<Withdrawn>,
    /// The tickets of its calls that were left in doubt, with their epochs. It must decide each.
    pub in_doubt: BTreeMap<TicketId, Epoch>,
    pub decided: BTreeSet<TicketId>,
    /// How likely it is to be the next to move.
    pub speed: u32,
}

impl Device {
    pub fn open(
        records: Records,
        (run, history): (u64, u64),
        (created, stays): (Option<Epoch>, bool),
        scene: Scene,
        mistake: Option<Mistake>,
        now: Millis,
    ) -> Self {
        let setup = Setup {
            created,
            stays,
            patience: Duration::from_secs(30),
            seed: *Element::from(run).as_bytes(),
        };
        let mut purses = Purses::open(setup, scene, records.clone(), now).unwrap();
        purses.mistake = mistake;
        let (unsynced, calls, goals, unpaid, in_doubt, decided) = Default::default();
        Self {
            purses,
            run,
            history,
            synced: records,
            unsynced,
            calls,
            goals,
            unpaid,
            withdrawn: Vec::new(),
            in_doubt,
            decided,
            speed: 4,
        }
    }

    pub fn write(&mut self) {
        self.unsynced.extend(Some(self.purses.changes()).filter(|batch| !batch.is_empty()));
    }

    /// Makes so many of the batches durable.
    pub fn sync(&mut self, batches: usize) {
        for (key, record) in self.unsynced.drain(..batches.min(self.unsynced.len())).flatten() {
            match record {
                Some(record) => self.synced.insert(key, record),
                None => self.synced.remove(&key),
            };
        }
    }

    pub fn sync_all(&mut self) {
        self.write();
        self.sync(usize::MAX);
    }
}
