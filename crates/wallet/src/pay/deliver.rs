//! Hands a spend to the client, and tells the purses what became of it.

use http::StatusCode;
use quietmeter_client::courier::{Courier, Ending, Parcel};
use quietmeter_client::pursuit::Pursuit;
use quietmeter_client::reply::Reply;
use quietmeter_protocol::Money;
use quietmeter_wallet_core::delivery::Delivery;
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::money::Purpose;

use super::answer::Answer;
use super::client::{Paid, Spending};
use super::money::{Decided, Sent, Signed};
use super::once::Guest;
use super::record::Record;
use crate::clock::now;
use crate::net::turns::Turn;
use crate::wallet::Wallet;

#[expect(clippy::large_enum_variant, reason = "it is returned, and never stored")]
pub(crate) enum Outcome {
    /// The spend was accepted, and this is the start of its answer.
    Answered(Reply, Sent),
    /// The ticket had been spent already, by this spend or another. Its refund is saved.
    Settled(Decided, Option<Delivery>),
    /// The lanes changed first, and nothing was paid.
    Overtaken,
    /// With how far the spend got, if one was made.
    Failed(Error, Option<Delivery>),
}

/// What to do on hearing that an earlier spend of the ticket is running.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum IfRunning {
    Wait,
    /// Leave it to the planner, which has other lanes.
    StepAside,
}

/// Saves and offers a spend, if one could be made. The caller holds its lane.
pub(crate) async fn offer(
    signed: Result<Option<Signed<'_>>>,
    fee: Money,
    guest: Option<&Guest>,
    if_running: IfRunning,
) -> Outcome {
    offer_with(signed, fee, guest, if_running, None, None).await
}

/// The same. With a `record`, a long outage leaves the answer to the call's repeat. It comes with whether a second run
/// does no harm.
pub(crate) async fn offer_with(
    signed: Result<Option<Signed<'_>>>,
    fee: Money,
    guest: Option<&Guest>,
    if_running: IfRunning,
    record: Option<(&mut Record, bool)>,
    turn: Option<&Turn>,
) -> Outcome {
    let signed = match signed {
        Ok(Some(signed)) => signed,
        Ok(None) => return Outcome::Overtaken,
        Err(cause) => return Outcome::Failed(cause, None),
    };
    let Signed { wallet, request, spend, sent, region, is_first, .. } = &signed;
    let parcel = Parcel {
        request,
        spend,
        sought: sent.sought(),
        region: region.as_deref(),
        turn,
        is_a_call: sent.purpose.is_call(),
        is_a_payout: sent.purpose == Purpose::Payout,
        is_first: *is_first,
        steps_aside: if_running == IfRunning::StepAside,
    };
    let paid =
        Paid { wallet: wallet.clone(), sent: sent.clone(), base_fee: fee, region: region.clone() };
    let pursuit = Pursuit::paid(&wallet.client(), paid, parcel.is_a_call);
    let stub = record.map(|(record, may_repeat)| record.spends(sent, pursuit.trail(), may_repeat));
    let guest = guest.map(|guest| guest.spending(stub));
    let (spender, delivery) =
        (Spending(&signed, guest.as_ref()), Delivery::new(sent.ticket, sent.claim.salt, now()));
    let (ending, delivery) =
        Courier::new(&wallet.home.gateways, spender, parcel, delivery, pursuit).deliver().await;
    let decided = match ending {
        Ok(Ending::Answered(reply)) => return Outcome::Answered(reply, sent.clone()),
        Ok(Ending::Withheld) => return Outcome::Overtaken,
        Ok(Ending::SteppedAside) => return (sent.give_up(delivery, None), Outcome::Overtaken).1,
        Ok(Ending::Spent(ticket)) => signed.was_spent(ticket).await,
        Ok(Ending::PaidOut(word)) => {
            sent.paid_out(word.payout.as_deref()).ok_or(Error::Refused(word))
        }
        Err(cause) => Err(cause.into()),
    };
    let cause = match decided {
        Ok(decided) => return Outcome::Settled(decided, Some(delivery)),
        Err(cause) => cause,
    };
    sent.give_up(delivery, Some(&cause));
    if let Some(refusal) = cause.code() {
        wallet.heed(refusal).await;
    }
    Outcome::Failed(cause, Some(delivery))
}

/// Makes one built-in call. `None` if the money changed first, and nothing was paid.
pub(crate) async fn built_in(
    wallet: &Wallet,
    fee: Money,
    prove: impl Future<Output = Result<Option<Signed<'_>>>>,
    if_running: IfRunning,
) -> Result<Option<Decided>> {
    super::caps::check_fee(wallet, fee)?;
    match offer(prove.await, fee, None, if_running).await {
        Outcome::Answered(reply, sent) => {
            if reply.head.status == StatusCode::OK {
                sent.heard(&reply.start);
            }
            Answer::new(wallet, reply, Some(sent)).await.settled().await.map(Some)
        }
        Outcome::Settled(decided, _) => Ok(Some(decided)),
        Outcome::Overtaken => Ok(None),
        Outcome::Failed(cause, _) => Err(cause),
    }
}
