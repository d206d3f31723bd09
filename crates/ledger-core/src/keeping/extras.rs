//! D12: where a shard has three seats and there are five regions, two more store nodes are keepers.
//!
//! With three keepers in six regions, half of all lost regions take one, and one more reboot stops deposits.

use std::collections::BTreeSet;

use quietmeter_shardmap::{Duty, Liveness, Node, NodeId};

use super::{DEPOSITS_SINCE, Entry, KEEPERS, Seats};
use crate::state::State;

/// As many as there are with five replicas.
const ALL_KEEPERS: usize = 5;

impl State {
    /// The entry that gives each keeper a region of its own and replaces a dead extra, if one is needed.
    pub fn next_extras(&self, liveness: &Liveness) -> Option<Entry> {
        let keeping = &self.added.keeping;
        // A newcomer counts only once it has copied the lists, so the others must be a majority without it.
        let must_wait = keeping.is_moving() || keeping.extras.is_empty() && keeping.has_roll();
        if self.format < DEPOSITS_SINCE || self.is_recovering() || must_wait {
            return None;
        }
        let shard = self.map.shard(KEEPERS).expect("a map has a shard");
        let seated = self.map.nodes().filter(|(id, _)| shard.seat_of(*id).is_some());
        let mut regions = BTreeSet::from_iter(seated.map(|(_, node)| &node.spec.region));
        let is_extra = |node: &Node| keeping.extras.iter().any(|(name, _)| *name == node.spec.name);
        let preference = |&(id, node): &(NodeId, &Node)| match is_extra(node) {
            _ if node.duty != Duty::Serving => None,
            true => Some(if liveness.is_dead(id) { 2 } else { 0 }),
            false => liveness.is_up(id).then_some(1),
        };
        let mut fit = Vec::from_iter(self.map.nodes().filter(|it| preference(it).is_some()));
        fit.sort_by_key(preference);
        let wanted = ALL_KEEPERS - shard.seats.len();
        let apart = fit.into_iter().filter(|(_, node)| regions.insert(&node.spec.region));
        let mut names = BTreeSet::from_iter(apart.take(wanted).map(|it| it.1.spec.name.clone()));
        // Four keepers outlast no more faults than three.
        if names.len() < wanted {
            names.clear();
        }
        names.iter().ne(keeping.extras.iter().map(|(name, _)| name)).then_some(Entry::Seat(names))
    }

    /// Each stay has a number of its own, and no earlier record has a map of that version (D4).
    pub(super) fn seat_extras(&mut self, names: &BTreeSet<String>) {
        let keeping = &mut self.added.keeping;
        keeping.last_seated = keeping.last_seated.max(self.map.version()) + 1;
        let seat = |name: &String| {
            let held = keeping.extras.iter().find(|(other, _)| other == name);
            held.cloned().unwrap_or((name.clone(), keeping.last_seated))
        };
        keeping.extras = Seats::from_iter(names.iter().map(seat));
    }
}
