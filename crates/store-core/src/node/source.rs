//! Answers a peer that is reading this replica. A source keeps no state about its readers.

use std::collections::BTreeMap;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::NodeId;

use super::io::Io;
use super::replica::Replica;
use crate::limits::{
    MAX_SHARED_BATCHES, MAX_SHARED_CURSORS, PORTION_ANNEX_BYTES, PORTION_BYTES, PORTION_RECORDS,
    PORTION_SETTLEMENTS,
};
use crate::{Damaged, Fetch, Fetched, Key, LeftOut, Line, Order, Scope, Storage, Summary, Totals};

impl Replica {
    /// The caller has had this replica adopt the fetch's view, so from now on it votes in no older
    /// one, and nothing can reach a majority there without the reader seeing it (S8).
    pub fn serve<S: Storage>(
        &self,
        io: &mut Io<S>,
        fetch: Fetch,
        announced: Epoch,
    ) -> Result<Fetched, Damaged> {
        Ok(match fetch {
            // A process that the view does not name may be a zombie, and says nothing about its seat.
            Fetch::Open { view, .. } | Fetch::Summary { view, .. }
                if self.seat.is_none() || view.view_number != self.view.view_number =>
            {
                Fetched::OtherView(Some(self.view.clone()))
            }
            Fetch::Open { after, .. } => {
                let mut keys: Vec<Key> =
                    self.open.keys().copied().filter(|key| Some(*key) > after).collect();
                let unsent = keys.len();
                if unsent > PORTION_RECORDS {
                    keys.select_nth_unstable(PORTION_RECORDS);
                    keys.truncate(PORTION_RECORDS);
                }
                keys.sort_unstable();
                let (mut records, mut annex_bytes) = (Vec::with_capacity(keys.len()), 0);
                for (key, record) in keys.into_iter().map(|key| (key, &self.open[&key].record)) {
                    records.push((key, record.clone()));
                    annex_bytes += record.annex_bytes();
                    if annex_bytes >= PORTION_ANNEX_BYTES {
                        break;
                    }
                }
                let more = unsent > records.len();
                Fetched::Open { trust: self.trust(), records, more }
            }
            Fetch::Summary { scope, pruned_below, .. } => {
                let thorough = scope != Scope::Live;
                let filed =
                    if thorough { io.storage.filed(self.id) } else { io.storage.unsealed(self.id) };
                let from = match scope {
                    Scope::Live => filed.first().map_or(Line::LAST, |it| Line::first_in(it.0)),
                    Scope::All => Line::first_in(0),
                    Scope::AllFrom(line) => line,
                };
                let subtotals = self.subtotals_from(io, from);
                let left_out = LeftOut {
                    sealed: io.storage.sealed(self.id).fingerprint,
                    has_overdue: self.open.values().any(|open| open.is_overdue(io.now)),
                };
                // A reader may inherit only cursors into epochs that it has compared.
                let is_listed =
                    |epoch: &Epoch| filed.binary_search_by_key(epoch, |(of, _)| *of).is_ok();
                let shared = |cursors: &BTreeMap<(NodeId, Epoch), Totals>| {
                    let listed = cursors.iter().filter(|((_, of), _)| is_listed(of));
                    let listed = listed.map(|(&(node, epoch), at)| (node, epoch, *at));
                    listed.take(MAX_SHARED_CURSORS).collect()
                };
                let live = filed.iter().rev().filter(|(_, filed)| filed.all != filed.sealed);
                let batches = live.map(|&(epoch, _)| (epoch, io.storage.batches(self.id, epoch)));
                let batches = batches.take(MAX_SHARED_BATCHES).collect();
                let order = Order { batches, cursors: shared(&self.exact) };
                let cursors = shared(&self.progress.cursors);
                let summary = Summary {
                    view: self.view.clone(),
                    trust: self.trust(),
                    filed,
                    pruned: (self.pruned.below > pruned_below).then(|| self.pruned.clone()),
                    cursors,
                    closable: self.closable(announced),
                    closing: self.awaits_copies(),
                };
                let (summary, order) = (Box::new(summary), Box::new(order));
                match subtotals.listed.is_empty() {
                    true => Fetched::Summary(summary, order, left_out),
                    false => Fetched::SummaryWithTills(summary, order, left_out, subtotals.into()),
                }
            }
            Fetch::Settled { epoch, arrivals, after } => Fetched::Settled(io.storage.read(
                self.id,
                epoch,
                arrivals,
                after,
                PORTION_SETTLEMENTS,
            )?),
            Fetch::Sealed { epoch, offset } => {
                Fetched::Sealed(io.storage.export(self.id, epoch, offset, PORTION_BYTES)?)
            }
        })
    }
}
