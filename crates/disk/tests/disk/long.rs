//! Pages and annexes, beside paid calls.

use quietmeter_disk::{Config, FileKind, Room};
use quietmeter_store_core::{Damaged, Key, Kind, Record, Settlement, Slot, State, Storage, Terms};

use crate::memory::Memory;
use crate::model::{Model, Operation, totals};
use crate::rig::{self, Rig, SHARD, record, small};

const BLOCK_BYTES: usize = 4096;

fn with_state(settlement: Settlement, kind: Kind, bytes: usize) -> Settlement {
    let mut state = vec![0; bytes];
    blake3::Hasher::new().update(settlement.state.head()).finalize_xof().fill(&mut state);
    Settlement { state: State::from_bytes(&state).unwrap(), kind, ..settlement }
}

fn page(number: u64, epoch: u32, bytes: usize) -> (Key, Settlement) {
    let (key, settlement) = record(number, epoch);
    (key, with_state(settlement, Kind::Page, bytes))
}

/// Makes a fifth of all settlements long, in every way that one can be.
fn lengthen(settlement: Settlement, sizes_of_page: u64) -> Settlement {
    let (which, draw) = (settlement.salt % 25, settlement.salt / 25);
    let mut like_a_pointer = [0xff; 32];
    like_a_pointer[31] >>= draw % 2;
    match which {
        0 => with_state(settlement, Kind::Page, 512 << (draw % sizes_of_page)),
        1 => with_state(settlement, Kind::Call, 33 + draw as usize % 309),
        2 => with_state(settlement, Kind::Payout, 32 + 85),
        3 => Settlement { state: State::new(like_a_pointer, &[]), ..settlement },
        4 => Settlement { kind: Kind::Page, ..settlement },
        _ => settlement,
    }
}

pub fn with_long_states(operation: Operation) -> Operation {
    match operation {
        Operation::Settle(slot, settlement) => Operation::Settle(slot, lengthen(settlement, 5)),
        Operation::Import(shard, records, _) => {
            let records = Vec::from_iter(records.into_iter().map(|it| (it.0, lengthen(it.1, 5))));
            let file = rig::exported(shard, &records);
            Operation::Import(shard, records, file)
        }
        other => other,
    }
}

fn mixed(count: u64) -> Vec<(Key, Settlement)> {
    (0..count).map(|number| record(number, 1)).map(|(key, it)| (key, lengthen(it, 8))).collect()
}

fn file(rig: &mut Rig, records: &[(Key, Settlement)]) {
    records.iter().for_each(|(key, it)| rig.disk.settle(Slot { shard: SHARD, key: *key }, it));
    rig.rest().unwrap();
}

fn model_of(records: &[(Key, Settlement)]) -> Model {
    Model { by_epoch: [((SHARD, 1), records.to_vec())].into(), ..Model::default() }
}

#[test]
fn every_state_comes_back_whole_from_merged_tables_a_sealed_file_and_its_copy() {
    let (memory, records) = (Memory::default(), mixed(1500));
    let (mut rig, model) = (Rig::open(&memory, small()), model_of(&records));
    records.chunks(50).for_each(|some| file(&mut rig, some));
    for seal_below in [1, 2, 2] {
        drop(rig);
        rig = Rig::open(&memory, small());
        rig.seal_below(seal_below);
        model.check_records(&mut rig.disk).unwrap();
    }
    let sealed = memory.files(FileKind::Sealed).remove(0).1;
    let backwards = Vec::from_iter(records.iter().rev().cloned());
    assert!(sealed == rig::exported(SHARD, &backwards), "its bytes show no order");

    let mut copy = Rig::open(&Memory::default(), small());
    rig::import(&mut copy.disk, SHARD, 1, &sealed);
    assert!(copy.disk.finish_import(SHARD, 1, totals(&records)));
    model.check_records(&mut copy.disk).unwrap();
}

#[test]
fn a_paid_call_takes_no_more_room_or_reads_beside_long_states() {
    let short = Vec::from_iter((0..50_000).map(|number| record(number, 1)));
    let long = Vec::from_iter(short.iter().map(|(key, it)| (*key, lengthen(it.clone(), 1))));
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    file(&mut rig, &long);
    rig.seal_below(2);
    let (usage, alone) = (rig.disk.usage(), rig::exported(SHARD, &short).len() as u64);
    assert!(usage.sealed_bytes <= alone + usage.long_bytes * 101 / 100, "{usage:?}, {alone}");
    for (key, settlement) in long.into_iter().step_by(41) {
        let reads = memory.inside().reads + 1 + u64::from(settlement.long_bytes() > 0);
        assert_eq!(rig.disk.find(Slot { shard: SHARD, key }, 1..=1), Ok(Some(settlement)));
        assert_eq!(memory.inside().reads, reads);
    }
}

#[test]
fn the_long_area_of_one_file_is_not_taken_with_the_records_of_another() {
    // Two more pages fit the same blocks, so each block has a checksum that is right for its place.
    let pages = Vec::from_iter((0..14).map(|number| page(number, 1, 512)));
    let [before, after] = [12, 14].map(|count| rig::exported(SHARD, &pages[..count]));
    assert_eq!([before.len(), after.len()], [3 * BLOCK_BYTES; 2]);
    let mut rig = Rig::open(&Memory::default(), small());
    for (first, rest) in [(&before, &after), (&after, &before)] {
        for (blocks, count) in [(1, 12), (1, 14), (2, 12), (2, 14)] {
            let cut = blocks * BLOCK_BYTES;
            rig::import(&mut rig.disk, SHARD, 1, &[&first[..cut], &rest[cut..]].concat());
            assert!(!rig.disk.finish_import(SHARD, 1, totals(&pages[..count])), "{blocks} {count}");
        }
    }
}

#[test]
fn a_flipped_bit_in_any_block_is_found_by_scrubbing_and_is_never_an_absence() {
    let (memory, records) = (Memory::default(), mixed(150));
    let mut rig = Rig::open(&memory, small());
    file(&mut rig, &records);
    for (seal_below, kind) in [(1, FileKind::Table), (2, FileKind::Sealed)] {
        rig.seal_below(seal_below);
        let (name, bytes) = memory.files(kind).remove(0);
        model_of(&records).check_records(&mut rig.disk).unwrap();
        assert!(bytes.len() > 10 * BLOCK_BYTES);
        for at in (100..bytes.len()).step_by(BLOCK_BYTES) {
            let spoilt = Memory::holding(memory.image());
            spoilt.flip_bit(name, 8 * at);
            let scrub_interval = std::time::Duration::from_millis(5);
            let mut rig = Rig::open(&spoilt, Config { scrub_interval, ..small() });
            let damaged = Damaged { shard: SHARD, epoch: 1 };
            assert_eq!(model_of(&records).check_records(&mut rig.disk), Err(damaged));
            rig.until(|disk, _| disk.take_damage().contains(&damaged)).unwrap();
        }
    }
}

#[test]
fn batches_and_portions_are_bounded_by_weight() {
    let mut rig = Rig::open(&Memory::default(), Config::new(""));
    file(&mut rig, &Vec::from_iter((0..128).map(|number| page(number, 1, 64 << 10))));
    assert!(rig.disk.batches(SHARD, 1).closed.count >= 64, "a flush would rewrite them all");
    let portion = rig.disk.read(SHARD, 1, 0..128, None, 4096).unwrap();
    assert_eq!((portion.settlements.len(), portion.next.is_some()), (4, true));
}

#[test]
fn an_earlier_page_leaves_the_claim_of_a_later_one_and_the_newest_is_found() {
    let (memory, [(key, earlier), (_, later)]) =
        (Memory::default(), [1, 5].map(|at| page(0, at, 512)));
    let (mut rig, slot) = (Rig::open(&memory, small()), Slot { shard: SHARD, key });
    let claim = Record::claim(None, 7, Terms::page(later.state.clone(), 5, 4));
    rig.disk.put_open(slot, &claim);
    file(&mut rig, &[(key, earlier)]);
    drop(rig);
    let mut rig = Rig::open(&memory, small());
    assert_eq!(rig.disk.load()[&SHARD].open, [(key, claim)].into());
    file(&mut rig, &[(key, later.clone())]);
    assert!(rig.disk.load()[&SHARD].open.is_empty());
    assert_eq!(rig.disk.find(slot, 0..=9), Ok(Some(later)));
}

#[test]
fn pages_stop_while_there_is_still_room_to_seal_them() {
    let memory = Memory::default();
    memory.inside().capacity = Some(24 << 20);
    let (mut rig, mut pages) = (Rig::open(&memory, Config { batch_records: 4096, ..small() }), 0);
    while rig.disk.has_room_for_pages() {
        file(&mut rig, &[page(pages, 1, 64 << 10)]);
        pages += 1;
    }
    assert!(pages > 100 && !rig.disk.is_backlogged(), "{pages}");
    rig.seal_below(2);
    assert_eq!((rig.disk.room(), rig.disk.usage().sealed_records), (Room::Ample, pages));
}

#[test]
fn a_batch_that_only_the_odd_bytes_of_its_annexes_fill_closes() {
    // Each weighs 1 alone, and together they weigh 198. A flush that disagreed would recur for ever.
    let records = (0..100).map(|number| record(number, 1));
    let mut rig = Rig::open(&Memory::default(), Config { batch_records: 99, ..small() });
    for (key, settlement) in records {
        rig.disk.settle(Slot { shard: SHARD, key }, &with_state(settlement, Kind::Call, 63));
    }
    rig.disk.commit();
    let mut polls = 0..500;
    rig.until(|disk, _| disk.batches(SHARD, 1).closed.count == 100 || polls.next().is_none())
        .unwrap();
    assert_eq!(rig.disk.batches(SHARD, 1).closed.count, 100);
}
