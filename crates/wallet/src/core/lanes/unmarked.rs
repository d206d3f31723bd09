//! Merges that releases up to 0.3.0 made, whose first half names no source (C12).
//!
//! To another copy, that half looks like any built-in call of such a release. So the ticket that one
//! issues is a *suspect*, and is held for every ticket that could be its source. Those that the wallet
//! knows are spent first. One that is out of reach cannot be, so the suspect waits for a newer state.

use std::cmp::Reverse;

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Money, RefundTicket, Salt};

use super::spend::Mismatch;
use super::{Job, Lane, Lanes, Millis, Scene, Settled, Status};

/// The step, in base fees, by which the sizes of suspects are compared.
const SIZE_STEP: u64 = 128;

impl Lane {
    /// A ticket gets at most one transfer, and a spend that has left cannot be held back.
    pub(super) fn is_suspect(&self) -> bool {
        self.is_unmarked && self.incoming.is_none() && self.attempts.is_empty()
    }

    /// A merge's source is issued before its target.
    fn could_be_the_source_of(&self, target: &Lane) -> bool {
        self.id() != target.id() && self.born <= target.born && !(self.is_gate() || self.paid_out)
    }

    /// Every spend of a crossing names its generation's last epoch, so all of its suspects are of one age.
    /// But 0.3.0 merges the smaller lane into the larger, so the smaller must go first. The size is coarse,
    /// since the first half's fee makes the target the smaller of two lanes that were equal.
    fn size_in_a_crossing(&self, scene: &Scene) -> Option<u64> {
        let next_epoch = self.born.saturating_add(1).min(scene.epoch);
        (scene.schedule.of(next_epoch) > self.generation(scene))
            .then(|| self.value() / (SIZE_STEP * scene.fee.nanos()).max(1))
    }
}

impl Lanes {
    /// [`Self::settle`] for a spend whose salt lacks this release's mark. `fee` is today's base fee.
    pub fn settle_unmarked(
        &mut self,
        (spent, ticket, state): (TicketId, RefundTicket, State),
        sent: Option<Salt>,
        fee: Money,
        now: Millis,
    ) -> Result<Settled, Mismatch> {
        let funds = self.at(spent).map(|lane| lane.funds());
        let settled = self.settle((spent, ticket, state), sent, now)?;
        // A built-in call is charged all of its reserve, or nothing if its gateway dies. A payout that has
        // come back looks like the latter, but left nothing in its lane, which no merge's first half does.
        if let Some((funds, next)) = funds.zip(spent.next().and_then(|next| self.at(next)))
            && (next.is_anothers && state.to.is_none() && state.left > Money::ZERO)
            && ([Money::ZERO, fee].contains(&ticket.refund.amount) || next.own.nanos() == funds)
        {
            next.is_unmarked = true;
            self.has_new_suspects = true;
        }
        Ok(settled)
    }

    /// For the end of catching up, when every ticket that could be a suspect's source is known.
    pub(super) fn find_sources(&mut self) {
        if std::mem::take(&mut self.has_new_suspects) {
            let suspects =
                Vec::from_iter(self.lanes.values().filter(|it| it.is_suspect()).cloned());
            for lane in self.lanes.values_mut() {
                lane.may_send |= suspects.iter().any(|it| lane.could_be_the_source_of(it));
            }
        }
    }

    /// Whether `lane` is a suspect that must wait.
    pub(super) fn is_held_on_suspicion(&self, lane: &Lane, scene: &Scene) -> bool {
        // Of two suspects of one epoch, nothing shows which is the target. Outside a crossing the larger
        // goes first, so that only the smaller is at risk, and only until it has been spent too.
        let order = |it: &Lane| {
            (it.is_suspect(), it.born, it.size_in_a_crossing(scene), Reverse(it.value()), it.id())
        };
        let goes_first = |source: &Lane| {
            // One that is held for an unspent ticket sends nothing, and may be waiting for `lane`.
            source.may_send
                && self.source_of(source).is_none()
                && source.could_be_the_source_of(lane)
                && (source.value() >= scene.fee.nanos() || source.may_be_claimed())
                && order(source) < order(lane)
        };
        lane.is_suspect()
            && (self.awaits_a_newer_state(lane, scene) || self.lanes.values().any(goes_first))
    }

    /// Whether `lane` may have been sent money from a lane that is out of reach.
    pub(super) fn awaits_a_newer_state(&self, lane: &Lane, scene: &Scene) -> bool {
        lane.is_suspect() && self.out_of_reach > 0 && !lane.is_in_its_last_quarter(scene)
    }

    /// The credit that is out of reach, in nano-dollars, if a suspect is waiting for it.
    pub fn awaited_from_a_newer_state(&self, scene: &Scene) -> Option<u64> {
        let waits = |lane| self.awaits_a_newer_state(lane, scene);
        self.lanes.values().any(waits).then_some(self.out_of_reach)
    }

    /// Spends a ticket that may be a suspect's source. This comes before any call, since that suspect
    /// may have had to go first.
    pub(super) fn shut_out_a_merge(&self, scene: &Scene) -> Option<Job> {
        let is_due = |lane: &&Lane| {
            lane.may_send && !lane.is_resting(scene) && self.status(lane, scene) == Status::Idle
        };
        self.lanes.values().filter(is_due).find_map(|lane| lane.cancel(scene))
    }
}
