//! What to do next so that a call can be paid.
//!
//! A paid call locks its whole lane. So the largest lane, the bulk, is kept for built-in calls, and
//! calls are paid from small lanes split off it, and refilled from it when they are worn down. For a burst the bulk sends out what is lacking in
//! large pieces, and those are halved side by side, so the number of lanes doubles in each round.
//!
//! When nothing is in flight, the next call spends from the [next payer](Lanes::next_payer). So an old copy of the
//! wallet can learn that it is old from one look-up.

use std::cmp::Reverse;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Element, Money};

use super::crossing::Urgency;
use super::holds::Hold;
use super::reserves::round_reserves;
use super::{Busy, Lane, LaneId, Lanes, Millis, Purpose, Scene, Status, Step, elapsed, lane_of};
use crate::limits;

/// A call that needs a lane.
#[derive(Clone, Debug)]
pub struct Demand {
    /// The least reserve that a gateway accepts.
    pub price: Money,
    /// The reserve that other wallets would choose for this call (P2).
    pub tier: Money,
    pub digest: Element,
    pub since: Millis,
    /// Other calls are expected, so it is worth a fee to leave the bulk free.
    pub shares: bool,
    /// The calls that are worth opening a lane for, should none be idle. It may be none.
    pub queue: usize,
    /// The calls that may all have to run at once, so that the money must go round them.
    pub crowd: usize,
    /// Lanes for which a proof with this tier is ready.
    pub prepared: Vec<LaneId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    Look {
        lane: LaneId,
    },
    Turn {
        lane: LaneId,
        purpose: Purpose,
    },
    Split {
        lane: LaneId,
        amount: Money,
    },
    Merge {
        target: LaneId,
        source: LaneId,
    },
    /// A merge that leaves the rest in its source.
    Refill {
        target: LaneId,
        source: LaneId,
        amount: Money,
    },
    /// Sends to a gate.
    Cross {
        lane: LaneId,
    },
    /// Has the purses spend a gate into notes, and calls [`Lanes::bridge_is_spent`].
    Bridge {
        gate: TicketId,
    },
    /// Looks up the ticket that `target` is held for.
    Trace {
        target: LaneId,
    },
    /// Finds every deposit and its path, and calls [`Lanes::catch_up_to_cross`].
    CatchUp,
}

/// What a job begins with.
pub enum Start {
    Spend(Step),
    Look(LaneId),
    Trace(LaneId),
    Bridge(TicketId),
    CatchUp,
}

impl Job {
    pub fn start(self) -> Start {
        match self {
            Self::Look { lane } => Start::Look(lane),
            Self::Turn { lane, purpose } => Start::Spend(Step::Turn { lane, purpose }),
            Self::Split { lane, amount } => Start::Spend(Step::Split { lane, amount }),
            Self::Merge { target, source } | Self::Refill { target, source, .. } => {
                Start::Spend(Step::Hold { target, source })
            }
            Self::Cross { lane } => Start::Spend(Step::Cross { lane }),
            Self::Trace { target } => Start::Trace(target),
            Self::Bridge { gate } => Start::Bridge(gate),
            Self::CatchUp => Start::CatchUp,
        }
    }

    /// The second half of a merge or a refill.
    pub fn finish(self, hold: Hold) -> Step {
        match self {
            Self::Refill { amount, .. } => Step::Merge(hold.limited_to(amount)),
            _ => Step::Merge(hold),
        }
    }

    pub fn lanes(self) -> Vec<(LaneId, Busy)> {
        match self {
            Self::Look { lane } | Self::Turn { lane, .. } | Self::Cross { lane } => {
                vec![(lane, Busy::Tending)]
            }
            Self::Trace { target } => vec![(target, Busy::Tending)],
            Self::Split { lane, .. } => vec![(lane, Busy::Splitting)],
            Self::Merge { target, source } => [target, source].map(|id| (id, Busy::Tending)).into(),
            Self::Refill { target, source, .. } => {
                vec![(target, Busy::Tending), (source, Busy::Splitting)]
            }
            Self::Bridge { gate } => vec![(lane_of(gate), Busy::Tending)],
            Self::CatchUp => Vec::new(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Plan {
    Pay {
        lane: LaneId,
        reserve: Money,
    },
    /// Do these side by side, then ask again.
    Run(Vec<Job>),
    /// Ask again when something has changed.
    Wait,
    /// There is nothing to wait for: too little money, or for upkeep, no work.
    Nothing,
}

impl From<Job> for Plan {
    fn from(job: Job) -> Self {
        Self::Run(vec![job])
    }
}

impl Lanes {
    pub fn plan(&self, demand: &Demand, scene: &Scene) -> Plan {
        if let Some(plan) = self.catch_up(scene) {
            return plan;
        }
        let is_crossing = match self.cross(Urgency::Urgent, scene) {
            Some(Plan::Wait) => true,
            Some(plan) => return plan,
            None => false,
        };
        if let Some(job) = self.rescue(scene).or_else(|| self.reclaim(true, scene)) {
            return job.into();
        }
        let among = |lanes| Planner { all: self, lanes, demand, scene }.plan(is_crossing);
        let current = self.lanes.values().filter(|lane| lane.is_current(scene));
        let with_status = current.map(|lane| (lane, self.status(lane, scene)));
        let (resting, mut lanes): (Vec<_>, Vec<_>) = with_status
            .partition(|(lane, _)| lane.is_resting(scene) && !scene.busy.contains_key(&lane.id()));
        let plan = match among(lanes.clone()) {
            Plan::Nothing if !resting.is_empty() => {
                lanes.extend(resting);
                among(lanes)
            }
            plan => plan,
        };
        match plan {
            // No upkeep follows a call that fails, and an old payout may be all the money there is.
            Plan::Nothing => self.reclaim_now(demand.since, scene).map_or(plan, Plan::from),
            plan => plan,
        }
    }
}

struct Planner<'a> {
    all: &'a Lanes,
    lanes: Vec<(&'a Lane, Status)>,
    demand: &'a Demand,
    scene: &'a Scene,
}

fn money(nanos: u64) -> Money {
    Money::from_nanos(nanos).expect("it is part of one lane's value")
}

impl Lanes {
    /// The largest of the `idle` lanes after the bulk, or else the bulk. It must depend on the lanes
    /// alone, so that every copy of a wallet names the same one.
    ///
    /// The lane that has just paid gives way to another that could have, whose proof is ready by now.
    pub(super) fn next_payer<'a>(
        &self,
        idle: impl Iterator<Item = &'a Lane>,
        scene: &Scene,
    ) -> Option<&'a Lane> {
        let mut lanes: Vec<_> =
            idle.filter(|lane| lane.attempts.is_empty() && lane.is_worth_moving(scene)).collect();
        lanes.sort_by_key(|lane| Reverse((lane.value(), lane.id())));
        let takes_over = |lane: &&&Lane| {
            self.gives_way.is_some_and(|(last, reserve)| {
                lane.id() != lane_of(last) && lane.value() >= reserve.nanos() + scene.fee.nanos()
            })
        };
        lanes.iter().skip(1).find(takes_over).or(lanes.get(1)).or(lanes.first()).copied()
    }
}

impl<'a> Planner<'a> {
    fn plan(&self, is_crossing: bool) -> Plan {
        let Demand { price, tier, since, .. } = *self.demand;
        // With a base fee to spare, the lane can still be moved whatever the call is charged.
        let with_spare = tier.nanos() + self.fee();
        let patient = elapsed(since, self.scene.now) < limits::TIER_PATIENCE;
        self.provide(tier, with_spare)
            .or_else(|| self.free_more())
            .or_else(|| is_crossing.then_some(Plan::Wait))
            .or_else(|| (patient && self.will_have(with_spare)).then_some(Plan::Wait))
            // The last of the money. The price says less about the wallet than its balance would.
            .or_else(|| round_reserves(price, tier).find_map(|it| self.provide(it, it.nanos())))
            .or_else(|| self.will_have(price.nanos()).then_some(Plan::Wait))
            .unwrap_or(Plan::Nothing)
    }

    fn fee(&self) -> u64 {
        self.scene.fee.nanos()
    }

    fn with(&self, statuses: &[Status]) -> impl Iterator<Item = &'a Lane> {
        self.lanes.iter().filter(|(_, status)| statuses.contains(status)).map(|(lane, _)| *lane)
    }

    /// Gets `reserve` paid from a lane of at least `need`, using idle lanes alone.
    fn provide(&self, reserve: Money, need: u64) -> Option<Plan> {
        let plan = self.choose(reserve, need).or_else(|| self.gather(need))?;
        if matches!(plan, Plan::Run(_)) {
            // A refund that is waiting to be collected may save the fee.
            let mut open = self.with(&[Status::Open, Status::Promised]);
            if let Some(lane) = open.find(|lane| lane.is_due_a_look(self.scene)) {
                return Some(Job::Look { lane: lane.id() }.into());
            }
        }
        Some(plan)
    }

    /// The built-in call that a lane needs before it can pay for this call.
    fn turn_needed(&self, lane: &Lane) -> Option<Purpose> {
        // Gateways have seen this nullifier with another request, and would link the two.
        let exposed = lane.attempts.iter().any(|attempt| !attempt.is_for(self.demand.digest));
        // A paid call on a merge's source would keep the target waiting for as long as it runs.
        if exposed || self.all.is_awaited(lane) {
            Some(Purpose::Cancel)
        } else {
            // `balance` shows a deposit's ticket beside a payment that names the customer. Renewing it
            // any sooner would only have `balance` show the next one.
            let is_stale = lane.born.saturating_add(1) < self.scene.epoch;
            (is_stale || lane.is_deposit() || lane.is_shown).then_some(Purpose::Renew)
        }
    }

    fn fits(&self, lane: &Lane, need: u64) -> bool {
        lane.value() >= need + self.fee()
            || lane.value() >= need && self.turn_needed(lane).is_none()
    }

    fn pay(&self, lane: &Lane, reserve: Money) -> Plan {
        match self.turn_needed(lane) {
            Some(purpose) => Job::Turn { lane: lane.id(), purpose }.into(),
            None => Plan::Pay { lane: lane.id(), reserve },
        }
    }

    /// The lane that must be spent from now, if nothing is in flight.
    fn next_payer(&self) -> Option<&'a Lane> {
        self.all
            .next_payer(self.with(&[Status::Idle]), self.scene)
            .filter(|_| self.scene.busy.is_empty())
    }

    /// The lane to pay from. A lane that this very request was offered on comes first:
    /// should that spend turn up after all, only one of the two is charged.
    fn best(&self, lanes: impl Iterator<Item = &'a Lane>, need: u64) -> Option<&'a Lane> {
        let next_payer = self.next_payer().map(Lane::id);
        lanes.filter(|lane| self.fits(lane, need)).max_by_key(|lane| {
            let ready = self.turn_needed(lane).is_none();
            let offered = ready && !lane.attempts.is_empty();
            let prepared = self.demand.prepared.contains(&lane.id());
            // The largest is the one to pay after this, so a proof prepared for it stays of use.
            (offered, next_payer == Some(lane.id()), ready, prepared, lane.value())
        })
    }

    fn choose(&self, reserve: Money, need: u64) -> Option<Plan> {
        let idle = || self.with(&[Status::Idle]);
        let alone = self.demand.queue <= 1 && self.scene.busy.is_empty();
        let too_small = self.next_payer().filter(|lane| !self.fits(lane, need));
        if alone && !self.demand.shares && too_small.is_none() {
            return self.best(idle(), need).map(|lane| self.pay(lane, reserve));
        }

        let free = || self.with(&[Status::Idle, Status::Returning]);
        let bulk = free().max_by_key(|lane| lane.value())?;
        let small = |lane: &&Lane| lane.id() != bulk.id();
        let supply: usize = free()
            .filter(|lane| self.fits(lane, need))
            .map(|lane| match self.scene.busy.get(&lane.id()) {
                Some(Busy::Elsewhere) => 0,
                busy => usize::from(small(&lane)) + usize::from(busy == Some(&Busy::Splitting)),
            })
            .sum();
        let lacking = self.demand.queue > supply;
        let may_open = self.all.lanes.values().filter(|lane| self.is_worth_moving(lane)).count()
            + self.scene.busy.values().filter(|busy| **busy == Busy::Splitting).count()
            < limits::LANES;
        let unlocked = free().map(Lane::value).sum();
        let size = self.working_size(need, bulk, unlocked);
        let payer = self.best(idle().filter(small), need);
        // A new lane would leave the rest of a worn one to be merged some day, which costs more.
        let worn = idle()
            .filter(small)
            .filter(|lane| !self.fits(lane, need) && self.is_worth_moving(lane));
        let worn = too_small.or_else(|| worn.max_by_key(|lane| lane.value()));
        let lacks_only_a_refill = worn.is_some() && self.demand.queue == supply + 1;

        if lacking && may_open && too_small.is_none() && !lacks_only_a_refill {
            let largest = idle().filter(small).max_by_key(|lane| lane.value());
            if let Some(job) = largest.and_then(|lane| self.halve(lane, size, need)) {
                return Some(job.into());
            }
        }
        // A call that took a large lane would lock money that the others need.
        let crowd = self.demand.crowd;
        let is_scarce = crowd > supply && unlocked / (crowd as u64) < 4 * need;
        if let Some(large) = payer
            .filter(|lane| is_scarce && may_open && lane.value() >= size + need + 2 * self.fee())
        {
            return Some(Job::Split { lane: large.id(), amount: money(size) }.into());
        }
        let renew = too_small.map(|lane| Job::Turn { lane: lane.id(), purpose: Purpose::Renew });
        // Splitting is pointless when the call needs nearly all that there is.
        let least = need + need / 8 + self.fee();
        let can_spare = bulk.value() > least + need / 8 + 2 * self.fee();
        match (payer, renew) {
            (Some(lane), None) => return Some(self.pay(lane, reserve)),
            // Only a lane that has given way waits for the next payer. A renewal ends that, so it cannot repeat.
            (Some(lane), _) if self.all.gives_way.is_none() => {
                return Some(self.pay(lane, reserve));
            }
            (Some(_), Some(renew)) if !can_spare => return Some(renew.into()),
            (Some(_), Some(_)) => {}
            (None, _) if !self.fits(bulk, need) => return None,
            (None, _) if !lacking || self.scene.busy.contains_key(&bulk.id()) => {
                return Some(Plan::Wait);
            }
            (None, _) if !can_spare => return Some(self.pay(bulk, reserve)),
            (None, _) => {}
        }

        let on_the_way: u64 =
            free().filter(small).filter(|lane| self.fits(lane, need)).map(Lane::value).sum();
        let wanted = size.saturating_mul(self.demand.queue as u64).saturating_sub(on_the_way);
        // Whole lanes and the fees for parting them, so that nothing is left over.
        let lanes = ((wanted / 2).min(bulk.value() / 2) / size).max(1);
        let amount = (lanes * (size + self.fee()) - self.fee()).min(bulk.value() / 2).max(least);
        if let Some(worn) = worn
            && (amount <= size.max(least) || !may_open)
        {
            let amount = money(amount + self.fee() - worn.value());
            return Some(Job::Refill { target: worn.id(), source: bulk.id(), amount }.into());
        }
        if !may_open {
            let merge = Lanes::merge_smallest(idle().filter(small), self.scene);
            return Some(merge.map_or_else(|| self.pay(bulk, reserve), Plan::from));
        }
        let split = Job::Split { lane: bulk.id(), amount: money(amount) };
        Some(Plan::Run([split].into_iter().chain(renew).collect()))
    }

    /// Large enough for many calls, for as long as most of the money stays in the `bulk`.
    fn working_size(&self, need: u64, bulk: &Lane, free: u64) -> u64 {
        let all: u64 = self.lanes.iter().map(|(lane, _)| lane.value()).sum();
        let (share, queue) = (all / limits::WORKING_SHARE, self.demand.queue.max(1) as u64);
        let in_use = self.with(&[Status::Paying]).count() as u64 + queue;
        let fair = (share / in_use.max(2)).min(share.saturating_sub(all - bulk.value()) / queue);
        let least = if self.with(&[Status::Open, Status::Promised]).count() > 2 {
            // Signed spends are piling up, and each locks all of its lane for minutes.
            need
        } else if in_use <= 2 {
            (8 * need).min(all / 4).max(2 * need)
        } else {
            2 * need
        };
        let size = fair.min(limits::WORKING_RESERVES * need).max(least);
        size.min(free / (queue.max(self.demand.crowd as u64) + 1)).max(need + self.fee()).max(1)
    }

    fn halve(&self, lane: &Lane, size: u64, need: u64) -> Option<Job> {
        let rest = lane.value().checked_sub(self.fee())?;
        let parts = (rest + size / 2) / size;
        let amount = rest.checked_div(parts)? * (parts / 2);
        (amount >= need.max(self.fee()).max(1))
            .then(|| Job::Split { lane: lane.id(), amount: money(amount) })
    }

    fn is_worth_moving(&self, lane: &Lane) -> bool {
        lane.is_worth_moving(self.scene)
    }

    /// Merges as few lanes as will make up `need`, in pairs.
    fn gather(&self, need: u64) -> Option<Plan> {
        let mut idle: Vec<_> =
            self.with(&[Status::Idle]).filter(|lane| self.is_worth_moving(lane)).collect();
        idle.sort_by_key(|lane| Reverse(lane.value()));
        let mut sum = 2 * self.fee();
        let last = idle.iter().position(|lane| {
            sum += lane.value() - 2 * self.fee();
            sum >= need
        })?;
        let mut needed = &idle[..=last];
        if last == 0 {
            // It has enough, but not for the built-in call that it needs first.
            needed = idle.get(..2)?;
        }
        let pairs = needed.chunks_exact(2).filter_map(|pair| pair[0].merge_from(pair[1]));
        Some(pairs.collect::<Vec<_>>()).filter(|jobs| !jobs.is_empty()).map(Plan::Run)
    }

    /// Frees money that no running call holds.
    fn free_more(&self) -> Option<Plan> {
        let asked = |lane: &Lane| {
            lane.look.is_some_and(|look| match look.in_progress && !lane.is_rumoured() {
                true => elapsed(look.at, self.scene.now) < limits::LOOK_AGAIN,
                false => look.at >= self.demand.since,
            })
        };
        let mut open = self.with(&[Status::Open, Status::Promised, Status::Expired]);
        match open.find(|lane| !asked(lane)) {
            Some(lane) => Some(Job::Look { lane: lane.id() }.into()),
            None => (self.all.release(self.with(&[Status::Idle, Status::Expired]), self.scene))
                .or_else(|| self.all.trace_for(self.with(&[Status::Held]), self.scene))
                .map(Plan::from),
        }
    }

    /// Whether waiting could yield a lane of `need`.
    fn will_have(&self, need: u64) -> bool {
        // A payout that gateways cannot prove stays open for months, unlike a call.
        let open = || self.with(&[Status::Open]).filter(|lane| !lane.is_rumoured());
        let coming = || self.with(&[Status::Returning, Status::Paying]).chain(open());
        let at_most = self.with(&[Status::Idle, Status::Held]).chain(coming());
        coming().next().is_some() && at_most.map(Lane::value).sum::<u64>() >= need
    }
}
