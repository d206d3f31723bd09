//! Crossing in parts (N20, F24).
//!
//! While calls hold some of an old generation's money, the rest crosses ahead of it. The gate that it does not fill
//! leaves *room*, which is then a gate like any other: a page gives it to one lane, and that lane's transfer uses it up.

use quietmeter_credit::TicketId;
use serde::{Deserialize, Serialize};

use super::allowances::Lagging;
use super::lanes::Lane;
use super::note::{MOST, lane_of, money};
use super::pages::{Gate, Listing, Rooms};
use super::{Funds, Key, Note, Notes, Purses, Send, limits};

/// What a listing has only during a crossing in parts. Pages and records have it last, in versions of their own.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Parts(Rooms, Lagging);

impl Listing {
    pub(super) fn parts(&self) -> Parts {
        Parts(self.rooms.clone(), self.allowances.lagging())
    }

    pub(super) fn set_parts(&mut self, Parts(rooms, lagging): Parts) {
        self.rooms = rooms;
        self.allowances.set_lagging(lagging);
    }

    pub(super) fn room(&self, ticket: TicketId) -> Option<&Note> {
        self.rooms.get(&ticket)?.as_ref()
    }

    pub(super) fn rooms_bytes(&self) -> usize {
        self.rooms.len() * limits::TIP_BYTES
    }

    /// A gate stays listed as used, since its deposit would offer it again.
    pub(super) fn forget_room(&mut self, ticket: TicketId) {
        if self.rooms.remove(&ticket).flatten().is_some() {
            self.gates.remove(&ticket);
        }
    }
}

impl Purses {
    /// What the entry of a gate or a room sends.
    pub(super) fn room_to_leave(&mut self, key: Key) -> Option<Send> {
        let (tip, listing) = (&self.lanes[key].tip, &self.common.listing);
        let width = match &tip.funds {
            Funds::Room(note) => note.amount.nanos(),
            Funds::Gate { ticket, deposit } if listing.rooms.contains_key(ticket) => {
                listing.leaves.get(deposit)?.nanos().min(MOST)
            }
            _ => return None,
        };
        // Like a gate, a room is of its generation's first epoch, and lasts a lifetime from then.
        let (left, switch) = (money(width.checked_sub(tip.value())?), tip.born());
        Some(Send::Room { left, ticket: TicketId::first(switch, self.new_lanes(key)) })
    }

    /// For each spend that is followed in the common purse.
    pub(super) fn follow_room(&mut self, spent: TicketId, notes: &Notes) {
        if !self.common.listing.rooms.contains_key(&spent) && notes.room.is_none() {
            return;
        }
        let is_kept = !planted!(self, ForgetsTheRoom);
        let room = notes.room.clone().filter(|it| it.amount.nanos() > self.scene.merge_cost());
        let listing = &mut self.edit_common().listing;
        listing.forget_room(spent);
        listing.rooms.extend(room.filter(|_| is_kept).map(|it| (it.ticket, Some(it))));
    }

    /// The rooms that no money is left for, or whose time is over.
    pub(super) fn spare_rooms(&self) -> Vec<TicketId> {
        let rooms = self.common.listing.rooms.keys().copied();
        let is_spare =
            |it: &TicketId| self.scene.is_beyond_recall(it.opened()) || self.remainder().is_none();
        rooms.filter(is_spare).collect()
    }

    pub(super) fn has_a_gate(&self, lane: &Lane) -> bool {
        let given = Gate::GivenTo(lane_of(lane.ticket()));
        self.common.listing.gates.values().any(|it| *it == given)
    }

    /// Whether a page of this `cost` would leave too little in a lane to send to its gate. It would be dropped as dust, and
    /// the gate with it, which the money that crosses later needs.
    pub(super) fn would_waste_a_gate(&self, lane: &Lane, cost: u64) -> bool {
        !self.scene.is_current(lane.born())
            && lane.value() <= cost + 4 * self.scene.merge_cost()
            && self.has_a_gate(lane)
    }
}
