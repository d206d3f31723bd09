//! Flipped bits, files cut short and files gone: always reported, and never a wrong answer.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_disk::{Config, FileKind, LockedDirectory, OpenError};
use quietmeter_store_core::{Damaged, Progress, Slot, Storage, Topic};
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use crate::memory::{Image, Memory};
use crate::model::{Model, Operation, summary_of, totals, workload};
use crate::rig::{self, Rig, SHARD, record, small};

fn scrubbing() -> Config {
    Config { scrub_interval: Duration::from_millis(5), ..small() }
}

/// A closed disk with many frames in its log, tables and sealed files.
fn used_disk() -> (Image, Vec<Operation>) {
    let (memory, operations) = (Memory::default(), workload(3, 800));
    for (life, config) in operations.chunks(760).zip([small(), Config::new("")]) {
        let mut rig = Rig::open(&memory, config);
        for group in life.chunks(4) {
            group.iter().for_each(|operation| operation.run(&mut rig.disk));
            rig.rest().unwrap();
        }
    }
    (memory.image(), operations)
}

/// Changes a part of a file that is in use, and not the zeros at the end of a log.
fn spoil(image: &mut Image, kind: FileKind, rng: &mut ChaCha8Rng) {
    let name = *image.keys().filter(|name| name.kind == kind).choose(rng).unwrap();
    let bytes = image.get_mut(&name).unwrap();
    let at = rng.random_range(0..=bytes.iter().rposition(|&byte| byte != 0).unwrap());
    match rng.random_range(0..10) {
        0 => drop(image.remove(&name)),
        1..3 => bytes.truncate(at),
        3 => bytes[at / 512 * 512..][..512].fill(0xaa),
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
}

#[test]
fn a_damaged_log_leaves_an_older_disk_that_is_no_source() {
    let (image, operations) = used_disk();
    let whole = Model::after(&operations);
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let (mut salvaged, mut kept_records, mut silent) = (0, 0, 0);
    for _ in 0..300 {
        let mut image = image.clone();
        spoil(&mut image, FileKind::Log, &mut rng);
        let last_frames_lost = image.values().any(|bytes| looks_torn(bytes));
        let memory = Memory::holding(image);
        let mut rig = Rig::open(&memory, small());
        let (saved, by_epoch) = summary_of(&mut rig.disk);
        if rig.disk.salvaged().is_none() {
            let intact = (saved, by_epoch) == whole.summary();
            assert!(intact || last_frames_lost, "writes were lost without a word");
            silent += usize::from(!intact);
            continue;
        }
        salvaged += 1;
        kept_records += usize::from(!by_epoch.is_empty());
        let same_epochs =
            |count: &usize| Model::after(&operations[..*count]).summary().1 == by_epoch;
        let kept = (760..=800).chain([0]).find(same_epochs).expect("a prefix is kept");
        Model::after(&operations[..kept]).check_records(&mut rig.disk).unwrap();

        drop(rig);
        let reopened = Rig::open(&memory, small()).disk.load();
        assert!(reopened.values().all(|saved| saved.progress == Progress::default()));
    }
    assert!(
        salvaged > 250 && kept_records > 50,
        "{salvaged} salvaged, {kept_records} kept, {silent} torn"
    );
}

#[test]
fn wherever_its_frames_end_a_log_shows_a_cut_or_the_loss_of_any_sector_but_the_last() {
    for padding in 0..520 {
        let memory = Memory::default();
        let mut rig = Rig::open(&memory, small());
        rig.disk.put_note(Topic::Cluster, Some(vec![1; 600 + padding]));
        drop(rig);
        let (name, mut log) = memory.files(FileKind::Log).remove(0);
        let last_sector = log.iter().rposition(|&byte| byte != 0).unwrap() / 512 * 512;
        let cut = log[..padding].to_vec();
        log[last_sector - 512..last_sector].fill(0xaa);
        for log in [cut, log] {
            let rig = Rig::open(&Memory::holding([(name, log)].into()), small());
            assert!(rig.disk.salvaged().is_some(), "with {padding} more bytes");
        }
    }
}

/// The last written sector was overwritten whole, which is just what a torn write leaves.
fn looks_torn(log: &[u8]) -> bool {
    log.iter().rposition(|&byte| byte != 0).is_some_and(|last| log[..=last].ends_with(&[0xaa; 512]))
}

#[test]
fn a_damaged_table_or_sealed_file_is_reported_by_reads_and_by_scrubbing() {
    let (image, operations) = used_disk();
    let model = Model::after(&operations);
    let mut rng = ChaCha8Rng::seed_from_u64(5);
    let mut reported = 0;
    for kind in [FileKind::Table, FileKind::Sealed].repeat(100) {
        let mut image = image.clone();
        spoil(&mut image, kind, &mut rng);
        let mut rig = Rig::open(&Memory::holding(image), scrubbing());
        assert_eq!(summary_of(&mut rig.disk), model.summary());
        // A table can outlive some of its sections, and damage to those harms nothing.
        if let Err(damaged) = model.check_records(&mut rig.disk) {
            rig.until(|disk, _| disk.take_damage().contains(&damaged)).unwrap();
            reported += 1;
        } else {
            assert_eq!(kind, FileKind::Table);
        }
    }
    assert!(reported > 150, "{reported}");
}

#[test]
fn scrubbing_finds_a_flipped_bit_and_a_peers_file_repairs_it() {
    let records: Vec<_> = (0..5000).map(|number| record(number, 1)).collect();
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, scrubbing());
    rig.fill(1, 0..5000);
    rig.seal_below(2);
    let (name, good) = memory.files(FileKind::Sealed).remove(0);
    memory.flip_bit(name, 1_000_003);

    let damaged = Damaged { shard: SHARD, epoch: 1 };
    rig.until(|disk, _| disk.take_damage() == [damaged]).unwrap();
    assert_eq!(rig.disk.export(SHARD, 1, 0, usize::MAX), Err(damaged));

    rig.disk.discard(SHARD, 1);
    rig::import(&mut rig.disk, SHARD, 1, &rig::exported(SHARD, &records));
    assert!(rig.disk.finish_import(SHARD, 1, totals(&records)));
    rig.rest().unwrap();
    assert_eq!(rig.disk.take_damage(), []);
    let files = memory.files(FileKind::Sealed);
    assert!(files.len() == 1 && files[0].1 == good);
}

#[test]
fn a_merge_does_not_lose_or_launder_a_damaged_section() {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    rig.fill(1, 0..50);
    memory.flip_bit(memory.files(FileKind::Table)[0].0, 80);
    (1..12).for_each(|round| rig.fill(1, round * 50..(round + 1) * 50));
    rig.seal_below(2);

    let damaged = Damaged { shard: SHARD, epoch: 1 };
    assert_eq!(rig.disk.take_damage(), [damaged]);
    for (number, (key, settlement)) in (0..600).map(|number| (number, record(number, 1))) {
        let expected = if number < 50 { Err(damaged) } else { Ok(Some(settlement)) };
        assert_eq!(rig.disk.find(Slot { shard: SHARD, key }, 1..=1), expected);
    }
}

#[test]
fn running_out_of_file_handles_discards_nothing() {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    rig.fill(1, 0..100);
    rig.seal_below(2);
    let (key, settlement) = record(5, 1);
    let slot = Slot { shard: SHARD, key };

    memory.inside().refuse_to_open = Some(Errno::MFILE);
    let damaged = rig.disk.find(slot, 1..=1).unwrap_err();
    rig.disk.discard(damaged.shard, damaged.epoch);
    rig.sync().unwrap_err();
    drop(rig);
    assert!(matches!(Rig::try_open(Arc::new(memory.clone()), small()), Err(OpenError::Io(_))));

    memory.inside().refuse_to_open = None;
    assert_eq!(Rig::open(&memory, small()).disk.find(slot, 1..=1), Ok(Some(settlement)));
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let (mut image, _) = used_disk();
    let log = image.iter_mut().find(|(name, _)| name.kind == FileKind::Log).unwrap().1;
    log[7] += 1;
    let checksum = crc32fast::hash(&log[..16]);
    log[16..20].copy_from_slice(&checksum.to_le_bytes());
    let memory = Memory::holding(image.clone());
    let refusal = Rig::try_open(Arc::new(memory.clone()), small()).err().unwrap();
    assert!(matches!(refusal, OpenError::Format { found: 6, .. }), "{refusal}");
    assert!(memory.image() == image);
}

#[test]
fn a_directory_has_one_user_and_keeps_files_that_are_not_the_engines() {
    let scratch = tempfile::tempdir().unwrap();
    let path = scratch.path().join("made/on/demand");
    let open = || Rig::try_open(Arc::new(LockedDirectory::open(&path)?), small());
    let first = open().unwrap();
    assert!(matches!(open(), Err(OpenError::InUse)));
    std::fs::write(path.join("1.log"), "an operator's notes").unwrap();
    drop(first);
    assert_eq!(open().unwrap().disk.salvaged(), None);
    assert!(path.join("1.log").exists());
}
