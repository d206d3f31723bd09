//! The end of a wallet's lanes: their last gates lead into a generation of notes, where purses spend them (K6).
//!
//! Money leaves the lanes as soon as it has been sent to such a gate. What opens the gate is kept for good, since
//! each slot of purses must be told of it until a page lists it.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};
use serde::{Deserialize, Serialize};

use crate::{Lanes, Scene, Transfer, lane_of};

/// Money that has been sent to a gate into the first generation of notes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bridge {
    pub gate: TicketId,
    pub sent: Money,
    /// `None` if only the gate's own spend was found, which another copy has made.
    pub transfer: Option<Transfer>,
    /// Until then other copies cannot see that the gate is taken, so nothing else moves (K7).
    is_spent: bool,
}

impl Scene {
    /// Whether `ticket` is a gate into notes, or belongs to purses anyway.
    pub fn is_of_notes(&self, ticket: TicketId) -> bool {
        self.notes_since.is_some_and(|since| since <= ticket.opened())
    }
}

impl Lanes {
    /// Gives up the gates that lead into notes, and the deposits made there. Returns what they held, in nano-dollars.
    pub fn hand_over(&mut self, notes_since: Option<Epoch>) -> u64 {
        let Some(since) = notes_since else { return 0 };
        let gates = self.lanes.extract_if(.., |_, lane| lane.is_gate() && lane.born >= since);
        let gates = Vec::from_iter(gates.filter_map(|(_, it)| Some((it.ticket, it.incoming?))));
        let moved: u64 =
            gates.iter().map(|(gate, it)| self.add_bridge(*gate, it.amount, Some(*it))).sum();
        // Release 0.3.1 opens a lane for such a deposit, and can never spend from it. Purses find it by its path.
        let deposits =
            self.lanes.extract_if(.., |_, lane| lane.is_deposit() && lane.ticket.opened() >= since);
        let deposited: u64 = deposits.map(|(_, lane)| lane.value()).sum();
        if !gates.is_empty() || deposited > 0 {
            self.tidy_up();
        }
        moved + deposited
    }

    /// Takes in that a gate which was searched for has been spent, and had about so much. Returns what that
    /// adds to the purses.
    pub fn found_a_bridge(&mut self, gate: TicketId, sent: Money) -> u64 {
        self.lanes.remove(&lane_of(gate));
        self.used_gates.insert(gate);
        self.pass.has_news = true;
        let moved = self.add_bridge(gate, sent, None);
        self.bridge_is_spent(gate);
        self.tidy_up();
        moved
    }

    fn add_bridge(&mut self, gate: TicketId, sent: Money, transfer: Option<Transfer>) -> u64 {
        if self.bridges.iter().any(|it| it.gate == gate) {
            return 0;
        }
        self.bridges.push(Bridge { gate, sent, transfer, is_spent: false });
        sent.nanos()
    }

    pub fn bridge_is_spent(&mut self, gate: TicketId) {
        self.bridges.iter_mut().for_each(|it| it.is_spent |= it.gate == gate);
    }

    pub fn bridges(&self) -> &[Bridge] {
        &self.bridges
    }

    pub(super) fn unspent_bridges(&self) -> impl Iterator<Item = &Bridge> {
        self.bridges.iter().filter(|it| !it.is_spent)
    }
}
