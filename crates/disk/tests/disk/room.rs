//! A disk that fills up: merges and seals wait, the log keeps its room, and nothing is fatal.

use quietmeter_disk::{Config, Room};

use crate::memory::Memory;
use crate::rig::{Rig, small};

const IN_A_TABLE: u64 = 20_000;

fn large() -> Config {
    Config { batch_records: IN_A_TABLE / 2, log_bytes: 1 << 30, ..small() }
}

/// Writes `tables` tables, on a disk that has 32% free once there are five and a merge is due.
fn filled(hides_capacity: bool, tables: u64) -> (Memory, Rig) {
    let memory = Memory::default();
    memory.inside().capacity = Some((5 * IN_A_TABLE * 77 + (256 << 10)) as usize * 100 / 68);
    memory.inside().hides_capacity = hides_capacity;
    let mut rig = Rig::open(&memory, large());
    (0..tables).for_each(|table| rig.fill(1, table * IN_A_TABLE..(table + 1) * IN_A_TABLE));
    (memory, rig)
}

#[test]
fn a_merge_that_lacks_room_waits_for_it_across_restarts() {
    for hides_capacity in [false, true] {
        let (memory, mut rig) = filled(hides_capacity, 5);
        for _ in 0..2 {
            assert_eq!((rig.disk.room(), rig.disk.usage().most_tables), (Room::Tight, 5));
            assert!(!rig.disk.is_backlogged());
            drop(rig);
            rig = Rig::open(&memory, large());
            rig.rest().unwrap();
        }
        memory.inside().capacity = None;
        rig.until(|disk, _| disk.usage().most_tables == 2 && disk.room() == Room::Ample).unwrap();
        rig.assert_holds(1, 0..5 * IN_A_TABLE);
    }
}

#[test]
fn a_seal_that_lacks_room_waits_for_it() {
    for hides_capacity in [false, true] {
        let (memory, mut rig) = filled(hides_capacity, 5);
        rig.seal_below(2);
        assert_eq!((rig.disk.room(), rig.disk.usage().sealed_records), (Room::Tight, 0));
        memory.inside().capacity = None;
        rig.until(|disk, _| disk.usage().sealed_records == 5 * IN_A_TABLE).unwrap();
        rig.assert_holds(1, 0..5 * IN_A_TABLE);
    }
}

#[test]
fn a_job_gives_way_when_something_else_takes_the_room() {
    let memory = Memory::default();
    let mut rig = Rig::open(&memory, Config { background_bytes_per_second: 2 << 20, ..large() });
    rig.fill(1, 0..IN_A_TABLE);
    rig.disk.seal_below(2);
    rig.until(|disk, _| disk.next_poll().is_none()).unwrap();
    assert!(rig.disk.room() == Room::Ample && !rig.disk.is_idle(), "the seal has not begun");
    // The seal would fit, and leave less than the log's share.
    memory.inside().capacity = Some(memory.used() + (2 << 20));
    rig.rest().unwrap();
    assert_eq!((rig.disk.room(), rig.disk.usage().sealed_records), (Room::Tight, 0));
}

#[test]
fn claims_and_then_copies_stop_while_there_is_still_room_to_restart() {
    let (memory, mut levels) = (Memory::default(), vec![Room::Ample]);
    memory.inside().capacity = Some(24 << 20);
    let (mut rig, mut records) = (Rig::open(&memory, large()), 0);
    while rig.disk.room() < Room::Spent {
        rig.fill(1, records..records + 1000);
        records += 1000;
        // Batches close at random sizes, so a merge may not come due in time. A seal this large cannot fit.
        if memory.used() > 14 << 20 {
            rig.seal_below(2);
        }
        levels.push(rig.disk.room().max(levels[levels.len() - 1]));
        assert_eq!(rig.disk.is_backlogged(), rig.disk.room() >= Room::Short);
    }
    levels.dedup();
    assert_eq!(levels, [Room::Ample, Room::Tight, Room::Short, Room::Spent]);
    assert!(memory.used() > 18 << 20, "only {} bytes were of use", memory.used());
    drop(rig);
    Rig::open(&memory, large()).assert_holds(1, (0..records).step_by(97));
}
