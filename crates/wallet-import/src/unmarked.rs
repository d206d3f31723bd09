//! Merges that releases up to 0.3.0 made, whose first half names no source (C12).
//!
//! To another copy, that half looks like any built-in call of such a release. So the ticket that one
//! issues is a *suspect*. Gateways refuse those releases' spends, so a second half is in the store
//! already or never will be, and catching up finds it. If the source's lane is too old to follow, its
//! later tickets are tried in turn until the store remembers one. Failing that, the suspect waits for a newer state.

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Epoch, Money, Salt, SchnorrTicket};
use serde::{Deserialize, Serialize};

use crate::lanes::{Lane, Origin};
use crate::{Lanes, Mismatch, Scene, Settled, lane_of};

/// The tickets of a lane that are tried at a time. Each takes a look-up, and the largest lane makes only built-in calls.
pub(super) const PROBES: u32 = 1024;

/// The search for a spend that the store still has, on a lane that is too old to follow.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Probe {
    tried: TicketId,
    born: Epoch,
    left: u32,
}

impl Lane {
    /// A ticket gets at most one transfer, and a spend that has left cannot be held back.
    pub(super) fn is_suspect(&self) -> bool {
        self.origin == Origin::Unmarked && self.incoming.is_none() && self.attempts.is_empty()
    }
}

impl Lanes {
    /// [`Self::settle`] for a spend whose salt has no mark. `fee` is today's base fee.
    pub fn settle_unmarked(
        &mut self,
        (spent, ticket, state): (TicketId, SchnorrTicket, State),
        sent: Option<Salt>,
        fee: Money,
    ) -> Result<Settled, Mismatch> {
        let funds = self.at(spent).map(|lane| lane.funds());
        let settled = self.settle((spent, ticket, state), sent)?;
        // A built-in call is charged all of its reserve, or nothing if its gateway dies. A payout that has
        // come back looks like the latter, but left nothing in its lane, which no merge's first half does.
        if let Some((funds, next)) = funds.zip(spent.next().and_then(|next| self.at(next)))
            && (next.is_anothers() && state.to.is_none() && state.left > Money::ZERO)
            && ([Money::ZERO, fee].contains(&ticket.refund.amount) || next.own.nanos() == funds)
        {
            next.origin = Origin::Unmarked;
        }
        Ok(settled)
    }

    pub(super) fn may_probe(&mut self, tried: TicketId, born: Epoch) {
        self.probes.push(Probe { tried, born, left: PROBES });
    }

    /// For the end of catching up. Whether it goes on with one more ticket that could lead to a suspect's source.
    pub(super) fn probe(&mut self) -> bool {
        while self.out_of_reach > 0
            && self.lanes.values().any(Lane::is_suspect)
            && let Some(at) = self.probes.iter().rposition(|it| it.left > 0)
        {
            let Probe { tried, born, left } = self.probes.remove(at);
            let is_known = self.lanes.contains_key(&lane_of(tried)) || self.was_followed(tried);
            if let Some(next) = tried.next().filter(|_| !is_known) {
                let lead = Lane { unchecked: true, origin: Origin::Lead, ..Lane::new(next, born) };
                self.lanes.insert(lead.id(), lead);
                self.joined.insert(next);
                self.probes.push(Probe { tried: next, born, left: left - 1 });
                return true;
            }
        }
        false
    }

    /// Has the next catching up go on where each search has ended. No bound tells how far a lane has got.
    pub fn search_further(&mut self) {
        self.probes.iter_mut().for_each(|it| it.left = PROBES);
    }

    /// Whether `lane` may have been sent money from a lane that is out of reach.
    pub(super) fn awaits_a_newer_state(&self, lane: &Lane, scene: &Scene) -> bool {
        lane.is_suspect() && self.out_of_reach > 0 && !lane.is_in_its_last_quarter(scene)
    }
}
