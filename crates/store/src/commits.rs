//! Group commit: when to sync, and which replies each sync releases.
//!
//! A busy node works in cycles. It reads its sockets, syncs once, sends the replies, and rests until
//! the next cycle. If its disk is slow or its requests are many, the disk's own thread syncs, and
//! wakes it afterwards.

use std::time::Duration;

use quietmeter_disk::{Disk, Seq};
use quietmeter_store_core::{Barrier, Caller};
use quietmeter_transport::Load;
use tokio::time::Instant;

use crate::limits::{
    CROWD, CYCLE, FULL_RATE, GROUP, HUNG, LONE_CYCLE, QUICK_SYNC, SHARED_TIME, SHORTEST_CYCLE,
    SYNC_LAG,
};

pub struct Commits {
    load: Load,
    /// The newest barrier that no sync covers. It stands for the earlier ones too.
    wanted: Option<Barrier>,
    running: Option<Running>,
    next_cycle: Instant,
    last_sync: Duration,
    /// A claim has come since the last sync, amid many undecided calls.
    is_crowded: bool,
    /// Who sent the last claim, and until when the node counts as serving several gateways.
    claimer: Option<Caller>,
    shared_until: Instant,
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
            is_crowded: false,
            claimer: None,
            shared_until: Instant::now(),
        }
    }

    pub fn note_claim(&mut self, now: Instant, caller: Caller) {
        if self.claimer.replace(caller).is_some_and(|last| last != caller) {
            self.shared_until = now + SHARED_TIME;
        }
    }

    pub fn note_load(
        &mut self,
        now: Instant,
        requests: u32,
        has_claims: bool,
        open_records: usize,
    ) {
        self.is_crowded |= has_claims && open_records >= CROWD;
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
        (self.next_cycle, self.is_crowded) = (now + self.cycle(now), false);
        let through = if self.can_wait_for_disk() { disk.commit_here() } else { disk.commit() };
        self.running = Some(Running { through, barrier, begun: now });
        true
    }

    /// Whether the thread would only rest during the sync.
    fn can_wait_for_disk(&self) -> bool {
        self.last_sync < QUICK_SYNC && self.time_to_fill() > SHORTEST_CYCLE
    }

    /// At a low rate a sync for settlements alone starts no rest, which the next claim would sit out.
    /// A lone gateway's claims come a round at a time, so a longer cycle would delay them and share no more.
    fn cycle(&self, now: Instant) -> Duration {
        let (least, most) = match now < self.shared_until {
            true => (SHORTEST_CYCLE, self.time_to_fill().max(SHORTEST_CYCLE)),
            false => (LONE_CYCLE, LONE_CYCLE),
        };
        let by_rate = self.load.scale(CYCLE).min(most);
        if self.is_crowded { by_rate.max(least) } else { by_rate }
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

    /// When the sync that is under way will count as hung.
    pub fn hangs_at(&self) -> Option<Instant> {
        self.running.as_ref().map(|running| running.begun + HUNG)
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.running.as_ref().is_some_and(|running| now >= running.begun + SYNC_LAG)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After five seconds at `rate` requests a second, with many calls undecided and claims from so many gateways.
    fn cycle_ms(rate: u32, gateways: u64) -> u128 {
        let (mut commits, mut now) = (Commits::new(), Instant::now());
        for request in 0..u64::from(5 * rate) {
            now += Duration::from_secs(1) / rate;
            request.checked_rem(gateways).inspect(|&caller| commits.note_claim(now, caller));
            commits.note_load(now, 1, gateways > 0, CROWD);
        }
        commits.cycle(now).as_millis()
    }

    #[test]
    fn the_cycle_is_longest_where_every_sync_would_serve_only_a_few() {
        assert_eq!([100, 7000, 100_000].map(|rate| cycle_ms(rate, 2)), [3, 6, 3]);
        assert_eq!(cycle_ms(7000, 1), 1, "one gateway gathers its own claims");
    }

    #[test]
    fn a_trickle_of_settlements_makes_no_claim_wait() {
        assert_eq!(cycle_ms(100, 0), 0);
    }
}
