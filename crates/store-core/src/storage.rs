//! What a store node needs from its disk.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use quietmeter_protocol::{Epoch, Schedule};
use quietmeter_shardmap::{NodeId, ShardId, ViewNumber};
use serde::{Deserialize, Serialize};

use crate::limits::MAX_PRUNED_EPOCHS;
use crate::{Key, Line, Record, Settlement, Slot, Totals};

/// Stored settlements of this shard and epoch failed a checksum or could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the records of shard {shard}, epoch {epoch} are damaged")]
pub struct Damaged {
    pub shard: ShardId,
    pub epoch: Epoch,
}

/// How far a replica has come in one shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// Set once this disk has founded the shard or finished a rejoin, to the view that gave the node
    /// its seat. Only such a disk is a source (S9).
    pub whole_since: Option<ViewNumber>,
    /// For a peer and an epoch, the totals of the peer's first arrivals, all of which this disk holds.
    /// Each is the end of one of the peer's batches (O4).
    pub cursors: BTreeMap<(NodeId, Epoch), Totals>,
    /// The totals of epochs that were deleted as damaged. The disk is no source until it has exactly
    /// these settlements again, or finishes a rejoin.
    pub holes: BTreeMap<Epoch, Totals>,
}

/// What remains of the epochs behind the horizon.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pruned {
    pub below: Epoch,
    /// Final. Empty epochs are left out.
    pub totals: BTreeMap<Epoch, Totals>,
}

impl Pruned {
    /// This, with the epochs of `filed` that are below `horizon` reduced to their totals.
    pub fn up_to(
        &self,
        horizon: Epoch,
        filed: &[(Epoch, Filed)],
        schedule: Option<&Schedule>,
    ) -> Self {
        let mut totals = self.totals.clone();
        let expired = filed.iter().filter(|(epoch, _)| *epoch < horizon);
        totals.extend(expired.map(|(epoch, filed)| (*epoch, filed.all)));
        // It is sent and stored whole, so with short epochs it must not grow for ever. But an audit
        // counts only the current generation's payouts, so generations are never added together.
        while let Some(schedule) = schedule.filter(|_| totals.len() > MAX_PRUNED_EPOCHS) {
            let mut pairs = totals.keys().copied().zip(totals.keys().copied().skip(1));
            let (oldest, next) = pairs
                .find(|(epoch, next)| schedule.of(*epoch) == schedule.of(*next))
                .expect("there are fewer generations than epochs");
            let oldest = totals.remove(&oldest).expect("it was just listed");
            totals.entry(next).or_default().join(oldest);
        }
        Self { below: horizon, totals }
    }
}

/// One shard as a starting node finds it, apart from its settlements.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Saved {
    pub progress: Progress,
    pub pruned: Pruned,
    pub open: BTreeMap<Key, Record>,
}

/// What a note is about. Variants are only ever added, at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Topic {
    Cluster,
    View(ShardId),
    Stop,
    Mark,
    Rejoined(ShardId),
    Waiver(ShardId),
    Milestone,
    Heir(ShardId),
    Subtotal(ShardId, Line),
    ShownMark,
}

/// The few bytes that a node keeps beside its records, for its next start (S14, S18, S21), for a restored
/// ledger (S15) and of open tills (S27).
pub type Notes = BTreeMap<Topic, Vec<u8>>;

/// The settlements that a replica has filed under one epoch of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Filed {
    pub all: Totals,
    /// The part in the sealed file, which is always the first `sealed.count` arrivals.
    pub sealed: Totals,
}

/// What a replica still knows of the order in which one epoch's settlements arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batches {
    /// The first arrivals, up to the end of the last closed batch. A read can always go on from here.
    pub closed: Totals,
    /// From this arrival on, each settlement still has a number of its own (O3).
    pub ordered_from: u64,
}

/// Part of a [`Storage::read`]. An engine may stop early, even with nothing, to bound its work.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Portion {
    pub settlements: Vec<(Key, Settlement)>,
    /// The `after` to go on with, or `None` at the end.
    pub next: Option<Key>,
}

/// The disk under all the shards of one node.
///
/// **Writes** are seen by reads at once, and cannot fail here: an engine that cannot write fails its
/// next sync, which ends the [`Node`](crate::Node). A crash keeps some prefix of the writes, at least
/// up to the last finished sync, and never part of one call. If an engine cannot tell that it has
/// such a prefix, it must forget every shard's [`Progress`], and all [`Notes`].
///
/// **Settlements** never change. Those of one shard and epoch are numbered from 0 in order of arrival,
/// and gathered in *batches*. A closed batch keeps its members across restarts, while a restart may
/// number the open one afresh. An engine may forget the order within closed batches, oldest first. It
/// may also *seal* the first so many batches whenever it likes, which makes them one.
pub trait Storage {
    /// What another thread has read of one key in some sealed files, for a
    /// [`WideSearch`](crate::wide::WideSearch).
    type Findings;

    /// Every shard that has anything stored. Called once, first.
    fn load(&mut self) -> BTreeMap<ShardId, Saved>;

    fn notes(&self) -> &Notes;

    /// Replaces the note on `topic`, or with `None` removes it.
    fn put_note(&mut self, topic: Topic, note: Option<Vec<u8>>);

    fn put_open(&mut self, slot: Slot, record: &Record);

    fn remove_open(&mut self, slot: Slot);

    /// Files a settlement under its epoch, and removes the slot's open record if it [ends](Record::is_ended_by)
    /// that. The caller has seen [`find`](Self::find) return nothing for it, and the epoch is not pruned.
    /// It has no posting.
    fn settle(&mut self, slot: Slot, settlement: &Settlement);

    fn put_progress(&mut self, shard: ShardId, progress: &Progress);

    /// Stores `pruned` and deletes every epoch below `pruned.below`.
    fn prune(&mut self, shard: ShardId, pruned: &Pruned);

    /// Deletes one epoch's settlements, so that they can be copied afresh. Every replica may be
    /// doing the same, so an engine should keep the bytes until the node is ready again.
    fn discard(&mut self, shard: ShardId, epoch: Epoch);

    /// Deletes all there is of a shard.
    fn drop_shard(&mut self, shard: ShardId);

    /// The slot's settlement, if it is filed under one of `epochs`, which may be a very wide range.
    /// Of a name's several pages it gives the newest (S23).
    /// Runs three times for each paid call, nearly always for a key that is absent or seconds old.
    fn find(
        &mut self,
        slot: Slot,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Option<Settlement>, Damaged>;

    /// The most sealed files that such a [`find`](Self::find) would have to read.
    fn sealed_reads(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> u64;

    /// Spares [`find`](Self::find) the reads that these findings made, until the next call.
    fn rely_on(&mut self, findings: Option<Self::Findings>);

    /// If the findings hold their key's settlement, later [`find`](Self::find)s of that key may be
    /// spared every sealed read.
    fn remember(&mut self, findings: &Self::Findings);

    /// Each epoch that holds a settlement, ascending, without reading the disk.
    fn filed(&self, shard: ShardId) -> Vec<(Epoch, Filed)>;

    /// One epoch of those. This and the next two are asked in every round, so an engine should answer
    /// them without walking its sealed files.
    fn filed_under(&self, shard: ShardId, epoch: Epoch) -> Filed {
        self.filed(shard).into_iter().find(|(of, _)| *of == epoch).unwrap_or_default().1
    }

    /// Those that are not wholly sealed.
    fn unsealed(&self, shard: ShardId) -> Vec<(Epoch, Filed)> {
        self.filed(shard).into_iter().filter(|(_, filed)| filed.all != filed.sealed).collect()
    }

    /// The sum over the sealed parts of all.
    fn sealed(&self, shard: ShardId) -> Totals {
        let mut sum = Totals::default();
        self.filed(shard).into_iter().for_each(|(_, filed)| sum.join(filed.sealed));
        sum
    }

    /// As it stands now, without reading the disk.
    fn batches(&self, shard: ShardId, epoch: Epoch) -> Batches;

    /// The lowest keys above `after` among the settlements whose numbers are in `arrivals`, until they
    /// [weigh](Settlement::weight) `limit`. One whose order is forgotten counts as the first of its batch, and a sealed one as
    /// number 0. Peers ask every few seconds for the newest arrivals.
    fn read(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        arrivals: Range<u64>,
        after: Option<Key>,
        limit: usize,
    ) -> Result<Portion, Damaged>;

    /// Up to `limit` bytes of an epoch's sealed file. Empty from its end on, or if there is none.
    fn export(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        offset: u64,
        limit: usize,
    ) -> Result<Vec<u8>, Damaged>;

    /// Takes the next piece of a peer's [`export`](Self::export). Offset 0 abandons the shard's
    /// unfinished import, if any, and so does a crash.
    fn import(&mut self, shard: ShardId, epoch: Epoch, offset: u64, bytes: &[u8]);

    /// Makes the imported file the epoch's sealed file, as one write, if it is intact, has these
    /// totals, and nothing else is filed under the epoch. Returns whether it did.
    ///
    /// The pieces may come from different files, since the peer can seal again meanwhile. Totals cover
    /// only keys and charges, so checksums must show that each settlement came whole.
    fn finish_import(&mut self, shard: ShardId, epoch: Epoch, totals: Totals) -> bool;
}
