//! What a run does next.

use std::collections::BTreeSet;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Generation, Money, Schedule};

use crate::lanes::{Lane, Look, Status};
use crate::{LaneId, Lanes, Purpose, Step};

/// What a decision depends on, besides the lanes.
#[derive(Clone, Debug)]
pub struct Scene {
    pub epoch: Epoch,
    pub lifetime: Epoch,
    pub fee: Money,
    pub schedule: Schedule,
    /// The first epoch of notes, if they have begun.
    pub notes_since: Option<Epoch>,
    /// For how many epochs after its own a deposit code can be funded.
    pub code_lifetime: Epoch,
    /// The ticket and the amount of each deposit whose path is known, in the order of the tree.
    pub leaves: Vec<(TicketId, Money)>,
    /// This process has done [`Job::CatchUp`]. That is never saved, since what is on disk may be a snapshot.
    pub may_cross: bool,
    /// Many leaves have not been searched for deposits that another copy may have made.
    pub may_miss_a_deposit: bool,
}

impl Scene {
    /// The current one.
    pub fn generation(&self) -> Generation {
        self.schedule.of(self.epoch)
    }
}

/// What one run has tried. It asks no question twice and passes over what has failed, so it always ends.
#[derive(Clone, Debug, Default)]
pub struct Run {
    asked: BTreeSet<TicketId>,
    failed: BTreeSet<LaneId>,
}

impl Run {
    /// Call before each look-up.
    pub fn asks_about(&mut self, ticket: TicketId) {
        self.asked.insert(ticket);
    }

    /// For a job that has come to nothing.
    pub fn pass_over(&mut self, job: Job) {
        match job {
            Job::Look(lane) | Job::Trace(lane) => _ = self.failed.insert(lane),
            Job::Spend(step) => _ = self.failed.insert(step.lane()),
            Job::Bridge(gate) => _ = self.failed.insert(crate::lane_of(gate)),
            Job::CatchUp => {}
        }
    }

    pub(crate) fn may_try(&self, lane: LaneId) -> bool {
        !self.failed.contains(&lane)
    }

    pub(crate) fn has_asked_about(&self, ticket: TicketId) -> bool {
        self.asked.contains(&ticket)
    }

    /// Whether a look-up of `lane` could bring this run any news.
    pub(crate) fn may_ask(&self, lane: &Lane) -> bool {
        self.may_try(lane.id()) && (lane.look.is_none() || !self.has_asked_about(lane.ticket))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// Ask what became of the lane's ticket. See [`Lanes::look_up`].
    Look(LaneId),
    /// The same for the ticket that the lane is held for. See [`Lanes::trace`].
    Trace(LaneId),
    /// Make a built-in call. If its refund ticket brings a [`Hold`](crate::Hold), make [`Step::Merge`] at once.
    Spend(Step),
    /// Have the purses spend a gate into notes, and call [`Lanes::bridge_is_spent`].
    Bridge(TicketId),
    /// Find every deposit and its path, and call [`Lanes::catch_up_to_cross`].
    CatchUp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plan {
    Do(Job),
    /// A later run has more to do.
    Later,
    Done,
}

impl From<Option<Job>> for Plan {
    fn from(job: Option<Job>) -> Self {
        job.map_or(Self::Done, Self::Do)
    }
}

impl Lanes {
    /// Finds out what the lanes hold, and spends nothing. Each is asked about, since none will pay for a call
    /// that this could be linked to.
    pub fn follow(&self, run: &Run, scene: &Scene) -> Plan {
        let is_due = |lane: &&Lane| {
            run.may_ask(lane) && (!lane.is_left_behind() || lane.is_beyond_recall(scene))
        };
        let look = || self.lanes.values().find(is_due).map(Lane::look_up).into();
        self.catch_up(run).unwrap_or_else(look)
    }

    /// Brings all that can cross into the current generation.
    pub fn import(&self, run: &Run, scene: &Scene) -> Plan {
        let crossing = self.catch_up(run).unwrap_or_else(|| self.cross(run, scene));
        match crossing {
            Plan::Later | Plan::Done if !self.is_behind() => {
                self.tend(run, scene).map_or(crossing, Plan::Do)
            }
            _ => crossing,
        }
    }

    /// `None` once every lane is known to be at its next unspent ticket, with all that was sent to it.
    fn catch_up(&self, run: &Run) -> Option<Plan> {
        if !self.is_behind() {
            return self.next_trace(run).map(Plan::Do);
        }
        // Catching up may pass over a lane more than once.
        let is_due = |lane: &&Lane| {
            lane.unchecked
                && (run.may_ask(lane) || run.may_try(lane.id()) && lane.look != Some(Look::Running))
        };
        Some(self.lanes.values().find(is_due).map_or(Plan::Later, |it| Plan::Do(it.look_up())))
    }

    /// For lanes that cannot cross, or not yet: writes off those that have expired, and keeps the others alive.
    fn tend(&self, run: &Run, scene: &Scene) -> Option<Job> {
        let job = |lane: &Lane| match self.status(lane, scene) {
            Status::Expired if lane.is_beyond_recall(scene) && run.may_ask(lane) => {
                Some(lane.look_up())
            }
            Status::Idle if self.is_awaited(lane) => lane.cancel(scene),
            Status::Idle if lane.is_ageing(scene) => Some(lane.turn(Purpose::Renew)),
            _ => None,
        };
        self.lanes.values().filter(|lane| run.may_try(lane.id())).find_map(job)
    }
}

impl Lane {
    pub(crate) fn look_up(&self) -> Job {
        Job::Look(self.id())
    }

    pub(crate) fn turn(&self, purpose: Purpose) -> Job {
        Job::Spend(Step::Turn { lane: self.id(), purpose })
    }

    pub(crate) fn cancel(&self, scene: &Scene) -> Option<Job> {
        (self.value() >= scene.fee.nanos()).then(|| self.turn(Purpose::Cancel))
    }

    pub(crate) fn merge_from(&self, source: &Lane) -> Option<Job> {
        Money::from_nanos(self.value() + source.value())?;
        Some(Job::Spend(Step::Hold { target: self.id(), source: source.id() }))
    }

    /// A merge costs two base fees.
    pub(crate) fn is_worth_moving(&self, scene: &Scene) -> bool {
        self.value() > 2 * scene.fee.nanos()
    }

    /// Whether it is past half of its lifetime, and a renewal would give it longer. None carries credit past the
    /// end of its generation.
    fn is_ageing(&self, scene: &Scene) -> bool {
        scene.epoch.saturating_sub(self.born) >= scene.lifetime.div_ceil(2)
            && self.born < scene.schedule.named(self.generation(scene), scene.epoch)
            && self.is_worth_moving(scene)
            && !self.is_left_behind()
    }
}
