//! Files that an earlier version wrote, which every later version must open.
//!
//! If this fails, the format has changed: give it a new number, keep reading the old one, and add a
//! directory beside the old one with `cargo test -p quietmeter-disk -- --ignored write_a_fixture`.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use quietmeter_disk::{Config, Directory, Disk, FileKind, FileName, LockedDirectory};
use quietmeter_shardmap::{NodeId, ShardId};
use quietmeter_store_core::{Progress, Pruned, Slot, Storage, Topic};

use crate::long::with_long_states;
use crate::memory::Memory;
use crate::model::{Model, Operation, open_record, read_all, summary_of, totals};
use crate::rig::{self, Rig, record, small};

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// Every kind of operation, on two shards. It draws nothing at random, so that no upgrade changes it.
fn operations(round: u64) -> Vec<Operation> {
    let (shard, other) = (ShardId(round), ShardId(9));
    let slot = |number| Slot { shard, key: record(round * 1000 + number, 1).0 };
    let settlement = |number, epoch| record(round * 1000 + number, epoch).1;
    let copied: Vec<_> = (0..3).map(|number| record(round * 1000 + 500 + number, 2)).collect();
    let cursors = [((NodeId(4), 5), totals(&copied))].into();
    let holes = [(7, totals(&copied))].into();

    let settle = |number, epoch| Operation::Settle(slot(number), settlement(number, epoch));
    let mut operations: Vec<_> = (0..80).map(|number| settle(number, 3)).collect();
    operations.push(Operation::SealBelow(4 + round as u32));
    operations.extend((100..104).map(|number| {
        Operation::PutOpen(slot(number), open_record(settlement(number, 8), number))
    }));
    operations.extend((103..120).map(|number| settle(number, 8)));
    operations.extend([
        Operation::RemoveOpen(slot(102)),
        Operation::Import(shard, copied.clone(), rig::exported(shard, &copied)),
        Operation::PutProgress(shard, Progress { whole_since: Some(6), cursors, holes }),
        settle(200, 1),
        Operation::Prune(shard, Pruned { below: 2, totals: [(1, totals(&copied))].into() }),
        settle(201, 7),
        Operation::Discard(shard, 7),
        Operation::Settle(Slot { shard: other, ..slot(202) }, settlement(202, 8)),
        Operation::DropShard(other),
    ]);
    operations
}

fn written_in(format: u8) -> Vec<Operation> {
    let operations = [0, 1].into_iter().flat_map(operations);
    operations.map(|it| if format < 4 { it } else { with_long_states(it) }).collect()
}

#[test]
#[ignore = "run by hand when the format changes"]
fn write_a_fixture() {
    let directory = Arc::new(LockedDirectory::open(&fixtures().join("new")).unwrap());
    assert_eq!(directory.list().unwrap(), []);
    let mut rig = Rig::try_open(directory, Config::new("")).unwrap();
    // The second round's sealing puts the first round in tables and in the log's snapshot.
    for operation in written_in(u8::MAX) {
        operation.run(&mut rig.disk);
        rig.rest().unwrap();
    }
}

fn copy_of(fixture: &str) -> Memory {
    let read = |file: std::fs::DirEntry| {
        let name = FileName::parse(file.file_name().to_str().unwrap()).unwrap();
        (name, std::fs::read(file.path()).unwrap())
    };
    let files = fixtures().join(fixture).read_dir().unwrap().map(Result::unwrap);
    let memory = Memory::holding(files.map(read).collect());
    for kind in [FileKind::Log, FileKind::Table, FileKind::Sealed] {
        assert!(!memory.files(kind).is_empty(), "no {kind:?} in {fixture}");
    }
    memory
}

fn open(memory: &Memory) -> Rig {
    let mut rig = Rig::open(memory, small());
    assert_eq!((rig.disk.take_damage(), rig.disk.salvaged()), (vec![], None));
    rig
}

/// Checks a copy of a node of `quietmeter dev --epoch 8s` against the count and charge of that
/// cluster's audit, as the release left it and once this one has written to it.
fn opens_whole(release: &str, audited: (u64, u128), check: impl Fn(&Disk)) {
    let memory = copy_of(release);
    for _ in 0..2 {
        let (mut rig, mut all) = (open(&memory), Vec::new());
        let (saved, by_epoch) = summary_of(&mut rig.disk);
        for ((shard, epoch), filed) in by_epoch {
            let records = read_all(&mut rig.disk, shard, epoch, 0..filed.count, 100).unwrap();
            for (key, settlement) in records.iter().cloned() {
                assert_eq!(rig.disk.find(Slot { shard, key }, 0..=99), Ok(Some(settlement)));
            }
            all.extend(records);
        }
        let spends = totals(&all).of_spends();
        assert_eq!((spends.count, spends.charged), audited);
        assert!(saved.values().all(|saved| saved.progress.whole_since.is_some()));
        check(&rig.disk);
        rig.disk.stop().unwrap();
    }
}

#[test]
fn a_node_that_version_0_2_0_ran_opens_whole() {
    opens_whole("0.2.0", (38, 2_508_000), |disk| assert!(disk.notes().is_empty()));
}

#[test]
fn a_node_that_version_0_3_0_ran_opens_whole_with_its_views_and_its_clean_stop() {
    let views = (0..12).map(|shard| Topic::View(ShardId(shard)));
    let topics: Vec<Topic> =
        [Topic::Cluster].into_iter().chain(views).chain([Topic::Stop]).collect();
    opens_whole("0.3.0", (30, 2_730_000), |disk| assert!(disk.notes().keys().eq(&topics)));
}

#[test]
fn a_node_that_version_0_3_1_ran_opens_whole() {
    opens_whole("0.3.1", (20, 1_274_000), |disk| assert!(disk.notes().contains_key(&Topic::Stop)));
}

/// Its wallet paid by notes, so it holds pages too.
#[test]
fn a_node_that_version_0_4_0_ran_opens_whole() {
    opens_whole("0.4.0", (15, 644_250), |disk| assert!(disk.notes().contains_key(&Topic::Stop)));
}

#[test]
fn every_format_so_far_still_opens() {
    for format in 1..=5 {
        let model = Model::after(&written_in(format));
        let mut rig = open(&copy_of(&format!("format-{format}")));
        assert_eq!(summary_of(&mut rig.disk), model.summary());
        model.check_records(&mut rig.disk).unwrap();
    }
}
