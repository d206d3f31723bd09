//! What the planner would do if the expected calls came now, so that it can be done beforehand.

use quietmeter_protocol::Money;

use super::{Busy, Job, Lane, LaneId, Lanes, Plan, Purpose, Scene};

/// The planner, asked about one kind of call. Its first argument is the queue of such calls.
pub trait Asked: Fn(usize, &Scene) -> Plan {}
impl<F: Fn(usize, &Scene) -> Plan> Asked for F {}

/// The lanes that so many `calls` would pay from, and their reserves. One is always looked for.
pub fn payers(calls: usize, scene: &Scene, plan: impl Asked) -> Vec<(LaneId, Money)> {
    let mut scene = scene.clone();
    let next = || {
        let Plan::Pay { lane, reserve } = plan(1, &scene) else { return None };
        scene.busy.insert(lane, Busy::Paying);
        Some((lane, reserve))
    };
    std::iter::from_fn(next).take(calls.max(1)).collect()
}

impl Lanes {
    /// The job that so many `calls` would first have to wait for, if it is worth doing for calls
    /// that may never come. It looks nothing up, and leaves half of the money in one lane.
    pub fn head_start(&self, calls: usize, scene: &Scene, plan: impl Asked) -> Plan {
        let (1.., Plan::Run(jobs)) = (calls, plan(calls, scene)) else { return Plan::Nothing };
        let all: u64 = self.lanes.values().map(Lane::value).sum();
        let keeps_a_bulk = |source: LaneId, amount: Money| {
            let sent = |lane: &Lane| if lane.id() == source { amount.nanos() } else { 0 };
            self.lanes.values().any(|lane| 2 * (lane.value() - sent(lane)) >= all)
        };
        let is_worth_it = |job: &Job| match *job {
            Job::Split { lane: source, amount } | Job::Refill { source, amount, .. } => {
                keeps_a_bulk(source, amount)
            }
            Job::Turn { purpose, .. } => purpose == Purpose::Renew,
            _ => false,
        };
        if jobs.iter().all(is_worth_it) { Plan::Run(jobs) } else { Plan::Nothing }
    }
}
