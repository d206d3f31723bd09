//! The file under power cuts, failed writes and syncs, and damage.

use std::fs;
use std::io::ErrorKind;

use openraft::{EntryPayload, LogIdOptionExt};
use quietmeter_credit::tree::Leaf;
use quietmeter_ledger_core::deposit::Payment;
use quietmeter_ledger_core::state::{Change, Leaves, Offer};
use quietmeter_protocol::{Commitment, Element, Money};
use rand::prelude::*;

use super::simulated::{Simulated, unstarted};
use super::*;
use crate::limits::SLOW_SYNC;
use crate::raft::{Entry, LeaderId, apply};

const PER_ENTRY: u64 = 5;

fn deposit(number: u64) -> (Offer, Option<Payment>) {
    let commitment = Commitment(Element::from(number));
    let leaf = Leaf { commitment, amount: Money::from_nanos(number + 1).unwrap() };
    (Offer { leaf, opened: 1 }, number.is_multiple_of(3).then(|| Payment::new(&commitment, "paid")))
}

fn entry(index: u64) -> Entry {
    let change =
        Change::deposit((index * PER_ENTRY..(index + 1) * PER_ENTRY).map(deposit).collect());
    let log_id = LogId::new(LeaderId { term: 1, node_id: 1 }, index);
    Entry { log_id, payload: EntryPayload::Normal(change) }
}

fn started() -> (Simulated, Disk) {
    let device = Simulated::default();
    let disk = device.open().unwrap();
    disk.write_now(true, |disk| disk.put(&unstarted())).unwrap();
    (device, disk)
}

/// One write as Raft makes them. `logged` counts the entries that the node has acknowledged.
fn work(disk: &Disk, logged: &mut u64, random: &mut StdRng) -> io::Result<()> {
    let mut applied = disk.read_now(Reading::get::<Applied>)?.unwrap();
    match (random.random_range(0..5), applied.last) {
        (0 | 1, _) => {
            let entries = disk.read_now(|disk| disk.entries(applied.last.next_index()..))?;
            disk.write_now(false, |disk| apply(disk, &mut applied, entries).map(drop))
        }
        (2, Some(last)) => disk.write_now(true, |disk| {
            disk.put(&Purged(Some(last)))?;
            disk.remove_entries(..=last.index)
        }),
        _ => disk.write_now(true, |disk| disk.append(&[entry(*logged)])).map(|()| *logged += 1),
    }
}

/// How many entries the state and the log hold between them. Panics if any is wrong.
fn entries_held(disk: &Reading) -> io::Result<u64> {
    let (applied, tree) = (disk.get::<Applied>()?.unwrap(), disk.tree()?);
    let (mut next, size) = (applied.last.next_index(), applied.state.frontier.size());
    assert_eq!(size, next * PER_ENTRY);
    for index in 0..size {
        let (Offer { leaf, .. }, payment) = deposit(index);
        assert_eq!(tree.find(&leaf.commitment, size)?, Some((index, leaf.amount)));
        assert_eq!(tree.payment(index)?, payment);
    }
    for logged in disk.entries(next..)? {
        assert!(logged == entry(next), "the log has a gap");
        next += 1;
    }
    Ok(next)
}

/// A restarted node shows the others what it holds, so that must be as safe as what it acknowledged.
#[test]
fn power_cuts_and_failed_writes_and_syncs_lose_nothing_that_the_node_has_shown() {
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let ((mut device, mut disk), mut logged) = (started(), 0);
        for _ in 0..6 {
            let kind = *[ErrorKind::Other, ErrorKind::StorageFull].choose(random).unwrap();
            device.0.lock().fails_after = Some((random.random_range(0..40), kind));
            while work(&disk, &mut logged, random).is_ok() {}
            assert_eq!(disk.alarm.trouble(), Some(Trouble::of_device(&kind.into())));
            assert!(disk.write_now(true, |_| Ok(())).is_err(), "a failure was forgotten");
            drop(disk);

            let mut reopen = |device: &Simulated| {
                let disk = device.open().unwrap_or_else(|error| panic!("seed {seed}: {error}"));
                let held = disk.read_now(entries_held).unwrap();
                assert!(held >= std::mem::replace(&mut logged, held), "seed {seed}");
                disk
            };
            let _restarted = random.random_bool(0.7).then(|| reopen(&device));
            device = device.after_power_cut(random);
            disk = reopen(&device);
        }
    }
}

#[tokio::test]
async fn a_bit_that_flips_under_an_open_file_is_never_read_and_a_scrub_finds_it() {
    let random = &mut StdRng::seed_from_u64(1);
    let ((good, disk), mut logged) = (started(), 0);
    while logged < 40 {
        work(&disk, &mut logged, random).unwrap();
    }
    drop(disk);
    let mut refused = 0;
    for _ in 0..300 {
        let device = good.after_power_cut(random);
        // With no cache, as when the file is far larger than it.
        let alarm = Alarm::default();
        let raw = Device { storage: Box::new(device.clone()), uncache: Box::new(drop) };
        let checked = Checked::new(raw, alarm.clone());
        let database = Database::builder().set_cache_size(0).create_with_backend(checked.clone());
        let disk = Disk {
            writer: super::writer::Writer::start().unwrap(),
            database: database.unwrap().into(),
            device: checked,
            alarm,
            slowest_sync: Default::default(),
        };
        let at = device.flip_a_used_bit(random);
        match disk.read_now(entries_held) {
            Ok(held) => assert_eq!(held, logged),
            Err(_) => refused += 1,
        }
        let mut next = Some(0);
        while let Some(from) = next {
            next = disk.scrub(from).await.unwrap_or(None);
        }
        assert_eq!(disk.alarm.trouble(), Some(Trouble::Changed(at / 4096 * 4096)));
    }
    assert!(refused > 0);
}

#[test]
fn a_read_that_fails_is_tried_again() {
    let (device, disk) = started();
    drop(disk);
    device.0.lock().failing_reads = 2;
    assert_eq!(device.open().unwrap().read_now(entries_held).unwrap(), 0);
    device.0.lock().failing_reads = usize::MAX;
    assert!(matches!(device.open().err().unwrap().downcast(), Ok(Trouble::Failed(_))));
}

#[test]
fn a_file_takes_a_newer_format_only_with_the_first_thing_that_needs_it() {
    let (device, disk) = started();
    let format = |disk: &Disk| disk.read_now(Reading::get::<FileFormat>).unwrap().unwrap().0;
    let empty = Simulated::default().open().unwrap();
    empty.write_now(true, |disk| disk.append(&[entry(0)])).unwrap();
    assert_eq!((format(&empty), format(&disk)), (OLDEST_SPOKEN, FORMAT));
    disk.write_now(true, |disk| disk.holds(FORMAT + 1)).unwrap();
    drop(disk);
    assert!(device.open().err().unwrap().to_string().contains("reads up to format"));
}

fn contents(disk: &Reading) -> io::Result<(Applied, Vec<u8>)> {
    let applied = disk.get::<Applied>()?.unwrap();
    disk.entries(..)?;
    let leaves = disk.tree()?.leaves(0..applied.state.frontier.size())?;
    Ok((applied, leaves))
}

#[test]
fn a_flipped_bit_is_harmless_or_empties_the_node() {
    let good = include_bytes!("../../tests/fixtures/format-1.redb");
    let open = |bytes: &[u8]| {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
        let opened = Disk::open_for_node(directory.path());
        opened
            .map(|disk| disk.read_now(contents).unwrap())
            .map_err(|error| error.downcast().unwrap())
    };
    let (expected, mut emptied) = (open(good).unwrap(), 0);
    let mut random = StdRng::seed_from_u64(1);
    let anywhere: Vec<usize> = (0..200).map(|_| random.random_range(0..good.len())).collect();
    // The file's header comes first.
    for at in (0..320).chain(anywhere) {
        let mut bytes = good.to_vec();
        bytes[at] ^= 1 << random.random_range(0..8);
        match open(&bytes) {
            Err(Trouble::Wrong(_)) => emptied += 1,
            found => assert_eq!(found.as_ref(), Ok(&expected), "byte {at}"),
        }
    }
    println!("{emptied} of 520 flips emptied the node");
    assert!(emptied > 0);
}

#[test]
fn a_slow_sync_is_noticed() {
    let device = Simulated::default();
    let disk = Disk { slowest_sync: Default::default(), ..device.open().unwrap() };
    device.0.lock().sync_takes = SLOW_SYNC;
    disk.write_now(false, |disk| disk.append(&[entry(0)])).unwrap();
    assert!(disk.sync_time().is_zero());
    disk.write_now(true, |disk| disk.append(&[entry(1)])).unwrap();
    assert!(disk.sync_time() >= SLOW_SYNC);
}
