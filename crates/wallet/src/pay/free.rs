//! Requests that have no price.

use bytes::Bytes;
use http::Response;
use http::header::CONTENT_TYPE;
use http::response::Parts;
use quietmeter_meter::QuoteError;
use serde::de::IgnoredAny;

use super::answer::{Answer, Reply, has_media_type};
use crate::error::Result;
use crate::home::Home;
use crate::ledger::heads;
use crate::limits;
use crate::net::Body;
use crate::net::gateways::{refusal_in, stranger};
use crate::net::round::Miss;
use crate::net::way::Hop;
use crate::request::{JSON, Request};
use crate::wallet::Wallet;

pub(crate) async fn call(wallet: &Wallet, request: &Request) -> Result<Answer> {
    let ask = |hop: Hop| async move {
        let (gateways, request) = (&wallet.home.gateways, request.to_http(None));
        let reply = gateways.exchange_flowing(&hop, request, limits::DOCUMENT_BYTES, flows);
        let (reply, rest) = match hop.relay {
            Some(_) => reply.await?,
            None => unless_a_strangers(&wallet.home, &hop, reply).await?,
        };
        match refusal_in(reply.body()).filter(|refusal| refusal.retryable) {
            Some(refusal) => Err(Miss::Refused(refusal, None)),
            None => Ok((reply.into_parts(), rest)),
        }
    };
    let ((head, start), rest) = wallet.home.gateways.shuffled()?.first(ask).await?;
    Ok(Answer::new(wallet, Reply { head, start, rest }, None).await)
}

/// Half of a JSON document is of no use, and one that is read whole can be asked for again.
fn flows(head: &Parts) -> bool {
    head.status.is_success() && !has_media_type(&head.headers, "application/json")
}

/// A free answer that is not sealed has nothing to show where it came from. So whatever gave it
/// must also show signed heads, which a captive portal cannot.
async fn unless_a_strangers(
    home: &Home,
    from: &Hop,
    reply: impl Future<Output = Result<(Response<Bytes>, Option<Body>), Miss>>,
) -> Result<(Response<Bytes>, Option<Body>), Miss> {
    let heads = heads::shown_by(&home.gateways, from, &home.identity.deployment);
    let ((reply, rest), _) = tokio::try_join!(reply, heads)?;
    // Heads may have come from behind a balancer that answered the request itself.
    let is_a_page = has_media_type(reply.headers(), "text/html") && !reply.status().is_success();
    let is_json = || serde_json::from_slice::<IgnoredAny>(reply.body()).is_ok();
    if is_a_page || reply.status().is_server_error() && !is_json() {
        return Err(stranger(reply.status()).into());
    }
    Ok((reply, rest))
}

/// A JSON-RPC client expects to hear of an unknown method in JSON-RPC.
pub(crate) async fn refuse_unpriced(wallet: &Wallet, cause: QuoteError) -> Result<Answer> {
    let Some(reply) = cause.rpc_reply() else { return Err(cause.into()) };
    let (mut head, start) = Response::new(Bytes::copy_from_slice(reply)).into_parts();
    head.headers.insert(CONTENT_TYPE, JSON);
    Ok(Answer::new(wallet, Reply { head, start, rest: None }, None).await)
}
