//! Who is using which lane: tasks of this process by a table, and other processes by file locks.
//!
//! The system releases the locks of a killed process, so nothing here needs cleaning up.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use quietmeter_protocol::Money;
use tokio::sync::watch;

use crate::core::lanes::{Busy, LaneId};
use crate::disk::files::{Files, failed, open_private};
use crate::error::{Error, Result};
use crate::limits;

pub(crate) struct Desk {
    files: Files,
    /// Each lane in use here, with the reserve of its paid call.
    leased: Mutex<BTreeMap<LaneId, (Busy, Money)>>,
    queue: AtomicUsize,
    reported_at: Mutex<Option<Instant>>,
    changed: watch::Sender<()>,
}

/// The sole use of one lane, until it is dropped.
pub(crate) struct Lease {
    desk: Arc<Desk>,
    lane: LaneId,
    lock: Option<File>,
}

/// A call's place among those that need a lane.
pub(crate) struct Place(Arc<Desk>);

impl Desk {
    pub fn new(files: Files) -> Self {
        let changed = watch::Sender::new(());
        Self {
            files,
            leased: Mutex::default(),
            queue: AtomicUsize::new(0),
            reported_at: Mutex::default(),
            changed,
        }
    }

    pub fn notify(&self) {
        self.changed.send_replace(());
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    pub fn busy(&self) -> BTreeMap<LaneId, Busy> {
        self.leased.lock().iter().map(|(lane, (busy, _))| (*lane, *busy)).collect()
    }

    pub fn reserved(&self) -> u64 {
        self.leased.lock().values().map(|(_, reserve)| reserve.nanos()).sum()
    }

    pub fn queue(&self) -> usize {
        self.queue.load(Ordering::Relaxed)
    }

    /// True for one caller now and then, so that a long queue is reported once.
    pub fn is_due_news(&self) -> bool {
        let mut reported_at = self.reported_at.lock();
        reported_at.take_if(|at| at.elapsed() > limits::QUEUE_NEWS);
        reported_at.is_none().then(|| *reported_at = Some(Instant::now())).is_some()
    }

    pub fn join_queue(self: &Arc<Self>) -> Result<Place> {
        let (before, place) = (self.queue.fetch_add(1, Ordering::Relaxed), Place(self.clone()));
        if before < limits::QUEUE { Ok(place) } else { Err(Error::QueueFull) }
    }

    fn lock_path(&self, lane: LaneId) -> std::path::PathBuf {
        self.files.lock_path(&format!("{lane:012x}"))
    }

    /// `None` if another process has the lane. Call while the state is locked.
    pub fn try_lock(&self, lane: LaneId) -> Result<Option<File>> {
        let path = self.lock_path(lane);
        let file = open_private(&path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(failed("lock", &path)(cause)),
        }
    }

    pub fn lease(self: &Arc<Self>, lane: LaneId, lock: File, busy: Busy, reserve: Money) -> Lease {
        self.leased.lock().insert(lane, (busy, reserve));
        Lease { desk: self.clone(), lane, lock: Some(lock) }
    }

    /// A lane's id is never used again, so its lock can go with it.
    pub fn close(&self, lane: LaneId) {
        let _ = std::fs::remove_file(self.lock_path(lane));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut leased = self.desk.leased.lock();
        // Unlock explicitly: a child process forked meanwhile shares the open file.
        let _ = self.lock.take().map(|lock| lock.unlock());
        leased.remove(&self.lane);
        drop(leased);
        self.desk.notify();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.queue.fetch_sub(1, Ordering::Relaxed);
    }
}
