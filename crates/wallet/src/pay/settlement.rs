//! Learning how the store has decided a spend, and saving that.

use std::time::Duration;

use quietmeter_credit::TicketId;
use quietmeter_protocol::{
    Dollars, Generation, Money, PayoutClaim, PayoutReply, RefundTicket, Salt,
};
use quietmeter_wallet_core::deposits::Rescan;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::lanes::{PayoutNews, Purpose, Settled, lane_of};
use quietmeter_wallet_core::once::Input;
use quietmeter_wallet_core::salts::payout::{emptied_by, empty_claim};
use quietmeter_wallet_core::stored::State;
use quietmeter_wallet_core::stored::history::{Event, Remarks};
use quietmeter_wallet_core::{Millis, salts};

use super::money::Sent;
use crate::clock::{now, reading};
use crate::limits;
use crate::net::gateways::{Found, Gateways};
use crate::platform::sleep;
use crate::wallet::Wallet;
use crate::warnings::Funds;

const UNPROVED: &str = "a gateway says that some credit was withdrawn, and does not prove it. That \
     credit counts as pending until a gateway does, or takes it back";

/// Waits while the spend is in progress, until `deadline`.
pub(crate) async fn await_decision(
    gateways: &Gateways,
    sent: &Sent,
    deadline: Millis,
) -> Result<Found> {
    let mut pause = limits::POLL;
    loop {
        // Another proof of the ticket may be the one running, filed in the epoch before.
        let epochs = (sent.claim.epoch.saturating_sub(1), sent.claim.epoch);
        match gateways.look_up(sent.sought(), epochs).await {
            Ok(Found::InProgress) | Err(_) if now() > deadline => return Err(Error::Unsettled),
            Ok(Found::InProgress) | Err(_) => sleep(pause).await,
            Ok(found) => return Ok(found),
        }
        pause = (2 * pause).min(limits::LOOK_AGAIN);
    }
}

/// Whether a charge says that the caller had left before any backend was called.
pub(crate) fn says_unrun(charge: Money, base_fee: Money) -> bool {
    charge != Money::ZERO && charge.nanos() + 1 == base_fee.nanos()
}

/// Checks a refund ticket, and saves it together with its entry in the history. `sent` is the salt
/// of the spend that the caller has itself just sent, if any.
pub(crate) async fn absorb(
    wallet: &Wallet,
    (spent, generation): (TicketId, Option<Generation>),
    ticket: RefundTicket,
    sent: Option<Salt>,
    remarks: Remarks,
) -> Result<(Settled, Funds)> {
    let key = wallet.home.refund_key(generation.unwrap_or(0)).await?;
    let (opened, own) = (wallet.home.identity.open(spent, &ticket, &key)?, wallet.clone());
    let ticket = ticket.schnorr().ok_or(Error::BadTicket("it is of another scheme"))?;
    let salt = ticket.refund.salt;
    let emptied = emptied_by(&wallet.home.identity.secret, spent, &ticket.refund);
    let fee_if_unmarked = match salts::spend::is_marked(&wallet.home.identity.secret, spent, salt) {
        true => None,
        false => Some(wallet.prices.get(Duration::MAX).await?.base_fee()),
    };
    let is_just_sent = sent == Some(salt);
    let fee = match is_just_sent {
        true => None,
        false => wallet.prices.get(Duration::MAX).await.ok().map(|it| it.base_fee()),
    };
    let settle = move |state: &mut State| {
        emptied.into_iter().for_each(|claim| state.lanes.was_redeemed(spent, claim));
        let settled = match fee_if_unmarked {
            Some(fee) => state.lanes.settle_unmarked((spent, ticket, opened), sent, fee, now()),
            None => state.lanes.settle((spent, ticket, opened), sent, now()),
        };
        let settled = settled.map_err(|_| Error::BadTicket("it does not match the spend"))?;
        // A call that never ran may be repeated.
        let is_unrun = settled
            .own
            .as_ref()
            .zip(fee)
            .is_some_and(|((_, charge), fee)| says_unrun(*charge, fee));
        let news = if is_unrun { &Settled::default() } else { &settled };
        state.once.handle(now(), Input::decided(spent, news));
        state.history.tabs.decided(spent, settled.own.as_ref().map(|it| (salt, it.1)));
        let paid_for = settled.own.as_ref().filter(|(it, _)| it.purpose != Purpose::Payout);
        if let Some((attempt, charge)) = paid_for {
            let event = match attempt.purpose {
                purpose if purpose.is_call() => Event::Call { path: attempt.path.clone() },
                purpose => Event::Fee { purpose },
            };
            state.history.record_charge(
                event,
                charge.nanos(),
                (attempt.model.clone(), remarks),
                &reading(),
            );
        }
        let settled = follow_up(&own, state, spent, settled);
        let totals =
            state.lanes.totals(state.deposits.epoch(), own.home.identity.deployment.lifetime());
        let after_last_deposit = state.history.after_last_deposit;
        Ok((settled, Funds { left: totals.balance + totals.pending, after_last_deposit }))
    };
    wallet.home.state.change(settle).await
}

/// Saves a gateway's word that `spent` was paid out, with the claim that it showed or its reply with the checked
/// voucher. `None` if that word proves nothing, and the ticket is still undecided.
pub(crate) async fn paid_out(
    wallet: &Wallet,
    spent: TicketId,
    claim: Option<&PayoutClaim>,
    reply: Option<PayoutReply>,
) -> Result<Option<Settled>> {
    let shown = claim.and_then(|claim| empty_claim(&wallet.home.identity.secret, spent, claim));
    let counterfoil =
        claim.and_then(|it| it.counterfoil).or(reply.as_ref().map(|it| it.counterfoil));
    let (own, is_unsure) = (wallet.clone(), claim.is_some_and(|it| it.is_unsure));
    let note = move |state: &mut State| {
        reply.iter().for_each(|reply| state.lanes.keep_voucher(spent, &reply.voucher));
        let settled = state.lanes.paid_out(spent, shown, (state.deposits.epoch(), now()));
        counterfoil.into_iter().for_each(|it| state.lanes.keep_counterfoil(spent, it));
        // A gateway gives a voucher without asking what has become of it.
        if reply.is_none() {
            state.lanes.set_unanswered(spent, is_unsure);
        }
        if settled.is_none() {
            own.home.mention(UNPROVED.into());
            state.reconcile(&reading());
        }
        Ok(settled.map(|settled| follow_up(&own, state, spent, settled)))
    };
    wallet.home.state.change(note).await
}

/// Enters a payout or its lapse in the history.
pub(crate) fn record(wallet: &Wallet, state: &mut State, spent: TicketId, news: PayoutNews) {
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
fn follow_up(wallet: &Wallet, state: &mut State, spent: TicketId, settled: Settled) -> Settled {
    settled.payout.iter().for_each(|news| record(wallet, state, spent, news.clone()));
    if settled.fell_behind {
        wallet.home.options.say("another copy of this wallet has been spending: catching up");
        state.deposits.ask_for(Rescan::Everything);
        wallet.forget();
    }
    if !state.lanes.contains(lane_of(spent)) {
        wallet.home.lane_leases.close(lane_of(spent));
    }
    state.reconcile(&reading());
    settled
}
