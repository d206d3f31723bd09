//! S10: closing for the next horizon, and pruning behind the last.

use std::collections::BTreeSet;

use quietmeter_protocol::{Epoch, Schedule};
use quietmeter_shardmap::{NodeId, ViewNumber};

use super::io::Io;
use super::replica::Replica;
use crate::{Key, Line, Pruned, Storage, rules};

/// In this view the replica refuses floors below `horizon`, and holds no undecided record with one.
pub(super) struct Closing {
    horizon: Epoch,
    /// The peers that have since synced all its settlements.
    copied: BTreeSet<NodeId>,
}

impl Replica {
    pub fn lowest_floor(&self) -> Epoch {
        self.closing.as_ref().map_or(0, |closing| closing.horizon).max(self.horizon())
    }

    pub fn closable(&self, announced: Epoch) -> Epoch {
        if announced <= self.horizon() {
            return announced;
        }
        rules::closable(announced, self.open.values().map(|open| &open.record))
    }

    /// `recorded` is the horizon that the ledger has this seat closed for. The replica moves on only
    /// from there, or with short epochs it might never report one.
    pub fn begin_closing(&mut self, announced: Epoch, recorded: Epoch) {
        let refused = self.lowest_floor();
        if !self.votes() || announced <= refused || recorded.max(self.horizon()) < refused {
            return;
        }
        // Safety needs only this replica's own records. But a long call may be open on the others
        // alone, and will need this replica to settle if one of them fails.
        let Some(peers) = self.majority_read(|peer| peer.closable > refused) else { return };
        let horizon =
            peers.iter().map(|peer| peer.closable).fold(self.closable(announced), Epoch::min);
        if horizon > refused {
            self.closing = Some(Closing { horizon, copied: BTreeSet::new() });
        }
    }

    pub fn awaits_copies(&self) -> Option<Epoch> {
        self.closing.as_ref().filter(|_| self.closed().is_none()).map(|closing| closing.horizon)
    }

    pub fn on_copied(&mut self, from: NodeId, view: ViewNumber, horizon: Epoch) {
        let current = view == self.view.view_number;
        if let Some(closing) = self.closing.as_mut().filter(|c| current && c.horizon == horizon) {
            closing.copied.insert(from);
        }
    }

    /// Once the horizon rises nothing behind it can be recovered, so a settlement that only this
    /// disk knew to be decided would be lost with it.
    pub fn closed(&self) -> Option<Epoch> {
        let closing = self.closing.as_ref()?;
        (closing.copied.len() + 1 >= self.view.majority()).then_some(closing.horizon)
    }

    /// Clears away what is behind the horizon, after reading a majority that held all of it.
    ///
    /// Without that reading the totals could be short. Worse, an undecided record might be this
    /// replica's only sign of a spend in a later epoch, which a higher floor could then repeat.
    pub fn tidy<S: Storage>(&mut self, io: &mut Io<S>, schedule: Option<&Schedule>) {
        let horizon = self.horizon();
        if self.tidied == horizon || self.majority_read(|read| read.horizon == horizon).is_none() {
            return;
        }
        self.tidied = horizon;
        let pruned = self.pruned.up_to(horizon, &self.spends(io), schedule);
        self.prune(io, pruned);
        let dead = self.open.iter().filter(|(_, open)| open.record.terms.floor < horizon);
        for key in dead.map(|(key, _)| *key).collect::<Vec<Key>>() {
            self.remove(io, key);
        }
    }

    pub fn prune<S: Storage>(&mut self, io: &mut Io<S>, pruned: Pruned) {
        if pruned.below > self.pruned.below {
            io.write().prune(self.id, &pruned);
            let last = Line { epoch: pruned.below - 1, ..Line::LAST };
            io.forget_subtotals(self.id, Line::first_in(0)..=last);
            self.pruned = pruned;
        }
    }
}
