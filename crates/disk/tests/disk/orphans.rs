//! A log that has lost its last frames no longer names the files that they made.

use quietmeter_disk::{FileKind, FileName};
use quietmeter_store_core::{Damaged, Storage};

use crate::memory::{Image, Memory};
use crate::model::totals;
use crate::rig::{self, Rig, SHARD, record, small};

/// The directory with each possible loss of up to 300 bytes from the end of its log, as zeros and as
/// a shorter file.
fn with_log_end_lost(image: &Image) -> impl Iterator<Item = Image> {
    let (name, log) = image.iter().find(|(name, _)| name.kind == FileKind::Log).unwrap();
    let used = log.iter().rposition(|&byte| byte != 0).unwrap();
    (used.saturating_sub(300)..=used).step_by(3).flat_map(move |end| {
        [end, log.len()].map(|length| {
            let mut cut = log[..end].to_vec();
            cut.resize(length, 0);
            image.clone().into_iter().chain([(*name, cut)]).collect()
        })
    })
}

fn assert_keeps_every(kind: FileKind, image: &Image) {
    for damaged in with_log_end_lost(image) {
        let memory = Memory::holding(damaged);
        for _ in 0..2 {
            Rig::open(&memory, small()).rest().unwrap();
        }
        let left = memory.image();
        for (name, bytes) in image.iter().filter(|(name, _)| name.kind == kind) {
            assert!(left.values().any(|kept| kept == bytes), "{name} was deleted");
        }
    }
}

fn just_sealed() -> Image {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    rig.fill(1, 0..300);
    rig.seal_below(2);
    drop(rig);
    memory.image()
}

#[test]
fn a_sealed_file_that_replaced_its_tables_is_kept_and_served_again() {
    let image = just_sealed();
    assert_keeps_every(FileKind::Sealed, &image);
    for damaged in with_log_end_lost(&image) {
        let mut rig = Rig::open(&Memory::holding(damaged), small());
        // Without its snapshot a log names nothing, and the node starts blank.
        if !rig.disk.filed(SHARD).is_empty() {
            assert_eq!(rig.disk.take_damage(), []);
            rig.assert_holds(1, 0..300);
        }
    }
}

#[test]
fn a_sealed_file_with_other_records_is_not_taken_for_the_lost_one() {
    let others: Vec<_> = (1..301).map(|number| record(number, 1)).collect();
    let memory = Memory::default();
    Rig::open(&memory, small()).fill(1, 0..300);
    let mut image = memory.image();
    image.retain(|name, _| name.kind != FileKind::Table);
    image.insert(FileName { number: 99, kind: FileKind::Sealed }, rig::exported(SHARD, &others));
    let mut rig = Rig::open(&Memory::holding(image), small());
    assert_eq!(rig.disk.take_damage(), [Damaged { shard: SHARD, epoch: 1 }]);
    assert_eq!(rig.disk.usage().files_aside, 1);
}

#[test]
fn a_merged_table_and_an_imported_file_are_kept_too() {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    (0..5).for_each(|round| rig.fill(1, round * 100..(round + 1) * 100));
    assert_eq!(rig.disk.usage().most_tables, 2);
    assert_keeps_every(FileKind::Table, &memory.image());

    let records: Vec<_> = (1000..1300).map(|number| record(number, 0)).collect();
    rig::import(&mut rig.disk, SHARD, 0, &rig::exported(SHARD, &records));
    assert!(rig.disk.finish_import(SHARD, 0, totals(&records)));
    drop(rig);
    assert_keeps_every(FileKind::Sealed, &memory.image());
}

#[test]
fn half_a_sealed_file_is_deleted_at_once() {
    let mut image = just_sealed();
    let whole = image.iter().find(|(name, _)| name.kind == FileKind::Sealed).unwrap().1;
    image.insert(FileName { number: 99, kind: FileKind::Sealed }, whole[..8192].to_vec());
    let memory = Memory::holding(image);
    drop(Rig::open(&memory, small()));
    assert_eq!(memory.image().len(), 2, "only the log and the whole file are left");
}
