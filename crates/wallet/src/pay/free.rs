//! Requests that have no price.

use bytes::Bytes;
use http::Response;
use http::header::CONTENT_TYPE;
use quietmeter_meter::QuoteError;
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::{ANSWER_HEADER, Code};
use serde::de::IgnoredAny;

use super::answer::{Answer, Reply, has_media_type};
use super::watch::{FROZEN, Watch};
use crate::error::Result;
use crate::ledger::heads;
use crate::limits;
use crate::net::gateways::{Channel, refusal_in, stranger};
use crate::net::round::Miss;
use crate::net::sealed::any_sector;
use crate::net::way::Hop;
use crate::request::{JSON, Request};
use crate::wallet::Wallet;

/// A slow request is waited for, and is sent again only once its gateway has failed.
pub(crate) async fn call(wallet: &Wallet, request: &Request) -> Result<Answer> {
    let (mut round, mut sector) = (wallet.home.gateways.shuffled()?, any_sector());
    let mut has_a_spare_try = true;
    while let Some(hop) = round.next() {
        match ask(wallet, &hop, request, sector).await {
            Ok(reply) => return Ok(Answer::new(wallet, reply, None).await),
            Err(miss) => {
                // A balancer has other gateways behind the same address.
                let is_frozen = matches!(&miss, Miss::Unreachable(cause) if cause == FROZEN);
                if is_frozen && std::mem::take(&mut has_a_spare_try) {
                    round.try_again(hop.clone());
                }
                round.missed(&hop, miss);
            }
        }
        sector = sector.opposite();
    }
    Err(round.error())
}

async fn ask(wallet: &Wallet, hop: &Hop, request: &Request, sector: Sector) -> Result<Reply, Miss> {
    let gateways = &wallet.home.gateways;
    let channel = gateways.connect(hop, request.body.len()).await?;
    let line = channel.line.clone();
    let watch = Watch { gateways, line: &line, sent: None };
    let reply = tokio::select! {
        biased;
        reply = exchange(wallet, channel, request, sector) => reply?,
        () = line.pulse.lost(hop.hedge), if hop.is_hurried => {
            return Err("it has stopped answering".into());
        }
        cause = watch.free_call(sector) => return Err(cause.into()),
    };
    match refusal_in(&reply.start).filter(|_| !reply.head.headers.contains_key(ANSWER_HEADER)) {
        Some(refusal) if refusal.retryable => return Err(Miss::Refused(refusal, None)),
        // The route has just been given a price.
        Some(refusal) if refusal.code == Code::PaymentRequired => wallet.prices.forget(),
        _ => {}
    }
    Ok(reply)
}

async fn exchange(
    wallet: &Wallet,
    channel: Channel<'_>,
    request: &Request,
    sector: Sector,
) -> Result<Reply, Miss> {
    let (home, hop) = (&wallet.home, channel.line.hop.clone());
    let (mut head, body) = channel.send_in(sector, request.to_http(None)).await?.into_parts();
    // Half of a JSON document is of no use, and one that is read whole can be asked for again.
    let reply = if head.status.is_success() && !has_media_type(&head.headers, "application/json") {
        Reply { head, start: Bytes::new(), rest: Some(body) }
    } else {
        let start = body.whole(&mut head, limits::DOCUMENT_BYTES, limits::LONGEST_SILENCE).await?;
        Reply { head, start, rest: None }
    };
    let (status, headers) = (reply.head.status, &reply.head.headers);
    if hop.relay.is_some() || headers.contains_key(ANSWER_HEADER) {
        return Ok(reply);
    }
    // Nothing shows where this came from. So its sender must show signed heads, which a captive
    // portal cannot. Those may still come from behind a balancer that answered the request itself.
    heads::shown_by(&home.gateways, &hop, &home.identity.deployment).await?;
    let is_a_page = has_media_type(headers, "text/html") && !status.is_success();
    let is_json = || serde_json::from_slice::<IgnoredAny>(&reply.start).is_ok();
    if is_a_page || status.is_server_error() && !is_json() {
        return Err(stranger(status).into());
    }
    Ok(reply)
}

/// A JSON-RPC client expects to hear of an unknown method in JSON-RPC.
pub(crate) async fn refuse_unpriced(wallet: &Wallet, cause: QuoteError) -> Result<Answer> {
    let Some(reply) = cause.rpc_reply() else { return Err(cause.into()) };
    let (mut head, start) = Response::new(Bytes::copy_from_slice(reply)).into_parts();
    head.headers.insert(CONTENT_TYPE, JSON);
    Ok(Answer::new(wallet, Reply { head, start, rest: None }, None).await)
}
