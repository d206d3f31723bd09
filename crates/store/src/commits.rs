//! Group commit: when to sync, and which replies each sync releases.
//!
//! A busy node works in cycles. It reads its sockets, syncs once, sends the replies, and rests until
//! the next cycle. If its disk is slow or its requests are many, the disk's own thread syncs, and
//! wakes it afterwards.

use std::time::Duration;

use quietmeter_disk::{Disk, Seq};
use quietmeter_register::Barrier;
use quietmeter_transport::Load;
use tokio::time::Instant;

use crate::limits::{BUSIEST_CYCLE, CROWD, CYCLE, FULL_RATE, GROUP, QUICK_SYNC, SYNC_LAG};

pub struct Commits {
    load: Load,
    /// The newest barrier that no sync covers. It stands for the earlier ones too.
    wanted: Option<Barrier>,
    running: Option<Running>,
    next_cycle: Instant,
    last_sync: Duration,
    open_records: usize,
}

struct Running {
    through: Seq,
    barrier: Barrier,
    begun: Instant,
}

impl Commits {
    pub fn new() -> Self {
        Self {
            load: Load::new(FULL_RATE),
            wanted: None,
            running: None,
            next_cycle: Instant::now(),
            last_sync: Duration::ZERO,
            open_records: 0,
        }
    }

    pub fn note_load(&mut self, now: Instant, requests: u32, open_records: usize) {
        self.open_records = open_records;
        self.load.count(now.into_std(), requests);
    }

    pub fn want(&mut self, barrier: Barrier) {
        self.wanted = Some(barrier);
    }

    /// The barrier whose writes are now durable, and how long its sync took.
    pub fn take_finished(&mut self, now: Instant, durable: Seq) -> Option<(Barrier, Duration)> {
        let finished = self.running.take_if(|running| running.through <= durable)?;
        self.last_sync = now - finished.begun;
        Some((finished.barrier, self.last_sync))
    }

    /// Returns whether a sync has begun. It may have finished too.
    pub fn begin_if_due(&mut self, now: Instant, disk: &mut Disk) -> bool {
        let is_due = self.running.is_none() && now >= self.next_cycle;
        let Some(barrier) = self.wanted.take_if(|_| is_due) else { return false };
        self.next_cycle = now + self.cycle();
        let through = if self.can_wait_for_disk() { disk.commit_here() } else { disk.commit() };
        self.running = Some(Running { through, barrier, begun: now });
        true
    }

    /// Whether the thread would only rest during the sync.
    fn can_wait_for_disk(&self) -> bool {
        self.last_sync < QUICK_SYNC && self.time_to_fill() > BUSIEST_CYCLE
    }

    fn cycle(&self) -> Duration {
        let longest = if self.open_records >= CROWD { CYCLE } else { self.load.scale(CYCLE) };
        longest.min(self.time_to_fill().max(BUSIEST_CYCLE))
    }

    fn time_to_fill(&self) -> Duration {
        Duration::from_secs_f64(GROUP / self.load.rate().max(1.0))
    }

    /// When to look again, even if neither the disk nor a socket has news.
    pub fn due(&self) -> Option<Instant> {
        (self.running.is_none() && self.wanted.is_some()).then_some(self.next_cycle)
    }

    /// Reading sockets any sooner would not get a vote out any sooner.
    pub fn next_cycle(&self) -> Instant {
        self.next_cycle
    }

    pub fn is_idle(&self) -> bool {
        self.wanted.is_none() && self.running.is_none()
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.running.as_ref().is_some_and(|running| now >= running.begun + SYNC_LAG)
    }
}
