//! O1 to O3: a disk shows which batch a record is in, and nothing more of its order.

use std::collections::BTreeSet;
use std::time::Duration;

use quietmeter_disk::{Config, FileKind};
use quietmeter_store_core::{Key, Storage};

use crate::memory::{Image, Memory};
use crate::model::read_all;
use crate::rig::{Rig, SHARD, record, small};

fn batches_of(batch_records: u64) -> Config {
    Config { batch_records, ..small() }
}

fn is_logged(image: &Image, number: u64) -> bool {
    let key = <[u8; Key::BYTES]>::from(record(number, 1).0);
    let mut logs = image.iter().filter(|(name, _)| name.kind == FileKind::Log);
    logs.any(|(_, log)| log[..20_000].windows(Key::BYTES).any(|bytes| bytes == key))
}

/// The records that `rig` lists under these arrival numbers, by their own numbers.
fn listed(rig: &mut Rig, arrivals: std::ops::Range<u64>, of: u64) -> Vec<u64> {
    let read = read_all(&mut rig.disk, SHARD, 1, arrivals, 1000).unwrap();
    (0..of).filter(|&number| read.contains(&record(number, 1))).collect()
}

#[test]
fn a_log_goes_once_it_is_old_and_then_the_disk_falls_quiet() {
    let memory = Memory::default();
    let mut rig =
        Rig::open(&memory, Config { log_age: Duration::from_millis(30), ..Config::new("") });
    rig.fill(1, 0..3);
    rig.until(|disk, _| disk.is_idle() && disk.next_poll().is_none()).unwrap();
    let image = memory.image();
    assert!(image.len() == 2 && !(0..3).any(|number| is_logged(&image, number)));
    Rig::open(&Memory::holding(image), small()).assert_holds(1, 0..3);
}

#[test]
fn what_a_stop_leaves_depends_on_the_set_of_records_alone() {
    let left_by = |lives: &[Vec<u64>]| {
        let memory = Memory::default();
        for life in lives {
            let mut rig = Rig::open(&memory, batches_of(1000));
            life.chunks(30).for_each(|some| rig.fill(1, some.iter().copied()));
            rig.disk.stop().unwrap();
        }
        let image = memory.image();
        assert!(image.len() == 2 && !(0..200).any(|number| is_logged(&image, number)));
        // A block's checksum covers the file's number.
        let table = memory.files(FileKind::Table).remove(0).1;
        table.chunks(4096).flat_map(|block| block[..4092].to_vec()).collect::<Vec<_>>()
    };
    let backwards = [(130..200).rev().collect(), (0..130).rev().collect()];
    assert!(left_by(&[(0..200).collect()]) == left_by(&backwards));
}

#[test]
fn a_batch_closes_at_a_random_size_and_no_restart_closes_it() {
    const LEAST: u64 = 20;
    let (memory, mut ends) = (Memory::default(), vec![0]);
    let mut rig = Rig::open(&memory, batches_of(LEAST));
    for number in 0..1500 {
        rig.fill(1, [number]);
        ends.push(rig.disk.batches(SHARD, 1).closed.count);
        if number % 47 == 0 {
            drop(rig);
            rig = Rig::open(&memory, batches_of(LEAST));
            assert_eq!(ends.last(), Some(&rig.disk.batches(SHARD, 1).closed.count));
        }
    }
    ends.dedup();
    let sizes: BTreeSet<_> = ends.windows(2).map(|pair| pair[1] - pair[0]).collect();
    assert!(
        sizes.len() > 8 && sizes.iter().all(|size| (LEAST..=2 * LEAST).contains(size)),
        "{sizes:?}"
    );

    // Merged or not, every record has its batch's first number.
    drop(rig);
    let mut rig = Rig::open(&memory, batches_of(LEAST));
    for batch in ends.windows(2) {
        assert_eq!(
            listed(&mut rig, batch[0]..batch[0] + 1, 1500),
            Vec::from_iter(batch[0]..batch[1])
        );
    }
}

#[test]
fn memory_has_the_exact_order_of_the_open_batch_and_the_one_before() {
    let mut rig = Rig::open(&Memory::default(), batches_of(50));
    [0..100, 100..200, 200..240, 240..245].into_iter().for_each(|some| rig.fill(1, some));
    assert_eq!(rig.disk.batches(SHARD, 1).ordered_from, 100);
    for number in 100..245 {
        assert_eq!(listed(&mut rig, number..number + 1, 245), [number]);
    }
    assert_eq!(listed(&mut rig, 50..102, 245), [100, 101]);
}

#[test]
fn late_settlements_share_one_batch_until_the_next_round_of_sealing() {
    let mut rig = Rig::open(&Memory::default(), batches_of(1000));
    rig.fill(1, 0..100);
    rig.seal_below(2);
    (1..4).for_each(|round| rig.fill(1, round * 100..(round + 1) * 100));
    assert_eq!((rig.disk.usage().most_tables, rig.disk.batches(SHARD, 1).closed.count), (1, 100));
}
