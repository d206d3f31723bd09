//! What sealed files cost and reveal, and how they travel between nodes.

use std::time::Instant;

use quietmeter_disk::{Config, FileKind};
use quietmeter_protocol::Money;
use quietmeter_shardmap::ShardId;
use quietmeter_store_core::{Key, Kind, Pruned, Settlement, Slot, Storage};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::memory::Memory;
use crate::model::{Model, read_all, totals};
use crate::rig::{self, Rig, SHARD, record, small};

#[test]
fn a_sealed_record_takes_at_most_64_bytes_no_memory_and_one_read() {
    const RECORDS: u64 = 200_000;
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    rig.fill(1, 0..RECORDS);
    let live = rig.disk.usage();
    assert!(live.index_bytes > 0 && live.index_bytes <= 4 * RECORDS, "{live:?}");
    rig.seal_below(2);

    let usage = rig.disk.usage();
    assert_eq!((usage.sealed_records, usage.live_records, usage.index_bytes), (RECORDS, 0, 0));
    let bytes = memory.files(FileKind::Sealed)[0].1.len() as u64;
    assert!(bytes == usage.sealed_bytes && bytes <= 64 * RECORDS, "{bytes}");

    for number in (0..2 * RECORDS).step_by(37) {
        let ((key, settlement), reads) = (record(number, 1), memory.inside().reads);
        let found = rig.disk.find(Slot { shard: SHARD, key }, 0..=9).unwrap();
        assert_eq!(found, (number < RECORDS).then_some(settlement));
        assert_eq!(memory.inside().reads, reads + 1);
    }
}

/// Each holds the record of its own number.
fn nine_sealed_epochs(memory: &Memory) -> Rig {
    let mut rig = Rig::open(memory, small());
    (1..=9).for_each(|epoch| rig.fill(epoch, [epoch.into()]));
    rig.seal_below(10);
    rig
}

fn slot(number: u64) -> Slot {
    Slot { shard: SHARD, key: record(number, 1).0 }
}

#[test]
fn findings_spare_only_the_reads_that_were_made() {
    let memory = Memory::default();
    let mut rig = nine_sealed_epochs(&memory);
    let find = |rig: &mut Rig, number| {
        let (bound, before) = (rig.disk.sealed_reads(slot(number), 0..=99), memory.inside().reads);
        let found = rig.disk.find(slot(number), 0..=99).unwrap();
        let reads = memory.inside().reads - before;
        assert!(reads <= bound);
        (found, reads, bound)
    };

    rig.disk.rely_on(Some(rig.disk.search(slot(4), 0..=99).run()));
    assert_eq!(find(&mut rig, 4), (Some(record(4, 4).1), 0, 0));
    assert_eq!(find(&mut rig, 5), (Some(record(5, 5).1), 5, 9), "another key");

    rig.disk.rely_on(Some(rig.disk.search(slot(77), 3..=99).run()));
    assert_eq!(find(&mut rig, 77), (None, 2, 2), "epochs that were not searched");
    rig.fill(6, [77]);
    assert_eq!(find(&mut rig, 77).0, Some(record(77, 6).1), "a settlement that came since");
    rig.seal_below(11);
    assert_eq!(find(&mut rig, 77), (Some(record(77, 6).1), 1, 3), "a file that was sealed again");
}

#[test]
fn a_key_that_is_live_or_remembered_needs_no_sealed_read() {
    let memory = Memory::default();
    let mut rig = nine_sealed_epochs(&memory);
    let find = |rig: &mut Rig, number, epochs: std::ops::RangeInclusive<_>| {
        let bound = rig.disk.sealed_reads(slot(number), epochs.clone());
        let before = memory.inside().reads;
        let found = rig.disk.find(slot(number), epochs).unwrap();
        (found.map(|found| found.epoch), memory.inside().reads - before, bound)
    };

    rig.fill(2, 100..200);
    rig.fill(2, 200..300);
    assert_eq!(find(&mut rig, 200, 0..=99), (Some(2), 0, 0), "just flushed");
    assert_eq!(find(&mut rig, 100, 0..=99), (Some(2), 1, 0), "in a table, behind sealed epochs");
    rig.disk.settle(slot(300), &record(300, 2).1);
    assert_eq!(find(&mut rig, 300, 0..=99), (Some(2), 0, 0), "in memory");

    for number in [2, 4, 77] {
        rig.disk.remember(&rig.disk.search(slot(number), 0..=99).run());
    }
    assert_eq!(find(&mut rig, 4, 0..=99), (Some(4), 0, 0));
    assert_eq!(find(&mut rig, 4, 5..=99), (None, 5, 5), "other epochs");
    assert_eq!(find(&mut rig, 77, 0..=99), (None, 9, 9), "an absence is never remembered");
    assert_eq!(rig.disk.find(Slot { shard: ShardId(8), ..slot(4) }, 0..=99), Ok(None));
    rig.seal_below(11);
    assert_eq!(find(&mut rig, 2, 0..=99), (Some(2), 8, 9), "a file that was sealed again");
    rig.disk.discard(SHARD, 4);
    rig.rest().unwrap();
    assert_eq!(find(&mut rig, 4, 0..=99), (None, 8, 8), "a file that is gone");
}

#[test]
fn sealing_erases_the_order_of_arrival() {
    let sealed = |numbers: Vec<u64>| {
        let memory = Memory::default();
        let mut rig = Rig::open(&memory, Config { log_bytes: 20_000, ..small() });
        numbers.chunks(70).for_each(|some| rig.fill(1, some.iter().copied()));
        rig.seal_below(2);
        let keys: Vec<[u8; Key::BYTES]> =
            numbers.iter().map(|&number| record(number, 1).0.into()).collect();
        let holds_a_key = |log: &[u8]| {
            log[..4096].windows(Key::BYTES).any(|bytes| keys.iter().any(|key| key == bytes))
        };
        assert!(memory.files(FileKind::Table).is_empty());
        assert!(matches!(&memory.files(FileKind::Log)[..], [(_, log)] if !holds_a_key(log)));
        memory.files(FileKind::Sealed).remove(0).1
    };
    assert!(sealed((0..2000).collect()) == sealed((0..2000).rev().collect()));
}

#[test]
fn bunched_keys_and_the_largest_amounts_still_come_back() {
    let key = |top: u8, number: u64| {
        let mut bytes = [top; Key::BYTES];
        bytes[6..].copy_from_slice(&number.to_be_bytes());
        Key::from(bytes)
    };
    let dearest = Settlement { refund: Money::MAX, charge: Money::MAX, ..record(0, 1).1 };
    let keys = (0..300)
        .flat_map(|number| [key(0, number), key(0x80, number), key(0xff, u64::MAX - number)]);
    let records: Vec<_> = keys.map(|key| (key, dearest.clone())).collect();
    let mut rig = Rig::open(&Memory::default(), small());
    records
        .iter()
        .for_each(|&(key, ref settlement)| rig.disk.settle(Slot { shard: SHARD, key }, settlement));
    let model = Model { by_epoch: [((SHARD, 1), records)].into(), ..Model::default() };
    for seal_below in [1, 2] {
        rig.seal_below(seal_below);
        model.check_records(&mut rig.disk).unwrap();
    }
}

#[test]
fn a_late_settlement_joins_the_sealed_file_in_the_next_round() {
    let mut rig = Rig::open(&Memory::default(), small());
    rig.fill(1, 0..500);
    rig.seal_below(2);
    rig.fill(1, 500..503);
    assert_eq!(read_all(&mut rig.disk, SHARD, 1, 500..503, 10).unwrap().len(), 3);
    rig.seal_below(3);
    let all = totals(&(0..503).map(|number| record(number, 1)).collect::<Vec<_>>());
    assert!(
        matches!(rig.disk.filed(SHARD)[..], [(1, filed)] if filed.all == all && filed.sealed == all)
    );
}

#[test]
fn sealing_keeps_to_its_rate() {
    const RATE: u64 = 4 << 20;
    let mut rig =
        Rig::open(&Memory::default(), Config { background_bytes_per_second: RATE, ..small() });
    rig.fill(1, 0..60_000);
    let start = Instant::now();
    rig.seal_below(2);
    let fastest = rig.disk.usage().sealed_bytes as f64 / RATE as f64;
    assert!(start.elapsed().as_secs_f64() > fastest);
}

#[test]
fn an_import_that_is_not_exactly_the_promised_file_is_refused() {
    let records: Vec<_> = (0..400).map(|number| record(number, 1)).collect();
    let (file, memory) = (rig::exported(SHARD, &records), Memory::default());
    let mut rig = Rig::open(&memory, small());
    let mut offer = |shard, epoch, file: &[u8], promised| {
        rig::import(&mut rig.disk, shard, epoch, file);
        rig.disk.finish_import(shard, epoch, totals(promised))
    };
    let mut rng = ChaCha8Rng::seed_from_u64(6);
    for _ in 0..200 {
        let (mut flipped, at) = (file.clone(), rng.random_range(0..file.len()));
        flipped[at] ^= 1 << rng.random_range(0..8);
        assert!(!offer(SHARD, 1, &flipped, &records));
        assert!(!offer(SHARD, 1, &file[..at], &records));
    }
    assert!(!offer(SHARD, 1, &file[..4096], &records));
    assert!(!offer(SHARD, 1, &file, &records[1..]));
    assert!(!offer(SHARD, 2, &file, &records));
    assert!(!offer(ShardId(8), 1, &file, &records));
    assert!(offer(SHARD, 1, &file, &records));
    assert!(!offer(SHARD, 1, &file, &records), "the epoch is no longer empty");
    rig.rest().unwrap();
    assert_eq!(memory.files(FileKind::Sealed).len(), 1);
}

#[test]
fn files_and_filters_level_off_over_fifty_epochs() {
    const KEPT: u32 = 5;
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    let mut pruned = Pruned::default();
    for epoch in 1..=50 {
        let first = u64::from(epoch) * 1000;
        (0..10).for_each(|round| rig.fill(epoch, first + round * 100..first + (round + 1) * 100));
        pruned.below = epoch.saturating_sub(KEPT - 1);
        let expired = rig.disk.filed(SHARD).into_iter().filter(|filed| filed.0 < pruned.below);
        pruned.totals.extend(expired.map(|(epoch, filed)| (epoch, filed.all)));
        rig.disk.prune(SHARD, &pruned);
        rig.seal_below(epoch - 1);
        if epoch >= KEPT {
            let usage = rig.disk.usage();
            assert_eq!((usage.live_records, usage.sealed_records), (2000, 3000));
            assert!(memory.image().len() <= 16 && usage.index_bytes <= 4 * 2000, "{usage:?}");
        }
    }
    drop(rig);
    assert_eq!(Rig::open(&memory, small()).disk.load()[&SHARD].pruned, pruned);
    assert_eq!(pruned.totals.values().map(|totals| totals.count).sum::<u64>(), 45_000);
}

#[test]
fn reading_a_few_arrivals_from_a_large_table_takes_many_short_calls() {
    let memory = Memory::default();
    let open = || Rig::open(&memory, Config { batch_records: 5, ..Config::new("") });
    // One large batch, and then enough small ones for the first of them to be merged with it.
    let small = (0..20).map(|batch| 99_990 + 10 * batch..100_000 + 10 * batch);
    for batch in std::iter::once(0..99_990).chain(small) {
        let mut rig = open();
        rig.fill(1, batch);
        rig.disk.stop().unwrap();
    }
    let mut rig = open();
    rig.until(|disk, _| disk.is_idle()).unwrap();
    let reads = memory.inside().reads;
    let first = rig.disk.read(SHARD, 1, 99_990..100_000, None, 1000).unwrap();
    assert!(first.next.is_some() && memory.inside().reads - reads < 50);

    let mut wanted: Vec<_> = (99_990..100_000).map(|number| record(number, 1)).collect();
    wanted.sort_by_key(|record| record.0);
    assert_eq!(read_all(&mut rig.disk, SHARD, 1, 99_990..100_000, 1000), Ok(wanted));
}

#[test]
fn a_payout_keeps_its_flag_in_the_log_a_table_and_a_sealed_file() {
    let flagged = |number: u64| {
        let (key, settlement) = record(number, 1);
        let kind = if number.is_multiple_of(7) { Kind::Payout } else { Kind::Call };
        (key, Settlement { kind, ..settlement })
    };
    let (memory, records) = (Memory::default(), (0..2_000).map(flagged).collect::<Vec<_>>());
    let mut rig = Rig::open(&memory, small());
    for (key, settlement) in &records {
        rig.disk.settle(Slot { shard: SHARD, key: *key }, settlement);
    }
    rig.sync().unwrap();
    let all = totals(&records);
    assert!(all.paid_out > 0);
    let model = Model { by_epoch: [((SHARD, 1), records)].into(), ..Model::default() };
    for seal_below in [1, 2, 2] {
        drop(rig);
        rig = Rig::open(&memory, small());
        rig.seal_below(seal_below);
        model.check_records(&mut rig.disk).unwrap();
        assert_eq!(rig.disk.filed(SHARD)[0].1.all, all);
    }
}
