//! Getting a decision on a ticket whose spend is in doubt (C13).

use std::time::Instant;

use quietmeter_protocol::Element;
use quietmeter_protocol::api::Code;
use tokio::time::sleep;

use super::deliver::{IfRunning, Outcome};
use super::jobs::{self, Next};
use super::patience::Patience;
use crate::clock::now;
use crate::core::lanes::{Job, LaneId, Plan, Purpose, Scene, Step, lane_of};
use crate::disk::call_notes;
use crate::disk::state::State;
use crate::error::{Error, Result};
use crate::limits;
use crate::wallet::Wallet;

/// Spends the ticket of `lane` on a built-in call, unless some other spend of it gets there first.
/// It has what is left of the call's `patience`.
pub(crate) async fn close(wallet: &Wallet, lane: LaneId, patience: &mut Patience) -> Outcome {
    let cancel = || async {
        let (step, fee) =
            (Step::Turn { lane, purpose: Purpose::Cancel }, wallet.up_to_date().await?.base_fee());
        jobs::built_in(wallet, step, fee, IfRunning::Wait).await
    };
    let mut rationed = Patience::default();
    loop {
        let cause = match cancel().await {
            Ok(settled) => {
                return settled.map_or(Outcome::Overtaken, |it| Outcome::Settled(it, None));
            }
            // An ended generation's calls are rationed, and every wallet makes them at once.
            Err(cause) if cause.code() == Some(Code::RateLimited) => {
                rationed.endure(cause).await.err()
            }
            Err(cause) => patience.endure(cause).await.err(),
        };
        if let Some(cause) = cause {
            return Outcome::Failed(cause, None);
        }
    }
}

/// Puts in doubt the open calls with these digests, whose apps may see a proxy die, or have seen it,
/// and repeat them. A process that does get its answer takes the doubt away with the refund ticket.
pub(crate) async fn doubt_orphans(wallet: &Wallet, digests: Vec<Element>) -> Result<()> {
    let (home, leases) = (&wallet.home, wallet.home.lane_leases.clone());
    let note = move |state: &mut State| {
        for (ticket, digest) in state.lanes.open_calls(limits::DOUBT_MEMORY, now()) {
            let is_own = leases.busy().contains_key(&lane_of(ticket));
            if digests.contains(&digest) && !is_own && !state.doubts.has(digest, ticket) {
                state.doubts.add_for_a_note(digest, ticket, now());
            }
        }
        Ok(())
    };
    home.state.change(note).await
}

/// Sees to it that no spend is left of an identical request that is in doubt.
pub(crate) async fn clear_doubts(wallet: &Wallet, digest: Element) -> Result<()> {
    let (began, mut patience) = (Instant::now(), Patience::default());
    let is_open = || Error::Unreachable("an earlier spend for this request is still open".into());
    loop {
        let state = wallet.home.state.snapshot().await?;
        let Some(doubt) = state.doubts.about(digest, now()) else { return Ok(()) };
        let (ticket, lane) = (doubt.ticket, lane_of(doubt.ticket));
        let is_void = doubt.needs_a_note && call_notes::are_gone(&wallet.home.files, digest);
        if is_void || doubt.charge.is_some() || !state.lanes.is_next(ticket) {
            let is_ours = wallet.home.state.change(move |it| Ok(it.doubts.take(doubt))).await?;
            match doubt.charge.filter(|_| is_ours && !is_void) {
                Some(charge) => return Err(Error::AnswerLost(charge)),
                None => continue,
            }
        }
        if began.elapsed() > limits::RETRY_TIME {
            return Err(is_open());
        }
        let plan = move |state: &State, scene: &Scene| {
            let is_free = state.lanes.is_next(ticket) && !scene.busy.contains_key(&lane);
            Ok(if is_free {
                Job::Turn { lane, purpose: Purpose::Cancel }.into()
            } else {
                Plan::Wait
            })
        };
        let fee = wallet.up_to_date().await?.base_fee();
        let outcome = match jobs::next(wallet, fee, plan).await? {
            Next::Run(leased) if !leased.is_empty() => close(wallet, lane, &mut patience).await,
            _ => Outcome::Overtaken,
        };
        match outcome {
            Outcome::Failed(Error::Unsettled, _) => return Err(is_open()),
            Outcome::Failed(cause, _) => return Err(cause),
            Outcome::Overtaken => sleep(limits::RETRY_PAUSE).await,
            Outcome::Settled(..) | Outcome::Answered(..) => {}
        }
    }
}
