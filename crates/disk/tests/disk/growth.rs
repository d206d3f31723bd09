//! A log long enough to grow between syncs. The other tests replace theirs well before that.

use std::time::{Duration, Instant};

use quietmeter_disk::{Config, FileKind};
use quietmeter_store_core::{Slot, Storage};

use crate::memory::{Device, Image, Memory, Step};
use crate::rig::{Rig, SHARD, record, small};

const RECORDS: usize = 8_000;
const IN_A_SYNC: usize = 100;

fn long() -> Config {
    Config { log_bytes: 1 << 30, batch_records: 1 << 30, ..small() }
}

/// An append that grows the log writes its frame before it syncs.
fn growths(steps: &[Step]) -> usize {
    let is_growth = |pair: &&[Step]| match pair {
        [Step::Write(.., bytes), Step::Sync(_)] => bytes.iter().all(|byte| *byte == 0),
        _ => false,
    };
    let engines = steps.iter().filter(|step| !matches!(step, Step::Confirmed(_)));
    engines.cloned().collect::<Vec<_>>().windows(2).filter(is_growth).count()
}

fn grown() -> Memory {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, long());
    for number in 1..=RECORDS {
        let (key, settlement) = record(number as u64, 1);
        rig.disk.settle(Slot { shard: SHARD, key }, &settlement);
        if number.is_multiple_of(IN_A_SYNC) {
            rig.sync().unwrap();
            memory.inside().steps.push(Step::Confirmed(number));
        }
        // Left to a race, appends might do all the growing. The log is short of room here, once.
        let deadline = Instant::now() + Duration::from_secs(120);
        while number == 1_200 && growths(&memory.inside().steps) == 0 {
            assert!(Instant::now() < deadline, "the log never grew between syncs");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
    memory
}

/// How many records the disk holds, or `None` if it knows that it is damaged.
fn held(image: Image) -> Option<usize> {
    let rig = Rig::open(&Memory::holding(image), long());
    let count = rig.disk.filed(SHARD).iter().map(|(_, filed)| filed.all.count as usize).sum();
    rig.disk.salvaged().is_none().then_some(count)
}

#[test]
fn a_power_cut_while_the_log_grows_loses_nothing_that_was_confirmed() {
    let steps = std::mem::take(&mut grown().inside().steps);
    let check = |image, confirmed| match held(image) {
        held if held >= Some(confirmed) => Ok(()),
        held => Err(format!("it holds {held:?}")),
    };
    Device::cut_after_each(steps.iter(), check).unwrap();
}

#[test]
fn a_grown_log_that_is_cut_short_or_has_a_hole_is_known_to_be_damaged() {
    let image = grown().image();
    let (name, log) = image.iter().find(|(name, _)| name.kind == FileKind::Log).unwrap();
    let used = log.iter().rposition(|byte| *byte != 0).unwrap();
    assert_eq!(held(image.clone()), Some(RECORDS));
    for at in (0..used - 100).step_by(4_999) {
        let (mut cut, mut flipped) = (image.clone(), image.clone());
        cut.get_mut(name).unwrap().truncate(at);
        flipped.get_mut(name).unwrap()[at] ^= 1;
        assert_eq!((held(cut), held(flipped)), (None, None), "at byte {at}");
    }
}
