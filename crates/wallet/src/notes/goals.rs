//! What the wallet's commands ask of the purses, and what a wallet that stays running does between calls.

use std::convert::Infallible;
use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::Epoch;
use quietmeter_protocol::api::Code;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::notes::books;
use quietmeter_wallet_core::purses::{Goal, Totals, Unrenewed};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::slots::SlotId;

use super::device::{self, Device, Inner, Told};
use crate::clock::reading;
use crate::generations::crossing::report_on_purses;
use crate::home::Home;
use crate::limits;
use crate::pay::patience::Patience;
use crate::platform::timeout;
use crate::wallet::Wallet;

/// How often a check is made while other processes keep moving the common purse.
const CHECKS: usize = 3;

/// What a goal has cost.
#[derive(Default)]
pub(crate) struct Paid {
    /// Rounded up.
    pub base_fees: usize,
    pub cancels: usize,
}

/// Works until `goal` is met and saved, with all the money that no other process has. It does nothing before
/// the first generation of notes.
pub(crate) async fn pursue(wallet: &Wallet, goal: Goal) -> Result<Paid> {
    if !wallet.home.state.snapshot().await?.pays_by_notes() {
        return Ok(Paid::default());
    }
    // Its caller has fetched what heads and prices it needs, and each spend does.
    let device = Device::of(wallet, &*wallet.prices.get(Duration::MAX).await?).await?;
    // Commands that run side by side would otherwise take each other's purses after each call.
    if goal != Goal::Upkeep {
        device.adopt_free_slots().await?;
    }
    let mut paid = device.pursue(goal).await?;
    if goal == Goal::Renew {
        paid.base_fees += device.ask_again().await?;
    }
    Ok(paid)
}

impl Device {
    pub(super) async fn pursue(&self, goal: Goal) -> Result<Paid> {
        let (before, asker) = (self.peek(|inner| inner.fees), self.asker());
        let mut patience = Patience::default();
        let told = loop {
            let told = asker.ask(|purses, now| purses.want(asker.id, goal, now));
            let (told, cause) = (self.while_it_moves(told).await, self.trouble());
            // Upkeep ends at its first failure, so that it waits out no outage. A late proof is none.
            let was_late = goal == Goal::Upkeep
                && matches!(told, Some(Told::Done { is_whole: false }))
                && cause.code() == Some(Code::StaleRoot);
            if !was_late || patience.endure(cause).await.is_err() {
                break told;
            }
        };
        self.save().await?;
        // The process may end before the last built-in call gets to say so.
        if matches!(goal, Goal::Upkeep | Goal::Renew | Goal::Gather) {
            report_on_purses(self);
        }
        match told {
            Some(Told::Done { is_whole: true })
                if goal == Goal::Gather
                    && self.peek(|it| it.purses.awaits_only_an_unsent_spend()) =>
            {
                let cause = "a spend from `sign` has not been sent, and holds this up. Send it, or run `quietmeter wallet cancel`";
                return Err(Error::Input(cause.into()));
            }
            Some(Told::Done { is_whole: true }) => {}
            Some(_) => return Err(self.trouble()),
            None if goal != Goal::Renew => return Err(Error::InProgress),
            None => return Err(Error::NotRenewed(self.peek(|it| it.purses.totals().balance))),
        }
        if let (Goal::Renew, Some(left)) = (goal, self.peek(|inner| inner.purses.unrenewed())) {
            let is_a_holder = self.wallet.home.identity.holding.is_some();
            return Err(match left {
                Unrenewed::NoGate(_) if is_a_holder => Error::AllowanceWaits,
                left => left.into(),
            });
        }
        let (after, fee) = self.peek(|inner| (inner.fees, inner.scene.fee.nanos().max(1)));
        let base_fees = (after.paid - before.paid).div_ceil(fee) as usize;
        Ok(Paid { base_fees, cancels: after.cancels - before.cancels })
    }

    /// `None` once no spend has been settled for [`limits::SETTLE_TIME`], as when a long call is in the way.
    pub(super) async fn while_it_moves<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        let steps = || self.peek(|inner| (inner.settled, inner.purses.repeated_visits()));
        loop {
            let before = steps();
            match timeout(limits::SETTLE_TIME, &mut work).await {
                Ok(done) => return Some(done),
                Err(_) if steps() == before => return None,
                Err(_) => {}
            }
        }
    }

    /// Does the upkeep before a call, if some credit is past half of its lifetime, or may be in a deposit that has long
    /// gone unseen. What runs beside a call is cut off when a short program ends.
    pub async fn rescue(&self) {
        let is_the_epochs_first = self.peek(|Inner { scene, rescued_in, .. }| {
            rescued_in.replace(scene.epoch) != Some(scene.epoch)
        });
        if !is_the_epochs_first {
            return;
        }
        let search = async {
            let was_overdue = Box::pin(self.wallet.ledger.read_overdue_backlog()).await?;
            if was_overdue {
                Device::up_to_date(&self.wallet).await?;
            }
            Result::<_>::Ok(was_overdue)
        };
        let has_searched = search.await.unwrap_or_else(|cause| {
            self.wallet.home.options.say(format_args!("deposits were not searched for: {cause}"));
            false
        });
        let is_ageing = self.peek(|Inner { purses, scene, stays, .. }| {
            let is_ageing = |last: Epoch| last.saturating_sub(scene.epoch) <= scene.lifetime / 2;
            !*stays && purses.totals().last_epoch.is_some_and(is_ageing)
        });
        self.do_upkeep_if(has_searched || is_ageing).await;
    }

    /// Call before a command moves money that no call pays from.
    pub async fn keep_findable(&self) {
        self.do_upkeep_if(self.peek(|inner| inner.purses.needs_a_signpost())).await;
    }

    async fn do_upkeep_if(&self, is_due: bool) {
        if is_due && let Err(cause) = self.pursue(Goal::Upkeep).await {
            self.wallet.home.options.say(format_args!("ageing credit was not renewed: {cause}"));
        }
    }
}

/// Collects refunds, asks whether another copy has spent, and enters in the history what it has. Returns how much
/// it has counted exactly in other devices' purses.
pub(crate) async fn check(wallet: &Wallet) -> Result<u64> {
    let state = wallet.home.state.snapshot().await?;
    if !state.pays_by_notes() {
        return Ok(0);
    }
    let (is_thorough, counts) = (state.slots.books.may_be_stale, state.slots.books.must_count);
    for _ in 1..CHECKS {
        if let (counted, Totals { is_torn: false, .. }) =
            check_once(wallet, is_thorough, counts).await?
        {
            return Ok(counted);
        }
    }
    Ok(check_once(wallet, is_thorough, counts).await?.0)
}

async fn check_once(wallet: &Wallet, is_thorough: bool, counts: bool) -> Result<(u64, Totals)> {
    let (home, mut counted, mut in_rests) = (wallet.home.clone(), 0, 0);
    let before = progress(&home, &*home.state.snapshot().await?)?;
    if counts {
        counted = count(wallet, Goal::Count).await?;
        cancel_lost_calls(wallet).await;
    } else {
        pursue(wallet, Goal::Check { is_thorough }).await?;
        cancel_lost_calls(wallet).await;
        if totals(&home, &*home.state.snapshot().await?)?.in_rests > 0 {
            in_rests = count(wallet, Goal::CountRests).await?;
        }
    }
    let own = wallet.slot.get().map(|it| it.id);
    let reconcile = move |state: &mut State| {
        state.slots.books.may_be_stale &= !is_thorough;
        state.slots.books.must_count &= !counts;
        enter_allowances(&home, state)?;
        let mut totals = totals(&home, state)?;
        // The check's look-ups may have missed what another process did meanwhile.
        totals.is_torn |=
            progress(&home, state)?.iter().any(|it| Some(it.0) != own && !before.contains(it));
        books::reconcile(state, &totals, counted, &reading());
        if !totals.is_torn && !state.is_complete() {
            let (slots, lifetime) =
                (device::saved(&home, state)?, home.identity.deployment.lifetime());
            books::close_the_lanes(state, &slots, lifetime, &reading());
        }
        Ok((counted + in_rests.min(totals.in_rests), totals))
    };
    wallet.home.state.change(reconcile).await
}

/// The balance is right without this, but the reserves of those calls stay pending.
async fn cancel_lost_calls(wallet: &Wallet) {
    if wallet.device().is_some_and(|it| it.peek(|inner| inner.purses.has_lost_calls())) {
        let options = &wallet.home.options;
        options.say("taking back the spends of calls that never arrived, for a base fee each");
        let _ = pursue(wallet, Goal::CancelLost).await.inspect_err(|cause| options.say(cause));
    }
}

/// How far each slot has followed the common purse.
fn progress(home: &Home, state: &State) -> Result<Vec<(SlotId, impl Ord + Send + use<>)>> {
    let slots = device::saved(home, state)?;
    Ok(state.slots.ids().zip(slots.iter().map(|it| it.common_progress())).collect())
}

async fn count(wallet: &Wallet, goal: Goal) -> Result<u64> {
    pursue(wallet, goal).await?;
    Ok(wallet.device().map_or(0, |it| it.peek(|inner| inner.purses.counted(goal))))
}

pub(super) fn enter_allowances(home: &Home, state: &mut State) -> Result<()> {
    let (slots, is_a_holder) = (&device::saved(home, state)?, home.identity.holding.is_some());
    books::enter_allowances(state, books::Saved { slots, is_a_holder }, &reading());
    Ok(())
}

/// Those of all slots together.
pub(crate) fn totals(home: &Home, state: &State) -> Result<Totals> {
    let totals = books::totals(state, &device::saved(home, state)?);
    Ok(match state.deposits.are_all_lost() {
        true => Totals {
            balance: 0,
            elsewhere: 0,
            unfunded: totals.unfunded + totals.balance,
            ..totals
        },
        false => totals,
    })
}

/// Whether some slot has yet to see `ticket` decided.
pub(crate) fn is_next(home: &Home, state: &State, ticket: TicketId) -> Result<bool> {
    Ok(device::saved(home, state)?.iter().any(|purses| purses.is_next(ticket)))
}

/// The same for this process's slot, once it has heard of every gate that has been sent to.
pub(crate) async fn has_yet_to_spend(wallet: &Wallet, ticket: TicketId) -> Result<bool> {
    Ok(Device::up_to_date(wallet).await?.0.peek(|inner| inner.purses.is_next(ticket)))
}

/// Shows the purses each new head, and has tree proofs ready for as long as calls are expected.
pub(crate) async fn keep_warm(wallet: &Wallet, mut report: impl FnMut(Result<()>)) -> Infallible {
    let mut changes = wallet.home.signals.changes();
    loop {
        let work = async {
            let state = wallet.home.state.snapshot().await?;
            // While the schedule is failing, this would add fetches of its own.
            if state.pays_by_notes() && wallet.ledger.is_fresh() {
                let device = Device::up_to_date(wallet).await?.0;
                if wallet.trees.are_wanted() {
                    wallet.trees.work_ahead(wallet, &state).await?;
                }
                if device.peek(|inner| std::mem::take(&mut inner.is_trouble_news)) {
                    wallet.home.mention(device.trouble().to_string());
                }
            }
            Ok(())
        };
        report(work.await);
        let _ = timeout(limits::UPKEEP_PERIOD, changes.changed()).await;
    }
}
