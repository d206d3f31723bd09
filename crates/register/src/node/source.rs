//! Answers a peer that is reading this replica. A source keeps no state about its readers.

use quietmeter_protocol::Epoch;

use super::io::Io;
use super::replica::Replica;
use crate::limits::{MAX_SHARED_CURSORS, PAGE_BYTES, PAGE_RECORDS, PAGE_SETTLEMENTS};
use crate::{Damaged, Fetch, Fetched, Key, Storage, Summary};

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
                let more = keys.len() > PAGE_RECORDS;
                if more {
                    keys.select_nth_unstable(PAGE_RECORDS);
                    keys.truncate(PAGE_RECORDS);
                }
                keys.sort_unstable();
                let records = keys.into_iter().map(|key| (key, self.open[&key].record)).collect();
                Fetched::Open { trust: self.trust(), records, more }
            }
            Fetch::Summary { thorough, pruned_below, .. } => {
                let mut filed = io.storage.filed(self.id);
                filed.retain(|(_, filed)| thorough || filed.all != filed.sealed);
                // A reader may inherit only cursors into epochs that it has compared.
                let is_listed = |epoch| filed.binary_search_by_key(epoch, |(of, _)| *of).is_ok();
                let cursors = self.progress.cursors.iter().filter(|((_, of), _)| is_listed(of));
                let cursors = cursors.map(|(&(node, epoch), at)| (node, epoch, *at));
                let cursors = cursors.take(MAX_SHARED_CURSORS).collect();
                Fetched::Summary(Box::new(Summary {
                    view: self.view.clone(),
                    trust: self.trust(),
                    filed,
                    pruned: (self.pruned.below > pruned_below).then(|| self.pruned.clone()),
                    cursors,
                    closable: self.closable(announced),
                    closing: self.awaits_copies(),
                }))
            }
            Fetch::Settled { epoch, arrivals, after } => Fetched::Settled(io.storage.read(
                self.id,
                epoch,
                arrivals,
                after,
                PAGE_SETTLEMENTS,
            )?),
            Fetch::Sealed { epoch, offset } => {
                Fetched::Sealed(io.storage.export(self.id, epoch, offset, PAGE_BYTES)?)
            }
        })
    }
}
