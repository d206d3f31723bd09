//! S9: a process that has lost what it once acknowledged in a shard has no seat there, and gets one
//! back only as a new incarnation.

use quietmeter_shardmap::Seat;

use super::membership::Identity;
use super::{Node, Output};
use crate::limits::{MAX_RESTART_DELAY, REPORT_INTERVAL};
use crate::{Damaged, Storage, Tick};

impl<S: Storage> Node<S> {
    /// For damage that scrubbing finds.
    pub fn on_damage(&mut self, now: Tick, damaged: Damaged) {
        self.set_time(now);
        self.repair(damaged);
    }

    pub(super) fn repair(&mut self, damaged: Damaged) {
        self.io.send(Output::Damaged(damaged));
        let (now, me) = (self.io.now, self.member());
        // Note the loss first, or a crash could leave a source with a hole in it.
        if let Some(replica) = self.replicas.get_mut(&damaged.shard) {
            replica.note_hole(&mut self.io, damaged.epoch);
            replica.barred = me;
        }
        self.io.write().discard(damaged.shard, damaged.epoch);
        if me.is_some() {
            if self.restart_due.is_none() {
                let is_quiet = self.restarted_at.is_none_or(|at| now > at + 10 * MAX_RESTART_DELAY);
                let delay = if is_quiet { 0 } else { self.restart_delay };
                self.restart_delay = (2 * delay).clamp(REPORT_INTERVAL, MAX_RESTART_DELAY);
                self.restart_due = Some(now + delay);
            }
            self.follow_map();
        }
    }

    /// Returns when to come back.
    pub(super) fn restart_if_due(&mut self) -> Tick {
        let Some(mut due) = self.restart_due.filter(|_| self.member().is_some()) else {
            return Tick::MAX;
        };
        if self.is_missed() {
            due = due.min(self.restarted_at.map_or(0, |at| at + REPORT_INTERVAL));
        }
        let now = self.io.now;
        if now < due {
            return due;
        }
        (self.restart_due, self.restarted_at, self.report_due) = (None, Some(now), now);
        self.identity = Identity::Starting(self.tenancy.ask(self.io.draw()));
        self.follow_map();
        Tick::MAX
    }

    /// Whether a damaged shard has no majority without this node, as when a peer has restarted and
    /// needs it for a source.
    fn is_missed(&self) -> bool {
        let is_other_voter = |seat: &&Seat| seat.member.node != self.io.me && seat.votes();
        let barred = self.replicas.values().filter(|replica| replica.barred == self.member());
        barred
            .filter_map(|replica| self.map.shard(replica.id))
            .any(|shard| shard.seats.iter().filter(is_other_voter).count() < shard.majority())
    }
}
