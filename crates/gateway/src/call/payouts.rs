//! The `payout` call, which turns a spend's whole reserve into a voucher (W1, W2).

use quietmeter_ledger_client::{LedgerClient, PayoutStatus};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{
    Claim, DecodeError, Element, Generation, Money, PAYOUT_UNIT, Payee, PayoutOffer, PayoutReply,
    PayoutRequest, Spend, request_digest,
};
use quietmeter_store_client::LookUp;
use tokio::sync::Mutex;
use tokio::time::Instant;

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

/// Answers any request to that route.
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
            let spend = spend?;
            let (payee, digest) = read(gateway, request)?;
            let proved = Proved::check(gateway, spend, digest, holder).await?;
            serde_json::to_vec(&proved.pay(payee).await?)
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

/// The payee that a request names, and its digest. Its memory is free from here on.
fn read(
    gateway: &Gateway,
    Request { head, body, .. }: Request,
) -> Result<(Payee, Element), Refusal> {
    if body.len() > limits::PAYOUT_BODY_BYTES {
        return Err(invalid("a payout's body names its payee, and nothing else"));
    }
    let PayoutRequest { payee } = serde_json::from_slice(&body)
        .map_err(|cause| invalid(format!("a payout's body must name its payee: {cause}")))?;
    let headers = head.forwarded.each_ref().map(Vec::as_slice);
    Ok((payee, request_digest(&gateway.id, "POST", &head.target, headers, &body)))
}

/// The spend of a payout whose proof holds.
struct Proved<'a> {
    gateway: &'a Gateway,
    holder: &'a Holder,
    claim: Claim,
    generation: Generation,
}

impl<'a> Proved<'a> {
    async fn check(
        gateway: &'a Gateway,
        spend: Box<Spend>,
        digest: Element,
        holder: &'a Holder,
    ) -> Result<Self, Refusal> {
        let claim = spend.claim;
        let admitted = match admit(gateway, &spend, Purpose::Payout, &mut None).await {
            Ok(admitted) => admitted,
            Err(unfit @ (Unfit::Stale(_) | Unfit::Ended)) => {
                return Err(gateway.refunds.unless_spent(&claim, unfit.into(), holder).await);
            }
            Err(unfit) => return Err(unfit.into()),
        };
        let offer = Offer { spend, admitted, digest, source: holder.source(), in_line: None };
        gateway.verifiers.verify(offer, std::future::pending()).await?;
        Ok(Self { gateway, holder, claim, generation: admitted.generation })
    }

    async fn pay(&self, payee: Payee) -> Result<PayoutReply, Refusal> {
        let Self { gateway, generation, .. } = *self;
        let era = gateway.refunds.era(generation)?;
        let found = match self.may_be_made().await {
            Ok(()) => era.store.pay_out(self.claim).await?,
            // One that was decided earlier gets its voucher again, whatever has changed since.
            Err(refusal) => match self.search().await? {
                LookUp::NotFound => return Err(refusal),
                found => found,
            },
        };
        self.holder.turn().await;
        match found {
            LookUp::PaidOut(payout) => {
                let key = &era.voucher_key;
                let voucher = key.sign(&gateway.id, payout.nullifier(), payout.amount(), payee);
                Ok(PayoutReply { voucher, counterfoil: key.counterfoil(payout.lapsed()) })
            }
            LookUp::Settled(refund) => {
                Err(gateway.refunds.already_spent(generation, &refund, self.holder))
            }
            LookUp::InProgress | LookUp::NotFound => Err(Refusal::in_progress()),
        }
    }

    async fn may_be_made(&self) -> Result<(), Refusal> {
        check(self.claim.reserve, most(self.gateway, self.generation).await?)
    }

    async fn search(&self) -> Result<LookUp, Refusal> {
        let Self { gateway, holder, claim, generation } = *self;
        let epochs = claim.floor..=gateway.window.borrow().newest().epoch;
        gateway.refunds.search(generation, claim.nullifier, epochs, holder).await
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
