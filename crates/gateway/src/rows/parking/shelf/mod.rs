//! A gateway's parked [records](super::record): which it has, where they lie, and which may need more copies.

mod segment;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
pub use segment::Place;
use segment::Segment;
use tokio::sync::oneshot;
use writer::Writer;

use super::record::{Id, label};
use crate::limits::HUNG_DISK_TIME;
use crate::rows::waybills::Name;

/// Until it is [started](Self::start), it has nothing and takes nothing.
#[derive(Default)]
pub struct Shelf {
    /// With the most bytes of each [`Origin`] that may wait in it.
    queue: OnceLock<(mpsc::Sender<Order>, usize)>,
    shared: Arc<Shared>,
}

/// Whose record is put on a shelf. Neither kind takes the other's place in its queue.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    Own,
    Other,
}

struct Order {
    record: Bytes,
    /// For how long other disks have had it.
    age: Duration,
    origin: Origin,
    /// Told once it is synced.
    done: oneshot::Sender<()>,
}

#[derive(Default)]
struct Shared {
    /// In the order in which they were begun.
    segments: Mutex<Vec<Segment>>,
    queued: [AtomicUsize; 2],
    is_unread: AtomicBool,
    is_failing: AtomicBool,
    /// When the writer began what it is doing.
    busy_since: Mutex<Option<Instant>>,
    /// Its gateway is stopping, so every record is owed to others.
    is_leaving: AtomicBool,
}

/// The records of one segment that may be on too few disks.
pub struct Owed {
    pub debtor: Arc<Path>,
    pub records: Vec<(Id, Place)>,
    pub age: Duration,
}

impl Shelf {
    /// It keeps at most `quota` bytes in `dir`, and lets `queued` bytes of each origin wait for the disk.
    pub fn start(&self, dir: &Path, quota: u64, queued: usize) -> io::Result<()> {
        let (sender, orders) = mpsc::channel();
        // A failure shows again at the writer's first step.
        _ = writer::make(dir);
        let writer = Writer::new(dir, quota, self.shared.clone());
        std::thread::Builder::new().name("park".into()).spawn(move || writer.run(&orders))?;
        assert!(self.queue.set((sender, queued)).is_ok(), "a shelf is started once");
        Ok(())
    }

    /// Whether it may have records that [`Self::places`] does not give yet.
    pub fn is_unread(&self) -> bool {
        self.shared.is_unread.load(Relaxed)
    }

    /// Whether it has no disk, or one that is full, fails or hangs.
    pub fn is_out_of_order(&self) -> bool {
        self.queue.get().is_none() || self.shared.is_failing.load(Relaxed) || self.is_hung()
    }

    pub fn is_hung(&self) -> bool {
        self.shared.busy_since.lock().is_some_and(|since| since.elapsed() >= HUNG_DISK_TIME)
    }

    /// Whether it has been read, and nothing waits for the disk.
    pub fn is_at_rest(&self) -> bool {
        !self.is_unread() && self.shared.queued.iter().all(|it| it.load(SeqCst) == 0)
    }

    pub fn is_empty(&self) -> bool {
        self.shared.segments.lock().is_empty()
    }

    /// Returns whether the record is on the disk. It never waits for room, since the record would be in nobody's count.
    pub async fn put(&self, record: Bytes, age: Duration, origin: Origin) -> bool {
        let (Some((queue, most)), (done, is_done)) = (self.queue.get(), oneshot::channel()) else {
            return false;
        };
        let (queued, bytes) = (&self.shared.queued[origin as usize], record.len());
        let enqueue = |queued| (queued < *most).then(|| queued + bytes);
        if label(&record).is_none_or(|it| it.1 != bytes)
            || self.is_hung()
            || queued.fetch_update(SeqCst, SeqCst, enqueue).is_err()
        {
            return false;
        }
        // Only now, so that a gateway which stops either waits for this record or refuses it.
        if origin == Origin::Other && self.shared.is_leaving.load(SeqCst) {
            queued.fetch_sub(bytes, SeqCst);
            return false;
        }
        queue.send(Order { record, age, origin, done }).is_ok() && is_done.await.is_ok()
    }

    /// Of the records that may have this name, the last to come first.
    pub fn places(&self, name: Name) -> Vec<Place> {
        let segments = self.shared.segments.lock();
        segments.iter().flat_map(|it| it.places(name)).rev().collect()
    }

    pub fn has(&self, id: Id) -> bool {
        self.shared.segments.lock().iter().any(|it| it.has(id))
    }

    /// Notes that too few disks have this record.
    pub fn owe(&self, id: Id) {
        // It has usually just been written.
        _ = self.shared.segments.lock().iter_mut().rev().any(|it| it.owe(id));
    }

    /// The same, for one whose segment is known.
    pub fn owe_again(&self, debtor: &Arc<Path>, id: Id) {
        let mut segments = self.shared.segments.lock();
        segments.iter_mut().find(|it| Arc::ptr_eq(&it.path, debtor)).map(|it| it.owe(id));
    }

    /// From now on it owes all that it has or gets, and takes no other gateway's record.
    pub fn leave(&self) {
        let mut segments = self.shared.segments.lock();
        self.shared.is_leaving.store(true, SeqCst);
        segments.iter_mut().for_each(Segment::owe_all);
    }

    /// The segments that owe any record, the youngest first.
    pub fn debtors(&self) -> Vec<Arc<Path>> {
        let segments = self.shared.segments.lock();
        let mut debtors = Vec::from_iter(segments.iter().filter(|it| it.owes()));
        debtors.sort_by_key(|it| it.goes_at);
        debtors.iter().rev().map(|it| it.path.clone()).collect()
    }

    /// What one of them owes. It then owes that no more, unless it is [told so](Self::owe_again) again.
    pub fn take_owed(&self, debtor: Arc<Path>) -> Option<Owed> {
        let mut segments = self.shared.segments.lock();
        let segment = segments.iter_mut().find(|it| it.path == debtor)?;
        Some(Owed { debtor, records: segment.take_owed(), age: segment.age(Instant::now()) })
    }
}
