//! The end of a wallet's lanes: their last gates lead into a generation of notes, where purses spend them (K6).
//!
//! Money leaves the lanes as soon as it has been sent to such a gate. What opens the gate is kept for good, since
//! each slot of purses must be told of it until a page lists it.

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money};
use serde::{Deserialize, Serialize};

use super::{Job, Lanes, Plan, Scene, Transfer, lane_of};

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

    /// `None` unless the purses have a gate to spend.
    pub(super) fn pass_a_bridge(&self, scene: &Scene) -> Option<Plan> {
        let gate = self.unspent_bridges().next()?.gate;
        Some(if scene.busy.contains_key(&lane_of(gate)) {
            Plan::Wait
        } else {
            Job::Bridge { gate }.into()
        })
    }

    /// Whether a wallet that pays by notes still has work to do on its lanes.
    pub fn hold_up_notes(&self, scene: &Scene) -> bool {
        self.is_behind() || self.remainder(scene).is_some()
    }
}

#[cfg(test)]
mod tests {
    use quietmeter_credit::TicketId;
    use quietmeter_protocol::{Head, Money, Root};

    use super::super::tests::{CENT, DOLLAR, Weather, for_each_seed, funded, run_in, tend};
    use crate::deposits::Mark;
    use crate::model::{FEE, World};
    use crate::stored::State;
    use crate::stored::reading::Reading;

    #[test]
    fn deposits_in_several_lanes_end_in_purses_for_the_usual_fees() {
        let mut world = funded(DOLLAR);
        world.deposit(CENT);
        world.switch_to_notes();
        tend(&mut world);
        // Two to merge and one for each gate. The purses pay for spending those.
        assert_eq!(world.store.bridged, DOLLAR + CENT - 4 * FEE);
        assert_eq!((world.lanes.held(), world.lanes.remainder(&world.scene())), (0, None));
    }

    #[test]
    fn a_deposit_of_notes_that_0_3_1_took_for_a_lane_goes_to_the_purses_once() {
        let mut world = funded(DOLLAR);
        world.switch_to_notes();
        let (since, cent) = (world.notes_since, Money::from_nanos(CENT).unwrap());
        world.lanes.deposit(TicketId::first(since.unwrap(), 7), cent, 0);
        assert_eq!([0, 1].map(|_| world.lanes.hand_over(since)), [CENT, 0]);
        assert_eq!(world.lanes.held(), DOLLAR);
    }

    #[test]
    fn so_does_one_that_a_restore_lost_and_billing_sent_again() {
        let (mut state, ticket) = (State::new(&Mark::default()), TicketId::first(5, 7));
        state.lanes.deposit(ticket, Money::from_nanos(CENT).unwrap(), 0);
        state.lanes.unfunded.extend(std::mem::take(&mut state.lanes.lanes).into_values());
        assert_eq!(state.lanes.unfunded(), CENT);

        let head =
            Head { height: 1, root: Root(1.into()), size: 1, epoch: 5, checkpoint: 0, ahead: 0 };
        (state.notes_since, state.deposits.head) = (Some(5), Some(head));
        state.reconcile(&Reading { boot: None, steady: 0, wall: 0, relay: None });
        assert_eq!((state.lanes.held(), state.slots.books.held), (0, CENT as i64));
    }

    #[test]
    fn money_is_conserved_and_all_ends_in_purses_through_any_faults() {
        for_each_seed(300, |seed| {
            let lifetime = [8, 1000][seed as usize % 2];
            let mut world = World::new(seed, lifetime);
            world.may_miss_a_deposit = seed.is_multiple_of(5);
            world.deposit(DOLLAR);
            let weather =
                |switches| Weather { restores: true, switches, has_a_twin: true, is_tended: false };
            run_in(&mut world, weather(seed.is_multiple_of(3)));
            world.switch_to_notes();
            for _ in 0..2 {
                run_in(&mut world, weather(false));
                if world.notes_since.is_some_and(|it| world.epoch < it + world.code_lifetime()) {
                    world.fund_a_code_of(world.notes_since.unwrap() - 1, DOLLAR / 3);
                }
            }
            world.kill();
            world.lanes.fall_behind();
            world.accepts_losses = true;
            tend(&mut world);
            let store = &world.store;
            let left: u64 = store.unspent().map(|(_, value)| value).sum();
            if lifetime == 1000 {
                let gone = store.bridged + store.charged + store.lost_at_meetings;
                assert!(store.deposited <= gone + left, "money has vanished");
                assert!(store.unspent().all(|(_, value)| value <= 4 * FEE + 2), "money is stuck");
            }
        });
    }
}
