//! Renewing on the owner's word, which must end with all the credit renewed or with an error.

use quietmeter_protocol::Epoch;

use super::crossing::Urgency;
use super::{Job, Lane, Lanes, Millis, Plan, Purpose, Scene, Status, elapsed};
use crate::limits;

impl Lane {
    /// Whether it was born before `epoch`, and a renewal would give it longer.
    pub(super) fn is_older_than(&self, epoch: Epoch, scene: &Scene) -> bool {
        // No renewal carries credit past the end of its generation.
        self.born < scene.schedule.named(self.generation(scene), epoch)
            && self.is_worth_moving(scene)
            && !self.is_left_behind()
    }
}

impl Lanes {
    /// The next step of a renewal that began at `since`, in `epoch`. Unlike upkeep, it waits for a
    /// crossing, and lets no lane rest.
    pub fn renew(&self, (since, epoch): (Millis, Epoch), scene: &Scene) -> Plan {
        if let Some(plan) = self.catch_up(scene) {
            return plan;
        }
        // A payout or a hold may stay open for epochs, however often it is asked about.
        let is_in_vain = |job: &Job| {
            let Job::Look { lane } = job else { return false };
            elapsed(since, scene.now) >= limits::SETTLE_TIME
                && self.lanes[lane].was_asked_about(since, scene)
        };
        let crossing = match self.cross(Urgency::Urgent, scene) {
            Some(Plan::Run(jobs)) if jobs.iter().all(is_in_vain) => None,
            Some(Plan::Run(jobs)) => return Plan::Run(jobs),
            waiting => waiting,
        };
        if let plan @ Plan::Run(_) = self.upkeep(false, scene) {
            return plan;
        }
        let mut due: Vec<_> = self.unrenewed((since, epoch), scene).collect();
        // One whose shard is down must not keep the others from their turn.
        due.sort_by_key(|lane| (lane.failed_at, lane.born));
        let job = due.iter().find_map(|lane| match self.status(lane, scene) {
            Status::Idle => Some(Job::Turn { lane: lane.id(), purpose: Purpose::Renew }),
            Status::Open if lane.is_due_a_look(scene) || !lane.was_asked_about(since, scene) => {
                Some(Job::Look { lane: lane.id() })
            }
            Status::Held => (self.release(self.lanes.values(), scene))
                .or_else(|| self.trace_for([*lane].into_iter(), scene)),
            _ => None,
        });
        let job = job.or_else(|| self.reclaim_now(since, scene));
        let job = job.or_else(|| self.ask_again(since, scene));
        let job = job.or_else(|| self.fetch_counterfoil(since, scene));
        let may_come_free = due.iter().any(|lane| !self.awaits_a_newer_state(lane, scene));
        let waiting = || crossing.or(may_come_free.then_some(Plan::Wait));
        job.map(Plan::from).or_else(waiting).unwrap_or(Plan::Nothing)
    }

    /// The money that a renewal which `began` then has yet to renew or to move to the current key.
    pub fn left_to_renew(&self, began: (Millis, Epoch), scene: &Scene) -> u64 {
        let current = self.unrenewed(began, scene).filter(|lane| lane.is_current(scene));
        current.chain(self.to_cross(scene)).map(Lane::value).sum()
    }

    /// The money that upkeep would renew, reclaim or move to the current key, if its lanes were not resting.
    pub fn passed_over(&self, scene: &Scene) -> u64 {
        let ageing = self.unrenewed((0, scene.epoch), scene).filter(|lane| lane.is_ageing(scene));
        let due = ageing.filter(|lane| lane.is_current(scene)).chain(self.to_cross(scene));
        let rests = |lane: &&Lane| lane.is_resting(scene) && !scene.busy.contains_key(&lane.id());
        let payouts = self.lanes.values().filter(|lane| self.is_to_reclaim(lane, false, scene));
        due.filter(rests).map(Lane::value).chain(payouts.filter(rests).map(Lane::funds)).sum()
    }

    /// A lane that is paying for a call is an epoch old at most, and that call renews it. But the call
    /// may have ended long ago, unless a look-up from `since` on says otherwise and none has failed after it.
    fn unrenewed<'a>(
        &'a self,
        (since, epoch): (Millis, Epoch),
        scene: &'a Scene,
    ) -> impl Iterator<Item = &'a Lane> {
        let is_seen_running = move |lane: &Lane| {
            lane.look.is_some_and(|look| look.at >= since && lane.failed_at <= Some(look.at))
        };
        let is_due = move |lane: &&Lane| match self.status(lane, scene) {
            Status::Expired | Status::PaidOut | Status::Paying | Status::Promised => false,
            Status::Open if is_seen_running(lane) && lane.pending() > scene.fee.nanos() => false,
            _ => lane.is_older_than(epoch, scene),
        };
        self.lanes.values().filter(is_due)
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::{CENT, DOLLAR, funded, rounds_until_running};
    use super::*;
    use crate::model::{Goal, World};

    fn renew(world: &mut World) {
        world.start(Goal::Renew(world.now, world.epoch));
    }

    #[test]
    fn every_lane_is_renewed_however_young_and_even_if_it_has_just_failed() {
        let mut world = funded(DOLLAR);
        world.deposit(CENT);
        for (epoch, fees) in [(2, 2), (2, 2), (300, 4)] {
            world.epoch = epoch;
            for ticket in Vec::from_iter(world.lanes.lanes.values().map(|lane| lane.ticket)) {
                world.lanes.unreachable(ticket, world.now);
            }
            assert_eq!(world.lanes.passed_over(&world.scene()) > 0, epoch == 300);
            renew(&mut world);
            world.finish();
            assert_eq!(world.totals().last_epoch, Some(epoch + 365));
            assert_eq!(world.store.fees, [("Renew".into(), fees)].into());
        }
    }

    #[test]
    fn a_call_that_was_once_seen_running_does_not_excuse_its_lane() {
        // The second look is too recent for upkeep to repeat it.
        for (seen_after, rests) in [(1000, true), (1_000_000, false)] {
            let mut world = funded(DOLLAR);
            world.call(CENT, CENT, false, Purpose::Call);
            rounds_until_running(&mut world, 1);
            let (ticket, ..) = world.store.running()[0];
            world.kill();
            world.now += seen_after;
            world.lanes.in_progress(ticket, world.now);
            world.store.settle(ticket, CENT);
            (world.epoch, world.now) = (300, world.now + 60_000);
            if rests {
                world.lanes.unreachable(ticket, world.now);
            }
            let passed_over = world.lanes.passed_over(&world.scene());
            renew(&mut world);
            world.finish();
            assert_eq!((world.totals().last_epoch, world.totals().pending), (Some(665), 0));
            assert_eq!(passed_over > 0, rests);
        }
    }

    #[test]
    fn a_renewal_waits_for_the_call_that_holds_up_a_crossing() {
        let mut world = funded(DOLLAR);
        world.call(CENT, CENT, true, Purpose::Call);
        rounds_until_running(&mut world, 1);
        world.switch();
        renew(&mut world);
        (0..50).for_each(|_| world.round(false));
        assert_eq!(world.tasks(), 2);
        assert!(
            world.lanes.left_to_renew((world.now, world.epoch), &world.scene()) > DOLLAR - CENT
        );
        world.finish();
        assert_eq!(world.lanes.remainder(&world.scene()), None);
    }
}
