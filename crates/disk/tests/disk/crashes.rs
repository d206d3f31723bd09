//! The power is cut after every single step that the engine takes, and each step is made to fail.

use std::sync::Arc;

use quietmeter_disk::{Fatal, FileKind, FileName};
use quietmeter_store_core::{Slot, Storage};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use rustix::io::Errno;

use crate::catalogue::cataloguing;
use crate::long::with_long_states;
use crate::memory::{Device, Image, Memory, Step};
use crate::model::{Model, Operation, Summary, summary_of, workload};
use crate::rig::{Rig, SHARD, record, small};

struct Run {
    operations: Vec<Operation>,
    /// The summary after each number of operations.
    summaries: Vec<Summary>,
}

impl Run {
    fn new(seed: u64) -> Self {
        Self::of(workload(seed, 1000))
    }

    fn of(operations: Vec<Operation>) -> Self {
        let mut model = Model::default();
        let mut summaries = vec![model.summary()];
        for operation in &operations {
            model.apply(operation);
            summaries.push(model.summary());
        }
        Self { operations, summaries }
    }

    /// Restarts on the way, so that starting is cut short too.
    fn perform(&self, memory: &Memory) -> anyhow::Result<()> {
        let mut done = 0;
        for life in self.operations.chunks(400) {
            let mut rig = Rig::try_open(Arc::new(memory.clone()), cataloguing())?;
            for group in life.chunks(7) {
                group.iter().for_each(|operation| operation.run(&mut rig.disk));
                rig.sync()?;
                done += group.len();
                memory.inside().steps.push(Step::Confirmed(done));
            }
            rig.rest()?;
            // A disk that is being dropped has nobody to tell of a failure.
            let failing = memory.inside().fail_step.take();
            rig.disk.remove_open(Slot { shard: SHARD, key: record(0, 1).0 });
            rig.sync()?;
            drop(rig);
            memory.inside().fail_step = failing;
        }
        Ok(())
    }

    /// A crash must leave a prefix of the operations, no shorter than `confirmed`, and no damage.
    fn check(&self, image: Image, confirmed: usize) -> Result<(), String> {
        let mut rig = Rig::open(&Memory::holding(image), cataloguing());
        if let Some(why) = rig.disk.salvaged() {
            return Err(format!("a crash was taken for corruption: {why}"));
        }
        let found = summary_of(&mut rig.disk);
        let kept = (confirmed..self.summaries.len()).find(|&count| self.summaries[count] == found);
        let model = Model::after(&self.operations[..kept.ok_or("confirmed writes are gone")?]);
        model.check_records(&mut rig.disk).map_err(|damaged| damaged.to_string())
    }

    fn cut_after_each<'a>(&self, steps: impl Iterator<Item = &'a Step>) -> Result<(), String> {
        Device::cut_after_each(steps, |image, confirmed| self.check(image, confirmed))
    }

    fn steps(&self) -> Vec<Step> {
        let memory = Memory::default();
        self.perform(&memory).unwrap();
        std::mem::take(&mut memory.inside().steps)
    }
}

#[test]
fn a_power_cut_at_any_step_loses_nothing_that_was_confirmed() {
    let run = Run::new(1);
    let steps = run.steps();
    for kind in [FileKind::Log, FileKind::Table, FileKind::Sealed] {
        let removed =
            steps.iter().any(|step| matches!(step, Step::Remove(name) if name.kind == kind));
        assert!(removed, "the run never replaced a {kind:?}");
    }
    run.cut_after_each(steps.iter()).unwrap();
}

#[test]
fn a_power_cut_at_any_step_loses_no_page_or_annex() {
    let run = Run::of(workload(5, 400).into_iter().map(with_long_states).collect());
    run.cut_after_each(run.steps().iter()).unwrap();
}

#[test]
fn the_power_cuts_would_catch_each_kind_of_missing_sync() {
    let run = Run::new(1);
    let steps = run.steps();
    // A log is made as a temporary file. `None` stands for the directory.
    for forgotten in
        [Some(FileKind::Temporary), Some(FileKind::Table), Some(FileKind::Sealed), None]
    {
        let performed = steps.iter().filter(|step| match step {
            Step::Sync(file) => Some(file.kind) != forgotten,
            Step::SyncDirectory => forgotten.is_some(),
            _ => true,
        });
        assert!(run.cut_after_each(performed).is_err(), "{forgotten:?} need never be synced");
    }
}

#[test]
fn a_failed_write_or_sync_is_fatal_and_loses_nothing_that_was_confirmed() {
    let run = Run::new(2);
    let mut rng = ChaCha8Rng::seed_from_u64(2);
    let steps = (0..60).chain((60..600).step_by(7));
    for (failing, errno) in steps.flat_map(|step| [(step, Errno::IO), (step, Errno::NOSPC)]) {
        let memory = Memory::default();
        memory.inside().fail_step = Some(failing);
        memory.inside().fail_with = Some(errno);
        match run.perform(&memory) {
            Err(error) => assert!(error.to_string().contains(&errno.to_string()), "{error}"),
            // Only a merge or a seal may be put off, and only for lack of room.
            Ok(()) => {
                let thread = memory.inside().failed_thread.clone();
                assert_eq!((errno, thread.as_deref()), (Errno::NOSPC, Some("disk-compact")));
            }
        }

        let (mut device, mut confirmed) = (Device::default(), 0);
        for step in &memory.inside().steps {
            device.take(step);
            if let Step::Confirmed(count) = step {
                confirmed = *count;
            }
        }
        run.check(device.after_power_cut(0.0, &mut rng), confirmed).unwrap();
        run.check(memory.image(), confirmed).unwrap();
    }
}

/// The steps that the test above leaves out, because nobody is left to report their failure.
#[test]
fn a_failure_while_closing_loses_nothing_that_was_confirmed() {
    const CONFIRMED: usize = 200;
    let (run, mut rng) = (Run::new(2), ChaCha8Rng::seed_from_u64(3));
    // Closing writes what was never committed, if there is any, and then an empty frame.
    for unconfirmed in [0, 7] {
        for failing in 0.. {
            let memory = Memory::default();
            let mut rig = Rig::open(&memory, small());
            let (first, rest) = run.operations[..CONFIRMED + unconfirmed].split_at(CONFIRMED);
            first.iter().for_each(|operation| operation.run(&mut rig.disk));
            rig.rest().unwrap();
            rig.disk.remove_open(Slot { shard: SHARD, key: record(0, 1).0 });
            rig.sync().unwrap();
            let taken = memory.inside().steps.len();
            memory.inside().fail_step = Some(taken + failing);
            rest.iter().for_each(|operation| operation.run(&mut rig.disk));
            drop(rig);

            let device = Device::after(&memory.inside().steps);
            for luck in [0.0, 0.6, 1.0] {
                run.check(device.after_power_cut(luck, &mut rng), CONFIRMED).unwrap();
            }
            if memory.inside().fail_step.is_some() {
                assert!(unconfirmed == 0 || failing >= 4, "closing took only {failing} steps");
                break;
            }
        }
    }
}

/// Nobody has polled for the flushes and merges that the stop cuts short.
#[test]
fn a_power_cut_or_a_failure_at_any_step_of_a_stop_loses_nothing_that_was_confirmed() {
    const CONFIRMED: usize = 300;
    let run = Run::new(3);
    for failing in 0.. {
        let memory = Memory::default();
        let mut rig = Rig::open(&memory, small());
        for group in run.operations[..CONFIRMED].chunks(30) {
            group.iter().for_each(|operation| operation.run(&mut rig.disk));
            rig.sync().unwrap();
        }
        let taken = memory.inside().steps.len();
        memory.inside().steps.push(Step::Confirmed(CONFIRMED));
        memory.inside().fail_step = Some(taken + failing);
        run.operations[CONFIRMED..][..9].iter().for_each(|operation| operation.run(&mut rig.disk));
        let confirmed = if rig.disk.stop().is_ok() { CONFIRMED + 9 } else { CONFIRMED };

        let steps = std::mem::take(&mut memory.inside().steps);
        let image = Device::after(&steps).after_power_cut(0.0, &mut ChaCha8Rng::seed_from_u64(4));
        run.check(image, confirmed).unwrap();
        if memory.inside().fail_step.is_some() {
            assert!(failing > 10, "stopping took only {failing} steps");
            return run.cut_after_each(steps.iter()).unwrap();
        }
    }
}

#[test]
fn a_half_written_file_that_filled_the_disk_does_not_keep_it_from_opening() {
    let memory = Memory::default();
    Rig::open(&memory, small()).fill(1, 0..100);
    let mut image = memory.image();
    image.insert(FileName { number: 999, kind: FileKind::Table }, vec![1; 1 << 20]);
    let capacity = image.values().map(Vec::len).sum();
    let memory = Memory::holding(image);
    memory.inside().capacity = Some(capacity);
    assert_eq!(Rig::open(&memory, small()).disk.usage().live_records, 100);
}

#[test]
fn nothing_is_confirmed_after_a_failure_even_if_the_device_recovers() {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, small());
    memory.inside().fail_step = Some(0);
    for _ in 0..3 {
        rig.disk.put_progress(SHARD, &Default::default());
        let _: Fatal = rig.sync().unwrap_err();
    }
}
