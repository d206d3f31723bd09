//! What the wallet's commands ask of the purses, and what a wallet that stays running does between calls.

use std::convert::Infallible;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_wallet_core::error::Result;
use quietmeter_wallet_core::notes::books;
use quietmeter_wallet_core::purses::{Goal, Totals};
use quietmeter_wallet_core::stored::State;
use tokio::time::timeout;

use super::device::{self, Device, Fees, Told};
use crate::clock::reading;
use crate::home::Home;
use crate::limits;
use crate::wallet::Wallet;

/// Works until `goal` is met and saved, with all the money that no other process has. It does nothing before
/// the first generation of notes.
pub(crate) async fn pursue(wallet: &Wallet, goal: Goal) -> Result<Fees> {
    if !wallet.home.state.snapshot().await?.pays_by_notes() {
        return Ok(Fees::default());
    }
    // Its caller has fetched what heads and prices it needs, and each spend does.
    let device = Device::of(wallet, &*wallet.prices.get(Duration::MAX).await?).await?;
    // Commands that run side by side would otherwise take each other's purses after each call.
    if goal != Goal::Upkeep {
        device.adopt_free_slots().await?;
    }
    let (before, asker) = (device.peek(|inner| inner.fees), device.asker());
    let id = asker.id;
    let told = asker.ask(move |purses, now| purses.want(id, goal, now)).await;
    device.save().await?;
    if !matches!(told, Told::Done { is_whole: true }) {
        return Err(device.trouble());
    }
    let after = device.peek(|inner| inner.fees);
    Ok(Fees { all: after.all - before.all, cancels: after.cancels - before.cancels })
}

/// Collects refunds, asks whether another copy has spent, and enters in the history what it has.
pub(crate) async fn check(wallet: &Wallet) -> Result<()> {
    let (home, state) = (wallet.home.clone(), wallet.home.state.snapshot().await?);
    if !state.pays_by_notes() {
        return Ok(());
    }
    let is_thorough = state.slots.books.may_be_stale;
    pursue(wallet, Goal::Check { is_thorough }).await?;
    let reconcile = move |state: &mut State| {
        state.slots.books.may_be_stale &= !is_thorough;
        totals(&home, state).map(|totals| books::reconcile(state, &totals, &reading()))
    };
    wallet.home.state.change(reconcile).await
}

/// Those of all slots together.
pub(crate) fn totals(home: &Home, state: &State) -> Result<Totals> {
    Ok(Totals::of(&Vec::from_iter(&device::saved(home, state)?)))
}

/// Whether some slot has yet to see `ticket` decided.
pub(crate) fn is_next(home: &Home, state: &State, ticket: TicketId) -> Result<bool> {
    Ok(device::saved(home, state)?.iter().any(|purses| purses.is_next(ticket)))
}

/// Shows the purses each new head, and has tree proofs ready for as long as calls are expected.
pub(crate) async fn keep_warm(wallet: &Wallet, mut report: impl FnMut(Result<()>)) -> Infallible {
    let mut changes = wallet.home.lane_leases.changes();
    loop {
        let work = async {
            let state = wallet.home.state.snapshot().await?;
            // While the schedule is failing, this would add fetches of its own.
            if state.pays_by_notes() && wallet.ledger.is_fresh() {
                Device::up_to_date(wallet).await?;
                if wallet.trees.are_wanted() {
                    wallet.trees.work_ahead(wallet, &state).await?;
                }
            }
            Ok(())
        };
        report(work.await);
        let _ = timeout(limits::UPKEEP_PERIOD, changes.changed()).await;
    }
}
