//! Carries out what the lanes' planner decides: look-ups and built-in calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures_util::future::join_all;
use quietmeter_protocol::{Epoch, Money};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{
    Busy, Filed, Job, LaneId, Lanes, Plan, Purpose, Scene, Start, Step, Traced, lane_of,
};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::{Event, Remarks};
use tokio::sync::Semaphore;

use super::deliver::{self, IfRunning};
use super::money::Decided;
use super::patience::{Patience, Tally};
use super::settlement::{self, absorb};
use super::{lanes, takeover};
use crate::clock::{now, reading};
use crate::disk::leases::Lease;
use crate::generations::crossing;
use crate::home::joined;
use crate::limits;
use crate::net::gateways::{Closed, Found, Sought};
use crate::notes::bridge;
use crate::platform::proving::by_groth16;
use crate::platform::{Instant, sleep, timeout};
use crate::wallet::Wallet;

/// A [`Plan`] whose lanes have been leased.
pub(crate) enum Next {
    Pay { lane: LaneId, reserve: Money, lease: Lease },
    Run(Vec<(Job, Vec<Lease>)>),
    Wait,
    Nothing,
}

pub(crate) fn scene(wallet: &Wallet, state: &State, fee: Money) -> Scene {
    let lifetime = wallet.home.identity.deployment.lifetime();
    let mut busy = wallet.home.lane_leases.busy();
    let fallback = wallet.ledger.fallback();
    let too_new = fallback.map_or(Vec::new(), |it| it.lacks(&state.lanes, &state.deposits));
    for deposit in too_new {
        busy.entry(lane_of(deposit)).or_insert(Busy::Elsewhere);
    }
    let generation = state.generation();
    Scene {
        epoch: state.deposits.epoch(),
        lifetime,
        fee,
        now: now(),
        busy,
        schedule: state.schedule.clone(),
        notes_since: state.notes_since,
        code_lifetime: wallet.home.identity.deployment.code_lifetime(),
        leaves: if generation == 0 { Vec::new() } else { state.deposits.leaves() },
        works_ahead: wallet.ledger.is_scheduled() && wallet.home.options.parallel,
        may_miss_a_deposit: state.deposits.has_many_to_search(),
        may_cross: wallet.crossing.is_ready_in(generation),
    }
}

pub(crate) async fn next(
    wallet: &Wallet,
    fee: Money,
    decide: impl Fn(&State, &Scene) -> Result<Plan> + Send + 'static,
) -> Result<Next> {
    let own = wallet.clone();
    wallet.home.state.look(move |state| lease(&own, state, fee, decide)).await
}

/// Decides again for each lane that turns out to be in another process's hands.
fn lease(
    wallet: &Wallet,
    state: &State,
    fee: Money,
    decide: impl Fn(&State, &Scene) -> Result<Plan>,
) -> Result<Next> {
    state.check_not_halted()?;
    if state.deposits.needs_rescan() {
        wallet.forget();
        return Ok(Next::Run(Vec::new()));
    }
    let mut scene = scene(wallet, state, fee);
    for lane in state.lanes.sent() {
        if !scene.busy.contains_key(&lane) && wallet.home.lane_leases.is_elsewhere(lane)? {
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
            let Some(lock) = wallet.home.lane_leases.try_lock(lane)? else {
                scene.busy.insert(lane, Busy::Elsewhere);
                continue 'decide;
            };
            locks.push((lane, lock, busy));
        }
        let mut leases = locks
            .into_iter()
            .map(|(lane, lock, busy)| wallet.home.lane_leases.lease(lane, lock, busy, reserve));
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
    wallet: &Wallet,
    decide: impl Fn(&Lanes, &Scene) -> Plan + Clone + Send + 'static,
) -> Result<Vec<Purpose>> {
    let (mut fees, mut failure, mut progressed) = (Vec::new(), None, Instant::now());
    let (since, mut changes) = (now(), wallet.home.lane_leases.changes());
    let (mut tally, mut patience) = (Tally::default(), Patience::default());
    while progressed.elapsed() < limits::SETTLE_TIME {
        let (fee, decide) = (wallet.up_to_date().await?.base_fee(), decide.clone());
        match next(wallet, fee, move |state, scene| Ok(decide(&state.lanes, scene))).await? {
            Next::Run(jobs) => {
                tally.count(&jobs, wallet);
                match run(wallet, jobs, fee).await {
                    Ok(paid) => {
                        progressed = Instant::now();
                        patience.succeeded(&paid);
                        fees.extend(paid);
                    }
                    Err(Error::InProgress) => {}
                    Err(cause) => failure = Some(patience.endure(cause).await?),
                }
            }
            Next::Wait => {
                takeover::consider(wallet, fee, progressed.elapsed());
                let _ = timeout(limits::POLL, changes.changed()).await;
            }
            Next::Pay { .. } | Next::Nothing => {
                let passed_over = failure.is_some()
                    && wallet.home.state.snapshot().await?.lanes.failed_since(since);
                return failure.filter(|_| passed_over).map_or(Ok(fees), Err);
            }
        }
    }
    Err(failure.unwrap_or(Error::InProgress))
}

/// The same, with what `measure` made of the lanes when `decide` last saw them. A later look would not
/// know which lanes other processes have, or could meet a call that has ended since.
pub(crate) async fn work_and_measure(
    wallet: &Wallet,
    decide: impl Fn(&Lanes, &Scene) -> Plan + Clone + Send + 'static,
    measure: impl Fn(&Lanes, &Scene) -> u64 + Clone + Send + 'static,
) -> (Result<Vec<Purpose>>, u64) {
    let measured = Arc::new(AtomicU64::new(0));
    let latest = measured.clone();
    let both = move |lanes: &Lanes, scene: &Scene| {
        latest.store(measure(lanes, scene), Ordering::Relaxed);
        decide(lanes, scene)
    };
    (work_through(wallet, both).await, measured.load(Ordering::Relaxed))
}

/// The jobs finish even if the caller goes away, since half a merge wastes a fee.
pub(crate) async fn run(
    wallet: &Wallet,
    jobs: Vec<(Job, Vec<Lease>)>,
    fee: Money,
) -> Result<Vec<Purpose>> {
    // Were all to start at once, every merge's first half would be proved before any second half,
    // and a kill would waste them all.
    let turns = Arc::new(Semaphore::new(limits::JOBS_AT_ONCE));
    let start = |(job, leases): (Job, Vec<Lease>)| {
        let (wallet, turns) = (wallet.clone(), turns.clone());
        joined(tokio::spawn(async move {
            let _turn = turns.acquire().await;
            let paid = run_one(&wallet, job, fee).await;
            drop(leases);
            paid
        }))
    };
    let paid: Result<Vec<_>> = join_all(jobs.into_iter().map(start)).await.into_iter().collect();
    crossing::report(wallet, fee).await?;
    Ok(paid?.concat())
}

async fn run_one(wallet: &Wallet, job: Job, fee: Money) -> Result<Vec<Purpose>> {
    let mut step = match job.start() {
        Start::Spend(step) => step,
        Start::Look(lane) => return look(wallet, lane, fee).await.map(|()| Vec::new()),
        Start::Trace(target) => return trace(wallet, target, fee).await.map(|()| Vec::new()),
        Start::Bridge(gate) => return bridge::pass(wallet, gate, fee).await.map(|()| Vec::new()),
        Start::CatchUp => return crossing::catch_up(wallet, fee).await.map(|()| Vec::new()),
    };
    let mut paid = Vec::new();
    loop {
        let Some(settled) = built_in(wallet, step, fee, IfRunning::StepAside).await? else {
            return Ok(paid);
        };
        let purpose = settled.own.map(|own| own.purpose);
        paid.extend(purpose.filter(|purpose| !purpose.is_call()));
        match settled.hold {
            Some(hold) => step = job.finish(hold),
            None => return Ok(paid),
        }
    }
}

/// Makes one built-in call. `None` if the lanes changed first, and nothing was paid.
pub(crate) async fn built_in(
    wallet: &Wallet,
    step: Step,
    fee: Money,
    if_running: IfRunning,
) -> Result<Option<Decided>> {
    let request = Request::built_in(wallet.home.state.snapshot().await?.lanes.spends_a_gate(step));
    deliver::built_in(
        wallet,
        fee,
        by_groth16(lanes::prove(wallet, step, fee, &request)),
        if_running,
    )
    .await
}

/// The first and the last epoch to search.
pub(super) fn epochs_of(wallet: &Wallet, search: Filed, scene: &Scene) -> (Epoch, Epoch) {
    match search {
        Filed::Between(first, last) => (first, last),
        Filed::Since(born) => {
            (wallet.home.identity.floor(&scene.schedule, born, scene.epoch), scene.epoch)
        }
    }
}

/// Asks what became of the ticket that `target` is held for.
async fn trace(wallet: &Wallet, target: LaneId, fee: Money) -> Result<()> {
    let (home, state) = (&wallet.home, wallet.home.state.snapshot().await?);
    let scene = scene(wallet, &state, fee);
    let Some((source, generation, search)) = state.lanes.trace(target, &scene) else {
        return Ok(());
    };
    let nullifier = home.identity.secret.nullifier(source);
    let sought = Sought { nullifier, generation: scene.name_of(generation) };
    let found = async {
        Ok(match home.gateways.look_up(sought, epochs_of(wallet, search, &scene)).await? {
            Found::Settled(ticket, _) => {
                let key = home.refund_key(generation).await?;
                let state = home.identity.open(source, &ticket, &key)?;
                Traced::Settled(
                    ticket.schnorr().ok_or(Error::BadTicket("it is of another scheme"))?,
                    state,
                )
            }
            Found::InProgress => Traced::Running,
            _ => Traced::NotFound,
        })
    };
    match found.await {
        Ok(found) => {
            let take_in = move |state: &mut State| {
                state.lanes.traced(target, source, found, &Scene { now: now(), ..scene });
                state.reconcile(&reading());
                Ok(())
            };
            home.state.change(take_in).await
        }
        Err(cause) => {
            home.state.note(move |lanes| lanes.trace_failed(target, now())).await?;
            Err(cause)
        }
    }
}

/// Asks what became of a lane's ticket.
async fn look(wallet: &Wallet, lane: LaneId, fee: Money) -> Result<()> {
    let state = wallet.home.state.snapshot().await?;
    let scene = scene(wallet, &state, fee);
    let Some((ticket, generation, search)) = state.lanes.look_up(lane, &scene) else {
        return Ok(());
    };
    if state.lanes.is_behind() {
        sleep(limits::CATCH_UP_PACE.mul_f64(2.0 * rand::random::<f64>())).await;
    }
    if state.lanes.is_paid_out(ticket) {
        wallet.home.state.note(move |lanes| lanes.set_unanswered(ticket, true)).await?;
    }
    let epochs = epochs_of(wallet, search, &scene);
    let nullifier = wallet.home.identity.secret.nullifier(ticket);
    let generation = scene.name_of(generation);
    let sought = Sought { nullifier, generation };
    let found = async {
        if scene.is_of_notes(ticket) {
            let is_spent = bridge::find(wallet, ticket, epochs).await?;
            return Ok(if is_spent { None } else { Some(Found::NotSpent) });
        }
        if let Some(counterfoil) = state.lanes.counterfoil_to_show(ticket)
            && let Some(found) = wallet.home.gateways.look_up_by(sought, counterfoil).await?
        {
            return Ok(Some(found));
        }
        // Wide searches are rationed, and a spend that was just found is mostly soon followed.
        if let Filed::Since(born) = search
            && epochs.1 - epochs.0 > 1
            && state.lanes.was_just_found(lane, scene.now)
            && let near = (born, (born + 1).min(scene.epoch).max(born))
            && let found @ Found::Settled(..) = wallet.home.gateways.look_up(sought, near).await?
        {
            return Ok(Some(found));
        }
        Ok::<_, Error>(Some(wallet.home.gateways.look_up(sought, epochs).await?))
    };
    let Some(found) = found.await.transpose() else { return Ok(()) };
    match found {
        Ok(Found::Settled(refund, Closed { paid_to, .. })) => {
            if state.lanes.is_renewal(ticket, refund.refund.epoch, &scene) {
                let epoch = refund.refund.epoch;
                wallet.home.state.note(move |lanes| lanes.was_renewed(ticket, epoch)).await?;
            }
            if let Some(paid_to) = paid_to {
                wallet.home.state.note(move |lanes| lanes.was_paid_to(ticket, paid_to)).await?;
            }
            absorb(wallet, (ticket, generation), refund, None, Remarks::default()).await.map(drop)
        }
        Ok(Found::PaidOut(claim)) => {
            let believed = settlement::paid_out(wallet, ticket, claim.as_ref(), None).await?;
            believed.map(drop).ok_or(Error::InProgress)
        }
        Ok(Found::InProgress) => {
            wallet.home.state.note(move |lanes| lanes.in_progress(ticket, now())).await?;
            Err(Error::InProgress)
        }
        Ok(Found::NotSpent) => {
            let own = wallet.clone();
            wallet
                .home
                .state
                .change(move |state| {
                    let scene = Scene { now: now(), ..scene };
                    if let Some(news) = state.lanes.payout_not_found(ticket, &scene) {
                        settlement::record(&own, state, ticket, news);
                    }
                    if let Some(lost) = state.lanes.not_spent(ticket, search, &scene) {
                        let parts =
                            [(Event::Expired, lost.expired), (Event::Unresolved, lost.unresolved)];
                        for (event, amount) in parts.into_iter().filter(|part| part.1 > 0) {
                            state.history.record(event, amount, &reading());
                        }
                        own.home.lane_leases.close(lane);
                    }
                    state.reconcile(&reading());
                    Ok(())
                })
                .await
        }
        Err(cause) => {
            wallet.home.state.note(move |lanes| lanes.unreachable(ticket, now())).await?;
            Err(cause)
        }
    }
}
