//! The files of parked [records](super::record): numbered *segments*, each a line with the format and then records.
//!
//! One thread appends, and syncs once for all that were waiting. A segment is never written again after a
//! restart or an error, so only its end can be torn. Records go when their segment does, oldest first.

use std::collections::{BTreeSet, VecDeque};
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use metrics::gauge;
use parking_lot::Mutex;
use quietmeter_protocol::STALL_TIME;
use tokio::sync::oneshot;

use super::record::{LABEL_BYTES, label};
use crate::limits::{PARKED_TIME, SEGMENT_BYTES, SEGMENTS_IN_A_QUOTA, TIDYING_PERIOD};
use crate::rows::waybills::Name;

const FORMAT: &[u8] = b"quietmeter parked answers 1\n";

/// Until it is [started](Self::start), it has nothing and takes nothing.
#[derive(Default)]
pub struct Shelf {
    /// With the most bytes that may wait in it.
    queue: OnceLock<(mpsc::Sender<Order>, usize)>,
    shared: Arc<Shared>,
}

/// A record, and who waits to hear that it is synced.
type Order = (Bytes, oneshot::Sender<()>);

#[derive(Default)]
struct Shared {
    /// Oldest first.
    segments: Mutex<VecDeque<Segment>>,
    queued: AtomicUsize,
    is_unread: AtomicBool,
}

struct Segment {
    path: Arc<Path>,
    bytes: u64,
    goes_at: Instant,
    /// The start of each one's name, and its offset.
    records: BTreeSet<(u64, u32)>,
}

/// Where a record lies.
pub struct Place(Arc<Path>, u32);

fn prefix(Name(name): Name) -> u64 {
    u64::from_le_bytes(*name.first_chunk().expect("a name is longer"))
}

impl Shelf {
    /// It keeps at most `quota` bytes in `dir`, and lets `queued` bytes wait for the disk.
    pub fn start(&self, dir: &Path, quota: u64, queued: usize) -> io::Result<()> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        let ((sender, orders), shared) = (mpsc::channel(), self.shared.clone());
        let (lock, dir) = (File::open(dir)?, dir.to_owned());
        let writer = Writer { dir, lock, quota, shared, number: 0, open: None, is_failing: false };
        self.shared.is_unread.store(true, Relaxed);
        std::thread::Builder::new().name("park".into()).spawn(move || writer.run(&orders))?;
        assert!(self.queue.set((sender, queued)).is_ok(), "a shelf is started once");
        Ok(())
    }

    pub fn is_started(&self) -> bool {
        self.queue.get().is_some()
    }

    /// Whether it may have records that [`Self::places`] does not give yet.
    pub fn is_unread(&self) -> bool {
        self.shared.is_unread.load(Relaxed)
    }

    /// Returns whether the record is on the disk.
    pub async fn put(&self, record: Bytes) -> bool {
        let (Some((queue, most)), (done, is_done)) = (self.queue.get(), oneshot::channel()) else {
            return false;
        };
        let is_whole = label(&record).is_some_and(|(_, length)| length == record.len());
        let enqueue = |queued| (queued < *most).then(|| queued + record.len());
        is_whole
            && self.shared.queued.fetch_update(Relaxed, Relaxed, enqueue).is_ok()
            && queue.send((record, done)).is_ok()
            && is_done.await.is_ok()
    }

    /// Of the records that may have this name, newest first.
    pub fn places(&self, name: Name) -> Vec<Place> {
        let (segments, name) = (self.shared.segments.lock(), prefix(name));
        let places = segments.iter().flat_map(|Segment { path, records, .. }| {
            records.range((name, 0)..=(name, u32::MAX)).map(|(_, at)| Place(path.clone(), *at))
        });
        places.rev().collect()
    }
}

impl Place {
    /// It blocks.
    pub fn read(&self) -> io::Result<Vec<u8>> {
        let (file, at) = (File::open(&self.0)?, self.1.into());
        let mut record = vec![0; label_at(&file, at)?.ok_or(io::ErrorKind::InvalidData)?.1];
        file.read_exact_at(&mut record, at).map(|()| record)
    }
}

fn label_at(file: &File, at: u64) -> io::Result<Option<(Name, usize)>> {
    let mut bytes = [0; LABEL_BYTES];
    file.read_exact_at(&mut bytes, at).map(|()| label(&bytes))
}

impl Segment {
    /// One that cannot be read, or has another format, is empty until its time is up.
    fn read(path: PathBuf, now: Instant) -> io::Result<Self> {
        let (metadata, mut records) = (path.metadata()?, BTreeSet::new());
        let (bytes, mut format) = (metadata.len(), [0; FORMAT.len()]);
        if let Ok(file) = File::open(&path)
            && file.read_exact_at(&mut format, 0).is_ok()
            && format == FORMAT
        {
            let mut at = FORMAT.len() as u64;
            while let (Ok(Some((name, length))), Ok(offset)) = (label_at(&file, at), at.try_into())
                && at + length as u64 <= bytes
            {
                records.insert((prefix(name), offset));
                at += length as u64;
            }
        }
        // Callers may have been waiting for this start, and the date may be wrong.
        let left = PARKED_TIME.saturating_sub(metadata.modified()?.elapsed().unwrap_or_default());
        Ok(Self { path: path.into(), bytes, goes_at: now + left.max(STALL_TIME), records })
    }
}

struct Writer {
    dir: PathBuf,
    /// The directory itself.
    lock: File,
    quota: u64,
    shared: Arc<Shared>,
    /// Of the next segment.
    number: u64,
    /// The newest segment while it takes more, and when it was begun.
    open: Option<(File, Instant)>,
    is_failing: bool,
}

impl Writer {
    fn run(mut self, orders: &mpsc::Receiver<Order>) {
        let (used, mut pause) = (gauge!("quietmeter_gateway_parked_bytes"), Duration::ZERO);
        loop {
            let first = match orders.recv_timeout(std::mem::replace(&mut pause, TIDYING_PERIOD)) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let batch = Vec::from_iter(first.into_iter().chain(orders.try_iter()));
            let records = Vec::from_iter(batch.iter().map(|(record, _)| &**record));
            let outcome = self.step(&records, Instant::now());
            self.shared.queued.fetch_sub(records.iter().map(|it| it.len()).sum(), Relaxed);
            // An exact figure would show the length of a lone answer.
            used.set(self.used().next_multiple_of(SEGMENT_BYTES) as f64);
            match outcome {
                Ok(()) => self.is_failing &= batch.is_empty(),
                Err(ref error) if !std::mem::replace(&mut self.is_failing, true) => {
                    tracing::warn!("cannot park answers in {}: {error}", self.dir.display());
                }
                Err(_) => {}
            }
            batch.into_iter().filter(|_| outcome.is_ok()).for_each(|(_, done)| _ = done.send(()));
        }
    }

    fn step(&mut self, records: &[&[u8]], now: Instant) -> io::Result<()> {
        if self.shared.is_unread.load(Relaxed) {
            // The last process may still be stopping.
            let is_taken = matches!(self.lock.try_lock(), Err(fs::TryLockError::WouldBlock));
            (!is_taken).then_some(()).ok_or_else(|| io::Error::other("another process has it"))?;
            let read = self.read_all(now);
            self.shared.is_unread.store(false, Relaxed);
            read?;
        }
        while self.drop_oldest_if(|it| it.goes_at <= now)? {}
        let bytes: u64 = records.iter().map(|it| it.len() as u64).sum();
        if bytes == 0 {
            return Ok(());
        }
        let disk = rustix::fs::fstatvfs(&self.lock)?;
        let quota =
            self.quota.min((disk.f_bavail.saturating_mul(disk.f_frsize) / 2) + self.used() / 2);
        while self.used() + bytes > quota {
            if !self.drop_oldest_if(|it| it.goes_at + STALL_TIME <= now + PARKED_TIME)? {
                return Err(io::Error::other("the last ten minutes' answers fill their room"));
            }
        }
        self.append(records, SEGMENT_BYTES.min(quota / SEGMENTS_IN_A_QUOTA), now)
    }

    fn read_all(&mut self, now: Instant) -> io::Result<()> {
        let mut numbers = BTreeSet::new();
        for entry in fs::read_dir(&self.dir)? {
            let name = entry?.file_name();
            let name = name.to_str().filter(|it| it.len() == 12 && !it.starts_with('+'));
            numbers.extend(name.and_then(|it| it.parse::<u64>().ok()));
        }
        self.number = numbers.last().map_or(0, |last| last + 1);
        let read = numbers.into_iter().filter_map(|it| Segment::read(self.path_of(it), now).ok());
        let segments = read.collect();
        *self.shared.segments.lock() = segments;
        Ok(())
    }

    fn path_of(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{number:012}"))
    }

    fn used(&self) -> u64 {
        self.shared.segments.lock().iter().map(|it| it.bytes).sum()
    }

    /// Returns whether one has gone.
    fn drop_oldest_if(&mut self, may_go: impl FnOnce(&mut Segment) -> bool) -> io::Result<bool> {
        let Some(oldest) = self.shared.segments.lock().pop_front_if(may_go) else {
            return Ok(false);
        };
        self.open.take_if(|_| self.shared.segments.lock().is_empty());
        fs::remove_file(oldest.path).map(|()| true)
    }

    /// It begins another segment once the last has `full` bytes.
    fn append(&mut self, records: &[&[u8]], full: u64, now: Instant) -> io::Result<()> {
        let is_full = self.shared.segments.lock().back().is_none_or(|it| it.bytes >= full);
        let open = self.open.take().filter(|(_, began)| !is_full && now < *began + STALL_TIME);
        let (mut file, began) = open.map_or_else(|| self.begin(now), Ok)?;
        let written =
            records.iter().try_for_each(|it| file.write_all(it)).and_then(|()| file.sync_data());
        let mut segments = self.shared.segments.lock();
        let segment = segments.back_mut().expect("one is open");
        for record in records {
            let (name, length) = label(record).expect("it was checked");
            let at = u32::try_from(segment.bytes).ok().filter(|_| written.is_ok());
            segment.records.extend(at.map(|at| (prefix(name), at)));
            segment.bytes += length as u64;
        }
        segment.goes_at = now + PARKED_TIME;
        written.map(|()| self.open = Some((file, began)))
    }

    fn begin(&mut self, now: Instant) -> io::Result<(File, Instant)> {
        let path = self.path_of(self.number);
        self.number += 1;
        let mut file = File::options().append(true).create_new(true).mode(0o600).open(&path)?;
        let begun = file.write_all(FORMAT).and_then(|()| self.lock.sync_all());
        begun.inspect_err(|_| _ = fs::remove_file(&path))?;
        let (bytes, goes_at, records) = (FORMAT.len() as u64, now + PARKED_TIME, BTreeSet::new());
        self.shared.segments.lock().push_back(Segment {
            path: path.into(),
            bytes,
            goes_at,
            records,
        });
        Ok((file, now))
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_protocol::Token;

    use super::super::record::open;
    use super::super::record::tests::{noise, record};
    use super::*;

    /// A shelf whose writer the test runs.
    fn by_hand(dir: &Path, quota: u64) -> (Shelf, Writer) {
        let (shelf, lock) = (Shelf::default(), File::open(dir).unwrap());
        shelf.shared.is_unread.store(true, Relaxed);
        let (dir, shared) = (dir.into(), shelf.shared.clone());
        (shelf, Writer { dir, lock, quota, shared, number: 0, open: None, is_failing: false })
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
        records.iter().for_each(|it| writer.step(&[it], now).unwrap());
        assert_eq!(body(&shelf, 1).unwrap(), b"final");
        let path = writer.path_of(0);
        drop(writer);
        let whole = fs::read(&path).unwrap();
        for kept in (whole.len() - records[2].len()..whole.len()).step_by(409) {
            for length in [kept, whole.len()] {
                let mut torn = whole[..kept].to_vec();
                torn.resize(length, 0);
                fs::write(&path, torn).unwrap();
                let (shelf, mut writer) = by_hand(dir.path(), 1 << 30);
                writer.step(&[&record(3, &noise(kept))], now).unwrap();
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
        (0..10).for_each(|it| writer.step(&[&record(it, b"")], minute(it)).unwrap());
        let kept = || Vec::from_iter((0..99).filter(|it| body(&shelf, *it).is_some()));
        assert!(writer.step(&[&record(10, b"")], minute(9)).is_err() && kept().len() == 10);
        writer.step(&[&record(10, b"")], minute(10)).unwrap();
        assert_eq!(kept(), Vec::from_iter(1..=10));
        writer.step(&[], minute(5) + PARKED_TIME).unwrap();
        assert_eq!(kept(), Vec::from_iter(6..=10));
        writer.step(&[], minute(10) + PARKED_TIME).unwrap();
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_second_process_waits_for_the_directory_and_says_that_it_may_have_more() {
        let (dir, now) = (tempfile::tempdir().unwrap(), Instant::now());
        let [(_, mut first), (shelf, mut second)] = [(); 2].map(|()| by_hand(dir.path(), 1 << 30));
        first.step(&[&record(1, b"first")], now).unwrap();
        assert!(second.step(&[&record(2, b"")], now).is_err() && shelf.is_unread());
        drop(first);
        second.step(&[], now).unwrap();
        assert!(!shelf.is_unread() && body(&shelf, 1).unwrap() == b"first");
    }

    /// The fixture is never written again.
    #[test]
    fn a_segment_of_format_1_opens() {
        let dir = tempfile::tempdir().unwrap();
        let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/parked-1");
        fs::copy(fixture, dir.path().join("000000000000")).unwrap();
        let ((shelf, mut writer), token) = (by_hand(dir.path(), 1 << 30), Token([1; 16]));
        writer.step(&[], Instant::now()).unwrap();
        let (deed, body) = open(token, shelf.places(Name::of(token))[0].read().unwrap()).unwrap();
        let crate::rows::deed::End::Whole(trailers) = deed.end else { panic!("it was whole") };
        assert!(deed.head.status == 200 && *body == b"kept" && (deed.start, deed.turn) == (0, 1));
        assert!(deed.ticket.is_some() && deed.ticket.as_deref() == trailers.ticket.as_ref());
    }
}
