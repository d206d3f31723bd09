//! How copies that have lost track of money keep out of each other's gates (K7).
//!
//! The store shows a gate only once it is spent, so such a copy cannot see what another has sent there.
//! They therefore meet at a row of tickets whose numbers every copy knows. Before it sends to a gate, a
//! copy sends a few fees to the first one that is unspent, and merges them back. The store gives each of
//! those tickets to one copy, and its refund ticket names that copy's lane. So whoever comes later
//! follows that lane, and either sees which gate it took or merges with it.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};

use crate::lanes::Lane;
use crate::{Job, Lanes, Scene, lane_of};

/// The meeting tickets of a generation open the lanes from this one on, in its last epoch.
const FIRST_LANE: u64 = 0xffff_ffff_0000;

pub(crate) fn is_meeting(ticket: TicketId) -> bool {
    ticket.index() == 0 && ticket.lane() >= FIRST_LANE
}

impl Lanes {
    /// What `source` must send in place of its transfer to a gate. It is little, since it is lost if
    /// another copy comes to that ticket first.
    pub(super) fn begin_meeting(&self, source: &Lane, scene: &Scene) -> Option<(TicketId, Money)> {
        let meeting =
            self.due_meeting(source, scene).filter(|it| !self.lanes.contains_key(&lane_of(*it)))?;
        let (rest, worth_merging) = (source.value() - scene.fee.nanos(), 2 * scene.fee.nanos() + 1);
        // Where too little would be left to merge with, all of it crosses from the meeting ticket.
        let amount = if rest > 2 * worth_merging { worth_merging } else { rest };
        Some((meeting, Money::from_nanos(amount)?))
    }

    /// Merges a meeting ticket that is too small to move by itself. `None` too if a rise in the fee
    /// has left it with nothing to send, and `source` then crosses unannounced.
    pub(super) fn finish_meeting(&self, source: &Lane, scene: &Scene) -> Option<Job> {
        let meeting = self.lanes.get(&lane_of(self.due_meeting(source, scene)?))?;
        source.merge_from(meeting).filter(|_| meeting.value() > scene.fee.nanos())
    }

    /// Takes in that the meeting ticket `spent` is, by this copy or `by_another`.
    pub(super) fn met(&mut self, spent: TicketId, by_another: bool) {
        self.meetings.insert(spent);
        if by_another {
            self.search_meeting(spent.opened());
        }
    }

    /// Has the next meeting ticket looked up, of the generation whose `last` epoch this is.
    pub(super) fn search_meeting(&mut self, last: Epoch) {
        let next = self.next_meeting(last);
        let unknown = Lane { unchecked: true, ..Lane::new(next, last) };
        self.lanes.entry(lane_of(next)).or_insert(unknown);
    }

    fn due_meeting(&self, source: &Lane, scene: &Scene) -> Option<TicketId> {
        let is_announced =
            is_meeting(source.ticket) || source.incoming.is_some_and(|it| is_meeting(it.from));
        let last = scene.schedule.first_epoch(source.generation(scene) + 1)? - 1;
        (!is_announced && self.may_miss_a_lane(scene)).then(|| self.next_meeting(last))
    }

    fn next_meeting(&self, last: Epoch) -> TicketId {
        let mut row = (FIRST_LANE..).map(|lane| TicketId::first(last, lane));
        row.find(|it| !self.meetings.contains(it)).expect("the row has no end")
    }
}
