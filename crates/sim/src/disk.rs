//! A disk that does everything that the storage contract allows, and can be made to fail.
//!
//! The real engine turns a torn write into a shorter log and a flipped bit into a failed checksum,
//! and its own tests check that byte by byte. This disk starts from those effects.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::{Range, RangeInclusive};

use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{
    Batches, Damaged, Filed, Key, Kind, Line, Notes, Portion, Progress, Pruned, Record, Saved,
    Settlement, Slot, Storage, Subtotal, Topic, Totals, subtotals_of,
};
use rustc_hash::FxBuildHasher;

use crate::dice::Dice;

/// A start finds fewer than this many of an epoch's settlements in the log, with their order.
const LOGGED: usize = 3;

type Entry = (Key, Settlement);
type Settlements = Vec<Entry>;

/// One epoch of one shard.
#[derive(Clone, Default)]
struct EpochRecords {
    arrivals: Settlements,
    sealed: usize,
    /// Where each closed batch after the sealed file ends.
    ends: Vec<usize>,
    /// Earlier arrivals have lost their own numbers.
    ordered_from: usize,
    rotten: bool,
}

impl EpochRecords {
    /// Where the batch that has this arrival begins.
    fn batch_of(&self, at: usize) -> usize {
        let ends = std::iter::once(&self.sealed).chain(&self.ends);
        ends.copied().filter(|end| *end <= at).max().unwrap_or(0)
    }

    fn closed(&self) -> usize {
        self.batch_of(self.arrivals.len())
    }

    /// As after a start: closed batches have no order, and the open one has that of its keys, but
    /// for the `logged` newest.
    fn forget_order(&mut self, logged: usize) {
        self.ordered_from = self.closed();
        let end = self.arrivals.len().saturating_sub(logged).max(self.ordered_from);
        self.arrivals[self.ordered_from..end].sort_by_key(|(key, _)| *key);
    }
}

#[derive(Clone, Default)]
struct Image {
    shards: BTreeMap<ShardId, Saved>,
    by_epoch: BTreeMap<(ShardId, Epoch), EpochRecords>,
    notes: Notes,
}

#[derive(Clone)]
enum Write {
    Open(Slot, Option<Record>),
    Settle(Slot, Settlement),
    Progress(ShardId, Progress),
    Prune(ShardId, Pruned),
    Discard(ShardId, Epoch),
    Drop(ShardId),
    Note(Topic, Option<Vec<u8>>),
    CloseBatch(ShardId, Epoch),
    ForgetOrder { logged: usize },
    Seal(ShardId, Epoch),
    Import(ShardId, Epoch, Settlements),
}

/// The sealed files that were read for a key. Reading is free here, so they only spare counted reads.
#[derive(Clone, Debug)]
pub struct Findings {
    slot: Slot,
    files: Vec<(Epoch, Totals)>,
}

#[derive(Clone)]
pub struct SimDisk {
    findings: Option<Findings>,
    current: Image,
    durable: Image,
    unsynced: VecDeque<Write>,
    synced: usize,
    imports: BTreeMap<ShardId, Vec<u8>>,
    dice: Dice,
    /// A batch closes at a size from this to twice this.
    pub batch: usize,
    /// Every settlement filed since the checker last looked.
    pub filed: Vec<(Slot, Settlement)>,
    /// What a reopening has given up. It may be settled again, under another epoch than this disk has it in.
    pub given_up: Vec<Slot>,
    /// What the node has synced as one of the ledger's keepers.
    pub(crate) kept: Option<Box<crate::world::Kept>>,
}

fn totals(settlements: &[Entry]) -> Totals {
    let mut totals = Totals::default();
    settlements.iter().for_each(|(key, settlement)| totals.add(*key, settlement));
    totals
}

fn checksum(settlements: &[Entry]) -> u64 {
    FxBuildHasher.hash_one(settlements)
}

impl Image {
    fn apply(&mut self, write: Write) {
        match write {
            Write::Open(slot, Some(record)) => {
                self.saved(slot.shard).open.insert(slot.key, record);
            }
            Write::Open(slot, None) => {
                self.saved(slot.shard).open.remove(&slot.key);
            }
            Write::Settle(slot, settlement) => {
                let open = &mut self.saved(slot.shard).open;
                if open.get(&slot.key).is_some_and(|record| record.is_ended_by(&settlement)) {
                    open.remove(&slot.key);
                }
                let records = self.by_epoch.entry((slot.shard, settlement.epoch)).or_default();
                records.arrivals.push((slot.key, settlement));
            }
            Write::Progress(shard, progress) => self.saved(shard).progress = progress,
            Write::Prune(shard, pruned) => {
                self.by_epoch.retain(|&(of, epoch), _| of != shard || epoch >= pruned.below);
                self.saved(shard).pruned = pruned;
            }
            Write::Discard(shard, epoch) => drop(self.by_epoch.remove(&(shard, epoch))),
            Write::Drop(shard) => {
                self.shards.remove(&shard);
                self.by_epoch.retain(|&(of, _), _| of != shard);
            }
            Write::Note(topic, Some(note)) => drop(self.notes.insert(topic, note)),
            Write::Note(topic, None) => drop(self.notes.remove(&topic)),
            Write::CloseBatch(shard, epoch) => {
                if let Some(records) = self.by_epoch.get_mut(&(shard, epoch)) {
                    records.ordered_from = records.closed();
                    records.ends.push(records.arrivals.len());
                }
            }
            Write::ForgetOrder { logged } => {
                self.by_epoch.values_mut().for_each(|records| records.forget_order(logged));
            }
            Write::Seal(shard, epoch) => {
                if let Some(records) = self.by_epoch.get_mut(&(shard, epoch)) {
                    records.arrivals.sort_by_key(|(key, _)| *key);
                    records.sealed = records.arrivals.len();
                    (records.ends, records.ordered_from) = (Vec::new(), records.sealed);
                }
            }
            Write::Import(shard, epoch, arrivals) => {
                self.saved(shard);
                let sealed = arrivals.len();
                let records = EpochRecords {
                    arrivals,
                    sealed,
                    ordered_from: sealed,
                    ..EpochRecords::default()
                };
                self.by_epoch.insert((shard, epoch), records);
            }
        }
    }

    fn saved(&mut self, shard: ShardId) -> &mut Saved {
        self.shards.entry(shard).or_default()
    }
}

impl SimDisk {
    pub fn blank(dice: Dice) -> Self {
        Self {
            current: Image::default(),
            durable: Image::default(),
            unsynced: VecDeque::new(),
            synced: 0,
            imports: BTreeMap::new(),
            findings: None,
            dice,
            batch: 2,
            filed: Vec::new(),
            given_up: Vec::new(),
            kept: None,
        }
    }

    fn write(&mut self, write: Write) {
        self.current.apply(write.clone());
        self.unsynced.push_back(write);
    }

    pub fn writes(&self) -> usize {
        self.synced + self.unsynced.len()
    }

    /// Makes the first so many writes durable.
    pub fn sync(&mut self, writes: usize) {
        for write in self.unsynced.drain(..writes.saturating_sub(self.synced)) {
            self.durable.apply(write);
            self.synced += 1;
        }
    }

    /// The process dies. Some of its unsynced writes live on, and are still not durable.
    pub fn kill(&mut self) {
        let kept = if self.dice.percent(50) { 0 } else { self.dice.below(self.unsynced.len() + 1) };
        self.unsynced.truncate(kept);
        self.imports.clear();
        self.current = self.durable.clone();
        self.unsynced.iter().for_each(|write| self.current.apply(write.clone()));
    }

    /// As a flipped bit in the log leaves it, if this is an old copy: a prefix that is not trusted.
    pub fn forget_progress(&mut self) {
        for shard in self.current.shards.keys().copied().collect::<Vec<_>>() {
            self.write(Write::Progress(shard, Progress::default()));
        }
        self.forget(|_| true);
    }

    /// As a disk is that a release without notes has written, and which has all its charges.
    pub fn forget_notes(&mut self) {
        self.forget(|topic| !matches!(topic, Topic::Subtotal(..)));
    }

    fn forget(&mut self, is_lost: fn(&Topic) -> bool) {
        for topic in self.current.notes.keys().copied().filter(is_lost).collect::<Vec<_>>() {
            self.write(Write::Note(topic, None));
        }
        self.sync(self.writes());
    }

    fn some_records(&mut self) -> Option<(ShardId, Epoch)> {
        let at = self.dice.below(self.current.by_epoch.len().max(1));
        self.current.by_epoch.keys().nth(at).copied()
    }

    pub fn seal_one(&mut self) {
        if let Some((shard, epoch)) = self.some_records() {
            self.write(Write::Seal(shard, epoch));
        }
    }

    pub fn rot_one(&mut self) {
        let Some(at) = self.some_records() else { return };
        for image in [&mut self.current, &mut self.durable] {
            image.by_epoch.entry(at).and_modify(|records| records.rotten = true);
        }
    }

    /// What a scrub would find.
    pub fn rot(&self) -> Option<Damaged> {
        let rotten = self.current.by_epoch.iter().find(|(_, records)| records.rotten);
        rotten.map(|(&(shard, epoch), _)| Damaged { shard, epoch })
    }

    pub fn has_rot(&self) -> bool {
        [&self.current, &self.durable].iter().any(|image| image.by_epoch.values().any(|s| s.rotten))
    }

    /// The totals of every epoch, and how far the shard has been pruned.
    pub fn census(&self, shard: ShardId) -> Option<(BTreeMap<Epoch, Totals>, Epoch)> {
        let Pruned { below, mut totals } = self.current.shards.get(&shard)?.pruned.clone();
        totals.extend(self.filed(shard).into_iter().map(|(epoch, filed)| (epoch, filed.all)));
        for Subtotal { from, sum, .. } in
            subtotals_of(self, shard, Line::first_in(below)..=Line::LAST)
        {
            totals.entry(from.epoch).or_default().charged += u128::from(sum.nanos());
        }
        Some((totals, below))
    }

    fn records(&self, shard: ShardId, epoch: Epoch) -> Result<(&[Entry], usize), Damaged> {
        match self.current.by_epoch.get(&(shard, epoch)) {
            Some(records) if records.rotten => Err(Damaged { shard, epoch }),
            Some(records) => Ok((&records.arrivals, records.sealed)),
            None => Ok((&[], 0)),
        }
    }

    fn by_epoch(&self, shard: ShardId) -> impl DoubleEndedIterator<Item = (Epoch, &EpochRecords)> {
        let by_epoch = self.current.by_epoch.range((shard, 0)..=(shard, Epoch::MAX));
        by_epoch.map(|((_, epoch), records)| (*epoch, records))
    }

    fn locate(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> Option<(Settlement, bool)> {
        self.by_epoch(slot.shard).rev().filter(|(epoch, _)| epochs.contains(epoch)).find_map(
            |(_, records)| {
                let (_, settlement) = records.arrivals.iter().find(|(key, _)| *key == slot.key)?;
                Some((settlement.clone(), records.rotten))
            },
        )
    }

    /// Often less than `limit`, so that small shards are read in many pieces too.
    fn piece(&mut self, limit: usize, whole: usize) -> usize {
        if self.dice.percent(50) { limit } else { limit.min(1 + self.dice.below(whole + 1)) }
    }
}

impl SimDisk {
    /// Each sealed file in `epochs`, which a wide search would read.
    pub fn search(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> Findings {
        let filed = self.filed(slot.shard).into_iter();
        let files = filed.filter(|(epoch, filed)| epochs.contains(epoch) && filed.sealed.count > 0);
        Findings { slot, files: files.map(|(epoch, filed)| (epoch, filed.sealed)).collect() }
    }
}

/// Whether the slot can have a record in each of several epochs (S23, H2).
fn may_recur(slot: Slot, kind: Kind) -> bool {
    kind == Kind::Page || slot.shard.home() != Default::default()
}

impl Storage for SimDisk {
    type Findings = Findings;

    fn load(&mut self) -> BTreeMap<ShardId, Saved> {
        let logged = self.dice.below(LOGGED);
        self.write(Write::ForgetOrder { logged });
        self.current.shards.clone()
    }

    fn notes(&self) -> &Notes {
        &self.current.notes
    }

    fn put_note(&mut self, topic: Topic, note: Option<Vec<u8>>) {
        self.write(Write::Note(topic, note));
    }

    fn put_open(&mut self, slot: Slot, record: &Record) {
        let first = if may_recur(slot, record.terms.kind) { record.terms.floor } else { 0 };
        assert!(self.locate(slot, first..=Epoch::MAX).is_none(), "a settled slot was opened again");
        self.write(Write::Open(slot, Some(record.clone())));
    }

    fn remove_open(&mut self, slot: Slot) {
        self.write(Write::Open(slot, None));
    }

    fn settle(&mut self, slot: Slot, settlement: &Settlement) {
        let own = settlement.epoch..=settlement.epoch;
        let may_recur = may_recur(slot, settlement.kind) || self.given_up.contains(&slot);
        let epochs = if may_recur { own } else { 0..=Epoch::MAX };
        assert!(self.locate(slot, epochs).is_none(), "a slot was filed twice");
        let pruned = self.current.shards.get(&slot.shard).map_or(0, |saved| saved.pruned.below);
        assert!(settlement.epoch >= pruned, "a settlement was filed under a pruned epoch");
        self.filed.push((slot, settlement.clone()));
        self.write(Write::Settle(slot, settlement.clone()));
        let records = &self.current.by_epoch[&(slot.shard, settlement.epoch)];
        if records.arrivals.len() - records.closed() >= self.batch + self.dice.below(self.batch + 1)
        {
            self.write(Write::CloseBatch(slot.shard, settlement.epoch));
        }
    }

    fn put_progress(&mut self, shard: ShardId, progress: &Progress) {
        self.write(Write::Progress(shard, progress.clone()));
    }

    fn prune(&mut self, shard: ShardId, pruned: &Pruned) {
        self.write(Write::Prune(shard, pruned.clone()));
    }

    fn discard(&mut self, shard: ShardId, epoch: Epoch) {
        self.write(Write::Discard(shard, epoch));
    }

    fn drop_shard(&mut self, shard: ShardId) {
        self.write(Write::Drop(shard));
    }

    fn find(
        &mut self,
        slot: Slot,
        epochs: RangeInclusive<Epoch>,
    ) -> Result<Option<Settlement>, Damaged> {
        match self.locate(slot, epochs) {
            Some((Settlement { epoch, .. }, true)) => Err(Damaged { shard: slot.shard, epoch }),
            found => Ok(found.map(|(settlement, _)| settlement)),
        }
    }

    fn sealed_reads(&self, slot: Slot, epochs: RangeInclusive<Epoch>) -> u64 {
        let read = self.findings.as_ref().filter(|findings| findings.slot == slot);
        let files = self.search(slot, epochs).files.into_iter();
        files.filter(|file| read.is_none_or(|read| !read.files.contains(file))).count() as u64
    }

    fn rely_on(&mut self, findings: Option<Findings>) {
        self.findings = findings;
    }

    fn remember(&mut self, _: &Findings) {}

    fn filed(&self, shard: ShardId) -> Vec<(Epoch, Filed)> {
        let filed = |records: &EpochRecords| Filed {
            all: totals(&records.arrivals),
            sealed: totals(&records.arrivals[..records.sealed]),
        };
        self.by_epoch(shard).map(|(epoch, records)| (epoch, filed(records))).collect()
    }

    fn batches(&self, shard: ShardId, epoch: Epoch) -> Batches {
        let batches = |records: &EpochRecords| Batches {
            closed: totals(&records.arrivals[..records.closed()]),
            ordered_from: records.ordered_from as u64,
        };
        self.current.by_epoch.get(&(shard, epoch)).map(batches).unwrap_or_default()
    }

    fn read(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        arrivals: Range<u64>,
        after: Option<Key>,
        limit: usize,
    ) -> Result<Portion, Damaged> {
        let (all, _) = self.records(shard, epoch)?;
        let number = |at: usize| {
            let records = &self.current.by_epoch[&(shard, epoch)];
            (if at < records.ordered_from { records.batch_of(at) } else { at }) as u64
        };
        let wanted = all.iter().enumerate().filter(|(at, _)| arrivals.contains(&number(*at)));
        let mut settlements: Settlements =
            wanted.map(|(_, entry)| entry.clone()).filter(|(key, _)| Some(*key) > after).collect();
        settlements.sort_by_key(|(key, _)| *key);
        let piece = self.piece(limit, settlements.len());
        let next = (settlements.len() > piece).then(|| settlements[piece - 1].0);
        settlements.truncate(piece);
        Ok(Portion { settlements, next })
    }

    fn export(
        &mut self,
        shard: ShardId,
        epoch: Epoch,
        offset: u64,
        limit: usize,
    ) -> Result<Vec<u8>, Damaged> {
        let (all, sealed) = self.records(shard, epoch)?;
        let file = (checksum(&all[..sealed]), &all[..sealed]);
        let file = postcard::to_stdvec(&file).expect("settlements can be encoded");
        let piece = self.piece(limit, file.len());
        Ok(file
            .into_iter()
            .skip(offset as usize)
            .take(if sealed > 0 { piece } else { 0 })
            .collect())
    }

    fn import(&mut self, shard: ShardId, _: Epoch, offset: u64, bytes: &[u8]) {
        let file = self.imports.entry(shard).or_default();
        file.truncate(offset as usize);
        file.extend(bytes);
    }

    fn finish_import(&mut self, shard: ShardId, epoch: Epoch, expected: Totals) -> bool {
        let file = self.imports.remove(&shard).unwrap_or_default();
        let Ok((sum, settlements)) = postcard::from_bytes::<(u64, Settlements)>(&file) else {
            return false;
        };
        let fits = sum == checksum(&settlements)
            && totals(&settlements) == expected
            && !self.current.by_epoch.contains_key(&(shard, epoch));
        if fits {
            self.write(Write::Import(shard, epoch, settlements));
        }
        fits
    }
}
