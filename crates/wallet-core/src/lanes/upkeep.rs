//! Work that no call is waiting for: catching up, collecting, cancelling, renewing and merging.

use quietmeter_protocol::Money;

use super::crossing::Urgency;
use super::{Busy, Job, Lane, Lanes, Millis, Plan, Purpose, Scene, Status, elapsed};
use crate::limits;

impl Lane {
    /// A merge costs two base fees.
    pub(super) fn is_worth_moving(&self, scene: &Scene) -> bool {
        self.value() > 2 * scene.fee.nanos()
    }

    pub(super) fn is_ageing(&self, scene: &Scene) -> bool {
        scene.epoch.saturating_sub(self.born) >= scene.lifetime.div_ceil(2)
            && self.is_older_than(scene.epoch, scene)
    }

    pub(super) fn merge_from(&self, source: &Lane) -> Option<Job> {
        Money::from_nanos(self.value() + source.value())?;
        Some(Job::Merge { target: self.id(), source: source.id() })
    }

    fn is_abandoned(&self, scene: &Scene) -> bool {
        let newest = self.live_attempts().last();
        newest.is_some_and(|attempt| elapsed(attempt.at, scene.now) >= limits::ABANDONED)
    }

    pub(super) fn was_asked_about(&self, since: Millis, scene: &Scene) -> bool {
        let asked = self.look.map(|look| look.at).max(self.failed_at);
        asked.is_some_and(|at| (since..=scene.now).contains(&at))
    }

    fn is_confirmed(&self, since: Millis) -> bool {
        self.look.is_some_and(|look| look.at >= since && look.is_whole)
    }

    pub(super) fn cancel(&self, scene: &Scene) -> Option<Job> {
        let job = Job::Turn { lane: self.id(), purpose: Purpose::Cancel };
        (self.value() >= scene.fee.nanos()).then_some(job)
    }
}

impl Lanes {
    /// `None` once every lane is known to be at its next unspent ticket, with all that was sent to it.
    pub(super) fn catch_up(&self, scene: &Scene) -> Option<Plan> {
        // A call of this wallet's own tells, when it ends, whether its lane was up to date.
        let calling = |lane: &Lane| self.status(lane, scene) == Status::Paying;
        let mut behind = self.lanes.values().filter(|lane| lane.unchecked && !calling(lane));
        // One look-up at a time, since a batch would show that its nullifiers have one owner (P2).
        if behind.clone().any(|lane| scene.busy.get(&lane.id()) == Some(&Busy::Tending)) {
            return Some(Plan::Wait);
        }
        if behind.clone().next().is_none() {
            let rested = self.lanes.values().filter(|lane| !lane.is_resting(scene));
            return self.trace_for(rested, scene).map(Plan::from);
        }
        let due = |lane: &&Lane| {
            !scene.busy.contains_key(&lane.id())
                && lane.look.is_none_or(|look| {
                    !look.in_progress || elapsed(look.at, scene.now) >= limits::LOOK_AGAIN
                })
        };
        Some(behind.find(due).map_or(Plan::Wait, |lane| Job::Look { lane: lane.id() }.into()))
    }

    /// Fetches the refunds that may be waiting, looking each up once from `since` on. It pays no fee.
    pub fn collect(&self, since: Millis, scene: &Scene) -> Plan {
        let worth_asking = |lane: &&Lane| {
            let doubtful = match self.status(lane, scene) {
                Status::Paying | Status::Returning => false,
                Status::PaidOut => !lane.is_current(scene),
                Status::Expired => lane.is_beyond_recall(scene) || lane.pending() > 0,
                _ => lane.may_be_claimed() || lane.pending() > 0,
            };
            doubtful && !lane.was_asked_about(since, scene)
        };
        self.catch_up(scene).unwrap_or_else(|| match self.lanes.values().find(worth_asking) {
            Some(lane) => Job::Look { lane: lane.id() }.into(),
            None => self.reclaim_now(since, scene).map_or(Plan::Nothing, Plan::from),
        })
    }

    /// Collects, and then asks whether another copy of the wallet has spent from the next payer, or a
    /// ticket that gateways have seen. Asking about a second unspent ticket would show that the two
    /// have one owner (P2), so it asks about all only after an interruption.
    pub fn check(&self, since: Millis, scene: &Scene) -> Plan {
        let plan = self.collect(since, scene);
        if plan != Plan::Nothing {
            return plan;
        }
        let is_doubtful = |lane: &&Lane| {
            matches!(self.status(lane, scene), Status::Idle | Status::Promised | Status::Held)
                && (self.was_interrupted || !lane.attempts.is_empty())
                && !lane.is_confirmed(since)
                && lane.failed_at.is_none_or(|at| at < since)
        };
        let asked = |lane: &Lane| lane.attempts.is_empty() && lane.was_asked_about(since, scene);
        let lane = self.lanes.values().find(is_doubtful).or_else(|| {
            let payer = self.next_payer(self.with_status(Status::Idle, scene), scene);
            payer.filter(|_| !self.lanes.values().any(asked))
        });
        lane.map_or(Plan::Nothing, |lane| Job::Look { lane: lane.id() }.into())
    }

    /// For when [`Self::check`] has nothing more to ask.
    pub fn checked(&mut self, since: Millis) {
        self.was_interrupted &= self.failed_since(since);
    }

    /// The lanes with no spend running that no gateway has called unspent from `since` on.
    pub fn unconfirmed(&self, since: Millis) -> usize {
        let is_running = |lane: &Lane| lane.pending() > 0 && lane.may_be_claimed();
        let lanes = self.lanes.values().filter(|lane| !lane.is_paid_out() && !is_running(lane));
        lanes.filter(|lane| !lane.is_confirmed(since)).count()
    }

    /// Whether a call is running that this copy of the wallet did not make.
    pub fn is_in_use_by_a_copy(&self) -> bool {
        let is_running = |lane: &Lane| lane.may_be_claimed() && !lane.is_rumoured();
        self.lanes.values().any(|lane| lane.attempts.is_empty() && is_running(lane))
    }

    /// Takes back the spends that were made before `since` and have not arrived.
    pub fn cancel(&self, since: Millis, scene: &Scene) -> Plan {
        let unsent = |lane: &&Lane| {
            matches!(self.status(lane, scene), Status::Idle | Status::Promised)
                && lane.live_attempts().last().is_some_and(|attempt| attempt.at <= since)
        };
        match self.collect(since, scene) {
            Plan::Nothing => {
                let job = self.lanes.values().filter(unsent).find_map(|lane| lane.cancel(scene));
                job.map_or(Plan::Nothing, Plan::from)
            }
            plan => plan,
        }
    }

    /// The next job of upkeep. Only a wallet that stays running should `merge` its idle lanes.
    pub fn upkeep(&self, merge: bool, scene: &Scene) -> Plan {
        if let Some(plan) = self.catch_up(scene) {
            return plan;
        }
        if let Some(plan @ Plan::Run(_)) = self.cross(Urgency::Leisurely, scene) {
            return plan;
        }
        let rested =
            |status| self.with_status(status, scene).filter(|lane| !lane.is_resting(scene));
        let look = |lane: &Lane| Job::Look { lane: lane.id() };
        let ageing = |lane: &&Lane| lane.is_ageing(scene);
        let unused = |lane: &&Lane| elapsed(lane.used_at, scene.now) >= limits::IDLE;
        let job = rested(Status::Open)
            .find(|lane| !lane.is_promised(scene) && lane.is_due_a_look(scene))
            .or_else(|| {
                let awaited = |lane: &Lane| self.is_awaited(lane) && lane.is_due_a_look(scene);
                rested(Status::Expired).find(|lane| lane.is_beyond_recall(scene) || awaited(lane))
            })
            .map(look)
            .or_else(|| self.release(rested(Status::Idle).chain(rested(Status::Expired)), scene))
            .or_else(|| {
                let lane = rested(Status::Idle).filter(ageing).min_by_key(|lane| lane.born)?;
                Some(Job::Turn { lane: lane.id(), purpose: Purpose::Renew })
            })
            .or_else(|| self.reclaim(merge, scene))
            .or_else(|| {
                let mut abandoned = rested(Status::Idle).filter(|lane| lane.is_abandoned(scene));
                abandoned.find_map(|lane| lane.cancel(scene))
            })
            .or_else(|| {
                // The bulk stays apart, so that the next call needs no split.
                let bulk = self.lanes.values().max_by_key(|lane| lane.value()).filter(|_| merge)?;
                let small = rested(Status::Idle)
                    .filter(|lane| lane.id() != bulk.id() && lane.is_current(scene));
                Self::merge_smallest(small.filter(unused), scene)
            });
        job.map_or(Plan::Nothing, Plan::from)
    }

    /// Saves a lane that upkeep has not renewed. Calls are paid from small lanes, so
    /// without this a program that only ever calls would let its bulk expire.
    pub(super) fn rescue(&self, scene: &Scene) -> Option<Job> {
        let is_overdue = |lane: &&Lane| lane.is_ageing(scene) && !lane.is_resting(scene);
        self.lanes.values().filter(is_overdue).find_map(|lane| match self.status(lane, scene) {
            Status::Idle => Some(Job::Turn { lane: lane.id(), purpose: Purpose::Renew }),
            Status::Open if lane.is_due_a_look(scene) => Some(Job::Look { lane: lane.id() }),
            _ => None,
        })
    }

    pub(super) fn merge_smallest<'a>(
        idle: impl Iterator<Item = &'a Lane>,
        scene: &Scene,
    ) -> Option<Job> {
        let mut lanes: Vec<_> = idle.filter(|lane| lane.is_worth_moving(scene)).collect();
        lanes.sort_by_key(|lane| lane.value());
        lanes.get(1)?.merge_from(lanes[0])
    }
}
