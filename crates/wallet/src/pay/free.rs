//! Requests that have no price.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use http::header::CONTENT_TYPE;
use http::{Response, StatusCode};
use quietmeter_client::pursuit::{Overdue, Pursuit};
use quietmeter_client::reply::{Reply, has_media_type};
use quietmeter_client::resume::SILENT;
use quietmeter_meter::QuoteError;
use quietmeter_protocol::Sector;
use quietmeter_protocol::api::{ANSWER_HEADER, Code};
use quietmeter_wallet_core::error::{Error, Result};
use quietmeter_wallet_core::request::{JSON, Request};
use serde::de::IgnoredAny;
use tokio::sync::Notify;

use super::answer::Answer;
use crate::ledger::heads;
use crate::limits;
use crate::net::gateways::{refusal_in, stranger};
use crate::net::round::Miss;
use crate::net::sealed::any_sector;
use crate::net::way::Hop;
use crate::platform::{Instant, sleep};
use crate::wallet::Wallet;

/// A slow request is waited for, and is sent again only once no gateway seems to have it.
pub(crate) async fn call(wallet: &Wallet, request: &Request) -> Result<Answer> {
    let has_reply = AtomicBool::new(false);
    let (overdue, late_reply) = Overdue::new();
    let reply = tokio::select! {
        biased;
        reply = persist(wallet, request, &has_reply, &overdue) => reply?,
        Some(reply) = late_reply => reply,
    };
    Ok(Answer::new(wallet, reply, None).await)
}

/// Sends an MCP message that a running tool may be waiting for. After a switch the wallet can pay only once that
/// tool has ended, so gateways then take the message unpaid. Otherwise, and if they do not, it is `paid` for.
pub(crate) async fn unblock(
    wallet: &Wallet,
    request: &Request,
    paid: impl Future<Output = Result<Answer>>,
) -> Result<Answer> {
    let has_just_switched = async || {
        let (state, deployment) =
            (wallet.home.state.snapshot().await, &wallet.home.identity.deployment);
        state.is_ok_and(|it| it.schedule.has_just_switched(deployment, it.deposits.epoch()))
    };
    // It may learn of the switch only as it pays.
    let switch = async {
        while !has_just_switched().await {
            sleep(limits::RETRY_PAUSE).await;
        }
    };
    let mut paid = Box::pin(paid);
    if !has_just_switched().await {
        tokio::select! {
            biased;
            answer = &mut paid => return answer,
            () = switch => {}
        }
    }
    let began = Instant::now();
    loop {
        match call(wallet, request).await {
            Ok(answer) if answer.status != StatusCode::PAYMENT_REQUIRED => return Ok(answer),
            // Paying would wait for the tool, so a line that is down is waited for here.
            Err(cause) if cause.is_transient() && began.elapsed() < limits::QUEUE_TIME => {
                sleep(limits::RETRY_PAUSE).await
            }
            _ => return paid.await,
        }
    }
}

/// A relay that is restarting refuses connections for a moment, and then has no gateway yet.
/// One that has begun a reply was working, and a broken or overlong reply would only come again.
async fn persist<'a>(
    wallet: &'a Wallet,
    request: &'a Request,
    has_reply: &'a AtomicBool,
    overdue: &Overdue<'a>,
) -> Result<Reply> {
    let (began, is_relayed) = (Instant::now(), wallet.home.gateways.way()?.route.is_relayed());
    loop {
        let outcome = try_each(wallet, request, has_reply, overdue).await;
        let may_be_restarting = is_relayed && !has_reply.load(Relaxed);
        match outcome {
            Err(Error::Unreachable(_))
                if may_be_restarting && began.elapsed() < limits::RESTART_TIME =>
            {
                sleep(limits::LOOK_AGAIN).await
            }
            outcome => return outcome,
        }
    }
}

async fn try_each<'a>(
    wallet: &'a Wallet,
    request: &'a Request,
    has_reply: &'a AtomicBool,
    overdue: &Overdue<'a>,
) -> Result<Reply> {
    let (mut round, mut sector) = (wallet.home.gateways.shuffled()?, any_sector());
    let mut has_a_spare_try = true;
    while let Some(hop) = round.next() {
        let begin = |is_overdue| ask(wallet, hop.clone(), request, sector, has_reply, is_overdue);
        // Only one try is doubled. Gateways that cannot reach each other may never find any.
        let outcome = match has_a_spare_try {
            true => overdue.attend(begin, Result::ok).await,
            false => Some(begin(Arc::default()).await),
        };
        match outcome.unwrap_or_else(|| Err(SILENT.into())) {
            Ok(reply) => return Ok(reply),
            Err(miss) => {
                // A balancer has other gateways behind the same address.
                let is_frozen = matches!(&miss, Miss::Unreachable(cause) if cause == SILENT);
                if is_frozen && std::mem::take(&mut has_a_spare_try) {
                    round.try_again(hop.clone());
                }
                round.missed(&hop, miss);
            }
        }
        sector = sector.opposite();
    }
    Err(round.error().into())
}

async fn ask(
    wallet: &Wallet,
    hop: Hop,
    request: &Request,
    sector: Sector,
    has_reply: &AtomicBool,
    overdue: Arc<Notify>,
) -> Result<Reply, Miss> {
    let channel = wallet.home.gateways.connect(&hop, request.body.len()).await?;
    let (pursuit, pulse) = (Pursuit::free(&wallet.client(), sector), channel.line.pulse.clone());
    let offer = async {
        let begun = tokio::select! {
            biased;
            begun = pursuit.offer(channel, request.to_http(None), &overdue) => begun,
            () = pulse.lost(hop.hedge), if hop.is_hurried => Err("it has stopped answering".into()),
        };
        if begun.is_err() {
            pursuit.unless_found().await;
            pursuit.end();
        }
        begun
    };
    let begun = tokio::select! {
        biased;
        begun = offer => begun?,
        begun = pursuit.found() => begun,
    };
    has_reply.store(true, Relaxed);
    let reply = read(wallet, &hop, pursuit.follow(Reply::begun(begun))).await?;
    match refusal_in(&reply.start).filter(|_| !reply.head.headers.contains_key(ANSWER_HEADER)) {
        Some(refusal) if refusal.retryable => return Err(Miss::Refused(refusal, None)),
        // The route has just been given a price.
        Some(refusal) if refusal.code == Code::PaymentRequired => wallet.prices.forget(),
        _ => {}
    }
    Ok(reply)
}

async fn read(wallet: &Wallet, hop: &Hop, mut reply: Reply) -> Result<Reply, Miss> {
    let (home, head) = (&wallet.home, &mut reply.head);
    // Half of a JSON document is of no use, and one that is read whole can be asked for again.
    let flows = head.status.is_success() && !has_media_type(&head.headers, "application/json");
    if let Some(body) = reply.rest.take_if(|_| !flows) {
        reply.start = body.whole(head, limits::DOCUMENT_BYTES, limits::LONGEST_SILENCE).await?;
    }
    let (status, headers) = (reply.head.status, &reply.head.headers);
    if hop.relay.is_some() || headers.contains_key(ANSWER_HEADER) {
        return Ok(reply);
    }
    // Nothing shows where this came from. So its sender must show signed heads, which a captive
    // portal cannot. Those may still come from behind a balancer that answered the request itself.
    heads::shown_by(&home.gateways, hop, &home.identity.deployment).await?;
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
    Ok(Answer::new(wallet, Reply::whole(head, start), None).await)
}
