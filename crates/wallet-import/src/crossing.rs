//! Moving credit out of an ended generation (K7).
//!
//! Each deposit has one gate into the next generation, which passes at most that deposit and is used
//! up by whatever passes. So a generation's money is first merged into one lane, which takes the smallest
//! gate that it fits, or else fills the largest. Each gate is then spent over the bridge, and becomes an ordinary lane.
//!
//! The store shows a gate only once it is spent. Copies that have lost track of money find each other at
//! [meetings](super::meetings), but one that knows all of it goes to none. It has then merged every deposit
//! up to some leaf. So money that is apart from it comes from later leaves, and fits their gates. Hence a copy
//! that has lost track fills the newest gates first, and no copy merges while a gate that it sent to is unspent.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation, Money, Schedule};

use crate::lanes::{Lane, Status};
use crate::{Job, Lanes, Plan, Purpose, Run, Scene, Step, lane_of};

/// What is left of a crossing, for a progress display.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Remainder {
    /// Nano-dollars.
    pub amount: u64,
    pub lanes: usize,
    /// Those of the lanes with a call or a payout that has yet to end.
    pub open: usize,
}

impl Lane {
    pub(super) fn generation(&self, scene: &Scene) -> Generation {
        scene.schedule.of(self.born)
    }

    /// Whether it is a gate that has been sent money. Only a gate is opened later than its source's spend.
    pub(super) fn is_gate(&self) -> bool {
        self.incoming.is_some_and(|transfer| transfer.ticket.refund.epoch < self.ticket.opened())
    }

    /// Whether its money is in the current generation, where it can pay for calls.
    pub(super) fn is_current(&self, scene: &Scene) -> bool {
        self.generation(scene) == scene.generation() && !self.is_gate()
    }
}

impl Lanes {
    /// [`Plan::Done`] when all the money that can cross has done so, or is kept back.
    pub(super) fn cross(&self, run: &Run, scene: &Scene) -> Plan {
        let old = || self.lanes.values().filter(|lane| !lane.is_current(scene));
        if let Some(lane) = old().find(|lane| run.may_ask(lane) && self.needs_a_look(lane, scene)) {
            return Plan::Do(lane.look_up());
        }
        if let Some(gate) = self.unspent_bridges().next().map(|it| it.gate) {
            return if run.may_try(lane_of(gate)) {
                Plan::Do(Job::Bridge(gate))
            } else {
                Plan::Later
            };
        }
        let Some(oldest) = self.to_cross(scene).map(|lane| lane.generation(scene)).min() else {
            return Plan::Done;
        };
        // A copy that is out of date would send to a gate that has been used.
        if !scene.may_cross {
            return Plan::Do(Job::CatchUp);
        }

        let untried = || self.to_cross(scene).filter(|lane| run.may_try(lane.id()));
        let with = |status| untried().filter(move |lane| self.status(lane, scene) == status);
        let (gates, mut idle): (Vec<_>, Vec<_>) = with(Status::Idle).partition(|it| it.is_gate());
        idle.retain(|lane| lane.generation(scene) == oldest);
        // A hold that an interrupted merge has left ends once its source is decided without a transfer.
        let sources = Vec::from_iter(idle.extract_if(.., |lane| self.is_awaited(lane)));
        let mut sources = sources.into_iter().chain(with(Status::Expired));
        let is_gate_first = self.has_an_unspent_gate(scene);
        idle.retain(|lane| self.can_cross(lane, scene) && !is_gate_first);
        idle.sort_by_key(|lane| lane.value());

        let gate = gates.into_iter().find(|gate| self.can_cross(gate, scene));
        let job = (gate.map(|gate| gate.turn(Purpose::Cross)))
            .or_else(|| sources.find_map(|source| source.cancel(scene)))
            .or_else(|| idle.windows(2).find_map(|pair| pair[1].merge_from(pair[0])));
        if let Some(job) = job {
            return Plan::Do(job);
        }
        if let Some(source) = idle.last().filter(|it| self.is_alone(it, scene)) {
            // Money that is kept back holds up nothing, since only the owner can end that.
            let send = Job::Spend(Step::Cross { lane: source.id() });
            let job = |_| self.finish_meeting(source, scene).unwrap_or(send);
            return self.next_gate(source, scene).map(job).into();
        }
        let is_kept = self.to_cross(scene).any(|lane| self.awaits_a_newer_state(lane, scene));
        if is_kept { Plan::Done } else { Plan::Later }
    }

    /// `None` when nothing is left to cross.
    pub fn remainder(&self, scene: &Scene) -> Option<Remainder> {
        let is_open =
            |lane: &&Lane| matches!(self.status(lane, scene), Status::Open | Status::PaidOut);
        let bridged = || self.unspent_bridges().map(|it| it.sent.nanos());
        let remainder = Remainder {
            amount: self.to_cross(scene).map(Lane::value).chain(bridged()).sum(),
            lanes: self.to_cross(scene).count() + bridged().count(),
            open: self.to_cross(scene).filter(is_open).count(),
        };
        (remainder.lanes > 0).then_some(remainder)
    }

    /// Has every lane looked up before anything is sent to a gate. Unlike [`Self::fall_behind`], it does
    /// not take an expired lane for a sign that a newer copy has its money.
    pub fn catch_up_to_cross(&mut self, scene: &Scene) {
        self.pass.is_routine |= !self.is_behind();
        for lane in self.lanes.values_mut() {
            lane.unchecked |= !lane.is_expired(scene.epoch, scene.lifetime);
            lane.look = None;
        }
        if self.may_miss_a_lane(scene) {
            self.search_gates(scene);
        }
    }

    /// Whether another copy may have a deposit of its own, or have kept credit alive that has expired
    /// here. Dust expires in every copy.
    pub(super) fn may_miss_a_lane(&self, scene: &Scene) -> bool {
        let totals = self.totals(scene.epoch, scene.lifetime);
        let left = self.lanes.values().filter(|lane| lane.is_left_behind());
        let left = left.filter(|lane| !lane.is_expired(scene.epoch, scene.lifetime));
        let left: u64 = left.map(Lane::value).sum();
        scene.may_miss_a_deposit
            || self.lost_track
            || totals.expired + totals.unresolved > left + 2 * scene.fee.nanos()
    }

    /// The money that may have to wait for credit that is out of reach: that of ended generations, for
    /// the gates that it needs, and what it may have been merged into.
    pub fn kept_back(&self, epoch: Epoch, lifetime: Epoch, schedule: &Schedule) -> u64 {
        let waits = |lane: &&Lane| {
            (schedule.of(lane.born) < schedule.of(epoch) || lane.is_suspect())
                && !(lane.is_left_behind() || lane.is_expired(epoch, lifetime))
        };
        self.lanes.values().filter(|_| self.out_of_reach > 0).filter(waits).map(Lane::value).sum()
    }

    /// The gate that `source` may send to now, and how much.
    ///
    /// What a gate does not pass is gone, so one is left part empty only if the others have room for
    /// all that a newer copy may hold. Late in its lifetime, the money in hand goes first.
    pub(super) fn next_gate(&self, source: &Lane, scene: &Scene) -> Option<(TicketId, Money)> {
        let rest = Money::from_nanos(source.value())?.checked_sub(scene.fee)?;
        let mut gates: Vec<_> = self.free_gates(source, scene).collect();
        let all: u128 = gates.iter().map(|(room, _)| u128::from(room.nanos())).sum();
        if self.may_miss_a_lane(scene) {
            let newest = self.newest_late_gate(source, scene);
            gates.retain(|(_, gate)| newest.is_none_or(|newest| newest == *gate));
        }
        if !source.is_in_its_last_quarter(scene) {
            let leaves_room =
                |room: Money| all - u128::from(room.nanos()) >= self.out_of_reach.into();
            gates.retain(|(room, _)| *room <= rest || leaves_room(*room));
        }
        gates.sort();
        let (room, gate) = *gates.iter().find(|(room, _)| *room >= rest).or(gates.last())?;
        self.is_alone(source, scene).then_some((gate, rest.min(room)))
    }

    /// The free gate of the newest leaf whose code could have been funded after the switch.
    fn newest_late_gate(&self, source: &Lane, scene: &Scene) -> Option<TicketId> {
        let switch = scene.schedule.first_epoch(source.generation(scene) + 1)?;
        let may_be_late = |it: &TicketId| it.opened() + scene.code_lifetime + 1 >= switch;
        let late = scene.leaves.iter().rev().map(|(deposit, _)| *deposit).filter(may_be_late);
        let free: BTreeSet<_> = self.free_gates(source, scene).map(|(_, gate)| gate).collect();
        late.filter_map(|deposit| deposit.gate(switch)).find(|gate| free.contains(gate))
    }

    /// Whether a gate has been sent money that other copies cannot see yet. If a late deposit joined what is
    /// left, a copy that follows that deposit would have more than the newest gates hold, and try this one.
    fn has_an_unspent_gate(&self, scene: &Scene) -> bool {
        self.to_cross(scene).any(|lane| lane.is_gate() && self.can_cross(lane, scene))
    }

    /// Whether `source` has all the money that is next to cross.
    fn is_alone(&self, source: &Lane, scene: &Scene) -> bool {
        // Two lanes that are too large to merge cross one after the other.
        let may_join = |other: &Lane| {
            self.status(other, scene) != Status::Idle || source.merge_from(other).is_some()
        };
        let is_in_the_way =
            |other: &Lane| match other.generation(scene).cmp(&source.generation(scene)) {
                Ordering::Less => true,
                Ordering::Equal => other.id() != source.id() && may_join(other),
                Ordering::Greater => false,
            };
        scene.may_cross
            && self.unspent_bridges().next().is_none()
            && !source.is_gate()
            && !self.to_cross(scene).any(is_in_the_way)
    }

    /// Whether a ticket other than `source` has sent to `gate`, or may yet turn out to have.
    pub(super) fn is_taken(&self, gate: TicketId, source: TicketId) -> bool {
        let others = self.lanes.values().filter(|lane| lane.ticket != source);
        self.used_gates.contains(&gate)
            || others.flat_map(|lane| &lane.attempts).any(|attempt| attempt.gate == Some(gate))
    }

    /// Has each gate looked up that is not known to be used. The lane that sent to it may be one that
    /// can no longer be followed, and then the gate is the only way to that money.
    /// So is the next meeting ticket.
    pub(super) fn search_gates(&mut self, scene: &Scene) {
        let switches = (1..=scene.generation()).filter_map(|it| scene.schedule.first_epoch(it));
        let switches = switches.filter(|it| scene.notes_since.is_none_or(|since| *it <= since));
        for switch in switches.filter(|switch| switch + scene.lifetime + 1 >= scene.epoch) {
            let gates = scene.leaves.iter().filter_map(|(ticket, _)| ticket.gate(switch));
            for gate in gates.filter(|gate| !self.used_gates.contains(gate)) {
                let unknown = Lane { unchecked: true, ..Lane::new(gate, switch) };
                self.lanes.entry(lane_of(gate)).or_insert(unknown);
            }
            self.search_meeting(switch - 1);
        }
    }

    /// Whether `source` expired as this epoch began, and holds a target or has a spend out that would
    /// need a gate. Gateways still take such spends, so only a proof of the epoch before can decide the
    /// ticket before the next.
    pub(super) fn has_a_last_word(&self, source: &Lane, scene: &Scene) -> bool {
        let may_arrive = source.attempts.iter().any(|it| it.claim.epoch + 1 >= scene.epoch);
        scene.epoch == source.born.saturating_add(scene.lifetime + 1)
            && (self.is_awaited(source) || may_arrive && !source.is_current(scene))
            && !self.is_held(source, scene)
    }

    /// Whether more would arrive than the fees take.
    pub(super) fn can_cross(&self, lane: &Lane, scene: &Scene) -> bool {
        match lane.is_gate() {
            true => lane.value() > scene.fee.nanos(),
            // Only a wallet that is ready to cross knows all of its gates.
            false => {
                lane.is_worth_moving(scene)
                    && (!scene.may_cross && !lane.is_left_behind()
                        || self.free_gates(lane, scene).next().is_some())
            }
        }
    }

    /// The lanes outside the current generation whose money has been neither lost nor left behind.
    pub(super) fn to_cross<'a>(&'a self, scene: &'a Scene) -> impl Iterator<Item = &'a Lane> {
        self.lanes.values().filter(|lane| {
            !lane.is_current(scene)
                && match self.status(lane, scene) {
                    Status::Expired => {
                        self.has_a_last_word(lane, scene) && lane.cancel(scene).is_some()
                    }
                    Status::Idle if lane.is_left_behind() => {
                        self.can_cross(lane, scene)
                            || self.is_awaited(lane) && lane.cancel(scene).is_some()
                    }
                    _ => true,
                }
        })
    }

    /// The gates out of the generation of `source` that it could use, each with its room.
    fn free_gates<'a>(
        &'a self,
        source: &'a Lane,
        scene: &'a Scene,
    ) -> impl Iterator<Item = (Money, TicketId)> {
        let switch = scene.schedule.first_epoch(source.generation(scene) + 1);
        let leaves = scene.leaves.iter();
        let gates = leaves.filter_map(move |(ticket, room)| Some((*room, ticket.gate(switch?)?)));
        gates.filter(|(room, gate)| *room > scene.fee && !self.is_taken(*gate, source.ticket))
    }

    fn needs_a_look(&self, lane: &Lane, scene: &Scene) -> bool {
        match self.status(lane, scene) {
            Status::Open | Status::PaidOut => true,
            // Its refund may be waiting, and the next ticket still alive.
            Status::Expired => lane.look.is_none() || self.is_awaited(lane),
            // The answer is what marks it as left behind.
            Status::Idle => !lane.is_left_behind() && !self.can_cross(lane, scene),
            Status::Held => false,
        }
    }
}
