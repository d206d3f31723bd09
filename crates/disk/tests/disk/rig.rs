//! A disk with the little runtime that a node would give it, and made-up records.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use quietmeter_disk::{Config, Directory, Disk, Fatal, OpenError};
use quietmeter_protocol::{Element, Epoch, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Kind, Settlement, Slot, Storage};

use crate::memory::Memory;

pub const SHARD: ShardId = ShardId(7);

/// With logs and batches so small that a few hundred records are flushed and merged.
pub fn small() -> Config {
    // A log that came of age would cover for a missing wake-up.
    let log_age = Duration::from_secs(3600);
    Config {
        commit_interval: Duration::ZERO,
        log_age,
        log_bytes: 1500,
        batch_records: 12,
        ..Config::new("")
    }
}

pub struct Rig {
    pub disk: Disk,
    wakes: mpsc::Receiver<()>,
    syncs: u32,
}

impl Rig {
    pub fn try_open(directory: Arc<dyn Directory>, config: Config) -> Result<Self, OpenError> {
        let (wake, wakes) = mpsc::channel();
        let disk =
            Disk::open_in(directory, config, Arc::new(move || wake.send(()).unwrap_or_default()))?;
        Ok(Self { disk, wakes, syncs: 0 })
    }

    pub fn open(memory: &Memory, config: Config) -> Self {
        Self::try_open(Arc::new(memory.clone()), config).unwrap()
    }

    /// Polls only when woken or told to, so a missing wake-up fails the test.
    pub fn until(&mut self, mut done: impl FnMut(&mut Disk, u64) -> bool) -> Result<(), Fatal> {
        let deadline = Instant::now() + Duration::from_secs(120);
        loop {
            let durable = self.disk.poll()?;
            if done(&mut self.disk, durable) {
                return Ok(());
            }
            assert!(Instant::now() < deadline, "the disk makes no progress");
            let next = self.disk.next_poll().unwrap_or(deadline).min(deadline);
            let woken = self.wakes.recv_timeout(next.saturating_duration_since(Instant::now()));
            assert!(woken.is_ok() || next < deadline, "the disk never woke its owner");
        }
    }

    /// Mixes both ways of syncing, as a node does.
    pub fn sync(&mut self) -> Result<(), Fatal> {
        self.syncs += 1;
        let here = !self.syncs.is_multiple_of(3);
        let commit = if here { self.disk.commit_here() } else { self.disk.commit() };
        self.until(|_, durable| durable >= commit)
    }

    pub fn rest(&mut self) -> Result<(), Fatal> {
        self.sync()?;
        self.until(|disk, _| disk.is_idle())
    }

    pub fn seal_below(&mut self, epoch: Epoch) {
        self.disk.seal_below(epoch);
        self.rest().unwrap();
    }

    pub fn fill(&mut self, epoch: Epoch, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let (key, settlement) = record(number, epoch);
            self.disk.settle(Slot { shard: SHARD, key }, &settlement);
        }
        self.rest().unwrap();
    }

    pub fn assert_holds(&mut self, epoch: Epoch, numbers: impl IntoIterator<Item = u64>) {
        for (key, settlement) in numbers.into_iter().map(|number| record(number, epoch)) {
            assert_eq!(
                self.disk.find(Slot { shard: SHARD, key }, epoch..=epoch),
                Ok(Some(settlement))
            );
        }
    }
}

/// Refunds and charges go up to $4.29 each, the dear end of ordinary calls.
pub fn record(number: u64, epoch: Epoch) -> (Key, Settlement) {
    let mut bytes = [[0; 8]; 9];
    blake3::Hasher::new()
        .update(&number.to_le_bytes())
        .finalize_xof()
        .fill(bytes.as_flattened_mut());
    let money = |word| Money::from_nanos(u64::from_le_bytes(word) >> 32).unwrap();
    let settlement = Settlement {
        state: Element::truncating(*bytes.as_flattened().first_chunk().unwrap()).into(),
        salt: u64::from_le_bytes(bytes[4]),
        refund: money(bytes[5]),
        charge: money(bytes[6]),
        epoch,
        kind: Kind::Call,
        posting: None,
    };
    (Key::from(*bytes.as_flattened().last_chunk().unwrap()), settlement)
}

/// The sealed file that a peer holding these records would export.
pub fn exported(shard: ShardId, records: &[(Key, Settlement)]) -> Vec<u8> {
    let mut peer = Rig::open(&Memory::default(), small());
    let epoch = records[0].1.epoch;
    records
        .iter()
        .for_each(|&(key, ref settlement)| peer.disk.settle(Slot { shard, key }, settlement));
    peer.seal_below(epoch + 1);
    let mut file = Vec::new();
    loop {
        let piece = peer.disk.export(shard, epoch, file.len() as u64, 50_001).unwrap();
        if piece.is_empty() {
            return file;
        }
        file.extend(piece);
    }
}

pub fn import(disk: &mut Disk, shard: ShardId, epoch: Epoch, file: &[u8]) {
    const PIECE: usize = 3001;
    for (index, piece) in file.chunks(PIECE).enumerate() {
        disk.import(shard, epoch, (index * PIECE) as u64, piece);
    }
}
