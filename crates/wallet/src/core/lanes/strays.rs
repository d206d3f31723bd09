//! Transfers to lanes that a backup is too old to follow.
//!
//! Such a transfer names a recent ticket of that lane. The refund ticket before it says all that the
//! lane held then, so the wallet looks that one up, and follows the lane from there.

use std::collections::BTreeSet;

use super::{Filed, Lane, LaneId, Lanes, Loss, Scene, lane_of};

impl Lane {
    /// Every epoch of its generation that the store remembers.
    pub(super) fn any_epoch(&self, scene: &Scene) -> Filed {
        let first = scene.schedule.first_epoch(self.generation(scene)).expect("it has begun");
        Filed::Since(scene.epoch.saturating_sub(scene.lifetime).max(first).min(self.born))
    }
}

impl Lanes {
    /// For the end of catching up, with the transfers that have found no target. It goes on if any
    /// of them leads somewhere.
    pub(super) fn follow_strays(&mut self) {
        // A restored snapshot may have taken a lane for expired before it knew that it was behind.
        let may_miss_a_lane = self.lost_track || self.written_off + self.unresolved > 0;
        let closed: BTreeSet<_> = self.closed.iter().copied().map(lane_of).collect();
        self.ahead.retain(|(to, _)| may_miss_a_lane && !closed.contains(&lane_of(*to)));
        self.ahead.sort_by_key(|(to, _)| *to);
        for (to, transfer) in self.ahead.iter().rev() {
            let is_unknown = self.lanes.get(&lane_of(*to)).is_none_or(|lane| lane.untraceable);
            if let Some(before) = to.previous().filter(|_| is_unknown) {
                let lead = Lane::new(before, transfer.ticket.refund.epoch, 0);
                self.lanes.insert(lead.id(), Lane { unchecked: true, is_lead: true, ..lead });
                self.lost_track = true;
            }
        }
        if !self.is_behind() {
            self.ahead.clear();
            self.closed.clear();
        }
    }

    /// Takes in that the store has forgotten a lead too. What was sent to its lane is out of reach.
    pub(super) fn lose_lead(&mut self, id: LaneId) -> Loss {
        self.lanes.remove(&id);
        let strays = self.ahead.extract_if(.., |(to, _)| lane_of(*to) == id);
        let expired = strays.map(|(_, transfer)| transfer.amount.nanos()).sum();
        self.written_off += expired;
        self.out_of_reach += expired;
        self.tidy_up();
        Loss { expired, unresolved: 0 }
    }

    /// Takes in that the lanes hold `surplus` more than the books say. Returns how much of that had
    /// been written off, and has now been found.
    pub fn recover(&mut self, surplus: u64) -> u64 {
        let found = if self.lost_track { surplus.min(self.written_off) } else { 0 };
        self.written_off -= found;
        self.out_of_reach = self.out_of_reach.saturating_sub(found);
        found
    }
}
