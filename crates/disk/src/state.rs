//! All that a node has stored, and the changes that the log records.
//!
//! With its catalogue, the log is also the list of files. Serving and replay both go through [`State::apply`], so what
//! comes back after a crash is what was there before it.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Notes, Progress, Pruned, Record, Settlement, Slot, Topic};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::blocks::Label;
use crate::epoch_records::EpochRecords;
use crate::files::FileName;
use crate::past::{Catalogue, Difference, Past, Pasts};
use crate::sealed::Sealed;
use crate::table::Section;

/// The order of the variants, and the shape of all that they hold, is the log's format.
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    PutOpen(Slot, Record),
    RemoveOpen(Slot),
    Settle(Slot, Settlement),
    PutProgress(ShardId, Progress),
    Prune(ShardId, Pruned),
    Discard(ShardId, Epoch),
    DropShard(ShardId),
    /// Ends a log. Its settlements are frozen, to be written to tables.
    Freeze,
    /// The frozen settlements and the open batch are in these sections now, so the log before this
    /// one can go.
    Flushed(Vec<Section>),
    Merged {
        inputs: Vec<FileName>,
        outputs: Vec<Section>,
    },
    /// `output` replaces these tables and any earlier sealed file.
    Sealed {
        inputs: Vec<FileName>,
        output: Sealed,
    },
    Imported(Sealed),
    PutNote(Topic, Option<Vec<u8>>),
    /// Only in stored logs, and ignored: it had tables keep the order of arrival.
    KeepOrder(bool),
    /// Only in stored logs, and ignored: it ended an upgrade from a release without tills.
    Upgraded,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Shard {
    pub progress: Progress,
    /// Only in the snapshots of earlier releases. It is in `past` now.
    pruned: Pruned,
    pub open: FxHashMap<Key, Record>,
    /// The epochs that are not wholly sealed.
    pub by_epoch: BTreeMap<Epoch, EpochRecords>,
    /// It has the sealed files of those too.
    #[serde(skip)]
    pub past: Arc<Past>,
}

impl Shard {
    /// Makes it live.
    fn records_mut(&mut self, epoch: Epoch) -> &mut EpochRecords {
        let at_rest = || self.past.files().get(&epoch).map(|&it| it.into()).unwrap_or_default();
        self.by_epoch.entry(epoch).or_insert_with(at_rest)
    }

    fn set_sealed(&mut self, sealed: Sealed) -> Option<Sealed> {
        let epoch = sealed.label.epoch;
        self.records_mut(epoch).sealed = Some(sealed);
        self.by_epoch.retain(|_, records| !records.is_at_rest());
        Arc::make_mut(&mut self.past).set(epoch, Some(sealed))
    }

    pub fn discard(&mut self, epoch: Epoch, garbage: &mut Garbage) {
        if let Some(records) = self.by_epoch.remove(&epoch) {
            garbage.files.extend(records.sections.iter().map(|section| section.label.file));
            garbage.memory.push(Box::new(records));
        }
        garbage
            .files
            .extend(Arc::make_mut(&mut self.past).set(epoch, None).map(|it| it.label.file));
    }

    fn discard_below(&mut self, end: Epoch, garbage: &mut Garbage) {
        let live = self.by_epoch.range(..end).map(|(epoch, _)| *epoch);
        let epochs = live.chain(self.past.files().range(..end).map(|(epoch, _)| *epoch));
        Vec::from_iter(epochs).into_iter().for_each(|epoch| self.discard(epoch, garbage));
    }
}

/// What changes have let go of. It may be destroyed only once they are durable.
#[derive(Default)]
pub(crate) struct Garbage {
    /// Another shard may still have a section in a table file that is named here.
    pub files: Vec<FileName>,
    /// Freeing filters and memtables takes milliseconds, which the serving thread does not have.
    pub memory: Vec<Box<dyn Send>>,
}

impl Garbage {
    fn take_sections(&mut self, records: &mut EpochRecords, files: &[FileName]) {
        for section in
            records.sections.extract_if(.., |section| files.contains(&section.label.file))
        {
            self.files.push(section.label.file);
            self.memory.push(Box::new(section));
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct State {
    pub shards: BTreeMap<ShardId, Shard>,
    #[serde(skip)]
    pub notes: Notes,
    /// The one that the next snapshot names.
    #[serde(skip)]
    pub catalogue: Catalogue,
}

/// The catalogue that a snapshot names, and how the shards' pasts differ from that.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Appendix {
    pub catalogue: Option<FileName>,
    differences: Vec<(ShardId, Difference)>,
}

impl State {
    /// What starts each log: this value as format 1 had it, and then the fields that it lacked.
    pub fn snapshot(&self) -> Vec<u8> {
        let differences = self.catalogue.differences(&self.pasts());
        let appendix = Appendix { catalogue: self.catalogue.name, differences };
        // The flag told of an upgrade from a release without tills, and is no longer read.
        postcard::to_stdvec(&(self, &self.notes, false, appendix))
            .expect("every field has a known length")
    }

    /// The state is of no use until it has been [completed](Self::complete).
    pub fn from_snapshot(format: u8, snapshot: &[u8]) -> postcard::Result<(Self, Appendix)> {
        let (state, rest) = postcard::take_from_bytes(snapshot)?;
        let ((notes, _), rest): ((Notes, bool), _) =
            if format == 1 { Default::default() } else { postcard::take_from_bytes(rest)? };
        let appendix =
            if rest.is_empty() { Appendix::default() } else { postcard::from_bytes(rest)? };
        Ok((Self { notes, ..state }, appendix))
    }

    /// `catalogue` is the one that `appendix` names.
    pub fn complete(&mut self, appendix: Appendix, catalogue: Catalogue) {
        for (id, shard) in &mut self.shards {
            shard.past = catalogue.pasts.get(id).cloned().unwrap_or_default();
            // Earlier releases had all of it in the snapshot.
            if shard.pruned != Pruned::default() {
                Arc::make_mut(&mut shard.past).pruned = std::mem::take(&mut shard.pruned);
            }
            for sealed in shard.by_epoch.values().filter_map(|records| records.sealed) {
                Arc::make_mut(&mut shard.past).set(sealed.label.epoch, Some(sealed));
            }
            shard.by_epoch.retain(|_, records| !records.is_at_rest());
        }
        for (id, difference) in appendix.differences {
            Arc::make_mut(&mut self.shard_mut(id).past).apply(difference);
        }
        self.catalogue = catalogue;
    }

    pub fn pasts(&self) -> Pasts {
        self.shards.iter().map(|(&id, shard)| (id, shard.past.clone())).collect()
    }

    /// Applies a run of changes, and returns whether the last one ended a log.
    pub fn replay(&mut self, mut changes: &[u8], garbage: &mut Garbage) -> postcard::Result<bool> {
        let mut ends_log = false;
        while !changes.is_empty() {
            let change;
            (change, changes) = postcard::take_from_bytes(changes)?;
            ends_log = matches!(change, Change::Freeze);
            self.apply(change, garbage);
            garbage.memory.clear();
        }
        Ok(ends_log)
    }

    /// `None` for an epoch that is wholly sealed.
    pub fn live(&self, shard: ShardId, epoch: Epoch) -> Option<&EpochRecords> {
        self.shards.get(&shard)?.by_epoch.get(&epoch)
    }

    pub fn sealed(&self, shard: ShardId, epoch: Epoch) -> Option<Sealed> {
        self.shards.get(&shard)?.past.files().get(&epoch).copied()
    }

    /// Looks at an epoch's records, live or not, if it has any.
    pub fn records<T>(
        &self,
        shard: ShardId,
        epoch: Epoch,
        look: impl FnOnce(&EpochRecords) -> T,
    ) -> Option<T> {
        match self.live(shard, epoch) {
            Some(records) => Some(look(records)),
            None => self.sealed(shard, epoch).map(|sealed| look(&sealed.into())),
        }
    }

    /// Those that are not wholly sealed.
    pub fn by_epoch(&self) -> impl Iterator<Item = (ShardId, Epoch, &EpochRecords)> {
        self.shards.iter().flat_map(|(&id, shard)| {
            shard.by_epoch.iter().map(move |(&epoch, records)| (id, epoch, records))
        })
    }

    pub fn all_records_mut(&mut self) -> impl Iterator<Item = &mut EpochRecords> {
        self.shards.values_mut().flat_map(|shard| shard.by_epoch.values_mut())
    }

    /// Every section and sealed file, with its blocks.
    pub fn extents(&self) -> impl Iterator<Item = (Label, Range<u64>)> {
        let sealed = self.shards.values().flat_map(|shard| shard.past.files().values());
        let sections = self.sections().map(|section| (section.label, section.blocks()));
        sections.chain(sealed.map(|sealed| (sealed.label, 0..sealed.blocks)))
    }

    /// The tables, the sealed files and the catalogue in use.
    pub fn files(&self) -> BTreeSet<FileName> {
        self.extents().map(|(label, _)| label.file).chain(self.catalogue.name).collect()
    }

    /// For each epoch, the weight of the settlements that are in no closed batch yet.
    pub fn unbatched(&self) -> BTreeMap<Epoch, u64> {
        let mut counts = BTreeMap::new();
        for (_, epoch, records) in self.by_epoch().filter(|(.., it)| it.all != it.closed) {
            *counts.entry(epoch).or_default() += records.all.without(records.closed).weight();
        }
        counts
    }

    /// The weight of all that is in tables.
    pub fn unsealed(&self) -> u64 {
        self.sections().map(Section::weight).sum()
    }

    pub fn sections(&self) -> impl Iterator<Item = &Section> {
        self.by_epoch().flat_map(|(_, _, records)| &records.sections)
    }

    /// False once the file was merged, sealed or dropped, as far as that shard is concerned.
    pub fn holds(&self, label: Label) -> bool {
        let has_it = |records: &EpochRecords| records.extents().any(|(held, _)| held == label);
        self.records(label.shard, label.epoch, has_it) == Some(true)
    }

    fn shard_mut(&mut self, shard: ShardId) -> &mut Shard {
        self.shards.entry(shard).or_default()
    }

    fn records_mut(&mut self, shard: ShardId, epoch: Epoch) -> &mut EpochRecords {
        self.shard_mut(shard).records_mut(epoch)
    }

    pub fn apply(&mut self, change: Change, garbage: &mut Garbage) {
        match change {
            Change::PutOpen(slot, record) => {
                self.shard_mut(slot.shard).open.insert(slot.key, record);
            }
            Change::RemoveOpen(slot) => {
                self.shards.get_mut(&slot.shard).map(|shard| shard.open.remove(&slot.key));
            }
            Change::Settle(slot, settlement) => {
                let shard = self.shard_mut(slot.shard);
                if let Entry::Occupied(open) = shard.open.entry(slot.key)
                    && open.get().is_ended_by(&settlement)
                {
                    open.remove();
                }
                shard.records_mut(settlement.epoch).push(slot.key, settlement);
            }
            Change::PutProgress(shard, progress) => self.shard_mut(shard).progress = progress,
            Change::Prune(shard, pruned) => {
                let shard = self.shard_mut(shard);
                shard.discard_below(pruned.below, garbage);
                Arc::make_mut(&mut shard.past).pruned = pruned;
            }
            Change::Discard(shard, epoch) => {
                self.shards.entry(shard).and_modify(|shard| shard.discard(epoch, garbage));
            }
            Change::DropShard(shard) => {
                let mut shard = self.shards.remove(&shard).unwrap_or_default();
                shard.discard_below(Epoch::MAX, garbage);
                shard.discard(Epoch::MAX, garbage);
            }
            Change::PutNote(topic, Some(note)) => drop(self.notes.insert(topic, note)),
            Change::PutNote(topic, None) => drop(self.notes.remove(&topic)),
            Change::Freeze => self.freeze(),
            Change::Flushed(sections) => {
                for section in sections {
                    let records = self.records_mut(section.label.shard, section.label.epoch);
                    let replaced = records.sections.iter().find(|section| section.is_open());
                    garbage.take_sections(records, replaced.map(|it| it.label.file).as_slice());
                    records.open.extend(records.frozen.take());
                    if !section.is_open() {
                        let closed = std::mem::take(&mut records.open);
                        garbage.memory.push(Box::new(std::mem::replace(&mut records.last, closed)));
                        records.count_closed();
                    }
                    records.sections.push(section);
                }
            }
            Change::Merged { inputs, outputs } => {
                for section in outputs {
                    let records = self.records_mut(section.label.shard, section.label.epoch);
                    garbage.take_sections(records, &inputs);
                    records.sections.push(section);
                }
            }
            Change::Sealed { inputs, output } => {
                let records = self.records_mut(output.label.shard, output.label.epoch);
                garbage.take_sections(records, &inputs);
                garbage.memory.push(Box::new(std::mem::take(&mut records.last)));
                let earlier = self.shard_mut(output.label.shard).set_sealed(output);
                garbage.files.extend(earlier.map(|earlier| earlier.label.file));
            }
            Change::Imported(sealed) => {
                let past = &mut self.shard_mut(sealed.label.shard).past;
                Arc::make_mut(past).set(sealed.label.epoch, Some(sealed));
            }
            Change::KeepOrder(_) | Change::Upgraded => {}
        }
    }

    fn freeze(&mut self) {
        for records in self.all_records_mut() {
            if records.fresh.len() > 0 {
                let earlier = records.frozen.replace(Arc::new(std::mem::take(&mut records.fresh)));
                assert!(earlier.is_none(), "a log ends only after the one before it was flushed");
            }
        }
    }
}
