//! What [`Storage`] promises, as plain collections, and a seeded workload that uses all of it.

use std::collections::BTreeMap;
use std::ops::Range;

use quietmeter_disk::Disk;
use quietmeter_protocol::Epoch;
use quietmeter_shardmap::{NodeId, ShardId};
use quietmeter_store_core::{
    Accepted, Ballot, Batches, Damaged, Hold, Key, Progress, Pruned, Record, Saved, Settlement,
    Slot, Storage, Terms, Totals,
};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory::Memory;
use crate::rig::{self, Rig, record};

const SHARDS: u32 = 3;

type Records = Vec<(Key, Settlement)>;

#[derive(Clone)]
pub enum Operation {
    PutOpen(Slot, Record),
    RemoveOpen(Slot),
    Settle(Slot, Settlement),
    PutProgress(ShardId, Progress),
    Prune(ShardId, Pruned),
    Discard(ShardId, Epoch),
    DropShard(ShardId),
    Import(ShardId, Records, Vec<u8>),
    SealBelow(Epoch),
}

impl Operation {
    pub fn run(&self, disk: &mut Disk) {
        match *self {
            Self::PutOpen(slot, ref record) => disk.put_open(slot, record),
            Self::RemoveOpen(slot) => disk.remove_open(slot),
            Self::Settle(slot, ref settlement) => disk.settle(slot, settlement),
            Self::PutProgress(shard, ref progress) => disk.put_progress(shard, progress),
            Self::Prune(shard, ref pruned) => disk.prune(shard, pruned),
            Self::Discard(shard, epoch) => disk.discard(shard, epoch),
            Self::DropShard(shard) => disk.drop_shard(shard),
            Self::Import(shard, ref records, ref file) => {
                let epoch = records[0].1.epoch;
                rig::import(disk, shard, epoch, file);
                assert!(disk.finish_import(shard, epoch, totals(records)) || disk.poll().is_err());
            }
            Self::SealBelow(epoch) => disk.seal_below(epoch),
        }
    }
}

pub fn totals(records: &[(Key, Settlement)]) -> Totals {
    let mut totals = Totals::default();
    records.iter().for_each(|(key, settlement)| totals.add(*key, settlement));
    totals
}

/// All that a disk knows without reading a file.
pub type Summary = (BTreeMap<ShardId, Saved>, BTreeMap<(ShardId, Epoch), Totals>);

pub fn summary_of(disk: &mut Disk) -> Summary {
    let mut saved = disk.load();
    let filed = |&shard: &ShardId| {
        disk.filed(shard).into_iter().map(move |(epoch, filed)| ((shard, epoch), filed.all))
    };
    let by_epoch = saved.keys().flat_map(filed).collect();
    saved.retain(|_, saved| *saved != Saved::default());
    (saved, by_epoch)
}

pub fn read_all(
    disk: &mut Disk,
    shard: ShardId,
    epoch: Epoch,
    arrivals: Range<u64>,
    limit: usize,
) -> Result<Records, Damaged> {
    let (mut all, mut after) = (Records::new(), None);
    loop {
        let portion = disk.read(shard, epoch, arrivals.clone(), after, limit)?;
        assert!(portion.settlements.len() <= limit);
        all.extend(portion.settlements);
        after = portion.next;
        if after.is_none() {
            return Ok(all);
        }
    }
}

#[derive(Clone, Default)]
pub struct Model {
    pub saved: BTreeMap<ShardId, Saved>,
    /// In order of arrival.
    pub by_epoch: BTreeMap<(ShardId, Epoch), Records>,
}

impl Model {
    pub fn after(operations: &[Operation]) -> Self {
        let mut model = Self::default();
        operations.iter().for_each(|operation| model.apply(operation));
        model
    }

    fn shard(&mut self, shard: ShardId) -> &mut Saved {
        self.saved.entry(shard).or_default()
    }

    pub fn apply(&mut self, operation: &Operation) {
        match operation.clone() {
            Operation::PutOpen(slot, record) => {
                self.shard(slot.shard).open.insert(slot.key, record);
            }
            Operation::RemoveOpen(slot) => {
                self.shard(slot.shard).open.remove(&slot.key);
            }
            Operation::Settle(slot, settlement) => {
                self.shard(slot.shard).open.remove(&slot.key);
                self.by_epoch
                    .entry((slot.shard, settlement.epoch))
                    .or_default()
                    .push((slot.key, settlement));
            }
            Operation::PutProgress(shard, progress) => self.shard(shard).progress = progress,
            Operation::Prune(shard, pruned) => {
                self.by_epoch.retain(|&(other, epoch), _| other != shard || epoch >= pruned.below);
                self.shard(shard).pruned = pruned;
            }
            Operation::Discard(shard, epoch) => drop(self.by_epoch.remove(&(shard, epoch))),
            Operation::DropShard(shard) => {
                self.saved.remove(&shard);
                self.by_epoch.retain(|&(other, _), _| other != shard);
            }
            Operation::Import(shard, records, _) => {
                drop(self.by_epoch.insert((shard, records[0].1.epoch), records))
            }
            Operation::SealBelow(_) => {}
        }
        self.saved.retain(|_, saved| *saved != Saved::default());
    }

    pub fn summary(&self) -> Summary {
        (
            self.saved.clone(),
            self.by_epoch.iter().map(|(&place, records)| (place, totals(records))).collect(),
        )
    }

    /// Panics on a wrong answer. Only damage that the disk itself reports is an `Err`.
    pub fn check_records(&self, disk: &mut Disk) -> Result<(), Damaged> {
        for (&(shard, epoch), records) in &self.by_epoch {
            for (key, settlement) in records.iter().cloned() {
                assert_eq!(disk.find(Slot { shard, key }, epoch..=Epoch::MAX)?, Some(settlement));
            }
            assert_eq!(disk.find(Slot { shard, key: records[0].0 }, epoch + 1..=Epoch::MAX)?, None);
            assert_eq!(disk.find(Slot { shard, key: record(u64::MAX, 0).0 }, 0..=epoch)?, None);

            let (_, filed) = disk.filed(shard).into_iter().find(|filed| filed.0 == epoch).unwrap();
            assert_eq!(filed.sealed, totals(&records[..filed.sealed.count as usize]));
            let count = records.len() as u64;
            let Batches { closed, ordered_from } = disk.batches(shard, epoch);
            assert!(filed.sealed.count <= ordered_from && ordered_from <= closed.count);
            // A start may have numbered the open batch afresh. No start moves a batch's end.
            let mut ends = vec![0, filed.sealed.count, closed.count, count];
            let is_end = |disk: &mut Disk, at: u64| {
                read_all(disk, shard, epoch, at..at + 1, records.len()).map(|it| !it.is_empty())
            };
            for at in [count / 3, count / 2, count * 3 / 4] {
                ends.extend((at < ordered_from && is_end(disk, at)?).then_some(at));
            }
            ends.sort_unstable();
            for (&from, &to) in ends.iter().zip(&ends[1..]).chain([(&0, &count)]) {
                let mut wanted = records[from as usize..to as usize].to_vec();
                wanted.sort_by_key(|record| record.0);
                assert_eq!(read_all(disk, shard, epoch, from..to, 1 + records.len() / 3)?, wanted);
            }
            assert_eq!(closed, totals(&records[..closed.count as usize]));
            // Wherever the numbered arrivals are cut in two, each is in exactly one part.
            let mut numbered = records[ordered_from as usize..].to_vec();
            numbered.sort_by_key(|record| record.0);
            for cut in [ordered_from, ordered_from.midpoint(count), ordered_from.max(count - 1)] {
                let mut read = read_all(disk, shard, epoch, cut..u64::MAX, 1 + records.len() / 3)?;
                assert_eq!(read.len() as u64, count - cut);
                read.extend(read_all(disk, shard, epoch, ordered_from..cut, records.len())?);
                read.sort_by_key(|record| record.0);
                assert_eq!(read, numbered);
            }
        }
        Ok(())
    }
}

pub fn open_record(settlement: Settlement, attempt: u64) -> Record {
    let Settlement { salt, state, refund, charge, epoch, kind, .. } = settlement.clone();
    let terms = Terms {
        salt,
        state,
        reserve: refund.checked_add(charge).unwrap(),
        epoch,
        floor: epoch - 1,
        kind,
    };
    let ballot = Ballot { round: 3, draw: attempt };
    let (hold, accepted) = match attempt % 2 {
        0 => (Hold::Granted(attempt), None),
        _ => (Hold::Pinned, Some(Accepted { ballot, settlement })),
    };
    Record { lowest_floor: terms.floor, terms, hold, promised: ballot, accepted }
}

/// Lives through about eight epochs, and keeps five.
pub fn workload(seed: u64, length: usize) -> Vec<Operation> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut model, mut operations, mut now) = (Model::default(), Vec::new(), 6);
    while operations.len() < length {
        let shard = ShardId(rng.random_range(0..SHARDS).into());
        let (key, settlement) = record(rng.random(), now - rng.random_range(0..20) / 19);
        let open = model.shard(shard).open.keys().copied().choose(&mut rng).unwrap_or(key);
        let old = now - rng.random_range(2..5);
        let operation = match rng.random_range(0..1000) {
            _ if operations.len() % (length / 8) == length / 16 => {
                now += 1;
                Operation::SealBelow(now - 1)
            }
            0..2 => Operation::DropShard(shard),
            2..6 => Operation::Discard(shard, now - rng.random_range(0..4)),
            6..16 => {
                let totals = [(now - 5, totals(&[(key, settlement)]))].into();
                Operation::Prune(shard, Pruned { below: now - 4, totals })
            }
            16..40 if !model.by_epoch.contains_key(&(shard, old)) => {
                let records: Records =
                    (0..rng.random_range(1..150)).map(|_| record(rng.random(), old)).collect();
                let file = rig::exported(shard, &records);
                Operation::Import(shard, records, file)
            }
            16..50 => {
                Operation::Settle(Slot { shard, key }, Settlement { epoch: old, ..settlement })
            }
            50..80 => {
                let cursors =
                    [((NodeId(rng.random_range(0..9)), now), totals(&[(key, settlement)]))].into();
                Operation::PutProgress(
                    shard,
                    Progress { whole_since: Some(rng.random()), cursors, ..Progress::default() },
                )
            }
            80..120 => Operation::RemoveOpen(Slot { shard, key: open }),
            120..200 => {
                Operation::PutOpen(Slot { shard, key: open }, open_record(settlement, rng.random()))
            }
            200..450 => {
                Operation::PutOpen(Slot { shard, key }, open_record(settlement, rng.random()))
            }
            _ => Operation::Settle(Slot { shard, key: open }, settlement),
        };
        model.apply(&operation);
        operations.push(operation);
    }
    operations
}

#[test]
fn it_answers_as_the_model_does_while_background_work_runs() {
    for seed in 0..6 {
        let memory = Memory::default();
        let (mut rig, mut model) = (Rig::open(&memory, rig::small()), Model::default());
        for (index, operation) in workload(seed, 4000).iter().enumerate() {
            operation.run(&mut rig.disk);
            model.apply(operation);
            // Results are taken in late, so that shards are pruned and dropped under running jobs.
            if index % (3 + 11 * seed as usize) == 0 {
                rig.sync().unwrap();
            }
            if index % 1500 == 1499 {
                drop(rig);
                rig = Rig::open(&memory, rig::small());
            }
            if index % 97 == 0 {
                assert_eq!(summary_of(&mut rig.disk), model.summary());
                model.check_records(&mut rig.disk).unwrap();
            }
        }
        rig.rest().unwrap();
        model.check_records(&mut rig.disk).unwrap();
        assert_eq!((rig.disk.take_damage(), rig.disk.salvaged()), (vec![], None));

        (0..SHARDS).for_each(|shard| rig.disk.drop_shard(ShardId(shard.into())));
        rig.disk.repaired();
        rig.rest().unwrap();
        assert_eq!(memory.image().len(), 1, "only the log is left");
    }
}
