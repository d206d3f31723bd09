//! What a repair replaces is kept until the repair has finished, in case it was the last copy.

use quietmeter_disk::{FileKind, FileName};
use quietmeter_store_core::Storage;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::memory::{Device, Image, Memory};
use crate::model::totals;
use crate::rig::{self, Rig, SHARD, record, small};

/// Epoch 1 has records in a sealed file, in a table and in the log. Epoch 0 is sealed too.
fn filled(memory: &Memory) -> Rig {
    let mut rig = Rig::open(memory, small());
    rig.fill(0, 1000..1200);
    rig.fill(1, 0..200);
    rig.seal_below(2);
    rig.fill(1, 200..300);
    rig.fill(1, 300..305);
    rig
}

fn assert_holds_epoch_one(image: Image) {
    Rig::open(&Memory::holding(image), small()).assert_holds(1, 0..305);
}

/// The files that are set aside, under their old names.
fn put_back(image: Image) -> Image {
    let old_name = |name: FileName| FileName::parse(name.to_string().strip_suffix(".aside")?);
    image.into_iter().filter_map(|(name, bytes)| Some((old_name(name)?, bytes))).collect()
}

fn spoil_snapshot(memory: &Memory) -> Memory {
    let mut image = memory.image();
    let logs = image.iter_mut().filter(|(name, _)| name.kind == FileKind::Log);
    logs.for_each(|(_, bytes)| bytes[21] ^= 1);
    Memory::holding(image)
}

#[test]
fn a_discarded_epoch_outlasts_power_cuts_and_restarts_until_the_repair() {
    let memory = Memory::default();
    let mut rig = filled(&memory);
    let (before, from) = (memory.image(), memory.inside().steps.len());
    let last_sealed = memory
        .files(FileKind::Sealed)
        .into_iter()
        .find(|(_, bytes)| *bytes == rig.disk.export(SHARD, 1, 0, usize::MAX).unwrap());
    let (sealed, table) = (last_sealed.unwrap(), memory.files(FileKind::Table).remove(0));
    rig.disk.discard(SHARD, 1);
    rig.rest().unwrap();
    drop(rig);
    let mut rig = Rig::open(&memory, small());
    rig.rest().unwrap();
    assert!(memory.files(FileKind::Table).is_empty());

    let (mut device, mut rng) = (Device::default(), ChaCha8Rng::seed_from_u64(6));
    for (index, step) in memory.inside().steps.iter().enumerate() {
        device.take(step);
        for luck in [0.0, 0.3, 0.6, 0.6, 1.0].into_iter().filter(|_| index >= from) {
            let image = device.after_power_cut(luck, &mut rng);
            for (name, bytes) in [&sealed, &table] {
                assert!(image.values().any(|kept| kept == bytes), "{name} at step {index}");
            }
        }
    }
    // The log that was kept went on to record the discard. Up to there it has every record.
    let mut kept = put_back(memory.image());
    let (name, log) = kept.iter_mut().find(|(name, _)| name.kind == FileKind::Log).unwrap();
    let written = before[name].iter().rposition(|&byte| byte != 0).unwrap();
    log[written + 1..].fill(0);
    assert_holds_epoch_one(kept);

    assert_eq!(rig.disk.usage().files_aside, 3);
    rig.disk.repaired();
    rig.rest().unwrap();
    assert!(put_back(memory.image()).is_empty());
}

#[test]
fn a_blank_start_keeps_every_file_as_it_was_found() {
    let memory = Memory::default();
    drop(filled(&memory));
    let mut no_log = memory.image();
    no_log.retain(|name, _| name.kind != FileKind::Log);
    for memory in [spoil_snapshot(&memory), Memory::holding(no_log)] {
        let found = memory.image();
        for _ in 0..2 {
            assert_eq!(Rig::open(&memory, small()).disk.filed(SHARD), []);
            assert!(put_back(memory.image()) == found);
        }
    }
}

#[test]
fn a_sealed_file_goes_early_only_once_the_same_bytes_have_come_from_a_peer() {
    let memory = Memory::default();
    drop(filled(&memory));
    let memory = spoil_snapshot(&memory);
    let mut rig = Rig::open(&memory, small());
    // The peer has all of epoch 1, and lacks one record of epoch 0.
    for (epoch, numbers, left) in [(0, 1000..1199, 2), (1, 0..200, 1)] {
        let records: Vec<_> = numbers.map(|number| record(number, epoch)).collect();
        rig::import(&mut rig.disk, SHARD, epoch, &rig::exported(SHARD, &records));
        assert!(rig.disk.finish_import(SHARD, epoch, totals(&records)));
        rig.rest().unwrap();
        assert_eq!(memory.files(FileKind::SealedAside).len(), left);
    }
}

#[test]
fn new_damage_calls_off_a_deletion_that_has_not_happened_yet() {
    let memory = Memory::default();
    let mut rig = filled(&memory);
    rig.disk.discard(SHARD, 0);
    rig.disk.repaired();
    rig.disk.discard(SHARD, 1);
    rig.rest().unwrap();
    assert_eq!(memory.files(FileKind::SealedAside).len(), 2);
}

#[test]
fn a_discard_that_cannot_keep_its_files_never_reaches_the_disk() {
    let memory = Memory::default();
    let mut rig = filled(&memory);
    memory.inside().refuse_to_link = true;
    rig.disk.discard(SHARD, 1);
    rig.sync().unwrap_err();
    drop(rig);
    assert_holds_epoch_one(memory.image());
}

#[test]
fn a_repair_that_never_finishes_keeps_the_first_files_and_only_so_many() {
    let memory = Memory::default();
    filled(&memory).disk.discard(SHARD, 1);
    let (first, mut counts) = (put_back(memory.image()), Vec::new());
    for life in 0..40 {
        let mut rig = Rig::open(&memory, small());
        for round in 0..3 {
            let from = 10_000 + life * 1000 + round * 100;
            rig.fill(1, from..from + 50);
            rig.disk.discard(SHARD, 1);
        }
        counts.push(rig.disk.usage().files_aside);
    }
    assert!(counts[0] == 5 && counts[35] == counts[39], "{counts:?}");
    let kept = put_back(memory.image());
    assert!(first.iter().all(|(name, bytes)| kept[name] == *bytes));
}
