//! S5: which calls count as running, and the sweep of those that no longer do.
//!
//! A gateway names its calls to every replica, also to one that it never asked. Any majority that
//! could refund a call then has a replica of the majority that its gateway reaches.

use std::cmp::Reverse;

use quietmeter_protocol::Epoch;

use super::Node;
use super::replica::{Replica, Role};
use crate::limits::{
    COVER_LEASE, DEADLINE, LEASE, MAX_EARLY_RELEASES, MAX_NAMED_CALLS, MAX_SWEEPS, PAUSE,
    REFUNDED_WITHIN, SWEEP_INTERVAL, SWEEP_STAGGER, SWEPT_WITHIN,
};
use crate::{Attempt, Key, Record, Slot, Storage, Tick};

/// An undecided record.
pub(super) struct Open {
    pub record: Record,
    /// Until when the call counts as running.
    pub lease: Tick,
    /// The attempt whose claim brought the lease, until a heartbeat renews it.
    pub claimant: Option<Attempt>,
    /// The sweep leaves the record alone until then, because someone has just tried to decide it.
    swept: Tick,
    /// When a coordinator last showed that the call had no settlement. A loaded or copied record
    /// may be of any age.
    pub heard: Option<Tick>,
}

impl Open {
    pub fn leased(record: Record, until: Tick) -> Self {
        Self { record, lease: until, claimant: None, swept: 0, heard: None }
    }

    /// For a record that a ballot has brought.
    pub fn being_decided(record: Record, now: Tick) -> Self {
        Self { record, lease: 0, claimant: None, swept: now + DEADLINE, heard: None }
    }

    fn is_due(&self, now: Tick, wait: Tick, horizon: Epoch) -> bool {
        now >= self.lease.max(self.swept) + wait && self.record.terms.floor >= horizon
    }

    /// S16: whether the call may have ended before the window that a reopening allows for sweeps.
    pub fn is_overdue(&self, now: Tick) -> bool {
        self.heard.is_none_or(|heard| now >= heard + SWEPT_WITHIN)
    }
}

impl<S: Storage> Node<S> {
    /// Comes before any input. A node that is long overdue was paused, and may have heartbeats yet
    /// to read.
    pub(super) fn set_time(&mut self, now: Tick) {
        let late =
            now.saturating_sub(std::mem::replace(&mut self.io.now, now).max(self.attends_at()));
        self.lateness.add(late);
        if late >= PAUSE {
            self.replicas.values_mut().for_each(|replica| replica.renew_leases(now));
        }
    }

    pub(super) fn on_heartbeat(&mut self, running: Vec<Slot>) {
        let now = self.io.now;
        for Slot { shard, key } in running {
            let Some(replica) = self.replicas.get_mut(&shard) else { continue };
            if let Some(open) = replica.open.get_mut(&key) {
                (open.lease, open.claimant) = (now + LEASE, None);
                if open.record.accepted.is_none() {
                    open.heard = Some(now);
                }
            }
            // Even beside a record, which may be a rival's claim that is about to be released.
            if self.named_calls < MAX_NAMED_CALLS || replica.named.contains_key(&key) {
                self.named_calls += usize::from(replica.named.insert(key, now + LEASE).is_none());
            }
        }
        self.due = self.due.min(self.swept + SWEEP_INTERVAL);
    }

    /// Those that no other seat sweeps sooner come last, and so are taken first. The others are taken from
    /// the opposite end of their own seat's list, so that two seats seldom compete for one.
    pub(super) fn order_orphans(&mut self) {
        let first_hand = |(wait, slot): &(Tick, Slot)| (*wait == 0).then_some(Reverse(slot.shard));
        self.orphans.sort_by_key(|it| (Reverse(it.0), first_hand(it)));
    }

    /// Hands orphans to the coordinator for as long as it has room. One may have been named or decided meanwhile.
    pub(super) fn sweep_on(&mut self) {
        let now = self.io.now;
        while self.coordinator.operations() < MAX_SWEEPS
            && let Some((_, slot)) = self.orphans.pop()
        {
            let Some(replica) = self.replicas.get_mut(&slot.shard) else { continue };
            let (Some(wait), horizon) = (replica.sweep_wait(), replica.horizon()) else { continue };
            let open = replica.open.get_mut(&slot.key);
            if let Some(open) = open.filter(|open| open.is_due(now, wait, horizon)) {
                open.swept = now + DEADLINE;
                self.coordinator.sweep(now, slot, &open.record);
            }
        }
    }
}

impl Replica {
    pub fn named_until(&self, key: Key) -> Tick {
        self.named.get(&key).copied().unwrap_or(0)
    }

    /// For an attempt that has given up too late to take its claim back, or whose claim is still on
    /// its way or in a wide search. Its lease would keep the orphan that it ran into from its refund.
    pub fn end_lease(&mut self, now: Tick, key: Key, attempt: Attempt) {
        let until = self.named_until(key).max(now + COVER_LEASE);
        if let Some(open) = self.open.get_mut(&key).filter(|open| open.claimant == Some(attempt)) {
            open.lease = open.lease.min(until);
        } else if self.released.len() < MAX_EARLY_RELEASES {
            self.released.insert(attempt, now + DEADLINE);
        }
    }

    /// That of a claim which is granted now.
    pub fn first_lease(&self, attempt: Attempt) -> Tick {
        if self.released.contains_key(&attempt) { 0 } else { LEASE }
    }

    pub fn has_leases(&self) -> bool {
        !self.open.is_empty() || !self.named.is_empty()
    }

    fn renew_leases(&mut self, now: Tick) {
        let leases = self.open.values_mut().map(|open| &mut open.lease);
        leases.chain(self.named.values_mut()).for_each(|lease| *lease = now + LEASE);
    }

    /// For a sweep that has met another replica's lease, which may be a short one of a repeat or a
    /// cover. Once the refund is overdue, the call more likely runs and cannot reach this replica.
    pub fn sweep_again(&mut self, now: Tick, key: Key) {
        let wait = self.sweep_wait().unwrap_or(0);
        let is_in_time = |open: &&mut Open| now + LEASE < open.lease + REFUNDED_WITHIN;
        if let Some(open) = self.open.get_mut(&key).filter(is_in_time) {
            open.swept = now.saturating_sub(wait);
        }
    }

    /// How long after a lease this seat sweeps, if it does at all.
    fn sweep_wait(&self) -> Option<Tick> {
        let me = self.seat.filter(|_| self.role == Role::Voting)?.member;
        let position = self.view.seats.iter().position(|seat| seat.member == me)?;
        Some(((position + self.id.0 as usize) % self.view.seats.len()) as Tick * SWEEP_STAGGER)
    }

    /// Lists the records whose calls have gone quiet, each with how long this seat lets others go first.
    pub fn sweep(&mut self, now: Tick, orphans: &mut Vec<(Tick, Slot)>) {
        self.named.retain(|_, lease| now < *lease);
        self.released.retain(|_, until| now < *until);
        // Or one burst would cost its memory, and the time to scan it, for ever.
        self.named.shrink_to(4 * self.named.len() + 256);
        self.open.shrink_to(4 * self.open.len() + 256);
        let (Some(wait), horizon) = (self.sweep_wait(), self.horizon()) else { return };
        let due = self.open.iter().filter(|(_, open)| open.is_due(now, wait, horizon));
        orphans.extend(due.map(|(&key, _)| (wait, Slot { shard: self.id, key })));
    }
}
