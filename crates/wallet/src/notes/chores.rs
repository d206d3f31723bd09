//! The work that the purses ask for by themselves: built-in calls, look-ups and reading pages.

use std::convert::Infallible;
use std::sync::Arc;

use http::{HeaderMap, Method};
use quietmeter_credit::TicketId;
use quietmeter_protocol::api::{Code, PAGES_PATH};
use quietmeter_protocol::{Counterfoil, Epoch, Generation, Nullifier};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::notes::keeps_credit_alive;
use quietmeter_wallet_core::purses::{Draft, Effect, Ending, PageId};
use quietmeter_wallet_core::request::Request;
use tokio::sync::oneshot;

use super::device::Device;
use super::job::Job;
use super::{payouts, spends};
use crate::generations::crossing::report_on_purses;
use crate::net::gateways::{Found, Sought};
use crate::pay::deliver::{self, IfRunning};
use crate::pay::money::Decided;
use crate::wallet::Wallet;

/// The job ends even if the task never runs. It is `stopped` once the purses have given it up.
pub(super) fn run(
    job: Job,
    effect: Effect,
    stopped: oneshot::Receiver<Infallible>,
) -> impl Future<Output = ()> + Send {
    let (device, job) = (job.device.clone(), Arc::new(job));
    // A chore's end can begin another, so the type of this future must not name itself.
    let work: futures_util::future::BoxFuture<_> = Box::pin(async move {
        let work = async {
            match effect {
                Effect::Spend(Draft { funds, generation, born, epoch, .. })
                    if funds.is_anothers_bridge() =>
                {
                    look(&job, (funds.ticket(), None, generation), (born, epoch), None).await
                }
                Effect::Spend(draft) => {
                    // A program that ended between saving and sending it would leave its fee pending.
                    let _counted = device.wallet.pursuits.token();
                    built_in(&job, draft, IfRunning::StepAside).await.map(drop)
                }
                Effect::PayOut { draft, payee } => payouts::pay_out(&job, draft, &payee).await,
                Effect::Look { ticket, nullifier, generation, from, to, counterfoil, .. } => {
                    look(&job, (ticket, nullifier, generation), (from, to), counterfoil).await
                }
                Effect::Read { page, from, .. } => read(&job, page, from).await,
                _ => device.adopt_free_slots().await.map(|()| job.end(Ending::NotFound)),
            }
        };
        let done = tokio::select! {
            done = work => done,
            _ = stopped => return,
        };
        if matches!(done, Err(Error::BadTicket(_)))
            && device.peek(|inner| inner.purses.may_meet_a_payout(job.id))
        {
            // Only a look-up says in which epoch a payout was proved that has come back (W12).
            job.end(Ending::Running);
        } else if let Err(cause) = done {
            job.failed(&cause);
            // The next try must be drafted under the heads and prices that this failure has brought.
            if cause.code().is_some() {
                let _ = Device::up_to_date(&device.wallet).await;
            }
            device.peek(|inner| (inner.trouble, inner.is_trouble_news) = (Some(cause), true));
        }
        device.peek(|inner| inner.chores.remove(&job.id));
    });
    work
}

/// Makes one built-in call. `None` if the purses changed first, and nothing was paid.
pub(crate) async fn built_in(
    job: &Arc<Job>,
    draft: Draft,
    if_running: IfRunning,
) -> Result<Option<Decided>> {
    let wallet = &job.device.wallet;
    let prices = Device::up_to_date(wallet).await?.1;
    let fee = job.device.peek(|inner| inner.scene.fee);
    wallet.prices.consent.check_fee(&prices, fee, keeps_credit_alive(&draft)).await?;
    let request = match &draft.page {
        Some(paper) => {
            let deployment = &wallet.home.identity.deployment;
            let mut filing = job.keys.pages.filing(paper);
            filing.floor = deployment.page_floor(draft.epoch, filing.floor);
            Request::new(Method::POST, PAGES_PATH, &HeaderMap::new(), filing.to_bytes().into())?
        }
        None => Request::built_in(draft.funds.crosses()),
    };
    let (tell, proved) = oneshot::channel();
    let prove = async {
        let signed = spends::prove(job, draft, &request).await?;
        _ = tell.send(());
        Ok(Some(signed))
    };
    let meanwhile = async {
        // A wallet that stays running has its heads and proofs ready anyway.
        if proved.await.is_ok()
            && !wallet.ledger.is_scheduled()
            && job.device.peek(|inner| inner.purses.waiting() > 0)
        {
            _ = Box::pin(wallet.trees.work_meanwhile(wallet)).await;
        }
        std::future::pending::<Infallible>().await
    };
    report_on_purses(&job.device);
    tokio::select! {
        biased;
        done = deliver::built_in(wallet, fee, prove, if_running) => {
            done.inspect(|_| report_on_purses(&job.device))
        }
        never = meanwhile => match never {},
    }
}

async fn look(
    job: &Job,
    (ticket, nullifier, generation): (TicketId, Option<Nullifier>, Generation),
    (from, to): (Epoch, Epoch),
    counterfoil: Option<Counterfoil>,
) -> Result<()> {
    let wallet = &job.device.wallet;
    let (home, state) = (&wallet.home, wallet.home.state.snapshot().await?);
    let nullifier = nullifier.unwrap_or_else(|| job.keys.nullifier_of_entry(ticket));
    let sought = Sought { nullifier, generation: (state.generation() > 0).then_some(generation) };
    // A range of its own would tell the ticket's age (P2).
    let from = if to > from + 1 { home.identity.floor(&state.schedule, from, to) } else { from };
    let shown = match counterfoil {
        Some(counterfoil) => super::unanswered::look_up(home, sought, counterfoil).await?,
        None => None,
    };
    let found = match shown {
        Some(found) => found,
        None => home.gateways.look_up(sought, (from, to)).await?,
    };
    match found {
        Found::Settled(found, closed) => drop(
            job.settle((ticket, nullifier, generation), (found, closed.proved_in), None).await?,
        ),
        Found::NotSpent => job.end(Ending::NotFound),
        Found::InProgress => job.end(Ending::Running),
        Found::PaidOut(claim) => _ = job.heard_of_a_payout((ticket, nullifier), claim.as_ref()),
    }
    Ok(())
}

async fn newest_epoch(wallet: &Wallet) -> Result<Epoch> {
    Ok(Device::up_to_date(wallet).await?.0.peek(|inner| inner.scene.epoch))
}

async fn read(job: &Job, id: PageId, from: Epoch) -> Result<()> {
    let wallet = &job.device.wallet;
    // Under an old head, a visitor could take an honest holder for a hostile one.
    if job.keys.are_a_visitors() {
        Device::up_to_date(wallet).await?;
    }
    let (home, epoch) = (&wallet.home, job.device.peek(|inner| inner.scene.epoch));
    let from = home.identity.deployment.page_floor(epoch, from);
    let filed = home.gateways.read_page(job.keys.pages.name(&id), from).await?;
    // Under an older head, look-ups would miss half of what the page leads to, or read it with an old key.
    if let Some(later) = filed.as_ref().map(|it| it.epoch).filter(|it| *it > epoch) {
        if newest_epoch(wallet).await? < later {
            wallet.heed(Code::GenerationEnded).await;
        }
        if newest_epoch(wallet).await? < later {
            return Err(Error::Unreachable(
                "a page is of a later epoch than the newest head".into(),
            ));
        }
    }
    let text = filed.map(|it| (it.epoch, job.keys.pages.open(&id, &it.page).unwrap_or_default()));
    job.end_by(|inner, job, now| inner.purses.page_read(job, text, now));
    Ok(())
}
