//! The engine that was kept, made to look like a key-value store. It stores real records of 65 to
//! 135 bytes in place of the others' 32-byte keys and 100-byte values.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use quietmeter_disk::{Config, Disk};
use quietmeter_protocol::{Element, Money};
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Accepted, Ballot, Hold, Record, Slot, Storage, Terms};

use crate::engines::{Engine, Key, Value};
use crate::{ACCEPTED, CLAIMED, DECIDED, value};

pub struct Ours {
    disk: Disk,
    /// A node keeps its open records in memory, and asks the disk only about the rest.
    open: HashMap<quietmeter_store_core::Key, Record>,
}

fn slot(key: &Key) -> Slot {
    Slot { shard: ShardId(u32::from(key[20]) % 12), key: std::array::from_fn(|i| key[i]).into() }
}

fn record(key: &Key, stage: u8) -> Record {
    let reserve = Money::from_nanos(3_000_000_000).expect("$3");
    let terms =
        Terms { salt: u64::MAX, state: Element::truncating(*key), reserve, epoch: 2, floor: 1 };
    let ballot = Ballot::default();
    let accepted =
        (stage != CLAIMED).then(|| Accepted { ballot, settlement: terms.charged(reserve) });
    Record { terms, lowest_floor: 1, hold: Hold::Granted(u64::MAX), promised: ballot, accepted }
}

impl Ours {
    pub fn open(dir: &Path) -> Result<Self> {
        let config = Config { commit_interval: Duration::ZERO, ..Config::new(dir) };
        let thread = std::thread::current();
        let mut disk = Disk::open(config, Arc::new(move || thread.unpark()))?;
        ensure!(disk.salvaged().is_none() && disk.take_damage().is_empty(), "damaged");
        let open = disk.load().into_values().flat_map(|saved| saved.open).collect();
        Ok(Self { disk, open })
    }
}

impl Engine for Ours {
    fn get(&mut self, key: &Key) -> Result<Option<Vec<u8>>> {
        let stage = match self.open.get(&slot(key).key) {
            Some(held) => {
                [CLAIMED, ACCEPTED].into_iter().find(|&stage| *held == record(key, stage))
            }
            None => self.disk.find(slot(key), 1..=2)?.map(|_| DECIDED),
        };
        Ok(stage.map(|stage| value(key, stage).to_vec()))
    }

    fn commit(&mut self, writes: &[(Key, Value)]) -> Result<()> {
        for (key, [stage, ..]) in writes {
            let (slot, record) = (slot(key), record(key, *stage));
            match record.accepted.filter(|_| *stage == DECIDED) {
                Some(accepted) => {
                    self.disk.settle(slot, &accepted.settlement);
                    self.open.remove(&slot.key);
                }
                None => {
                    self.disk.put_open(slot, &record);
                    self.open.insert(slot.key, record);
                }
            }
        }
        let commit = self.disk.commit();
        while self.disk.poll()? < commit {
            std::thread::park();
        }
        Ok(())
    }
}
