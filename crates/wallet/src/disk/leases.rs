//! Who is using which lane: tasks of this process by a table, and other processes by file locks.
//! Calls that have no lane yet queue here.
//!
//! The system releases the locks of a killed process, so nothing here needs cleaning up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_protocol::Money;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::forecast::{Expected, Forecast, Use};
use quietmeter_wallet_core::lanes::{Busy, LaneId};
use quietmeter_wallet_core::stored::slots::SlotId;
use quietmeter_wallet_core::{Millis, elapsed};
use tokio::sync::{Notify, watch};
use tokio::task::JoinHandle;

use crate::clock::now;
use crate::disk::files::{Files, failed, open_private};
use crate::limits;
use crate::platform::fs::{self, File, TryLockError};
use crate::platform::{SystemTime, sleep, timeout};

pub(crate) struct Leases {
    files: Files,
    table: Mutex<Table>,
    changed: watch::Sender<()>,
}

#[derive(Default)]
struct Table {
    leased: BTreeMap<LaneId, Use>,
    /// The locked file of each. It is empty unless another process has taken the lane over.
    locks: BTreeMap<LaneId, Arc<File>>,
    /// The calls that need a lane, by reserve and then in order of arrival.
    queue: BTreeMap<(Money, u64), Queued>,
    arrivals: u64,
    forecast: Forecast,
    reported_at: Option<Millis>,
    takeover_at: Option<Millis>,
    /// Each call that is short of money holds a clone.
    shortage: Arc<()>,
}

/// What a call in the queue asks for, and since when.
#[derive(Clone, Copy)]
pub(crate) struct Wish {
    pub price: Money,
    pub tier: Money,
    pub since: Millis,
}

struct Queued {
    wish: Wish,
    /// It has been parked at some time.
    has_waited: bool,
    /// The planner has told it, or an earlier call with its reserve, to wait.
    is_parked: bool,
    turn: Arc<Notify>,
}

/// The sole use of one lane, until it is dropped.
pub(crate) struct Lease {
    lane_leases: Arc<Leases>,
    lane: LaneId,
    pulse: JoinHandle<()>,
}

/// A call's place among those that need a lane.
///
/// Of the parked calls with one reserve only the oldest asks the planner again. So they are served
/// in order, and a long queue costs no more than a short one.
pub(crate) struct Place {
    lane_leases: Arc<Leases>,
    key: (Money, u64),
    turn: Arc<Notify>,
    changes: watch::Receiver<()>,
}

fn is_due(last: &mut Option<Millis>, period: Duration) -> bool {
    last.take_if(|at| elapsed(*at, now()) > period);
    last.is_none().then(|| *last = Some(now())).is_some()
}

/// Shows other processes that the holder of `lock` is running, however slow its work is.
async fn pulse(lock: Arc<File>) {
    loop {
        sleep(limits::PULSE).await;
        // Without it the lane may be taken over, which costs no more than a proof.
        let _ = lock.set_modified(SystemTime::now());
    }
}

impl Table {
    fn with_tier(&self, tier: Money) -> impl Iterator<Item = (&(Money, u64), &Queued)> {
        self.queue.range((tier, 0)..=(tier, u64::MAX))
    }

    fn first_parked(&self, tier: Money) -> Option<(&(Money, u64), &Queued)> {
        self.with_tier(tier).find(|(_, queued)| queued.is_parked)
    }

    fn uses(&self) -> Vec<Use> {
        self.leased.values().copied().collect()
    }
}

impl Leases {
    pub fn new(files: Files) -> Self {
        Self { files, table: Mutex::default(), changed: watch::Sender::new(()) }
    }

    pub fn notify(&self) {
        self.changed.send_replace(());
    }

    pub fn changes(&self) -> watch::Receiver<()> {
        self.changed.subscribe()
    }

    pub fn busy(&self) -> BTreeMap<LaneId, Busy> {
        self.table.lock().leased.iter().map(|(lane, it)| (*lane, it.busy)).collect()
    }

    pub fn reserved(&self) -> u64 {
        self.table.lock().leased.values().map(|it| it.reserve.nanos()).sum()
    }

    pub fn queue(&self) -> usize {
        self.table.lock().queue.len()
    }

    /// [`Forecast::lanes_to_find`] and [`Forecast::crowd`] for the calls with this reserve.
    pub fn demand(&self, tier: Money) -> (usize, usize) {
        let table = self.table.lock();
        let (forecast, waiting) = (&table.forecast, table.with_tier(tier).count().max(1));
        (
            forecast.lanes_to_find(tier, waiting, &table.uses(), now()),
            forecast.crowd(tier, waiting, now()),
        )
    }

    /// Of the calls with a higher reserve that came before `since`, the oldest, if it has waited for
    /// [`limits::OVERTAKING_TIME`].
    pub fn longest_waiting_above(&self, tier: Money, since: Millis) -> Option<Wish> {
        let table = self.table.lock();
        let dearer = table.queue.range((tier, u64::MAX)..).filter(|(_, it)| it.has_waited);
        let oldest = dearer.map(|(_, it)| it.wish).min_by_key(|wish| wish.since)?;
        (oldest.since < since && elapsed(oldest.since, now()) > limits::OVERTAKING_TIME)
            .then_some(oldest)
    }

    /// See [`Forecast::expected`].
    pub fn expected(&self) -> Vec<Expected> {
        let table = self.table.lock();
        table.forecast.expected(&table.uses(), now())
    }

    /// Runs beside a call that waits for a lane.
    pub async fn count_as_short(&self) -> std::convert::Infallible {
        sleep(limits::SHORTAGE_TIME).await;
        let _short = self.table.lock().shortage.clone();
        std::future::pending().await
    }

    /// Whether some call has waited for a lane for longer than a split takes.
    pub fn is_short(&self) -> bool {
        Arc::strong_count(&self.table.lock().shortage) > 1
    }

    /// True for one caller now and then, so that a long queue is reported once.
    pub fn is_due_news(&self) -> bool {
        is_due(&mut self.table.lock().reported_at, limits::QUEUE_NEWS)
    }

    /// Likewise, so that it asks about another process's spend once.
    pub fn is_due_a_takeover(&self) -> bool {
        is_due(&mut self.table.lock().takeover_at, limits::SILENCE)
    }

    pub fn join_queue(self: &Arc<Self>, wish: Wish) -> Result<Place> {
        let (mut table, tier) = (self.table.lock(), wish.tier);
        if table.queue.len() >= limits::QUEUE {
            return Err(Error::QueueFull);
        }
        table.arrivals += 1;
        let (key, turn) = ((tier, table.arrivals), Arc::new(Notify::new()));
        let is_parked = table.first_parked(tier).is_some();
        table
            .queue
            .insert(key, Queued { wish, has_waited: is_parked, is_parked, turn: turn.clone() });
        let running = table.leased.values().filter(|it| it.reserve == tier).count();
        let at_once = running + table.with_tier(tier).count();
        table.forecast.called(tier, at_once, now());
        Ok(Place { lane_leases: self.clone(), key, turn, changes: self.changes() })
    }

    /// The spend of a leased lane is leaving, so the cores are free for the next proof.
    pub fn left(&self, lane: LaneId) {
        if let Some(it) = self.table.lock().leased.get_mut(&lane) {
            it.left = Some(now());
        }
        self.notify();
    }

    fn lock_path(&self, lane: LaneId) -> std::path::PathBuf {
        self.files.lock_path(&format!("{lane:012x}"))
    }

    /// `None` if another process has the lane. Call while the state is locked.
    pub fn try_lock(&self, lane: LaneId) -> Result<Option<File>> {
        let path = self.lock_path(lane);
        let file = open_private(&path)?;
        match file.try_lock() {
            // After a crash it may still have word of a takeover, and the lane could then never pay.
            Ok(()) if file.metadata().is_ok_and(|it| it.len() > 0) => {
                file.set_len(0).map(|()| Some(file)).map_err(failed("clear", &path))
            }
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(failed("lock", &path)(cause)),
        }
    }

    /// `None` if another process has that slot of purses. Call while the state is locked.
    pub fn try_slot(&self, slot: SlotId) -> Result<Option<File>> {
        let path = self.files.lock_path(&format!("slot-{slot}"));
        let file = open_private(&path)?;
        match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(cause)) => Err(failed("lock", &path)(cause)),
        }
    }

    pub fn lease(self: &Arc<Self>, lane: LaneId, lock: File, busy: Busy, reserve: Money) -> Lease {
        let lock = Arc::new(lock);
        let pulse = tokio::spawn(pulse(lock.clone()));
        let mut table = self.table.lock();
        table.leased.insert(lane, Use { busy, reserve, since: now(), left: None });
        table.locks.insert(lane, lock);
        Lease { lane_leases: self.clone(), lane, pulse }
    }

    /// Whether another process has the lane. Call while the state is locked.
    pub fn is_elsewhere(&self, lane: LaneId) -> Result<bool> {
        let is_own = self.table.lock().leased.contains_key(&lane);
        Ok(!is_own && self.try_lock(lane)?.is_none())
    }

    /// A time that keeps changing while the other process that has the lane is running. `None` if there
    /// is no such process. Call while the state is locked.
    pub fn sign_of_life(&self, lane: LaneId) -> Result<Option<SystemTime>> {
        let path = self.lock_path(lane);
        let modified =
            || fs::metadata(&path).and_then(|it| it.modified()).map_err(failed("read", &path));
        self.is_elsewhere(lane)?.then(modified).transpose()
    }

    /// Frees a lane that another process has, and leaves word of that in the file which it has locked.
    /// Call while the state is locked.
    pub fn take_over(&self, lane: LaneId) -> Result<()> {
        let path = self.lock_path(lane);
        let file = open_private(&path)?;
        fs::remove_file(&path).and_then(|()| file.set_len(1)).map_err(failed("free", &path))
    }

    /// Whether another process has done that to a lane of this one's.
    pub fn is_taken_over(&self, lane: LaneId) -> bool {
        let table = self.table.lock();
        table.locks.get(&lane).is_some_and(|lock| lock.metadata().is_ok_and(|it| it.len() > 0))
    }

    /// A lane's id is never used again, so its lock can go with it.
    pub fn close(&self, lane: LaneId) {
        let _ = fs::remove_file(self.lock_path(lane));
    }
}

impl Place {
    /// Returns when this call should ask the planner. If it is parked, that is once no older one is.
    pub async fn turn(&mut self) {
        let must_wait = || {
            let table = self.lane_leases.table.lock();
            let first = table.first_parked(self.key.0).map(|(key, _)| *key);
            table.queue[&self.key].is_parked && first != Some(self.key)
        };
        while must_wait() {
            self.turn.notified().await;
        }
        self.changes.mark_unchanged();
    }

    /// Waits for a change. Other processes give no sign of theirs, so it does not wait long.
    pub async fn park(&mut self) {
        self.set_parked(true);
        let _ = timeout(limits::POLL, self.changes.changed()).await;
    }

    /// Lets the next call ask, while this one does something else.
    pub fn step_aside(&self) {
        self.set_parked(false);
    }

    fn set_parked(&self, is_parked: bool) {
        let mut table = self.lane_leases.table.lock();
        let queued = table.queue.get_mut(&self.key).expect("a place stays until it is dropped");
        (queued.is_parked, queued.has_waited) = (is_parked, queued.has_waited || is_parked);
        if let Some((_, next)) = table.first_parked(self.key.0).filter(|_| !is_parked) {
            next.turn.notify_one();
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.pulse.abort();
        let mut table = self.lane_leases.table.lock();
        // Unlock explicitly: a child process forked meanwhile shares the open file.
        let _ = table.locks.remove(&self.lane).map(|lock| lock.unlock());
        let ended = table.leased.remove(&self.lane).expect("a lane is leased once");
        table.forecast.ended(ended, now());
        drop(table);
        self.lane_leases.notify();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.step_aside();
        self.lane_leases.table.lock().queue.remove(&self.key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_running_holder_of_a_lane_shows_signs_of_life() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let [holder, other] = [(); 2].map(|()| Arc::new(Leases::new(Files::at(dir.path()))));
        std::fs::create_dir_all(holder.lock_path(1).parent().unwrap()).unwrap();
        let lock = holder.try_lock(1)?.unwrap();
        let same_file = lock.try_clone().unwrap();
        let lease = holder.lease(1, lock, Busy::Paying, Money::ZERO);
        for _ in 0..3 {
            same_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert_eq!(other.sign_of_life(1)?, Some(SystemTime::UNIX_EPOCH));
            sleep(limits::UNREAD_TIME / 2).await;
            assert!(other.sign_of_life(1)? > Some(SystemTime::UNIX_EPOCH));
        }
        drop(lease);
        assert_eq!(other.sign_of_life(1)?, None);
        Ok(())
    }
}
