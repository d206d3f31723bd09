//! Gets a request its answer: that of an earlier try which was lost, or else a new one (U8).

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;

use futures_util::future::BoxFuture;
use quietmeter_client::net::sealed::any_sector;
use quietmeter_client::pursuit::Pursuit;
use quietmeter_client::resume::Whereabouts;
use quietmeter_credit::TicketId;
use quietmeter_meter::{Kind, Quote};
use quietmeter_protocol::{RefundTicket, Resume};
use quietmeter_wallet_core::after;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::once::repeat::Search;
use quietmeter_wallet_core::once::{Bill, Effect, Input};
use quietmeter_wallet_core::request::Request;
use quietmeter_wallet_core::stored::State;

use super::call::pay;
use super::once::{Caller, LoneStay, decide, unless_refused};
use super::patience::Patience;
use super::record::Record;
use crate::clock::now;
use crate::net::gateways::{Found, Sought};
use crate::notes::device::Device;
use crate::platform::{sleep, timeout};
use crate::{Answer, Wallet, limits};

/// The types of these futures are erased, or a program that spawns a call would exceed the compiler's limit on nesting.
pub(crate) fn collect_or_pay<'a>(
    wallet: &'a Wallet,
    request: &'a Request,
    quote: &'a Quote,
    caller: &'a Caller,
) -> BoxFuture<'a, Result<Answer>> {
    Box::pin(async move {
        let Some(answer) = earlier_answer(wallet, caller).await? else {
            return pay_anew(wallet, request, quote, caller).await;
        };
        let is_a_models = matches!(quote.kind, Kind::Paid(api) if api.is_for_models());
        Ok(answer.of_a_call(is_a_models, !quote.only_answers))
    })
}

/// `None` once the caller's request is a new call. It needs no price.
pub(crate) fn earlier_answer<'a>(
    wallet: &'a Wallet,
    caller: &Caller,
) -> BoxFuture<'a, Result<Option<Answer>>> {
    let (mut repeater, mut stay) = (caller.clone(), None);
    Box::pin(async move {
        while Box::pin(repeater.clear(wallet)).await? == Effect::Collect {
            if repeater.guest.is_none() {
                stay = Some(Arc::new(LoneStay::begin(wallet, &mut repeater)));
            } else if let Some(answer) =
                repeater.keeping_its_call(Box::pin(collect(wallet, &repeater, &stay))).await?
            {
                return Ok(Some(answer));
            }
        }
        Ok(None)
    })
}

async fn pay_anew(
    wallet: &Wallet,
    request: &Request,
    quote: &Quote,
    caller: &Caller,
) -> Result<Answer> {
    // A session's messages cannot be given twice, and another try's JSON-RPC has other ids, however it is sold.
    let is_collectable =
        quote.session.is_none() && quote.calls.is_none() && !request.mentions_json_rpc();
    let record = is_collectable.then(|| Record::new(wallet, caller));
    Box::pin(pay(wallet, request, quote.kind, caller, record)).await
}

/// The answer of the lost call that the caller has taken. `None` if the request is to be paid for after all.
async fn collect(
    wallet: &Wallet,
    caller: &Caller,
    stay: &Option<Arc<LoneStay>>,
) -> Result<Option<Answer>> {
    let (visit, mut turn) = (caller.guest.as_ref().expect("it has taken a call").visit, 0);
    loop {
        let taken =
            wallet.home.state.snapshot().await?.once.taken(visit).ok_or(Error::Uncollected)?;
        let sector = taken.stub.bill.map_or_else(any_sector, |bill| bill.nullifier.sector());
        let pursuit = Pursuit::free(&wallet.client(), sector);
        let trail = pursuit.trail();
        let reply = pursuit.inherit(Resume { turn: turn.max(taken.resume.turn), ..taken.resume });
        let mut record = Record::of_a_repeat((wallet, caller), taken, trail.clone(), stay.clone());
        let mut decided = pin!(async {
            let Some(ticket) = taken.open else { return pending().await };
            trail.missed().await;
            until_decided(wallet, ticket).await
        });
        let whereabouts = tokio::select! {
            biased;
            reply = reply => match reply {
                Ok(reply) => return Ok(Some(Answer::collected(wallet, reply, taken.stub.bill, record).await)),
                Err((_, whereabouts)) => Some(whereabouts),
            },
            () = &mut decided => None,
        };
        let search = match whereabouts {
            // A decision may name another spend, and only after it does a search show that there is no answer.
            None => Search::NotMade,
            Some(Whereabouts::Unheard) => Search::Unheard,
            Some(Whereabouts::OutOfReach) => Search::OutOfReach,
            Some(_) if taken.open.is_none() => Search::Gone,
            Some(_) => timeout(limits::RETRY_TIME, decided)
                .await
                .map_or(Search::OutOfReach, |()| Search::NotMade),
        };
        let judge = move |state: &mut State| {
            Ok(state
                .once
                .handle(now(), Input::Searched(visit, search))
                .expect("it is always judged"))
        };
        let effect = wallet.home.state.change(judge).await?;
        record.leave_the_trail();
        if unless_refused(effect)? == Effect::Pay {
            return Ok(None);
        }
        turn = trail.left().turn;
    }
}

/// Ends once the saved state has a decision on `ticket`, which is cancelled unless a spend of it has arrived.
fn until_decided(wallet: &Wallet, ticket: TicketId) -> BoxFuture<'_, ()> {
    Box::pin(async move {
        loop {
            match decide(wallet, ticket, &mut Patience::default()).await {
                Ok(true) => return,
                Ok(false) => {}
                Err(_) => sleep(limits::RESUME_PACE).await,
            }
        }
    })
}

/// The refund ticket of a collected answer, once its charge is in the history. One may have been `offered` with it.
pub(super) async fn refund_of(
    wallet: &Wallet,
    bill: Bill,
    offered: Option<RefundTicket>,
) -> Result<RefundTicket> {
    let Bill { ticket, nullifier, generation, epoch, .. } = bill;
    let (home, deadline) = (&wallet.home, after(now(), limits::SETTLE_TIME));
    let refund = match offered {
        Some(refund) => refund,
        None => match home
            .gateways
            .await_decision(Sought { nullifier, generation }, epoch, deadline)
            .await?
        {
            Found::Settled(refund, _) => refund,
            _ => return Err(Error::Unsettled),
        },
    };
    timeout(limits::SETTLE_TIME, until_decided(wallet, ticket))
        .await
        .map_err(|_| Error::Unsettled)?;
    let (device, keys) =
        (Device::up_to_date(wallet).await?.0, home.note_keys(generation.unwrap_or(0)).await?);
    device.check_refund(keys, (ticket, nullifier), refund).await
}
