//! How a deposit that is funded late keeps out of a gate that another copy has sent to (K7).
//!
//! A copy that knows all of the money goes to no meeting, so one that cannot follow that money cannot see
//! which gate it took. But it took none of a deposit whose lane is still there: either it had not heard of
//! that deposit, or it had to merge the lane first. So such a lane crosses alone, through its deposit's gate.

use quietmeter_credit::TicketId;
use quietmeter_protocol::Money;

use super::{Lane, Lanes, Scene, Status, is_meeting};

impl Lane {
    /// Whether no other lane has had any of its deposit, and so none needs that deposit's gate.
    pub(super) fn has_all_of_its_deposit(&self) -> bool {
        self.is_undivided || self.is_deposit()
    }
}

impl Lanes {
    /// Whether `lane` goes to its own gate with no merge and no meeting.
    ///
    /// A wallet that has left deposits unsearched still takes its only lane to a meeting first, since that
    /// is where it hears of another copy's deposits.
    pub(super) fn goes_alone(&self, lane: &Lane, scene: &Scene) -> bool {
        let others = || self.to_cross(scene).filter(|it| it.id() != lane.id() && !it.is_gate());
        let meets = || {
            others().all(|it| is_meeting(it.ticket))
                && (scene.may_miss_a_deposit || others().next().is_some())
        };
        self.own_gate(lane, scene).is_some() && self.can_cross(lane, scene) && !meets()
    }

    /// The gate that no other copy can have taken, if `lane` needs one, and how much to send there.
    pub(super) fn own_gate(&self, lane: &Lane, scene: &Scene) -> Option<(TicketId, Money)> {
        if !scene.may_cross || !lane.has_all_of_its_deposit() || lane.is_gate() {
            return None;
        }
        let switch = scene.schedule.first_epoch(lane.generation(scene) + 1)?;
        let (deposit, room) = scene.leaves.iter().find(|it| it.0.lane() == lane.ticket.lane())?;
        let gate = deposit.gate(switch)?;
        let rest = Money::from_nanos(lane.value())?.checked_sub(scene.fee)?;
        // A copy that takes the lane for expired may use its gate, so this spend must arrive before that.
        let is_in_time = scene.epoch < deposit.opened().saturating_add(scene.lifetime);
        let may_be_late =
            self.used_gates.iter().any(|it| it.opened() >= switch) || self.may_miss_a_lane(scene);
        (is_in_time && may_be_late && rest <= *room && !self.is_taken(gate, lane.ticket))
            .then_some((gate, rest))
    }

    /// Whether `lane` has expired since it was last looked up. Another copy may have sent it to its gate
    /// meanwhile.
    pub(super) fn may_have_crossed(&self, lane: &Lane, scene: &Scene) -> bool {
        !lane.is_current(scene)
            && lane.is_worth_moving(scene)
            && self.status(lane, scene) == Status::Expired
            && lane.look.is_none_or(|look| !look.is_after_expiry)
    }
}
