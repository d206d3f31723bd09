//! Quote: what a request may cost.

use quietmeter_meter::{Api, Kind, Quote, QuoteError};
use quietmeter_protocol::{Element, quoted, request_digest_with};

use super::named::Named;
use crate::exchange::{Caller, Refusal, Request};
use crate::{Gateway, limits};

/// The request's price, its digest (C7), and the ids that it names.
pub async fn quote(
    gateway: &Gateway,
    mut request: Request,
    caller: &mut impl Caller,
) -> Result<(Request, Result<Quote, QuoteError>, Element, Named), Refusal> {
    let (prices, id) = (gateway.prices.borrow().clone(), gateway.id);
    let (needs_model, tags) = (gateway.pools.depend_on_models(), gateway.pools.tags);
    let servers = gateway.pools.names.clone();
    let (holder, length) = (request.memory.holder().clone(), request.body.len());
    // The quote may hold an edited copy of the body.
    if !request.memory.grow_to(request.body.capacity() + length).await {
        return Err(Refusal::overloaded("memory"));
    }
    let work = move || {
        request.head.keep_listed(|method, target| prices.request_headers(method, target));
        let Request { head, body, .. } = &request;
        let (method, target) = (&head.method, &head.target);
        let headers = head.forwarded.each_ref().map(Vec::as_slice);
        let listed = head.listed.iter().map(|(name, value)| (&**name, &**value));
        let digest = request_digest_with(&id, method, target, headers, body, listed);
        let named = Named::take(&tags, &servers, prices.ids(method, target), &mut request);
        let Request { head, body, .. } = &request;
        let mut quote = prices.quote(&head.method, &head.target, body);
        if let Ok(Quote {
            kind: Kind::Paid(Api::PerCall | Api::PerUnit),
            model: model @ None,
            session: None,
            ..
        }) = &mut quote
            && needs_model
        {
            *model = model_in(body);
        }
        if let Ok(Quote { calls: Some(calls), .. }) = &quote {
            request.head.listed.retain_mut(|(name, value)| calls.mirror(name, value.to_mut()));
        }
        request.place = None;
        (request, quote, digest, named)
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

/// Whether the call could be charged more than at the rates that its caller has named, if any.
pub fn is_dearer(quote: &Quote, as_quoted: &[u8]) -> bool {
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
