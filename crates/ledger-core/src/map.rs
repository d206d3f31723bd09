//! The ledger's part in keeping the shard map true through a rollback (M2 to M5 in `docs/spec/ledger.md`).
//!
//! The map itself knows which of its changes wait for the keepers. This makes facts of those, and tells
//! the map when they are kept.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_protocol::{Deployment, DeploymentId, Document, HeadKey};
use quietmeter_shardmap::{Command, Liveness, Version};
use serde::{Deserialize, Serialize};

use crate::keeping::{Entry, Hearing, KEPT_SINCE};
use crate::limits::{FACTS_PER_RESUMPTION, UNKEPT_MAPS};
use crate::state::{Change, State};
use crate::trail::{Step, Steps};

/// The part of a [`Milestone`](crate::milestone::Milestone) that comes with each map (M2). It has no
/// root, since a store node writes it among its records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapMilestone {
    pub history: u64,
    forebears: Vec<u64>,
    /// The version with which this history began, once every shard has a view in it.
    first_version: Option<Version>,
    step: Step,
}

impl MapMilestone {
    /// `None` for a ledger that keeps no whole trail yet.
    pub fn of(state: &State) -> Option<Self> {
        (state.format >= KEPT_SINCE).then(|| Self {
            history: state.history,
            forebears: state.added.forebears.clone(),
            first_version: (!state.map.is_restoring()).then_some(state.first_version),
            step: state.added.whole_trail.last,
        })
    }

    /// As watchers hold it.
    pub fn sign(&self, key: &HeadKey, id: &DeploymentId) -> Vec<u8> {
        Document::ShardMap.sign(key, id, &postcard::to_stdvec(self).expect("it is plain data"))
    }

    /// `None` unless the ledger of `deployment` has signed it.
    pub fn verify(signed: &[u8], id: &DeploymentId, deployment: &Deployment) -> Option<Self> {
        postcard::from_bytes(Document::ShardMap.verify(signed, id, &deployment.head_key).ok()?).ok()
    }
}

/// Stored as JSON, so a field must never be renamed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapFacts {
    /// The version of the last map that was made a fact.
    pub(crate) newest: Version,
    /// Each such fact that is not known to be kept, and its version. Oldest first.
    unkept: Vec<(u64, Version)>,
    /// How often the ledger has resumed after a restart of all its nodes.
    pub(crate) resumptions: u64,
}

impl MapFacts {
    pub(crate) fn is_unused(&self) -> bool {
        self.newest == 0
    }

    /// The first fact that the map waits for.
    pub(crate) fn awaited(&self) -> Option<u64> {
        self.unkept.first().map(|(fact, _)| *fact)
    }
}

/// Whether one process of a ledger node may serve and change the map (M3).
#[derive(Clone, Copy, Debug, Default)]
pub struct MapGate {
    has_mustered: bool,
}

impl MapGate {
    /// While `hearing` waits, `state` must be current.
    ///
    /// A restore needs the map to learn who its keepers are. It hears every store node for that, which
    /// shows a rollback as well as the keepers would. But it does so only for a process that was there.
    pub fn is_open(&mut self, hearing: &Hearing, state: &State) -> bool {
        if hearing.is_waiting() {
            self.has_mustered |= state.map.awaits_nodes();
        }
        let has_heard = !hearing.is_waiting() || self.has_mustered && state.is_recovering();
        has_heard && !state.map.is_resuming()
    }
}

impl State {
    /// What this ledger has lost of the map that came with `shown`. Only a restore leads to another
    /// history, and within one a higher version proves nothing.
    pub fn lacks_map(
        &self,
        shown: &MapMilestone,
        steps: &impl Steps,
    ) -> io::Result<Option<&'static str>> {
        if shown.history == self.history {
            let descends = self.added.whole_trail.has_passed(shown.step, steps)?;
            return Ok((!descends).then_some("a change of the shard map"));
        }
        let is_later = !self.map.is_restoring()
            && !shown.forebears.is_empty()
            && shown.first_version > Some(self.map.version());
        Ok((is_later || shown.forebears.contains(&self.history)).then_some("a restore"))
    }

    /// Why no home may be founded now, if so.
    pub fn check_fit_for_homes(&self, liveness: &Liveness) -> Result<(), &'static str> {
        if !self.has_notes(self.generation()) {
            Err("only notes have homes: rotate to a generation of notes first")
        } else if self.is_recovering() {
            Err("no home is founded until the restore has finished")
        } else if !self.map.unfit_for_homes(liveness).is_empty() {
            Err("a store node has yet to report its disk: `quietmeter status` names it")
        } else {
            Ok(())
        }
    }

    /// What a node commits when it has heard its keepers, after `entry` and before it ends its wait (M3).
    pub fn resumption(&self, entry: Option<&Entry>, date: Duration) -> Vec<Change> {
        let commands = match entry {
            // Any number of changes may be lost, so only the date is sure to be beyond them.
            Some(Entry::Vouched { are_lists_lost }) => {
                let unkept = are_lists_lost.then_some(Command::Keep(Version::MAX));
                [Command::Resume(date.as_micros() as Version)].into_iter().chain(unkept).collect()
            }
            _ => vec![Command::Resume(0)],
        };
        commands.into_iter().map(Change::Map).collect()
    }

    /// Whether so many `facts` may be revealed, given how many are `kept` (D1). The keepers must have them
    /// in a record that outranks those of any lost fork.
    pub fn may_reveal(&self, facts: u64, kept: u64) -> bool {
        !self.map.is_resuming() && kept >= facts.max(self.first_fact())
    }

    fn first_fact(&self) -> u64 {
        self.added.map_facts.resumptions * FACTS_PER_RESUMPTION
    }

    /// Call it after each entry, before its facts are counted.
    pub(crate) fn note_map(&mut self) {
        if self.format < KEPT_SINCE {
            return;
        }
        if self.added.map_facts.is_unused() {
            self.change_own_map(Command::Keep(Version::MAX));
            self.added.map_facts.newest = self.map.version();
        }
        // One keeper may hold more facts of a fork that was lost than this ledger has, and a restore takes
        // the highest count. No such fork has had as many resumptions kept, or this ledger would have halted.
        if !self.map.is_resuming() {
            self.added.keeping.facts = self.added.keeping.facts.max(self.first_fact());
        }
        let (is_recovering, facts) = (self.is_recovering(), &mut self.added.map_facts);
        if !is_recovering && self.map.awaits_keeping_since(facts.newest) {
            facts.newest = self.map.version();
            facts.unkept.truncate(UNKEPT_MAPS - 1);
            facts.unkept.push((self.added.keeping.facts + 1, facts.newest));
        }
    }

    /// So many facts are kept.
    pub(crate) fn keep_map(&mut self, kept: u64) {
        let due = self.added.map_facts.unkept.extract_if(.., |(fact, _)| *fact <= kept);
        if let Some((_, version)) = due.last() {
            self.change_own_map(Command::Keep(version));
        }
    }

    pub(crate) fn change_own_map(&mut self, command: Command) {
        Arc::make_mut(&mut self.map)
            .apply(&command)
            .expect("the ledger's own changes are never refused");
    }
}
