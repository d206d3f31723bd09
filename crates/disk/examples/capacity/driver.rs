//! A disk under the writes of a replica: for each call a look-up, a claim, an accept and a settlement.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use quietmeter_disk::{Config, Disk, Seq};
use quietmeter_protocol::{Element, Epoch, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{
    Accepted, Ballot, Hold, Key, Kind, Record, Settlement, Slot, Storage, Terms,
};

use crate::measure::cpu_time;

/// Calls stay open until this many later ones have been claimed.
const RUNNING_CALLS: usize = 16_384;

/// Without a rate, this many claims may wait for their sync.
const WINDOW: usize = 8192;

/// Record `number` of a run, the same each time. Reserves go from $0.001 to $4.
pub fn call(number: u64, shards: u32, epoch: Epoch) -> (Slot, Settlement) {
    let mut counter = number.wrapping_mul(8);
    let words = [(); 8].map(|()| {
        // SplitMix64's output function, which maps distinct counters to distinct words.
        counter += 1;
        let mut word = counter.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        word ^ word >> 31
    });
    let bytes = words.map(u64::to_le_bytes);
    let bytes = bytes.as_flattened();
    let reserve = 1_000_000 << (words[4] % 13);
    let charge = words[5] % reserve;
    let settlement = Settlement {
        state: Element::truncating(std::array::from_fn(|index| bytes[index])).into(),
        salt: words[4],
        refund: Money::from_nanos(reserve - charge).expect("at most $5"),
        charge: Money::from_nanos(charge).expect("at most $5"),
        epoch,
        kind: Kind::Call,
        posting: None,
    };
    let key = Key::from(std::array::from_fn(|index| bytes[48 + index]));
    // The first shard gets about twice the others' share.
    let shard = ShardId(((words[5] >> 32) as u32 % (shards + 1) % shards).into());
    (Slot { shard, key }, settlement)
}

fn open_record(settlement: Settlement, accepted: bool) -> Record {
    let Settlement { salt, state, refund, charge, epoch, kind, .. } = settlement.clone();
    let reserve = refund.checked_add(charge).expect("at most $5");
    let ballot = Ballot::default();
    Record {
        terms: Terms { salt, state, reserve, epoch, floor: epoch - 1, kind },
        lowest_floor: epoch - 1,
        hold: if accepted { Hold::Pinned } else { Hold::Granted(!salt) },
        promised: ballot,
        accepted: accepted.then_some(Accepted { ballot, settlement }),
    }
}

pub struct Figures {
    pub calls_per_second: f64,
    /// Of all threads, background work included.
    pub cpu_per_call: Duration,
    /// From when a claim was due until it was durable.
    pub waits: Histogram<u64>,
}

pub struct Driver {
    pub disk: Disk,
    shards: u32,
    /// The number of the next call.
    pub next: u64,
    running: VecDeque<(Slot, Settlement)>,
}

impl Driver {
    /// Must be used on the thread that opened it.
    pub fn open(config: Config, shards: u32, next: u64) -> Result<Self> {
        let thread = std::thread::current();
        let disk = Disk::open(config, Arc::new(move || thread.unpark()))?;
        ensure!(disk.salvaged().is_none(), "the log was damaged");
        Ok(Self { disk, shards, next, running: VecDeque::new() })
    }

    pub fn until(&mut self, done: impl Fn(&Disk, Seq) -> bool) -> Result<()> {
        loop {
            let durable = self.disk.poll()?;
            ensure!(self.disk.take_damage().is_empty(), "a file is damaged");
            if done(&self.disk, durable) {
                return Ok(());
            }
            std::thread::park();
        }
    }

    pub fn rest(&mut self) -> Result<()> {
        let commit = self.disk.commit();
        self.until(|disk, durable| durable >= commit && disk.is_idle())
    }

    /// Files settlements alone, as fast as the disk takes them.
    pub fn load(&mut self, epoch: Epoch, records: u64) -> Result<()> {
        for number in self.next..self.next + records {
            let (slot, settlement) = call(number, self.shards, epoch);
            self.disk.settle(slot, &settlement);
            if number % 4096 == 0 {
                self.disk.commit();
                self.until(|disk, _| !disk.is_backlogged())?;
            }
        }
        self.next += records;
        self.rest()
    }

    fn claim_next(&mut self, epoch: Epoch) -> Result<()> {
        let (slot, settlement) = call(self.next, self.shards, epoch);
        self.next += 1;
        ensure!(self.disk.find(slot, epoch - 1..=Epoch::MAX)?.is_none(), "a fresh key was found");
        self.disk.put_open(slot, &open_record(settlement.clone(), false));
        self.running.push_back((slot, settlement));
        if self.running.len() > RUNNING_CALLS
            && let Some((slot, settlement)) = self.running.pop_front()
        {
            self.disk.put_open(slot, &open_record(settlement.clone(), true));
            self.disk.settle(slot, &settlement);
        }
        Ok(())
    }

    /// Open loop at `rate` calls a second, or without one as fast as syncs return.
    pub fn serve(&mut self, epoch: Epoch, calls: u64, rate: Option<u32>) -> Result<Figures> {
        let mut waits = Histogram::new(3)?;
        let mut waiting = VecDeque::<(Seq, Instant)>::new();
        let (start, cpu, mut started) = (Instant::now(), cpu_time(), 0);
        let due = |call: u64| rate.map(|rate| start + Duration::from_secs(call) / rate);
        while waits.len() < calls {
            let (durable, now) = (self.disk.poll()?, Instant::now());
            while let Some((_, due)) = waiting.pop_front_if(|(commit, _)| *commit <= durable) {
                waits.record((now - due).as_micros() as u64)?;
            }
            let room = if self.disk.is_backlogged() { 0 } else { (WINDOW - waiting.len()).min(64) };
            let ready = (started..calls).take(room).map(|call| due(call).unwrap_or(now));
            let ready: Vec<_> = ready.take_while(|&due| due <= now).collect();
            for _ in &ready {
                self.claim_next(epoch)?;
            }
            started += ready.len() as u64;
            let commit = self.disk.commit();
            waiting.extend(ready.iter().map(|&due| (commit, due)));
            if ready.len() < 64 {
                std::thread::park_timeout(Duration::from_millis(1));
            }
        }
        let calls_per_second = calls as f64 / start.elapsed().as_secs_f64();
        Ok(Figures {
            calls_per_second,
            cpu_per_call: (cpu_time() - cpu).div_f64(calls as f64),
            waits,
        })
    }

    /// The mean time of a look-up in `epochs` for a key that is in none of them.
    pub fn miss(&mut self, epochs: RangeInclusive<Epoch>, samples: u32) -> Result<Duration> {
        let start = Instant::now();
        for number in self.next..self.next + u64::from(samples) {
            let (slot, _) = call(number, self.shards, 0);
            ensure!(self.disk.find(slot, epochs.clone())?.is_none(), "a fresh key was found");
        }
        self.next += u64::from(samples);
        Ok(start.elapsed() / samples)
    }

    /// Looks up `samples` of `numbers`, spread evenly, and checks each answer.
    pub fn look_up(
        &mut self,
        epoch: Epoch,
        numbers: Range<u64>,
        samples: u64,
    ) -> Result<Histogram<u64>> {
        let mut waits = Histogram::new(3)?;
        let step = ((numbers.end - numbers.start) / samples).max(1);
        for number in numbers.step_by(step as usize) {
            let ((slot, settlement), start) = (call(number, self.shards, epoch), Instant::now());
            ensure!(self.disk.find(slot, epoch..=epoch)? == Some(settlement), "a record is wrong");
            waits.record(start.elapsed().as_micros() as u64)?;
        }
        Ok(waits)
    }
}
