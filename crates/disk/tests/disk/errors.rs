//! Errors of the device: a failed read is not believed at once, and a failed sync is never forgotten.

use std::sync::Arc;
use std::time::Duration;

use quietmeter_disk::{Config, FileKind};
use quietmeter_store_core::Storage;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use crate::memory::{Device, Inside, Memory};
use crate::model::{summary_of, totals, workload};
use crate::rig::{self, Rig, SHARD, record, small};

const HICCUPS: [fn(&mut Inside); 2] =
    [|inside| inside.failing_reads = 2, |inside| inside.garbled_reads = 1];

/// Epoch 1 is sealed. Epoch 2 has a closed batch, an open one, and settlements in the log.
fn filled(memory: &Memory, config: Config) -> Rig {
    let mut rig = Rig::open(memory, config);
    rig.fill(1, 0..100);
    rig.fill(2, 100..200);
    rig.fill(2, 200..205);
    rig.seal_below(2);
    rig.fill(2, 205..210);
    rig
}

#[test]
fn a_read_that_fails_once_costs_no_record() {
    for hiccup in HICCUPS {
        let memory = Memory::default();
        let mut rig = filled(&memory, small());
        for (epoch, number) in [(1, 5), (2, 105)] {
            hiccup(&mut memory.inside());
            rig.assert_holds(epoch, [number]);
        }
        hiccup(&mut memory.inside());
        assert!(rig.disk.export(SHARD, 1, 0, 100).is_ok());
        hiccup(&mut memory.inside());
        rig.seal_below(3);
        assert_eq!((rig.disk.take_damage(), rig.disk.usage().sealed_records), (vec![], 210));
    }
}

#[test]
fn nor_does_it_in_a_start_or_a_scrub() {
    for hiccup in HICCUPS {
        let memory = Memory::default();
        drop(filled(&memory, small()));
        hiccup(&mut memory.inside());
        let mut rig = Rig::open(&memory, Config { scrub_interval: Duration::ZERO, ..small() });
        hiccup(&mut memory.inside());
        let reads = memory.inside().reads;
        rig.until(|_, _| memory.inside().reads > reads + 20).unwrap();
        assert_eq!((rig.disk.take_damage(), rig.disk.salvaged()), (vec![], None));
        rig.assert_holds(2, 100..210);
    }
}

#[test]
fn a_read_that_keeps_failing_is_damage() {
    let memory = Memory::default();
    let mut rig = filled(&memory, small());
    memory.inside().failing_reads = u32::MAX;
    assert!(rig.disk.export(SHARD, 1, 0, 100).is_err());
    rig.sync().unwrap();
}

#[test]
fn an_import_whose_first_sync_failed_never_counts_even_after_a_restart() {
    let records: Vec<_> = (0..40).map(|number| record(number, 1)).collect();
    let (file, memory) = (rig::exported(SHARD, &records), Memory::default());
    let mut rig = Rig::open(&memory, small());
    memory.inside().fail_sync = Some(FileKind::Sealed);
    rig.disk.import(SHARD, 1, 0, &file);
    // The background thread takes the error, and the node has not polled yet.
    while memory.inside().fail_sync.is_some() {
        std::thread::yield_now();
    }
    assert!(rig.disk.finish_import(SHARD, 1, totals(&records)));
    drop(rig);
    assert_eq!(Rig::open(&memory, small()).disk.filed(SHARD), []);
}

/// The cache still shows what a failed sync dropped, so a start must not lean on it.
#[test]
fn all_that_a_start_shows_after_any_failure_survives_a_power_cut() {
    let (operations, mut rng) = (workload(4, 400), ChaCha8Rng::seed_from_u64(4));
    for failing in 0.. {
        let memory = Memory::default();
        let mut rig = Rig::open(&memory, small());
        let first = memory.inside().steps.len();
        memory.inside().fail_step = Some(first + failing);
        memory.inside().fail_with = Some(Errno::IO);
        let outcome = operations.chunks(40).try_for_each(|group| {
            group.iter().for_each(|operation| operation.run(&mut rig.disk));
            rig.rest()
        });
        drop(rig);
        if outcome.is_ok() {
            assert!(failing > 100, "the run took only {failing} steps");
            return;
        }
        let mut restarted = Rig::try_open(Arc::new(memory.clone()), small()).unwrap();
        let shown = summary_of(&mut restarted.disk);
        drop(restarted);
        let image = Device::after(&memory.inside().steps).after_power_cut(0.0, &mut rng);
        let mut rig = Rig::open(&Memory::holding(image), small());
        assert_eq!((summary_of(&mut rig.disk), rig.disk.salvaged()), (shown.clone(), None));
        for (&(shard, epoch), all) in &shown.1 {
            let portion = rig.disk.read(shard, epoch, 0..all.count, None, 10_000).unwrap();
            assert_eq!(totals(&portion.settlements), *all, "after step {failing}");
        }
    }
}
