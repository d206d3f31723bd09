//! The `payout` call, which turns a spend's whole reserve into a voucher (W1, W2).

use quietmeter_ledger_client::{LedgerClient, PayoutStatus};
use quietmeter_protocol::api::{Code, PAYOUT_PATH};
use quietmeter_protocol::{
    Claim, DecodeError, Element, Generation, Money, PAYOUT_UNIT, PayoutOffer, PayoutReply,
    PayoutRequest, Spend, reference_note, request_digest,
};
use quietmeter_store_client::LookUp;
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::pay::current;
use super::verify::Offer;
use super::{Purpose, Unfit, admit};
use crate::exchange::{Caller, JSON, NO_STORE, Refusal, ReplyHead, Request};
use crate::load::holder::Holder;
use crate::{Gateway, limits};

/// Asks the ledger whether payouts may be made.
pub struct Payouts {
    ledger: LedgerClient,
    /// The last answer, and when it was asked for.
    last: Mutex<Option<(Instant, Option<PayoutStatus>)>>,
}

impl Payouts {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger, last: Mutex::default() }
    }

    /// Callers who wait together share one question, so anyone may ask, and no answer is stale.
    async fn status(&self) -> Result<PayoutStatus, Refusal> {
        let (arrived, mut last) = (Instant::now(), self.last.lock().await);
        if last.as_ref().is_none_or(|(asked, _)| *asked < arrived) {
            *last = Some((Instant::now(), self.ledger.payouts().await.ok()));
        }
        last.as_ref().and_then(|(_, status)| status.clone()).ok_or_else(Refusal::no_ledger)
    }
}

/// Answers any request to the route.
pub async fn answer(
    gateway: &Gateway,
    request: Request,
    spend: Option<Result<Box<Spend>, DecodeError>>,
    caller: &mut impl Caller,
) -> Result<(), Refusal> {
    let holder = &caller.holder().clone();
    let reply = match (&*request.head.method, spend) {
        ("GET", None) => {
            drop(request);
            let generation = gateway.window.borrow().generation();
            serde_json::to_vec(&PayoutOffer { most: most(gateway, generation).await? })
        }
        ("POST", Some(spend)) => {
            // It pays no fee, so a source that sends little else goes behind those who do.
            holder.source().wasted();
            let spend = current(gateway, spend, holder).await?;
            serde_json::to_vec(&pay(gateway, request, spend, holder).await?)
        }
        _ => return Err(invalid("a payout is a POST with a spend, and a GET has none")),
    };
    let head = ReplyHead { status: 200, headers: &[JSON, NO_STORE], ticket: None };
    caller.reply(head, &reply.expect("a reply is plain data")).await;
    Ok(())
}

/// The largest payout that `generation` may make now.
async fn most(gateway: &Gateway, generation: Generation) -> Result<Money, Refusal> {
    let status = gateway.payouts.status().await?;
    let most = status.most().map_err(|why| Refusal::new(Code::PayoutsClosed, why.to_string()))?;
    if status.generation != generation {
        return Err(Unfit::Unseen("ledger's generation").into());
    }
    // Nobody could check its vouchers.
    if gateway.window.borrow().notices().voucher_key(generation).is_none() {
        let cause = "payouts wait until the operator has provisioned the upgraded cluster";
        return Err(Refusal::new(Code::PayoutsClosed, cause));
    }
    Ok(most)
}

async fn pay(
    gateway: &Gateway,
    Request { head, body, memory, .. }: Request,
    spend: Box<Spend>,
    holder: &Holder,
) -> Result<PayoutReply, Refusal> {
    if body.len() > limits::PAYOUT_BODY_BYTES {
        return Err(invalid("a payout's body names its payee, and nothing else"));
    }
    let PayoutRequest { payee } = serde_json::from_slice(&body)
        .map_err(|cause| invalid(format!("a payout's body must name its payee: {cause}")))?;
    let headers = head.forwarded.each_ref().map(Vec::as_slice);
    let digest = request_digest(&gateway.id, "POST", PAYOUT_PATH, headers, &body);
    drop((head, body, memory));

    let (claim, refunds) = (spend.claim, &gateway.refunds);
    let admitted = match admit(gateway, &spend, Purpose::Payout, &mut None).await {
        Ok(admitted) => admitted,
        Err(unfit @ (Unfit::Stale(_) | Unfit::Ended)) => {
            return Err(refunds.unless_spent(&claim, unfit.into(), holder).await);
        }
        Err(unfit) => return Err(unfit.into()),
    };
    let offer = Offer { spend, admitted, digest, source: holder.source(), in_line: None };
    gateway.verifiers.verify(offer, std::future::pending()).await?;

    let (generation, era) = (admitted.generation, refunds.era(admitted.generation)?);
    let found = match most(gateway, generation).await.and_then(|most| check(claim.reserve, most)) {
        Ok(()) => era.store.pay_out(claim).await?,
        // One that was decided earlier gets its voucher again, whatever has changed since.
        Err(refusal) => {
            let epochs = claim.floor..=gateway.window.borrow().newest().epoch;
            match refunds.search(generation, claim.nullifier, epochs, holder).await? {
                LookUp::NotFound => return Err(refusal),
                found => found,
            }
        }
    };
    holder.turn().await;
    match found {
        LookUp::PaidOut(payout) => {
            // A wallet that holds nothing more can leave its snapshots no other trace of this reference.
            if payout.lapsed().salt != claim.salt {
                let nullifier = reference_note(claim.nullifier, &payee);
                let note =
                    Claim { nullifier, state: Element::default(), reserve: Money::ZERO, ..claim };
                if matches!(era.store.pay_out(note).await?, LookUp::InProgress | LookUp::NotFound) {
                    return Err(Refusal::in_progress());
                }
            }
            let key = &era.voucher_key;
            let voucher = key.sign(&gateway.id, payout.nullifier(), payout.amount(), payee);
            Ok(PayoutReply { voucher, counterfoil: key.counterfoil(payout.lapsed()) })
        }
        LookUp::Settled(refund) => Err(refunds.already_spent(generation, &refund)),
        LookUp::InProgress | LookUp::NotFound => Err(Refusal::in_progress()),
    }
}

/// A voucher above the daily limit could never be redeemed.
fn check(amount: Money, most: Money) -> Result<(), Refusal> {
    let is_whole = amount.nanos().is_multiple_of(PAYOUT_UNIT.nanos());
    match is_whole && (PAYOUT_UNIT..=most).contains(&amount) {
        true => Ok(()),
        false => Err(invalid(format!("a payout is whole cents, from {PAYOUT_UNIT} to {most}"))),
    }
}

fn invalid(cause: impl Into<std::borrow::Cow<'static, str>>) -> Refusal {
    Refusal::new(Code::InvalidRequest, cause)
}
