//! Carries out the jobs of [the importer](quietmeter_wallet_import), which brings credit from before notes to the
//! purses. Nearly every wallet has none, and then nothing here takes a lock or sends a request.

mod looks;
pub mod references;
mod spends;
mod turn;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{Generation, Money};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::Remainder;
use quietmeter_wallet_core::purses::Goal;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_import::{Job, Lanes, Plan, Run, Scene};

use self::turn::Turn;
use crate::generations::crossing::{conclude, describe};
use crate::home::joined;
use crate::limits;
use crate::notes::goals;
use crate::pay::patience::Patience;
use crate::platform::{Instant, sleep};
use crate::wallet::Wallet;

/// What one process knows of importing.
#[derive(Default)]
pub(crate) struct Importer {
    /// Its tasks queue here for the [`Turn`].
    queue: tokio::sync::Mutex<()>,
    /// The generation in which it has done [`Job::CatchUp`].
    caught_up_in: Mutex<Generation>,
    /// When the owner last heard of the import that is under way.
    reported: Mutex<Option<Instant>>,
    /// It is held while a call or the background work imports.
    setback: tokio::sync::Mutex<Option<Setback>>,
}

impl Importer {
    pub fn is_under_way(&self) -> bool {
        self.reported.lock().is_some()
    }
}

/// An import that has left work.
struct Setback {
    at: Instant,
    /// It doubles each time, since a hold can take days to end.
    rest: Duration,
    cause: Option<Error>,
}

/// What an import has done.
#[derive(Clone, Copy, Default)]
pub(crate) struct Imported {
    pub base_fees: usize,
    /// False if it waits for a spend that is running, or for a hold to end.
    pub is_done: bool,
    /// Nano-dollars that have not crossed, and still could.
    pub left: u64,
}

type Planner = fn(&Lanes, &Run, &Scene) -> Plan;

/// Finds out what became of each old ticket. It spends nothing.
pub(crate) async fn follow(wallet: &Wallet) -> Result<()> {
    persevere(wallet, Lanes::follow).await.map(drop)
}

/// Brings across all that can cross now.
pub(crate) async fn import(wallet: &Wallet) -> Result<Imported> {
    persevere(wallet, Lanes::import).await
}

/// The same, and waits a while for the rest.
pub(crate) async fn import_all(wallet: &Wallet) -> Result<Imported> {
    let (began, mut base_fees) = (Instant::now(), 0);
    loop {
        let imported = import(wallet).await?;
        base_fees += imported.base_fees;
        if imported.is_done || began.elapsed() > limits::SETTLE_TIME {
            return Ok(Imported { base_fees, ..imported });
        }
        sleep(limits::LOOK_AGAIN).await;
    }
}

/// For work that goes on whether or not the import does. Returns whether more may yet cross. After a setback it
/// only repeats how that ended, for `longest_rest` at most.
pub(crate) async fn tend(wallet: &Wallet, longest_rest: Duration) -> Result<bool> {
    if wallet.home.state.snapshot().await?.lanes.is_empty() {
        return Ok(false);
    }
    let mut last = wallet.importer.setback.lock().await;
    if let Some(last) = last.as_ref().filter(|it| it.at.elapsed() < it.rest.min(longest_rest)) {
        return last.cause.as_ref().map_or(Ok(true), |cause| Err(cause.duplicate()));
    }
    let is_left = Box::pin(import(wallet)).await.map(|it| !it.is_done);
    let rest =
        last.as_ref().map_or(limits::LOOK_AGAIN, |it| (2 * it.rest).min(limits::IMPORT_REST));
    let cause = is_left.as_ref().err().map(Error::duplicate);
    *last = (!matches!(is_left, Ok(false))).then(|| Setback { at: Instant::now(), rest, cause });
    is_left
}

/// Whether an import would have a job. It asks no gateway.
pub(crate) fn is_due(wallet: &Wallet, state: &State, fee: Money) -> bool {
    matches!(state.lanes.import(&Run::default(), &scene(wallet, state, fee)), Plan::Do(_))
}

/// Has the store decide an earlier release's `ticket`. Returns whether no call of it can be accepted any more.
pub(crate) async fn decide(wallet: &Wallet, ticket: TicketId) -> Result<bool> {
    follow(wallet).await?;
    let state = wallet.home.state.snapshot().await?;
    state.check_pays_by_notes().map(|()| !state.lanes.is_open(ticket))
}

pub(crate) fn scene(wallet: &Wallet, state: &State, fee: Money) -> Scene {
    let deployment = &wallet.home.identity.deployment;
    Scene {
        epoch: state.deposits.epoch(),
        lifetime: deployment.lifetime(),
        fee,
        schedule: state.schedule.clone(),
        notes_since: state.notes_since,
        code_lifetime: deployment.code_lifetime(),
        leaves: state.deposits.leaves(),
        may_cross: *wallet.importer.caught_up_in.lock() == state.generation(),
        may_miss_a_deposit: state.deposits.has_many_to_search(),
    }
}

/// Makes run after run while they fail for causes that may pass. They go on even if the caller goes away, since
/// half a merge wastes a fee.
async fn persevere(wallet: &Wallet, planner: Planner) -> Result<Imported> {
    if wallet.caught_up().await?.0.lanes.is_empty() {
        return Ok(Imported { is_done: true, ..Imported::default() });
    }
    let mut runner = Runner { wallet: wallet.clone(), base_fees: 0, patience: Patience::default() };
    let runs = async move {
        loop {
            match runner.run(planner).await {
                Ok(imported) => return Ok(imported),
                Err(cause) => drop(runner.patience.endure(cause).await?),
            }
        }
    };
    joined(tokio::spawn(Box::pin(runs))).await
}

struct Runner {
    wallet: Wallet,
    base_fees: usize,
    patience: Patience,
}

impl Runner {
    /// Does one job at a time until none is left. A lane whose shard fails does not stop the others.
    async fn run(&mut self, planner: Planner) -> Result<Imported> {
        let wallet = &self.wallet.clone();
        let (mut run, mut turn, mut failure) = (Run::default(), None::<(_, Turn)>, None);
        loop {
            let (state, scene) = view(wallet).await?;
            report(wallet, &state, &scene);
            let job = match planner(&state.lanes, &run, &scene) {
                Plan::Do(job) => job,
                plan => {
                    let left = state.lanes.remainder(&scene).map_or(0, |it| it.amount);
                    let (base_fees, is_done) = (self.base_fees, plan == Plan::Done);
                    return failure.map_or(Ok(Imported { base_fees, is_done, left }), Err);
                }
            };
            // Whoever had it before may have done this very job.
            let Some((_, held)) = turn.as_ref().filter(|(_, it)| !it.is_taken_over()) else {
                drop(turn.take());
                turn = Some((wallet.importer.queue.lock().await, Turn::take(&wallet.home).await?));
                continue;
            };
            let before = self.base_fees;
            let done = match job {
                Job::Look(lane) => looks::look(wallet, (&state, &scene), lane, &mut run).await,
                Job::Trace(lane) => looks::trace(wallet, (&state, &scene), lane, &mut run).await,
                Job::Spend(step) => spends::make(wallet, step, held, &mut self.base_fees).await,
                Job::Bridge(gate) => pass(wallet, gate, scene.fee, &mut self.base_fees).await,
                Job::CatchUp => catch_up(wallet, &state, scene).await,
            };
            match done {
                Ok(()) => self.patience.succeeded(self.base_fees > before),
                Err(cause) if job == Job::CatchUp => return Err(cause),
                Err(Error::InProgress) => run.pass_over(job),
                Err(cause) if concerns_one_lane(&cause) => {
                    run.pass_over(job);
                    failure = Some(cause);
                }
                Err(cause) => return Err(cause),
            }
        }
    }
}

fn concerns_one_lane(cause: &Error) -> bool {
    matches!(cause, Error::BadTicket(_) | Error::NoProgress)
        || matches!(cause.code(), Some(Code::ShardUnavailable | Code::InvalidSpend | Code::PaidOut))
}

async fn view(wallet: &Wallet) -> Result<(Arc<State>, Scene)> {
    let (state, prices) = wallet.caught_up().await?;
    let scene = scene(wallet, &state, prices.base_fee());
    Ok((state, scene))
}

/// Finds the path of every deposit, and has the wallet catch up as a backup does.
async fn catch_up(wallet: &Wallet, state: &State, scene: Scene) -> Result<()> {
    let (importer, generation) = (&wallet.importer, scene.generation());
    let is_news = importer.reported.lock().replace(Instant::now()).is_none();
    if let Some(remainder) = remainder(state, &scene).filter(|_| is_news) {
        wallet.home.options.say(format_args!(
            "the provider has changed its refund key. Moving to the new one, for about two base fees \
             a lane and two to five a deposit: {}",
            describe(remainder)
        ));
    }
    wallet.ledger.find_dropped_paths().await?;
    let fall_behind = move |state: &mut State| {
        state.lanes.catch_up_to_cross(&scene);
        // Every wallet crosses at once, so a long search waits for a sign of another copy.
        if !scene.may_miss_a_deposit {
            state.deposits.ask_for(Rescan::Everything);
        }
        Ok(())
    };
    wallet.home.state.change(fall_behind).await?;
    *importer.caught_up_in.lock() = generation;
    Ok(())
}

/// Has the purses spend a gate that the lanes have sent to.
async fn pass(wallet: &Wallet, gate: TicketId, fee: Money, base_fees: &mut usize) -> Result<()> {
    *base_fees += Box::pin(goals::pursue(wallet, Goal::Upkeep)).await?.base_fees;
    let is_unspent = goals::has_yet_to_spend(wallet, gate).await?;
    let note = move |state: &mut State| {
        let sent =
            state.lanes.bridges().iter().find(|it| it.gate == gate).map(|it| it.sent.nanos());
        // Purses leave dust where it is, and must not hold up the rest for that.
        if is_unspent && sent > Some(4 * fee.nanos()) {
            return Err(Error::InProgress);
        }
        state.lanes.bridge_is_spent(gate);
        Ok(())
    };
    wallet.home.state.change(note).await
}

fn remainder(state: &State, scene: &Scene) -> Option<Remainder> {
    let it = state.lanes.remainder(scene)?;
    Some(Remainder { amount: it.amount, lanes: it.lanes, open: it.open })
}

/// Says how far an import is that has been announced.
fn report(wallet: &Wallet, state: &State, scene: &Scene) {
    let mut reported = wallet.importer.reported.lock();
    let Some(last) = *reported else { return };
    match remainder(state, scene) {
        Some(remainder) if last.elapsed() > limits::CROSSING_NEWS => {
            let news = describe(remainder);
            wallet.home.options.say(format_args!("moving to the new refund key: {news}"));
            *reported = Some(Instant::now());
        }
        None if !state.is_behind() => {
            conclude(wallet, scene.generation());
            *reported = None;
        }
        _ => {}
    }
}
