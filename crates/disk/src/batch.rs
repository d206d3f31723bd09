//! O2: which settlements a flush writes together, and when their batch closes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::Totals;

use crate::memtable::Memtable;
use crate::state::State;

/// What becomes of one epoch's batch in a flush.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    StaysOpen,
    Closes,
}

/// One epoch's open batch, with all that is frozen, on its way into one table.
pub(crate) struct Batch {
    pub epoch: Epoch,
    pub fate: Fate,
    pub shards: Vec<Part>,
}

/// One shard's part of a batch, oldest first.
type Part = (ShardId, Vec<Arc<Memtable>>);

/// The weight at which each open batch closes, which bounds its memory and what a flush rewrites.
/// Replicas that closed at one size would have nearly the
/// same edges, and comparing them would cut out small sets of neighbours.
pub(crate) struct Sizes {
    least: u64,
    drawn: BTreeMap<Epoch, u64>,
}

impl Sizes {
    pub fn from(least: u64) -> Self {
        Self { least, drawn: BTreeMap::new() }
    }

    /// A size is drawn above what the batch has when first seen, so that a restart does not close it.
    pub fn is_full(&mut self, epoch: Epoch, records: u64) -> bool {
        let (least, most) = (self.least, 2 * self.least);
        let draw = || rand::random_range((records + 1).clamp(least, most)..=most);
        records >= *self.drawn.entry(epoch).or_insert_with(draw)
    }

    /// The batches that have frozen settlements, or that must close because they are below `seal_below`.
    pub fn take_due(&mut self, state: &State, seal_below: Epoch) -> Vec<Batch> {
        let (mut all, mut news) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (shard, epoch, records) in state.by_epoch() {
            let memtables: Vec<_> = records.open.iter().chain(&records.frozen).cloned().collect();
            if !memtables.is_empty() {
                all.entry(epoch).or_default().push((shard, memtables));
            }
            news.extend(records.frozen.as_ref().map(|_| epoch));
        }
        self.drawn.retain(|epoch, _| all.contains_key(epoch));
        let batch = |(epoch, shards): (Epoch, Vec<Part>)| {
            let parts = || shards.iter().flat_map(|(_, parts)| parts);
            let count = parts().map(|part| part.len()).sum();
            let long_bytes = parts().map(|part| part.long_bytes()).sum();
            // Rounded once, so that it is no less than any sum by which this flush came due.
            let records = Totals { count, long_bytes, ..Totals::default() }.weight();
            let fate = if epoch < seal_below || self.is_full(epoch, records) {
                Fate::Closes
            } else {
                return news.contains(&epoch).then_some(Batch {
                    epoch,
                    fate: Fate::StaysOpen,
                    shards,
                });
            };
            self.drawn.remove(&epoch);
            Some(Batch { epoch, fate, shards })
        };
        all.into_iter().filter_map(batch).collect()
    }
}
