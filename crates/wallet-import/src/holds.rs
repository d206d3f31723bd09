//! A merge's target must not be spent until its source is decided, or the transfer is lost (C12).
//!
//! The first half of a merge issues the target, and seals the source's name in its state. So every
//! copy of the wallet that reaches the target learns of the hold, whichever of them made it.

use quietmeter_credit::{State, TicketId};
use quietmeter_protocol::{Epoch, Money, SchnorrTicket};

use crate::lanes::Lane;
use crate::{Job, LaneId, Lanes, Run, Scene, Sought, Transfer};

/// The right to send to a held ticket.
///
/// Only [`Lanes::settle`] makes one, for the task whose own spend has just issued the target, and it
/// is never saved. A hold read from disk may be a backup's, whose target has since been spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hold {
    pub(super) source: TicketId,
    pub(super) target: TicketId,
    /// The epoch that the first half is filed under.
    pub(super) filed: Epoch,
}

impl Hold {
    /// A copy that cannot spend the source can only wait for the hold to run out.
    pub(super) fn has_run_out(&self, scene: &Scene) -> bool {
        scene.epoch > self.filed.saturating_add(1)
    }
}

/// A second half is proved at most one epoch after the first was `filed`, and accepted for one more.
pub(super) fn last_arrival(filed: Epoch) -> Epoch {
    filed.saturating_add(2)
}

/// A ticket that may yet send to a lane's. Spending that first would lose the money (C12).
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Held {
    pub source: TicketId,
    /// The last epoch in which a gateway could accept the transfer, once that is known.
    pub until: Option<Epoch>,
}

/// What became of such a source.
pub enum Traced {
    Settled(SchnorrTicket, State),
    Running,
    NotFound,
}

/// The source that the spend with this `state` holds its lane's next ticket for.
pub(super) fn sealed_in(state: &State) -> Option<TicketId> {
    state.to.filter(|_| state.sent == Money::ZERO)
}

impl Lanes {
    pub(super) fn is_held(&self, lane: &Lane, scene: &Scene) -> bool {
        // A source that a higher fee has made unspendable would otherwise hold its target for good.
        // It may have sent its money under the lower fee, though, so it is looked up first.
        let may_send = |source: &Lane| {
            source.value() >= scene.fee.nanos()
                || source.may_be_claimed()
                || source.held_for().is_some()
        };
        // Releases up to 0.3.0 sealed no hold. Only catching up finds the source of such a merge.
        let may_be_a_target =
            lane.is_anothers() && lane.incoming.is_none() && lane.attempts.is_empty();
        lane.held_for().is_some() && self.source_of(lane).is_none_or(may_send)
            || may_be_a_target && self.is_behind()
            || self.awaits_a_newer_state(lane, scene)
    }

    pub(super) fn is_awaited(&self, source: &Lane) -> bool {
        self.lanes.values().any(|lane| lane.held_for() == Some(source.ticket))
    }

    /// For when `source` is decided, or can no longer be spent.
    pub(super) fn end_holds_for(&mut self, source: TicketId) {
        for target in self.lanes.values_mut() {
            target.hold.take_if(|it| it.source == source);
        }
    }

    /// The look-up of a source that this copy has moved past, or cannot follow.
    pub(super) fn next_trace(&self, run: &Run) -> Option<Job> {
        let is_due = |lane: &&Lane| {
            lane.held_for().is_some_and(|source| !run.has_asked_about(source))
                && self.source_of(lane).is_none()
        };
        self.lanes.values().find(is_due).map(|lane| Job::Trace(lane.id()))
    }

    /// The ticket that `target` is held for.
    pub fn trace(&self, target: LaneId, scene: &Scene) -> Option<Sought> {
        let lane = self.lanes.get(&target)?;
        let (generation, since) = (lane.generation(scene), lane.oldest_remembered(scene));
        Some(Sought { ticket: lane.held_for()?, generation, since, is_fresh: false })
    }

    /// Takes in what the look-up of `source` found. Of a refund ticket it takes only the transfer.
    pub fn traced(&mut self, target: LaneId, source: TicketId, found: Traced, scene: &Scene) {
        let held = self.lanes.get_mut(&target).filter(|lane| lane.held_for() == Some(source));
        let Some(lane) = held else { return };
        // In an ended generation the ticket does not say when it was filed. The wallet's head may lag by one.
        let filed = if lane.is_current(scene) { lane.born } else { scene.epoch + 1 };
        let hold = lane.hold.as_mut().expect("it is held");
        let until = *hold.until.get_or_insert(last_arrival(filed));
        match found {
            Traced::Settled(ticket, state) if state.to == Some(lane.ticket) => {
                lane.receive(Transfer { from: source, ticket, amount: state.sent });
            }
            Traced::Settled(..) => lane.hold = None,
            Traced::NotFound if scene.epoch > until => lane.hold = None,
            Traced::NotFound | Traced::Running => {}
        }
    }

    fn source_of(&self, held: &Lane) -> Option<&Lane> {
        self.holding(held.held_for()?).filter(|lane| !lane.is_lead())
    }
}

impl Lane {
    pub(super) fn held_for(&self) -> Option<TicketId> {
        self.hold.map(|hold| hold.source)
    }

    /// A ticket gets at most one transfer, so this ends its hold.
    pub(super) fn receive(&mut self, transfer: Transfer) {
        let transfer = Some(transfer).filter(|it| it.amount > Money::ZERO);
        (self.incoming, self.hold) = (self.incoming.or(transfer), None);
        self.set_left_behind(false);
    }
}
