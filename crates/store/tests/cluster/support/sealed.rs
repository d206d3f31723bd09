//! Gives a running cluster sealed files, as if it had served for a long time.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use quietmeter_disk::{Config, Disk, FileKind, FileName};
use quietmeter_protocol::Epoch;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Kind, Settlement, Slot, State, Storage};

use super::Cluster;
use super::calls::money;

impl Cluster {
    /// Every shard of three new stores gets a file of so many `records` for each of the first `epochs`.
    pub async fn give_sealed_files(&mut self, epochs: Epoch, records: u64) {
        self.stop_stores(&[0, 1, 2]).await;
        let config = |index| Config {
            background_bytes_per_second: 1 << 40,
            ..Config::new(self.data_dir(index))
        };
        let open = |index| Disk::open(config(index), Arc::new(|| ())).unwrap();
        let rest = |disk: &mut Disk| {
            let written = disk.commit();
            while disk.poll().unwrap() < written || !disk.is_idle() {
                std::thread::sleep(Duration::from_millis(1));
            }
        };
        let mut disk = open(0);
        for shard in (0..self.maps.borrow().shard_count().into()).map(ShardId) {
            for number in 0..u64::from(epochs) * records {
                let (state, epoch) = (State::new(rand::random(), &[]), (number / records) as Epoch);
                let (salt, refund, charge) = (rand::random(), money(1), money(1));
                let settlement = Settlement {
                    salt,
                    state,
                    refund,
                    charge,
                    epoch,
                    kind: Kind::Call,
                    posting: None,
                };
                disk.settle(
                    Slot { shard, key: Key::from(rand::random::<[u8; Key::BYTES]>()) },
                    &settlement,
                );
            }
            disk.poll().unwrap();
        }
        rest(&mut disk);
        disk.seal_below(epochs);
        rest(&mut disk);
        disk.stop().unwrap();

        // The others share those files, and keep their own notes and standing.
        let files = |index| {
            let names =
                fs::read_dir(self.data_dir(index)).unwrap().map(|it| it.unwrap().file_name());
            Vec::from_iter(names.filter_map(|name| FileName::parse(name.to_str()?)))
        };
        for index in 1..3 {
            let path = |index, name: FileName| self.data_dir(index).join(name.to_string());
            let mut own = open(index);
            let (saved, notes) = (own.load(), own.notes().clone());
            drop(own);
            files(index).into_iter().for_each(|name| fs::remove_file(path(index, name)).unwrap());
            for name in files(0) {
                match name.kind {
                    FileKind::Sealed => fs::hard_link(path(0, name), path(index, name)).unwrap(),
                    _ => _ = fs::copy(path(0, name), path(index, name)).unwrap(),
                }
            }
            let mut disk = open(index);
            saved.iter().for_each(|(shard, saved)| disk.put_progress(*shard, &saved.progress));
            notes.into_iter().for_each(|(topic, note)| disk.put_note(topic, Some(note)));
        }
        (0..3).for_each(|index| self.start_store(index));
        self.until_caught_up().await;
    }
}
