//! Carries out what the lanes' planner decides: look-ups and built-in calls.

use std::time::Instant;

use futures_util::future::join_all;
use quietmeter_credit::TicketId;
use quietmeter_protocol::{Epoch, Money, RefundTicket, Salt};
use tokio::time::{sleep, timeout};

use crate::clock::now;
use crate::core::lanes::{Busy, Job, LaneId, Lanes, Plan, Purpose, Scene, Search, Settled, Step};
use crate::disk::desk::Lease;
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::history::Event;
use crate::limits;
use crate::net::gateways::Found;
use crate::pay::answer::Answer;
use crate::pay::deliver::Outcome;
use crate::pay::pacing::{Patience, Tally};
use crate::request::Request;
use crate::wallet::{Wallet, blocking, joined};

/// A [`Plan`] whose lanes have been leased.
pub(crate) enum Next {
    Pay { lane: LaneId, reserve: Money, lease: Lease },
    Run(Vec<(Job, Vec<Lease>)>),
    Wait,
    Nothing,
}

impl Wallet {
    pub(crate) fn scene(&self, state: &State, fee: Money) -> Scene {
        let lifetime = self.identity.deployment.lifetime();
        let mut busy = self.desk.busy();
        for deposit in self.out_of_reach(state) {
            busy.entry(deposit.lane()).or_insert(Busy::Elsewhere);
        }
        Scene { epoch: state.deposits.epoch(), lifetime, fee, now: now(), busy }
    }

    pub(crate) async fn next(
        &self,
        fee: Money,
        decide: impl Fn(&State, &Scene) -> Result<Plan> + Send + 'static,
    ) -> Result<Next> {
        let wallet = self.clone();
        blocking(move || wallet.state.read(|state| wallet.lease(state, fee, decide))).await
    }

    /// Decides again for each lane that turns out to be in another process's hands.
    fn lease(
        &self,
        state: &State,
        fee: Money,
        decide: impl Fn(&State, &Scene) -> Result<Plan>,
    ) -> Result<Next> {
        state.check_not_halted()?;
        if state.deposits.needs_rescan() {
            self.freshness.forget();
            return Ok(Next::Run(Vec::new()));
        }
        let mut scene = self.scene(state, fee);
        for lane in state.lanes.sent() {
            if !scene.busy.contains_key(&lane) && self.desk.try_lock(lane)?.is_none() {
                scene.busy.insert(lane, Busy::Elsewhere);
            }
        }
        'decide: loop {
            let plan = decide(state, &scene)?;
            let (wanted, reserve) = match &plan {
                Plan::Pay { lane, reserve } => (vec![(*lane, Busy::Paying)], *reserve),
                Plan::Run(jobs) => (jobs.iter().flat_map(|job| job.lanes()).collect(), Money::ZERO),
                Plan::Wait => return Ok(Next::Wait),
                Plan::Nothing => return Ok(Next::Nothing),
            };
            let mut locks = Vec::new();
            for (lane, busy) in wanted {
                let Some(lock) = self.desk.try_lock(lane)? else {
                    scene.busy.insert(lane, Busy::Elsewhere);
                    continue 'decide;
                };
                locks.push((lane, lock, busy));
            }
            let mut leases = locks
                .into_iter()
                .map(|(lane, lock, busy)| self.desk.lease(lane, lock, busy, reserve));
            return Ok(match plan {
                Plan::Pay { lane, reserve } => {
                    Next::Pay { lane, reserve, lease: leases.next().expect("one lane was locked") }
                }
                Plan::Run(jobs) => {
                    let own = |job: Job| (job, leases.by_ref().take(job.lanes().len()).collect());
                    Next::Run(jobs.into_iter().map(own).collect())
                }
                Plan::Wait | Plan::Nothing => unreachable!("these returned above"),
            });
        }
    }

    /// Does jobs until `decide` has none left, and lists the base fees that they paid. A lane that
    /// fails does not stop the others.
    pub(crate) async fn work_through(
        &self,
        decide: impl Fn(&Lanes, &Scene) -> Plan + Clone + Send + 'static,
    ) -> Result<Vec<Purpose>> {
        let (mut fees, mut failure, mut progressed) = (Vec::new(), None, Instant::now());
        let (since, mut changes) = (now(), self.desk.changes());
        let (mut tally, mut patience) = (Tally::default(), Patience::default());
        while progressed.elapsed() < limits::SETTLE_TIME {
            let (fee, decide) = (self.up_to_date().await?.base_fee(), decide.clone());
            match self.next(fee, move |state, scene| Ok(decide(&state.lanes, scene))).await? {
                Next::Run(jobs) => {
                    tally.count(&jobs, self);
                    match self.run(jobs, fee).await {
                        Ok(paid) => {
                            progressed = Instant::now();
                            patience.succeeded();
                            fees.extend(paid);
                        }
                        Err(Error::InProgress) => {}
                        Err(cause) => failure = Some(patience.endure(cause).await?),
                    }
                }
                Next::Wait => drop(timeout(limits::POLL, changes.changed()).await),
                Next::Pay { .. } | Next::Nothing => {
                    let passed_over =
                        failure.is_some() && self.snapshot().await?.lanes.failed_since(since);
                    return failure.filter(|_| passed_over).map_or(Ok(fees), Err);
                }
            }
        }
        Err(failure.unwrap_or(Error::InProgress))
    }

    /// The jobs finish even if the caller goes away, since half a merge wastes a fee.
    pub(crate) async fn run(
        &self,
        jobs: Vec<(Job, Vec<Lease>)>,
        fee: Money,
    ) -> Result<Vec<Purpose>> {
        let start = |(job, leases): (Job, Vec<Lease>)| {
            let wallet = self.clone();
            joined(tokio::spawn(async move {
                let paid = wallet.run_one(job, fee).await;
                drop(leases);
                paid
            }))
        };
        let paid: Result<Vec<_>> =
            join_all(jobs.into_iter().map(start)).await.into_iter().collect();
        Ok(paid?.concat())
    }

    async fn run_one(&self, job: Job, fee: Money) -> Result<Vec<Purpose>> {
        let mut step = match job.first_step() {
            Ok(step) => step,
            Err(lane) => return self.look(lane, fee).await.map(|()| Vec::new()),
        };
        self.check_cap(fee)?;
        let mut paid = Vec::new();
        loop {
            let settled = match self.spend(step, fee, &Request::built_in()).await? {
                Outcome::Answered(reply, sent) => {
                    Answer::new(self, reply, Some(sent)).await.settled().await?
                }
                Outcome::Settled(settled) => settled,
                Outcome::Overtaken => return Ok(paid),
            };
            let purpose = settled.own.map(|(attempt, _)| attempt.purpose);
            paid.extend(purpose.filter(|purpose| !purpose.is_call()));
            match settled.hold {
                Some(hold) => step = Step::Merge(hold),
                None => return Ok(paid),
            }
        }
    }

    /// Asks what became of a lane's ticket.
    async fn look(&self, lane: LaneId, fee: Money) -> Result<()> {
        let state = self.snapshot().await?;
        let scene = self.scene(&state, fee);
        let Some((ticket, search)) = state.lanes.look_up(lane, &scene) else { return Ok(()) };
        if state.lanes.is_behind() {
            sleep(limits::CATCH_UP_PACE.mul_f64(2.0 * rand::random::<f64>())).await;
        }
        let epochs = match search {
            Search::Between(first, last) => (first, last),
            Search::Since(born) => (self.floor(born, scene.epoch), scene.epoch),
        };
        let nullifier = self.identity.secret.nullifier(ticket);
        let found = async {
            // Wide searches are rationed, and a spend that was just found is mostly soon followed.
            if let Search::Since(born) = search
                && epochs.1 - epochs.0 > 1
                && state.lanes.was_just_found(lane, scene.now)
                && let near = (born, (born + 1).min(scene.epoch).max(born))
                && let found @ Found::Settled(_) = self.gateways.look_up(nullifier, near).await?
            {
                return Ok(found);
            }
            self.gateways.look_up(nullifier, epochs).await
        };
        match found.await {
            Ok(Found::Settled(refund)) => self.absorb(ticket, refund, None, false).await.map(drop),
            Ok(Found::InProgress) => {
                self.note(move |lanes| lanes.in_progress(ticket, now())).await?;
                Err(Error::InProgress)
            }
            Ok(Found::NotSpent) => {
                self.change(move |state, wallet| {
                    let scene = Scene { now: now(), ..scene };
                    if let Some(lost) = state.lanes.not_spent(ticket, search, &scene) {
                        let parts =
                            [(Event::Expired, lost.expired), (Event::Unresolved, lost.unresolved)];
                        for (event, amount) in parts.into_iter().filter(|part| part.1 > 0) {
                            state.history.record(event, amount, now());
                        }
                        wallet.desk.close(lane);
                    }
                    state.reconcile();
                    Ok(())
                })
                .await
            }
            Err(cause) => {
                self.note(move |lanes| lanes.unreachable(ticket, now())).await?;
                Err(cause)
            }
        }
    }

    /// The highest floor on the deployment's menu that a ticket born in `born` can use (P2).
    pub(crate) fn floor(&self, born: Epoch, epoch: Epoch) -> Epoch {
        let floors: Vec<_> = self.identity.deployment.floors(epoch).collect();
        floors.iter().copied().find(|floor| *floor <= born).unwrap_or(floors[floors.len() - 1])
    }

    pub(crate) async fn note(&self, note: impl FnOnce(&mut Lanes) + Send + 'static) -> Result<()> {
        self.change(|state, _| {
            note(&mut state.lanes);
            Ok(())
        })
        .await
    }

    /// Checks a refund ticket, and saves it together with its entry in the history.
    pub(crate) async fn absorb(
        &self,
        spent: TicketId,
        ticket: RefundTicket,
        sent: Option<Salt>,
        estimated: bool,
    ) -> Result<Settled> {
        let opened = self.identity.open(spent, &ticket)?;
        self.change(move |state, wallet| {
            let settled = state.lanes.settle((spent, ticket, opened), sent, now());
            let settled = settled.map_err(|_| Error::BadTicket("it does not match the spend"))?;
            if let Some((attempt, charge)) = &settled.own {
                let event = match attempt.purpose {
                    purpose if purpose.is_call() => Event::Call { path: attempt.path.clone() },
                    purpose => Event::Fee { purpose },
                };
                state.history.record_charge(event, charge.nanos(), estimated, now());
            }
            if settled.fell_behind {
                wallet.met_other_copy(state);
            }
            if !state.lanes.contains(spent.lane()) {
                wallet.desk.close(spent.lane());
            }
            state.reconcile();
            Ok(settled)
        })
        .await
    }
}
