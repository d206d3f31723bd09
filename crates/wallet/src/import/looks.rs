//! Asking what became of old tickets, and saving the answers.

use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{Dollars, Epoch, Generation, Money, PayoutClaim, RefundTicket, Salt};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::once::Input;
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::{Event, Remarks};
use quietmeter_wallet_import::{
    LaneId, PayoutNews, Purpose, Run, Scene, Settled, Sought, Traced, salts,
};

use crate::clock::{now, reading};
use crate::net::gateways::{self, Closed, Found};
use crate::notes::device::Device;
use crate::pay::settlement::says_unrun;
use crate::platform::compute;
use crate::wallet::Wallet;

const UNPROVED: &str = "a gateway says that some credit was withdrawn, and does not prove it. That \
     credit counts as pending until a gateway does, or takes it back";
const OTHER_SCHEME: Error = Error::BadTicket("it is of another scheme");

/// Asks what became of a lane's ticket.
pub(super) async fn look(
    wallet: &Wallet,
    (state, scene): (&State, &Scene),
    lane: LaneId,
    run: &mut Run,
) -> Result<()> {
    let sought = state.lanes.look_up(lane, scene).expect("it was planned on these lanes");
    let (home, Sought { ticket, generation, .. }) = (&wallet.home, sought);
    run.asks_about(ticket);
    let found = match scene.is_of_notes(ticket) {
        true if find_a_bridge(wallet, sought, scene).await? => return Ok(()),
        true => Found::NotSpent,
        false => find(wallet, (state, scene), sought).await?,
    };
    match found {
        Found::Settled(refund, Closed { paid_to, .. }) => {
            let epoch = refund.refund.epoch;
            if state.lanes.is_renewal(ticket, epoch, scene) {
                home.state.note(move |lanes| lanes.was_renewed(ticket, epoch)).await?;
            }
            if let Some(paid_to) = paid_to {
                home.state.note(move |lanes| lanes.was_paid_to(ticket, paid_to)).await?;
            }
            absorb(wallet, (ticket, generation), refund, None).await.map(drop)
        }
        Found::PaidOut(claim) => paid_out(wallet, ticket, claim.as_ref()).await,
        Found::InProgress => {
            home.state.note(move |lanes| lanes.in_progress(ticket)).await?;
            Err(Error::InProgress)
        }
        Found::NotSpent => {
            let (wallet, scene) = (wallet.clone(), scene.clone());
            let take_in = move |state: &mut State| {
                if let Some(news) = state.lanes.payout_not_found(ticket, &scene) {
                    record(&wallet, state, ticket, news);
                }
                if let Some(lost) = state.lanes.not_spent(ticket, &scene) {
                    let parts =
                        [(Event::Expired, lost.expired), (Event::Unresolved, lost.unresolved)];
                    for (event, amount) in parts.into_iter().filter(|part| part.1 > 0) {
                        state.history.record(event, amount, &reading());
                    }
                }
                state.reconcile(&reading());
                Ok(())
            };
            home.state.change(take_in).await
        }
    }
}

/// Asks what became of the ticket that `target` is held for.
pub(super) async fn trace(
    wallet: &Wallet,
    (state, scene): (&State, &Scene),
    target: LaneId,
    run: &mut Run,
) -> Result<()> {
    let sought = state.lanes.trace(target, scene).expect("it was planned on these lanes");
    let (home, source) = (&wallet.home, sought.ticket);
    run.asks_about(source);
    let found = match find(wallet, (state, scene), sought).await? {
        Found::Settled(ticket, _) => {
            let state =
                home.identity.open(source, &ticket, &home.refund_key(sought.generation).await?)?;
            Traced::Settled(ticket.schnorr().ok_or(OTHER_SCHEME)?, state)
        }
        Found::InProgress => Traced::Running,
        Found::NotSpent | Found::PaidOut(_) => Traced::NotFound,
    };
    let scene = scene.clone();
    let take_in = move |state: &mut State| {
        state.lanes.traced(target, source, found, &scene);
        state.reconcile(&reading());
        Ok(())
    };
    home.state.change(take_in).await
}

pub(super) async fn find(
    wallet: &Wallet,
    (state, scene): (&State, &Scene),
    sought @ Sought { ticket, generation, since, is_fresh }: Sought,
) -> Result<Found> {
    let (gateways, epochs) = (&wallet.home.gateways, epochs_of(wallet, sought, scene));
    let nullifier = wallet.home.identity.secret.nullifier(ticket);
    let generation = (scene.generation() > 0).then_some(generation);
    let sought = gateways::Sought { nullifier, generation };
    if let Some(counterfoil) = state.lanes.counterfoil_to_show(ticket)
        && let Some(found) = gateways.look_up_by(sought, counterfoil).await?
    {
        return Ok(found);
    }
    // Wide searches are rationed, and a spend that was just found is mostly soon followed.
    if is_fresh
        && epochs.1 - epochs.0 > 1
        && let near = (since, (since + 1).min(scene.epoch).max(since))
        && let found @ Found::Settled(..) = gateways.look_up(sought, near).await?
    {
        return Ok(found);
    }
    Ok(gateways.look_up(sought, epochs).await?)
}

/// A range of its own would tell the ticket's age (P2).
fn epochs_of(wallet: &Wallet, sought: Sought, scene: &Scene) -> (Epoch, Epoch) {
    (wallet.home.identity.floor(&scene.schedule, sought.since, scene.epoch), scene.epoch)
}

/// Whether another copy has spent a gate into notes. If so the lanes have heard of it.
async fn find_a_bridge(wallet: &Wallet, sought: Sought, scene: &Scene) -> Result<bool> {
    let (slot, home) = (Device::up_to_date(wallet).await?.0.slot, &wallet.home);
    let (gate, epochs) = (sought.ticket, epochs_of(wallet, sought, scene));
    let (nullifier, generation) =
        (slot.keys.nullifier_of_entry(gate), scene.schedule.of(gate.opened()));
    let sought = gateways::Sought { nullifier, generation: Some(generation) };
    let ticket = match home.gateways.look_up(sought, epochs).await? {
        Found::NotSpent => return Ok(false),
        Found::Settled(ticket, _) => ticket,
        Found::InProgress | Found::PaidOut(_) => return Err(Error::InProgress),
    };
    let keys = home.note_keys(generation).await?;
    let notes = compute(move || slot.keys.read(&keys, (gate, nullifier), &ticket, None)).await?;
    let sent = notes.lanes.iter().try_fold(notes.next.amount, |sum, it| sum.checked_add(it.amount));
    let found = move |state: &mut State| {
        let moved = state.lanes.found_a_bridge(gate, sent.unwrap_or(Money::MAX));
        state.slots.books.held += moved as i64;
        state.reconcile(&reading());
        Ok(true)
    };
    home.state.change(found).await
}

/// Checks a refund ticket, and saves it together with its entry in the history. `sent` is the salt
/// of the spend that the caller has itself just sent, if any.
pub(super) async fn absorb(
    wallet: &Wallet,
    (spent, generation): (TicketId, Generation),
    ticket: RefundTicket,
    sent: Option<Salt>,
) -> Result<Settled> {
    let (identity, own) = (&wallet.home.identity, wallet.clone());
    let opened = identity.open(spent, &ticket, &wallet.home.refund_key(generation).await?)?;
    let ticket = ticket.schnorr().ok_or(OTHER_SCHEME)?;
    let (salt, fee) = (ticket.refund.salt, wallet.prices.get(Duration::MAX).await?.base_fee());
    let emptied = salts::payout::emptied_by(&identity.secret, spent, &ticket.refund);
    let is_marked = salts::spend::is_marked(&identity.secret, spent, salt);
    let settle = move |state: &mut State| {
        emptied.into_iter().for_each(|claim| state.lanes.was_redeemed(spent, claim));
        let settled = match is_marked {
            true => state.lanes.settle((spent, ticket, opened), sent),
            false => state.lanes.settle_unmarked((spent, ticket, opened), sent, fee),
        };
        let settled = settled.map_err(|_| Error::BadTicket("it does not match the spend"))?;
        let charged = settled.own.as_ref().map(|(it, charge)| (it.claim.salt, *charge));
        // A call that never ran may be repeated.
        state
            .once
            .handle(now(), Input::Decided(spent, charged.filter(|it| !says_unrun(it.1, fee))));
        state.history.tabs.decided(spent, charged.map(|it| (salt, it.1)));
        let paid_for = settled.own.as_ref().filter(|(it, _)| it.purpose != Purpose::Payout);
        if let Some((attempt, charge)) = paid_for {
            let event = match attempt.purpose {
                purpose if purpose.is_call() => Event::Call { path: attempt.path.clone() },
                purpose => Event::Fee { purpose: purpose.into() },
            };
            let details = (attempt.model.clone(), Remarks::default());
            state.history.record_charge(event, charge.nanos(), details, &reading());
        }
        follow_up(&own, state, spent, &settled);
        Ok(settled)
    };
    wallet.home.state.change(settle).await
}

/// Saves a gateway's word that `spent` was paid out, with the claim that it showed. If that proves nothing, the
/// ticket is still undecided.
pub(super) async fn paid_out(
    wallet: &Wallet,
    spent: TicketId,
    claim: Option<&PayoutClaim>,
) -> Result<()> {
    let secret = &wallet.home.identity.secret;
    let shown = claim.and_then(|claim| salts::payout::empty_claim(secret, spent, claim));
    let (own, counterfoil) = (wallet.clone(), claim.and_then(|it| it.counterfoil));
    let note = move |state: &mut State| {
        let settled = state.lanes.paid_out(spent, shown);
        counterfoil.into_iter().for_each(|it| state.lanes.keep_counterfoil(spent, it));
        let is_believed = settled.is_some();
        follow_up(&own, state, spent, &settled.unwrap_or_default());
        Ok(is_believed)
    };
    if !wallet.home.state.change(note).await? {
        wallet.home.mention(UNPROVED.into());
        return Err(Error::InProgress);
    }
    Ok(())
}

/// Enters a payout or its lapse in the history.
fn record(wallet: &Wallet, state: &mut State, spent: TicketId, news: PayoutNews) {
    let (event, amount) = match news {
        PayoutNews::Made(payee, amount) => (Event::Payout { payee }, amount),
        PayoutNews::Lapsed(payee, amount) => {
            let (sum, lifetime) =
                (Dollars(amount.into()), wallet.home.identity.deployment.lifetime());
            let fate = match state.lanes.has_outlived(spent, state.deposits.epoch(), lifetime) {
                true => "had come back as credit that is past its lifetime by now",
                false => "is back in the balance",
            };
            wallet.home.options.say(format_args!("a payout has lapsed: its {sum} {fate}"));
            (Event::Lapsed { payee }, amount)
        }
    };
    state.history.record(event, amount, &reading());
}

/// What the rest of the state must take from news of the ticket `spent`.
fn follow_up(wallet: &Wallet, state: &mut State, spent: TicketId, settled: &Settled) {
    settled.payout.iter().for_each(|news| record(wallet, state, spent, news.clone()));
    if settled.fell_behind {
        wallet.home.options.say("another copy of this wallet has been spending: catching up");
        state.deposits.ask_for(Rescan::Everything);
        wallet.forget();
    }
    state.reconcile(&reading());
}
