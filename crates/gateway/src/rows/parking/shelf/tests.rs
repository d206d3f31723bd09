use std::fs;

use quietmeter_protocol::Token;

use super::super::record::open;
use super::super::record::tests::{noise, record};
use super::*;
use crate::limits::PARKED_TIME;

const NEW: Duration = Duration::ZERO;

/// A shelf whose writer the test runs.
fn by_hand(dir: &Path, quota: u64) -> (Shelf, Writer) {
    let shelf = Shelf::default();
    let writer = Writer::new(dir, quota, shelf.shared.clone());
    (shelf, writer)
}

/// Returns whether the shelf then has it.
fn write(shelf: &Shelf, writer: &mut Writer, record: &[u8], age: Duration, now: Instant) -> bool {
    let mut is_written = [false];
    _ = writer.step(&[(record, age)], &mut is_written, now);
    assert_eq!(shelf.has(label(record).unwrap().0), is_written[0]);
    is_written[0]
}

fn body(shelf: &Shelf, token: u8) -> Option<Vec<u8>> {
    let token = Token([token; 16]);
    let places = shelf.places(Name::of(token));
    places.iter().find_map(|it| Some(open(token, it.read().ok()?)?.1.to_vec()))
}

#[test]
fn a_torn_or_damaged_end_costs_only_its_own_record_and_an_earlier_copy_stands_in() {
    let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
    let records = [record(1, b"early"), record(2, b"other"), record(1, b"final")];
    let (shelf, mut writer) = by_hand(dir.path(), 1 << 30);
    assert!(records.iter().all(|it| write(&shelf, &mut writer, it, NEW, now)));
    assert_eq!(body(&shelf, 1).unwrap(), b"final");
    let path = dir.path().join("000000000000");
    drop(writer);
    let whole = fs::read(&path).unwrap();
    for kept in (whole.len() - records[2].len()..whole.len()).step_by(409) {
        for length in [kept, whole.len()] {
            let mut torn = whole[..kept].to_vec();
            torn.resize(length, 0);
            fs::write(&path, torn).unwrap();
            let (shelf, mut writer) = by_hand(dir.path(), 1 << 30);
            assert!(write(&shelf, &mut writer, &record(3, &noise(kept)), NEW, now));
            let expected = [b"early".into(), b"other".into(), noise(kept)].map(Some);
            assert!([1, 2, 3].map(|it| body(&shelf, it)) == expected);
        }
    }
}

#[test]
fn a_record_stays_for_a_day_while_there_is_room_and_never_for_under_ten_minutes() {
    let (dir, start) = (tempfile::tempdir().unwrap(), Instant::now());
    let (shelf, mut writer) = by_hand(dir.path(), 11 << 12);
    let minute = |count: u8| start + Duration::from_mins(count.into());
    assert!((0..10).all(|it| write(&shelf, &mut writer, &record(it, b""), NEW, minute(it))));
    let kept = || Vec::from_iter((0..99).filter(|it| body(&shelf, *it).is_some()));
    assert!(!write(&shelf, &mut writer, &record(10, b""), NEW, minute(9)) && kept().len() == 10);
    assert!(write(&shelf, &mut writer, &record(10, b""), NEW, minute(10)));
    assert_eq!(kept(), Vec::from_iter(1..=10));
    writer.step(&[], &mut [], minute(5) + PARKED_TIME).unwrap();
    assert_eq!(kept(), Vec::from_iter(6..=10));
    writer.step(&[], &mut [], minute(10) + PARKED_TIME).unwrap();
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn a_second_process_waits_for_the_directory_and_says_that_it_may_have_more() {
    let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
    let [(_, mut first), (shelf, mut second)] = [(); 2].map(|()| by_hand(dir.path(), 1 << 30));
    first.step(&[(&record(1, b"first"), NEW)], &mut [false], now).unwrap();
    assert!(
        second.step(&[(&record(2, b""), NEW)], &mut [false], now).is_err() && shelf.is_unread()
    );
    drop(first);
    second.step(&[], &mut [], now).unwrap();
    assert!(!shelf.is_unread() && body(&shelf, 1).unwrap() == b"first");
}

/// The fixture is never written again.
#[test]
fn a_segment_of_format_1_opens() {
    let dir = tempfile::tempdir().unwrap();
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/parked-1");
    fs::copy(fixture, dir.path().join("000000000000")).unwrap();
    let ((shelf, mut writer), token) = (by_hand(dir.path(), 1 << 30), Token([1; 16]));
    writer.step(&[], &mut [], Instant::now()).unwrap();
    let (deed, body) = open(token, shelf.places(Name::of(token))[0].read().unwrap()).unwrap();
    let crate::rows::deed::End::Whole(trailers) = deed.end else { panic!("it was whole") };
    assert!(deed.head.status == 200 && *body == *b"kept" && (deed.start, deed.turn) == (0, 1));
    assert!(deed.ticket.is_some() && deed.ticket.as_deref() == trailers.ticket.as_ref());
}

#[test]
fn a_record_that_is_handed_on_keeps_its_age_and_displaces_no_younger_one() {
    let (dir, now, hour) = (tempfile::tempdir().unwrap(), Instant::now(), Duration::from_hours(1));
    let (shelf, mut writer) = by_hand(dir.path(), 3 << 12 | 999);
    let kept = |shelf: &Shelf| Vec::from_iter((0..99).filter(|it| body(shelf, *it).is_some()));
    for (hours, is_taken) in [(5, true), (9, true), (0, true), (20, false), (7, true)] {
        let record = record(hours, b"");
        assert_eq!(write(&shelf, &mut writer, &record, hour * hours.into(), now), is_taken);
    }
    assert_eq!(kept(&shelf), [0, 5, 7]);
    drop(writer);
    let (shelf, mut writer) = by_hand(dir.path(), 1 << 30);
    [now, now + 18 * hour].into_iter().for_each(|at| writer.step(&[], &mut [], at).unwrap());
    assert_eq!(kept(&shelf), [0, 5]);
}

#[test]
fn a_directory_or_a_file_that_is_deleted_is_forgotten_and_made_again() {
    for deletes_the_directory in [true, false] {
        let (data, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let dir = data.path().join("parked");
        let (shelf, mut writer) = by_hand(&dir, 1 << 30);
        assert!(write(&shelf, &mut writer, &record(1, b"first"), NEW, now));
        match deletes_the_directory {
            true => fs::remove_dir_all(&dir).unwrap(),
            false => fs::remove_file(dir.join("000000000000")).unwrap(),
        }
        assert!(write(&shelf, &mut writer, &record(2, b"second"), NEW, now));
        assert!(shelf.places(Name::of(Token([1; 16]))).is_empty() && !shelf.is_unread());
        assert_eq!(body(&shelf, 2).unwrap(), b"second");
    }
}

#[test]
fn a_shelf_owes_what_it_is_told_to_and_everything_once_its_gateway_stops() {
    let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
    let (shelf, mut writer) = by_hand(dir.path(), 1 << 30);
    let records = [1, 2, 3].map(|it| record(it, b""));
    let ids = records.each_ref().map(|it| label(it).unwrap().0);
    let owed = || {
        let owed = shelf.debtors().into_iter().flat_map(|it| shelf.take_owed(it).unwrap().records);
        Vec::from_iter(owed.map(|it| it.0))
    };
    assert!(records[..2].iter().all(|it| write(&shelf, &mut writer, it, NEW, now)));
    assert!(owed().is_empty());
    shelf.owe(ids[1]);
    assert!(owed() == ids[1..2] && owed().is_empty());
    shelf.leave();
    assert!(owed() == ids[..2]);
    assert!(write(&shelf, &mut writer, &records[2], NEW, now) && owed() == ids[2..]);
}
