//! The thread that keeps a shelf's files. It appends, and syncs once for all that were waiting.
//!
//! A segment is never written again after a restart or an error, so only its end can be torn. Segments go
//! when their time is up, or for room, the oldest first.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant, SystemTime};

use metrics::gauge;
use quietmeter_protocol::STALL_TIME;

use super::segment::{FORMAT, Segment};
use super::{Order, Shared};
use crate::limits::{
    LEAST_RECORD_BYTES, OPEN_SEGMENTS, PARKED_TIME, SEGMENT_BYTES, SEGMENTS_IN_A_QUOTA,
    TIDYING_PERIOD,
};
use crate::rows::parking::record::label;

pub struct Writer {
    dir: PathBuf,
    /// The directory itself, once it is locked and read.
    lock: Option<File>,
    /// When a file was last known to have been added to it or removed.
    changed_at: Option<SystemTime>,
    quota: u64,
    shared: Arc<Shared>,
    /// Of the next segment.
    number: u64,
    /// The segments that take more, the last to be written last.
    open: Vec<Open>,
}

struct Open {
    file: File,
    path: Arc<Path>,
    began: Instant,
    /// That of its records when they came.
    age: Duration,
}

pub fn make(dir: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)
}

/// Records of about one age share a segment. Were they taken for new, stops would pass them round for ever.
fn rounded(age: Duration) -> Duration {
    STALL_TIME * (age.min(PARKED_TIME - STALL_TIME).as_secs() / STALL_TIME.as_secs()) as u32
}

fn no_room() -> io::Error {
    io::Error::other("the disk is full, or the last ten minutes' answers fill their room")
}

impl Writer {
    pub fn new(dir: &Path, quota: u64, shared: Arc<Shared>) -> Self {
        shared.is_unread.store(true, Relaxed);
        let (lock, changed_at, number, open) = Default::default();
        Self { dir: dir.into(), lock, changed_at, quota, shared, number, open }
    }

    pub fn run(mut self, orders: &mpsc::Receiver<Order>) {
        let (used, mut pause) = (gauge!("quietmeter_gateway_parked_bytes"), Duration::ZERO);
        loop {
            let first = match orders.recv_timeout(std::mem::replace(&mut pause, TIDYING_PERIOD)) {
                Err(RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            let batch = Vec::from_iter(first.into_iter().chain(orders.try_iter()));
            let records = Vec::from_iter(batch.iter().map(|it| (&*it.record, it.age)));
            *self.shared.busy_since.lock() = Some(Instant::now());
            let mut are_written = vec![false; batch.len()];
            let outcome = self.step(&records, &mut are_written, Instant::now());
            *self.shared.busy_since.lock() = None;
            // An exact figure would show the length of a lone answer.
            used.set(self.used().next_multiple_of(SEGMENT_BYTES) as f64);
            if let (false, Err(error)) =
                (self.shared.is_failing.swap(outcome.is_err(), Relaxed), outcome)
            {
                tracing::warn!("cannot park answers in {}: {error}", self.dir.display());
            }
            for (Order { record, origin, done, .. }, is_written) in
                batch.into_iter().zip(are_written)
            {
                self.shared.queued[origin as usize].fetch_sub(record.len(), SeqCst);
                is_written.then(|| done.send(()));
            }
        }
    }

    /// Writes as many of the records as it can, each with its age, and says which. It fails if it has no room for a new one.
    pub fn step(
        &mut self,
        records: &[(&[u8], Duration)],
        are_written: &mut [bool],
        now: Instant,
    ) -> io::Result<()> {
        let is_new = self.lock.is_none();
        let disk = rustix::fs::fstatvfs(self.directory(now)?)?;
        let free = disk.f_bavail.saturating_mul(disk.f_frsize);
        let quota = self.quota.min(free / 2 + self.used() / 2);
        while self.drop_oldest_by(now)? {}
        for age in BTreeSet::from_iter(records.iter().map(|it| rounded(it.1))) {
            let (mut bytes, mut taken) = (0, Vec::new());
            for (at, (record, _)) in records.iter().enumerate().filter(|it| rounded(it.1.1) == age)
            {
                if self.make_room(bytes + record.len() as u64, age, quota, now)? {
                    bytes += record.len() as u64;
                    taken.push(at);
                }
            }
            if !taken.is_empty() {
                let some = Vec::from_iter(taken.iter().map(|at| records[*at].0));
                self.append(&some, age, SEGMENT_BYTES.min(quota / SEGMENTS_IN_A_QUOTA), now)?;
                taken.into_iter().for_each(|at| are_written[at] = true);
            }
        }
        if self.kept_beside(Duration::ZERO, now) + LEAST_RECORD_BYTES as u64 > quota {
            return Err(no_room());
        }
        // Only a write shows that a disk works, and an operator must know before an answer needs it.
        if records.is_empty() && (is_new || self.shared.is_failing.load(Relaxed)) {
            let mut file = tempfile::tempfile_in(&self.dir)?;
            file.write_all(FORMAT).and_then(|()| file.sync_data())?;
        }
        Ok(())
    }

    /// Locks and reads it at first, and again if it has been deleted. It forgets segments that have been.
    fn directory(&mut self, now: Instant) -> io::Result<&File> {
        let (named, held) = (self.dir.metadata(), self.lock.as_ref().map(File::metadata));
        match (named, held.transpose()?) {
            (Ok(named), Some(held)) if (named.dev(), named.ino()) == (held.dev(), held.ino()) => {
                // A file's time is coarse, so one that is recent may hide a later change.
                let changed_at = named.modified()?;
                let is_settled = !changed_at.elapsed().is_ok_and(|it| it < TIDYING_PERIOD);
                if self.changed_at != Some(changed_at) {
                    self.changed_at = is_settled.then_some(changed_at);
                    let numbered = self.list()?;
                    self.shared
                        .segments
                        .lock()
                        .retain(|it| numbered.iter().any(|(_, path)| **path == *it.path));
                }
            }
            (Err(error), Some(_)) if error.kind() != ErrorKind::NotFound => return Err(error),
            _ => self.read_all(now)?,
        }
        Ok(self.lock.as_ref().expect("it has been read"))
    }

    fn list(&self) -> io::Result<BTreeSet<(u64, PathBuf)>> {
        let mut numbered = BTreeSet::new();
        for entry in fs::read_dir(&self.dir)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|it| it.to_str());
            let name = name.filter(|it| it.len() == 12 && !it.starts_with('+'));
            numbered.extend(name.and_then(|it| it.parse().ok()).map(|it| (it, path.clone())));
        }
        Ok(numbered)
    }

    fn read_all(&mut self, now: Instant) -> io::Result<()> {
        (self.lock, self.open) = (None, Vec::new());
        self.shared.is_unread.store(!matches!(self.dir.try_exists(), Ok(false)), Relaxed);
        self.shared.segments.lock().clear();
        let lock = make(&self.dir).and_then(|()| File::open(&self.dir))?;
        // The last process may still be stopping.
        if matches!(lock.try_lock(), Err(fs::TryLockError::WouldBlock)) {
            return Err(io::Error::other("another process has it"));
        }
        let mut read = Vec::new();
        for (number, path) in self.list()? {
            self.number = self.number.max(number + 1);
            read.extend(Segment::read(path, now));
        }
        let mut segments = self.shared.segments.lock();
        if self.shared.is_leaving.load(SeqCst) {
            read.iter_mut().for_each(Segment::owe_all);
        }
        (*segments, self.lock) = (read, Some(lock));
        self.shared.is_unread.store(false, Relaxed);
        Ok(())
    }

    fn used(&self) -> u64 {
        self.shared.segments.lock().iter().map(|it| it.bytes).sum()
    }

    /// Segments that go by then give way to a record of this age. None under ten minutes old does, nor a younger one.
    fn giving_way(age: Duration, now: Instant) -> Instant {
        now + PARKED_TIME - age.max(STALL_TIME)
    }

    /// The bytes of the others.
    fn kept_beside(&self, age: Duration, now: Instant) -> u64 {
        let (segments, by) = (self.shared.segments.lock(), Self::giving_way(age, now));
        segments.iter().filter(|it| it.goes_at > by).map(|it| it.bytes).sum()
    }

    /// Returns whether so many more bytes now fit.
    fn make_room(
        &mut self,
        bytes: u64,
        age: Duration,
        quota: u64,
        now: Instant,
    ) -> io::Result<bool> {
        let fits = self.kept_beside(age, now) + bytes <= quota;
        while fits
            && self.used() + bytes > quota
            && self.drop_oldest_by(Self::giving_way(age, now))?
        {}
        Ok(fits)
    }

    /// Drops the segment that goes first, if that is by `then`. Returns whether it has.
    fn drop_oldest_by(&mut self, then: Instant) -> io::Result<bool> {
        let mut segments = self.shared.segments.lock();
        let oldest = (0..segments.len()).min_by_key(|at| segments[*at].goes_at);
        let Some(oldest) = oldest.filter(|at| segments[*at].goes_at <= then) else {
            return Ok(false);
        };
        let Segment { path, .. } = segments.remove(oldest);
        drop(segments);
        self.open.retain(|it| it.path != path);
        match fs::remove_file(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(true),
        }
    }

    /// It begins another segment once the last of that age has `full` bytes.
    fn append(
        &mut self,
        records: &[&[u8]],
        age: Duration,
        full: u64,
        now: Instant,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        let has_room =
            |path: &_| shared.segments.lock().iter().any(|it| it.path == *path && it.bytes < full);
        self.open.retain(|it| now < it.began + STALL_TIME && has_room(&it.path));
        let open = self.open.extract_if(.., |it| it.age == age).next();
        let mut open = open.map_or_else(|| self.begin(age, now), Ok)?;
        let written = open.write(records);
        let mut segments = shared.segments.lock();
        let segment = segments.iter_mut().find(|it| it.path == open.path).expect("it is open");
        for record in records {
            let (id, length) = label(record).expect("it was checked");
            written.is_ok().then(|| segment.note(id, segment.bytes));
            shared.is_leaving.load(SeqCst).then(|| segment.owe(id));
            segment.bytes += length as u64;
        }
        segment.goes_at = now + PARKED_TIME - age;
        drop(segments);
        self.open.drain(..self.open.len().saturating_sub(OPEN_SEGMENTS - 1));
        written.map(|()| self.open.push(open))
    }

    fn begin(&mut self, age: Duration, now: Instant) -> io::Result<Open> {
        let path = self.dir.join(format!("{:012}", self.number));
        self.number += 1;
        let mut file = File::options().append(true).create_new(true).mode(0o600).open(&path)?;
        let directory = self.lock.as_ref().expect("it has been read");
        let begun = file.write_all(FORMAT).and_then(|()| directory.sync_all());
        begun.inspect_err(|_| _ = fs::remove_file(&path))?;
        let segment = Segment::new(path, now + PARKED_TIME - age);
        let open = Open { file, path: segment.path.clone(), began: now, age };
        self.shared.segments.lock().push(segment);
        Ok(open)
    }
}

impl Open {
    fn write(&mut self, records: &[&[u8]]) -> io::Result<()> {
        records.iter().try_for_each(|it| self.file.write_all(it))?;
        // The next process goes by the file's time. Without it, the records only stay longer.
        if let Some(then) = SystemTime::now().checked_sub(self.age).filter(|_| !self.age.is_zero())
        {
            _ = self.file.set_modified(then);
        }
        self.file.sync_data()
    }
}
