//! The life of a request: quote, admit, verify and claim, forward, settle.
//!
//! A call runs to its end in one task that nothing cancels, so settling outlives the caller.

mod admit;
mod batches;
mod forward;
mod gather;
mod refunds;
mod signer;
mod verify;

use std::sync::Arc;

use quietmeter_ledger_client::Window;
use quietmeter_meter::{Api, Kind, PriceTable, Quote, QuoteError};
use quietmeter_protocol::api::{BUILT_IN_PATH, Code, OHTTP_KEYS_PATH, OWN_PATHS};
use quietmeter_protocol::{DeploymentId, Element, Root, Spend, request_digest};
use quietmeter_store_client::{ClaimOutcome, Claimed};
use tokio::runtime::Handle;
use tokio::time::Instant;

pub use admit::Unfit;
use forward::Forward;
use refunds::Payment;
pub use refunds::Refunds;
use signer::Signer;
pub use verify::Verifiers;

use crate::front::{Caller, Request};
use crate::load::pace;
use crate::refusal::Refusal;
use crate::upstream::Pool;
use crate::{Gateway, limits};

/// A request that may go ahead.
struct Cleared<'a> {
    request: Request<'a>,
    quote: Quote,
    /// `None` on a free route.
    claimed: Option<Claimed>,
}

/// What the calls of one I/O thread share.
pub struct Context {
    pub gateway: Arc<Gateway>,
    pub pool: Pool,
    signer: Signer,
}

impl Context {
    pub fn start(gateway: &Arc<Gateway>, runtime: &Handle) -> Self {
        let signer = Signer::start(gateway.clone(), runtime);
        Self { gateway: gateway.clone(), pool: Pool::default(), signer }
    }
}

/// Answers one request.
pub async fn serve(context: &Context, request: Request<'_>, caller: &mut impl Caller) {
    let gateway = &context.gateway;
    // Boxed, so that an open stream does not carry the state of the phases before it.
    match Box::pin(clear(gateway, request, caller)).await {
        Ok(Some(cleared)) => forward(context, caller, cleared).await,
        Ok(None) => {}
        Err(refusal) => refusal.send(gateway, caller).await,
    }
}

/// Everything before the backend. `None` means that the gateway has answered by itself.
async fn clear<'a>(
    gateway: &Gateway,
    request: Request<'a>,
    caller: &mut impl Caller,
) -> Result<Option<Cleared<'a>>, Refusal> {
    let arrived = Instant::now();
    let target = &request.head.target;
    if (target.starts_with(OWN_PATHS) && target != BUILT_IN_PATH) || target == OHTTP_KEYS_PATH {
        return gateway.public.answer(gateway, &request.head, caller).await.map(|()| None);
    }
    if request.head.spend.is_some() && pace::is_swamped().await {
        return Err(Refusal::overloaded());
    }
    let (mut request, quote, digest) = quote(gateway, request).await;
    let (quote, claimed) = match (quote, request.head.spend.take()) {
        (Ok(quote), _) if quote.kind == Kind::Free => {
            if !gateway.free_calls.allows(arrived.into_std()) {
                return Err(Refusal::new(Code::RateLimited, "too many unpaid requests"));
            }
            (quote, None)
        }
        (quote, None) => return Err(Refusal::unpaid(quote)),
        (quote, Some(spend)) => {
            let (quote, claimed) = pay(gateway, spend?, quote, digest).await?;
            gateway.stats.admission.count(1, arrived.elapsed());
            (quote, Some(claimed))
        }
    };
    Ok(Some(Cleared { request, quote, claimed }))
}

/// The request's price and its digest (C7).
async fn quote<'a>(
    gateway: &Gateway,
    Request { head, body, memory }: Request<'a>,
) -> (Request<'a>, Result<Quote, QuoteError>, Element) {
    let (prices, id): (Arc<PriceTable>, DeploymentId) =
        (gateway.prices.borrow().clone(), gateway.id);
    let is_small = body.len() <= limits::SMALL_BODY_BYTES;
    let work = move || {
        let headers = head.forwarded.each_ref().map(Vec::as_slice);
        let digest = request_digest(&id, &head.method, &head.target, headers, &body);
        (prices.quote(&head.method, &head.target, &body), digest, head, body)
    };
    let (quote, digest, head, body) = match is_small {
        true => work(),
        false => tokio::task::spawn_blocking(work).await.expect("quoting does not panic"),
    };
    (Request { head, body, memory }, quote, digest)
}

/// The spend's root (C8). A new head reaches the gateways a few milliseconds apart, and a wallet may
/// have it from the quickest. A short wait spares that wallet a refusal and a second's delay.
async fn admit(gateway: &Gateway, spend: &Spend, is_built_in: bool) -> Result<Root, Unfit> {
    let check = |window: &Window| {
        let root = window.root_at(spend.height);
        admit::root(spend, is_built_in, &gateway.deployment, window.newest(), root)
    };
    let admitted = check(&gateway.window.borrow());
    if !matches!(admitted, Err(Unfit::Unseen(_))) {
        return admitted;
    }
    let mut news = gateway.window.clone();
    let seen = news.wait_for(|window| !matches!(check(window), Err(Unfit::Unseen(_))));
    _ = tokio::time::timeout(limits::NEWS_TIME, seen).await;
    check(&gateway.window.borrow())
}

/// Admits the spend, verifies it, and claims its nullifier on a majority (S1).
async fn pay(
    gateway: &Gateway,
    spend: Box<Spend>,
    quote: Result<Quote, QuoteError>,
    digest: Element,
) -> Result<(Quote, Claimed), Refusal> {
    let claim = spend.claim;
    let is_built_in = quote.as_ref().is_ok_and(|quote| quote.kind == Kind::BuiltIn);
    let admitted = admit(gateway, &spend, is_built_in).await;
    // A spend that cannot be served now may have been served before, under an older root or older
    // prices. Its owner needs the refund ticket then, and not the advice to pay again.
    let refusal = match (admitted, quote) {
        (Ok(root), Ok(quote)) if quote.price <= claim.reserve => {
            match gateway.verifiers.verify_and_claim(spend, root, digest).await? {
                Ok(ClaimOutcome::Won(claimed)) => return Ok((quote, claimed)),
                Ok(ClaimOutcome::InProgress) => return Err(Refusal::in_progress()),
                Ok(ClaimOutcome::Settled(refund)) => {
                    return Err(gateway.refunds.already_spent(&refund));
                }
                Err(unavailable) => Refusal::from(unavailable),
            }
        }
        (Ok(root), quote) => {
            gateway.verifiers.verify(spend, root, digest).await?;
            Refusal::unpaid(quote)
        }
        (Err(unfit @ Unfit::Stale(_)), _) => unfit.into(),
        (Err(unfit), _) => return Err(unfit.into()),
    };
    Err(gateway.refunds.unless_spent(&claim, refusal).await)
}

async fn forward(context: &Context, caller: &mut impl Caller, cleared: Cleared<'_>) {
    let Context { gateway, pool, signer } = context;
    let Cleared { request, quote: Quote { kind, tariff, edited_body, .. }, claimed } = cleared;
    let payment = Payment::new(signer, &gateway.stats, claimed, tariff);
    let forward = Forward { gateway, pool, caller };
    if kind == Kind::BuiltIn {
        drop(request);
        return forward.do_nothing(payment).await;
    }
    let is_json = !matches!(kind, Kind::Free | Kind::Paid(Api::PerCall));
    let Request { head, body, memory } = request;
    let outgoing = gateway.backend.request(&head, is_json, &edited_body.unwrap_or(body));
    drop(head);
    forward.run(outgoing, memory, payment).await;
}
