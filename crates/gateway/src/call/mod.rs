//! The life of a request: quote, admit, verify and claim, forward, settle.
//!
//! A call runs to its end in one task that nothing cancels between its claim and its settlement, so
//! settling outlives the caller.

mod admit;
mod batches;
mod forward;
mod gather;
pub mod models;
mod payouts;
mod plain;
mod refunds;
mod rounds;
mod running;
mod signer;
mod stream;
mod verify;

use std::sync::Arc;

use quietmeter_ledger_client::Window;
use quietmeter_meter::{Api, BodyType, Kind, Quote, QuoteError, Tariff};
use quietmeter_protocol::api::{Code, OHTTP_KEYS_PATH, OWN_PATHS, UNITS_HEADER};
use quietmeter_protocol::{Element, Spend, quoted, request_digest_with};
use quietmeter_store_client::{ClaimOutcome, Claimed};
use tokio::runtime::Handle;
use tokio::time::Instant;

pub use admit::Unfit;
use admit::{Admitted, Purpose};
use forward::{Expected, Forward};
pub use payouts::Payouts;
use refunds::Payment;
pub use refunds::Refunds;
pub use running::Running;
use signer::Signer;
use verify::Offer;
pub use verify::Verifiers;

use crate::front::{Caller, Opener, ReplyHead, Request};
use crate::http::{RequestHead, header};
use crate::load::holder::{Holder, Paying};
use crate::load::io_thread;
use crate::load::unjudged::InLine;
use crate::refusal::{JSON, Refusal, WHOLE_ANSWER};
use crate::takings::Till;
use crate::upstream::{Descriptor, Kept, Outgoing, Pool};
use crate::{Gateway, limits};

/// A request that may go ahead.
struct Cleared<'a> {
    request: Box<Outgoing>,
    pool: &'a Pool,
    descriptor: Option<Descriptor>,
    expected: Expected,
    tariff: Tariff,
    till: &'static Till,
    /// `None` on a free route.
    claimed: Option<(Claimed, Paying)>,
}

/// What the calls of one I/O thread share.
pub struct Context {
    pub gateway: Arc<Gateway>,
    pub kept: Kept,
    pub opener: Opener,
    signer: Signer,
}

impl Context {
    pub fn start(gateway: &Arc<Gateway>, runtime: &Handle) -> Self {
        let signer = Signer::start(gateway.clone(), runtime);
        Self {
            gateway: gateway.clone(),
            kept: Kept::new(&gateway.pools, gateway.backend_descriptors.clone()),
            opener: Opener::start(gateway.clone(), runtime),
            signer,
        }
    }
}

/// Answers one request.
pub async fn serve(context: &Context, request: Request, caller: &mut impl Caller) {
    let (Context { gateway, kept, signer, .. }, holder) = (context, &caller.holder().clone());
    let name = request.head.call.filter(|_| !request.head.target.starts_with(OWN_PATHS));
    let _listed = name.map(|name| gateway.running.list(name));
    // Boxed, so that an open stream does not carry the state of the phases before it.
    let cleared = match Box::pin(clear(context, request, holder, caller)).await {
        Ok(Some(cleared)) => cleared,
        Ok(None) => return,
        Err(refusal) => {
            let turn = async {
                tokio::select! {
                    biased;
                    () = holder.source().turn_to_refuse(refusal.code) => {}
                    () = caller.hung_up() => {}
                }
            };
            Box::pin(turn).await;
            return refusal.send(gateway, caller).await;
        }
    };
    let Cleared { request, pool, descriptor: _descriptor, expected, tariff, till, claimed } =
        cleared;
    let (claimed, _paying) = claimed.unzip();
    let payment = Payment { signer, stats: &gateway.stats, till, holder, claimed, tariff };
    let forward = Forward { gateway, kept, holder, caller, reads_on_until: None };
    if expected.kind == Kind::BuiltIn {
        drop(request);
        return Box::pin(forward.do_nothing(payment)).await;
    }
    forward.run(pool, request, expected, payment).await;
}

/// Everything before the backend. `None` means that the gateway has answered by itself.
async fn clear<'a>(
    context: &'a Context,
    mut request: Request,
    holder: &Holder,
    caller: &mut impl Caller,
) -> Result<Option<Cleared<'a>>, Refusal> {
    let (gateway, source, target) = (&context.gateway, holder.source(), &request.head.target);
    let purpose = Purpose::at(target);
    let is_own =
        (target.starts_with(OWN_PATHS) && purpose == Purpose::Call) || target == OHTTP_KEYS_PATH;
    let (arrived, spend) = (Instant::now(), request.head.spend.take().filter(|_| !is_own));
    let in_line = request.in_line.take().filter(|_| spend.is_some() && purpose != Purpose::Payout);
    if spend.is_none() || source.is_suspect() {
        holder.turn().await;
    }
    if is_own {
        let Request { head, .. } = { request };
        return gateway.public.answer(gateway, &head, caller).await.map(|()| None);
    }
    if spend.is_some() && io_thread::is_swamped().await {
        return Err(Refusal::overloaded("time"));
    }
    if purpose == Purpose::Payout {
        let spend = spend.map(|spend| Ok(spend?));
        return Box::pin(payouts::answer(gateway, request, spend, caller)).await.map(|()| None);
    }
    let (mut request, quote, digest) =
        quote(gateway, request, spend.as_ref().and_then(|it| it.as_deref().ok()), caller).await?;
    let pool =
        pool_of(gateway, &request.head, quote.as_ref().ok().and_then(|it| it.model.as_deref()));
    let descriptor = match quote.as_ref().map(|quote| quote.kind) {
        Ok(Kind::Free) => context.kept.reserve(pool, &request.head)?,
        Ok(Kind::Paid(_)) if spend.is_some() => context.kept.reserve(pool, &request.head)?,
        _ => None,
    };
    let (quote, claimed) = match (quote, spend) {
        // A wallet with older prices would take an answer without a ticket for none, and ask again.
        (Ok(quote), spend @ (None | Some(Err(_)))) if quote.kind == Kind::Free => {
            drop(in_line);
            spend.inspect(|_| source.wasted());
            let now = arrived.into_std();
            if !source.free_calls.allows(now) || !gateway.free_calls.allows(now) {
                return Err(Refusal::new(Code::RateLimited, "too many unpaid requests"));
            }
            // Many servers know no `HEAD`. The front leaves the body out.
            if request.head.method == "HEAD" {
                request.head.method = "GET".into();
            }
            (quote, None)
        }
        (Err(ref error), None) if let Some(reply) = error.rpc_reply() => {
            drop(request.body);
            request.memory.set(reply.len());
            caller
                .reply(
                    ReplyHead { status: 200, headers: &[JSON, WHOLE_ANSWER], ticket: None },
                    reply,
                )
                .await;
            return Ok(None);
        }
        (quote, None) => return Err(Refusal::unpaid(quote)),
        (quote, Some(spend)) => {
            let priced = (quote, &*std::mem::take(&mut request.head.quoted));
            let paid =
                async { pay(gateway, spend?, purpose, priced, digest, in_line, caller).await }
                    .await;
            // A gateway that is in trouble itself must not hold that against its callers.
            let is_ours =
                |it: &Refusal| matches!(it.code, Code::Overloaded | Code::ShardUnavailable);
            let (quote, claimed) =
                paid.inspect_err(|it| _ = (!is_ours(it)).then(|| source.wasted()))?;
            gateway.stats.admission.count(1, arrived.elapsed());
            (quote, Some(claimed))
        }
    };
    let Quote { kind, model, tariff, edited_body, added_cap, unlisted_calls, .. } = quote;
    let Quote { body_type, is_stateful, mut reply_headers, units_at, calls, .. } = quote;
    let Request { mut head, body, mut memory, .. } = request;
    let body = edited_body.unwrap_or(body);
    memory.set(body.capacity());
    if let BodyType::Form(content_type) = &body_type {
        head.forwarded[0] = content_type.as_bytes().into();
    }
    if tariff.counts_units() {
        // Some servers send trailers only when they are asked to.
        head.listed.push(header("te", "trailers"));
        reply_headers.push(UNITS_HEADER.into());
    }
    let is_json = body_type == BodyType::Json;
    let is_paid = claimed.is_some();
    let mut request =
        Box::new(Outgoing { head, is_json, body, is_stateful, is_paid, reply_headers, memory });
    let path = request.head.target.split('?').next().unwrap_or_default();
    if kind == Kind::Free && request.head.method == "GET" && path == models::PATH {
        Box::pin(models::answer(context, &mut request, caller)).await;
        return Ok(None);
    }
    let till = gateway.stats.takings.of(model.as_deref());
    let (calls, unlisted_calls) = (calls.map(Box::new), unlisted_calls.map(Box::new));
    let expected = Expected { kind, model, added_cap, calls, unlisted_calls, units_at };
    Ok(Some(Cleared { request, pool, descriptor, expected, tariff, till, claimed }))
}

fn pool_of<'a>(gateway: &'a Gateway, head: &RequestHead, model: Option<&str>) -> &'a Pool {
    let path = head.target.split('?').next().unwrap_or_default();
    let in_path = path.strip_prefix(models::PATH).and_then(|rest| rest.strip_prefix('/'));
    let in_path = in_path.map(|name| name.replace("%2F", "/").replace("%2f", "/"));
    gateway.pools.choose(model.or(in_path.as_deref()), path)
}

/// The request's price and its digest (C7).
async fn quote(
    gateway: &Gateway,
    mut request: Request,
    spend: Option<&Spend>,
    caller: &mut impl Caller,
) -> Result<(Request, Result<Quote, QuoteError>, Element), Refusal> {
    let (prices, id) = (gateway.prices.borrow().clone(), gateway.id);
    let (reserve, needs_model) =
        (spend.map(|it| it.claim.reserve), gateway.pools.depend_on_models());
    let (holder, length) = (request.memory.holder().clone(), request.body.len());
    // The quote may hold an edited copy of the body.
    if !request.memory.grow_to(request.body.capacity() + length).await {
        return Err(Refusal::overloaded("memory"));
    }
    let work = move || {
        request.head.keep_listed(|method, target| prices.request_headers(method, target));
        let Request { head, body, .. } = &request;
        let (method, target) = (&head.method, &head.target);
        let mut quote = match reserve {
            Some(reserve) => prices.quote_paid(method, target, body, reserve),
            None => prices.quote(method, target, body),
        };
        if let Ok(Quote {
            kind: Kind::Paid(Api::PerCall | Api::PerUnit), model: model @ None, ..
        }) = &mut quote
            && needs_model
        {
            *model = model_in(body);
        }
        let headers = head.forwarded.each_ref().map(Vec::as_slice);
        let listed = head.listed.iter().map(|(name, value)| (&**name, &**value));
        let digest = request_digest_with(&id, method, target, headers, body, listed);
        (request, quote, digest)
    };
    if length <= limits::SMALL_BODY_BYTES {
        return Ok(work());
    }
    gateway.heavy.run_unpaid(&holder, caller.hung_up(), work).await
}

/// A route with one price reads no body, but counting a prompt's tokens must reach that model's pool.
fn model_in(body: &[u8]) -> Option<Box<str>> {
    #[derive(serde::Deserialize)]
    struct Named {
        model: Box<str>,
    }
    serde_json::from_slice(body).ok().map(|Named { model }| model)
}

/// The spend's root (C8) and generation (K3). A new head reaches the gateways a few milliseconds apart, and a wallet may
/// have it from the quickest. A short wait spares that wallet a refusal and a second's delay.
async fn admit(
    gateway: &Gateway,
    spend: &Spend,
    purpose: Purpose,
    in_line: &mut Option<InLine>,
) -> Result<Admitted, Unfit> {
    let check = |window: &Window| {
        let root = window.root_at(spend.height);
        let (schedule, newest) = (window.notices().schedule(), window.newest());
        let admitted = admit::check(spend, purpose, &gateway.deployment, schedule, newest, root)?;
        gateway.refunds.era(admitted.generation).map(|_| admitted)
    };
    let admitted = check(&gateway.window.borrow());
    if !matches!(admitted, Err(Unfit::Unseen(_))) {
        return admitted;
    }
    // Anyone can cause this wait, so no relay is kept waiting for it.
    *in_line = None;
    let mut news = gateway.window.clone();
    let seen = news.wait_for(|window| !matches!(check(window), Err(Unfit::Unseen(_))));
    _ = tokio::time::timeout(limits::NEWS_TIME, seen).await;
    check(&gateway.window.borrow())
}

/// Whether the call could be charged more than at the rates that its caller has named, if any.
fn is_dearer(quote: &Quote, as_quoted: &[u8]) -> bool {
    match quoted::read(as_quoted)[..] {
        [] => false,
        // A caller that expects one price is no worse off if it is counted in another way, up to that.
        [fee @ ("base_fee", _), ("price", price)] => {
            let rest = quote.price.saturating_sub(fee.1);
            rest > price || !quoted::are_within(&quote.rates()[..1], &[fee])
        }
        ref named => !quoted::are_within(&quote.rates(), named),
    }
}

/// Admits the spend, verifies it, and claims its nullifier on a majority (S1).
async fn pay(
    gateway: &Gateway,
    spend: Box<Spend>,
    purpose: Purpose,
    (quote, as_quoted): (Result<Quote, QuoteError>, &[u8]),
    digest: Element,
    mut in_line: Option<InLine>,
    caller: &mut impl Caller,
) -> Result<(Quote, (Claimed, Paying)), Refusal> {
    let holder = &caller.holder().clone();
    let (claim, source) = (spend.claim, holder.source());
    // A price table could sell another method at a built-in path, and that would run the backend.
    let is_built_in = quote.as_ref().is_ok_and(|quote| quote.kind == Kind::BuiltIn);
    let purpose = if is_built_in { purpose } else { Purpose::Call };
    let admitted = admit(gateway, &spend, purpose, &mut in_line).await;
    let in_line = in_line.filter(|_| admitted.is_ok());
    let is_in_line = in_line.is_some();
    let offer = |admitted| Offer { spend, admitted, digest, source, in_line };
    // A spend that cannot be served now may have been served before, under an older root or older
    // prices. Its owner needs the refund ticket then, and not the advice to pay again.
    let refusal = match (admitted, quote) {
        (Ok(_), Ok(quote)) if is_dearer(&quote, as_quoted) => Refusal::dearer(&quote),
        (Ok(admitted), Ok(quote)) if quote.kind != Kind::Free && quote.price <= claim.reserve => {
            let ration = admitted.is_ended.then_some(&source.ended_spends);
            if ration.is_some() && !source.turn_for_an_ended_spend(is_in_line).await {
                return Err(Refusal::new(
                    Code::RateLimited,
                    "too many spends of an ended generation",
                ));
            }
            let paying = holder.paying();
            let outcome = gateway.verifiers.verify_and_claim(offer(admitted), caller).await?;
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
                Ok(ClaimOutcome::Settled(refund)) => {
                    drop(paying);
                    holder.turn().await;
                    return Err(gateway.refunds.already_spent(admitted.generation, &refund));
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
    Err(gateway.refunds.unless_spent(&claim, refusal, holder).await)
}
