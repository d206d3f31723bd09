//! Pay: a spend is admitted, verified and claimed, or a free call is let through.

use quietmeter_meter::{Kind, Quote, QuoteError};
use quietmeter_protocol::api::Code;
use quietmeter_protocol::{DecodeError, Element, Spend};
use quietmeter_store_client::{ClaimOutcome, Claimed, Work};
use tokio::time::Instant;

use super::admit::Admitted;
use super::quote::is_dearer;
use super::verify::Offer;
use super::{Purpose, Unfit, admit};
use crate::Gateway;
use crate::exchange::{Caller, Refusal};
use crate::http::RequestHead;
use crate::load::holder::Paying;
use crate::load::unjudged::InLine;

/// What a request offers in payment.
pub struct Tender {
    pub spend: Option<Result<Box<Spend>, DecodeError>>,
    pub purpose: Purpose,
    pub in_line: Option<InLine>,
    pub arrived: Instant,
}

/// Returns the quote that the call runs under, and its claim unless it is free.
pub async fn pay(
    gateway: &Gateway,
    head: &mut RequestHead,
    Tender { spend, purpose, in_line, arrived }: Tender,
    quote: Result<Quote, QuoteError>,
    digest: Element,
    caller: &mut impl Caller,
) -> Result<(Quote, Option<(Claimed, Paying)>), Refusal> {
    let holder = caller.holder().clone();
    let source = holder.source();
    // A wallet crosses only once its calls have ended, and can pay for nothing until then.
    let has_just_switched = || {
        let window = gateway.window.borrow();
        window.notices().schedule().has_just_switched(&gateway.deployment, window.newest().epoch)
    };
    let quote = if spend.is_none() && has_just_switched() {
        quote.map(Quote::free_if_it_unblocks)
    } else {
        quote
    };
    match (quote, spend) {
        // A wallet with older prices would take an answer without a ticket for none, and ask again.
        (Ok(quote), spend @ (None | Some(Err(_)))) if quote.kind == Kind::Free => {
            drop(in_line);
            spend.inspect(|_| source.wasted());
            let now = arrived.into_std();
            if !source.free_calls.allows(now) || !gateway.free_calls.allows(now) {
                return Err(Refusal::new(Code::RateLimited, "too many unpaid requests"));
            }
            // Many servers know no `HEAD`. The front leaves the body out.
            if head.method == "HEAD" {
                head.method = "GET".into();
            }
            Ok((quote, None))
        }
        (quote, None) => Err(Refusal::unpaid(quote).welcoming(gateway)),
        (quote, Some(spend)) => {
            let priced = (quote, &*std::mem::take(&mut head.quoted));
            let paid =
                async { claim(gateway, spend?, purpose, priced, digest, in_line, caller).await };
            // A gateway that is in trouble itself must not hold that against its callers.
            let is_ours =
                |it: &Refusal| matches!(it.code, Code::Overloaded | Code::ShardUnavailable);
            let (quote, claimed) =
                paid.await.inspect_err(|it| _ = (!is_ours(it)).then(|| source.wasted()))?;
            gateway.stats.admission.count(1, arrived.elapsed());
            gateway.stats.rush.took();
            Ok((quote, Some(claimed)))
        }
    }
}

/// A barred ticket files no page, so its fee is that of any other built-in call (H6).
fn work(quote: &Quote, spend: &Spend) -> Work {
    let for_the_page = quote.price.saturating_sub(quote.tariff.built_in().amount);
    let fee = quote.price_with(spend.lanes()).saturating_sub(for_the_page);
    if quote.kind == Kind::BuiltIn { Work::BuiltIn { fee } } else { Work::Call }
}

/// Admits the spend, verifies it, and claims its nullifier on a majority (S1, H3).
async fn claim(
    gateway: &Gateway,
    spend: Box<Spend>,
    purpose: Purpose,
    (quote, as_quoted): (Result<Quote, QuoteError>, &[u8]),
    digest: Element,
    mut in_line: Option<InLine>,
    caller: &mut impl Caller,
) -> Result<(Quote, (Claimed, Paying)), Refusal> {
    let holder = &caller.holder().clone();
    let (claim, home, source) = (spend.claim, spend.home(), holder.source());
    // A price table could sell another method at a built-in path, and that would run the backend.
    let is_built_in = quote.as_ref().is_ok_and(|quote| quote.kind == Kind::BuiltIn);
    let purpose = if is_built_in { purpose } else { Purpose::Call };
    let is_dearer = quote.as_ref().is_ok_and(|quote| is_dearer(quote, as_quoted));
    let work = quote.as_ref().map_or(Work::Call, |quote| work(quote, &spend));
    let quote = quote.map(|quote| Quote { price: quote.price_with(spend.lanes()), ..quote });
    let admitted = admit(gateway, &spend, purpose, &mut in_line).await;
    if let Ok(Admitted { generation, .. }) = admitted
        && gateway.refunds.era(generation)?.store.is_held_up(home, &claim.nullifier)
    {
        in_line = None;
        Box::pin(gateway.refunds.await_home(generation, (&claim, home), holder)).await?;
    }
    let in_line = in_line.filter(|_| admitted.is_ok());
    let is_in_line = in_line.is_some();
    let offer = |admitted| Offer { spend, admitted, digest, source, in_line };
    // A spend that cannot be served now may have been served before, under an older root or older
    // prices. Its owner needs the refund ticket then, and not the advice to pay again.
    let refusal = match (admitted, quote) {
        (Ok(_), Ok(quote)) if is_dearer => Refusal::dearer(&quote),
        (Ok(admitted), Ok(quote)) if quote.kind != Kind::Free && quote.price <= claim.reserve => {
            let ration = admitted.is_ended.then_some(&source.ended_spends);
            if ration.is_some() && !source.turn_for_an_ended_spend(is_in_line).await {
                return Err(Refusal::new(
                    Code::RateLimited,
                    "too many spends of an ended generation",
                ));
            }
            let paying = holder.paying();
            let outcome = gateway.verifiers.verify_and_claim(offer(admitted), work, caller).await?;
            outcome.is_ok().then(|| gateway.readiness.store_answered());
            match outcome {
                Ok(ClaimOutcome::Won(claimed)) => {
                    ration.inspect(|it| it.count(Instant::now().into_std()));
                    paying.won();
                    return Ok((quote, (claimed, paying)));
                }
                Ok(ClaimOutcome::InProgress) => return Err(Refusal::in_progress()),
                Ok(ClaimOutcome::PaidOut(payout)) => {
                    drop(paying);
                    let closed = gateway.refunds.close(admitted.generation, payout, holder);
                    return Err(Box::pin(closed)
                        .await
                        .map_or_else(|it| it, |it| Refusal::already_spent(it.refund_ticket)));
                }
                Ok(ClaimOutcome::Barred(None)) => {
                    let cause = "this ticket's home is closed or has let another spend through, so only a built-in call takes it";
                    return Err(Refusal::new(Code::TicketBarred, cause));
                }
                Ok(ClaimOutcome::Settled(ref refund) | ClaimOutcome::Barred(Some(ref refund))) => {
                    if let (Ok(ClaimOutcome::Barred(_)), Work::BuiltIn { fee }) = (&outcome, work) {
                        ration.inspect(|it| it.count(Instant::now().into_std()));
                        gateway.stats.takings.of(None).add(fee, Default::default());
                        // It has paid, though its answer is a refusal.
                        source.forgive();
                    }
                    drop(paying);
                    holder.turn().await;
                    return Err(gateway.refunds.already_spent(admitted.generation, refund, holder));
                }
                Err(unavailable) => Refusal::from(unavailable),
            }
        }
        (Ok(admitted), quote) => {
            gateway.verifiers.verify(offer(admitted), caller.hung_up()).await?;
            Refusal::unpaid(quote)
        }
        (Err(unfit @ (Unfit::Stale(_) | Unfit::Ended)), _) => unfit.into(),
        (Err(unfit), _) => return Err(unfit.into()),
    };
    Err(Box::pin(gateway.refunds.unless_started((&claim, home), refusal, holder)).await)
}
