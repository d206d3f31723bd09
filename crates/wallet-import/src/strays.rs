//! Transfers to lanes that a backup is too old to follow.
//!
//! Such a transfer names a recent ticket of that lane. The refund ticket before it says all that the
//! lane held then, so the wallet looks that one up, and follows the lane from there.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;

use crate::lanes::{Lane, Origin, Pass};
use crate::{Lanes, Scene, lane_of};

impl Lane {
    /// The first epoch of its generation that the store remembers.
    pub(super) fn oldest_remembered(&self, scene: &Scene) -> Epoch {
        let first = scene.schedule.first_epoch(self.generation(scene)).expect("it has begun");
        scene.epoch.saturating_sub(scene.lifetime).max(first).min(self.born)
    }
}

impl Lanes {
    /// For the end of catching up, with the transfers that have found no target. It goes on if any
    /// of them leads somewhere.
    pub(super) fn follow_strays(&mut self) {
        // A restored snapshot may have taken a lane for expired before it knew that it was behind.
        let may_miss_a_lane = self.lost_track || self.written_off + self.unresolved > 0;
        let closed: BTreeSet<_> = self.pass.closed.iter().copied().map(lane_of).collect();
        self.pass.ahead.retain(|(to, _)| may_miss_a_lane && !closed.contains(&lane_of(*to)));
        // The earliest comes first, since the lane may have passed that money on before the next.
        self.pass.ahead.sort_by_key(|(to, _)| *to);
        for (to, transfer) in &self.pass.ahead {
            let is_unknown =
                self.lanes.get(&lane_of(*to)).is_none_or(|lane| lane.is_out_of_reach());
            if let Some(before) = to.previous().filter(|_| is_unknown) {
                let lead = Lane::new(before, transfer.ticket.refund.epoch);
                let lost = self
                    .lanes
                    .insert(lead.id(), Lane { unchecked: true, origin: Origin::Lead, ..lead });
                // The lane's old ticket may have sent money to others, which are not found with it.
                let lost = lost.as_ref().map_or(0, Lane::value);
                (self.written_off, self.unbooked) = (self.written_off + lost, self.unbooked + lost);
                self.lost_track = true;
                self.joined.insert(before);
            }
        }
        if !self.is_behind() && !self.probe() {
            self.pass = Pass { is_routine: self.pass.is_routine, ..Pass::default() };
        }
    }

    /// Whether the lane that `first` opens was reached another way, before the spend that opened it: as a
    /// gate that was searched for, or from a lead. Following it again would count its payouts twice.
    pub(super) fn was_followed(&self, first: TicketId) -> bool {
        let is_its = |ticket: &TicketId| lane_of(*ticket) == lane_of(first);
        self.used_gates.contains(&first) || self.pass.closed.iter().chain(&self.joined).any(is_its)
    }

    /// Takes in that the store has forgotten the `lead` too. What was sent just after it is out of reach.
    pub(super) fn lose_lead(&mut self, lead: TicketId) {
        self.lanes.remove(&lane_of(lead));
        self.joined.remove(&lead);
        self.write_off_transfers(|to| to.previous() == Some(lead));
        self.tidy_up();
    }

    /// A transfer to a ticket before the one at which its lane was joined may have gone anywhere since.
    pub(super) fn write_off_skipped_transfers(&mut self) {
        let joined = self.joined.clone();
        self.write_off_transfers(|to| {
            joined.iter().any(|it| lane_of(*it) == lane_of(to) && to < *it)
        });
    }

    fn write_off_transfers(&mut self, is_lost: impl Fn(TicketId) -> bool) {
        let lost = self.pass.ahead.extract_if(.., |(to, _)| is_lost(*to));
        let lost: u64 = lost.map(|(_, transfer)| transfer.amount.nanos()).sum();
        for sum in [&mut self.written_off, &mut self.unbooked, &mut self.out_of_reach] {
            *sum += lost;
        }
    }

    /// What has been written off that the history has yet to hear of.
    pub fn take_unbooked(&mut self) -> u64 {
        std::mem::take(&mut self.unbooked)
    }

    /// Takes in that the lanes hold `surplus` more than the books say. Returns how much of that had
    /// been written off, and has now been found.
    pub fn recover(&mut self, surplus: u64) -> u64 {
        let found = if self.lost_track { surplus.min(self.written_off) } else { 0 };
        self.written_off -= found;
        self.out_of_reach = self.out_of_reach.saturating_sub(found);
        found
    }

    /// The same for all that is out of reach.
    pub fn recover_all(&mut self) -> u64 {
        self.recover(self.out_of_reach)
    }
}
